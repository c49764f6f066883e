//! The refills of a case, and the accounts that fund them.

use meshpay_scenario::SECOND_US;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::case::{Case, Generator};
use crate::town::RefillRequest;

impl Generator {
    /// Lets the ledger run for most of the storm, and both ends of any channel refill it. Half of the requests come
    /// just before a payment, a fault or a forced close. Some exceed their account, or an earlier request.
    pub(super) fn draw_refills(&mut self, case: &mut Case) {
        let (scenario, disruptions) = (&mut case.scenario, &mut case.options.disruptions);
        let return_us = self.random.random_range(0..self.duration_us / 2);
        disruptions.ledger_return_us.get_or_insert(self.choose_value(&[0, return_us]));
        for node in 0..self.node_count {
            scenario.account_balances.insert(node, self.draw_scale(1000..50_000));
        }
        let event_times_us = Vec::from_iter(
            (scenario.payments.iter().map(|payment| payment.time_us))
                .chain(scenario.faults.iter().map(|fault| fault.time_us)),
        );
        for _ in 0..self.random.random_range(10..=40) {
            let close = disruptions.forced_closes.choose(&mut self.random);
            let close = close.filter(|_| self.random.random_bool(0.25));
            let channel_index = self.random.random_range(0..scenario.channels.len());
            let channel_index = close.map_or(channel_index, |close| close.channel_index);
            let event_us = match (close, event_times_us.choose(&mut self.random)) {
                (Some(close), _) => close.time_us,
                (None, Some(&time_us)) if self.random.random() => time_us,
                (None, _) => self.random.random_range(0..self.duration_us),
            };
            let channel = &scenario.channels[channel_index];
            let (node, opening_cents) = self.choose_value(&[
                (channel.node_a, channel.balance_a_cents),
                (channel.node_b, channel.balance_b_cents),
            ]);
            let time_us = event_us.saturating_sub(self.draw_scale(1000..2 * SECOND_US));
            // Later requests tend to be larger, so that most of them add something.
            let max_cents = 100 + 8000 * time_us / self.duration_us;
            disruptions.refills.push(RefillRequest {
                time_us: time_us.min(self.duration_us),
                channel_index,
                node,
                deposit_cents: opening_cents + self.random.random_range(max_cents / 2..max_cents),
            });
        }
    }
}
