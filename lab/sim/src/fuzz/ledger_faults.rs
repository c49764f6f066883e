//! Lost and delayed ledger messages, a restore of the ledger, and a payee that reboots while the ledger holds its locks.

use std::collections::BTreeSet;

use meshpay_history::{Entry, Fingerprint, NodeEvent, PaymentStatus, Record};
use meshpay_scenario::{
    Contact, Contacts, FaultKind, Interval, Method, Payment, SECOND_US, merge_contacts,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::case::{Case, Generator, UNANSWERED_SEEDS, cut_between_sides};
use crate::town::{Cancellation, ForcedClose, LedgerRestore, Observer};

/// From the commit of an interrupted payment to the end of its payee's next contact with the payer.
const INTERRUPTION_US: u64 = 100 * SECOND_US;

/// Collects the commits of split payments.
#[derive(Default)]
struct CommitObserver {
    part_hashes: BTreeSet<Fingerprint>,
    is_last_commit_split: bool,
    /// The time and the index of each.
    commits: Vec<(u64, u32)>,
}

impl Observer for CommitObserver {
    fn handle_record(&mut self, record: Record) {
        match record.entry {
            Entry::Node { event: NodeEvent::Attempt { hash, part: Some(_), .. }, .. } => {
                self.part_hashes.insert(hash);
            }
            Entry::Node { event: NodeEvent::Committed { hash, .. }, .. } => {
                self.is_last_commit_split = self.part_hashes.contains(&hash);
            }
            Entry::Reply { index, status: PaymentStatus::Committed, .. }
                if self.is_last_commit_split =>
            {
                self.is_last_commit_split = false;
                self.commits.push((record.time.0.unsigned_abs(), index));
            }
            _ => {}
        }
    }
}

/// Runs the storm of `case`, and lists the commits of its split invoice payments that leave time for an interruption.
fn list_split_commits(case: &Case) -> Vec<(u64, u32)> {
    let (scenario, mut observer) = (&case.scenario, case.observe_storm::<CommitObserver>());
    observer.commits.retain(|(time_us, index)| {
        time_us + INTERRUPTION_US <= scenario.settings.duration_us
            && scenario.payments[*index as usize].method == Method::Invoice
    });
    observer.commits
}

impl Generator {
    /// Makes syncs fail, if the ledger runs during the storm.
    pub(super) fn draw_sync_faults(&mut self, case: &mut Case) {
        if UNANSWERED_SEEDS.contains(&case.options.engine.seed) {
            case.options.disruptions.sync_fault_rate = 1.0;
        } else if case.options.disruptions.ledger_return_us.is_some() {
            case.options.disruptions.sync_fault_rate = self.choose_value(&[0.2, 0.6, 0.9, 0.9]);
        }
    }

    /// Leaves the ledger to the windows of one or two gateways until the storm ends, and closes channels meanwhile.
    pub(super) fn draw_gateways(&mut self, case: &mut Case) {
        let disruptions = &mut case.options.disruptions;
        if disruptions.allows_full_drain() && !case.may_exceed_guarantee {
            disruptions.forced_closes = self.draw_forced_closes(&case.scenario);
        }
        disruptions.ledger_return_us = Some(self.duration_us);
        disruptions.sync_fault_rate = self.choose_value(&[0.0, 0.2, 0.4]);
        let mut windows = Vec::new();
        for _ in 0..self.random.random_range(1..=2) {
            let node = self.random.random_range(0..self.node_count);
            let mut start_us = 0;
            while start_us < self.duration_us {
                let end_us = start_us + self.draw_scale(20 * SECOND_US..self.duration_us);
                windows.push((node, Interval { start_us, end_us: end_us.min(self.duration_us) }));
                start_us = end_us + self.draw_scale(5 * SECOND_US..120 * SECOND_US);
            }
        }
        case.scenario.uplinks = windows.into_iter().collect();
    }

    /// Restores the ledger during the storm's closes and refills, or the final closes.
    pub(super) fn draw_ledger_restore(&mut self, case: &mut Case) {
        let channel_count = case.scenario.channels.len() as u32;
        let change_count = channel_count + case.options.disruptions.refills.len() as u32 / 2;
        case.options.disruptions.ledger_restore = Some(LedgerRestore {
            kept_change_count: self.choose_value(&[0, 1, 2, change_count / 2]),
            lost_change_count: self.random.random_range(1..=change_count),
        });
    }

    /// Cuts the `contacts` of a split payment's payee at the commit, which random times almost never hit.
    /// Some of its channels close, it cancels the invoice and reboots, and then it meets the payer (L10).
    pub(super) fn interrupt_split_payment(
        &mut self,
        case: &mut Case,
        contacts: Vec<Contact>,
        can_lose_disk: &[bool],
    ) {
        // A payee that keeps its store remembers the releases on its open channels.
        let get_weight = |(_, index): &(u64, u32)| {
            let payee = case.scenario.payments[*index as usize].payee;
            if can_lose_disk[payee as usize] { 10 } else { 1 }
        };
        let commits = list_split_commits(case);
        let Ok(&(commit_us, index)) = commits.choose_weighted(&mut self.random, get_weight) else {
            return;
        };
        // A cut at the arrival of the last accept would drop it, and with it the commit.
        let cut_us = commit_us.saturating_sub(case.scenario.settings.disk.fsync_us) + 1;
        let (scenario, disruptions) = (&mut case.scenario, &mut case.options.disruptions);
        let Payment { payer, payee, .. } = scenario.payments[index as usize];
        let cancel_us = cut_us + self.random.random_range(8 * SECOND_US..25 * SECOND_US);
        let boot_us = cancel_us + self.draw_scale(SECOND_US / 2..5 * SECOND_US);

        let sides = Vec::from_iter((0..self.node_count).map(|node| node == payee));
        let mut contacts = cut_between_sides(contacts, &sides, cut_us..boot_us);
        let end_us = cut_us + INTERRUPTION_US;
        contacts.push(Contact { start_us: boot_us, end_us, node_a: payer, node_b: payee });
        let channels = scenario.channels.iter().map(|it| [it.node_a, it.node_b]).enumerate();
        let mut channels = Vec::from_iter(channels.filter(|(_, ends)| ends.contains(&payee)));
        let is_unanswered = UNANSWERED_SEEDS.contains(&case.options.engine.seed);
        if is_unanswered {
            // The payee needs every part back before the ledger shows it the release.
            let build_contact = |&(_, [node_a, node_b]): &(usize, [_; 2])| Contact {
                start_us: boot_us,
                end_us,
                node_a,
                node_b,
            };
            contacts.extend(channels.iter().map(build_contact));
        }
        scenario.contacts = Contacts::Stored(merge_contacts(contacts));

        channels.shuffle(&mut self.random);
        for (position, (channel_index, ends)) in channels.into_iter().enumerate() {
            if position == 0 || self.random.random_bool(0.25) {
                let time_us = cut_us + self.draw_scale(SECOND_US / 10..cancel_us - cut_us);
                // An end that is not asked would learn of the close only at its next periodic sync.
                disruptions.forced_closes.extend(ends.map(|node| ForcedClose {
                    time_us,
                    channel_index,
                    node,
                }));
            }
        }
        disruptions.cancellations.push((cancel_us, Cancellation::Invoice { index }));
        (disruptions.ledger_return_us, disruptions.sync_fault_start_us) = (Some(cut_us), cancel_us);
        let is_wiped = can_lose_disk[payee as usize] && self.random.random_bool(0.8);
        let kind = match is_wiped {
            // An empty disk also loses the newest channel list, which shows the part as pending.
            true if is_unanswered => FaultKind::StaleDisk { age_us: boot_us - cut_us },
            true => FaultKind::EmptyDisk,
            false => FaultKind::Reboot,
        };
        case.insert_boot(boot_us, payee, kind);
    }
}
