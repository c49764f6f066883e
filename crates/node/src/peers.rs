//! What this node knows of other nodes, and the requests that it sends to them.

mod admission;
pub(crate) mod channel_queries;
pub(crate) mod contacts;
pub(crate) mod control_sender;
pub(crate) mod echo;
pub(crate) mod key_directory;
pub(crate) mod own_address;
pub(crate) mod paid_ids;
mod view;

pub(crate) use self::view::PeerView;
