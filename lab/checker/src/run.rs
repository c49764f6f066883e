//! A history, indexed by payment, lock and channel.

use std::collections::{BTreeMap, HashMap};

use meshpay_history::{Fingerprint, Header, NodeId, PaymentStatus, PublicKey, Time};

use crate::funding::{FundingLock, Reservation};
use crate::guarantee::Exclusion;
use crate::states::EndState;
use crate::{Attempt, Lock, Outcome, Payment, Request};

/// Everything that the rules and the report need from a history.
pub struct Run {
    /// The history's first record.
    pub header: Header,
    /// The channels of the ledger and the hub channels, in the order of their records.
    pub channels: Vec<Channel>,
    /// By index in the scenario.
    pub payments: BTreeMap<u32, Payment>,
    /// In order of first mention.
    pub attempts: Vec<Attempt>,
    /// In order of first mention.
    pub locks: Vec<Lock>,
    /// The virtual channels, in order of first mention.
    pub reservations: Vec<Reservation>,
    /// In order of first mention.
    pub funding_locks: Vec<FundingLock>,
    /// When the drain started.
    pub drain_time: Option<Time>,
    /// When the runner last advanced the ledger's clock past every claim expiry.
    pub claim_skip_time: Option<Time>,
    pub(crate) nodes: Vec<Node>,
    pub(crate) channel_indices: HashMap<(NodeId, NodeId), usize>,
    pub(crate) reservation_indices: HashMap<Fingerprint, usize>,
    pub(crate) locks_by_hash: HashMap<Fingerprint, Vec<usize>>,
    /// The first attempt with each hash. Only a dishonest payer repeats one.
    pub(crate) attempts_by_hash: HashMap<Fingerprint, usize>,
    /// Per pair, the disjoint direct contacts in time order.
    pub(crate) contacts: HashMap<(NodeId, NodeId), Vec<(Time, Time)>>,
}

/// Orders two node ids, as a key for their pair.
pub(crate) fn sort_pair(node_a: NodeId, node_b: NodeId) -> (NodeId, NodeId) {
    (node_a.min(node_b), node_a.max(node_b))
}

impl Run {
    /// Returns the ledger's channel between two nodes.
    pub fn find_channel(&self, node_a: NodeId, node_b: NodeId) -> Option<&Channel> {
        self.channel_indices.get(&sort_pair(node_a, node_b)).map(|&index| &self.channels[index])
    }

    /// Iterates over the attempts of `payment` in the order in which they started.
    pub fn iter_attempts<'a>(&'a self, payment: &'a Payment) -> impl Iterator<Item = &'a Attempt> {
        payment.attempts.iter().map(|&index| &self.attempts[index])
    }

    /// Iterates over the locks with `hash`.
    pub fn iter_locks(&self, hash: Fingerprint) -> impl Iterator<Item = &Lock> + Clone {
        self.locks_by_hash.get(&hash).into_iter().flatten().map(|&index| &self.locks[index])
    }

    /// Returns the attempt that `lock` belongs to.
    pub fn find_attempt(&self, lock: &Lock) -> Option<&Attempt> {
        self.attempts_by_hash.get(&lock.hash).map(|&index| &self.attempts[index])
    }

    /// Returns the request of the payment that `lock` belongs to.
    pub fn find_request(&self, lock: &Lock) -> Option<&Request> {
        self.payments.get(&self.find_attempt(lock)?.payment_index?)?.request.as_ref()
    }

    /// Returns the consecutive locks of `attempt`, from the payer as far as they were signed.
    pub fn list_chain(&self, attempt: &Attempt) -> Vec<&Lock> {
        let mut chain: Vec<&Lock> = Vec::new();
        let mut node = attempt.payer;
        while let Some(lock) = self
            .iter_locks(attempt.hash)
            .filter(|lock| lock.offerer == node)
            .filter(|lock| chain.iter().all(|earlier| earlier.offerer != lock.offerer))
            .min_by_key(|lock| (lock.outcome != Outcome::Settled, lock.outcome == Outcome::Void))
        {
            chain.push(lock);
            node = lock.receiver;
        }
        chain
    }

    /// Returns the attempt that paid `payment`: a voucher that did, or one with a settled lock.
    pub fn find_settled_attempt<'a>(&'a self, payment: &'a Payment) -> Option<&'a Attempt> {
        self.find_paid_voucher(payment).or_else(|| {
            self.iter_attempts(payment).find(|attempt| {
                self.iter_locks(attempt.hash).any(|lock| lock.outcome == Outcome::Settled)
            })
        })
    }

