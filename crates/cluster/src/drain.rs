//! The end of a run: the drain, and the close of every channel.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use meshpay_daemon::model::Channel;
use meshpay_emulator::process::Command;
use meshpay_history::{Entry, Record, Time};
use meshpay_scenario::{NodeId, SECOND_US};
use meshpay_sim::plan::{DRAIN_QUIET_US, DRAIN_TIMEOUT_US, list_drain_pairs};
use tokio::time::sleep;

use crate::Cluster;
use crate::control::{Activity, Progress, Request};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The drain and the close give up after this long without a change. The checker then reports what
/// is left.
const STALL_TIMEOUT_US: u64 = 120 * SECOND_US;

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
    pub(crate) async fn get_full_progress(&self) -> Result<Progress> {
        Ok(self.shares.call_all::<Progress>(&Request::GetProgress).await?.into_iter().sum())
    }

    /// Gives lasting contacts to channel peers, and to the two ends of each open payment. The
    /// shares end every fault by themselves.
    pub async fn start_drain(&mut self) -> Result<()> {
        let time = Time::from_us(self.scenario.settings.duration_us);
        self.records.push(Record { time, entry: Entry::Drain });
        let mut open_payments = self.get_full_progress().await?.open_payments;
        open_payments.retain(|index| (*index as usize) < self.scenario.payments.len());
        let pairs = Vec::from_iter(list_drain_pairs(&self.scenario, open_payments));
        self.emulator.send_command(&Command::AddContacts { pairs: pairs.clone() })?;
        let time = self.clock.get_time();
        self.records.extend(pairs.into_iter().map(|(node_a, node_b)| Record {
            time,
            entry: Entry::Contact { node_a, node_b, end: None },
        }));
        Ok(())
    }

    /// Waits until no payment is open, no channel is busy and nothing changes, or until the run has
    /// stalled. Each poll passes the counts of open payments and of busy channel ends to `report`.
    pub async fn finish_drain(&mut self, mut report: impl FnMut(Time, usize, usize)) -> Result<()> {
        let mut watch = Watch::new();
        let mut last_deadline = self.clock.get_time();
        loop {
            self.emulator.check_process()?;
            let open_payments = self.get_full_progress().await?.open_payments;
            let activities: Vec<Activity> = self.shares.call_all(&Request::GetActivity).await?;
            let busy_count = activities.iter().map(|activity| activity.busy_count).sum();
            let now = self.clock.get_time();
            report(now, open_payments.len(), busy_count);
            let payments =
                open_payments.iter().filter_map(|it| self.scenario.payments.get(*it as usize));
            let deadlines = payments.map(|payment| Time::from_us(payment.get_deadline_us()));
            last_deadline = deadlines.fold(last_deadline, Time::max);
            let is_idle = open_payments.is_empty() && busy_count == 0;
            let unchanged_us = watch.update_value(now, (activities, open_payments));
            let overdue_us = now.get_elapsed_us(last_deadline);
            if (is_idle && unchanged_us >= DRAIN_QUIET_US)
                || unchanged_us.min(overdue_us) >= STALL_TIMEOUT_US
                || overdue_us >= DRAIN_TIMEOUT_US
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Lets the nodes reach the ledger again.
    pub async fn restore_ledger(&self) -> Result<()> {
        self.ledger.set_reachable(true).await
    }

    /// Records each end's view, closes every channel through the wallet API, and records what the
    /// ledger paid.
    pub async fn close_channels(&mut self) -> Result<()> {
        self.record_final_views().await?;
        self.restore_ledger().await?;
        let mut watch = Watch::new();
        loop {
            let open_count: usize =
                self.shares.call_all::<usize>(&Request::CloseChannels).await?.iter().sum();
            if open_count == 0
                || watch.update_value(self.get_time(), open_count) >= STALL_TIMEOUT_US
            {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        for entry in self.ledger.list_payouts().await? {
            self.record_entry(entry);
        }
        Ok(())
    }

    async fn record_final_views(&mut self) -> Result<()> {
        let identities = self.ledger.town.nodes.iter().map(|(identity, _)| identity.key());
        let nodes: BTreeMap<_, NodeId> = identities.zip(0..).collect();
        let lists: Vec<BTreeMap<NodeId, Vec<Channel>>> =
            self.shares.call_all(&Request::ListChannels).await?;
        for (node, channels) in lists.into_iter().flatten() {
            for channel in channels {
                let Some(&peer) = nodes.get(&channel.peer_key) else { continue };
                self.record_entry(Entry::FinalView {
                    node,
                    peer,
                    own_balance: channel.own_balance_cents,
                    peer_balance: channel.peer_balance_cents,
                    open_lock_count: channel.locks.len() as u32,
                });
            }
        }
        Ok(())
    }
}
