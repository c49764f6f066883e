//! Virtual channels and their funding locks, and the rules on one end's reports of such a lock.

use std::collections::BTreeSet;

use meshpay_history::{ChannelName, Fingerprint, FundingLockChange, NodeId, Time};

use crate::verdict::{Context, Findings, Subject};
use crate::{Rule, Run};

/// A virtual channel: the funding locks of one condition.
pub struct Reservation {
    /// The hash of the condition.
    pub name: Fingerprint,
    /// The payer. Absent if its event is missing.
    pub funder: Option<NodeId>,
    /// From the first hop to the beneficiary. Empty if the funder's event is missing.
    pub route: Vec<NodeId>,
    /// The most that the beneficiary can be paid, in cents.
    pub capacity: u64,
    /// What the relays earn if the whole capacity is spent.
    pub fee: u64,
    /// When it was first mentioned.
    pub start_time: Time,
    /// Indices into [`Run::funding_locks`].
    pub lock_indices: Vec<usize>,
    /// The payments that offered a voucher on it.
    pub payment_indices: BTreeSet<u32>,
    /// An index into [`Run::channels`], if its ends run a hub channel on it.
    pub hub_channel_index: Option<usize>,
}

impl Reservation {
    /// Returns the payee.
    pub fn get_beneficiary(&self) -> Option<NodeId> {
        self.route.last().copied()
    }

    /// Returns the most that a payment of `amount` adds to the relays' fees.
    pub(crate) fn compute_max_fee(&self, amount: u64) -> u64 {
        let fee = (u128::from(self.fee) * u128::from(amount)).div_ceil(self.capacity.max(1).into());
        u64::try_from(fee).unwrap_or(u64::MAX)
    }
}

/// What an attempt offered on a virtual channel.
#[derive(Clone, Copy, Debug)]
pub struct Voucher {
    /// An index into [`Run::reservations`].
    pub reservation_index: usize,
    /// What the funder has paid in all if this attempt is paid.
    pub total: u64,
    /// What it takes from this virtual channel, if the attempt draws on several.
    pub part: Option<u64>,
}

/// A funding lock on one channel.
pub struct FundingLock {
    /// The offerer and the receiver.
    pub nodes: [NodeId; 2],
    /// What it pays for a claim of the whole capacity, in cents.
    pub amount: u64,
    /// When it was first mentioned.
    pub sign_time: Time,
    /// The total of its last claim.
    pub total: u64,
    /// Each time at which an end first reported a higher claim, and what the lock had paid by then.
    pub payouts: Vec<(Time, u64)>,
    /// When it had ended at both ends: [`Time::MAX`] if it is left to the ledger, and `sign_time` if
    /// it entered no state.
    pub close_time: Time,
    /// An index into [`Run::reservations`].
    pub reservation_index: usize,
    pub(crate) index: u64,
    pub(crate) capacity: u64,
    pub(crate) channel_index: usize,
    pub(crate) reference: Option<(ChannelName, u64)>,
    /// The last report of the offerer and of the receiver.
    pub(crate) ends: [Option<FundingEnd>; 2],
}

impl FundingLock {
    /// Returns what the lock has paid to its receiver (V1).
    pub fn compute_payout(&self) -> u64 {
        self.compute_payout_for(self.total)
    }

    fn compute_payout_for(&self, total: u64) -> u64 {
        let product = u128::from(self.amount) * u128::from(total.min(self.capacity));
        u64::try_from(product / u128::from(self.capacity.max(1))).unwrap_or(u64::MAX)
    }

    /// Returns whether the ledger decides what the rest of the lock pays.
    pub fn is_open(&self) -> bool {
        self.close_time == Time::MAX
    }

    pub(crate) fn describe(&self, run: &Run) -> String {
        let Self { nodes: [offerer, receiver], index, amount, .. } = self;
        let name = run.reservations[self.reservation_index].name;
        format!(
            "funding lock {index} from node {offerer} to node {receiver} ({amount} cents, \
             reservation {name})"
        )
    }
}

/// A funding lock in the committed state of one end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FundingEnd {
    pub time: Time,
    pub total: u64,
    pub is_ended: bool,
    /// How often the end had resumed by `time`.
    pub resume_count: usize,
}

/// A funding lock, as one end reported it.
pub(crate) struct FundingReport {
    pub time: Time,
    pub channel_index: usize,
    /// The offerer and the receiver.
    pub nodes: [NodeId; 2],
    /// The position of the reporting node in `nodes`.
    pub end_index: usize,
    pub index: u64,
    pub reservation: Fingerprint,
    pub amount: u64,
    pub capacity: u64,
    pub total: u64,
    pub reference: Option<(ChannelName, u64)>,
    pub change: FundingLockChange,
}

