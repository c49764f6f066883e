//! What a kiosk moves from its account into channels by itself, after each view of the ledger.

mod allocation;
mod daily_deposits;
mod outflow;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Instant, NodeKind, Timestamp};
use meshpay_protocol::ledger::RefillRefusal;
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Amount, ChannelId, ChannelView, Engine, Store, StoreError};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use self::allocation::{Demand, allocate_budget};
use self::daily_deposits::DailyDeposits;
use self::outflow::Outflows;

/// The least time between two stored samples without a deposit.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(3600);
/// A shorter loss of the connection is no outage.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(120);
/// The wait after a refusal that the account's balance does not explain. A repeat would be refused, and cause another sync.
const REFUSAL_BACKOFF: Duration = Duration::from_secs(3600);
/// A smaller addition is not worth a certificate.
const MIN_REFILL_CENTS: u64 = 100;

/// The limits on what a node deposits by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RefillOptions {
    /// Whether a kiosk refills only in an outage of its own connection, and at the end of one.
    pub only_in_outage: bool,
    /// The share of the account that it may deposit in one UTC day. 0 turns the policy off.
    pub max_daily_percent: u8,
    /// What always stays in the account.
    pub min_account_cents: u64,
    /// The most that it deposits in a channel that a newcomer proposes. It never exceeds the newcomer's deposit.
    pub max_newcomer_cents: u64,
    /// Whether a phone moves its money into a kiosk channel while it reaches the ledger only through a gateway.
    /// Off, because it also closes channels of peers that have not chosen it. Turn it on in all wallets of a
    /// town that expects an uplink. It gains 18 points on day 10 of a small storm (`journal/decisions/funds-on-late-days.md`).
    pub pool_funds: bool,
}

