//! What a node owns. Each cent is read from the one place that holds it: the signed account, a signed
//! balance or a signed lock. Records of payments and reservations only tell whose a lock's money is.

use std::collections::BTreeMap;

use meshpay_base::Timestamp;

use super::Engine;
use super::channel_set::ChannelSet;
use super::payer::Payer;
use super::recovery::history_verifier::{BootIndex, HistoryScope};
use super::views::describe_channel;
use crate::amount::Amount;
use crate::channel::{Channel, Resolution};
use crate::funding::{FundingClaim, FundingEntry, get_claim_total};
use crate::lock::{Lock, LockReference};
use crate::records::{HistoryState, PaymentStatus};
use crate::reservation::{ReservationId, ReservationPhase, ReservationView};
use crate::route::RoutedLock;
use crate::store::Store;
use crate::view::ChannelView;

/// A node's money, by where it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// The balances of [`Engine::iter_funded_channels`].
    pub balance: Amount,
    /// The open ordinary locks that the node offered, whoever owns their money.
    pub locked: Amount,
    /// The node's money in ordinary locks: those that it offered and that are not paid, and the incoming
    /// ones that it has paid onward.
    pub unsettled: Amount,
    /// The node's own recovered locks whose payments may be saved although the store does not say so.
    pub undecided: Amount,
    /// What the node's own funding locks hold beyond their payments.
    pub reserved: Amount,
    /// The part of `reserved` that the beneficiaries have not accepted yet.
    pub opening: Amount,
    /// What the forwarded funding locks hold beyond their claims.
    pub relayed: Amount,
    /// What incoming funding locks owe the node for their claims, without its relay fees.
    pub unredeemed: Amount,
    /// The ledger account's balance as the ledger last signed it.
    pub account: Amount,
    /// The ledger's time at that signature. Absent if the node has never read its account.
    pub account_time: Option<Timestamp>,
    /// What the ledger has paid into the account after that signature, as far as peers have shown it.
    pub later_payouts: Amount,
    /// Whether the ledger has signed `account` in this boot, and no later opening, refill or payout is known.
    pub is_account_current: bool,
    /// The channels that are not paid out, and whose peer has not answered in this boot.
    pub unverified_channel_count: usize,
    /// Whether an open reservation may have paid more than the store shows: its record is missing, or
    /// its other end has not shown its total in this boot (V13).
    pub has_unverified_reservation: bool,
}

impl Holdings {
    /// The node's money in the channels that it knows and in their locks, without `undecided`.
    pub fn sum_channel_funds(&self) -> Amount {
        let Self { balance, unsettled, reserved, relayed, unredeemed, .. } = *self;
        [balance, unsettled, reserved, relayed, unredeemed].into_iter().sum()
    }

    /// Everything that the node owns, if every source of that figure has confirmed it in this boot.
    /// Any boot may be from a disk image, whose missing channels only the ledger can list.
    pub fn sum_owned(&self) -> Option<Amount> {
        let is_confirmed = self.is_account_current
            && self.unverified_channel_count == 0
            && !self.has_unverified_reservation
            && self.undecided == Amount::ZERO;
        is_confirmed.then(|| self.account.saturating_add(self.sum_channel_funds()))
    }
}

fn add_amount(sum: &mut Amount, amount: Amount) {
    *sum = sum.saturating_add(amount);
}

impl ChannelSet {
    /// Whether a later channel with its peer proves a payout of `channel` that the channel list lacks.
    pub fn is_superseded(&self, channel: &Channel) -> bool {
        let newest = self.get_newest(channel.peer_address);
        !channel.is_closed()
            && newest.is_some_and(|it| it.id != channel.id && it.peer().key == channel.peer().key)
    }
}

impl Engine {
    /// The channels that the ledger has not paid out, as far as this node knows.
    pub fn iter_funded_channels(&self) -> impl Iterator<Item = ChannelView> {
        let funded =
            self.channels.iter().filter(|it| !it.is_closed() && !self.channels.is_superseded(it));
        funded.map(describe_channel)
    }

