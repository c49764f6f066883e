//! The cause of a failed payment, in words for the payer.

use meshpay_base::Address;
use meshpay_protocol::limits::CLAIM_PERIOD;
use meshpay_protocol::{Amount, FailureReason, Party, ReleaseCause};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Message, Text, format_amount};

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
    /// The cause in one sentence.
    pub cause: Message,
    /// What to do.
    pub next_step: Message,
    /// The cause with its technical details, in English.
    pub message: String,
    /// The text of `next_step`.
    pub remedy: String,
    /// Whose funds, device or settings caused the failure. Null if that is unknown.
    pub party: Option<FailureParty>,
    /// The short address of the relay, if `party` is `relay`.
    #[schema(value_type = Option<String>)]
    pub relay: Option<Address>,
    /// What the payment's locks still hold until their refund. Null in history entries and events.
    pub locked_cents: Option<u64>,
}

const INTERRUPTION_DETAILS: &str = "The payment was interrupted before it had paid anything: either \
    its request did not reach the wallet, or the wallet restarted. A wallet that was restored or copied \
    pays a chosen id only if it is marked as new, with `--first` or `is_first`.";

struct Explanation {
    party: Option<Party>,
    cause: Text,
    next_step: Text,
    /// A more exact wording of `cause`, if there is one.
    details: Option<String>,
}

impl Failure {
    /// Describes the failure of a payment of `amount`.
    pub fn new(reason: FailureReason, amount: Amount) -> Self {
        let Explanation { party, cause, next_step, details } = explain_reason(reason, amount);
        let (cause, next_step) = (Message::from(cause), Message::from(next_step));
        let (party, relay) = match party {
            None => (None, None),
            Some(Party::Payer) => (Some(FailureParty::Payer), None),
            Some(Party::Relay(relay)) => (Some(FailureParty::Relay), Some(relay)),
            Some(Party::Payee) => (Some(FailureParty::Payee), None),
        };
        Self {
            reason: reason.as_str().into(),
            message: details.unwrap_or_else(|| cause.text.clone()),
            remedy: next_step.text.clone(),
            cause,
            next_step,
            party,
            relay,
            locked_cents: None,
        }
    }

