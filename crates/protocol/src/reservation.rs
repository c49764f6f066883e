//! A virtual channel as its users see it: money that a funder has reserved at one beneficiary.

use std::time::Duration;

use meshpay_base::{Address, Timestamp, define_bytes};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::codec::Digest;
use crate::failure::FailureReason;
use crate::funding::{FundingId, OpenedCondition, compute_payout};
use crate::keys::NodeKey;
use crate::records::Path;

define_bytes! {
    /// Names a reservation. Each route that is tried for it has a [`FundingId`] with this prefix.
    ReservationId, 8
}

impl ReservationId {
    /// The ids that the routes of this reservation can have.
    pub(crate) fn to_funding_ids(self) -> std::ops::RangeInclusive<FundingId> {
        let pad_with =
            |byte| FundingId(std::array::from_fn(|index| *self.0.get(index).unwrap_or(&byte)));
        pad_with(0)..=pad_with(u8::MAX)
    }
}

/// How many purchases the funder expects of each reserved cent. Where funds are scarce, a relay
/// forwards only the higher priorities (V2c).
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(index_only)]
pub enum FundingPriority {
    #[default]
    #[n(0)]
    Low,
    #[n(1)]
    Medium,
    #[n(2)]
    High,
}

impl FundingPriority {
    /// The lowest first.
    pub const ALL: [Self; 3] = [Self::Low, Self::Medium, Self::High];

    /// Returns the share of a channel up to which a lock of this priority is forwarded, if that of any
    /// lock is `max_percent`.
    pub fn scale_percent(self, max_percent: u8) -> u8 {
        (u16::from(max_percent) * (2 + self as u16) / 4) as u8
    }
}

/// Starts the id of each reservation that a wallet has chosen by itself. The byte after it holds an
/// [`AutomaticTag`].
const AUTOMATIC_PREFIX: [u8; 2] = [0xa0, 0x70];

/// Why a wallet has opened a reservation by itself. It is part of the id, so it outlasts a lost disk,
/// and the relays see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AutomaticTag {
    /// Whether it prepares for an outage that has not begun.
    pub is_prepared: bool,
    /// Whether the user has paid neither the beneficiary nor, for a hub, any of its vendors.
    pub is_speculative: bool,
    pub priority: FundingPriority,
}

impl ReservationId {
    /// Returns `None` if the funder's user has opened the reservation.
    pub fn get_tag(self) -> Option<AutomaticTag> {
        let flags = *self.0.strip_prefix(&AUTOMATIC_PREFIX)?.first()?;
        let priority = *FundingPriority::ALL.iter().rev().nth(usize::from(flags >> 2))?;
        Some(AutomaticTag { is_prepared: flags & 1 != 0, is_speculative: flags & 2 != 0, priority })
    }

    /// Marks this random id with `tag`.
    pub fn with_tag(mut self, tag: AutomaticTag) -> Self {
        let rank = FundingPriority::High as u8 - tag.priority as u8;
        self.0[..2].copy_from_slice(&AUTOMATIC_PREFIX);
        self.0[2] = rank << 2 | u8::from(tag.is_speculative) << 1 | u8::from(tag.is_prepared);
        self
    }

    /// A reservation that a user has opened has the highest priority.
    pub fn get_priority(self) -> FundingPriority {
        self.get_tag().map_or(FundingPriority::High, |tag| tag.priority)
    }
}

/// Ends the id of a virtual channel whose vouchers are bound (V12) and have related draws (V16c).
/// Format 2 drew these bytes at random, and formats 3 and 4 had another tag.
pub(crate) const DIRECT_TAG: [u8; 4] = *b"dir5";
/// Ends the id of a routable condition instead (H1). Signatures cover the id, so no relay can change it.
const ROUTABLE_TAG: [u8; 4] = *b"hub5";

impl FundingId {
    /// The reservation that this id belongs to.
    pub fn to_reservation_id(&self) -> ReservationId {
        ReservationId(std::array::from_fn(|index| self.0[index]))
    }

    /// The id of the route `suffix` of `reservation`.
    pub fn new(reservation: ReservationId, suffix: [u8; 4]) -> Self {
        Self::from_parts(reservation, suffix, DIRECT_TAG)
    }

    /// Builds the id of the route `suffix` of a `reservation` that carries a hub channel (H1).
    pub fn new_routable(reservation: ReservationId, suffix: [u8; 4]) -> Self {
        Self::from_parts(reservation, suffix, ROUTABLE_TAG)
    }