    /// Returns this node's money. A lock whose payment cannot be read from `store` is undecided.
    pub fn compute_holdings(&self, store: &dyn Store) -> Holdings {
        let (account_time, account) = self.get_account();
        let is_account_current = self.ledger_client.is_account_current()
            && !self.channels.iter().any(Channel::has_unlisted_own_refill);
        let has_account = is_account_current
            || account_time > Timestamp(0) && !self.ledger_client.may_lack_account_balance();
        let unverified = self.channels.iter().filter(|it| !it.is_closed() && !it.is_resumed);
        let mut holdings = Holdings {
            balance: self.iter_funded_channels().map(|channel| channel.own_balance).sum(),
            account,
            account_time: has_account.then_some(account_time),
            later_payouts: self.ledger_client.later_payouts(),
            is_account_current,
            unverified_channel_count: unverified.count(),
            ..Holdings::default()
        };
        holdings.has_unverified_reservation = self.channels.has_unverified_hub_channel();
        let mut own = BTreeMap::from_iter(self.iter_reservations().map(|view| (view.id, view)));
        for channel in self.channels.iter_funded_hub_channels().filter(|it| !it.is_closed()) {
            self.add_hub_locks(&mut holdings, store, channel, &mut own);
        }
        let mut unredeemed = BTreeMap::new();
        for view in self.iter_incoming_reservations() {
            let amount = view.paid.saturating_sub(view.redeemed);
            add_amount(unredeemed.entry(view.id).or_default(), amount);
            holdings.has_unverified_reservation |=
                self.is_unverified(HistoryScope::Received(Some(view.peer.to_address())));
        }
        for channel in self.channels.iter().filter(|it| self.has_current_locks(it)) {
            self.add_ordinary_locks(&mut holdings, store, channel);
            self.add_outgoing_funding(&mut holdings, channel, &own);
            self.add_incoming_funding(&mut holdings, channel, &mut unredeemed);
        }
        holdings
    }

    /// Adds to each of `views` what its channel holds of this node's own reservations.
    pub fn add_own_funding(
        &self,
        views: impl IntoIterator<Item = ChannelView>,
    ) -> impl Iterator<Item = ChannelView> {
        let own = BTreeMap::from_iter(self.iter_reservations().map(|view| (view.id, view)));
        views.into_iter().map(move |mut view| {
            let (channel, mut holdings) = (&self.channels[view.id], Holdings::default());
            if self.has_current_locks(channel) {
                self.add_outgoing_funding(&mut holdings, channel, &own);
            }
            view.funding.own_unspent_amount = holdings.reserved;
            view.funding.own_opening_amount = holdings.opening;
            view
        })
    }

    fn has_current_locks(&self, channel: &Channel) -> bool {
        !self.channels.is_superseded(channel) && channel.find_newer_balances().is_none()
    }

    fn is_unverified(&self, scope: HistoryScope) -> bool {
        self.services.history_verifier.has_unverified_source(scope, BootIndex::MIN)
    }

    fn add_ordinary_locks(&self, holdings: &mut Holdings, store: &dyn Store, channel: &Channel) {
        let committed = channel.iter_locks(channel.copy.side).filter(|it| it.proof.is_none());
        let signed = channel.copy.iter_pending_adds().filter(|_| !channel.is_closed());
        for lock in committed.map(|it| it.lock).chain(signed.map(|(_, lock)| lock)) {
            add_amount(&mut holdings.locked, lock.amount);
            let is_paid = match lock.is_own(&channel.identity) {
                true => self.is_payment_saved(store, lock),
                false => Some(self.is_forward_prepaid(lock) == Some(true)),
            };
            match is_paid {
                Some(true) => {}
                Some(false) => add_amount(&mut holdings.unsettled, lock.amount),
                None => add_amount(&mut holdings.undecided, lock.amount),
            }
        }
        for known in channel.iter_locks(channel.peer_side()).filter(|it| it.proof.is_none()) {
            if self.has_forward_proof(channel, known.index, known.lock) {
                add_amount(&mut holdings.unsettled, known.lock.amount);
            }
        }
    }

