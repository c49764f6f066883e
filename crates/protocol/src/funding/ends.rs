//! What only the two ends of a virtual channel know of it: who they are, and the lock's payload (V1, V2).

use meshpay_base::Address;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{FundingCondition, FundingLock};
use crate::blinding::{Blinding, End};
use crate::codec::{Digest, decode, decode_padded, encode, encode_padded, hash};
use crate::keys::{Cipher, Identity, NodeKey, SharedSecret, Signature};
use crate::message::CompactCondition;
use crate::onion::{Onion, RouteHop, add_route_fees};
use crate::route::Route;

/// A locator is padded to this length.
const LOCATOR_BYTES: usize = 5;
/// Stands for the funder in the encoding of a blinded condition. It is no valid key.
const BLINDED_MARKER: NodeKey = NodeKey([0; 32]);

/// A [`FundingCondition`] with the identity keys behind its one-time keys. It dereferences to the
/// condition that the locks show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OpenedCondition {
    pub(crate) public: FundingCondition,
    pub funder: NodeKey,
    pub beneficiary: NodeKey,
    /// Absent if format 2 opened the virtual channel, with the identity keys in its condition.
    pub blinding: Option<Blinding>,
}

impl std::ops::Deref for OpenedCondition {
    type Target = FundingCondition;

    fn deref(&self) -> &FundingCondition {
        &self.public
    }
}

impl OpenedCondition {
    /// The virtual channel of `fields` between `own`, which is its `own_end`, and `peer`. Returns `None` if
    /// `peer` is not a valid key. All virtual channels from one funder to one beneficiary have the same
    /// one-time keys, since one voucher may draw on several.
    pub fn new(
        fields: CompactCondition,
        own: &Identity,
        own_end: End,
        peer: NodeKey,
    ) -> Option<Self> {
        let CompactCondition { id, capacity, expiry } = fields;
        let [funder, beneficiary] =
            if own_end == End::Payer { [own.key(), peer] } else { [peer, own.key()] };
        let mut public = FundingCondition { id, funder, beneficiary, capacity, expiry };
        if !id.requires_binding() {
            return Some(Self::from_clear(public));
        }
        let secret = own.derive_pair_secret(&peer, &hash("funding-blinding", &funder))?;
        let blinding = Blinding(*secret.first_chunk()?);
        public.funder = blinding.blind_key(End::Payer, &funder)?;
        public.beneficiary = blinding.blind_key(End::Payee, &beneficiary)?;
        Some(Self { public, funder, beneficiary, blinding: Some(blinding) })
    }

    /// Signs `digest` with the one-time key of `identity`, which must be that `end` of this condition.
    pub fn sign(&self, end: End, identity: &Identity, digest: &Digest) -> Signature {
        let Some(blinding) = self.blinding else { return identity.sign(digest) };
        let key = if end == End::Payer { self.public.funder } else { self.public.beneficiary };
        let key_pair = blinding.to_offset(end).restore_key_pair(identity, &key);
        key_pair.expect("an opened condition has valid one-time keys").sign(digest)
    }
}

/// Without a blinding it encodes as the condition alone, as in the records of format 2.
impl Serialize for OpenedCondition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { public, funder, beneficiary, blinding } = *self;
        let Some(blinding) = blinding else { return public.serialize(serializer) };
        let marked = FundingCondition { funder: BLINDED_MARKER, ..public };
        (marked, (public.funder, funder, beneficiary, blinding)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OpenedCondition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ConditionVisitor)
    }
}

struct ConditionVisitor;

impl<'de> Visitor<'de> for ConditionVisitor {
    type Value = OpenedCondition;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a funding condition, and its identity keys if it is blinded")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let mut public: FundingCondition =
            fields.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        if public.funder != BLINDED_MARKER {
            return Ok(OpenedCondition::from_clear(public));
        }
        let (funder, beneficiary, blinding);
        (public.funder, funder, beneficiary, blinding) =
            fields.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?;
        Ok(OpenedCondition { public, funder, beneficiary, blinding: Some(blinding) })
    }
}

/// The payload of a funding lock with an onion. That of format 2 is the sealed locator alone.
#[derive(Serialize, Deserialize)]
struct Payload {
    /// The funder's locator, sealed for the beneficiary.
    locator: Vec<u8>,
    /// The condition's blinding and the relays after the first, encrypted for the funder itself.
    note: Vec<u8>,
}

