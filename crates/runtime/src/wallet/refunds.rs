//! Prepares the payment that returns a received one.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_node::api::{HistoryState, Request, Response, Wait};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{NodeKey, Payment, PaymentId, PaymentStatus, Receipt, Terms};

use super::{Answer, Wallet, call_node};
use crate::model::{
    ErrorBody, ErrorCode, HistoryEntry, HistoryKind, HistoryQuery, Message, PaidIdsQuery, Refund,
    Text, TextRequest, derive_payment_ids, iter_legacy_payment_ids,
};

const NO_ANSWER_TEXT: &str = "The payer has not answered, and must be in reach for a refund.";
const HISTORY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The memo of a prepared refund is this and the first digits of the sale's id.
const MEMO_PREFIX: &str = "Refund of payment ";
const MEMO_DIGIT_COUNT: usize = 8;

/// Whether `memo` is that of a prepared refund.
pub(super) fn is_refund_memo(memo: &str) -> bool {
    memo.strip_prefix(MEMO_PREFIX).is_some_and(|digits| {
        digits.len() == MEMO_DIGIT_COUNT && digits.bytes().all(|it| it.is_ascii_hexdigit())
    })
}

impl Wallet {
    /// Returns whether the node has a record of every payment that it has made to `payee`.
    ///
    /// It is `complete` only once the node has synced with the ledger since its start.
    pub async fn get_sent_history(&self, payee: NodeKey) -> Answer<HistoryState> {
        Ok(call_node!(self, Request::GetSentHistory { payee }, Response::HistoryState))
    }

    /// As [`get_sent_history`](Self::get_sent_history), for the channels that the node knows.
    pub async fn get_known_channel_history(&self, payee: NodeKey) -> Answer<HistoryState> {
        Ok(call_node!(self, Request::GetKnownChannelHistory { payee }, Response::HistoryState))
    }

