//! The two ends of a channel, and what they sign to open it.

use meshpay_base::NodeKind;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::codec::{Digest, hash};
use crate::keys::NodeKey;
use crate::lock::ChannelId;

/// One end of a channel. `A` has the smaller key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(flat)]
pub enum Side {
    #[n(0)]
    A,
    #[n(1)]
    B,
}

impl Side {
    /// Both sides, in the order of every two-element array in this crate.
    pub const BOTH: [Side; 2] = [Side::A, Side::B];

    /// The other end.
    pub fn opposite(self) -> Side {
        match self {
            Side::A => Side::B,
            Side::B => Side::A,
        }
    }
}

impl<T> std::ops::Index<Side> for [T; 2] {
    type Output = T;

    fn index(&self, side: Side) -> &T {
        &self[side as usize]
    }
}

impl<T> std::ops::IndexMut<Side> for [T; 2] {
    fn index_mut(&mut self, side: Side) -> &mut T {
        &mut self[side as usize]
    }
}

/// One party of an [`Opening`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Party {
    pub key: NodeKey,
    pub kind: NodeKind,
    /// What the party moves from its ledger account into the channel.
    pub deposit: Amount,
}

/// What both parties sign to open a channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "OpeningEncoding", into = "OpeningEncoding")]
pub struct Opening {
    pub parties: [Party; 2],
    /// The number of earlier channels of this pair. The ledger opens a channel only after all of
    /// them have closed.
    pub generation: u32,
    /// Whether the ends keep the channel out of routing, and use it only to pay each other.
    pub is_private: bool,
}

/// The parties, and the generation with [`PRIVATE_BIT`]. Integers have a variable length, so an opening that
/// is not private has the bytes of formats 1 to 4, and none of those has that bit.
type OpeningEncoding = ([Party; 2], u64);

const PRIVATE_BIT: u64 = 1 << u32::BITS;

impl From<Opening> for OpeningEncoding {
    fn from(Opening { parties, generation, is_private }: Opening) -> Self {
        (parties, u64::from(generation) | if is_private { PRIVATE_BIT } else { 0 })
    }
}

impl TryFrom<OpeningEncoding> for Opening {
    type Error = std::num::TryFromIntError;

    fn try_from((parties, bits): OpeningEncoding) -> Result<Self, Self::Error> {
        let generation = (bits & !PRIVATE_BIT).try_into()?;
        Ok(Self { parties, generation, is_private: bits & PRIVATE_BIT != 0 })
    }
}

impl Opening {
    /// Orders `first` and `second` by key.
    pub fn new(first: Party, second: Party, generation: u32) -> Self {
        let parties = if first.key < second.key { [first, second] } else { [second, first] };
        Self { parties, generation, is_private: false }
    }

    /// Whether the keys are ordered and distinct, and the total is at most [`Amount::MAX`].
    pub fn is_valid(&self) -> bool {
        let [a, b] = &self.parties;
        a.key < b.key && a.deposit.checked_add(b.deposit).is_some()
    }

    /// What the node on `side` agrees to by itself, if its peer proposes this opening and it proposes `own`.
    /// Each end deposits what it has offered. `None` if either asks for more than the other offers, or
    /// only one is private. Without `own`, a private opening needs the user's consent.
    pub fn to_answer(&self, side: Side, own: Option<&Opening>) -> Option<Opening> {
        let (mut answer, peer_side) = (self.clone(), side.opposite());
        answer.parties[side].deposit = own.map_or(Amount::ZERO, |it| it.parties[side].deposit);
        let is_compatible = self.parties[side].deposit <= answer.parties[side].deposit
            && own
                .is_none_or(|it| it.parties[peer_side].deposit <= self.parties[peer_side].deposit)
            && own.is_some_and(|it| it.is_private) == self.is_private;
        is_compatible.then_some(answer)
    }

    /// The total of the channel before its refills.
    pub fn sum_deposits(&self) -> Amount {
        self.parties.iter().map(|party| party.deposit).sum()
    }

    /// What each party signs.
    pub fn to_digest(&self) -> Digest {
        hash("opening", self)
    }

    /// The id of the channel.
    pub fn to_channel_id(&self) -> ChannelId {
        ChannelId(self.to_digest().truncate())
    }

    /// The side of `key`, if it is a party.
    pub fn find_side(&self, key: &NodeKey) -> Option<Side> {
        Side::BOTH.into_iter().find(|side| self.parties[*side].key == *key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;
    use crate::codec::{decode, encode};

    fn create_opening(generation: u32, is_private: bool) -> Opening {
        let [first, second] = [1, 2].map(|byte| {
            let key = Identity::from_seed(&[byte; 32]).key();
            Party { key, kind: NodeKind::Phone, deposit: Amount(1) }
        });
        Opening { is_private, ..Opening::new(first, second, generation) }
    }

    #[test]
    fn only_a_private_opening_differs_from_the_released_encoding() {
        for generation in [0, 1, 300, u32::MAX] {
            let [public, private] = [false, true].map(|it| create_opening(generation, it));
            assert_eq!(encode(&public), encode(&(public.parties, generation)));
            assert_ne!(public.to_digest(), private.to_digest());
            assert_eq!(decode::<Opening>(&encode(&private)).unwrap(), private);
        }
        let parties = create_opening(0, false).parties;
        assert!(decode::<Opening>(&encode(&(parties, 2 * PRIVATE_BIT))).is_err());
    }

    #[test]
    fn private_proposal_does_not_answer_an_ordinary_one() {
        let [public, private] = [false, true].map(|it| create_opening(0, it));
        assert_eq!(private.to_answer(Side::A, Some(&public)), None);
        assert_eq!(private.to_answer(Side::A, Some(&private)), Some(private));
    }
}
