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
/// While a machine is saturated, the next batch waits for up to this many intervals.
const MAX_BATCH_INTERVAL_COUNT: usize = 50;
/// A payment that finds no liquidity is retried until its deadline, which may be an hour away. The
/// drain does not wait for that in real time.
const SAVE_TIMEOUT_US: u64 = 30 * SECOND_US;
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
            self.report_progress(format_args!("drain: {remaining_count} contacts to start"));
            remaining_count -= pairs.len();
            self.emulator.send_command(&Command::AddContacts { pairs: pairs.to_vec() })?;
            let time = self.clock.get_time();
            self.records.extend(pairs.iter().map(|&(node_a, node_b)| Record {
                time,
                entry: Entry::Contact { node_a, node_b, end: None },
            }));
            self.wait_for_capacity().await?;
        }
        Ok(())
    }

    /// Closes every virtual channel, and gives its two ends a contact. Returns how many ends are
    /// left.
    async fn close_reservations(&mut self) -> Result<usize> {
        let lists: Vec<Vec<(NodeId, NodeKey)>> =
            self.workers.call_all(&Request::CloseReservations).await?;
        let (ends, nodes) = (lists.concat(), self.index_nodes());
        let pairs = ends.iter().filter_map(|(node, key)| Some((*node, *nodes.get(key)?)));
        let pairs = self.drain_pairs.add_pairs(pairs);
        self.add_contacts(&pairs).await?;
        Ok(ends.len())
    }

    fn index_nodes(&self) -> BTreeMap<NodeKey, NodeId> {
        self.ledger.town.nodes.iter().map(|(identity, _)| identity.key()).zip(0..).collect()
    }

    async fn wait_for_capacity(&self) -> Result<()> {
        for _ in 0..MAX_BATCH_INTERVAL_COUNT {
            sleep(CONTACT_BATCH_INTERVAL).await;
            if !self.workers.call_all::<bool>(&Request::IsSaturated).await?.contains(&true) {
                break;
            }
        }
        Ok(())
    }

    /// Closes the virtual channels, and waits until no payment is open, no channel is busy and no
    /// node commits, or until nothing has been saved, closed or freed for 30 s.
    pub async fn finish_drain(&mut self) -> Result<()> {
        let (mut activity_watch, mut saved_watch) = (Watch::new(), Watch::new());
        let mut min_busy_count = usize::MAX;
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
            let is_idle = progress.open_payments.is_empty() && busy_count == 0;
            if activity_watch.update_value(now, (is_idle, activities)) >= DRAIN_QUIET_US && is_idle
                || saved_watch
                    .update_value(now, (progress.saved_count, reservation_count, min_busy_count))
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
        self.repeat_until_done(&Request::StartCloses, "their peers' signatures").await?;
        self.record_final_views().await?;
        self.restore_ledger();
        self.repeat_until_done(&Request::SubmitCloses, "the ledger").await?;
        for entry in self.ledger.list_payouts().await? {
            self.record_entry(entry);
        }
        self.wait_for_answers().await
    }

    /// Repeats `request` until no node has work left, or their number has stalled.
    async fn repeat_until_done(&mut self, request: &Request, awaited: &str) -> Result<()> {
        let mut watch = Watch::new();
        loop {
            let node_count: usize = self.workers.call_all::<usize>(request).await?.iter().sum();
            self.report_progress(format_args!("close: {node_count} nodes wait for {awaited}"));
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