    /// Returns the parts of a split `payment` that its payer committed.
    pub fn iter_committed_parts<'a>(
        &'a self,
        payment: &'a Payment,
    ) -> impl Iterator<Item = &'a Attempt> {
        self.iter_attempts(payment).filter(|it| {
            // A crash between the commit and its event leaves only the secret's effects on record.
            let is_settled =
                || self.iter_locks(it.hash).any(|lock| lock.outcome == Outcome::Settled);
            it.part.is_some() && (it.commit_time.or(it.secret_time).is_some() || is_settled())
        })
    }

    /// Returns the most that the payer of `payment` may pay in fees: for one attempt, or for a set.
    pub fn get_max_fee(&self, payment: &Payment) -> u64 {
        let set_fee = self.iter_committed_parts(payment).map(|part| part.fee).sum();
        self.iter_attempts(payment).map(|attempt| attempt.fee).fold(set_fee, u64::max)
    }

    /// Returns the voucher attempt that the receipt of `payment` names or, if the payer has none,
    /// whose secret the payee took.
    pub fn find_paid_voucher<'a>(&'a self, payment: &'a Payment) -> Option<&'a Attempt> {
        self.iter_attempts(payment).filter(|attempt| !attempt.vouchers.is_empty()).find(|attempt| {
            match payment.receipt_hash {
                Some(hash) => hash == attempt.hash,
                // A crash may have cost the payee the event of the secret.
                None => {
                    let is_only_commit = self
                        .iter_attempts(payment)
                        .all(|other| other.commit_time.is_some() == (other.hash == attempt.hash));
                    payment.paid.is_some() && (attempt.secret_time.is_some() || is_only_commit)
                }
            }
        })
    }

    pub(crate) fn get_node(&self, node: NodeId) -> &Node {
        &self.nodes[node as usize]
    }

    pub(crate) fn is_honest(&self, node: NodeId) -> bool {
        !self.get_node(node).is_dishonest
    }

    /// Returns whether `node` is honest and came back from its last power loss.
    pub(crate) fn is_cooperative(&self, node: NodeId) -> bool {
        self.is_honest(node) && self.get_node(node).find_departure().is_none()
    }

    /// Returns whether `node` may have had to doubt its history between `start` and `end`: after a
    /// disk loss, or before the first resume of a channel, when its store looks wiped (S10).
    pub(crate) fn may_doubt_history(&self, node: NodeId, start: Time, end: Time) -> bool {
        let Node { channel_indices, disk_loss_times, .. } = self.get_node(node);
        let mut channels = channel_indices.iter().map(|&index| &self.channels[index]);
        disk_loss_times.first().is_some_and(|&time| time <= end)
            || channels.any(|channel| {
                let resume_time = channel.ends[channel.get_side(node)].resume_times.first();
                resume_time.is_none_or(|&time| time > start)
            })
    }

    /// Returns whether the two ends of `channel` resolve its locks. Otherwise the ledger does.
    pub(crate) fn is_channel_cooperative(&self, channel: &Channel) -> bool {
        self.is_channel_cooperative_until(channel, Time::MAX)
    }

    /// As [`is_channel_cooperative`](Self::is_channel_cooperative), but ignores a stranding from `time` on.
    pub(crate) fn is_channel_cooperative_until(&self, channel: &Channel, time: Time) -> bool {
        channel.forced_close_time.is_none()
            && channel.strand_time >= time
            && channel.nodes.iter().all(|&node| self.is_cooperative(node))
    }

    /// Returns whether every channel of `node` is cooperative.
    pub(crate) fn has_cooperative_channels(&self, node: NodeId) -> bool {
        let mut channel_indices = self.get_node(node).channel_indices.iter();
        channel_indices.all(|&index| self.is_channel_cooperative(&self.channels[index]))
    }

    /// Returns whether `lock` is settled, or open on a channel whose locks the ledger resolves.
    pub(crate) fn may_be_paid(&self, lock: &Lock) -> bool {
        let is_left_to_ledger = !self.is_hash_cooperative(lock.hash)
            || !self.is_channel_cooperative(&self.channels[lock.channel_index]);
        lock.outcome == Outcome::Settled || (lock.outcome == Outcome::Open && is_left_to_ledger)
    }

    /// Iterates over the nodes that handle the locks with `hash`, with repeats.
    fn iter_hash_nodes(&self, hash: Fingerprint) -> impl Iterator<Item = NodeId> {
        let attempt = self.attempts_by_hash.get(&hash).map(|&index| &self.attempts[index]);
        let attempt_nodes = attempt.into_iter().flat_map(|a| a.route.iter().chain([&a.payer]));
        attempt_nodes.copied().chain(self.iter_locks(hash).flat_map(Lock::get_nodes))
    }

    /// Returns whether every node that handles the locks with `hash` is honest.
    pub(crate) fn is_hash_honest(&self, hash: Fingerprint) -> bool {
        self.iter_hash_nodes(hash).all(|node| self.is_honest(node))
    }

    /// Returns whether every node that handles the locks with `hash` is cooperative. The other parts
    /// of their set count only if the payee lost power while one of its locks was open (M2).
    pub(crate) fn is_hash_cooperative(&self, hash: Fingerprint) -> bool {
        let mut parts = self.list_undecided_set(hash, self.drain_time.unwrap_or(Time::MAX));
        let is_recovered = |lock: &Lock| {
            let outage = self.get_node(lock.receiver).find_outage(lock.sign_time);
            let close_time = lock.ends[1].close_time.unwrap_or(Time::MAX);
            self.find_request(lock).is_some_and(|request| request.payee == lock.receiver)
                && (lock.ends[1].recover_time.is_some()
                    || outage.is_some_and(|(start, _)| start <= close_time))
        };
        if !parts.iter().flat_map(|part| self.iter_locks(part.hash)).any(is_recovered) {
            parts.clear();
        }
        let hashes = parts.into_iter().map(|part| part.hash).chain([hash]);
        hashes.flat_map(|hash| self.iter_hash_nodes(hash)).all(|node| self.is_cooperative(node))
    }

    /// Returns the committed parts among which is the attempt `hash`, unless the payer or the payee
    /// keeps a receipt of them from `time` on. The first receipt needs all of them (M2).
    pub(crate) fn list_undecided_set(&self, hash: Fingerprint, time: Time) -> Vec<&Attempt> {
        let attempt = self.attempts_by_hash.get(&hash).map(|&index| &self.attempts[index]);
        let index = attempt.filter(|it| it.part.is_some()).and_then(|it| it.payment_index);
        let Some(payment) = index.map(|index| &self.payments[&index]) else { return Vec::new() };
        let parts = Vec::from_iter(self.iter_committed_parts(payment));
        let is_decided = payment.request.is_some_and(|request| {
            let saved_time = payment.find_answer(PaymentStatus::Saved).map(|it| it.time);
            let secret_time = parts.iter().filter_map(|it| it.secret_time).min();
            [(request.payer, saved_time), (request.payee, secret_time)].into_iter().any(
                |(node, receipt_time)| {
                    receipt_time.is_some_and(|it| it <= time)
                        && self.get_node(node).find_disk_loss(request.time).is_none()
                },
            )
        });
        if !is_decided && parts.iter().any(|part| part.hash == hash) { parts } else { Vec::new() }
    }
}

