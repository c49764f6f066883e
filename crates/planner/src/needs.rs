//! Estimates how much each hop from a kiosk must be able to carry, net, over the whole outage.
//!
//! The factors were tuned on replays (`journal/decisions/town-planner.md`).

use std::collections::BTreeMap;

use crate::demand::Demand;
use crate::hubs::Topology;
use crate::town::{Options, Town};

/// A member's room for wages, aid and transfers in an outage of one day, in mean purchases.
const ROOM_PURCHASE_COUNT: f64 = 11.0;
/// That room grows slowly with the outage's length, since the member's own spending adds to it.
const ROOM_GROWTH_EXPONENT: f64 = 0.33;
/// Scales the random net flow between two hubs, which grows with the root of their members.
const HUB_NOISE_FACTOR: f64 = 0.6;
/// Added to each vendor's takings, as a share of the mean vendor's, since an outage shifts demand.
const DEMAND_SHIFT_SHARE: f64 = 0.4;
/// The share of a hub's payments to a vendor without a channel there that cross to another hub. The
/// others start at their payer's second hub.
const TRANSIT_SHARE: f64 = 0.6;
/// The share of a vendor's sales for which each kiosk beside it gets money. Below 5% of its capacity,
/// the vendor's wallet would offer no hub channel there.
const ADJACENT_SHARE: f64 = 0.1;

/// One direction of a channel: its sender and its receiver.
pub type Hop = (usize, usize);

/// Returns the need of each hop, in cents. `free_cents` is each member's money outside its direct deposits.
pub fn estimate_needs(
    town: &Town,
    options: &Options,
    demand: &Demand,
    topology: &Topology,
    free_cents: &[u64],
) -> BTreeMap<Hop, f64> {
    let mut needs = Needs { topology, hop_cents: BTreeMap::new() };
    let growth = options.outage_day_count.max(1.0).powf(ROOM_GROWTH_EXPONENT);
    needs.add_room(town, ROOM_PURCHASE_COUNT * demand.purchase_cents * growth);

    let takings_cents: f64 = demand.takings_cents.iter().sum();
    let net_share = estimate_net_share(demand, free_cents);
    let shift_cents = DEMAND_SHIFT_SHARE * takings_cents / demand.iter_vendors().count() as f64;
    for vendor in demand.iter_vendors() {
        let net_cents = net_share * (demand.takings_cents[vendor] + shift_cents);
        needs.add_hub_sales(vendor, net_cents);
        needs.add_adjacent_sales(vendor, ADJACENT_SHARE * net_cents);
    }
    needs.hop_cents
}

/// Returns the share of the takings that stays in the vendors' ordinary channels. They cannot keep more
/// than the buyers' `free_cents`: what they sell beyond that, they have paid out.
pub fn estimate_net_share(demand: &Demand, free_cents: &[u64]) -> f64 {
    let buyers = demand.buyers.iter().zip(free_cents).filter(|(it, _)| it.purchase_count > 0.0);
    let buyer_cents: f64 = buyers.map(|(_, &cents)| cents as f64).sum();
    (buyer_cents / demand.takings_cents.iter().sum::<f64>()).min(1.0)
}

struct Needs<'a> {
    topology: &'a Topology,
    hop_cents: BTreeMap<Hop, f64>,
}

impl Needs<'_> {
    fn add_need(&mut self, hop: Hop, cents: f64) {
        *self.hop_cents.entry(hop).or_default() += cents;
    }

    /// Lets every member receive `room_cents` from anyone, and every kiosk send as much.
    fn add_room(&mut self, town: &Town, room_cents: f64) {
        let Topology { hubs, member_hubs, .. } = self.topology;
        for (member, own_hubs) in member_hubs.iter().enumerate() {
            for &hub in own_hubs {
                let hub_cents = room_cents / own_hubs.len() as f64;
                self.add_need((hub, member), hub_cents);
                if town.members[member].is_kiosk() {
                    self.add_need((member, hub), hub_cents);
                }
            }
        }
        let members_per_pair = town.members.len() as f64 / hubs.len().pow(2) as f64;
        let noise_cents = HUB_NOISE_FACTOR * room_cents * members_per_pair.sqrt();
        for &first in hubs {
            for &second in hubs.iter().filter(|&&second| second != first) {
                self.add_need((first, second), noise_cents);
            }
        }
    }

    /// Lets `vendor` receive `net_cents` from the hubs of its customers.
    fn add_hub_sales(&mut self, vendor: usize, net_cents: f64) {
        let shares = &self.topology.source_shares[&vendor];
        let own_hubs = self.topology.list_access_hubs(vendor);
        let own_share: f64 = own_hubs.iter().map(|hub| shares[hub]).sum();
        for &hub in own_hubs {
            // Half is divided evenly, for the failure of another hub.
            let hub_share = (shares[&hub] / own_share).midpoint(1.0 / own_hubs.len() as f64);
            let mut transit_cents = hub_share * net_cents;
            if hub != vendor {
                self.add_need((hub, vendor), transit_cents);
                transit_cents *= TRANSIT_SHARE;
            }
            for (&source, share) in shares.iter().filter(|(source, _)| !own_hubs.contains(source)) {
                self.add_need((source, hub), share * transit_cents);
            }
        }
    }

    /// Lets `vendor` receive `kiosk_cents` through each kiosk beside it, at which customers reserve.
    fn add_adjacent_sales(&mut self, vendor: usize, kiosk_cents: f64) {
        for &kiosk in &self.topology.adjacent_kiosks[vendor] {
            self.add_need((kiosk, vendor), kiosk_cents);
            let hubs = &self.topology.member_hubs[kiosk];
            for &hub in hubs {
                self.add_need((hub, kiosk), kiosk_cents / hubs.len() as f64);
            }
        }
    }
}
