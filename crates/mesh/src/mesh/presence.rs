//! Which channel peers have left the mesh. No clock refunds a lock, so a node must learn that a peer
//! is absent before it signs one.
//!
//! A phone names its channel peers in each registration. Its home kiosk tells them when the phone
//! departs and when it registers again. Pings cover a lost notice, and a peer that never attached.
//!
//! A notice holds the phone's latest signed binding, which only the nodes on its way have seen.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use meshpay_base::{Address, Deadlines, Instant, Rate, TokenBucket};
use rand::RngExt;

use super::context::{Context, Effect};
use crate::expiring_map::ExpiringMap;
use crate::role::Role;
use crate::timer::{find_earliest, schedule_earliest};
use crate::wire::control::{Binding, hash_payload};

/// A phone that neither registers again nor leaves a forwarding pointer within this time has departed.
const DEPARTURE_DELAY: Duration = Duration::from_secs(2);
const MAX_PENDING_DEPARTURE_COUNT: usize = 4096;
/// The delay from a node's first attachment to its pings. Attached peers have announced themselves
/// by then.
const FIRST_PING_DELAY_MS: Range<u64> = 40_000..60_000;
/// Keeps the pings of a node with thousands of peers behind its resumes, which make most of them needless.
const FIRST_PING_DELAY_PER_PEER: Duration = Duration::from_millis(200);
/// The interval between pings to a peer that does not answer. It doubles from the start to the end.
const PING_INTERVAL: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(640);
/// The first interval if the peer's return will be reported, by its kiosk or by itself.
const DEPARTED_PING_INTERVAL: Duration = Duration::from_secs(40);
/// Beyond that, the interval grows by this factor, up to the limit, for a peer whose location this boot has
/// never learned. Such a ping visits both resolvers, and a phone announces itself when it wakes or boots.
const UNHEARD_PING_FACTOR: u32 = 8;
const MAX_UNHEARD_PING_INTERVAL: Duration = Duration::from_secs(2 * 3600);
/// The notices of one peer that are believed. One more revokes them.
const NOTICE_RATE: Rate = Rate { token_interval: Duration::from_secs(120), burst_token_count: 3 };
/// How long after it has sent a message a node believes a report that it found no route.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

/// A channel peer that must be heard before its pings stop.
#[derive(Clone, Copy, Debug)]
struct Suspect {
    is_absent: bool,
    ping_at: Instant,
    ping_interval: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Presence {
    suspects: BTreeMap<Address, Suspect>,
    /// No later than the earliest `ping_at` in `suspects`.
    ping_at: Option<Instant>,
    has_attached: bool,
    /// The visitors to which a kiosk has lost its path, and when each counts as departed.
    departures: Deadlines<Address>,
    notice_buckets: ExpiringMap<Address, TokenBucket, 8192>,
    /// When this node sent its recent messages, by destination and payload hash.
    sent_payloads: ExpiringMap<(Address, [u8; 4]), Instant, 4096>,
}

impl Presence {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([self.ping_at, self.departures.get_next()])
    }

    /// Records that `peer` is reachable. Returns whether it was absent.
    pub fn mark_present(&mut self, peer: Address) -> bool {
        self.suspects.remove(&peer).is_some_and(|suspect| suspect.is_absent)
    }

    pub fn record_sent_payload(&mut self, now: Instant, destination: Address, payload: &[u8]) {
        let key = (destination, hash_payload(payload));
        self.sent_payloads.insert(now, key, now, now + REPORT_TIMEOUT);
    }

    /// When this node sent that payload to `destination`, if that is recent and has no report yet.
    pub fn take_send_time(
        &mut self,
        now: Instant,
        destination: Address,
        payload_hash: [u8; 4],
    ) -> Option<Instant> {
        self.sent_payloads.remove(now, &(destination, payload_hash))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.suspects.len() * size_of::<(Address, Suspect)>()
    }

    fn insert_suspect(&mut self, peer: Address, suspect: Suspect) {
        schedule_earliest(&mut self.ping_at, suspect.ping_at);
        self.suspects.insert(peer, suspect);
    }

    /// Whether `peer` is a channel peer that is known to have left the live mesh.
    pub fn is_absent(&self, role: &Role, peer: Address) -> bool {
        self.suspects.get(&peer).is_some_and(|suspect| suspect.is_absent) && is_connected(role)
    }

    /// Whether this kiosk has just lost a path to `phone`, and has not yet reported a departure.
    pub fn is_departing(&self, phone: Address) -> bool {
        self.departures.get(phone).is_some()
    }

