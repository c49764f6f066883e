//! Who opened a channel with whom before the storm.

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};

use super::layout::{Layout, Resident};
use super::market::Vendor;
use super::options::{GeneratorOptions, Stream};
use crate::economy::ChannelSet;
use crate::{Channel, NodeId, Position};

/// Kiosks have `kiosk_count ^ KIOSK_DEGREE_EXPONENT` channels with other kiosks on average, which
/// keeps two kiosks about three hops apart in a town of any size.
const KIOSK_DEGREE_EXPONENT: f64 = 0.3;
/// The share of the additional kiosk channels that end at a large vendor.
const VENDOR_CHANNEL_SHARE: f64 = 0.15;
/// A kiosk's first channel goes to one of this many nearest kiosks.
const NEARBY_PARTNER_COUNT: usize = 30;
/// One phone in this many has no kiosk channel.
const PHONES_PER_UNBANKED_PHONE: NodeId = 4;
/// A phone's kiosk is one of this many nearest to its home or workplace.
const NEARBY_KIOSK_COUNT: usize = 8;
/// The share of phones with a second kiosk channel, near the workplace. It falls in proportion
/// in towns smaller than Port Halder, where these phones would join every two kiosks.
const WORK_CHANNEL_SHARE: f64 = 0.5;
const FRIEND_CHANNEL_SHARE: f64 = 0.2;

const KIOSK_BALANCES_CENTS: [f64; 2] = [10_000.0, 10_000.0];
/// What the other kiosk and the large vendor put in.
const VENDOR_BALANCES_CENTS: [f64; 2] = [20_000.0, 10_000.0];
/// What the phone and the kiosk put in.
const CUSTOMER_BALANCES_CENTS: [f64; 2] = [2600.0, 2600.0];
const FRIEND_BALANCES_CENTS: [f64; 2] = [1800.0, 1800.0];

/// In a market, money flows one way, so the channels between kiosks and hubs are this much larger.
const MARKET_BACKBONE_FACTOR: f64 = 4.0;
/// What a stall or agency and its partner put in. A stall's partner puts in more in proportion to
/// the stall's popularity.
const STALL_BALANCES_CENTS: [f64; 2] = [2600.0, 10_000.0];
const AGENCY_BALANCES_CENTS: [f64; 2] = [100_000.0, 2600.0];
/// The additional channels of a stall, and of an agency.
const STALL_CHANNEL_COUNT: usize = 2;
const AGENCY_CHANNEL_COUNT: usize = 6;
const NODES_PER_PHONE_HUB: usize = 60;
/// The share of the customers' channels that end at a phone hub, if there are any.
const PHONE_HUB_CHANNEL_SHARE: f64 = 0.65;
/// The channels that a phone hub opens with other hubs, and with kiosks.
const PHONE_HUB_CHANNEL_COUNT: usize = 2;

pub(super) fn generate_channels(
    options: &GeneratorOptions,
    layout: &Layout,
    vendors: &[Vendor],
) -> Vec<Channel> {
    let rng = &mut options.create_rng(Stream::Channels);
    let mut set = ChannelSet::new(options.get_funding_factor());
    let parameters = options.preset.get_parameters();
    let backbone_factor = if parameters.has_market { MARKET_BACKBONE_FACTOR } else { 1.0 };
    connect_kiosks(layout, backbone_factor, &mut set, rng);
    let hubs =
        if parameters.has_phone_hubs { connect_phone_hubs(layout, &mut set, rng) } else { vec![] };
    for vendor in vendors.iter().filter(|vendor| layout.get_phone_ids().contains(&vendor.node)) {
        connect_vendor(layout, vendor, parameters.stall_funding_factor, &hubs, &mut set, rng);
    }
    for (phone, resident) in layout.get_phone_ids().zip(&layout.residents) {
        let has_work_channel =
            rng.random_bool(WORK_CHANNEL_SHARE * options.get_size_ratio().min(1.0));
        let sites = &[resident.home, resident.workplace][..1 + usize::from(has_work_channel)];
        if has_kiosk_channel(phone) {
            connect_customer(layout, phone, sites, &hubs, &mut set, rng);
        } else {
            connect_dependant(layout, phone, resident, &mut set, rng);
        }
    }
    set.channels
}

/// Chooses the phones that are hubs, and connects them with each other and with kiosks.
fn connect_phone_hubs(layout: &Layout, set: &mut ChannelSet, rng: &mut impl Rng) -> Vec<NodeId> {
    let hub_count = layout.get_node_count().div_ceil(NODES_PER_PHONE_HUB);
    let hubs = layout.get_phone_ids().sample(rng, hub_count);
    let balances_cents = KIOSK_BALANCES_CENTS.map(|cents| cents * MARKET_BACKBONE_FACTOR);
    for &hub in &hubs {
        for _ in 0..PHONE_HUB_CHANNEL_COUNT {
            let other_hub = hubs[rng.random_range(0..hubs.len())];
            for peer in [other_hub, rng.random_range(0..layout.get_phone_ids().start)] {
                set.add_channel([hub, peer], balances_cents, rng);
            }
        }
    }
    hubs
}

