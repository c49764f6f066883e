//! Moves opaque messages between nodes over short-lived radio links. It performs no I/O.

mod api;
mod config;
mod mesh;

pub use api::{Event, Frame, Locator, MAX_PAYLOAD_BYTES, Message, PathEstimate, Priority};
pub use config::MeshConfig;
pub use mesh::Mesh;