impl FundingLock {
    /// Builds the funder's lock along `route`, from the first hop to the beneficiary, and returns it with
    /// the secret of each hop. `condition.id` must be new, since its keys encrypt one payload.
    /// Returns `None` if a key is invalid or the lock would be malformed.
    pub fn new(
        funder: &Identity,
        condition: &OpenedCondition,
        route: &[RouteHop],
        locator: &[u8],
    ) -> Option<(Self, Vec<SharedSecret>)> {
        let blinding = condition.blinding?;
        let (onion, hop_secrets) =
            Onion::build(funder, (blinding, condition.public.funder), route, &condition.public)?;
        let relays = route[..route.len() - 1].iter().skip(1).map(|hop| hop.key.to_address());
        let note_bytes =
            size_of::<Blinding>() + 1 + (onion.get_max_hop_count() - 2) * size_of::<Address>();
        let mut note = encode_padded(&(blinding, Vec::from_iter(relays)), note_bytes);
        mask_note(funder, condition, &mut note);
        let locator = derive_cipher(funder, &condition.beneficiary, condition)?
            .encrypt(0, &encode_padded(&locator, LOCATOR_BYTES));
        let lock = Self {
            condition: condition.public,
            amount: add_route_fees(condition.capacity, route)?,
            route: Route::seal(funder, onion, crate::LockSalt::NONE, None),
            payload: encode(&Payload { locator, note }),
        };
        lock.is_well_formed().then_some((lock, hop_secrets))
    }

    /// The virtual channel and the funder's locator, if the funder sealed this condition for
    /// `beneficiary`, and this is a last hop's lock of exactly the capacity (V2).
    pub fn open_terms(&self, beneficiary: &Identity) -> Option<(OpenedCondition, Vec<u8>)> {
        let condition = self.open_condition(beneficiary)?;
        let cipher = derive_cipher(beneficiary, &condition.funder, &condition)?;
        let locator = match &self.route {
            Route::Clear { .. } => cipher.decrypt(0, &self.payload)?,
            Route::Sealed(_) => {
                decode_padded(&cipher.decrypt(0, &decode::<Payload>(&self.payload).ok()?.locator)?)?
            }
        };
        (self.amount == condition.capacity).then_some((condition, locator))
    }

    fn open_condition(&self, beneficiary: &Identity) -> Option<OpenedCondition> {
        if let Route::Clear { hops, .. } = &self.route {
            return self.open_clear_condition(beneficiary, hops);
        }
        let (funder, _) = self.route.open_sender(beneficiary, &self.condition)?;
        OpenedCondition::new(
            CompactCondition::new(&self.condition),
            beneficiary,
            End::Payee,
            funder,
        )
        .filter(|opened| opened.public == self.condition)
    }

    /// The virtual channel of a lock that `funder` built for `first_hop`, and the nodes from there to the
    /// beneficiary. A funder that lost its disk reads them from here.
    pub fn open_own_route(
        &self,
        funder: &Identity,
        first_hop: Address,
    ) -> Option<(OpenedCondition, Vec<Address>)> {
        if let Route::Clear { hops, .. } = &self.route {
            return Some(self.open_clear_route(first_hop, hops));
        }
        let (public, mut nodes) = (self.condition, vec![first_hop]);
        let mut note = decode::<Payload>(&self.payload).ok()?.note;
        mask_note(funder, &public, &mut note);
        let (blinding, relays): (Blinding, Vec<Address>) = decode_padded(&note)?;
        let beneficiary = blinding.unblind_key(End::Payee, &public.beneficiary)?;
        nodes.extend(relays);
        nodes.extend(Some(beneficiary.to_address()).filter(|address| *address != first_hop));
        let (funder, blinding) = (funder.key(), Some(blinding));
        Some((OpenedCondition { public, funder, beneficiary, blinding }, nodes))
    }
}

/// Encrypts or decrypts [`Payload::note`]. The funder's signature of the lock authenticates it.
fn mask_note(funder: &Identity, condition: &FundingCondition, note: &mut [u8]) {
    SharedSecret(funder.derive_private_digest("funding-note", condition).0)
        .apply_stream("note", note);
}

fn derive_cipher(own: &Identity, other: &NodeKey, condition: &FundingCondition) -> Option<Cipher> {
    own.derive_cipher(other, &hash("funding-payload", condition))
}
