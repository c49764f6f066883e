//! A message in flight.

use meshpay_protocol::Message;
use meshpay_protocol::state::BootNonce;

use crate::NodeIndex;
use crate::cache::Shared;

/// The variant of a [`Message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Update,
    Handshake,
    /// An update or a handshake on a hub channel.
    Hub,
    ChannelQuery,
    Certificate,
    Accept,
    Secret,
    Abort,
    ClosePayment,
    Receipt,
    Refusal,
    Funder,
    Beneficiary,
    CloseNotice,
    ReturnedReceipt,
    ReceiptQuery,
}

/// An authenticated message from one boot of `sender`.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Packet {
    pub sender: NodeIndex,
    pub receiver: NodeIndex,
    pub(crate) nonce: BootNonce,
    pub(crate) message: Shared<Message>,
}

impl Packet {
    /// The plaintext.
    pub fn get_message(&self) -> &Message {
        &self.message
    }

    /// The variant of the message.
    pub fn get_kind(&self) -> Kind {
        match *self.message {
            Message::Update { .. } => Kind::Update,
            Message::Handshake(_) => Kind::Handshake,
            Message::HubUpdate { .. } | Message::HubHandshake(_) => Kind::Hub,
            Message::ChannelQuery => Kind::ChannelQuery,
            Message::Certificate(..)
            | Message::ClosedChannel(_)
            | Message::ChannelSummary(_)
            | Message::FinalRanks(_)
            | Message::ChannelAnnouncement(_) => Kind::Certificate,
            Message::Accept { .. } | Message::PartQuery { .. } => Kind::Accept,
            Message::Secret { .. } | Message::Secrets { .. } => Kind::Secret,
            Message::Abort { .. } => Kind::Abort,
            Message::ClosePayment { .. } => Kind::ClosePayment,
            Message::Receipt(..) => Kind::Receipt,
            Message::Refusal { .. } => Kind::Refusal,
            Message::Funder(_) => Kind::Funder,
            Message::Beneficiary(_) => Kind::Beneficiary,
            Message::CloseNotice(_) => Kind::CloseNotice,
            Message::ReturnedReceipt(_)
            | Message::ReturnedVoucher(_)
            | Message::ReceiptAck { .. }
            | Message::ReturnedParts(_) => Kind::ReturnedReceipt,
            Message::ReceiptQuery { .. } => Kind::ReceiptQuery,
        }
    }

    /// Whether it goes between channel peers, as opposed to between payer and payee.
    pub fn is_channel_message(&self) -> bool {
        use Kind::{Certificate, ChannelQuery, CloseNotice, Handshake, Hub, Update};
        matches!(
            self.get_kind(),
            Update | Handshake | Hub | ChannelQuery | Certificate | CloseNotice
        )
    }

    /// Whether `node` sends or receives it.
    pub fn involves(&self, node: NodeIndex) -> bool {
        self.sender == node || self.receiver == node
    }

    pub(crate) fn get_link(&self) -> (NodeIndex, NodeIndex) {
        (self.sender, self.receiver)
    }
}

impl std::fmt::Debug for Packet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} {}->{}", self.get_kind(), self.sender, self.receiver)?;
        if let Some(update) = self.message.get_update() {
            let operation_count = update.pending_list.as_ref().map_or(0, Vec::len);
            write!(formatter, " v{}+{operation_count}", update.version)?;
        }
        Ok(())
    }
}
