//! Validates records and files them in a [`Run`].

mod node_events;

use std::collections::HashMap;

use meshpay_base::Address;
use meshpay_history::{
    ChannelName, Entry, FaultKind, Fingerprint, Header, NodeId, PaymentName, Record, Time,
};

use crate::run::{Node, append_interval, end_open_interval, sort_pair};
use crate::verdict::Findings;
use crate::{Answer, Channel, Request, Run, Verdict, View, funding, receipt, rules, states};

/// The most nodes in a history.
pub const MAX_NODE_COUNT: u32 = 1_000_000;

/// Why a record cannot be part of the history.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidRecord {
    /// The first record is not a header, or a later one is.
    #[error("a history has one header, as its first record")]
    MisplacedHeader,
    /// The header's `node_count` is above [`MAX_NODE_COUNT`].
    #[error("node_count is {0}; expected at most {MAX_NODE_COUNT}")]
    TooManyNodes(u32),
    /// The record is earlier than the one before it.
    #[error("time_s is {time}, before the previous record at {previous}")]
    OutOfOrder { time: Time, previous: Time },
    /// A node id is not below the header's `node_count`.
    #[error("node {0} is not below node_count")]
    UnknownNode(NodeId),
    /// No identity record has this address.
    #[error("address {0} has no identity record")]
    UnknownAddress(Address),
    /// No channel record joins these nodes.
    #[error("nodes {0} and {1} have no channel record")]
    UnknownChannel(NodeId, NodeId),
    /// A channel record repeats a pair or joins a node to itself, or the reports of a hub channel name different ends.
    #[error("the channel between nodes {0} and {1} is a duplicate or a loop")]
    InvalidChannel(NodeId, NodeId),
}

type Result<T = ()> = std::result::Result<T, InvalidRecord>;

/// Takes the records of one history in order, and judges them.
pub struct Checker {
    run: Run,
    findings: Findings,
    time: Time,
    node_ids: HashMap<Address, NodeId>,
    channel_names: HashMap<ChannelName, usize>,
    attempt_indices: HashMap<(NodeId, PaymentName, Fingerprint), usize>,
}

impl Checker {
    /// Starts a history with its header.
    pub fn new(header: Header) -> Result<Self> {
        if header.node_count > MAX_NODE_COUNT {
            return Err(InvalidRecord::TooManyNodes(header.node_count));
        }
        let run = Run {
            nodes: vec![Node::default(); header.node_count as usize],
            header,
            channels: Vec::new(),
            payments: Default::default(),
            attempts: Vec::new(),
            locks: Vec::new(),
            reservations: Vec::new(),
            funding_locks: Vec::new(),
            reservation_indices: HashMap::new(),
            drain_time: None,
            claim_skip_time: None,
            channel_indices: HashMap::new(),
            locks_by_hash: HashMap::new(),
            attempts_by_hash: HashMap::new(),
            contacts: HashMap::new(),
        };
        Ok(Self {
            run,
            findings: Findings::default(),
            time: Time(i64::MIN),
            node_ids: HashMap::new(),
            channel_names: HashMap::new(),
            attempt_indices: HashMap::new(),
        })
    }