/// A node's identity and faults.
#[derive(Clone, Default)]
pub(crate) struct Node {
    pub public_key: Option<PublicKey>,
    pub is_dishonest: bool,
    /// Its channels at the ledger.
    pub channel_indices: Vec<usize>,
    pub hub_channel_indices: Vec<usize>,
    /// From each power loss to its restart; disjoint and sorted.
    pub outages: Vec<(Time, Time)>,
    /// Disjoint and sorted.
    pub pauses: Vec<(Time, Time)>,
    /// Disjoint and sorted.
    pub partitions: Vec<(Time, Time)>,
    /// When it had turned its radio off; disjoint and sorted.
    pub radio_off_intervals: Vec<(Time, Time)>,
    /// When its wall clock was wrong; disjoint and sorted.
    pub skews: Vec<(Time, Time)>,
    pub disk_loss_times: Vec<Time>,
    /// The disk losses that left an older copy.
    pub stale_disk_times: Vec<Time>,
    /// When each lock on its channels was signed, and when each closed; both sorted.
    pub lock_times: [Vec<Time>; 2],
}

impl Node {
    /// Returns the power loss from which the node never came back.
    pub fn find_departure(&self) -> Option<Time> {
        self.outages.last().filter(|&&(_, end)| end == Time::MAX).map(|&(start, _)| start)
    }

    /// Returns the first disk loss at or after `time`.
    pub fn find_disk_loss(&self, time: Time) -> Option<Time> {
        let index = self.disk_loss_times.partition_point(|&loss_time| loss_time < time);
        self.disk_loss_times.get(index).copied()
    }

    /// Counts the locks on the node's channels that were open at some time from `start` to `end`.
    pub fn count_locks(&self, start: Time, end: Time) -> usize {
        let [sign_times, close_times] = &self.lock_times;
        let signed_count = sign_times.partition_point(|&time| time <= end);
        signed_count.saturating_sub(close_times.partition_point(|&time| time <= start))
    }

