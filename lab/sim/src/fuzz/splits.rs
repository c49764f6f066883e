//! Towns in which payments must be split.

use meshpay_scenario::{Channel, Method, Payment, SECOND_US};
use rand::RngExt;

use super::case::Generator;

/// What each end holds of each channel.
const BALANCE_CENTS: u64 = 2000;

impl Generator {
    /// Gives `channels` equal balances, and joins each node to the next but one, so that every pair
    /// has two disjoint routes.
    pub(super) fn add_parallel_routes(&self, channels: &mut Vec<Channel>) {
        let mut pairs: Vec<_> = channels.iter().map(|it| (it.node_a, it.node_b)).collect();
        pairs.extend((2..self.node_count).map(|node| (node - 2, node)));
        pairs.sort_unstable();
        pairs.dedup();
        let (balance_a_cents, balance_b_cents) = (BALANCE_CENTS, BALANCE_CENTS);
        let build =
            |(node_a, node_b)| Channel::new([node_a, node_b], [balance_a_cents, balance_b_cents]);
        *channels = pairs.into_iter().map(build).collect();
    }

    /// Draws payments that exceed one channel's balance.
    pub(super) fn draw_large_payments(&mut self, can_lose_disk: &[bool]) -> Vec<Payment> {
        let mut payments = Vec::new();
        for _ in 0..self.random.random_range(20..=40) {
            let (payer, payee) = self.draw_pair();
            if self.may_pay(payer, payee, can_lose_disk) {
                payments.push(Payment {
                    time_us: self.random.random_range(0..self.duration_us),
                    payer,
                    payee,
                    amount_cents: self.random.random_range(BALANCE_CENTS..2 * BALANCE_CENTS),
                    timeout_us: self.draw_scale(10 * SECOND_US..90 * SECOND_US),
                    method: self.choose_value(&[Method::Invoice, Method::Address]),
                });
            }
        }
        payments
    }
}