    /// Takes the next record.
    pub fn push(&mut self, record: &Record) -> Result {
        let time = record.time;
        if time < self.time {
            return Err(InvalidRecord::OutOfOrder { time, previous: self.time });
        }
        self.time = time;
        match record.entry {
            Entry::Header(_) => return Err(InvalidRecord::MisplacedHeader),
            Entry::Channel { node_a, node_b, balance_a, balance_b } => {
                self.add_channel([node_a, node_b], [balance_a, balance_b])?;
            }
            Entry::Identity { node, address, public_key, is_dishonest } => {
                let identity = self.get_node_mut(node)?;
                (identity.public_key, identity.is_dishonest) = (Some(public_key), is_dishonest);
                self.node_ids.insert(address, node);
            }
            Entry::Request { index, payment: name, payer, payee, amount, deadline, .. } => {
                self.get_node_mut(payer.max(payee))?;
                let request = Request { time, name, payer, payee, amount, deadline };
                self.run.payments.entry(index).or_default().request.get_or_insert(request);
            }
            Entry::Reply { index, status, ref reason, fee, ref receipt } => {
                let (reason, receipt) = (reason.clone(), receipt.clone());
                let payment = self.run.payments.entry(index).or_default();
                payment.receipt_hash =
                    payment.receipt_hash.or_else(|| receipt::read_hash(receipt.as_deref()?));
                payment.answers.push(Answer { time, status, reason, fee, receipt });
            }
            Entry::Paid { index, amount } => {
                self.run.payments.entry(index).or_default().paid.get_or_insert((time, amount));
            }
            Entry::Invoice { index, status } => {
                self.run.payments.entry(index).or_default().invoice_statuses.push((time, status));
            }
            Entry::CancelInvoice { index } => {
                self.run.payments.entry(index).or_default().cancel_time.get_or_insert(time);
            }
            Entry::Node { node, ref event } => self.handle_node_event(node, event)?,
            Entry::Contact { node_a, node_b, end } => {
                self.get_node_mut(node_a.max(node_b))?;
                let contacts = self.run.contacts.entry(sort_pair(node_a, node_b)).or_default();
                append_interval(contacts, time, end.unwrap_or(Time::MAX).max(time));
            }
            Entry::Fault { node, kind, duration_s, .. } => {
                self.handle_fault(node, kind, duration_s)?;
            }
            Entry::Restart { node } => {
                end_open_interval(&mut self.get_node_mut(node)?.outages, time);
            }
            Entry::Radio { node, is_on: true } => {
                end_open_interval(&mut self.get_node_mut(node)?.radio_off_intervals, time);
            }
            Entry::Radio { node, is_on: false } => {
                append_interval(&mut self.get_node_mut(node)?.radio_off_intervals, time, Time::MAX);
            }
            Entry::ForcedClose { node, peer } => {
                self.get_channel_mut(node, peer)?.0.forced_close_time.get_or_insert(time);
            }
            Entry::ClaimPeriodSkipped => self.run.claim_skip_time = Some(time),
            Entry::Sample { node, .. } => self.get_node_mut(node).map(drop)?,
            Entry::Drain => self.run.drain_time = self.run.drain_time.or(Some(time)),
            Entry::FinalView { node, peer, own_balance, peer_balance, open_lock_count } => {
                let (channel, side) = self.get_channel_mut(node, peer)?;
                let balances = order_by_side(side, own_balance, peer_balance);
                channel.final_view_time.get_or_insert(time);
                let refills = channel.ends[side].last_refills;
                channel.final_views[side] = Some(View { balances, refills, open_lock_count });
            }
            Entry::Payout { node_a, node_b, payout_a, payout_b, refill_a, refill_b } => {
                let (channel, side) = self.get_channel_mut(node_a, node_b)?;
                channel.payouts = Some(order_by_side(side, payout_a, payout_b));
                channel.refills = order_by_side(side, refill_a, refill_b);
            }
        }
        Ok(())
    }

    /// Returns what the records so far say. It is not judged yet.
    pub fn get_run(&self) -> &Run {
        &self.run
    }

    /// Ends the history. Returns the verdict, and the run that it is based on.
    pub fn finish(mut self) -> (Verdict, Run) {
        let run = &mut self.run;
        let payment_indices: HashMap<_, _> = (run.payments.iter())
            .filter_map(|(&index, payment)| payment.request.map(|r| ((r.payer, r.name), index)))
            .collect();
        for (attempt_index, attempt) in run.attempts.iter_mut().enumerate() {
            attempt.payment_index = payment_indices.get(&(attempt.payer, attempt.name)).copied();
            if let Some(index) = attempt.payment_index {
                let payment = run.payments.entry(index).or_default();
                payment.attempts.push(attempt_index);
                let amount = payment.request.map_or(0, |request| request.amount);
                for voucher in &attempt.vouchers {
                    let reservation = &mut run.reservations[voucher.reservation_index];
                    reservation.payment_indices.insert(index);
                    attempt.fee += reservation.compute_max_fee(voucher.part.unwrap_or(amount));
                }
            }
        }
        funding::attach_hub_attempts(run);
        for lock in &run.locks {
            for node in lock.get_nodes() {
                let [sign_times, close_times] = &mut run.nodes[node as usize].lock_times;
                sign_times.push(lock.sign_time);
                close_times.push(lock.get_close_time());
            }
        }
        run.nodes.iter_mut().for_each(|node| node.lock_times[1].sort_unstable());
        let verdict = rules::check_run(run, &self.channel_names, self.findings, self.time);
        (verdict, self.run)
    }

