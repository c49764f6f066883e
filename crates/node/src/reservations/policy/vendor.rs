//! What a vendor knows of its customers, of the room in its channels, and of the kiosks in its reach.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, NodeKind, Timestamp};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, ChannelView, Engine, FundingPriority, NodeKey};
use minicbor::{Decode, Encode};

use super::advert::{Advert, HubOffer, MAX_HUB_OFFER_COUNT};
use super::funds::take_percent;
use super::history::PurchaseHistory;
use super::statistics::DecayingMean;
use crate::api::ReceivingRoom;

/// A node with fewer sales in about a day, and fewer customers' reservations, is no vendor.
pub(super) const MIN_CUSTOMER_COUNT: u32 = 10;
/// A sale counts as this many customers' reservations, which may be from before the outage.
const SALE_WEIGHT: f32 = 2.0;
/// The typical amounts that one customer is expected to reserve.
const RESERVATION_STEP_COUNT: u64 = 3;
/// A channel with less of what all can bring is neither a hub's nor room for reservations.
const MIN_CHANNEL_PERCENT: u64 = 5;
const MAX_MAJOR_CHANNEL_COUNT: usize = 8;
/// A hub's channel has room for this many typical sales.
const MIN_HUB_SALE_COUNT: u64 = 10;
/// The reach that is assumed before the first sale of an outage. It is low, because a reservation at the
/// vendor is slow to open where no hub is in reach, and quick to close elsewhere.
pub(super) const PRIOR_REACH: f32 = 0.25;
const REACH_HALF_LIFE: Duration = Duration::from_secs(6 * 3600);

/// One channel's side toward the vendor.
#[derive(Clone, Copy, Debug)]
pub(super) struct InboundChannel {
    pub peer: NodeKey,
    pub peer_kind: NodeKind,
    /// The peer's balance.
    pub balance: Amount,
    /// What the peer's funding locks hold, also those that this node relays.
    pub reserved: Amount,
}

impl InboundChannel {
    fn sum_funds(&self) -> Amount {
        self.balance.saturating_add(self.reserved)
    }

    /// Returns what further funding locks may hold, if all may hold `max_percent` of the funds.
    fn compute_room(&self, max_percent: u8) -> Amount {
        take_percent(self.sum_funds(), max_percent.min(100).into()).saturating_sub(self.reserved)
    }
}

/// What a vendor's channels can bring it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Inbound {
    /// The share of a channel that funding locks may hold.
    max_percent: u8,
    /// The channels with most of the funds, the highest balance first.
    pub(super) major_channels: Vec<InboundChannel>,
    /// What the peers' funding locks hold in all channels, and what further ones may hold.
    reserved: Amount,
    room: Amount,
    /// The reservations that pay this node.
    pub reservation_count: usize,
    /// Those among them whose funder has bought here, or has opened them by hand.
    customer_reservation_count: usize,
    /// The sum of their capacities.
    capacity: Amount,
}

impl Inbound {
    pub fn measure(engine: &Engine, max_percent: u8) -> Self {
        let channels =
            engine.iter_channels().filter(ChannelView::is_routable).map(|channel| InboundChannel {
                peer: channel.peer,
                peer_kind: channel.peer_kind,
                balance: channel.peer_balance,
                reserved: channel.funding.incoming_amount,
            });
        let mut inbound = Self::from_channels(channels.collect(), max_percent);
        for view in engine.iter_incoming_reservations().filter(|view| !view.is_routable) {
            inbound.reservation_count += 1;
            inbound.customer_reservation_count +=
                usize::from(view.id.get_tag().is_none_or(|tag| !tag.is_speculative));
            inbound.capacity = inbound.capacity.saturating_add(view.capacity);
        }
        inbound
    }

    pub(super) fn from_channels(mut channels: Vec<InboundChannel>, max_percent: u8) -> Self {
        let reserved = channels.iter().map(|channel| channel.reserved).sum();
        let room = channels.iter().map(|channel| channel.compute_room(max_percent)).sum();
        let total = channels.iter().map(InboundChannel::sum_funds).sum();
        let largest = channels.iter().map(InboundChannel::sum_funds).max().unwrap_or_default();
        let min_funds = take_percent(total, MIN_CHANNEL_PERCENT).min(largest);
        channels.retain(|channel| channel.sum_funds() >= min_funds);
        channels.sort_by_key(|channel| std::cmp::Reverse(channel.balance));
        channels.truncate(MAX_MAJOR_CHANNEL_COUNT);
        Self { max_percent, major_channels: channels, reserved, room, ..Self::default() }
    }

