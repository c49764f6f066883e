//! Connects the router, which chooses each payment's attempts, with the engine, which makes them.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_mesh::{Locator, Mesh};
use meshpay_protocol::{
    Amount, ChannelPhase, ChannelView, FailureReason, FeePolicy, Hop, Payment, PaymentId,
    PaymentStatus, ReleaseCause,
};
use meshpay_routing::{
    ChannelInfo, FailureCause, GiveUpReason, Output, PathEstimate, Radio, Router, SearchId,
    SearchRequest,
};

use crate::transport::pack_routing;

/// The relays whose own fee policy a payer remembers.
const KNOWN_FEE_POLICY_COUNT: usize = 256;
/// A deadline that another node finds expired this long before its time shows a wrong clock.
const CLOCK_ERROR_MARGIN: Duration = Duration::from_secs(3);

/// The router's view of the mesh at one instant.
pub(crate) struct MeshRadio<'a> {
    pub mesh: &'a Mesh,
    pub now: Instant,
}

impl Radio for MeshRadio<'_> {
    fn estimate_path(&self, destination: Address) -> PathEstimate {
        let estimate = self.mesh.estimate_path(self.now, destination, None);
        // In a partitioned town, a long live path rarely outlasts a payment.
        let is_short = matches!(estimate, meshpay_mesh::PathEstimate::Live { hop_count: ..=3, .. });
        if !is_short
            && self.mesh.is_partitioned()
            && let Some(delay) = self.mesh.estimate_carry_delay(self.now, destination, None)
        {
            return PathEstimate::Carried { delay };
        }
        match estimate {
            meshpay_mesh::PathEstimate::Live { hop_count: 0, .. } => PathEstimate::Internet,
            meshpay_mesh::PathEstimate::Live { latency, hop_count } => PathEstimate::Live {
                latency,
                hop_count: u8::try_from(hop_count).unwrap_or(u8::MAX),
            },
            meshpay_mesh::PathEstimate::Unknown => PathEstimate::Unknown,
            meshpay_mesh::PathEstimate::Unreachable => PathEstimate::Unreachable,
        }
    }

    fn is_partitioned(&self) -> bool {
        self.mesh.is_partitioned()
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
}

/// The search of one pending payment.
#[derive(Debug)]
pub(crate) struct Search {
    pub id: PaymentId,
    pub amount: Amount,
    pub max_fee: Amount,
    pub deadline: Instant,
    pub is_invoice: bool,
    /// A cause of failure that the router cannot name, and the user can remove.
    pub obstacle: Option<FailureReason>,
}

pub(crate) struct Pathfinder {
    pub router: Router,
    searches: BTreeMap<SearchId, Search>,
    search_ids: BTreeMap<PaymentId, SearchId>,
    search_count: u64,
    default_fees: FeePolicy,
    known_fees: BTreeMap<Address, FeePolicy>,
}

