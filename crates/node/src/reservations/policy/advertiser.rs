//! Decides when a node sends adverts and listings, and when it asks for an advert.

use std::time::Duration;

use meshpay_base::{Address, Instant, Timestamp};
use meshpay_protocol::{Admission, Engine, Identity};

use super::advert::{Advert, AdvertRelay, SignedAdvert};
use super::record::PolicyRecord;
use super::vendor::{Inbound, MIN_CUSTOMER_COUNT};
use crate::fifo_map::FifoMap;
use crate::peers::own_address::AddressBuilder;

/// A node that is cut off from most of the town, or is asked, advertises from this many sales on.
const MIN_SALE_COUNT: f32 = 3.0;
/// Customers reserve where purchases are late. Any other vendor advertises unasked only with this many
/// reservations per recent sale, and while its hubs have less than this reach.
const MIN_RESERVATIONS_PER_SALE: f32 = 0.1;
const MAX_UNASKED_REACH: f32 = 0.9;
/// The time between two adverts, or two requests, to one node.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1800);
/// An advert is accepted from a node that is no neighbor for this long after a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Measuring takes time in proportion to the channels and reservations, and signing is as slow.
const CACHE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Advertiser {
    identity: Identity,
    /// The share of a channel that funding locks may hold.
    max_channel_percent: u8,
    pub relay: AdvertRelay,
    sent_at: FifoMap<Address, Instant, 256>,
    requested_at: FifoMap<Address, Instant, 32>,
    /// The latest of each, with its expiry.
    inbound: Option<(Inbound, Instant)>,
    signed: Option<(SignedAdvert, Instant)>,
}

impl Advertiser {
    pub fn new(identity: Identity, max_channel_percent: u8) -> Self {
        Self {
            identity,
            max_channel_percent,
            relay: AdvertRelay::default(),
            sent_at: FifoMap::default(),
            requested_at: FifoMap::default(),
            inbound: None,
            signed: None,
        }
    }

    pub fn measure_inbound(&self, engine: &Engine) -> Inbound {
        Inbound::measure(engine, self.max_channel_percent)
    }

    fn get_recent_inbound(&mut self, engine: &Engine, now: Instant) -> &Inbound {
        self.inbound.take_if(|(_, expires_at)| *expires_at <= now);
        let measure = || (Inbound::measure(engine, self.max_channel_percent), now + CACHE_LIFETIME);
        &self.inbound.get_or_insert_with(measure).0
    }

    /// Returns this vendor's advert for the new radio `neighbor`, if that is likely to reserve here.
    pub fn offer_advert(
        &mut self,
        engine: &Engine,
        (now, time): (Instant, Timestamp),
        record: &PolicyRecord,
        own_address: &AddressBuilder,
        neighbor: Address,
    ) -> Option<SignedAdvert> {
        let sale_count = record.history.get_sales(time).0;
        if sale_count < MIN_SALE_COUNT
            || self.sent_at.get(&neighbor).is_some_and(|sent_at| now < *sent_at + REPEAT_INTERVAL)
        {
            return None;
        }
        let is_needed = own_address.peers.is_partitioned()
            || sale_count >= MIN_CUSTOMER_COUNT as f32
                && record.hub_reach.get_best_reach(time) < MAX_UNASKED_REACH
                && self.get_recent_inbound(engine, now).reservation_count as f32
                    >= MIN_RESERVATIONS_PER_SALE * sale_count;
        is_needed.then(|| {
            self.sent_at.insert(neighbor, now);
            self.get_signed_advert(engine, (now, time), record, own_address)
        })
    }

    /// Returns the advert for `requester`: a vendor's for anybody, and a bare address for a phone that
    /// this node has met repeatedly.
    pub fn answer_request(
        &mut self,
        engine: &Engine,
        (now, time): (Instant, Timestamp),
        record: &PolicyRecord,
        own_address: &AddressBuilder,
        requester: Address,
    ) -> Option<SignedAdvert> {
        if record.history.get_sales(time).0 >= MIN_SALE_COUNT
            || self.get_recent_inbound(engine, now).count_customers(time, &record.history).is_some()
        {
            return Some(self.get_signed_advert(engine, (now, time), record, own_address));
        }
        record.encounters.has_met_repeatedly(time, requester).then(|| {
            let advert = Advert {
                vendor: own_address.make_address(),
                typical_amount: None,
                customer_count: 0,
                min_priority: None,
                hubs: Vec::new(),
                is_reach_measured: false,
            };
            SignedAdvert::new(advert, &self.identity)
        })
    }

    /// Returns whether a request to `receiver` is due, and if so counts it as sent.
    pub fn admit_request(&mut self, now: Instant, receiver: Address) -> bool {
        let is_due = self.requested_at.get(&receiver).is_none_or(|at| now >= *at + REPEAT_INTERVAL);
        if is_due {
            self.requested_at.insert(receiver, now);
        }
        is_due
    }

    pub fn is_requested(&self, now: Instant, sender: Address) -> bool {
        self.requested_at.get(&sender).is_some_and(|at| now < *at + REQUEST_TIMEOUT)
    }

    fn get_signed_advert(
        &mut self,
        engine: &Engine,
        (now, time): (Instant, Timestamp),
        record: &PolicyRecord,
        own_address: &AddressBuilder,
    ) -> SignedAdvert {
        if let Some((signed, _)) = self.signed.as_ref().filter(|(_, expires_at)| now < *expires_at)
        {
            return signed.clone();
        }
        let (inbound, address) = (self.get_recent_inbound(engine, now), own_address.make_address());
        let advert = inbound.build_advert(time, &record.history, &record.hub_reach, address);
        let signed = SignedAdvert::new(advert, &self.identity);
        self.signed.insert((signed, now + CACHE_LIFETIME)).0.clone()
    }
}