    /// Counts as paid the open locks on the hub channel `channel` whose payment is saved or undecided. The
    /// others are still part of the reservation.
    fn add_hub_locks(
        &self,
        holdings: &mut Holdings,
        store: &dyn Store,
        channel: &Channel,
        reservations: &mut BTreeMap<ReservationId, ReservationView>,
    ) {
        let id = channel.get_hub().map(|hub| hub.record.condition.id.to_reservation_id());
        let Some(view) = id.and_then(|id| reservations.get_mut(&id)) else { return };
        let (mut total, mut undecided) = (channel.compute_hub_total(), Amount::ZERO);
        for lock in channel.iter_unresolved_locks() {
            match self.is_payment_saved(store, lock) {
                Some(true) => add_amount(&mut total, lock.amount),
                Some(false) => {}
                None => add_amount(&mut undecided, lock.amount),
            }
        }
        view.paid = view.paid.max(total);
        // The relays' share of an undecided lock is undecided too.
        let unspent = view.compute_unspent();
        view.paid = view.paid.max(total.saturating_add(undecided));
        add_amount(&mut holdings.undecided, unspent.saturating_sub(view.compute_unspent()));
    }

    /// Whether this node's own `lock` carries a saved payment, or a part of one. Returns `None` if the
    /// store has lost the payment's outcome.
    fn is_payment_saved(&self, store: &dyn Store, lock: &Lock) -> Option<bool> {
        let terms = lock.open_own_terms(&self.services.identity, |_| None)?;
        let status = self.get_payment(store, terms.payment_id).ok()??.status;
        let (receipt, is_recovered) = match status {
            PaymentStatus::Saved { receipt, path } => (receipt, path.is_none()),
            PaymentStatus::Recovering | PaymentStatus::Unknown => return None,
            _ => return Some(false),
        };
        let parts = Payer::load_part_hashes(&self.services.outbox, store, terms.payment_id);
        let hashes = [terms.hash, receipt.terms.hash];
        let is_part = parts.is_ok_and(|parts| hashes.iter().all(|hash| parts.contains(hash)));
        let is_saved = is_part || receipt.terms.hash == terms.hash;
        // A recovered receipt does not tell a part from an abandoned attempt.
        (is_saved || !is_recovered).then_some(is_saved)
    }

    /// Whether the incoming lock of the forwarded `lock` is this node's money already.
    fn is_forward_prepaid(&self, lock: &Lock) -> Option<bool> {
        let LockReference { channel, index } = lock.get_reference(&self.services.identity)?;
        let upstream = self.channels.get(channel)?;
        // The ledger can complete a hub's claim while the forward is open (H9).
        if let Some(FundingClaim::Hub(claim)) =
            upstream.get_hub().and_then(|it| it.claim.as_deref())
            && claim.counts_every_lock(&lock.condition)
        {
            return Some(true);
        }
        let incoming = (upstream.iter_locks(upstream.peer_side()))
            .find(|it| it.index == index && it.lock.condition == lock.condition)?;
        Some(incoming.proof.is_some() || self.has_forward_proof(upstream, index, incoming.lock))
    }

    /// Whether this node relays the incoming `lock` at `index` of `channel`, and holds its proof.
    fn has_forward_proof(&self, channel: &Channel, index: u64, lock: &Lock) -> bool {
        let Some(hop) = lock.get_next_hop(&channel.identity) else { return false };
        let location = LockReference { channel: channel.id, index };
        let is_forward = |other: &Lock| {
            other.condition == lock.condition
                && other.get_reference(&channel.identity) == Some(location)
        };
        matches!(channel.get_resolution(index, lock), Some(Resolution::Settle(_)))
            || (self.channels.iter_with(hop.node))
                .any(|next| next.find_outgoing(is_forward).flatten().is_some())
    }

