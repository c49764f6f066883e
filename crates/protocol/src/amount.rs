//! Money and relay fees.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// An amount of money in cents.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[serde(transparent)]
#[cbor(transparent)]
pub struct Amount(pub u64);

impl Amount {
    /// No money.
    pub const ZERO: Amount = Amount(0);
    /// The largest payment, and the largest total of a channel. It is exact in a JSON number, and
    /// the sum over all channels of a node cannot overflow.
    pub const MAX: Amount = Amount(1_000_000_000_000);

    /// The sum, or `None` if it exceeds [`Amount::MAX`].
    pub fn checked_add(self, other: Amount) -> Option<Amount> {
        self.0.checked_add(other.0).map(Amount).filter(|sum| *sum <= Amount::MAX)
    }

    /// The sum, saturating at `u64::MAX`. It suits comparisons but not a balance update.
    pub fn saturating_add(self, other: Amount) -> Amount {
        Amount(self.0.saturating_add(other.0))
    }

    /// The difference, or `None` if it is negative.
    pub fn checked_sub(self, other: Amount) -> Option<Amount> {
        self.0.checked_sub(other.0).map(Amount)
    }

    /// The difference, or zero if it is negative.
    pub fn saturating_sub(self, other: Amount) -> Amount {
        Amount(self.0.saturating_sub(other.0))
    }
}

impl std::iter::Sum for Amount {
    /// Saturates, so the result suits comparisons and display but not a balance update.
    fn sum<I: Iterator<Item = Amount>>(amounts: I) -> Amount {
        Amount(amounts.fold(0, |sum, amount| sum.saturating_add(amount.0)))
    }
}

impl std::fmt::Display for Amount {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{:02}", self.0 / 100, self.0 % 100)
    }
}

/// What a relay keeps of each payment that it forwards.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[serde(default, deny_unknown_fields)]
pub struct FeePolicy {
    /// The fixed part.
    #[n(0)]
    pub base_cents: u64,
    /// The proportional part, in millionths of the outgoing amount, rounded down.
    #[n(1)]
    pub rate_ppm: u64,
}

impl FeePolicy {
    /// The highest `rate_ppm` with which a node starts.
    pub const MAX_RATE_PPM: u64 = 1_000_000;

    /// The fee for forwarding `outgoing`, at most [`Amount::MAX`].
    pub fn compute_fee(&self, outgoing: Amount) -> Amount {
        let proportional = u128::from(outgoing.0) * u128::from(self.rate_ppm) / 1_000_000;
        let fee = u64::try_from(proportional + u128::from(self.base_cents));
        fee.map_or(Amount::MAX, Amount).min(Amount::MAX)
    }
}
