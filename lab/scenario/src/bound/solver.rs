//! Finds the channel path on which a payment's messages finish earliest.
//!
//! Leaving later never means arriving earlier, so only the earliest arrival at a node with a given
//! hop count matters. The search is a depth-first branch and bound over these labels. It prunes
//! with the latest time at which a message may leave each node, from searches backward in time.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use super::journey::{Arrival, FlightUs, JourneySearch, LinkIndex, Step, mirror_time};
use crate::graph::{ChannelGraph, UNREACHED};
use crate::{NodeId, Payment};

/// The recipient of a message after the lock has reached the payee.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Payer,
    /// The node before the payee on the channel path. If that is the payer, this message ends the
    /// payment, so it must not be faster than the flow's last one.
    LastSender,
    Payee,
}

/// The messages of a payment, each sent by the recipient of the one before.
pub(super) struct Flow {
    /// The time that the lock takes per radio link.
    pub lock_flight_us: FlightUs,
    /// The messages from the payee on: recipient and time per radio link. The last recipient is
    /// the payer.
    pub replies: Vec<(Role, FlightUs)>,
    /// The time from a node's receipt of a message or request to its reaction.
    pub commit_us: u64,
}

/// A feasible way to finish a payment.
#[derive(Clone, Copy)]
pub(super) struct Schedule {
    pub finish_us: u64,
    pub hop_count: u8,
    /// The radio links that all messages cross.
    pub link_count: u32,
}

/// What the searches for all payments of a time window share.
pub(super) struct Network<'a> {
    pub node_count: usize,
    pub max_hop_count: u8,
    pub graph: &'a ChannelGraph,
    pub forward_index: LinkIndex,
    pub mirrored_index: LinkIndex,
}

/// The search for one payment.
pub(super) struct Solver<'a> {
    network: &'a Network<'a>,
    flow: &'a Flow,
    payment: &'a Payment,
    /// Per node, the channel hops to the payee.
    remaining_hop_counts: Vec<u8>,
    forward: JourneySearch<'a>,
    /// After `compute_departure_limits`: the mirrored latest time at which a lock may be at each
    /// node, if it has not yet reached the last sender.
    backward: JourneySearch<'a>,
}

impl<'a> Solver<'a> {
    /// Returns `None` if no channel path can carry the amount.
    pub fn new(network: &'a Network, flow: &'a Flow, payment: &'a Payment) -> Option<Self> {
        let Network { node_count, max_hop_count, graph, .. } = network;
        let remaining_hop_counts =
            graph.compute_hop_counts(payment.payee, payment.amount_cents, *max_hop_count);
        (remaining_hop_counts[payment.payer as usize] != UNREACHED).then(|| Self {
            network,
            flow,
            payment,
            remaining_hop_counts,
            forward: JourneySearch::new(&network.forward_index, *node_count),
            backward: JourneySearch::new(&network.mirrored_index, *node_count),
        })
    }

    /// Returns a schedule that finishes by `limit_us`, if one exists. `lower_limit` maps a finish
    /// time to the next earlier limit of interest; no schedule meets that of the result.
    pub fn find_best_schedule(
        &mut self,
        limit_us: u64,
        lower_limit: impl Fn(u64) -> Option<u64>,
    ) -> Option<Schedule> {
        let greedy = self.find_greedy_schedule(limit_us);
        let limit_us = greedy.map_or(Some(limit_us), |schedule| lower_limit(schedule.finish_us));
        limit_us.and_then(|limit_us| self.find_schedule(limit_us, lower_limit)).or(greedy)
    }

    /// Follows a shortest channel path, always to the peer that the lock reaches first. Cheap, but
    /// it may miss a schedule that finishes by `limit_us`.
    fn find_greedy_schedule(&mut self, limit_us: u64) -> Option<Schedule> {
        let mut holder = self.get_start();
        let hop_count = self.get_remaining_hop_count(holder.node);
        for remaining_hop_count in (1..hop_count).rev() {
            let peers: Vec<_> = self
                .iter_peers(holder.node)
                .filter(|peer| self.get_remaining_hop_count(*peer) == remaining_hop_count)
                .collect();
            let is_target = |node| peers.contains(&node);
            let flight_us = self.flow.lock_flight_us;
            holder = self.forward.find_arrival(holder, flight_us, limit_us, is_target)?;
            holder.time_us += self.flow.commit_us;
        }
        self.finish_schedule(holder, hop_count, limit_us)
    }

