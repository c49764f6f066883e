//! Payments of this node.

use std::time::Duration;

use meshpay_node::api::{self, ApiError, Request, Response};
use meshpay_protocol::{Amount, FailureReason, NodeKey, PaymentId, Refusal, text};

use super::{Answer, Wallet, call_node};
use crate::clock::get_system_time;
use crate::model::{
    ErrorCode, Failure, PayRequest, Payment, PaymentStatus, Target, Text, TextRequest, Wait,
    WaitQuery,
};

/// The longest wait inside the node, where a disconnected client's request cannot be cancelled.
const MAX_NODE_WAIT: Duration = Duration::from_secs(10);
/// How long a failure waits for its cause. It is within the least margin before a deadline.
const CAUSE_TIMEOUT: Duration = Duration::from_millis(80);
/// How old the echo reply that names a cause may be.
const MAX_CAUSE_AGE: Duration = Duration::from_secs(10);
const LOST_ID_MESSAGE: &str = "This id has not paid. Either this device restarted during the payment, or \
    it did not start it because the id may have failed in history that this wallet has lost.";

impl Wallet {
    /// Pays an invoice or an address.
    ///
    /// The answer comes at the status `wait`, or at the deadline. A failed payment is an answer, not
    /// an error. After a lost connection, send the same request with `is_repeat`.
    pub async fn create_payment(&self, mut request: PayRequest) -> Answer<Payment> {
        let sent_at = request.sent_at_ms.map_or_else(get_system_time, Duration::from_millis);
        // A request from before the start is a replay, and an earlier boot may have paid it.
        let uptime = self.handle.clock.get_instant() - meshpay_base::Instant(0);
        request.is_first &= get_system_time().saturating_sub(sent_at) < uptime;
        let is_marked_first = request.is_first;
        let mut request = api::PayRequest::from(request);
        if request.id_use != api::IdUse::Repeat {
            request.max_fee = request.max_fee.or(self.find_quoted_fee(&request).await);
        }
        let mut response =
            self.handle.call_node_since(Request::Pay(request.clone()), sent_at).await;
        // A repeat has the first request's `sent_at_ms`, so it can expire although its id has paid.
        if response.as_ref().is_err_and(|error| error.code == ErrorCode::Expired) {
            let (wait, timeout) = (Wait::None.into(), Duration::ZERO);
            let lookup = Request::GetPayment { id: request.id, wait, timeout };
            response = match self.handle.call_node(lookup).await {
                // The general summary says that nothing was done, and invites a second payment.
                Err(error) if error.code != ErrorCode::NotFound && !is_marked_first => {
                    response.map_err(|expiry| expiry.with_summary(Text::ErrorUnrecorded))
                }
                result => result.or(response),
            };
        }
        match response? {
            // The payee has returned the receipt of a payment that this node had no record of.
            Response::Payment(payment) if !request.is_for(&payment.order) => {
                Err(ApiError::from(Refusal::PaymentIdConflict(request.id)).into())
            }
            Response::Payment(payment) => Ok(self.add_locked_funds((&*payment).into()).await),
            other => unreachable!("expected a payment, got {other:?}"),
        }
    }

    /// Returns the payments that are not final.
    pub async fn list_active_payments(&self) -> Answer<Vec<Payment>> {
        let payments = call_node!(self, Request::ListActivePayments, Response::Payments);
        Ok(payments.iter().map(Payment::from).collect())
    }

    /// Returns a payment, optionally once it is decided or final.
    pub async fn get_payment(&self, id: PaymentId, query: WaitQuery) -> Answer<Payment> {
        let (deadline, wait) = (self.compute_deadline(query)?, query.wait.unwrap_or(Wait::None));
        loop {
            let timeout = MAX_NODE_WAIT.min(deadline - self.handle.clock.get_instant());
            let request = Request::GetPayment { id, wait: wait.into(), timeout };
            let payment = Payment::from(&*call_node!(self, request, Response::Payment));
            let is_met = match payment.status {
                PaymentStatus::Saved | PaymentStatus::Failed | PaymentStatus::Unknown => true,
                PaymentStatus::Committed => wait != Wait::Final,
                PaymentStatus::Pending | PaymentStatus::Recovering => false,
            };
            if is_met || deadline <= self.handle.clock.get_instant() {
                return Ok(self.add_locked_funds(payment).await);
            }
        }
    }

    /// Fails a payment that is still pending. Any other status stays as it is.
    pub async fn cancel_payment(&self, id: PaymentId) -> Answer<Payment> {
        let payment = call_node!(self, Request::CancelPayment { id }, Response::Payment);
        Ok(self.add_locked_funds((&*payment).into()).await)
    }

    /// Decodes an invoice or an address without paying it.
    pub async fn decode_target(&self, request: TextRequest) -> Answer<Target> {
        let mut target =
            Target::from(request.text.parse::<text::Target>().map_err(ApiError::from)?);
        let (name, _) = text::split_name(&request.text).map_err(ApiError::from)?;
        target.claimed_name = name.map(|name| name.as_str().to_owned());
        if let Some(name) = &target.claimed_name {
            target.imitated_name = self.find_imitated_name(target.payee_key, name).await;
        }
        if target.amount_cents.is_some() {
            let request = Request::FindInvoicePayment { invoice: request.text };
            target.payment =
                call_node!(self, request, Response::Payments).first().map(Payment::from);
        }
        Ok(target)
    }

    /// Adds what a failed `payment` still has locked. An error here must not hide the payment's result.
    async fn add_locked_funds(&self, mut payment: Payment) -> Payment {
        if let Some(failure) = &mut payment.failure
            && let Ok(Response::LockedFunds(locked)) =
                self.handle.call_node(Request::GetLockedFunds { id: payment.id }).await
        {
            self.explain_shortage(failure, payment.payee_key, Amount(payment.amount_cents)).await;
            failure.set_locked_funds(locked);
            if failure.reason == FailureReason::Interrupted.as_str()
                && matches!(
                    self.get_sent_history(payment.payee_key).await,
                    Ok(api::HistoryState::Lost)
                )
            {
                failure.message = LOST_ID_MESSAGE.into();
                failure.set_next_step(Text::PayWithNewId);
            }
        }
        payment
    }

    /// Adds to the `failure` of a payment or a quote what can be paid to `payee` now, if that is less
    /// than `amount`.
    pub(super) async fn explain_shortage(
        &self,
        failure: &mut Failure,
        payee: NodeKey,
        amount: Amount,
    ) {
        if !failure.may_be_shortage() {
            return;
        }
        let Ok(Response::Info(mut info)) = self.handle.call_node(Request::GetInfo).await else {
            return;
        };
        if info.is_direct_only && failure.may_need_relays() {
            return failure.blame_relay_setting();
        }
        let may_take_voucher = |peer: &api::PeerFunds| {
            peer.key == payee && peer.is_in_reach && !peer.is_suspended && peer.reserved >= amount
        };
        if info.funds.peers.iter().any(may_take_voucher) {
            // Only the payee can say why it took no voucher.
            let request = Request::ProbeFunds {
                peer: Some(payee.to_address()),
                max_age: MAX_CAUSE_AGE,
                timeout: CAUSE_TIMEOUT,
            };
            if let Ok(Response::Info(probed)) = self.handle.call_node(request).await {
                info = probed;
            }
        }
        let funds = self.describe_funds(*info);
        funds.explain_shortage(failure, payee, amount.0);
    }
}