impl Default for RefillOptions {
    fn default() -> Self {
        Self {
            only_in_outage: true,
            max_daily_percent: 50,
            min_account_cents: 0,
            max_newcomer_cents: 0,
            pool_funds: false,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
struct RefillRecord {
    #[n(0)]
    outflows: Outflows,
    #[n(3)]
    deposits: DailyDeposits,
    /// Whether the direct syncs have failed for [`MIN_OUTAGE_DURATION`], and none has succeeded since.
    #[cbor(n(4), default)]
    is_outage: bool,
}

#[derive(Debug)]
pub(crate) struct RefillPolicy {
    options: RefillOptions,
    record: RefillRecord,
    /// The listed proposals that it has accepted in this boot.
    accepted_ids: BTreeSet<ChannelId>,
    /// When the [`REFUSAL_BACKOFF`] of each channel ends.
    backoff_ends: BTreeMap<ChannelId, Instant>,
    /// When the first direct sync has failed since the last one that succeeded.
    offline_since: Option<Instant>,
    /// Whether a refill was due at the last view, which was in no outage.
    has_withheld_refill: bool,
}

impl RefillPolicy {
    pub fn load(
        options: RefillOptions,
        engine: &Engine,
        store: &dyn Store,
    ) -> Result<Self, StoreError> {
        let record = match engine.get_refill_record(store) {
            // The averages are learned anew.
            Err(StoreError::Corrupt { .. }) => RefillRecord::default(),
            result => result?.unwrap_or_default(),
        };
        let (accepted_ids, backoff_ends) = Default::default();
        Ok(Self {
            options,
            record,
            accepted_ids,
            backoff_ends,
            offline_since: None,
            has_withheld_refill: false,
        })
    }

    /// Notes the result of a direct sync, after its view has been handled.
    pub fn record_connection(&mut self, engine: &mut Engine, now: Instant, is_online: bool) {
        self.offline_since = (!is_online).then(|| self.offline_since.unwrap_or(now));
        let is_outage = !is_online && self.is_outage(now);
        if std::mem::replace(&mut self.record.is_outage, is_outage) != is_outage {
            engine.put_refill_record(&self.record);
        }
    }

    fn is_outage(&self, now: Instant) -> bool {
        self.record.is_outage
            || self.offline_since.is_some_and(|since| now - since >= MIN_OUTAGE_DURATION)
    }

    /// Returns when the refills that the last view has withheld become due, if the connection stays down.
    pub fn find_withheld_refill_time(&self) -> Option<Instant> {
        let since = self.offline_since.filter(|_| self.has_withheld_refill)?;
        Some(since + MIN_OUTAGE_DURATION)
    }

    /// Queues the refills that are due, and returns the proposals to accept. It leaves the account the
    /// `promised` deposits. `queued_ids` are the channels with a request that no view has decided.
    pub fn handle_view(
        &mut self,
        engine: &mut Engine,
        promised: Amount,
        queued_ids: &BTreeSet<ChannelId>,
        now: Instant,
    ) -> Vec<Opening> {
        let (time, account_balance) = engine.get_account();
        if time == Timestamp(0) {
            // The engine takes no time from a ledger that lacks its account. A sample would start the averages in 1970.
            return Vec::new();
        }
        self.record.deposits.advance_day(time);
        let old_deposits = self.record.deposits.clone();
        self.decide_deposits(engine, queued_ids, now);
        let channels =
            Vec::from_iter(engine.iter_channels().filter(|it| it.is_usable() && !it.is_private));
        let mut budget_cents = self.compute_budget(account_balance.saturating_sub(promised).0);
        let openings = self.select_proposals(engine, queued_ids, &mut budget_cents);

        let samples = (channels.iter())
            .map(|it| (it.id, (!engine.is_copy_lost(it.id)).then(|| compute_sent_cents(it))));
        let outflows = self.record.outflows.add_sample(time, samples);
        // A new request would include the amount of a superseded one.
        let channels =
            Vec::from_iter((channels.iter()).filter(|it| {
                !self.backoff_ends.contains_key(&it.id) && !it.deposits.is_superseded
            }));
        let demands = Vec::from_iter(channels.iter().map(|channel| Demand {
            available: (channel.own_balance.0 + channel.deposits.get_queued_amount().0) as f64,
            deposit: channel.deposits.own.0 as f64,
            daily_outflow: outflows.get_daily_cents(channel.id),
        }));
        let mut additions = allocate_budget(&demands, budget_cents);
        self.has_withheld_refill = self.options.only_in_outage
            && !self.is_outage(now)
            && additions.iter().any(|cents| *cents >= MIN_REFILL_CENTS);
        if self.has_withheld_refill {
            additions.clear();
        }
        for (channel, cents) in channels.iter().zip(additions) {
            let deposit =
                Amount(channel.deposits.own.0 + channel.deposits.get_queued_amount().0 + cents);
            if cents >= MIN_REFILL_CENTS && engine.refill_channel(channel.id, deposit).is_ok() {
                self.record.deposits.add_request(channel.id, cents, deposit);
            }
        }

        let sampled_at = self.record.outflows.sampled_at;
        if self.record.deposits != old_deposits
            || sampled_at.is_none_or(|at| at + SAMPLE_INTERVAL <= time)
        {
            self.record.outflows = outflows;
            engine.put_refill_record(&self.record);
        }
        openings
    }

    /// Returns to the day's budget the deposits that the ledger has not made and can no longer make.
    fn decide_deposits(&mut self, engine: &Engine, queued_ids: &BTreeSet<ChannelId>, now: Instant) {
        let views = BTreeMap::from_iter(engine.iter_channels().map(|it| (it.id, it.deposits)));
        let get_view = |id| views.get(&id).copied().unwrap_or_default();
        let refused_ids = self.record.deposits.decide_requests(|id| {
            let view = get_view(id);
            (view.queued.is_none() && !queued_ids.contains(&id)).then_some(view.own)
        });
        self.backoff_ends.retain(|_, end| now < *end);
        for id in refused_ids {
            if get_view(id).refusal.is_some_and(|it| {
                !matches!(it, RefillRefusal::InsufficientBalance | RefillRefusal::Superseded)
            }) {
                self.backoff_ends.insert(id, now + REFUSAL_BACKOFF);
            }
        }
    }

    /// Returns what the limits still allow today, with `free_cents` in the account.
    fn compute_budget(&self, free_cents: u64) -> u64 {
        let deposited_cents = self.record.deposits.get_total_cents();
        let daily_cents = (free_cents.saturating_add(deposited_cents) / 100)
            .saturating_mul(self.options.max_daily_percent.into());
        let spare_cents = free_cents.saturating_sub(self.options.min_account_cents);
        daily_cents.saturating_sub(deposited_cents).min(spare_cents)
    }

    /// Returns the newcomers' proposals that fit the limits, and takes their deposits from `budget_cents`.
    fn select_proposals(
        &mut self,
        engine: &Engine,
        queued_ids: &BTreeSet<ChannelId>,
        budget_cents: &mut u64,
    ) -> Vec<Opening> {
        let proposals = Vec::from_iter(
            engine
                .iter_proposals()
                .filter(|it| !it.is_outgoing && it.refusal.is_none() && !it.opening.is_private),
        );
        self.accepted_ids.retain(|id| proposals.iter().any(|proposal| proposal.id == *id));
        // The engine accepts the proposals that take no deposit.
        let (free, matched): (Vec<_>, Vec<_>) =
            proposals.into_iter().partition(|proposal| proposal.own_deposit == Amount::ZERO);
        let slot_count = engine.count_automatic_slots().saturating_sub(free.len());
        let mut openings = Vec::new();
        for proposal in matched {
            let max_cents =
                self.options.max_newcomer_cents.min(proposal.peer.deposit.0).min(*budget_cents);
            let is_named_as_kiosk = (proposal.opening.parties.iter())
                .any(|party| party.key != proposal.peer.key && party.kind == NodeKind::Kiosk);
            if proposal.own_deposit.0 <= max_cents
                && is_named_as_kiosk
                && !queued_ids.contains(&proposal.id)
                && self.accepted_ids.len() < slot_count
                && self.accepted_ids.insert(proposal.id)
            {
                let deposit = proposal.own_deposit;
                *budget_cents -= deposit.0;
                self.record.deposits.add_request(proposal.id, deposit.0, deposit);
                openings.push(proposal.opening);
            }
        }
        openings
    }
}

/// What this end has paid over the channel, less what it has received. Open locks are not paid yet.
fn compute_sent_cents(channel: &ChannelView) -> f64 {
    let locks = channel.locks.iter().filter(|lock| lock.is_outgoing).map(|lock| lock.amount);
    let held: Amount = locks.chain([channel.own_balance, channel.funding.outgoing_amount]).sum();
    channel.deposits.own.0 as f64 - held.0 as f64
}