    /// Searches all channel paths for a schedule that finishes by `limit_us`. After each one, it
    /// goes on with the limit that `lower_limit` returns for its finish time, if any. Returns the
    /// last schedule found.
    fn find_schedule(
        &mut self,
        mut limit_us: u64,
        lower_limit: impl Fn(u64) -> Option<u64>,
    ) -> Option<Schedule> {
        self.compute_departure_limits(limit_us)?;
        let start = self.get_start();
        let mut labels = Labels::default();
        labels.insert_label(start, 0);
        let mut stack = BinaryHeap::from([Reverse((0, start, 0))]);
        let mut best = None;
        while let Some(Reverse((_, holder, hop_count))) = stack.pop() {
            if !labels.is_current(holder, hop_count) || !is_in_time(&self.backward, holder) {
                continue;
            }
            if self.get_remaining_hop_count(holder.node) == 1
                && let Some(schedule) = self.finish_schedule(holder, hop_count + 1, limit_us)
            {
                best = Some(schedule);
                let Some(next_limit_us) = lower_limit(schedule.finish_us) else { break };
                limit_us = next_limit_us;
                if self.compute_departure_limits(limit_us).is_none() {
                    break;
                }
            }
            for next in self.forward_lock(holder, hop_count + 1, &labels, limit_us) {
                if labels.insert_label(next, hop_count + 1) {
                    let remaining_hop_count = self.get_remaining_hop_count(next.node);
                    stack.push(Reverse((remaining_hop_count, next, hop_count + 1)));
                }
            }
        }
        best
    }

    /// Returns when each useful peer of `holder`, other than the payee, is ready to pass on a lock
    /// that it gets as channel hop number `hop_count`.
    fn forward_lock(
        &mut self,
        holder: Arrival,
        hop_count: u8,
        labels: &Labels,
        limit_us: u64,
    ) -> Vec<Arrival> {
        let allowed_hop_counts = 1..=self.network.max_hop_count - hop_count;
        let peers = self.iter_peers(holder.node).filter(|&node| {
            let earliest = Arrival { node, ..holder };
            allowed_hop_counts.contains(&self.get_remaining_hop_count(node))
                && is_in_time(&self.backward, earliest)
                && !labels.is_dominated(earliest, hop_count)
        });
        let mut peers: Vec<_> = peers.collect();
        peers.sort_unstable();
        let latest_times_us = peers.iter().filter_map(|peer| get_latest_us(&self.backward, *peer));
        let Some(latest_us) = latest_times_us.max() else { return Vec::new() };
        let mut arrivals = Vec::new();
        let visit = |arrival: Arrival| {
            if !is_in_time(&self.backward, arrival) {
                return Step::Prune;
            }
            if peers.binary_search(&arrival.node).is_ok() {
                arrivals
                    .push(Arrival { time_us: arrival.time_us + self.flow.commit_us, ..arrival });
            }
            if arrivals.len() == peers.len() { Step::Stop } else { Step::Expand }
        };
        self.forward.run_search([holder], self.flow.lock_flight_us, latest_us.min(limit_us), visit);
        arrivals
    }

    /// Sends the lock from `last_sender` to the payee, and then every reply.
    fn finish_schedule(
        &mut self,
        last_sender: Arrival,
        hop_count: u8,
        limit_us: u64,
    ) -> Option<Schedule> {
        let mut holder = last_sender;
        for (role, flight_us) in
            [(Role::Payee, self.flow.lock_flight_us)].iter().chain(&self.flow.replies)
        {
            let target = self.get_end(*role).unwrap_or(last_sender.node);
            holder =
                self.forward.find_arrival(holder, *flight_us, limit_us, |node| node == target)?;
            holder.time_us += self.flow.commit_us;
            if *role == Role::LastSender && target == self.payment.payer {
                break;
            }
        }
        let Arrival { time_us: finish_us, link_count, .. } = holder;
        (finish_us <= limit_us).then_some(Schedule { finish_us, hop_count, link_count })
    }

