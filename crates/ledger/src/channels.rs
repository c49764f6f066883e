//! The opening of channels, and their refills.

pub(crate) mod open;
pub(crate) mod refill;
