//! The virtual channels of a case, and payments that they can cover.

use meshpay_scenario::{Method, NodeId, Payment, SECOND_US, Scenario};
use rand::RngExt;

use super::case::Generator;
use crate::town::ReservationRequest;

impl Generator {
    /// Draws a few pairs that open and close virtual channels, and adds their payments to
    /// `scenario`. The guarantee excludes disk losses at both ends of one.
    pub(super) fn draw_reservations(
        &mut self,
        scenario: &mut Scenario,
        can_lose_disk: &[bool],
    ) -> Vec<ReservationRequest> {
        let mut requests = Vec::new();
        for _ in 0..self.random.random_range(2..=6) {
            let (funder, beneficiary) = self.draw_pair();
            if !self.may_pay(funder, beneficiary, can_lose_disk) {
                continue;
            }
            let capacity_cents = self.draw_scale(40..1500);
            let pre_storm_us = scenario.settings.pre_storm_us;
            requests.extend(self.draw_requests(
                [funder, beneficiary],
                capacity_cents,
                pre_storm_us,
            ));
            let mut time_us = 0;
            for _ in 0..self.random.random_range(4..=14) {
                time_us = self.draw_payment_time(time_us);
                scenario.payments.push(Payment {
                    time_us,
                    payer: funder,
                    payee: beneficiary,
                    amount_cents: self.draw_scale(1..capacity_cents / 2),
                    timeout_us: self.draw_scale(2 * SECOND_US..60 * SECOND_US),
                    method: self.choose_value(&[Method::Invoice, Method::Invoice, Method::Address]),
                });
            }
        }
        requests
    }

    /// One reservation is made just before the storm if possible, and others under its faults.
    pub(super) fn draw_requests(
        &mut self,
        [funder, beneficiary]: [NodeId; 2],
        capacity_cents: u64,
        pre_storm_us: u64,
    ) -> Vec<ReservationRequest> {
        let time_us = -(pre_storm_us / 4).cast_signed();
        let amount_cents = Some(capacity_cents);
        let open = ReservationRequest {
            time_us,
            node: funder,
            peer: beneficiary,
            amount_cents,
            is_routable: false,
        };
        let close = ReservationRequest { amount_cents: None, ..open };
        let close_at_beneficiary = ReservationRequest { node: beneficiary, peer: funder, ..close };
        let mut requests = vec![open];
        for _ in 0..self.random.random_range(0..=5) {
            let request = self.choose_value(&[open, open, open, close, close_at_beneficiary]);
            let time_us = self.random.random_range(0..self.duration_us).cast_signed();
            requests.push(ReservationRequest { time_us, ..request });
        }
        requests
    }
}
