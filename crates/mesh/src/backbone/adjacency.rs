//! The kiosks that a kiosk reaches over one link, or over one bridge of phones.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Instant, LinkId, TokenBucket};

use super::map::MIN_BRIDGE_COST;
use crate::gradient::{Distrust, iter_border_candidates, iter_candidates};
use crate::hold::MAX_HOLD_TIME;
use crate::id::{KioskId, ShortId};
use crate::link::LinkTable;
use crate::wire::control::MAX_EDGE_COUNT;

/// The cost of one link between kiosks.
pub(crate) const LINK_COST: u8 = 2;
/// The cost of an adjacency that has lost packets. Other kiosks then route around it, and phones bridge it.
pub(super) const AVOIDED_COST: u8 = 40;
/// An outage of this length is probably one of the adjacent kiosk, and not of the link.
pub(super) const LONG_OUTAGE: Duration = Duration::from_secs(300);
/// An adjacency that is down keeps its flooding state for this long, so that a flapping link needs no new summary.
const REMEMBERED_OUTAGE: Duration = LONG_OUTAGE;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PendingRecord {
    pub is_urgent: bool,
    /// Whether the receiver may lack the kiosk's key or credential.
    pub needs_identity: bool,
    /// Whether the receiver's summary has shown that it lacks the record.
    pub is_requested: bool,
}

#[derive(Debug)]
pub(crate) struct Adjacency {
    pub kiosk: KioskId,
    /// The first link toward `kiosk`; absent while the adjacency is down.
    pub link: Option<LinkId>,
    pub cost: u8,
    /// When the adjacency last went down.
    down_since: Instant,
    /// Whether the adjacency has returned from an outage.
    has_returned: bool,
    /// The kiosks whose records the other end may lack.
    pub pending_records: BTreeMap<KioskId, PendingRecord>,
    /// Limits the summaries from the other end, each of which may ask for the whole map.
    pub summary_bucket: TokenBucket,
    /// Limits the flooded records of kiosks beyond the region.
    pub distant_bucket: TokenBucket,
    /// Until when the pending records are only such that `distant_bucket` has held back.
    pub throttled_until: Instant,
    /// When to send the other end a summary of the map.
    pub summary_at: Instant,
    /// Whether the other end has sent, since the last summary, the record of a kiosk whose key the map lacks.
    pub has_unknown_records: bool,
}

impl Adjacency {
    pub fn is_bridge(&self) -> bool {
        self.cost >= MIN_BRIDGE_COST
    }

    /// Whether this is a link that has returned from an outage, and so will probably do so again.
    pub fn is_intermittent(&self) -> bool {
        self.has_returned && !self.is_bridge()
    }

