//! How [`Mesh`] calls its components. Each owns its state, reaches only a [`Context`], and requests
//! anything else as an [`Effect`].

use meshpay_base::{Address, Instant, LinkId};
use rand::rngs::Xoshiro256PlusPlus;

use super::bypass::BypassRequest;
use super::{DeliveryTracker, KioskId, LinkTable, Mesh, Packet, Peers, ReturnPaths, Role};
use crate::{MeshConfig, MeshStatistics};

/// The shared state that a component borrows for one call.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub config: &'a MeshConfig,
    pub role: &'a Role,
    pub deliveries: &'a DeliveryTracker,
    pub return_paths: &'a mut ReturnPaths,
    pub links: &'a mut LinkTable,
    pub peers: &'a mut Peers,
    pub rng: &'a mut Xoshiro256PlusPlus,
    pub statistics: &'a mut MeshStatistics,
    pub effects: Vec<Effect>,
}

pub(super) enum Effect {
    Challenge(LinkId),
    NeighborProven(Address),
    NeighborDistrusted(Address),
    HostRouteAdded(Address),
    /// A search has found this node, so the path from its home kiosk is probably broken.
    UplinkSuspected,
    BypassFound {
        target: Address,
        avoided: KioskId,
        next_hop: Address,
    },
    BypassFailed(BypassRequest),
    Transmit(LinkId, Packet),
    Ping(Address),
    ReportDeparture(Address),
}

/// Calls a component's method with a [`Context`] in place of `now`, then applies its effects in order.
macro_rules! dispatch {
    ($mesh:ident.$component:ident.$method:ident($now:ident $(, $argument:expr)*)) => {{
        let mut context = $crate::mesh::context::Context {
            now: $now,
            config: &$mesh.config,
            role: &$mesh.role,
            deliveries: &$mesh.deliveries,
            return_paths: &mut $mesh.return_paths,
            links: &mut $mesh.links,
            peers: &mut $mesh.peers,
            rng: &mut $mesh.rng,
            statistics: &mut $mesh.statistics,
            effects: Vec::new(),
        };
        let result = $mesh.$component.$method(&mut context $(, $argument)*);
        context.effects.into_iter().for_each(|effect| $mesh.apply_effect($now, effect));
        result
    }};
}
pub(super) use dispatch;

impl Mesh {
    pub(super) fn apply_effect(&mut self, now: Instant, effect: Effect) {
        match effect {
            Effect::Challenge(link) => self.challenge_neighbor(now, link),
            Effect::NeighborProven(address) => self.handle_neighbor_reachable(now, address),
            Effect::NeighborDistrusted(address) => self.retry_held(address),
            Effect::HostRouteAdded(destination) => self.retry_destination(now, destination),
            Effect::UplinkSuspected => {
                self.register(now);
                self.links.notify_children();
            }
            Effect::BypassFound { target, avoided, next_hop } => {
                dispatch!(self.bypass.add_route(now, target, avoided.into(), next_hop))
            }
            Effect::BypassFailed(request) => self.abandon_bypass(now, request),
            Effect::Transmit(link, packet) => self.transmit_packet(now, link, None, packet),
            Effect::Ping(peer) => self.send_announcement(now, peer, true),
            Effect::ReportDeparture(phone) => self.report_departure(now, phone),
        }
    }
}
