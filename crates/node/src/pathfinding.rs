//! Connects the router, which chooses each payment's attempts, with the engine, which makes them.

use std::collections::BTreeMap;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_mesh::{Locator, Mesh};
use meshpay_protocol::{
    ChannelPhase, ChannelView, FailureReason, Hop, Payment, PaymentId, PaymentStatus, ReleaseCause,
};
use meshpay_routing::{ChannelInfo, Output, PathEstimate, Radio, Router, SearchId, SearchRequest};

use crate::transport::pack_routing;

/// The router's view of the mesh at one instant.
pub(crate) struct MeshRadio<'a> {
    pub mesh: &'a Mesh,
    pub now: Instant,
}

impl Radio for MeshRadio<'_> {
    fn estimate_path(&self, destination: Address) -> PathEstimate {
        let carried = || {
            let delay = self.mesh.estimate_carry_delay(self.now, destination, None)?;
            Some(PathEstimate::Carried { delay })
        };
        match self.mesh.estimate_path(self.now, destination, None) {
            meshpay_mesh::PathEstimate::Live { hop_count: 0, .. } => PathEstimate::Internet,
            meshpay_mesh::PathEstimate::Live { latency, hop_count } => PathEstimate::Live {
                latency,
                hop_count: u8::try_from(hop_count).unwrap_or(u8::MAX),
            },
            meshpay_mesh::PathEstimate::Unknown => PathEstimate::Unknown,
            meshpay_mesh::PathEstimate::Unreachable => {
                carried().unwrap_or(PathEstimate::Unreachable)
            }
        }
    }

    fn filter_nearby_kiosks(&self, kiosks: &mut dyn Iterator<Item = Address>) -> Vec<Address> {
        let nearby = self.mesh.list_nearby_kiosks();
        kiosks
            .filter(|&kiosk| nearby.contains(&Locator::from_kiosk(kiosk)))
            .take(nearby.len())
            .collect()
    }

    fn get_neighbours(&self) -> Vec<(Address, NodeKind)> {
        self.mesh.iter_neighbors().collect()
    }
}

/// What the pathfinder asks of the node.
pub(crate) enum Step {
    Attempt(PaymentId, Vec<Hop>),
    GiveUp(PaymentId, FailureReason),
    Send(meshpay_mesh::Message),
    AnnounceLocation,
    StoreTable(Vec<u8>),
}

pub(crate) struct Pathfinder {
    pub router: Router,
    payment_ids: BTreeMap<SearchId, PaymentId>,
    search_ids: BTreeMap<PaymentId, SearchId>,
    search_count: u64,
}

impl Pathfinder {
    pub fn new(router: Router) -> Self {
        Self { router, payment_ids: BTreeMap::new(), search_ids: BTreeMap::new(), search_count: 0 }
    }

    pub fn update_channel(&mut self, now: Instant, peer: Address, channel: &ChannelView) {
        if matches!(channel.phase, ChannelPhase::Disputed { .. } | ChannelPhase::Closed { .. }) {
            return self.router.remove_channel(now, peer);
        }
        let info = ChannelInfo {
            is_pending: channel.is_pending,
            peer,
            peer_kind: channel.peer_kind,
            outbound_cents: channel.own_balance.0,
            inbound_cents: channel.peer_balance.0,
            locked_cents: channel.locks.iter().map(|lock| lock.amount.0).sum(),
            is_usable: channel.phase == ChannelPhase::Open,
            is_resuming: channel.phase == ChannelPhase::Resuming,
        };
        self.router.update_channel(now, info);
    }

    pub fn start_search(
        &mut self,
        radio: &MeshRadio<'_>,
        id: PaymentId,
        request: SearchRequest<'_>,
    ) {
        self.search_count += 1;
        let search_id = SearchId(self.search_count);
        self.router.start_search(radio.now, search_id, request, radio);
        self.search_ids.insert(id, search_id);
        self.payment_ids.insert(search_id, id);
    }

    /// Ends the search of `payment` if it is decided.
    pub fn handle_status(&mut self, now: Instant, payment: &Payment) {
        let route = match &payment.status {
            PaymentStatus::Pending => return,
            PaymentStatus::Committed { path, .. } => Some(&path.nodes[..]),
            _ => None,
        };
        if let Some(search_id) = self.search_ids.remove(&payment.order.id) {
            self.payment_ids.remove(&search_id);
            self.router.finish_search(now, search_id, route);
        }
    }

    /// Tells the router of a released attempt.
    pub fn handle_attempt_failed(
        &mut self,
        radio: &MeshRadio<'_>,
        id: PaymentId,
        (route, hop_index): (&[Address], usize),
        cause: ReleaseCause,
    ) {
        if let Some(&search_id) = self.search_ids.get(&id) {
            self.router.handle_attempt_failed(radio.now, search_id, route, hop_index, cause, radio);
        }
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        loop {
            let step = match self.router.poll_output()? {
                Output::Attempt { search, route } => {
                    self.payment_ids.get(&search).map(|&id| Step::Attempt(id, route))
                }
                Output::GiveUp { search, reason } => {
                    self.payment_ids.get(&search).map(|&id| Step::GiveUp(id, reason))
                }
                Output::StoreTable(bytes) => Some(Step::StoreTable(bytes)),
                Output::AnnounceLocation => Some(Step::AnnounceLocation),
                Output::Send { destination, is_to_kiosk, is_upkeep, payload } => {
                    let locator = is_to_kiosk.then(|| Locator::from_kiosk(destination));
                    Some(Step::Send(meshpay_mesh::Message {
                        locator,
                        ..pack_routing(destination, is_upkeep, &payload)
                    }))
                }
            };
            if step.is_some() {
                return step;
            }
        }
    }
}