/// Adds the channels through which a stall receives, or an agency pays.
fn connect_vendor(
    layout: &Layout,
    vendor: &Vendor,
    stall_funding_factor: f64,
    hubs: &[NodeId],
    set: &mut ChannelSet,
    rng: &mut impl Rng,
) {
    if vendor.is_agency() {
        for kiosk in (0..layout.get_phone_ids().start).sample(rng, AGENCY_CHANNEL_COUNT) {
            set.add_channel([vendor.node, kiosk], AGENCY_BALANCES_CENTS, rng);
        }
        return;
    }
    let inbound_cents = STALL_BALANCES_CENTS[1] * vendor.popularity * stall_funding_factor;
    let balances_cents = [STALL_BALANCES_CENTS[0], inbound_cents];
    for _ in 0..STALL_CHANNEL_COUNT {
        if let Some(partner) = draw_partner(layout, vendor.first_position, hubs, rng) {
            set.add_channel([vendor.node, partner], balances_cents, rng);
        }
    }
}

/// Draws one of the phones `hubs`, or a kiosk near `site`.
fn draw_partner(
    layout: &Layout,
    site: Position,
    hubs: &[NodeId],
    rng: &mut impl Rng,
) -> Option<NodeId> {
    if !hubs.is_empty() && rng.random_bool(PHONE_HUB_CHANNEL_SHARE) {
        return hubs.choose(rng).copied();
    }
    let kiosks = layout.find_nearest_kiosks(0..layout.kiosks.len(), site, NEARBY_KIOSK_COUNT);
    kiosks.choose(rng).copied()
}

/// Adds a spanning tree of neighbors, then trading partners anywhere in the town.
fn connect_kiosks(layout: &Layout, balance_factor: f64, set: &mut ChannelSet, rng: &mut impl Rng) {
    let kiosk_count = layout.kiosks.len();
    let get_balances_cents = |peer: NodeId| {
        let is_vendor = (peer as usize) < layout.vendor_count;
        let balances_cents = if is_vendor { VENDOR_BALANCES_CENTS } else { KIOSK_BALANCES_CENTS };
        balances_cents.map(|cents| cents * balance_factor)
    };
    for (kiosk, position) in (0..).zip(&layout.kiosks) {
        let peers = layout.find_nearest_kiosks(
            kiosk as usize + 1..kiosk_count,
            *position,
            NEARBY_PARTNER_COUNT,
        );
        if let Some(&peer) = peers.choose(rng) {
            set.add_channel([peer, kiosk], get_balances_cents(kiosk), rng);
        }
    }
    let channel_count = (kiosk_count as f64).powf(1.0 + KIOSK_DEGREE_EXPONENT) / 2.0;
    for kiosk in (0..kiosk_count)
        .rev()
        .cycle()
        .take((channel_count as usize).saturating_sub(kiosk_count - 1))
    {
        let is_vendor = rng.random_bool(VENDOR_CHANNEL_SHARE);
        let peer_count = if is_vendor { layout.vendor_count } else { kiosk_count };
        let peer = rng.random_range(0..peer_count as NodeId);
        set.add_channel([kiosk as NodeId, peer], get_balances_cents(peer), rng);
    }
}

fn has_kiosk_channel(phone: NodeId) -> bool {
    !phone.is_multiple_of(PHONES_PER_UNBANKED_PHONE)
}

/// Adds a channel to a kiosk or hub for each of `sites`, and sometimes one to a friend.
fn connect_customer(
    layout: &Layout,
    phone: NodeId,
    sites: &[Position],
    hubs: &[NodeId],
    set: &mut ChannelSet,
    rng: &mut impl Rng,
) {
    for site in sites {
        if let Some(partner) = draw_partner(layout, *site, hubs, rng) {
            set.add_channel([phone, partner], CUSTOMER_BALANCES_CENTS, rng);
        }
    }
    if rng.random_bool(FRIEND_CHANNEL_SHARE) {
        let friend = rng.random_range(layout.get_phone_ids());
        set.add_channel([phone, friend], FRIEND_BALANCES_CENTS, rng);
    }
}

/// Adds channels to two phones that have a kiosk channel, one of them at home if possible.
fn connect_dependant(
    layout: &Layout,
    phone: NodeId,
    resident: &Resident,
    set: &mut ChannelSet,
    rng: &mut impl Rng,
) {
    let relative = resident.household.clone().find(|id| has_kiosk_channel(*id));
    let friends = std::iter::repeat_with(|| rng.random_range(layout.get_phone_ids()));
    let peers: Vec<_> =
        relative.into_iter().chain(friends.filter(|id| has_kiosk_channel(*id))).take(2).collect();
    for peer in peers {
        set.add_channel([phone, peer], FRIEND_BALANCES_CENTS, rng);
    }
}