    /// When the adjacency will have been down for `outage`, unless it is up.
    pub fn get_withdrawal_time(&self, outage: Duration) -> Option<Instant> {
        self.link.is_none().then_some(self.down_since + outage)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Adjacencies {
    pub entries: Vec<Adjacency>,
}

impl Adjacencies {
    pub fn iter_live(&self) -> impl Iterator<Item = &Adjacency> {
        self.entries.iter().filter(|adjacency| adjacency.link.is_some())
    }

    pub fn iter_live_edges(&self) -> impl Iterator<Item = (KioskId, u8)> {
        self.iter_live().map(|adjacency| (adjacency.kiosk, adjacency.cost))
    }

    /// The edges for a record, sorted by id: the adjacencies that are up or `is_retained`.
    pub fn select_edges(&self, is_retained: impl Fn(&Adjacency) -> bool) -> Vec<(KioskId, u8)> {
        let entries =
            self.entries.iter().filter(|entry| entry.link.is_some() || is_retained(entry));
        let mut edges: Vec<_> = entries.map(|entry| (entry.kiosk, entry.cost)).collect();
        edges.sort_unstable();
        edges
    }

    /// When the adjacency with `kiosk`, which is down, has been so for [`LONG_OUTAGE`].
    pub fn get_long_outage_time(&self, kiosk: KioskId) -> Instant {
        let adjacency = self.entries.iter().find(|adjacency| adjacency.kiosk == kiosk);
        adjacency.and_then(|it| it.get_withdrawal_time(LONG_OUTAGE)).unwrap_or_default()
    }

    pub fn find_live(&self, kiosk: ShortId) -> Option<&Adjacency> {
        self.iter_live().find(|adjacency| ShortId::from(adjacency.kiosk) == kiosk)
    }

    /// The entry of `kiosk`. A new one is down, and is created only if there is space.
    pub fn get_or_insert(&mut self, now: Instant, kiosk: KioskId) -> Option<&mut Adjacency> {
        if let Some(index) = self.entries.iter().position(|adjacency| adjacency.kiosk == kiosk) {
            return self.entries.get_mut(index);
        }
        if self.entries.len() >= MAX_EDGE_COUNT {
            // Entries that are down must not keep a working link out.
            let index = self.entries.iter().position(|adjacency| adjacency.link.is_none())?;
            self.entries.swap_remove(index);
        }
        self.entries.push(Adjacency {
            kiosk,
            link: None,
            cost: u8::MAX,
            down_since: now,
            has_returned: false,
            pending_records: BTreeMap::new(),
            summary_bucket: TokenBucket::default(),
            distant_bucket: TokenBucket::default(),
            throttled_until: Instant(0),
            summary_at: now,
            has_unknown_records: false,
        });
        self.entries.last_mut()
    }

    /// Adds an adjacency that counts as down only from `awaited_until`, unless it has an entry.
    pub fn insert_awaited(&mut self, awaited_until: Instant, kiosk: KioskId, cost: u8) {
        if self.entries.iter().all(|adjacency| adjacency.kiosk != kiosk)
            && let Some(adjacency) = self.get_or_insert(awaited_until, kiosk)
        {
            (adjacency.cost, adjacency.summary_at) = (cost, Instant(0));
        }
    }

    /// Derives the adjacencies from the neighbors and their offers. A bridge counts only if
    /// `is_bridge_useful`. Returns whether an adjacency came, went or changed its link or cost.
    /// `was_reachable` tells whether any path led to a kiosk before this change.
    pub fn update(
        &mut self,
        now: Instant,
        links: &LinkTable,
        is_bridge_useful: impl Fn(KioskId) -> bool,
        is_avoided: impl Fn(KioskId) -> bool,
        was_reachable: impl Fn(KioskId) -> bool,
    ) -> bool {
        let direct = links
            .iter_radio_neighbors()
            .filter_map(|n| Some((n.kiosk?, Distrust::None, LINK_COST, n.link)));
        let bridges = iter_candidates(now, links, &is_avoided)
            .chain(iter_border_candidates(now, links, &is_avoided))
            .filter(|route| route.offer.hop_count > 1 && is_bridge_useful(route.offer.kiosk))
            .map(|route| {
                let cost = route.offer.hop_count.saturating_mul(LINK_COST).saturating_add(1);
                (route.offer.kiosk, route.distrust, cost, route.link)
            });
        let mut live: Vec<(KioskId, Distrust, u8, LinkId)> = direct.chain(bridges).collect();
        live.sort_unstable();
        live.dedup_by_key(|candidate| candidate.0);

        let mut has_changed = false;
        for adjacency in &mut self.entries {
            if live.binary_search_by_key(&adjacency.kiosk, |candidate| candidate.0).is_err()
                && adjacency.link.take().is_some()
            {
                adjacency.down_since = now;
                has_changed = true;
            }
        }
        self.entries
            .retain(|entry| entry.link.is_some() || now < entry.down_since + REMEMBERED_OUTAGE);
        for (kiosk, distrust, cost, link) in live {
            let cost = if distrust == Distrust::Avoided || is_avoided(kiosk) {
                AVOIDED_COST.max(cost)
            } else {
                cost
            };
            if let Some(adjacency) = self.get_or_insert(now, kiosk) {
                let has_returned =
                    adjacency.link.is_none() && now - adjacency.down_since >= MAX_HOLD_TIME / 2;
                adjacency.has_returned |= has_returned;
                // Records that were sent into the failing link wait only briefly for a route, and
                // across a cut no other adjacency has flooded them.
                if has_returned && !was_reachable(kiosk) {
                    adjacency.summary_at = now;
                }
                has_changed |= adjacency.link.replace(link) != Some(link) || adjacency.cost != cost;
                adjacency.cost = cost;
            }
        }
        has_changed
    }
}