impl Pathfinder {
    pub fn new(router: Router, default_fees: FeePolicy) -> Self {
        let (searches, search_ids, known_fees) = Default::default();
        Self { router, searches, search_ids, search_count: 0, default_fees, known_fees }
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
            is_usable: channel.phase == ChannelPhase::Open,
        };
        self.router.update_channel(now, info);
    }

    pub fn start_search(
        &mut self,
        radio: &MeshRadio<'_>,
        search: Search,
        payee: Address,
        hints: &[u8],
    ) {
        self.search_count += 1;
        let search_id = SearchId(self.search_count);
        let Search { amount: Amount(amount_cents), deadline, is_invoice, .. } = search;
        let request = SearchRequest { payee, hints, amount_cents, deadline, is_invoice };
        self.router.start_search(radio.now, search_id, request, radio);
        self.search_ids.insert(search.id, search_id);
        self.searches.insert(search_id, search);
    }

    /// Ends the search of `payment` if it is decided.
    pub fn handle_status(&mut self, now: Instant, payment: &Payment) {
        let route = match &payment.status {
            PaymentStatus::Pending => return,
            PaymentStatus::Committed { path, .. } => Some(&path.nodes[..]),
            _ => None,
        };
        if let Some(search_id) = self.search_ids.remove(&payment.order.id) {
            self.searches.remove(&search_id);
            self.router.finish_search(now, search_id, route);
        }
    }

    /// Tells the router of a released attempt, or returns the step that follows without it.
    pub fn handle_attempt_failed(
        &mut self,
        radio: &MeshRadio<'_>,
        id: PaymentId,
        (route, hop_index): (&[Address], usize),
        cause: ReleaseCause,
    ) -> Option<Step> {
        let search_id = *self.search_ids.get(&id)?;
        let search = self.searches.get_mut(&search_id)?;
        let is_from_payee = hop_index >= route.len();
        let cause = match cause {
            ReleaseCause::InvalidInvoice if is_from_payee => {
                return Some(Step::GiveUp(id, FailureReason::InvalidInvoice));
            }
            ReleaseCause::InvoiceTaken if is_from_payee => {
                return Some(Step::GiveUp(id, FailureReason::InvoiceTaken));
            }
            ReleaseCause::Fee(policy) => {
                if let Some(relay) = hop_index.checked_sub(1).map(|index| route[index])
                    && self.learn_fee_policy(relay, policy)
                {
                    return self.price_route(radio, search_id, route);
                }
                FailureCause::Fee
            }
            ReleaseCause::Expired | ReleaseCause::DeadlineTooFar => {
                if search.deadline - radio.now > CLOCK_ERROR_MARGIN {
                    search.obstacle = Some(FailureReason::Clock);
                }
                if is_from_payee { FailureCause::PayeeRefused } else { FailureCause::Clock }
            }
            ReleaseCause::NoLiquidity => FailureCause::NoLiquidity,
            ReleaseCause::Unreachable => FailureCause::PeerUnreachable,
            ReleaseCause::UnknownPeer => FailureCause::UnknownPeer,
            ReleaseCause::TooManyLocks => FailureCause::TooManyLocks,
            // A relay may have altered the lock, so another route can still succeed.
            ReleaseCause::Restarted
            | ReleaseCause::InvalidTerms
            | ReleaseCause::InvalidInvoice
            | ReleaseCause::InvoiceTaken
            | ReleaseCause::Aborted => FailureCause::RelayRestarted,
        };
        let hop_index = hop_index.min(route.len() - 1);
        self.router.handle_attempt_failed(radio.now, search_id, route, hop_index, cause, radio);
        None
    }

    /// Returns whether `policy` is news.
    fn learn_fee_policy(&mut self, relay: Address, policy: FeePolicy) -> bool {
        if self.known_fees.len() >= KNOWN_FEE_POLICY_COUNT {
            self.known_fees.pop_first();
        }
        self.known_fees.insert(relay, policy).unwrap_or(self.default_fees) != policy
    }

    pub fn poll_step(&mut self, radio: &MeshRadio<'_>) -> Option<Step> {
        loop {
            let step = match self.router.poll_output()? {
                Output::Attempt { search, route } => self.price_route(radio, search, &route),
                Output::GiveUp { search, reason } => self.searches.get(&search).map(|search| {
                    Step::GiveUp(search.id, search.obstacle.unwrap_or(to_failure_reason(reason)))
                }),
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

    /// The attempt along `route`, unless its fees exceed the payer's maximum.
    fn price_route(
        &mut self,
        radio: &MeshRadio<'_>,
        search_id: SearchId,
        route: &[Address],
    ) -> Option<Step> {
        let search = self.searches.get_mut(&search_id)?;
        let mut hops: Vec<Hop> =
            route.iter().map(|node| Hop { node: *node, fee: Amount::ZERO }).collect();
        let mut total = search.amount;
        for index in (1..route.len()).rev() {
            let policy = self.known_fees.get(&route[index - 1]).unwrap_or(&self.default_fees);
            hops[index].fee = policy.compute_fee(total);
            total = [total, hops[index].fee].into_iter().sum();
        }
        if total.saturating_sub(search.amount) <= search.max_fee {
            return Some(Step::Attempt(search.id, hops));
        }
        search.obstacle = Some(FailureReason::FeeTooHigh);
        let costliest = (0..hops.len()).max_by_key(|index| hops[*index].fee)?;
        self.router.handle_attempt_failed(
            radio.now,
            search_id,
            route,
            costliest,
            FailureCause::Fee,
            radio,
        );
        None
    }
}

fn to_failure_reason(reason: GiveUpReason) -> FailureReason {
    match reason {
        GiveUpReason::NoRoute => FailureReason::NoRoute,
        GiveUpReason::NoLiquidity => FailureReason::NoLiquidity,
        GiveUpReason::Timeout => FailureReason::Timeout,
        GiveUpReason::Refused => FailureReason::Refused,
    }
}
