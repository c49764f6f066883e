//! The messages between gateways and the nodes that use them. None of them is trusted with money.

use meshpay_protocol::ledger::{Certificate, SealedAnswer, SealedRequest, Signable, Signed};
use meshpay_protocol::{Credential, Engine, NodeKey};
use serde::{Deserialize, Serialize};

use super::directory::MAX_GATEWAY_COUNT;
use crate::transport::Locator;
use crate::transport::control::{ControlBody, ControlKind};
use crate::transport::transfers::TransferMessage;

/// A node's statement that its last ledger sync has succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// Grows with the ledger's time, so it orders a gateway's announcements over all its boots.
    pub sequence: u64,
    /// The first `sequence` since the gateway's connection last returned.
    pub window: u64,
    pub credential: Option<Credential>,
    pub locator: Option<Locator>,
}

impl Signable for Announcement {
    const DOMAIN: &'static str = "gateway-announcement";
}

/// An [`Announcement`], and what the sender knows of its gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GatewayOffer {
    pub announcement: Signed<Announcement>,
    pub age_s: u32,
    /// The nodes that have passed the announcement on.
    pub hop_count: u8,
    /// Whether the gateway has lost its connection since the announcement.
    pub is_offline: bool,
}

/// Tells a requester's sealed requests apart.
pub(crate) type SyncId = u32;

/// A statement of the ledger about a requester, which gives it a quota apart from that of the strangers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum QuotaProof {
    Credential(Credential),
    Channel(Box<Certificate>),
}

impl QuotaProof {
    /// Returns the best proof of the node with `engine`. A certificate reveals a channel, so it is the second choice.
    pub fn find_own(engine: &Engine) -> Option<Self> {
        let find_channel =
            || Some(Self::Channel(Box::new(engine.find_public_certificate()?.clone())));
        engine.get_certification().1.map(Self::Credential).or_else(find_channel)
    }

    /// Whether the ledger with `ledger_key` has signed this statement about `key`.
    pub fn is_valid(&self, ledger_key: NodeKey, key: NodeKey) -> bool {
        match self {
            Self::Credential(credential) => credential.is_valid(ledger_key, key),
            Self::Channel(certificate) => {
                certificate.signer == ledger_key
                    && certificate.body.opening.find_side(&key).is_some()
                    && certificate.verify()
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ForwardRequest {
    pub id: SyncId,
    pub proof: Option<QuotaProof>,
    pub locator: Option<Locator>,
    /// Whether the sync has an action, such as a close or a filing. It then goes first.
    pub has_action: bool,
    pub request: SealedRequest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum UplinkMessage {
    /// Asks for [`Self::Offers`]. A node that knows no gateway does not answer.
    Query(Option<Locator>),
    /// As [`Self::Query`], from the other end of a close. A receiver that has taken the close to the ledger offers itself.
    CloseQuery(Option<Locator>),
    Offers(Vec<GatewayOffer>),
    /// The ledger has a proposal or a close that concerns the receiver. The sender has used this gateway.
    SyncHint(GatewayOffer),
    Request(Box<ForwardRequest>),
    /// The gateway has no connection, and keeps the request for its next window.
    Stored {
        id: SyncId,
        /// False if the gateway has only had the connection that every node had before the outage.
        expects_window: bool,
    },
    /// The ledger has returned an error, so only a new request can be answered.
    Rejected(SyncId),
    Answer {
        id: SyncId,
        answer: SealedAnswer,
        is_online: bool,
    },
    /// A step in the transfer of a large [`Self::Request`] or [`Self::Answer`].
    Transfer(TransferMessage),
}

impl ControlBody for UplinkMessage {
    const KIND: ControlKind = ControlKind::Uplink;

    fn is_well_formed(&self) -> bool {
        !matches!(self, Self::Offers(offers) if offers.len() > MAX_GATEWAY_COUNT)
    }
}

/// What a node sends to its nearby kiosks, whose keys it may not know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Broadcast {
    /// As [`UplinkMessage::Query`].
    Query { key: NodeKey, locator: Option<Locator> },
    /// A kiosk without a connection floods a new `offer` to its other neighbors.
    Offer { offer: Box<GatewayOffer>, sender: Option<Locator> },
}

#[cfg(test)]
mod tests {
    use meshpay_base::NodeKind;
    use meshpay_protocol::ledger::Agreement;
    use meshpay_protocol::state::{Opening, Party};
    use meshpay_protocol::{Amount, Identity};

    use super::*;

    #[test]
    fn certificate_counts_only_for_its_parties_and_with_the_ledgers_signature() {
        let [ledger, holder, peer, other] = [0, 1, 2, 3].map(|it| Identity::from_seed(&[it; 32]));
        let [own_party, peer_party] = [&holder, &peer].map(|it| Party {
            key: it.key(),
            kind: NodeKind::Phone,
            deposit: Amount(1),
        });
        let opening = Opening::new(own_party, peer_party, 0);
        let signatures = [holder.sign(&opening.to_digest()); 2];
        let agreement = Agreement { opening, signatures };
        let is_valid = |certificate: &Certificate, requester: &Identity| {
            QuotaProof::Channel(Box::new(certificate.clone()))
                .is_valid(ledger.key(), requester.key())
        };
        let certificate = Signed::sign(&ledger, agreement.clone());
        assert!(is_valid(&certificate, &holder));
        assert!(!is_valid(&certificate, &other));
        let mut forged = Signed::sign(&other, agreement);
        assert!(!is_valid(&forged, &holder));
        forged.signer = ledger.key();
        assert!(!is_valid(&forged, &holder));
    }
}
