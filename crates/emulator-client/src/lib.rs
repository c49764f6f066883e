//! The UDP protocol between a node and the link emulator, and the node's end of it. No I/O.
//!
//! Each boot of a node is one session with a reliable, ordered stream in each direction. The
//! emulator's link model is therefore the only source of frame loss, and no link event or drain
//! credit is ever lost. [`wire`] describes the format.

mod client;
pub mod stream;
#[cfg(test)]
mod tests;
pub mod wire;

pub use client::{Client, Event};
pub use wire::{Error, MAX_DATAGRAM_BYTES};
