//! Addresses, clocks, rate limits and link identifiers shared by the meshpay crates.

mod bytes;
mod deadlines;
mod time;
mod token_bucket;

pub use deadlines::Deadlines;
pub use time::{Instant, MAX_INTERACTIVE_TIMEOUT, Now, Timestamp};
pub use token_bucket::{Rate, TokenBucket};

#[doc(hidden)]
pub mod macro_support {
    pub use crate::bytes::{deserialize_array, serialize_array};
    pub use {hex, minicbor, serde};
}

define_bytes! {
    /// The short name of a node: a prefix of the hash of its public key. It selects a destination
    /// and never authenticates one.
    Address, 6
}

/// Names one link at one node, from the link's start to its end. The driver chooses the value and
/// may reuse it after it has reported the end of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// The medium of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LinkKind {
    /// A radio link to a neighbor. It carries frames for any destination.
    Radio,
    /// A connection to one channel peer over the internet. It carries that pair's messages only.
    Internet,
}

/// The number of frames that a link queues per direction.
pub const LINK_QUEUE_FRAME_COUNT: usize = 4;

/// The role of a device in the mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeKind {
    /// Mobile and battery-powered.
    Phone,
    /// Stationary; a destination of the mesh's routes.
    Kiosk,
}
