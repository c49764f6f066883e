//! Files the events that nodes report about themselves.

use meshpay_base::Address;
use meshpay_history::{
    ChannelName, Fingerprint, LockChange, NodeEvent, NodeId, OpenLock, PaymentName, StateCause,
};

use super::{Checker, Result, order_by_side};
use crate::funding::{self, FundingReport, Voucher};
use crate::states::{self, State};
use crate::{Attempt, Lock, Outcome, Run};

impl Checker {
    pub(super) fn handle_node_event(&mut self, node: NodeId, event: &NodeEvent) -> Result {
        let time = self.time;
        let is_dishonest = self.get_node_mut(node)?.is_dishonest;
        match *event {
            NodeEvent::State { channel, peer, .. }
            | NodeEvent::Lock { channel, peer, .. }
            | NodeEvent::FundingLock { channel, peer, .. } => {
                if !is_dishonest {
                    self.handle_channel_event(node, (channel, peer), event)?;
                }
            }
            NodeEvent::HubChannel { channel, peer, is_funder, reservation, capacity } => {
                if !is_dishonest {
                    let nodes =
                        order_by_side(usize::from(!is_funder), node, self.get_node_id(peer)?);
                    self.add_hub_channel(channel, nodes, reservation, capacity)?;
                }
            }
            NodeEvent::Attempt { payment, hash, ref route, fee, part } => {
                let route = self.resolve_route(route);
                let attempt = self.get_attempt_mut(node, payment, hash);
                (attempt.route, attempt.fee, attempt.part) = (route, fee, part);
            }
            NodeEvent::Reservation { reservation, ref route, capacity, fee } => {
                let route = self.resolve_route(route);
                let index = funding::get_reservation_index(&mut self.run, reservation, time);
                let reservation = &mut self.run.reservations[index];
                (reservation.funder, reservation.route) = (Some(node), route);
                (reservation.capacity, reservation.fee) = (capacity, fee);
            }
            NodeEvent::Voucher { payment, hash, reservation, total, part } => {
                let index = funding::get_reservation_index(&mut self.run, reservation, time);
                let route = self.run.reservations[index].route.clone();
                let attempt = self.get_attempt_mut(node, payment, hash);
                if attempt.vouchers.is_empty() {
                    attempt.route = route;
                }
                attempt.vouchers.push(Voucher { reservation_index: index, total, part });
            }
            NodeEvent::AttemptFailed { payment, hash, hop_index, ref cause } => {
                let failure = (time, hop_index, cause.clone());
                self.get_attempt_mut(node, payment, hash).failure.get_or_insert(failure);
            }
            NodeEvent::Committed { payment, hash } => {
                self.get_attempt_mut(node, payment, hash).commit_time.get_or_insert(time);
            }
            NodeEvent::CommitLoaded { payment, hash } => {
                self.get_attempt_mut(node, payment, hash).is_commit_loaded = true;
            }
            NodeEvent::Accepted { payer, payment, hash } => {
                if let Ok(payer) = self.get_node_id(payer) {
                    let attempt = self.get_attempt_mut(payer, payment, hash);
                    attempt.accept_time.get_or_insert(time);
                    attempt.last_accept_time = Some(time);
                }
            }
            NodeEvent::SecretReceived { payer, payment, hash } => {
                if let Ok(payer) = self.get_node_id(payer) {
                    self.get_attempt_mut(payer, payment, hash).secret_time.get_or_insert(time);
                }
            }
        }
        Ok(())
    }

    /// Leaves out the addresses of no node, which a dishonest router may name.
    fn resolve_route(&self, route: &[Address]) -> Vec<NodeId> {
        route.iter().filter_map(|hop| self.node_ids.get(hop)).copied().collect()
    }

