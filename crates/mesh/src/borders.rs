//! The components that a phone knows beyond its three routes.
//!
//! A phone's [routes](crate::gradient) reach at most two foreign components, each within eight links.
//! Any other component that a neighbor offers is a *border*, which the phone passes only toward its home
//! kiosk. So a kiosk learns of every component whose phones touch its own.

use std::time::Duration;

use meshpay_base::Instant;

use crate::gradient::{Distrust, MAX_HOME_HOP_COUNT, Route, iter_border_candidates};
use crate::id::KioskId;
use crate::link::LinkTable;
use crate::wire::control::{MAX_BORDER_COUNT, Offer};

/// The links between two kiosks whose most distant phones hear each other.
pub(crate) const MAX_BORDER_HOP_COUNT: u8 = 2 * MAX_HOME_HOP_COUNT + 1;
/// How long a border must last before the phone that found it passes it on. Among walking phones,
/// most would end before the kiosks could use them.
const STABLE_TIME: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
struct Border {
    route: Route,
    /// From when on the uplink's neighbor is told of it.
    stable_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Borders {
    /// Sorted by component, of which each has one.
    entries: Vec<Border>,
    /// When the next entry becomes stable.
    deadline: Option<Instant>,
}

impl Borders {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn iter_routes(&self) -> impl Iterator<Item = Route> {
        self.entries.iter().map(|border| border.route)
    }

    /// Lists what the neighbor on the uplink is offered.
    pub fn list_offers(&self, now: Instant) -> Vec<Offer> {
        let stable = self.entries.iter().filter(|border| border.stable_at <= now);
        // A change of these fields concerns only the phones of that kiosk.
        stable
            .map(|border| Offer { kiosk_count: 0, is_busy: false, ..border.route.offer })
            .collect()
    }

    /// Selects one route to each component that `routes`, the home route first, do not reach.
    /// `offered` holds the routes in the neighbors' advertisements.
    pub fn select_routes(
        &mut self,
        now: Instant,
        links: &LinkTable,
        routes: &[Option<Route>],
        offered: &[Route],
        is_avoided: &impl Fn(KioskId) -> bool,
    ) {
        let is_border = |route: &Route| {
            routes[0].is_some_and(|home| home.link != route.link)
                && route.offer.hop_count <= MAX_BORDER_HOP_COUNT
                && route.distrust != Distrust::Avoided
                && routes.iter().flatten().all(|other| !other.offer.has_same_target(route.offer))
        };
        let found = offered.iter().map(|route| (*route, STABLE_TIME));
        let relayed = iter_border_candidates(now, links, is_avoided).map(|it| (it, Duration::ZERO));
        let candidates = found.chain(relayed).filter(|(route, _)| is_border(route));
        let mut entries = Vec::from_iter(candidates.map(|(route, delay)| {
            let previous = self.entries.iter().find(|border| {
                (border.route.offer.kiosk, border.route.link) == (route.offer.kiosk, route.link)
            });
            let stable_at = now + delay;
            Border {
                route,
                stable_at: previous.map_or(stable_at, |it| it.stable_at.min(stable_at)),
            }
        }));
        entries.sort_unstable_by_key(|Border { route, stable_at }| {
            (route.offer.component.0, route.distrust, *stable_at, route.offer.hop_count, route.link)
        });
        entries.dedup_by_key(|border| border.route.offer.component);
        entries.truncate(MAX_BORDER_COUNT);
        self.deadline = entries.iter().map(|border| border.stable_at).filter(|at| *at > now).min();
        self.entries = entries;
    }
}
