//! Clients that repeat their requests and read every status again, and the rule that judges the
//! answers: none contradicts the money or an earlier final answer, and none stays open (S8, S10).

use meshpay_protocol::{Amount, HistoryScope, HistoryState, IdUse, Order};

use super::oracle::require;
use super::payments::ObservedPayment;
use super::{NodeIndex, PaymentIndex, Status, TIMEOUT, Violation, World};

impl World {
    /// Sends the request of `payment` again with no mark, for `cents`. A client that was shown `failed`
    /// only asks for the result, since it does not expect that id to pay.
    pub fn resend_payment(&mut self, payment: PaymentIndex, cents: u64) {
        let is_failed = self.was_shown(payment, Status::Failed);
        let id_use = if is_failed { IdUse::Repeat } else { IdUse::Unspecified };
        if !is_failed && self.observations.payments[payment].was_not_found {
            self.observations.edit(|all| all.payments[payment].was_not_found = false);
        }
        let ObservedPayment { payer, order, .. } = &self.observations.payments[payment];
        let order = Order { amount: Amount(cents), ..order.clone() };
        self.send_order(*payer, order, id_use);
    }

    /// Whether the payer of `payment` answers that it has never made it.
    pub fn is_not_found(&self, payment: PaymentIndex) -> bool {
        let ObservedPayment { payer, order, .. } = &self.observations.payments[payment];
        let engine = self.get_engine(*payer);
        // A disk image with a hidden channel cannot be told from a plain reboot.
        let may_lack_channel = self.observations.has_hidden_channel
            && !engine.is_restored()
            && engine.get_channel_with(order.payee.to_address()).is_none();
        let is_denied = engine.confirm_no_payment().is_ok()
            || engine.get_sent_history(order.payee) == HistoryState::Complete
            || !may_lack_channel
                && engine
                    .confirm_unpaid(HistoryScope::Sent(Some(order.payee.to_address())))
                    .is_ok();
        is_denied && self.get_status(payment).is_none()
    }

    /// Notes that a disk image lacks a channel of which no older peer has heard.
    pub fn mark_hidden_channel(&mut self) {
        self.observations.edit(|all| all.has_hidden_channel = true);
    }

    /// Asks `node` for its payments and its newest invoice, and notes those that it denies. A peer
    /// that lies to a node without its disk is outside the guarantee.
    pub(super) fn observe_denials(&mut self, node: NodeIndex) {
        if !self.hosts[node].has_lost_disk || !self.are_all_honest() {
            return;
        }
        for index in self.iter_payments() {
            let payment = &self.observations.payments[index];
            if payment.payer == node && !payment.was_not_found && self.is_not_found(index) {
                self.observations.edit(|all| all.payments[index].was_not_found = true);
            }
        }
        if let Some(id) = self.get_newest_invoice(node)
            && self.get_engine(node).confirm_no_invoice(id).is_ok()
            && self.get_invoice_status(node, id).is_none()
        {
            self.observations.edit(|all| all.unpaid_invoices.insert((node, id)));
        }
    }

    /// Repeats each request that its payer has no record of, with and without the mark, and lets its
    /// deadline pass while the payer is cut off.
    pub(super) fn check_repeats_while_cut_off(&self) -> Result<(), Violation> {
        for payment in self.iter_payments().filter(|it| self.get_status(*it).is_none()) {
            for id_use in [IdUse::Unspecified, IdUse::Repeat] {
                let mut world = self.clone();
                world.request_payment_as(payment, id_use);
                world.advance_time(TIMEOUT);
                world.check_invariants()?;
            }
        }
        Ok(())
    }

    /// After healing among honest nodes, `node` knows whether it has lost history.
    pub(super) fn check_history_state(&self, node: NodeIndex) -> Result<(), Violation> {
        let is_expected = match self.get_engine(node).get_history_state() {
            HistoryState::Complete => true,
            HistoryState::Unverified => !self.are_all_honest(),
            HistoryState::Lost => self.hosts[node].has_lost_disk,
        };
        require(is_expected, Violation::WrongHistoryState(node))
    }
}
