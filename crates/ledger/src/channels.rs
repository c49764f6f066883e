//! The opening of channels.

pub(crate) mod open;
