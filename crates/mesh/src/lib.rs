//! Moves opaque messages between nodes over short-lived radio links. It performs no I/O and knows
//! nothing of money. docs/internals/mesh.md describes the design, the wire format and the limits.

mod api;
mod backbone;
mod borders;
mod config;
mod congestion;
mod delivery;
mod directory;
mod drops;
mod dtn;
mod expiring_map;
mod gradient;
mod handshake;
mod hold;
mod id;
mod link;
mod mailbox;
mod mesh;
mod meter;
mod peers;
mod registrant;
mod reputation;
mod role;
mod signature;
mod solicitation;
mod timer;
mod wire;

pub use api::{
    Alias, Arrival, Carry, Event, Frame, Locator, MAX_PAYLOAD_BYTES, MAX_SHORT_PAYLOAD_BYTES,
    MeshStatistics, Message, PathEstimate, Priority, PurgeToken, Spread,
};
pub use config::{MeshConfig, MeshOptions};
pub use congestion::CONGESTED_QUEUE_DELAY;
pub use drops::{DropCounts, DropReason};
pub use link::MIN_MTU_BYTES;
pub use mesh::Mesh;
#[cfg(feature = "interception")]
pub use mesh::interception;
pub use wire::WireError;
pub use wire::frame::{FRAME_VERSION, clear_acknowledgement};
