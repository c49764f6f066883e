//! Virtual channels of earlier formats. A node resolves those that are open at its upgrade.
//!
//! In format 2, conditions hold the identity keys and secrets are not bound to a total (V12). Up to
//! format 4, the draws of a voucher may differ in both last hop and expiry (V16f).

use meshpay_base::Address;

use crate::funding::{FundingCondition, FundingId, FundingLock, OpenedCondition};
use crate::reservation::DIRECT_TAG;
use crate::{Hop, Identity, ReservationId, Secret};

/// Ends the ids of formats 3 and 4.
const BINDING_TAG: [u8; 4] = *b"bnd3";

impl FundingId {
    /// Builds the id that format 4 gave the route `suffix` of `reservation`.
    pub(crate) fn new_v4(reservation: ReservationId, suffix: [u8; 4]) -> Self {
        Self::from_parts(reservation, suffix, BINDING_TAG)
    }

    /// Returns whether format 4 or an earlier one made the id, so that its funder did not keep V16c.
    pub fn is_legacy(&self) -> bool {
        !self.0.ends_with(&DIRECT_TAG) && !self.is_routable()
    }

    /// Whether only a bound claim is valid (V12). Not so if format 2 made the id.
    pub fn requires_binding(&self) -> bool {
        self.0.ends_with(&BINDING_TAG) || !self.is_legacy()
    }
}

impl FundingCondition {
    /// Returns `secret` if this condition takes it without a binding, so that the stored claims of
    /// format 2 stay valid.
    pub(crate) fn admit_unbound_secret(&self, secret: Secret) -> Option<Secret> {
        (!self.id.requires_binding()).then_some(secret)
    }
}

impl OpenedCondition {
    /// Opens `public`, which holds the identity keys.
    pub fn from_clear(public: FundingCondition) -> Self {
        Self { public, funder: public.funder, beneficiary: public.beneficiary, blinding: None }
    }
}

impl FundingLock {
    /// Opens the condition of a lock whose route is `hops`, if it is the last hop toward `beneficiary`.
    pub(crate) fn open_clear_condition(
        &self,
        beneficiary: &Identity,
        hops: &[Hop],
    ) -> Option<OpenedCondition> {
        let is_last_hop = hops.is_empty() && self.condition.beneficiary == beneficiary.key();
        is_last_hop.then(|| OpenedCondition::from_clear(self.condition))
    }

    /// Returns the condition of a funder's lock whose route is `hops`, and the nodes from `first_hop` on.
    pub(crate) fn open_clear_route(
        &self,
        first_hop: Address,
        hops: &[Hop],
    ) -> (OpenedCondition, Vec<Address>) {
        let nodes = [first_hop].into_iter().chain(hops.iter().map(|hop| hop.node));
        (OpenedCondition::from_clear(self.condition), nodes.collect())
    }
}
