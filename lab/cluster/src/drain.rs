//! The end of a run: the drain, and the close of every channel.

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::time::Duration;

use anyhow::Result;
use meshpay_emulator::process::Command;
use meshpay_history::{Entry, Record, Time};
use meshpay_protocol::NodeKey;
use meshpay_runner::DRAIN_QUIET_US;
use meshpay_runtime::model::Channel;
use meshpay_scenario::{NodeId, NodeKind, SECOND_US};
use tokio::time::sleep;

use crate::Cluster;
use crate::control::{Activity, Progress, Request};

/// The time between two lines of progress.
pub const PROGRESS_INTERVAL_US: u64 = 10 * SECOND_US;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The drain starts at most 400 contacts a second. All 11,400 of a large town at once saturate 8 cores for
/// longer than the checker allows for one exchange (`journal/decisions/cluster-runner.md`).
const CONTACT_BATCH_PAIR_COUNT: usize = 40;
const CONTACT_BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// While a machine is saturated, the next batch waits for up to this long.
const MAX_BATCH_WAIT_US: u64 = 5 * SECOND_US;
/// All batches together wait for at most this long, plus [`MEAN_BATCH_WAIT_US`] each. On a busy host the
/// emulator always lags, and a large town's drain would otherwise take most of an hour.
pub(crate) const INITIAL_WAIT_BUDGET_US: u64 = 60 * SECOND_US;
const MEAN_BATCH_WAIT_US: u64 = 400_000;
/// The drain closes the reservations of this many nodes at a time.
const CLOSE_BATCH_NODE_COUNT: NodeId = 32;
/// A pass over the nodes starts no further contacts for reservations once it has started this many.
/// Most of a large town's close along their channels before the next pass.
const MAX_PASS_PAIR_COUNT: usize = 2000;
/// A payment that finds no liquidity is retried until its deadline, which may be an hour away. The
/// drain does not wait for that in real time.
const SAVE_TIMEOUT_US: u64 = 30 * SECOND_US;
/// In a large town some retry succeeds in every [`SAVE_TIMEOUT_US`], so saves prolong the drain only
/// for this long after its first pass.
const MAX_SAVE_WAIT_US: u64 = 120 * SECOND_US;
/// The close gives up after this long without a change. The checker then reports what is left.
const STALL_TIMEOUT_US: u64 = 120 * SECOND_US;

/// Takes a line of progress, with its time.
pub type ProgressHandler = fn(Time, Arguments);

/// The last value of something that is polled, and when it last changed.
struct Watch<T> {
    value: Option<T>,
    change_time: Time,
}

impl<T: PartialEq> Watch<T> {
    fn new() -> Self {
        Self { value: None, change_time: Time(0) }
    }

    /// Returns for how long the value has been `value`.
    fn update_value(&mut self, now: Time, value: T) -> u64 {
        if self.value.as_ref() != Some(&value) {
            *self = Self { value: Some(value), change_time: now };
        }
        now.get_elapsed_us(self.change_time)
    }
}

impl Cluster {
    /// `handler` learns what the drain and the close wait for, once per [`PROGRESS_INTERVAL_US`].
    pub fn set_progress_handler(&mut self, handler: ProgressHandler) {
        self.progress_handler = Some((handler, Time(0)));
    }

    fn report_progress(&mut self, text: Arguments) {
        let now = self.get_time();
        if let Some((handler, next_time)) = self.progress_handler.as_mut().filter(|it| it.1 <= now)
        {
            *next_time = now.add_us(PROGRESS_INTERVAL_US);
            handler(now, text);
        }
    }

    pub(crate) async fn get_full_progress(&self) -> Result<Progress> {
        Ok(self.workers.call_all::<Progress>(&Request::GetProgress).await?.into_iter().sum())
    }

    /// Keeps the wallets from opening reservations faster than the drain closes them. Every node must
    /// answer, so this also waits for the nodes that boot or wake at the end of the storm.
    pub async fn stop_automatic_reservations(&mut self) -> Result<()> {
        self.repeat_until_done(
            &Request::StopAutomaticReservations,
            "drain",
            "the end of their faults",
        )
        .await
    }

