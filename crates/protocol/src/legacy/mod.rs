//! Signed values of earlier formats. Their bytes cannot change, so no migration converts them.

pub(crate) mod extended;
mod locks;
mod virtual_channels;
