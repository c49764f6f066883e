//! Links between nodes.

pub mod discovery;
pub mod forged_frames;
pub mod impersonation;
pub mod link_limits;
pub mod link_recovery;
pub mod payee_location;
pub mod tunnel;