/// Finds or adds the reservation `name`.
pub(crate) fn get_reservation_index(run: &mut Run, name: Fingerprint, time: Time) -> usize {
    *run.reservation_indices.entry(name).or_insert_with(|| {
        run.reservations.push(Reservation {
            name,
            funder: None,
            route: Vec::new(),
            capacity: 0,
            fee: 0,
            start_time: time,
            lock_indices: Vec::new(),
            payment_indices: BTreeSet::new(),
            hub_channel_index: None,
        });
        run.reservations.len() - 1
    })
}

/// Links each attempt that starts on a hub channel to its reservation, and adds the fee of the relays under it.
pub(crate) fn attach_hub_attempts(run: &mut Run) {
    let Run { reservations, channels, funding_locks, locks, attempts, attempts_by_hash, .. } = run;
    for (index, reservation) in reservations.iter_mut().enumerate() {
        let Some(channel) = reservation.hub_channel_index.map(|it| &channels[it]) else { continue };
        // A crash may have dropped the funder's event, and its first hop has the same figures.
        let hops = reservation.lock_indices.iter().map(|&index| &funding_locks[index]);
        if let Some(first_hop) = hops.clone().find(|lock| lock.nodes[0] == channel.nodes[0]) {
            reservation.funder = Some(channel.nodes[0]);
            reservation.capacity = first_hop.capacity;
            reservation.fee = first_hop.amount.saturating_sub(first_hop.capacity);
        }
        for lock in channel.lock_indices.iter().map(|&index| &locks[index]) {
            let Some(attempt) = attempts_by_hash.get(&lock.hash).map(|&it| &mut attempts[it])
            else {
                continue;
            };
            if attempt.hub_reservation_index.replace(index).is_none() {
                attempt.fee = attempt.fee.saturating_add(reservation.compute_max_fee(lock.amount));
            }
        }
    }
}

/// Finds or adds the lock of `report`.
fn get_lock_index(run: &mut Run, report: &FundingReport) -> usize {
    let FundingReport { time, channel_index, nodes, index, amount, capacity, .. } = *report;
    let reservation_index = get_reservation_index(run, report.reservation, time);
    let lock_indices = &mut run.reservations[reservation_index].lock_indices;
    let known_index = lock_indices.iter().copied().find(|&lock_index| {
        let lock = &run.funding_locks[lock_index];
        (lock.nodes, lock.index, lock.amount) == (nodes, index, amount)
    });
    known_index.unwrap_or_else(|| {
        lock_indices.push(run.funding_locks.len());
        run.channels[channel_index].funding_lock_indices.push(run.funding_locks.len());
        run.funding_locks.push(FundingLock {
            nodes,
            amount,
            sign_time: time,
            total: 0,
            payouts: Vec::new(),
            close_time: time,
            reservation_index,
            index,
            capacity,
            channel_index,
            reference: report.reference,
            ends: [None; 2],
        });
        run.funding_locks.len() - 1
    })
}

/// Records `report`, and checks that with its disk intact an end never lowers the lock's claim or
/// changes an ended lock.
pub(crate) fn handle_report(run: &mut Run, findings: &mut Findings, report: &FundingReport) {
    let FundingReport { time, total, capacity, end_index, change, .. } = *report;
    let index = get_lock_index(run, report);
    // Only the offerer can read the reference.
    let reference = &mut run.funding_locks[index].reference;
    *reference = reference.or(report.reference);
    if change == FundingLockChange::Signed {
        return;
    }
    let lock = &mut run.funding_locks[index];
    let payout = lock.compute_payout_for(total);
    if payout > lock.payouts.last().map_or(0, |(_, payout)| *payout) {
        lock.payouts.push((time, payout));
    }
    let (node, channel) = (report.nodes[end_index], &run.channels[report.channel_index]);
    let resume_count = channel.ends[channel.get_side(node)].resume_times.len();
    let is_ended = change == FundingLockChange::Ended;
    let end = FundingEnd { time, total, is_ended, resume_count };
    let hub_index = run.reservations[run.funding_locks[index].reservation_index].hub_channel_index;
    let hub_channel = hub_index.map(|index| &mut run.channels[index]);
    if let Some(channel) = hub_channel.filter(|it| is_ended && it.nodes[end_index] == node) {
        channel.ends[end_index].unload(time);
    }
    let previous = run.funding_locks[index].ends[end_index].replace(end);
    let previous = previous.filter(|it| run.get_node(node).find_disk_loss(it.time).is_none());
    let is_successor = previous.is_none_or(|previous| match previous.is_ended {
        true => is_ended && total == previous.total,
        false => total >= previous.total,
    });
    let context = Context { subject: Subject::FundingLock(index), time };
    findings.check_rule(Rule::RisingClaim, context, is_successor && total <= capacity, || {
        let lock = run.funding_locks[index].describe(run);
        format!("node {node} changed {lock} of capacity {capacity} from {previous:?} to {end:?}")
    });
}