    /// Handles the loss of the path to `phone`, which has promised to register again after `max_silence`.
    pub fn schedule_departure(&mut self, now: Instant, phone: Address, max_silence: Duration) {
        if self.departures.len() < MAX_PENDING_DEPARTURE_COUNT {
            // The phone may notice the loss later than this kiosk.
            self.departures.set(phone, Some(now + max_silence * 9 / 8 + DEPARTURE_DELAY));
        }
    }

    /// Handles a report that a packet found no route to `peer`.
    pub fn suspect_peer(&mut self, context: &mut Context, peer: Address) {
        self.mark_absent(context, peer, PING_INTERVAL.start);
    }

    /// Handles a notice that the phone of the authentic `binding` has left its kiosk.
    pub fn handle_departure(&mut self, context: &mut Context, binding: Binding) {
        let peer = binding.get_phone();
        if !context.peers.is_phone(peer)
            || !context.peers.advance_sequence(context.now, peer, binding.sequence)
        {
            return;
        }
        if binding.is_leaf {
            self.suspects.remove(&peer);
            return context.peers.record_sleep(context.now, peer, binding.kiosk);
        }
        let mut bucket = self.notice_buckets.get(context.now, &peer).copied().unwrap_or_default();
        let is_believed = bucket.try_consume(context.now, NOTICE_RATE, 1);
        let expires_at = context.now + NOTICE_RATE.token_interval * 4;
        self.notice_buckets.insert(context.now, peer, bucket, expires_at);
        if is_believed {
            self.mark_absent(context, peer, DEPARTED_PING_INTERVAL);
        } else {
            self.mark_present(peer);
        }
    }

    fn mark_absent(&mut self, context: &mut Context, peer: Address, ping_interval: Duration) {
        if context.peers.is_phone(peer)
            && !context.peers.get(context.now, peer).is_leaf()
            && is_connected(context.role)
            && !self.is_absent(context.role, peer)
        {
            let suspect =
                Suspect { is_absent: true, ping_at: context.now + ping_interval, ping_interval };
            self.insert_suspect(peer, suspect);
        }
    }

    /// Schedules the pings of a node that has gained a route: after the first one to the peers that it
    /// has not heard, and otherwise to those whose return it may have missed.
    pub fn handle_attached(&mut self, context: &mut Context) {
        if self.has_attached {
            if matches!(context.role, Role::Phone(_)) && !self.suspects.is_empty() {
                let suspects = self.suspects.values_mut();
                suspects
                    .filter(|suspect| suspect.is_absent)
                    .for_each(|absent| absent.ping_at = context.now);
                self.ping_at = Some(context.now);
            }
            return;
        }
        self.has_attached = true;
        let phones =
            context.peers.iter_channel_peers().filter(|peer| context.peers.is_phone(*peer));
        for (peer, index) in phones.zip(0..) {
            let delay = Duration::from_millis(context.rng.random_range(FIRST_PING_DELAY_MS));
            let ping_at = context.now + delay + FIRST_PING_DELAY_PER_PEER * index;
            let suspect = Suspect { is_absent: false, ping_at, ping_interval: Duration::ZERO };
            self.insert_suspect(peer, suspect);
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(phone) = self.departures.pop_due(context.now) {
            context.effects.push(Effect::ReportDeparture(phone));
        }
        if self.ping_at.take_if(|at| *at <= context.now).is_some() {
            self.send_pings(context);
        }
    }

    fn send_pings(&mut self, context: &mut Context) {
        for (peer, mut suspect) in std::mem::take(&mut self.suspects) {
            if suspect.ping_at <= context.now {
                // A leaf announces itself when it wakes.
                if !is_connected(context.role)
                    || context.role.is_route_pending()
                    || context.peers.get(context.now, peer).is_leaf()
                {
                    continue;
                }
                // The first ping is unanswered. The peer will announce itself when it attaches.
                if !suspect.is_absent && !suspect.ping_interval.is_zero() {
                    (suspect.is_absent, suspect.ping_interval) = (true, DEPARTED_PING_INTERVAL);
                }
                let is_unheard =
                    context.peers.get(context.now, peer).get_age(context.now).is_none();
                suspect.ping_interval =
                    if is_unheard && suspect.ping_interval > DEPARTED_PING_INTERVAL {
                        (UNHEARD_PING_FACTOR * suspect.ping_interval).min(MAX_UNHEARD_PING_INTERVAL)
                    } else {
                        (2 * suspect.ping_interval).clamp(PING_INTERVAL.start, PING_INTERVAL.end)
                    };
                suspect.ping_at = context.now + suspect.ping_interval;
                context.effects.push(Effect::Ping(peer));
            }
            self.insert_suspect(peer, suspect);
        }
    }
}

/// Whether this node has a route to a kiosk. Otherwise silence proves nothing.
fn is_connected(role: &Role) -> bool {
    role.get_kiosk_hop_count().is_some()
}