    async fn find_payment(&self, ids: [PaymentId; 2]) -> Answer<Option<Box<Payment>>> {
        for id in ids {
            let request = Request::GetPayment { id, wait: Wait::None, timeout: Default::default() };
            match self.handle.call_node(request).await {
                Ok(Response::Payment(payment)) => return Ok(Some(payment)),
                Ok(other) => unreachable!("expected a payment, got {other:?}"),
                Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Unrecorded) => {
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    async fn find_received_entry(
        &self,
        payer: NodeKey,
        id: PaymentId,
    ) -> Answer<Option<HistoryEntry>> {
        let query = HistoryQuery { id: Some(id), ..HistoryQuery::default() };
        self.find_entry(query, |it| {
            (it.kind, it.counterparty_key) == (HistoryKind::Received, Some(payer))
        })
        .await
    }

    /// Warns of an active or recent payment that may return the sale with `terms`. An entry before the sale's
    /// counts too: a sale is recorded when its payer's signature arrives, or when its receipt is recovered.
    async fn describe_repayment(&self, terms: &Terms) -> Answer<Option<Text>> {
        // Read first, so that a payment that ends meanwhile is in the history.
        for payment in self.list_active_payments().await? {
            if (payment.payee_key, payment.amount_cents) == (terms.payer, terms.amount.0)
                && !self.update_history_index().await?.is_refund_id(terms, payment.id)
            {
                return Ok(Some(Text::RepaymentRunning { payment_id: payment.id.to_string() }));
            }
        }
        let query = HistoryQuery {
            max_age_s: Some(HistoryQuery::RECENT_PAYMENT_S),
            ..HistoryQuery::default()
        };
        let entry = self.find_entry(query, |it| {
            (it.kind, it.counterparty_key) == (HistoryKind::Sent, Some(terms.payer))
                && it.amount_cents == terms.amount.0
                && it.refund_of.or(it.refunded_by).is_none()
        });
        Ok(entry.await?.map(|entry| Text::RepaymentRecent {
            payment_id: entry.id.unwrap_or_default().to_string(),
        }))
    }

    /// Returns the saved payment with one of `legacy_ids` or the id of a retry of their first. A store
    /// that has lost history can have it without the failures before it.
    async fn find_saved_retry(&self, legacy_ids: &[PaymentId]) -> Answer<Option<Box<Payment>>> {
        let index = self.update_history_index().await?;
        let mut ids =
            index.list_payment_ids(legacy_ids[0].to_retry(1)..=legacy_ids[0].to_retry(u16::MAX));
        ids.extend(legacy_ids.iter().flat_map(|&id| index.list_payment_ids(id..=id)));
        drop(index);
        for id in ids {
            let payment = self.find_payment([id; 2]).await?;
            if payment.as_ref().is_some_and(|it| matches!(it.status, PaymentStatus::Saved { .. })) {
                return Ok(payment);
            }
        }
        Ok(None)
    }

    /// Returns the newest entry of `query` for which `is_match` holds.
    async fn find_entry(
        &self,
        mut query: HistoryQuery,
        is_match: impl Fn(&HistoryEntry) -> bool,
    ) -> Answer<Option<HistoryEntry>> {
        query.limit = Some(HistoryQuery::MAX_LIMIT);
        loop {
            let page = self.list_history(query).await?;
            let entry = page.entries.into_iter().find(&is_match);
            if entry.is_some() || page.next_before.is_none() {
                return Ok(entry);
            }
            query.before = page.next_before;
        }
    }

    /// Notes that payment `id` refunds `sale`. Returns whether the store would show an earlier refund.
    async fn register_refund(&self, sale: &Terms, id: PaymentId) -> Answer<HistoryState> {
        let request = Request::RegisterRefund { sale: Box::new(sale.clone()), id };
        Ok(call_node!(self, request, Response::HistoryState))
    }

    /// Asks the payer of `sale` for the ids that this node has paid it, since the store may lack them.
    /// Returns no id if the store is first verified as complete since `sale`, which `id` refunds.
    async fn list_unverified_ids(
        &self,
        sale: &Terms,
        id: PaymentId,
        query: PaidIdsQuery,
    ) -> Answer<Vec<PaymentId>> {
        let payer = sale.payer;
        let verification = async {
            while self.get_known_channel_history(payer).await? != HistoryState::Complete
                && self.register_refund(sale, id).await? != HistoryState::Complete
            {
                tokio::time::sleep(HISTORY_POLL_INTERVAL).await;
            }
            Ok(Vec::new())
        };
        tokio::select! {
            result = self.list_paid_ids(payer, query) => result,
            result = verification => result,
        }
    }

    /// Prepares the refund of the payment that a receipt of this node names. It pays nothing.
    ///
    /// To refund, send the answer's `id`, `target`, `amount_cents` and `memo` to [`create_payment`](Self::create_payment). The
    /// `id` stays the same until that payment has failed, so one payment is refunded at most once.
    /// A wallet that may have lost history asks the payer first; the error is `expired` after 30 s without an answer.
    pub async fn prepare_refund(&self, request: TextRequest) -> Answer<Refund> {
        self.prepare_refund_with_timeout(request, PaidIdsQuery { timeout_ms: None }).await
    }

    /// As [`prepare_refund`](Self::prepare_refund), with the timeout of `query` for the payer's answer.
    pub async fn prepare_refund_with_timeout(
        &self,
        request: TextRequest,
        query: PaidIdsQuery,
    ) -> Answer<Refund> {
        let reject = |cause: String| {
            ErrorBody::new(ErrorCode::InvalidRequest, cause).with_summary(Text::ErrorNotRefundable)
        };
        let receipt: Receipt =
            request.text.parse().map_err(|it| reject(format!("invalid receipt: {it}")))?;
        let info = call_node!(self, Request::GetInfo, Response::Info);
        if receipt.terms.payee != info.key || !receipt.verify() {
            return Err(reject(
                "only a payment that this wallet has received can be refunded".into(),
            ));
        }
        let (key, subject) = (receipt.terms.payer, receipt.terms.payment_id.to_string());
        let sale = self.find_received_entry(key, receipt.terms.payment_id).await?;
        if let Some(original_id) = sale.as_ref().and_then(|entry| entry.refund_of) {
            return Err(reject(format!(
                "payment {subject} is the refund of payment {original_id}, and cannot be refunded"
            )));
        }
        let mut failure_count = 0;
        let legacy_ids = Vec::from_iter(iter_legacy_payment_ids("refund", key, subject.clone()));
        let mut saved_retry = self.find_saved_retry(&legacy_ids).await?;
        let (mut id, payment) = loop {
            let ids = derive_payment_ids("refund", key, failure_count, &subject);
            match saved_retry.take().or(self.find_payment(ids).await?) {
                Some(it) if matches!(it.status, PaymentStatus::Failed(..)) => failure_count += 1,
                Some(payment) => break (payment.order.id, Some((&*payment).into())),
                None => break (ids[0], None),
            }
        };
        let mut history = self.register_refund(&receipt.terms, id).await?;
        let mut paid_ids = Ok(Vec::new());
        if payment.is_none() && history != HistoryState::Complete {
            paid_ids = self.list_unverified_ids(&receipt.terms, id, query).await;
            // A channel peer may have answered meanwhile.
            history = self.register_refund(&receipt.terms, id).await?;
        }
        let warning = match history {
            _ if payment.is_some() => None,
            HistoryState::Complete => None,
            HistoryState::Lost => Some(Text::RefundHistoryLost),
            HistoryState::Unverified => Some(Text::RefundHistoryUnverified),
        };
        let mut warnings = Vec::new();
        if payment.is_none() {
            warnings.extend(self.describe_repayment(&receipt.terms).await?);
        }
        warnings.extend(warning);
        let coded_warnings = Vec::from_iter(warnings.into_iter().map(Message::from));
        let warnings = Message::list_texts(&coded_warnings);
        if payment.is_none() && history != HistoryState::Complete {
            // The payer answers a request with that id by its receipt, but cannot relate it to `id`.
            let paid_ids = paid_ids.map_err(|error| match error.code {
                ErrorCode::Expired => {
                    ErrorBody::new(error.code, format!("{} {NO_ANSWER_TEXT}", warnings.join(" ")))
                        .with_summary(Text::ErrorPayerAbsent)
                }
                _ => error,
            })?;
            for paid_id in legacy_ids.into_iter().filter(|it| paid_ids.contains(it)) {
                if self.find_payment([paid_id; 2]).await?.is_none() {
                    id = paid_id;
                }
            }
        }
        // A receipt holds only the key. A payment does not use the kind, and the router finds the rest.
        let contact =
            Contact { key, kind: NodeKind::Phone, locator: Vec::new(), hints: Vec::new() };
        let (amount_cents, memo) =
            (receipt.terms.amount.0, format!("{MEMO_PREFIX}{subject:.MEMO_DIGIT_COUNT$}"));
        Ok(Refund {
            id,
            target: contact.to_string(),
            amount_cents,
            memo,
            payment,
            warnings,
            coded_warnings,
        })
    }
}
