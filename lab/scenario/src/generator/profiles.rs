//! Whom each resident usually pays.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use super::layout::Layout;
use super::options::{GeneratorOptions, Stream};
use crate::NodeId;
use crate::graph::{ChannelGraph, PathFinder};

/// Payer and payee are this many channel hops apart.
const MIN_HOP_COUNT: u8 = 2;
pub(super) const MAX_HOP_COUNT: u8 = 6;
/// The share of a resident's purchases that go to its large vendor.
const VENDOR_SHARE: f64 = 0.6;
/// A resident's vendor is one of this many nearest to home.
const NEARBY_VENDOR_COUNT: usize = 3;
/// A resident's shops are among this many kiosks nearest to home.
const NEARBY_SHOP_COUNT: usize = 20;
const SHOP_COUNT: usize = 2;
/// How many random nodes are tried as a relative or supplier.
const PARTNER_CANDIDATE_COUNT: usize = 20;

/// The usual payees of one node.
#[derive(Default)]
pub(super) struct ResidentProfile {
    /// A resident's large vendor.
    pub vendor: Option<NodeId>,
    /// A resident's small kiosks.
    pub shops: Vec<NodeId>,
    /// A resident's relative, or a kiosk's supplier.
    pub partner: Option<NodeId>,
}

impl ResidentProfile {
    /// Draws the kiosk of one purchase.
    pub fn draw_kiosk(&self, rng: &mut impl Rng) -> Option<NodeId> {
        let vendor = self.vendor.filter(|_| rng.random_bool(VENDOR_SHARE));
        vendor.or_else(|| self.shops.choose(rng).copied()).or(self.vendor)
    }
}

/// Returns whether the shortest channel path between two nodes has an allowed length.
pub(super) fn is_payable(finder: &mut PathFinder, ends: [NodeId; 2]) -> bool {
    ends[0] != ends[1] && finder.find_hop_count(ends, MAX_HOP_COUNT) >= Some(MIN_HOP_COUNT)
}

/// Returns every node's profiles, indexed by id.
pub(super) fn generate_profiles(
    options: &GeneratorOptions,
    layout: &Layout,
    graph: &ChannelGraph,
) -> Vec<ResidentProfile> {
    let rng = &mut options.create_rng(Stream::Profiles);
    let finder = &mut PathFinder::new(graph);
    let (kiosk_count, phone_ids) = (layout.kiosks.len(), layout.get_phone_ids());
    let mut profiles = Vec::new();
    for node in 0..phone_ids.end {
        let peer_ids =
            if phone_ids.contains(&node) { phone_ids.clone() } else { 0..phone_ids.start };
        let mut candidates =
            (0..PARTNER_CANDIDATE_COUNT).map(|_| rng.random_range(peer_ids.clone()));
        let partner = candidates.find(|peer| is_payable(finder, [node, *peer]));
        profiles.push(ResidentProfile { partner, ..ResidentProfile::default() });
    }
    for (phone, resident) in phone_ids.zip(&layout.residents) {
        let mut choose_kiosks = |ids, candidate_count, count| {
            let mut kiosks = layout.find_nearest_kiosks(ids, resident.home, candidate_count);
            kiosks.shuffle(rng);
            let kiosks = kiosks.into_iter().filter(|kiosk| is_payable(finder, [phone, *kiosk]));
            kiosks.take(count).collect::<Vec<_>>()
        };
        let profiles = &mut profiles[phone as usize];
        profiles.vendor = choose_kiosks(0..layout.vendor_count, NEARBY_VENDOR_COUNT, 1).pop();
        profiles.shops =
            choose_kiosks(layout.vendor_count..kiosk_count, NEARBY_SHOP_COUNT, SHOP_COUNT);
    }
    profiles
}
