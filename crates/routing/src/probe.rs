//! A probe tests a route and holds nothing. The node carries it; each relay's router judges its own hop.

use meshpay_base::Address;
use meshpay_protocol::{Amount, FeePolicy, Hop, ReleaseCause};
use serde::{Deserialize, Serialize};

use crate::context::Shared;
use crate::{Radio, SearchId};

/// What a probe asks of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeTerms {
    /// What a lock would hold.
    pub amount: Amount,
    /// Whether somebody waits for the payment.
    pub is_interactive: bool,
    /// Whether the payer wants each [`RelayReport`].
    pub is_survey: bool,
}

/// A probe that a search wants to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeRequest {
    /// The payment.
    pub search: SearchId,
    /// From the first hop to the payee, with the relays' fees.
    pub route: Vec<Hop>,
    /// With the amount that the payee would get.
    pub terms: ProbeTerms,
}

/// What a probe has found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeResult {
    /// The probe.
    pub request: ProbeRequest,
    /// The index in the route that a lock would not reach, and why.
    pub failed_hop: Option<(usize, ReleaseCause)>,
    /// Whether the node at that index is a leaf that sleeps.
    pub is_hop_asleep: bool,
    /// In a survey, those of the relays before the one that refused.
    pub reports: Vec<RelayReport>,
}

/// What a relay tells a payer that has to size the parts of a split payment exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayReport {
    /// What the relay can lock toward the next node.
    pub outbound: Amount,
    /// What the relay keeps.
    pub fees: FeePolicy,
}

/// Judges a probe that continues to `next`.
pub fn check_hop(
    shared: &Shared,
    next: Address,
    terms: ProbeTerms,
    radio: &dyn Radio,
) -> Result<RelayReport, ReleaseCause> {
    let channel = shared.table.get_own_channels().get(&next).filter(|own| own.is_open());
    let channel = channel.ok_or(ReleaseCause::UnknownPeer)?;
    if channel.outbound < terms.amount {
        return Err(ReleaseCause::NoLiquidity);
    } else if !channel.is_usable || !radio.estimate_path(next).may_be_live() {
        return Err(ReleaseCause::Unreachable);
    }
    Ok(RelayReport { outbound: channel.outbound, fees: shared.config.fees })
}
