//! What a node returns to a ledger that has lost a channel.

use serde::{Deserialize, Serialize};

use super::{Certificate, Outcome, Signable, Signed, SubmittedRanks};
use crate::state::Opening;

/// The ledger's statement that it funded `opening` although it lacked the pair's generations from
/// `first_generation` on. Both parties have thereby forfeited those.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SkippedGenerations {
    pub opening: Opening,
    pub first_generation: u32,
}

impl SkippedGenerations {
    /// Whether `other` is one of the forfeited openings.
    pub fn contains(&self, other: &Opening) -> bool {
        other.parties.map(|it| it.key) == self.opening.parties.map(|it| it.key)
            && (self.first_generation..self.opening.generation).contains(&other.generation)
    }
}

impl Signable for SkippedGenerations {
    const DOMAIN: &'static str = "skipped-generations";
}

/// The ledger's statement of how it closed a channel whose deposits came from the parties' accounts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosedChannel {
    pub opening: Opening,
    pub outcome: Outcome,
    pub submitted_ranks: SubmittedRanks,
}

impl Signable for ClosedChannel {
    const DOMAIN: &'static str = "closed-channel";
}

/// The certificate of a void channel, with the ledger's statements about that channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reopening {
    pub certificate: Certificate,
    /// Lets the channel return without the generations that it had replaced.
    pub skipped: Option<Signed<SkippedGenerations>>,
    /// Lets the channel return as closed, if each account holds its deposit less its payout.
    pub closed: Option<Signed<ClosedChannel>>,
}
