//! How a vendor describes itself to customers over the radio, so that they reserve before they buy.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::codec::hash;
use meshpay_protocol::limits::MAX_LOCATOR_BYTES;
use meshpay_protocol::text::{Contact, MAX_TEXT_LENGTH};
use meshpay_protocol::{Amount, FundingPriority, Identity, NodeKey, Signature};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};
use crate::transport::envelope::{decode_locator, encode_locator};
use crate::transport::{Locator, Priority};

pub(super) const MAX_HUB_OFFER_COUNT: usize = 3;

/// A phone passes a vendor's advert to this many further neighbors, within this time. Most
/// customers first meet the vendor too late for a reservation to open.
const RELAY_COUNT: u8 = 6;
const RELAY_LIFETIME: Duration = Duration::from_secs(900);
const MAX_RELAYED_ADVERT_COUNT: usize = 8;

/// A kiosk whose channel with a vendor has room for that vendor's sales.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct HubOffer {
    #[n(0)]
    pub key: NodeKey,
    /// The share of the vendor's sales during which the kiosk is expected to be in live reach.
    #[n(1)]
    pub reach_percent: u8,
}

impl HubOffer {
    pub fn get_reach(&self) -> f32 {
        f32::from(self.reach_percent) / 100.0
    }
}

/// Returns the address of the kiosk `key`.
pub(super) fn make_hub_contact(key: NodeKey, hints: Vec<u8>) -> Contact {
    let locator = encode_locator(Some(Locator::from_kiosk(key.to_address())));
    Contact { key, kind: NodeKind::Kiosk, locator, hints }
}

/// A node's own claims. Following them can lock money, but not lose it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Advert {
    #[n(0)]
    pub vendor: Contact,
    /// Absent before the vendor's first sale.
    #[n(1)]
    pub typical_amount: Option<Amount>,
    /// How busy the vendor is. Zero for a node that is no vendor.
    #[n(2)]
    pub customer_count: u32,
    /// The lowest priority for which its channels have room. `None` if they are full.
    #[n(3)]
    pub min_priority: Option<FundingPriority>,
    /// The best first.
    #[n(4)]
    pub hubs: Vec<HubOffer>,
    /// Whether the vendor has sold during an outage. Otherwise the reach of `hubs` is an assumption.
    #[n(5)]
    pub is_reach_measured: bool,
}

impl Advert {
    /// Whether the address is one that a user could have scanned, and the hubs are within their limits.
    pub fn is_well_formed(&self) -> bool {
        self.vendor.locator.len() <= MAX_LOCATOR_BYTES
            && self.vendor.hints.len() <= MAX_TEXT_LENGTH
            && self.hubs.len() <= MAX_HUB_OFFER_COUNT
            && self.hubs.iter().all(|hub| hub.reach_percent <= 100)
    }
}

/// An advert that any neighbor may pass on. Nobody can direct reservations to another node with it,
/// except to the hubs that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedAdvert {
    pub advert: Advert,
    signature: Signature,
}

impl SignedAdvert {
    pub fn new(advert: Advert, identity: &Identity) -> Self {
        Self { signature: identity.sign(&hash("advert", &advert)), advert }
    }

    pub fn address_to(&self, receiver: Address, disclosure: Disclosure) -> OutgoingControlMessage {
        OutgoingControlMessage::new(receiver, Priority::Upkeep, disclosure, self)
    }
}

impl ControlBody for SignedAdvert {
    const KIND: ControlKind = ControlKind::Advert;

    fn is_well_formed(&self) -> bool {
        self.advert.is_well_formed()
            && self.advert.vendor.key.verify(&hash("advert", &self.advert), &self.signature)
    }
}

/// Asks a payee or a frequent contact for its advert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AdvertRequest;

impl AdvertRequest {
    pub fn address_to(&self, receiver: Address, locator: &[u8]) -> OutgoingControlMessage {
        let message =
            OutgoingControlMessage::new(receiver, Priority::Upkeep, Disclosure::Private, self);
        OutgoingControlMessage { locator: decode_locator(locator), ..message }
    }
}

impl ControlBody for AdvertRequest {
    const KIND: ControlKind = ControlKind::AdvertRequest;
}

/// The adverts that this node has from their vendors, each with its expiry and its remaining copies.
#[derive(Debug, Default)]
pub(crate) struct AdvertRelay(Vec<(SignedAdvert, Instant, u8)>);

impl AdvertRelay {
    pub fn insert_advert(&mut self, now: Instant, source: Address, signed: &SignedAdvert) {
        let vendor = signed.advert.vendor.key;
        if signed.advert.min_priority.is_some() && vendor.to_address() == source {
            self.0.retain(|(other, ..)| other.advert.vendor.key != vendor);
            self.0.insert(0, (signed.clone(), now + RELAY_LIFETIME, RELAY_COUNT));
            self.0.truncate(MAX_RELAYED_ADVERT_COUNT);
        }
    }

    /// The copies for a new neighbor.
    pub fn take_copies(&mut self, now: Instant) -> impl Iterator<Item = SignedAdvert> {
        self.0.retain(|(_, expires_at, copy_count)| now < *expires_at && *copy_count > 0);
        self.0.iter_mut().map(|(signed, _, copy_count)| {
            *copy_count -= 1;
            signed.clone()
        })
    }
}
