//! A phone's routes to the nearest kiosks.
//!
//! A phone keeps one route to its *home* kiosk, and one to the nearest kiosk of each of up to two
//! other components of the kiosk graph, which lets it bridge them. This is a distance vector with
//! poisoned reverse. To stop a count to infinity, a phone that loses a route refuses longer offers
//! of the same kiosk until its retraction has had time to spread.

use std::time::Duration;

use meshpay_base::{Instant, LinkId, Rate, TokenBucket};
use rand::RngExt;

use crate::borders::{Borders, MAX_BORDER_HOP_COUNT};
use crate::handshake::Authentication;
use crate::id::{KioskId, ShortId};
use crate::link::{LinkTable, Neighbor};
use crate::timer::find_earliest;
use crate::wire::control::{Advertisement, MAX_BORDER_COUNT, MAX_OFFER_COUNT, Offer};

pub(crate) const MAX_HOME_HOP_COUNT: u8 = 16;
const MAX_FOREIGN_HOP_COUNT: u8 = 8;
const MAX_HOLD_DOWN_COUNT: usize = 16;
/// The hold-down time, in round trips of a radio link.
const HOLD_DOWN_RTT_COUNT: u32 = 10;
const DEFAULT_HOLD_DOWN: Duration = Duration::from_millis(250);
/// A phone meets new kiosks at walking speed. An offer of one that it hears itself takes 8 tokens, and
/// each further link halves that.
const NEW_OFFER_RATE: Rate = Rate::per_second(1, 64);
/// The most tokens that a neighbor can owe, so that its offers count again soon after they have become
/// stable. It is the cost of one advertisement, so a neighbor gains nothing by exceeding it.
const MAX_OFFER_DEBT: u32 = 8 * MAX_OFFER_COUNT as u32;

/// Why a route is taken only if no other exists. A later variant is worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Distrust {
    None,
    /// The neighbor will soon sleep.
    Leaf,
    Uncertified,
    /// The neighbor or the kiosk has lost packets.
    Avoided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    /// What this phone advertises: `hop_count` includes `link`.
    pub offer: Offer,
    pub link: LinkId,
    pub distrust: Distrust,
}

#[derive(Debug, Default)]
pub(crate) struct Gradient {
    /// The home route first.
    routes: [Option<Route>; MAX_OFFER_COUNT],
    /// Recently withdrawn offers, and when each stops constraining the selection.
    hold_downs: Vec<(Offer, Instant)>,
    /// When an offer that is refused now becomes acceptable.
    deadline: Option<Instant>,
    pub borders: Borders,
}

impl Gradient {
    pub fn get_home(&self) -> Option<Route> {
        self.routes[0]
    }

    pub fn get_routes(&self) -> [Option<Route>; MAX_OFFER_COUNT] {
        self.routes
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([self.deadline, self.borders.get_next_deadline()])
    }

    /// The first link toward `kiosk`, if it is a neighbor or a selected route leads to it.
    pub fn find_link(&self, links: &LinkTable, kiosk: ShortId) -> Option<LinkId> {
        let mut neighbors = links.iter_radio_neighbors();
        let direct = neighbors.find(|neighbor| neighbor.kiosk.map(ShortId::from) == Some(kiosk));
        let mut routes = self.iter_routes().chain(self.borders.iter_routes());
        let mut route = || routes.find(|route| ShortId::from(route.offer.kiosk) == kiosk);
        direct.map(|neighbor| neighbor.link).or_else(|| Some(route()?.link))
    }

    /// What the neighbor on `link` is offered: every route that does not use that link.
    pub fn build_advertisement(&self, link: LinkId) -> Advertisement {
        self.iter_routes().filter(|route| route.link != link).map(|route| route.offer).collect()
    }

    /// Selects the routes from the neighbors' advertisements.
    pub fn select_routes(
        &mut self,
        now: Instant,
        links: &LinkTable,
        rng: &mut impl RngExt,
        is_avoided: impl Fn(KioskId) -> bool,
    ) {
        self.hold_downs.retain(|(_, until)| *until > now);
        let candidates = Vec::from_iter(iter_candidates(now, links, &is_avoided));
        let mut selected = [None::<Route>; MAX_OFFER_COUNT];
        for index in 0..MAX_OFFER_COUNT {
            let max_hop_count = if index == 0 { MAX_HOME_HOP_COUNT } else { MAX_FOREIGN_HOP_COUNT };
            let best = candidates
                .iter()
                .copied()
                .filter(|route| {
                    selected.iter().flatten().all(|it| !it.offer.has_same_target(route.offer))
                })
                .filter(|route| route.offer.hop_count <= max_hop_count && self.is_feasible(route))
                .min_by_key(|route| self.rank_route(route, index == 0));
            selected[index] = best;
            if best.is_none() {
                break;
            }
        }
        let hold_down =
            links.get_radio_rtt().map_or(DEFAULT_HOLD_DOWN, |rtt| rtt * HOLD_DOWN_RTT_COUNT);
        for old in std::mem::replace(&mut self.routes, selected).into_iter().flatten() {
            let kept = self.iter_routes().find(|route| {
                route.offer.kiosk == old.offer.kiosk && route.offer.hop_count <= old.offer.hop_count
            });
            let entry = match kept {
                None => (old.offer, now + hold_down),
                // Two neighbors with distrusted routes of one length switch to each other at once, and back.
                // So a phone that has switched back takes no longer route for a random time.
                Some(new)
                    if new.offer.hop_count < old.offer.hop_count && new.distrust > old.distrust =>
                {
                    let offer = Offer { hop_count: new.offer.hop_count - 1, ..new.offer };
                    (offer, now + hold_down.mul_f32(rng.random_range(0.0..2.0)))
                }
                Some(_) => continue,
            };
            if self.hold_downs.len() < MAX_HOLD_DOWN_COUNT {
                self.hold_downs.push(entry);
            }
        }
        let hold_down_end = self.hold_downs.iter().map(|(_, until)| *until).min();
        self.deadline = hold_down_end.filter(|_| candidates.iter().any(|it| !self.is_feasible(it)));
        self.borders.select_routes(now, links, &self.routes, &candidates, &is_avoided);
    }

