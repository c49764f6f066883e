//! Virtual channels of format 2, whose conditions hold the identity keys and whose secrets are not bound
//! to a total. A node resolves those that are open at its upgrade, and accepts no new one (V12).

use meshpay_base::Address;

use crate::funding::{FundingCondition, FundingId, FundingLock, OpenedCondition};
use crate::reservation::BINDING_TAG;
use crate::{Hop, Identity, Secret};

impl FundingId {
    /// Whether only a bound claim is valid (V12). Not so if format 2 made the id.
    pub fn requires_binding(&self) -> bool {
        self.0.ends_with(&BINDING_TAG) || self.is_routable()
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
