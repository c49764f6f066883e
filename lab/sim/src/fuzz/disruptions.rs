//! The faults of a case that need more than a reboot to heal: suspends, lasting clock errors, closes
//! in mid-payment, payers that never return, and dishonest nodes.

use meshpay_scenario::{Fault, FaultKind, Method, NodeId, Payment, SECOND_US, Scenario};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::case::{Generator, YEAR_US};
use super::hubs::HubPair;
use crate::town::{Cancellation, Disruptions, ForcedClose, Misbehavior};

const WEEK_US: i64 = 7 * 24 * 3600 * SECOND_US.cast_signed();

impl Generator {
    /// Suspends a party or a bystander of some payments just after their start, often until after
    /// their deadline.
    pub(super) fn draw_suspends(&mut self, payments: &[Payment]) -> Vec<Fault> {
        let share = self.choose_value(&[0.0, 0.1, 0.3]);
        let mut faults = Vec::new();
        for payment in payments {
            if self.random.random_bool(share) {
                let bystander = self.random.random_range(0..self.node_count);
                faults.push(Fault {
                    time_us: payment.time_us + self.draw_scale(1000..SECOND_US),
                    node: self.choose_value(&[payment.payer, payment.payee, bystander]),
                    kind: FaultKind::Suspend,
                    duration_us: self.draw_scale(payment.timeout_us / 8..2 * payment.timeout_us),
                });
            }
        }
        faults
    }

    /// In a quarter of the cases, sets every clock off by up to a week, or to 1970, for the storm.
    pub(super) fn draw_clock_errors(&mut self) -> Vec<Fault> {
        let node_count = self.choose_value(&[0, 0, 0, self.node_count]);
        let draw_fault = |node| {
            let offset_us = self.random.random_range(-WEEK_US..=WEEK_US);
            let epoch_us = -60 * YEAR_US.cast_signed();
            let offset_us = self.choose_value(&[offset_us, offset_us, offset_us, epoch_us]);
            let kind = FaultKind::ClockSkew { offset_us };
            Fault { time_us: 0, node, kind, duration_us: self.duration_us }
        };
        (0..node_count).map(draw_fault).collect()
    }

    /// Draws one kind of disruption in half of the cases that stay within the guarantee. A node
    /// whose peer may lose its disk is neither absent nor dishonest, which would exceed it.
    pub(super) fn draw_disruptions(
        &mut self,
        scenario: &mut Scenario,
        hub_pairs: &[HubPair],
        can_lose_disk: &[bool],
    ) -> Disruptions {
        let has_intact_peers = |node: &NodeId| {
            let channels = scenario.channels.iter().map(|it| [it.node_a, it.node_b]);
            let channels = channels.chain(hub_pairs.iter().map(|it| [it.funder, it.hub]));
            let mut peers = channels.filter(|ends| ends.contains(node)).flatten();
            peers.all(|peer| peer == *node || !can_lose_disk[peer as usize])
        };
        let candidates: Vec<_> = (0..self.node_count).filter(has_intact_peers).collect();
        let mut disruptions = Disruptions::default();
        match (self.random.random_range(0..6), candidates.choose(&mut self.random)) {
            _ if self.may_exceed_guarantee => {}
            (0, _) => {
                disruptions.forced_closes = self.draw_forced_closes(scenario);
                let return_us = self.random.random_range(0..self.duration_us);
                disruptions.ledger_return_us = Some(self.choose_value(&[0, return_us]));
            }
            (1, Some(&node)) => {
                let time_us = self.draw_departure(scenario, node, can_lose_disk);
                disruptions.departure_times_us.insert(node, time_us);
            }
            (2, Some(&node)) => {
                let time_us = self.random.random_range(self.duration_us / 2..self.duration_us);
                let age_us = self.draw_scale(10_000..time_us);
                let misbehavior = Misbehavior::ClosesWithOldState { time_us, age_us };
                disruptions.dishonest_nodes.insert(node, misbehavior);
            }
            _ => {}
        }
        disruptions.cancellations = self.draw_cancellations(&scenario.payments);
        disruptions
    }

    /// Cancels some invoices and payments, at any stage.
    fn draw_cancellations(&mut self, payments: &[Payment]) -> Vec<(u64, Cancellation)> {
        let share = self.choose_value(&[0.0, 0.1, 0.3]);
        let mut cancellations = Vec::new();
        for (index, payment) in (0..).zip(payments) {
            if self.random.random_bool(share) {
                let time_us = payment.time_us + self.draw_scale(5000..payment.timeout_us);
                let choices = [Cancellation::Invoice { index }, Cancellation::Payment { index }];
                cancellations.push((time_us.min(self.duration_us), self.choose_value(&choices)));
            }
        }
        cancellations
    }

    /// Closes up to two channels, each just before or just after the start of a payment that is
    /// likely to cross it.
    pub(super) fn draw_forced_closes(&mut self, scenario: &Scenario) -> Vec<ForcedClose> {
        let mut closes = Vec::new();
        for _ in 0..self.random.random_range(1..=2) {
            let Some(payment) = scenario.payments.choose(&mut self.random) else { break };
            let chain_node = self
                .random
                .random_range(payment.payer.min(payment.payee)..payment.payer.max(payment.payee));
            let ends = [chain_node, chain_node + 1];
            let channel_index = (scenario.channels.iter())
                .position(|channel| [channel.node_a, channel.node_b] == ends)
                .expect("the channels form a chain");
            let offset_us = self.draw_scale(1000..2 * SECOND_US).cast_signed();
            let offset_us = self.choose_value(&[offset_us, offset_us, -5 * offset_us]);
            let time_us = payment.time_us.saturating_add_signed(offset_us).min(self.duration_us);
            closes.push(ForcedClose { time_us, channel_index, node: self.choose_value(&ends) });
        }
        closes
    }

    /// Adds payments of `payer` to the last seconds of the storm, where few reboots follow, and
    /// returns a time in their midst.
    fn draw_departure(
        &mut self,
        scenario: &mut Scenario,
        payer: NodeId,
        can_lose_disk: &[bool],
    ) -> u64 {
        let departure_us = self.duration_us - self.draw_scale(1000..20 * SECOND_US);
        for payee in (0..self.node_count).filter(|&payee| payee != payer) {
            if !self.may_pay(payer, payee, can_lose_disk) {
                continue;
            }
            scenario.payments.push(Payment {
                time_us: departure_us - self.draw_scale(10_000..2 * SECOND_US),
                payer,
                payee,
                amount_cents: self.draw_scale(8..100),
                timeout_us: self.draw_scale(2 * SECOND_US..30 * SECOND_US),
                method: Method::Address,
            });
        }
        departure_us
    }
}