    /// The home route first.
    pub fn iter_routes(&self) -> impl Iterator<Item = Route> {
        self.routes.iter().flatten().copied()
    }

    /// A neighbor that is no farther from the kiosk than this phone recently was does not route
    /// through this phone.
    fn is_feasible(&self, route: &Route) -> bool {
        let current = self.iter_routes().map(|route| route.offer);
        let mut recent = current.chain(self.hold_downs.iter().map(|(offer, _)| *offer));
        recent
            .all(|own| own.kiosk != route.offer.kiosk || route.offer.hop_count <= own.hop_count + 1)
    }

    /// The shortest trusted route wins. Ties keep the kiosk, then the link, so that routes change rarely.
    fn rank_route(&self, route: &Route, is_home: bool) -> (Distrust, u8, bool, bool, KioskId) {
        let mut current = self.iter_routes().take(if is_home { 1 } else { MAX_OFFER_COUNT });
        let same_kiosk = current.find(|current| current.offer.kiosk == route.offer.kiosk);
        let is_same_link = same_kiosk.is_some_and(|current| current.link == route.link);
        (
            route.distrust,
            route.offer.hop_count,
            same_kiosk.is_none(),
            !is_same_link,
            route.offer.kiosk,
        )
    }
}

/// Replaces the advertisement of `neighbor`, and charges its new offers to [`NEW_OFFER_RATE`].
pub(crate) fn replace_advertisement(now: Instant, neighbor: &mut Neighbor, new: Advertisement) {
    let old = std::mem::replace(&mut neighbor.advertisement, new);
    for offer in new.iter_offers() {
        let is_same = |it: Offer| {
            it.kiosk == offer.kiosk && it.hop_count <= offer.hop_count.saturating_add(1)
        };
        if neighbor.kiosk.is_none() && !old.iter_offers().any(is_same) {
            neighbor.offer_bucket.consume(now, NEW_OFFER_RATE, 16 >> offer.hop_count.min(5));
        }
    }
    limit_offer_debt(now, neighbor);
}

/// Replaces the borders that the phone on `link` has reported, and charges a token for each new one.
pub(crate) fn replace_borders(
    now: Instant,
    links: &mut LinkTable,
    link: LinkId,
    mut new: Vec<Offer>,
) {
    new.retain(|offer| (1..MAX_BORDER_HOP_COUNT).contains(&offer.hop_count));
    new.truncate(MAX_BORDER_COUNT);
    new.shrink_to_fit();
    let Some((neighbor, borders)) = links.get_borders_mut(link) else { return };
    let new_count = new.iter().filter(|it| borders.iter().all(|old| old.kiosk != it.kiosk)).count();
    neighbor.offer_bucket.consume(now, NEW_OFFER_RATE, new_count);
    limit_offer_debt(now, neighbor);
    *borders = new;
}

fn limit_offer_debt(now: Instant, neighbor: &mut Neighbor) {
    if get_damping_end(neighbor) > now + NEW_OFFER_RATE.token_interval * MAX_OFFER_DEBT {
        let token_count = NEW_OFFER_RATE.burst_token_count + MAX_OFFER_DEBT;
        neighbor.offer_bucket = TokenBucket::default();
        neighbor.offer_bucket.consume(now, NEW_OFFER_RATE, token_count as usize);
    }
}

/// Until when the offers of `neighbor` are ignored.
pub(crate) fn get_damping_end(neighbor: &Neighbor) -> Instant {
    neighbor.offer_bucket.get_ready_time(NEW_OFFER_RATE)
}

/// Every route that the neighbors offer. A kiosk can offer only itself, and a phone only others.
pub(crate) fn iter_candidates(
    now: Instant,
    links: &LinkTable,
    is_avoided: &impl Fn(KioskId) -> bool,
) -> impl Iterator<Item = Route> {
    links.iter_radio_neighbors().flat_map(move |neighbor| {
        let is_possible = move |offer: &Offer| match neighbor.kiosk {
            Some(kiosk) => offer.kiosk == kiosk,
            None => offer.hop_count > 0 && get_damping_end(neighbor) <= now,
        };
        let offers = neighbor.advertisement.iter_offers().filter(is_possible);
        offers.map(|offer| build_route(neighbor, offer, is_avoided))
    })
}

/// Every border that the neighboring phones have reported.
pub(crate) fn iter_border_candidates(
    now: Instant,
    links: &LinkTable,
    is_avoided: &impl Fn(KioskId) -> bool,
) -> impl Iterator<Item = Route> {
    let borders = links.iter_borders();
    borders
        .filter(move |(neighbor, _)| neighbor.kiosk.is_none() && get_damping_end(neighbor) <= now)
        .map(|(neighbor, offer)| build_route(neighbor, offer, is_avoided))
}

fn build_route(neighbor: &Neighbor, offer: Offer, is_avoided: &impl Fn(KioskId) -> bool) -> Route {
    let distrust = match neighbor.authentication {
        _ if is_avoided(neighbor.address.into()) || is_avoided(offer.kiosk) => Distrust::Avoided,
        Authentication::Uncertified => Distrust::Uncertified,
        _ if neighbor.is_leaf => Distrust::Leaf,
        _ => Distrust::None,
    };
    let offer = Offer { hop_count: offer.hop_count.saturating_add(1), ..offer };
    Route { offer, link: neighbor.link, distrust }
}