    /// Gives lasting contacts to channel peers, and to the two ends of each open payment. The
    /// workers end every fault by themselves.
    pub async fn start_drain(&mut self) -> Result<()> {
        let time = Time::from_us(self.scenario.settings.duration_us);
        self.records.push(Record { time, entry: Entry::Drain });
        let mut open_payments = self.get_full_progress().await?.open_payments;
        let lists: Vec<Vec<u32>> = self.workers.call_all(&Request::ListLockedPayments).await?;
        open_payments.extend(lists.into_iter().flatten());
        open_payments.retain(|index| (*index as usize) < self.scenario.payments.len());
        let mut pairs = self.drain_pairs.add_first_pairs(&self.scenario, open_payments);
        // Replicas spread over every new link until the kiosks reach each other.
        let is_phone = |node: NodeId| self.scenario.nodes[node as usize].kind == NodeKind::Phone;
        pairs.sort_by_key(|pair| u8::from(is_phone(pair.0)) + u8::from(is_phone(pair.1)));
        self.add_contacts(&pairs).await
    }

    async fn add_contacts(&mut self, pairs: &[(NodeId, NodeId)]) -> Result<()> {
        let mut remaining_count = pairs.len();
        for pairs in pairs.chunks(CONTACT_BATCH_PAIR_COUNT) {
            self.wait_for_capacity().await?;
            self.report_progress(format_args!("drain: {remaining_count} contacts to start"));
            remaining_count -= pairs.len();
            self.emulator.send_command(&Command::AddContacts { pairs: pairs.to_vec() })?;
            let time = self.clock.get_time();
            self.records.extend(pairs.iter().map(|&(node_a, node_b)| Record {
                time,
                entry: Entry::Contact { node_a, node_b, end: None },
            }));
        }
        Ok(())
    }

    /// Closes every virtual channel, and gives its two ends a contact. Returns how many ends are
    /// left.
    async fn close_reservations(&mut self) -> Result<usize> {
        let (node_ids, node_count) = (self.index_nodes(), self.scenario.nodes.len() as NodeId);
        let (mut end_count, mut pair_count) = (0, 0);
        for first_node in (0..node_count).step_by(CLOSE_BATCH_NODE_COUNT as usize) {
            let nodes = first_node..first_node + CLOSE_BATCH_NODE_COUNT;
            let lists: Vec<Vec<(NodeId, NodeKey)>> =
                self.workers.call_all(&Request::CloseReservations { nodes }).await?;
            let ends = lists.concat();
            if ends.is_empty() {
                continue;
            }
            self.report_progress(format_args!(
                "drain: closing the reservations of node {first_node} of {node_count}"
            ));
            end_count += ends.len();
            let pairs = ends.iter().filter_map(|(node, key)| Some((*node, *node_ids.get(key)?)));
            if pair_count < MAX_PASS_PAIR_COUNT {
                let pairs = self.drain_pairs.add_pairs(pairs);
                pair_count += pairs.len();
                self.add_contacts(&pairs).await?;
            } else {
                self.wait_for_capacity().await?;
            }
        }
        Ok(end_count)
    }

    fn index_nodes(&self) -> BTreeMap<NodeKey, NodeId> {
        self.ledger.town.nodes.iter().map(|(identity, _)| identity.key()).zip(0..).collect()
    }

    async fn wait_for_capacity(&mut self) -> Result<()> {
        let (start, budget_us) = (self.get_time(), self.wait_budget_us + MEAN_BATCH_WAIT_US);
        loop {
            sleep(CONTACT_BATCH_INTERVAL).await;
            let answers = self.workers.call_all::<bool>(&Request::IsSaturated).await?;
            let elapsed_us = self.get_time().get_elapsed_us(start);
            if !answers.contains(&true) || elapsed_us >= budget_us.min(MAX_BATCH_WAIT_US) {
                self.wait_budget_us = budget_us.saturating_sub(elapsed_us);
                return Ok(());
            }
        }
    }

