//! What the ledger does when its records are old.

pub(crate) mod lost_releases;
pub(crate) mod reopen;
pub(crate) mod revisions;