    /// Replaces the advice.
    pub fn set_next_step(&mut self, next_step: Text) {
        self.next_step = next_step.into();
        self.remedy = self.next_step.text.clone();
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
        self.cause = Text::RelayingOff.into();
        self.set_next_step(Text::EnableRelaying);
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
    let (payer, payee) = (Some(Party::Payer), Some(Party::Payee));
    let (party, cause, next_step) = match reason {
        FailureReason::InsufficientFunds { fee, balance, channel_balance } => {
            return explain_insufficient_funds(amount, fee, balance, channel_balance);
        }
        FailureReason::HopFailed { sender, receiver, cause } => {
            return explain_failed_hop(amount, sender, receiver, cause);
        }
        FailureReason::FeeAboveLimit { fee, max_fee } => {
            let cause = Text::FeeAboveLimit { fee_cents: fee.0, max_fee_cents: max_fee.0 };
            (payer, cause, Text::RaiseFee)
        }
        FailureReason::NoChannel => (payer, Text::NoChannel, Text::OpenChannel),
        FailureReason::NoLink => (payer, Text::NoLink, Text::CheckRadio),
        FailureReason::NoRoute => (None, Text::NoRoute, Text::AskForChannel),
        FailureReason::NoLiquidity => (None, Text::NoLiquidity, Text::PayLessOrLater),
        FailureReason::TooManyParts { part_count } => {
            (None, Text::TooManyParts { part_count: part_count.into() }, Text::PayInSeveralPayments)
        }
        FailureReason::Timeout => (None, Text::Timeout, Text::CheckPayeeDevice),
        FailureReason::Refused => (payee, Text::Refused, Text::AskForInvoice),
        FailureReason::InvalidInvoice => (payee, Text::InvalidInvoice, Text::AskForInvoice),
        FailureReason::InvoiceTaken => (payee, Text::InvoiceTaken, Text::CheckHistory),
        FailureReason::InvoiceCancelled => (payee, Text::InvoiceCancelled, Text::AskForInvoice),
        FailureReason::InvoiceUnknown => (payee, Text::InvoiceUnknown, Text::CheckHistory),
        FailureReason::Cancelled => (payer, Text::Cancelled, Text::PayAgainIfNeeded),
        FailureReason::FeeTooHigh => (payer, Text::FeeTooHigh, Text::RaiseFee),
        FailureReason::Clock => (None, Text::Clock, Text::CheckClocks),
        FailureReason::Interrupted => (payer, Text::Interrupted, Text::PayAgain),
    };
    let details = (reason == FailureReason::Interrupted).then(|| INTERRUPTION_DETAILS.into());
    Explanation { party, cause, next_step, details }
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
    let cause = if balance < required {
        let required_cents = if balance < amount { amount.0 } else { required.0 };
        Text::InsufficientFunds { balance_cents: balance.0, required_cents }
    } else {
        Text::ChannelTooSmall { balance_cents: channel_balance.0 }
    };
    Explanation {
        party: Some(Party::Payer),
        cause,
        next_step: Text::PayLessOrReceive,
        details: Some(message),
    }
}

fn explain_failed_hop(
    amount: Amount,
    sender: Party,
    receiver: Party,
    cause: ReleaseCause,
) -> Explanation {
    let amount_cents = amount.0;
    let (amount, from, to) = (format_amount(amount.0), name_party(sender), name_party(receiver));
    let (party, details, cause, next_step) = match (cause, receiver) {
        (ReleaseCause::NoLiquidity, Party::Payee) if sender != Party::Payer => (
            receiver,
            format!("The payee cannot receive {amount}: its channel with {from} is full."),
            Text::PayeeFull { amount_cents },
            Text::PayeeMustMakeRoom,
        ),
        (ReleaseCause::NoLiquidity, _) => (
            sender,
            format!("The channel from {from} to {to} holds too little for {amount}."),
            Text::RelayFunds { amount_cents },
            Text::PayLessOrLater,
        ),
        (ReleaseCause::Unreachable, _) => (
            receiver,
            format!("No answer from {to} reached {from} in time."),
            match receiver {
                Party::Relay(relay_address) => Text::RelaySilent { relay_address },
                _ => Text::PayeeSilent,
            },
            Text::PayWhenInRange,
        ),
        (ReleaseCause::UnknownPeer, _) if sender == Party::Payer => (
            sender,
            format!(
                "The channel from {from} to {to} is closing, or opened after this payment began."
            ),
            Text::ChannelNotOpen,
            Text::PayWithOpenChannel,
        ),
        (ReleaseCause::UnknownPeer, _) => (
            sender,
            format!("The channel from {from} to {to} is not open."),
            Text::ChannelNotOpen,
            Text::PayNewCode,
        ),
        (ReleaseCause::FundingLimit, _) => (
            sender,
            format!("The channel from {from} to {to} has no room for a reservation of {amount}."),
            Text::NoReservationRoom { amount_cents },
            Text::ReserveLess,
        ),
        (ReleaseCause::TooManyLocks, _) => (
            sender,
            format!("The channel from {from} to {to} has too many payments under way."),
            Text::ChannelBusy,
            Text::PayAgainLater,
        ),
        (ReleaseCause::Expired, _) => (
            sender,
            format!("The payment's time ran out before it got to {from}."),
            Text::Timeout,
            Text::RaiseTimeout,
        ),
        (ReleaseCause::DeadlineTooFar, _) => (
            sender,
            format!("The date on {from} differs too much from this device's."),
            Text::Clock,
            Text::CheckClocks,
        ),
        _ => (
            sender,
            format!("The payment got to {from}, which returned it ({}).", cause.as_str()),
            Text::Returned,
            Text::PayAgain,
        ),
    };
    Explanation { party: Some(party), cause, next_step, details: Some(details) }
}

fn name_party(party: Party) -> String {
    match party {
        Party::Payer => "this device".into(),
        Party::Relay(address) => format!("relay {address}"),
        Party::Payee => "the payee".into(),
    }
}
