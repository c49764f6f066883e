//! The wallet's history.

use meshpay_base::Address;
use meshpay_protocol::{self as protocol, Activity, Amount, NodeKey, PaymentId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Failure, Payment};

/// Selects one page of the history.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Only entries with a lower `sequence`.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub before: Option<u64>,
    /// Only entries of this time or later.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub since: Option<u64>,
    /// Only entries before this time.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub until: Option<u64>,
    /// Only the sent or received payments with this id. Several payers can choose the same.
    #[param(value_type = Option<String>)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub id: Option<PaymentId>,
    /// The most entries, from 1 to 1,000; 50 by default.
    #[param(minimum = 1, maximum = 1000)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub limit: Option<usize>,
    /// Omits the entries that the node's uptime or the ledger's time proves to be older. No wall clock
    /// affects it.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub max_age_s: Option<u64>,
}

impl HistoryQuery {
    /// The largest `limit`. One page is read without interruption, so it delays frames.
    pub const MAX_LIMIT: usize = 1000;
    /// The `max_age_s` of an equal payment that a refund may duplicate.
    pub const RECENT_PAYMENT_S: u64 = 86_400;
}

/// Entries of the history, newest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct HistoryPage {
    pub entries: Vec<HistoryEntry>,
    /// The `before` of the next page; null on the last page.
    pub next_before: Option<u64>,
}

/// What a history entry records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum HistoryKind {
    /// This node's deposit entered a channel.
    Deposit,
    /// The ledger paid a closed channel out to this node's account.
    Payout,
    /// A payment of this node was saved.
    Sent,
    /// A payment of this node failed.
    Failed,
    /// A payment to this node was paid.
    Received,
    /// This node relayed a payment for a fee.
    RelayFee,
}

/// One event that is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct HistoryEntry {
    /// Counts the entries of this node's store from 0.
    pub sequence: u64,
    /// That of a sent or failed payment, whose entry is written when it ends.
    #[serde(default)]
    pub start_sequence: Option<u64>,
    pub time: u64,
    pub kind: HistoryKind,
    /// The change of the balance, fee included.
    pub change_cents: i64,
    pub amount_cents: u64,
    /// The fee of a sent payment, if it is known.
    pub fee_cents: Option<u64>,
    /// The short address of the payee, the payer or the channel peer.
    #[schema(value_type = Option<String>)]
    pub counterparty: Option<Address>,
    /// Its public key. Identify it by the key: two keys can share a short address.
    #[schema(value_type = Option<String>)]
    pub counterparty_key: Option<NodeKey>,
    /// The id of the payment or the channel.
    pub id: Option<String>,
    pub memo: String,
    /// The receipt (`mpr1...`) of a sent or received payment.
    pub receipt: Option<String>,
    /// The invoice that a received payment has paid. Null for a payment to the address.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub invoice_id: Option<protocol::InvoiceId>,
    pub failure: Option<Failure>,
    /// If this sent or received payment is a refund, the id of the payment that it returns.
    #[schema(value_type = Option<String>)]
    pub refund_of: Option<PaymentId>,
    /// If this sent or received payment has been returned, the id of the refund.
    #[schema(value_type = Option<String>)]
    pub refunded_by: Option<PaymentId>,
}

impl From<protocol::HistoryEntry> for HistoryEntry {
    fn from(source: protocol::HistoryEntry) -> Self {
        let create_entry = |kind, amount: Amount, party: Option<(NodeKey, String)>| {
            let (counterparty_key, id) = party.unzip();
            Self {
                sequence: source.sequence,
                start_sequence: None,
                time: source.time.0,
                kind,
                change_cents: 0,
                amount_cents: amount.0,
                fee_cents: None,
                counterparty: counterparty_key.map(|key| key.to_address()),
                counterparty_key,
                id,
                memo: String::new(),
                receipt: None,
                invoice_id: None,
                failure: None,
                refund_of: None,
                refunded_by: None,
            }
        };
        let entry = match source.activity {
            Activity::ChannelOpened { channel, peer, deposit }
            | Activity::ChannelRefilled { channel, peer, amount: deposit } => {
                let party = Some((peer, channel.to_string()));
                create_entry(HistoryKind::Deposit, deposit, party)
            }
            Activity::ChannelPaidOut { channel, peer, payout } => {
                let party = Some((peer, channel.to_string()));
                create_entry(HistoryKind::Payout, payout, party)
            }
            Activity::Sent(payment) => {
                let Payment {
                    id,
                    payee_key,
                    fee_cents,
                    memo,
                    receipt,
                    failure,
                    start_sequence,
                    ..
                } = (&*payment).into();
                let kind = if failure.is_some() { HistoryKind::Failed } else { HistoryKind::Sent };
                let entry =
                    create_entry(kind, payment.order.amount, Some((payee_key, id.to_string())));
                Self { start_sequence, fee_cents, memo, receipt, failure, ..entry }
            }
            Activity::Received { receipt, memo } => {
                let terms = &receipt.terms;
                let party = Some((terms.payer, terms.payment_id.to_string()));
                let entry = create_entry(HistoryKind::Received, terms.amount, party);
                Self {
                    memo,
                    receipt: Some(receipt.to_string()),
                    invoice_id: terms.invoice_id,
                    ..entry
                }
            }
            Activity::FeeEarned { fee } => create_entry(HistoryKind::RelayFee, fee, None),
        };
        Self { change_cents: entry.compute_change(), ..entry }
    }
}

impl HistoryEntry {
    /// Amounts and fees are at most [`Amount::MAX`], so nothing saturates.
    fn compute_change(&self) -> i64 {
        let total_cents = self.amount_cents.saturating_add(self.fee_cents.unwrap_or(0));
        let magnitude = 0_i64.saturating_add_unsigned(total_cents);
        match self.kind {
            HistoryKind::Deposit | HistoryKind::Received | HistoryKind::RelayFee => magnitude,
            HistoryKind::Payout | HistoryKind::Sent => -magnitude,
            HistoryKind::Failed => 0,
        }
    }
}
