//! Filed proofs and claims, and the pending locks that they pay.

pub(crate) mod funding;
pub(crate) mod hub;
pub(crate) mod quotas;
pub(crate) mod signatures;
pub(crate) mod voucher_claims;
