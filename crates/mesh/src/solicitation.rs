//! Leases on the neighbors' advertisements.
//!
//! An idle phone advertises its routes only to a neighbor that has solicited them. A relayed lease expires
//! by itself, and earlier than its cause, so no group of phones can sustain its own leases.

use std::ops::Range;
use std::time::Duration;

use meshpay_base::Instant;

use crate::timer::is_due;
use crate::wire::control::SolicitScope;

/// The end of a lease that lasts until its holder replaces it.
pub(crate) const INDEFINITE: Instant = Instant(u64::MAX);
/// A relayed lease ends this much earlier than the lease that caused it.
const RELAY_DECREMENT: Duration = Duration::from_secs(1);
/// The phones in a row that relay a kiosk's solicitation. The last one meets the first phone of the other side.
const BRIDGE_RELAY_COUNT: u8 = 3;
/// Any other lease is as long as the demand has lasted, within this range, so a lasting demand renews rarely.
const LEASE_DURATION: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(1200);
/// A lease is renewed this long before its end, which leaves time for the relayed ones.
const RENEWAL_MARGIN: Duration = Duration::from_secs(5);

/// How long a node needs its neighbors' advertisements, or has asked for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lease {
    pub end: Instant,
    pub scope: SolicitScope,
}

impl Lease {
    /// What a kiosk that needs bridges asks of its phones.
    pub const FOR_BRIDGES: Self =
        Self { end: INDEFINITE, scope: SolicitScope::Bridges(BRIDGE_RELAY_COUNT) };

    pub fn from_seconds(now: Instant, lease_s: u16, scope: SolicitScope) -> Self {
        let end = now + Duration::from_secs(lease_s.into());
        Self { end: if lease_s == u16::MAX { INDEFINITE } else { end }, scope }
    }

    pub fn to_seconds(self, now: Instant) -> u16 {
        u16::try_from((self.end - now).as_secs()).unwrap_or(u16::MAX)
    }

    /// Whether a neighbor that was asked for `requested` must be sent this lease.
    pub fn replaces(self, now: Instant, requested: Self) -> bool {
        self.to_seconds(now) > 0 && requested.merge(self) != requested
            || requested.end == INDEFINITE && self.end != INDEFINITE
    }

    /// Returns the demand that this lease of a neighbor causes at a phone, if any.
    pub fn relay(self, now: Instant, has_route: bool) -> Option<Self> {
        let scope = match self.scope {
            SolicitScope::Bridges(count @ 1..) => {
                SolicitScope::Bridges(count.min(BRIDGE_RELAY_COUNT) - 1)
            }
            SolicitScope::Routeless | SolicitScope::Bridges(0) if !has_route => {
                SolicitScope::Routeless
            }
            _ => return None,
        };
        Some(Self { end: self.end - RELAY_DECREMENT, scope }).filter(|lease| lease.end > now)
    }

    /// Returns the least lease that covers both `self` and `other`.
    pub fn merge(self, other: Self) -> Self {
        Self { end: self.end.max(other.end), scope: self.scope.max(other.scope) }
    }
}

/// The lease that this node requests of all its neighbors.
#[derive(Debug, Default)]
pub(crate) struct Solicitation {
    /// The start of the current or the last period without a gap in the demand.
    started_at: Instant,
    demand: Lease,
    lease_end: Instant,
}

impl Solicitation {
    /// Records for how long this node needs its neighbors' advertisements.
    pub fn set_demand(&mut self, now: Instant, demand: Lease) {
        if self.demand.end <= now {
            self.started_at = now;
        }
        self.demand = demand;
        if demand.end == INDEFINITE {
            self.lease_end = INDEFINITE;
        } else if self.lease_end == INDEFINITE || is_due(self.get_next_deadline(), now) {
            let duration = (now - self.started_at).clamp(LEASE_DURATION.start, LEASE_DURATION.end);
            self.lease_end = demand.end.min(now + duration);
        }
    }

    /// Returns the lease to request, which is empty if there is no demand.
    pub fn get_lease(&self, now: Instant) -> Lease {
        if now < self.demand.end {
            Lease { end: self.lease_end, ..self.demand }
        } else {
            Lease::default()
        }
    }

    /// Returns since when the neighbors are solicited, if there is a demand.
    pub fn get_start(&self, now: Instant) -> Option<Instant> {
        (now < self.demand.end).then_some(self.started_at)
    }

    /// Returns when the lease must be renewed.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        (self.lease_end < self.demand.end).then(|| self.lease_end - RENEWAL_MARGIN)
    }
}