    fn add_outgoing_funding(
        &self,
        holdings: &mut Holdings,
        channel: &Channel,
        reservations: &BTreeMap<ReservationId, ReservationView>,
    ) {
        let committed = channel.get_funding_set(channel.copy.side).iter();
        let committed =
            committed.filter(|(_, it)| !it.is_ended).map(|(_, it)| (&it.lock, it.get_total()));
        let signed = channel.iter_signed_funding_locks().map(|(_, lock)| (lock, Amount::ZERO));
        for (lock, redeemed) in committed.chain(signed) {
            let compute_unspent = |total: Option<Amount>| {
                lock.amount
                    .saturating_sub(lock.compute_payout(redeemed.max(total.unwrap_or_default())))
            };
            if lock.is_own(&channel.identity) {
                let view = reservations.get(&lock.condition.id.to_reservation_id());
                let unspent = compute_unspent(view.map(|view| view.paid));
                add_amount(&mut holdings.reserved, unspent);
                holdings.has_unverified_reservation |= view.is_none_or(|view| {
                    let scope = HistoryScope::Sent(Some(view.peer.to_address()));
                    let history = self.services.history_verifier.get_state(scope, BootIndex::MIN);
                    // A record that was rebuilt from its lock learns its total by closing (V7).
                    self.is_unverified(scope)
                        || history == HistoryState::Lost && view.phase == ReservationPhase::Closing
                });
                if view.is_some_and(|view| view.phase == ReservationPhase::Opening) {
                    add_amount(&mut holdings.opening, unspent);
                }
            } else {
                let reference = lock.get_reference(&channel.identity);
                let incoming = (self.channels.iter_funding_locks(&lock.condition))
                    .find(|it| !it.is_outgoing && Some(it.location) == reference);
                let total = incoming.map(|it| self.find_relayed_total(it.location, it.entry));
                add_amount(&mut holdings.relayed, compute_unspent(total));
            }
        }
    }

    /// Takes from `unredeemed` what the reservations whose lock is open on `channel` owe this node.
    fn add_incoming_funding(
        &self,
        holdings: &mut Holdings,
        channel: &Channel,
        unredeemed: &mut BTreeMap<ReservationId, Amount>,
    ) {
        let incoming = channel.get_funding_set(channel.peer_side()).iter();
        for (index, entry) in incoming.filter(|(_, entry)| !entry.is_ended) {
            let (lock, location) = (&entry.lock, LockReference { channel: channel.id, index });
            let amount = match lock.get_next_hop(&channel.identity) {
                Some(hop) => {
                    let forwarded = lock.amount.saturating_sub(hop.fee);
                    let [paid, redeemed] =
                        [self.find_relayed_total(location, entry), entry.get_total()]
                            .map(|total| lock.condition.compute_payout(forwarded, total));
                    paid.saturating_sub(redeemed)
                }
                None => {
                    let amount = unredeemed.get_mut(&lock.condition.id.to_reservation_id());
                    holdings.has_unverified_reservation |= amount.is_none();
                    amount.map(std::mem::take).unwrap_or_default()
                }
            };
            add_amount(&mut holdings.unredeemed, amount);
        }
    }

    /// The total of the highest claim that this node holds for the `incoming` funding lock at `location`.
    fn find_relayed_total(&self, location: LockReference, incoming: &FundingEntry) -> Amount {
        // A dropped outgoing lock has left its claim in the incoming channel's queue.
        let claim = self.channels[location.channel].find_highest_claim(location.index, incoming);
        (self.channels.iter_funding_locks(&incoming.lock.condition))
            .filter(|it| it.is_outgoing)
            .filter(|it| it.entry.lock.get_reference(&self.services.identity) == Some(location))
            .map(|it| it.entry.get_total())
            .fold(get_claim_total(claim), Amount::max)
    }
}