    fn handle_channel_event(
        &mut self,
        node: NodeId,
        (channel, peer): (ChannelName, Address),
        event: &NodeEvent,
    ) -> Result {
        let peer = self.get_node_id(peer)?;
        let hub_index = self.channel_names.get(&channel).copied().filter(|&index| {
            let channel = &self.run.channels[index];
            channel.reservation_index.is_some()
                && [[node, peer], [peer, node]].contains(&channel.nodes)
        });
        let channel_index = hub_index.map_or_else(|| self.get_channel_index(node, peer), Ok)?;
        self.channel_names.insert(channel, channel_index);
        match *event {
            NodeEvent::State {
                cause,
                version,
                state_hash,
                own_balance,
                peer_balance,
                own_refill,
                peer_refill,
                ref open_locks,
                reserved_cents,
                pending_list,
                ..
            } => {
                let side = self.run.channels[channel_index].get_side(node);
                let state = State {
                    version,
                    hash: state_hash,
                    balances: order_by_side(side, own_balance, peer_balance),
                    refills: order_by_side(side, own_refill, peer_refill),
                    locked_cents: (open_locks
                        .iter()
                        .map(|lock| lock.amount)
                        .chain([reserved_cents]))
                    .map(u128::from)
                    .sum(),
                    pending_list,
                };
                let report = states::Report { time: self.time, channel_index, side, cause, state };
                states::handle_state(&mut self.run, &mut self.findings, &report);
                // After a crash that dropped a commit's events, only a loaded state may list a lock.
                let indices =
                    open_locks.iter().map(|lock| self.get_lock_index(channel_index, node, lock));
                let indices = indices.collect();
                if cause != StateCause::Loaded {
                    states::handle_open_locks(&mut self.run, &mut self.findings, &report, indices);
                }
            }
            NodeEvent::Lock {
                outgoing, index, hash, amount, reference, change, ref cause, ..
            } => {
                let lock = OpenLock { outgoing, index, hash, amount };
                let lock_index = self.get_lock_index(channel_index, node, &lock);
                let lock = &mut self.run.locks[lock_index];
                lock.reference = lock.reference.or(reference);
                lock.release_cause = lock.release_cause.take().or_else(|| cause.clone());
                match change {
                    LockChange::Settled => self.resolve_lock(lock_index, node, Outcome::Settled),
                    LockChange::Released => self.resolve_lock(lock_index, node, Outcome::Released),
                    LockChange::Signed | LockChange::Added | LockChange::Recovered => {}
                }
            }
            NodeEvent::FundingLock {
                outgoing,
                index,
                reservation,
                amount,
                capacity,
                total,
                reference,
                change,
                ..
            } => {
                let report = FundingReport {
                    time: self.time,
                    channel_index,
                    nodes: order_by_side(usize::from(!outgoing), node, peer),
                    end_index: usize::from(!outgoing),
                    index,
                    reservation,
                    amount,
                    capacity,
                    total,
                    reference,
                    change,
                };
                funding::handle_report(&mut self.run, &mut self.findings, &report);
            }
            _ => {}
        }
        Ok(())
    }

    fn resolve_lock(&mut self, lock_index: usize, node: NodeId, outcome: Outcome) {
        let resolution = (self.time, outcome);
        states::handle_resolution(&mut self.run, &mut self.findings, lock_index, node, resolution);
    }

    /// Finds or adds the lock that `node` describes as `lock`.
    fn get_lock_index(&mut self, channel_index: usize, node: NodeId, lock: &OpenLock) -> usize {
        let Run { channels, locks, locks_by_hash, .. } = &mut self.run;
        let channel = &mut channels[channel_index];
        let peer = channel.nodes[1 - channel.get_side(node)];
        let [offerer, receiver] = order_by_side(usize::from(!lock.outgoing), node, peer);
        let indices = locks_by_hash.entry(lock.hash).or_default();
        let is_same = |other: &Lock| {
            (other.channel_index, other.offerer, other.index, other.amount)
                == (channel_index, offerer, lock.index, lock.amount)
        };
        if let Some(&index) = indices.iter().rev().find(|&&index| is_same(&locks[index])) {
            return index;
        }
        indices.push(locks.len());
        channel.lock_indices.push(locks.len());
        locks.push(Lock {
            offerer,
            receiver,
            index: lock.index,
            hash: lock.hash,
            amount: lock.amount,
            sign_time: self.time,
            ends: Default::default(),
            outcome: Outcome::Void,
            release_cause: None,
            channel_index,
            reference: None,
        });
        locks.len() - 1
    }

    fn get_attempt_mut(
        &mut self,
        payer: NodeId,
        name: PaymentName,
        hash: Fingerprint,
    ) -> &mut Attempt {
        let Run { attempts, attempts_by_hash, .. } = &mut self.run;
        let index = *self.attempt_indices.entry((payer, name, hash)).or_insert_with(|| {
            attempts_by_hash.entry(hash).or_insert(attempts.len());
            attempts.push(Attempt {
                payer,
                hash,
                payment_index: None,
                start_time: self.time,
                route: Vec::new(),
                fee: 0,
                failure: None,
                accept_time: None,
                last_accept_time: None,
                commit_time: None,
                is_commit_loaded: false,
                part: None,
                secret_time: None,
                vouchers: Vec::new(),
                hub_reservation_index: None,
                name,
            });
            attempts.len() - 1
        });
        &mut attempts[index]
    }
}