    /// Fills `self.backward` for a finish by `limit_us`, ignoring commits and the exchange with the
    /// last sender. Returns `None` if the payer is already too late.
    fn compute_departure_limits(&mut self, limit_us: u64) -> Option<()> {
        let (flow, payee) = (self.flow, self.payment.payee);
        let start_us = mirror_time(self.payment.time_us)?;
        let mut holder = Arrival { time_us: mirror_time(limit_us)?, ..self.get_start() };
        for (index, (role, flight_us)) in flow.replies.iter().enumerate().rev() {
            let sender = index.checked_sub(1).map_or(Role::Payee, |index| flow.replies[index].0);
            if let (Some(sender), Some(_)) = (self.get_end(sender), self.get_end(*role)) {
                let is_target = |node| node == sender;
                holder = self.backward.find_arrival(holder, *flight_us, start_us, is_target)?;
            }
        }
        let mut peers: Vec<_> = self.iter_peers(payee).collect();
        peers.sort_unstable();
        let mut last_senders = Vec::new();
        self.backward.run_search([holder], flow.lock_flight_us, start_us, |arrival| {
            last_senders.extend(peers.binary_search(&arrival.node).ok().map(|_| arrival));
            if last_senders.len() == peers.len() { Step::Stop } else { Step::Expand }
        });
        self.backward.run_search(last_senders, flow.lock_flight_us, start_us, |_| Step::Expand);
        is_in_time(&self.backward, self.get_start()).then_some(())
    }

    fn get_start(&self) -> Arrival {
        let time_us = self.payment.time_us + self.flow.commit_us;
        Arrival { time_us, node: self.payment.payer, link_count: 0 }
    }

    fn get_end(&self, role: Role) -> Option<NodeId> {
        match role {
            Role::Payer => Some(self.payment.payer),
            Role::LastSender => None,
            Role::Payee => Some(self.payment.payee),
        }
    }

    fn get_remaining_hop_count(&self, node: NodeId) -> u8 {
        self.remaining_hop_counts[node as usize]
    }

    fn iter_peers(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<'a> {
        self.network.graph.iter_peers(node, self.payment.amount_cents)
    }
}

fn get_latest_us(backward: &JourneySearch, node: NodeId) -> Option<u64> {
    mirror_time(backward.arrival_times_us[node as usize])
}

fn is_in_time(backward: &JourneySearch, arrival: Arrival) -> bool {
    get_latest_us(backward, arrival.node) >= Some(arrival.time_us)
}

/// Per node, the pairs of hop count and time that no other pair beats in both.
#[derive(Default)]
struct Labels(HashMap<NodeId, Vec<(u8, u64)>>);

impl Labels {
    fn is_dominated(&self, arrival: Arrival, hop_count: u8) -> bool {
        let mut labels = self.0.get(&arrival.node).into_iter().flatten();
        labels.any(|label| label.0 <= hop_count && label.1 <= arrival.time_us)
    }

    fn is_current(&self, arrival: Arrival, hop_count: u8) -> bool {
        self.0
            .get(&arrival.node)
            .is_some_and(|labels| labels.contains(&(hop_count, arrival.time_us)))
    }

    /// Adds a label unless it is dominated, and returns whether it did.
    fn insert_label(&mut self, arrival: Arrival, hop_count: u8) -> bool {
        if self.is_dominated(arrival, hop_count) {
            return false;
        }
        let labels = self.0.entry(arrival.node).or_default();
        labels.retain(|label| label.0 < hop_count || label.1 < arrival.time_us);
        labels.push((hop_count, arrival.time_us));
        true
    }
}
