//! The lower layers, as the node's senders borrow them.

use meshpay_base::{Address, Instant};
use meshpay_mesh::{Mesh, PathEstimate};
use meshpay_protocol::Engine;

use crate::payments::pathfinding::Pathfinder;
use crate::transport::Transport;

/// All that a sender can reach during one call, besides its own state.
pub(crate) struct Layers<'a> {
    pub engine: &'a mut Engine,
    pub mesh: &'a mut Mesh,
    pub pathfinder: &'a Pathfinder,
    pub transport: &'a mut Transport,
}

/// Borrows [`Layers`] from the fields of `$owner`. Unlike a method, it leaves the other fields free.
macro_rules! borrow_layers {
    ($owner:expr) => {
        $crate::layers::Layers {
            engine: &mut $owner.engine,
            mesh: &mut $owner.mesh,
            pathfinder: &$owner.pathfinder,
            transport: &mut $owner.transport,
        }
    };
}
pub(crate) use borrow_layers;

pub(crate) fn has_internet_link(mesh: &Mesh, now: Instant, peer: Address) -> bool {
    matches!(mesh.estimate_path(now, peer, None), PathEstimate::Live { hop_count: 0, .. })
}