    /// Returns whether [`new_routable`](Self::new_routable) built this id.
    pub fn is_routable(&self) -> bool {
        self.0.ends_with(&ROUTABLE_TAG)
    }

    pub(crate) fn from_parts(reservation: ReservationId, suffix: [u8; 4], tag: [u8; 4]) -> Self {
        let bytes = [&reservation.0[..], &suffix, &tag].concat();
        Self(std::array::from_fn(|index| bytes[index]))
    }
}

/// Names a virtual channel at one of its ends. Keys sort by the other end.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct ReservationKey {
    #[n(0)]
    pub(crate) peer: Address,
    /// Of the [`FundingCondition`](crate::funding::FundingCondition).
    #[n(1)]
    pub(crate) digest: Digest,
}

impl ReservationKey {
    pub(crate) const MIN: Self = Self { peer: Address([0; 6]), digest: Digest([0; 32]) };

    pub(crate) fn at_funder(condition: &OpenedCondition) -> Self {
        Self { peer: condition.beneficiary.to_address(), digest: condition.to_digest() }
    }

    pub(crate) fn at_beneficiary(condition: &OpenedCondition) -> Self {
        Self { peer: condition.funder.to_address(), digest: condition.to_digest() }
    }
}

/// What a funder wants to reserve.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReservationOrder {
    pub id: ReservationId,
    pub beneficiary: NodeKey,
    /// Where the beneficiary was, for the transport.
    pub beneficiary_locator: Vec<u8>,
    /// Where this node is, for the beneficiary's answers.
    pub funder_locator: Vec<u8>,
    pub capacity: Amount,
    /// From now to the expiry.
    pub lifetime: Duration,
    /// Whether the beneficiary is a hub, which relays locks and takes no voucher for itself (H1).
    pub is_routable: bool,
}

/// A reservation as one end sees it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReservationView {
    pub id: ReservationId,
    /// Whether this node is the funder.
    pub is_outgoing: bool,
    /// Whether it funds a hub channel. It then pays other nodes than `peer`, and takes no voucher.
    pub is_routable: bool,
    pub peer: NodeKey,
    pub capacity: Amount,
    /// The total of the highest claim.
    pub paid: Amount,
    /// The part of `paid` that this node's own channel shows.
    pub redeemed: Amount,
    /// What the funding lock on this node's own channel still holds. At the funder it includes fees.
    pub locked: Amount,
    pub expiry: Timestamp,
    pub phase: ReservationPhase,
    /// The route of the funding lock, and the fee for the whole capacity. Only the funder knows it.
    pub path: Option<Path>,
}

impl ReservationView {
    /// What the funder's own funding lock holds beyond the payments that it has yet to pay out (V1).
    pub fn compute_unspent(&self) -> Amount {
        let fee = self.path.as_ref().map_or(Amount::ZERO, |path| path.fee);
        let lock_amount = [self.capacity, fee].into_iter().sum();
        let [paid, redeemed] = [self.paid, self.redeemed]
            .map(|total| compute_payout(lock_amount, total, self.capacity));
        self.locked.saturating_sub(paid.saturating_sub(redeemed))
    }

    /// What a close returns on the hop whose funding lock holds the capacity and `fee`.
    pub fn compute_unspent_with_fee(&self, fee: Amount) -> Amount {
        let lock_amount = self.capacity.saturating_add(fee);
        lock_amount.saturating_sub(compute_payout(lock_amount, self.paid, self.capacity))
    }

    /// What vouchers can still pay.
    pub fn get_available(&self) -> Amount {
        match self.phase {
            ReservationPhase::Open if !self.is_routable => self.capacity.saturating_sub(self.paid),
            _ => Amount::ZERO,
        }
    }
}

/// The stage of a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReservationPhase {
    /// The beneficiary has not accepted a funding lock yet.
    Opening,
    /// It takes payments.
    Open,
    /// It takes no payment, and the unspent money is on its way back.
    Closing,
    /// Final: the funding lock on this node's own channel has ended.
    Closed,
    /// Final: no funding lock reached the beneficiary.
    Failed(FailureReason),
}

impl ReservationPhase {
    /// The name of the phase in the API.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Opening => "opening",
            Self::Open => "open",
            Self::Closing => "closing",
            Self::Closed => "closed",
            Self::Failed(_) => "failed",
        }
    }
}
