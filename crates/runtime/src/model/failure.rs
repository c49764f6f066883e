//! The cause of a failed payment, in words for the payer.

use meshpay_base::Address;
use meshpay_protocol::limits::CLAIM_PERIOD;
use meshpay_protocol::{Amount, FailureReason, Party, ReleaseCause};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::format_amount;

/// The role of the node that caused a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum FailureParty {
    /// This node.
    Payer,
    /// The node that `relay` names.
    Relay,
    /// The node that was to be paid.
    Payee,
}

/// Why a payment failed, and what the payer can do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Failure {
    /// A stable name, such as `no_route`.
    pub reason: String,
    /// The cause, for display.
    pub message: String,
    /// What to do, for display.
    pub remedy: String,
    /// Whose funds, device or settings caused the failure. Null if that is unknown.
    pub party: Option<FailureParty>,
    /// The short address of the relay, if `party` is `relay`.
    #[schema(value_type = Option<String>)]
    pub relay: Option<Address>,
    /// What the payment's locks still hold until their refund. Null in history entries and events.
    pub locked_cents: Option<u64>,
}

/// The responsible node, the message and the remedy.
type Explanation = (Option<Party>, String, &'static str);

const NEW_INVOICE_REMEDY: &str = "Ask the payee for a new invoice.";
const FEE_REMEDY: &str = "Pay again with a higher maximum fee.";
const CLOCK_REMEDY: &str = "Check the date and time on this device and on the payee's, or let both sync with the ledger. Then \
     pay again.";
const RELAY_FUNDS_REMEDY: &str = "Pay a smaller amount, or pay again later.";

impl Failure {
    /// Describes the failure of a payment of `amount`.
    pub fn new(reason: FailureReason, amount: Amount) -> Self {
        let (party, message, remedy) = explain_reason(reason, amount);
        let (party, relay) = match party {
            None => (None, None),
            Some(Party::Payer) => (Some(FailureParty::Payer), None),
            Some(Party::Relay(relay)) => (Some(FailureParty::Relay), Some(relay)),
            Some(Party::Payee) => (Some(FailureParty::Payee), None),
        };
        Self {
            reason: reason.as_str().into(),
            message,
            remedy: remedy.into(),
            party,
            relay,
            locked_cents: None,
        }
    }

    /// Whether money that was out of reach, or too little, can have caused the failure.
    pub(crate) fn may_be_shortage(&self) -> bool {
        let reasons = [FailureReason::NoLiquidity, FailureReason::NoRoute, FailureReason::Timeout];
        reasons.iter().any(|reason| reason.as_str() == self.reason)
    }

    /// Whether the failure is a missing answer. A node without a direct link can give none unless
    /// messages are relayed.
    pub(crate) fn may_need_relays(&self) -> bool {
        self.reason == FailureReason::Timeout.as_str()
            || self.reason == FailureReason::NoRoute.as_str() && self.party.is_none()
    }

    /// Names the setting that keeps this node from hearing any node without a direct link.
    pub(crate) fn blame_relay_setting(&mut self) {
        self.party = Some(FailureParty::Payer);
        self.relay = None;
        self.message =
            "No route answered over this device's direct links, and `mesh.relay = false` in \
                        its config.toml allows no others."
                .into();
        self.remedy =
            "Remove that setting and restart the node, or pay while the payee is on and in range."
                .into();
    }

    /// Records that the payment's open locks hold `locked`, and says so in the message.
    pub fn set_locked_funds(&mut self, locked: Amount) {
        self.locked_cents = Some(locked.0);
        if locked > Amount::ZERO {
            self.message += &format!(
                " {} stays locked until the devices on the route are in contact again, or at the \
                 latest until the ledger refunds it, {} days after the deadline.",
                format_amount(locked.0),
                CLAIM_PERIOD.as_secs() / 86_400,
            );
        }
    }
}

fn explain_reason(reason: FailureReason, amount: Amount) -> Explanation {
    let (party, message, remedy) = match reason {
        FailureReason::InsufficientFunds { fee, balance, channel_balance } => {
            return explain_insufficient_funds(amount, fee, balance, channel_balance);
        }
        FailureReason::FeeAboveLimit { fee, max_fee } => {
            let [fee, max_fee] = [fee, max_fee].map(|it| format_amount(it.0));
            let message = format!("The relays charge {fee}, and your maximum fee is {max_fee}.");
            return (Some(Party::Payer), message, FEE_REMEDY);
        }
        FailureReason::HopFailed { sender, receiver, cause } => {
            return explain_failed_hop(amount, sender, receiver, cause);
        }
        FailureReason::NoChannel => (
            Some(Party::Payer),
            "This wallet has no open channel.",
            "Open a channel while the ledger is reachable, or restore the wallet's channels.",
        ),
        FailureReason::NoLink => (
            Some(Party::Payer),
            "This device had no link to any other device.",
            "Check that its radio or network is on and that another device is in range, then pay \
             again.",
        ),
        FailureReason::NoRoute => (
            None,
            "No known path of channels leads to the payee.",
            "Ask the payee whether their wallet has an open channel, and pay a new invoice of \
             theirs.",
        ),
        FailureReason::NoLiquidity => (
            None,
            "The paths to the payee have too little funds for this amount, even together.",
            RELAY_FUNDS_REMEDY,
        ),
        FailureReason::Timeout => (
            None,
            "The payment did not reach the payee in time, or the payee did not answer.",
            "Check that the payee's device is on, or pay again with a longer timeout.",
        ),
        FailureReason::Refused => {
            (Some(Party::Payee), "The payee refused the payment.", NEW_INVOICE_REMEDY)
        }
        FailureReason::InvalidInvoice => (
            Some(Party::Payee),
            "The invoice has expired, or the payee's device has restarted since creating it.",
            NEW_INVOICE_REMEDY,
        ),
        FailureReason::InvoiceTaken => (
            Some(Party::Payee),
            "Another payment has paid this invoice, or is paying it.",
            "Check your history and ask the payee before you pay again.",
        ),
        FailureReason::InvoiceCancelled => {
            (Some(Party::Payee), "The payee has cancelled this invoice.", NEW_INVOICE_REMEDY)
        }
        FailureReason::InvoiceUnknown => (
            Some(Party::Payee),
            "The payee's device has restarted, and cannot tell whether this invoice is paid.",
            "Check your history and ask the payee before you pay a new invoice.",
        ),
        FailureReason::Cancelled => {
            (Some(Party::Payer), "The payment was cancelled.", "Pay again if you still want to.")
        }
        FailureReason::FeeTooHigh => {
            (Some(Party::Payer), "Every path costs more than the maximum fee.", FEE_REMEDY)
        }
        FailureReason::Clock => (
            None,
            "This device's clock disagrees with that of a relay, the payee or the ledger.",
            CLOCK_REMEDY,
        ),
        FailureReason::Interrupted => (
            Some(Party::Payer),
            "The payment was interrupted before it had paid anything: either its request did not \
             reach the wallet, or the wallet restarted.",
            "Pay again.",
        ),
    };
    (party, message.into(), remedy)
}

fn explain_insufficient_funds(
    amount: Amount,
    fee: Amount,
    balance: Amount,
    channel_balance: Amount,
) -> Explanation {
    let required: Amount = [amount, fee].into_iter().sum();
    let [amount_text, fee_text, required_text, balance_text, channel_text] =
        [amount, fee, required, balance, channel_balance].map(|it| format_amount(it.0));
    // Above the balance, `fee` is that of spending the balance, and not that of `amount`.
    let requirement = if fee == Amount::ZERO || balance < amount {
        format!("The payment is for {amount_text}")
    } else {
        format!("The payment needs {required_text} with the relays' fee of {fee_text}")
    };
    let message = if balance < required {
        format!("{requirement}, and you have {balance_text}.")
    } else {
        format!(
            "{requirement}. You have {balance_text}, but the channel that could carry it holds \
             {channel_text}."
        )
    };
    (Some(Party::Payer), message, "Pay a smaller amount, or receive money first.")
}

fn explain_failed_hop(
    amount: Amount,
    sender: Party,
    receiver: Party,
    cause: ReleaseCause,
) -> Explanation {
    let (amount, from, to) = (format_amount(amount.0), name_party(sender), name_party(receiver));
    let (party, message, remedy) = match (cause, receiver) {
        (ReleaseCause::NoLiquidity, Party::Payee) if sender != Party::Payer => (
            receiver,
            format!("The payee cannot receive {amount}: its channel with {from} is full."),
            "The payee must spend money, or ask a channel peer for a refill. A smaller amount \
             may fit.",
        ),
        (ReleaseCause::NoLiquidity, _) => (
            sender,
            format!("The channel from {from} to {to} holds too little for {amount}."),
            RELAY_FUNDS_REMEDY,
        ),
        (ReleaseCause::Unreachable, _) => (
            receiver,
            format!("No answer from {to} reached {from} in time."),
            "Pay again when that device is on and in range, or with a longer timeout.",
        ),
        (ReleaseCause::UnknownPeer, _) if sender == Party::Payer => (
            sender,
            format!(
                "The channel from {from} to {to} is closing, or opened after this payment began."
            ),
            "Pay again once this device has an open channel.",
        ),
        (ReleaseCause::UnknownPeer, _) => (
            sender,
            format!("The channel from {from} to {to} is not open."),
            "Pay a new invoice or address of the payee, which names its current channels.",
        ),
        (ReleaseCause::FundingLimit, _) => (
            sender,
            format!("The channel from {from} to {to} has no room for a reservation of {amount}."),
            "Reserve a smaller amount, or pay without a reservation.",
        ),
        (ReleaseCause::TooManyLocks, _) => (
            sender,
            format!("The channel from {from} to {to} has too many payments under way."),
            "Pay again later.",
        ),
        (ReleaseCause::Expired, _) => (
            sender,
            format!("The payment's time ran out before it got to {from}."),
            "Pay again with a longer timeout.",
        ),
        (ReleaseCause::DeadlineTooFar, _) => (
            sender,
            format!("The date on {from} differs from this device's by more than two weeks."),
            CLOCK_REMEDY,
        ),
        _ => (
            sender,
            format!("The payment got to {from}, which returned it ({}).", cause.as_str()),
            "Pay again.",
        ),
    };
    (Some(party), message, remedy)
}

fn name_party(party: Party) -> String {
    match party {
        Party::Payer => "this device".into(),
        Party::Relay(address) => format!("relay {address}"),
        Party::Payee => "the payee".into(),
    }
}