    /// Closes the virtual channels, and waits until no payment is open, no channel is busy and no
    /// node commits, or until nothing has been saved, closed or freed for 30 s.
    pub async fn finish_drain(&mut self) -> Result<()> {
        let (mut activity_watch, mut saved_watch) = (Watch::new(), Watch::new());
        let (mut min_busy_count, mut min_reservation_count) = (usize::MAX, usize::MAX);
        let (mut first_pass_time, mut saved_count) = (None, 0);
        loop {
            self.emulator.check_process()?;
            let reservation_count = self.close_reservations().await?;
            let progress = self.get_full_progress().await?;
            let activities: Vec<Activity> = self.workers.call_all(&Request::GetActivity).await?;
            let busy_count: usize = activities.iter().map(|activity| activity.busy_count).sum();
            let now = self.get_time();
            self.report_progress(format_args!(
                "drain: {} open payments, {reservation_count} reservation ends, {busy_count} busy channel ends",
                progress.open_payments.len()
            ));
            min_busy_count = min_busy_count.min(busy_count);
            min_reservation_count = min_reservation_count.min(reservation_count);
            if now.get_elapsed_us(*first_pass_time.get_or_insert(now)) < MAX_SAVE_WAIT_US {
                saved_count = progress.saved_count;
            }
            let is_idle = progress.open_payments.is_empty() && busy_count == 0;
            if activity_watch.update_value(now, (is_idle, activities)) >= DRAIN_QUIET_US && is_idle
                || saved_watch
                    .update_value(now, (saved_count, min_reservation_count, min_busy_count))
                    >= SAVE_TIMEOUT_US
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Lets the nodes reach the ledger again.
    pub fn restore_ledger(&self) {
        self.internet.end_outage();
    }

    /// Closes every channel through the wallet API. Once both ends have signed, and before the
    /// ledger is back, it records their views; then it records what the ledger paid.
    pub async fn close_channels(&mut self) -> Result<()> {
        self.repeat_until_done(&Request::StartCloses, "close", "their peers' signatures").await?;
        self.record_final_views().await?;
        self.restore_ledger();
        self.repeat_until_done(&Request::SubmitCloses, "close", "the ledger").await?;
        for entry in self.ledger.list_payouts().await? {
            self.record_entry(entry);
        }
        self.wait_for_answers().await
    }

    /// Repeats `request` until no node has work left, or their number has stalled.
    async fn repeat_until_done(
        &mut self,
        request: &Request,
        phase: &str,
        awaited: &str,
    ) -> Result<()> {
        let mut watch = Watch::new();
        loop {
            let node_count: usize = self.workers.call_all::<usize>(request).await?.iter().sum();
            self.report_progress(format_args!("{phase}: {node_count} nodes wait for {awaited}"));
            if node_count == 0
                || watch.update_value(self.get_time(), node_count) >= STALL_TIMEOUT_US
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every payment is final or overdue. A payer without channels gives up at once.
    async fn wait_for_answers(&mut self) -> Result<()> {
        let start = self.get_time();
        loop {
            let open_payments = self.get_full_progress().await?.open_payments;
            self.report_progress(format_args!("close: {} open payments", open_payments.len()));
            let payments =
                open_payments.iter().filter_map(|it| self.scenario.payments.get(*it as usize));
            let deadline = payments.map(|it| Time::from_us(it.get_deadline_us()).max(start)).max();
            if deadline.is_none_or(|it| self.get_time().get_elapsed_us(it) >= STALL_TIMEOUT_US) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn record_final_views(&mut self) -> Result<()> {
        let nodes = self.index_nodes();
        let lists: Vec<BTreeMap<NodeId, Vec<Channel>>> =
            self.workers.call_all(&Request::ListChannels).await?;
        for (node, channels) in lists.into_iter().flatten() {
            for channel in channels {
                let Some(&peer) = nodes.get(&channel.peer_key) else { continue };
                self.record_entry(Entry::FinalView {
                    node,
                    peer,
                    own_balance: channel.own_balance_cents,
                    peer_balance: channel.peer_balance_cents,
                    open_lock_count: (channel.locks.len() + channel.funding_lock_count) as u32,
                });
            }
        }
        Ok(())
    }
}
