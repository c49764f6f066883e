//! Who opened a channel with whom before the storm.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::layout::{Layout, Resident};
use super::options::{GeneratorOptions, Stream};
use crate::economy::ChannelSet;
use crate::{Channel, NodeId};

/// Kiosks have `kiosk_count ^ KIOSK_DEGREE_EXPONENT` channels with other kiosks on average, which
/// keeps two kiosks about three hops apart in a town of any size.
const KIOSK_DEGREE_EXPONENT: f64 = 0.3;
/// The share of the additional kiosk channels that end at a large vendor.
const VENDOR_CHANNEL_SHARE: f64 = 0.15;
/// One phone in this many has no kiosk channel.
const PHONES_PER_UNBANKED_PHONE: NodeId = 4;
/// A phone's kiosk is one of this many nearest to its home or workplace.
const NEARBY_KIOSK_COUNT: usize = 3;
const WORK_CHANNEL_SHARE: f64 = 0.5;
const FRIEND_CHANNEL_SHARE: f64 = 0.2;

const KIOSK_BALANCES_CENTS: [f64; 2] = [25_000.0, 25_000.0];
/// What the other kiosk and the large vendor put in.
const VENDOR_BALANCES_CENTS: [f64; 2] = [50_000.0, 25_000.0];
/// What the phone and the kiosk put in.
const CUSTOMER_BALANCES_CENTS: [f64; 2] = [6000.0, 6000.0];
const FRIEND_BALANCES_CENTS: [f64; 2] = [4000.0, 4000.0];

pub(super) fn generate_channels(options: &GeneratorOptions, layout: &Layout) -> Vec<Channel> {
    let rng = &mut options.create_rng(Stream::Channels);
    let mut set = ChannelSet::new(options.funding_scale);
    connect_kiosks(layout, &mut set, rng);
    for (phone, resident) in layout.get_phone_ids().zip(&layout.residents) {
        connect_phone(layout, phone, resident, &mut set, rng);
    }
    set.channels
}

/// Adds a spanning tree of neighbours, then trading partners anywhere in the town.
fn connect_kiosks(layout: &Layout, set: &mut ChannelSet, rng: &mut impl Rng) {
    let kiosk_count = layout.kiosks.len();
    let get_balances_cents = |peer: NodeId| {
        if (peer as usize) < layout.vendor_count {
            VENDOR_BALANCES_CENTS
        } else {
            KIOSK_BALANCES_CENTS
        }
    };
    for (kiosk, position) in layout.kiosks.iter().enumerate() {
        for peer in layout.find_nearest_kiosks(0..kiosk, *position, 1) {
            set.add_channel([kiosk as NodeId, peer], get_balances_cents(peer), rng);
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

fn connect_phone(
    layout: &Layout,
    phone: NodeId,
    resident: &Resident,
    set: &mut ChannelSet,
    rng: &mut impl Rng,
) {
    if has_kiosk_channel(phone) {
        let site_count = 1 + usize::from(rng.random_bool(WORK_CHANNEL_SHARE));
        for site in [resident.home, resident.workplace].into_iter().take(site_count) {
            let kiosks =
                layout.find_nearest_kiosks(0..layout.kiosks.len(), site, NEARBY_KIOSK_COUNT);
            if let Some(kiosk) = kiosks.choose(rng) {
                set.add_channel([phone, *kiosk], CUSTOMER_BALANCES_CENTS, rng);
            }
        }
        if rng.random_bool(FRIEND_CHANNEL_SHARE) {
            let friend = rng.random_range(layout.get_phone_ids());
            set.add_channel([phone, friend], FRIEND_BALANCES_CENTS, rng);
        }
        return;
    }
    let relative = resident.household.clone().find(|id| has_kiosk_channel(*id));
    let friends = std::iter::repeat_with(|| rng.random_range(layout.get_phone_ids()));
    let peers: Vec<_> =
        relative.into_iter().chain(friends.filter(|id| has_kiosk_channel(*id))).take(2).collect();
    for peer in peers {
        set.add_channel([phone, peer], FRIEND_BALANCES_CENTS, rng);
    }
}