    /// About how many customers the node has. `None` if it is no vendor.
    pub fn count_customers(&self, time: Timestamp, history: &PurchaseHistory) -> Option<u32> {
        let count = (history.get_sales(time).0 as u32).max(self.customer_reservation_count as u32);
        (count >= MIN_CUSTOMER_COUNT).then_some(count)
    }

    /// The major channels whose peer could be a hub.
    pub(super) fn iter_kiosk_channels(&self) -> impl Iterator<Item = &InboundChannel> {
        self.major_channels.iter().filter(|channel| channel.peer_kind == NodeKind::Kiosk)
    }

    /// Describes the vendor at the address `vendor`.
    pub fn build_advert(
        &self,
        time: Timestamp,
        history: &PurchaseHistory,
        hub_reach: &HubReach,
        vendor: Contact,
    ) -> Advert {
        let (sale_count, typical_amount) = history.get_sales(time);
        let sale_cents = history.estimate_sale_amount().0;
        let has_room = |priority: &FundingPriority| {
            let max_percent = priority.scale_percent(self.max_percent);
            let mut rooms = self.major_channels.iter().map(|it| it.compute_room(max_percent));
            rooms.any(|room| room.0 / RESERVATION_STEP_COUNT >= sale_cents)
        };
        let funded =
            self.iter_kiosk_channels().filter(|it| it.balance.0 / MIN_HUB_SALE_COUNT >= sale_cents);
        let total_cents: u64 = self.iter_kiosk_channels().map(|channel| channel.balance.0).sum();
        let mut hubs = Vec::from_iter(funded.map(|channel| {
            // Among hubs with the same reach, customers then prefer the one with more room.
            let room_factor = 0.9 + 0.1 * channel.balance.0 as f32 / total_cents as f32;
            let reach = hub_reach.get_reach(time, channel.peer.to_address()) * room_factor;
            HubOffer { key: channel.peer, reach_percent: (100.0 * reach).round() as u8 }
        }));
        hubs.sort_by_key(|hub| std::cmp::Reverse(hub.reach_percent));
        hubs.truncate(MAX_HUB_OFFER_COUNT);
        Advert {
            vendor,
            typical_amount,
            customer_count: (self.customer_reservation_count as f32 + SALE_WEIGHT * sale_count)
                as u32,
            min_priority: FundingPriority::ALL.into_iter().find(has_room),
            hubs,
            is_reach_measured: !hub_reach.0.is_empty(),
        }
    }

    pub fn describe_room(&self, time: Timestamp, history: &PurchaseHistory) -> ReceivingRoom {
        let mean = self.capacity.0.checked_div(self.reservation_count as u64);
        let expected = history.estimate_sale_amount().0.saturating_mul(RESERVATION_STEP_COUNT);
        let typical_reservation = Amount(mean.unwrap_or(expected));
        let free_reservation_count = self.room.0 / typical_reservation.0.max(1);
        let customer_count = self.count_customers(time, history);
        let unreserved_count =
            u64::from(customer_count.unwrap_or(0)).saturating_sub(self.reservation_count as u64);
        ReceivingRoom {
            is_vendor: customer_count.is_some(),
            has_room: free_reservation_count >= unreserved_count.max(1),
            reservation_count: self.reservation_count,
            reserved: self.reserved,
            free: self.room,
            typical_reservation,
            free_reservation_count,
        }
    }
}

/// For each kiosk with a major channel, the share of this vendor's sales during which it was in live reach.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct HubReach(#[n(0)] BTreeMap<Address, DecayingMean>);

impl HubReach {
    /// Notes for each kiosk of `inbound` whether it `is_live` during a sale.
    pub fn record_sale(
        &mut self,
        time: Timestamp,
        inbound: &Inbound,
        is_live: impl Fn(Address) -> bool,
    ) {
        let means = inbound.iter_kiosk_channels().map(|channel| {
            let kiosk = channel.peer.to_address();
            let mut mean = self.0.get(&kiosk).copied().unwrap_or_default();
            mean.add_sample(time, REACH_HALF_LIFE, is_live(kiosk).into());
            (kiosk, mean)
        });
        self.0 = means.collect();
    }

    pub fn get_reach(&self, time: Timestamp, kiosk: Address) -> f32 {
        let mean = self.0.get(&kiosk).copied().unwrap_or_default();
        mean.get_mean(time, REACH_HALF_LIFE, PRIOR_REACH, 1.0)
    }

    /// Returns the highest reach of any kiosk.
    pub fn get_best_reach(&self, time: Timestamp) -> f32 {
        self.0.keys().map(|kiosk| self.get_reach(time, *kiosk)).fold(0.0, f32::max)
    }
}
