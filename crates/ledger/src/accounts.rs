//! Accounts: their balances, credentials and replay protection.

pub(crate) mod balances;
pub(crate) mod credentials;
pub(crate) mod replay;