    /// Returns the first outage and the first pause that end after `time`.
    pub fn find_stops(&self, time: Time) -> [Option<(Time, Time)>; 2] {
        [self.find_outage(time), find_interval(&self.pauses, time)]
    }

    /// Returns the first outage that ends after `time`.
    pub fn find_outage(&self, time: Time) -> Option<(Time, Time)> {
        find_interval(&self.outages, time)
    }
}

/// Returns the first of the sorted, disjoint `intervals` that ends after `time`.
pub(crate) fn find_interval(intervals: &[(Time, Time)], time: Time) -> Option<(Time, Time)> {
    intervals.get(intervals.partition_point(|&(_, end)| end <= time)).copied()
}

/// Ends the last of `intervals` at `time`, if it has no end yet.
pub(crate) fn end_open_interval(intervals: &mut [(Time, Time)], time: Time) {
    if let Some((_, end)) = intervals.last_mut().filter(|(_, end)| *end == Time::MAX) {
        *end = time;
    }
}

/// Appends `start..end`, which starts no earlier than any of `intervals`, and keeps them disjoint.
pub(crate) fn append_interval(intervals: &mut Vec<(Time, Time)>, start: Time, end: Time) {
    match intervals.last_mut() {
        Some((_, last_end)) if start <= *last_end => *last_end = end.max(*last_end),
        _ => intervals.push((start, end)),
    }
}

/// A channel. Each array holds the value of `nodes[0]` and then that of `nodes[1]`.
pub struct Channel {
    /// The two ends: of a hub channel, the funder and the hub.
    pub nodes: [NodeId; 2],
    /// The balances before the first payment.
    pub opening_balances: [u64; 2],
    /// What the ledger added from each end's account after the opening. It is known with `payouts`.
    pub refills: [u64; 2],
    /// Each end's view after the drain.
    pub final_views: [Option<View>; 2],
    /// What the ledger paid.
    pub payouts: Option<[u64; 2]>,
    /// An index into [`Run::reservations`] if it is a hub channel, which has no final views and no payouts.
    pub reservation_index: Option<usize>,
    pub(crate) ends: [EndState; 2],
    pub(crate) lock_indices: Vec<usize>,
    pub(crate) funding_lock_indices: Vec<usize>,
    /// The faults that put the channel outside the guarantee, in time order.
    pub(crate) exclusions: Vec<Exclusion>,
    /// When a client first asked for a unilateral close during the storm: of a hub channel, on its path.
    pub(crate) forced_close_time: Option<Time>,
    /// When an end first gave its final view, after which the channel is closed.
    pub(crate) final_view_time: Option<Time>,
    /// When the first end of a hub channel saw its funding lock end. Otherwise [`Time::MAX`].
    pub(crate) end_time: Time,
    /// When an end lost or ended a hub channel whose path has an absent or dishonest node. Otherwise [`Time::MAX`].
    pub(crate) strand_time: Time,
}

impl Channel {
    pub(crate) fn new(nodes: [NodeId; 2], opening_balances: [u64; 2]) -> Self {
        Self {
            nodes,
            opening_balances,
            refills: [0; 2],
            final_views: [None; 2],
            payouts: None,
            reservation_index: None,
            ends: Default::default(),
            lock_indices: Vec::new(),
            funding_lock_indices: Vec::new(),
            exclusions: Vec::new(),
            forced_close_time: None,
            final_view_time: None,
            end_time: Time::MAX,
            strand_time: Time::MAX,
        }
    }

    /// Returns the position of `node` in `nodes`.
    pub fn get_side(&self, node: NodeId) -> usize {
        usize::from(self.nodes[1] == node)
    }

    /// Returns whether `time` is later than the channel's final views. [`Time::MAX`] always is.
    pub(crate) fn is_after_drain(&self, time: Time) -> bool {
        time == Time::MAX || self.final_view_time.is_some_and(|view_time| time > view_time)
    }

    /// Returns the total of the last successor: the opening balances and the ledger's refills.
    pub fn get_total(&self) -> u128 {
        self.compute_total(self.refills)
    }

    /// Returns the total of the successor with `refills`.
    pub(crate) fn compute_total(&self, refills: [u64; 2]) -> u128 {
        self.opening_balances.into_iter().chain(refills).map(u128::from).sum()
    }
}

/// One end's view of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View {
    /// In the order of [`Channel::nodes`].
    pub balances: [u64; 2],
    /// The refills in the end's last state.
    pub refills: [u64; 2],
    /// The locks that are neither settled nor released.
    pub open_lock_count: u32,
}