    fn get_node_mut(&mut self, node: NodeId) -> Result<&mut Node> {
        self.run.nodes.get_mut(node as usize).ok_or(InvalidRecord::UnknownNode(node))
    }

    fn get_node_id(&self, address: Address) -> Result<NodeId> {
        self.node_ids.get(&address).copied().ok_or(InvalidRecord::UnknownAddress(address))
    }

    fn get_channel_index(&self, node: NodeId, peer: NodeId) -> Result<usize> {
        let index = self.run.channel_indices.get(&sort_pair(node, peer));
        index.copied().ok_or(InvalidRecord::UnknownChannel(node, peer))
    }

    fn get_channel_mut(&mut self, node: NodeId, peer: NodeId) -> Result<(&mut Channel, usize)> {
        let index = self.get_channel_index(node, peer)?;
        let side = self.run.channels[index].get_side(node);
        Ok((&mut self.run.channels[index], side))
    }

    fn add_channel(&mut self, nodes: [NodeId; 2], opening_balances: [u64; 2]) -> Result {
        let [node_a, node_b] = nodes;
        self.get_node_mut(node_a.max(node_b))?;
        if node_a == node_b || self.get_channel_index(node_a, node_b).is_ok() {
            return Err(InvalidRecord::InvalidChannel(node_a, node_b));
        }
        let index = self.run.channels.len();
        self.run.channel_indices.insert(sort_pair(node_a, node_b), index);
        for node in nodes {
            self.get_node_mut(node)?.channel_indices.push(index);
        }
        self.run.channels.push(Channel::new(nodes, opening_balances));
        Ok(())
    }

    /// Adds the hub channel on `reservation` between `nodes`, the funder and the hub, unless it is known. One end
    /// calls it `name`.
    fn add_hub_channel(
        &mut self,
        name: ChannelName,
        nodes: [NodeId; 2],
        reservation: Fingerprint,
        capacity: u64,
    ) -> Result {
        let reservation_index =
            funding::get_reservation_index(&mut self.run, reservation, self.time);
        let Run { reservations, channels, nodes: node_states, .. } = &mut self.run;
        let reservation = &mut reservations[reservation_index];
        let index = *reservation.hub_channel_index.get_or_insert(channels.len());
        if index == channels.len() {
            let reservation_index = Some(reservation_index);
            channels.push(Channel { reservation_index, ..Channel::new(nodes, [capacity, 0]) });
            for node in nodes {
                node_states[node as usize].hub_channel_indices.push(index);
            }
        }
        if nodes[0] == nodes[1] || channels[index].nodes != nodes {
            return Err(InvalidRecord::InvalidChannel(nodes[0], nodes[1]));
        }
        self.channel_names.insert(name, index);
        Ok(())
    }

    fn handle_fault(&mut self, node_id: NodeId, kind: FaultKind, duration_s: f64) -> Result {
        let time = self.time;
        let end = time.add_us((duration_s * 1e6).round() as u64);
        let node = self.get_node_mut(node_id)?;
        match kind {
            FaultKind::ClockSkew => append_interval(&mut node.skews, time, end),
            FaultKind::Pause | FaultKind::Suspend => append_interval(&mut node.pauses, time, end),
            // The identity record has marked the node as dishonest.
            FaultKind::Blackhole
            | FaultKind::ForgeRoutes
            | FaultKind::Impersonate
            | FaultKind::Jam => {}
            FaultKind::Partition => append_interval(&mut node.partitions, time, end),
            FaultKind::Reboot | FaultKind::StaleDisk | FaultKind::EmptyDisk => {
                append_interval(&mut node.outages, time, Time::MAX);
                end_open_interval(&mut node.radio_off_intervals, time);
                let is_disk_lost = kind != FaultKind::Reboot;
                node.disk_loss_times.extend(is_disk_lost.then_some(time));
                node.stale_disk_times.extend((kind == FaultKind::StaleDisk).then_some(time));
                states::handle_power_loss(&mut self.run, node_id, time, is_disk_lost);
            }
        }
        Ok(())
    }
}

/// Returns a pair with `own` at index `side`.
fn order_by_side<T>(side: usize, own: T, other: T) -> [T; 2] {
    if side == 0 { [own, other] } else { [other, own] }
}
