//! Walkers, and the exchange of the delay vectors that give custody its direction.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use super::custody::PASS_DELAY;
use super::estimate::MAX_LIVE_CARRY_DELAY;
use super::{Kiosk, Mesh, Role};
use crate::id::KioskId;
use crate::timer::schedule_earliest;
use crate::wire::control::{Control, DelayVector, Registration};
use crate::wire::packet::Endpoint;
use crate::{Event, Priority};

/// A walker is predicted to pass a kiosk that is this much nearer to one of its destinations.
const PREDICTION_MARGIN_S: u16 = 60;
const MAX_WALKER_COUNT: usize = 32;
/// How long after its arrival a phone is still expected to walk on.
const WALKER_LIFETIME: Duration = Duration::from_secs(90);
/// How long a kiosk hands out its vector after a walker came from a kiosk that it could not reach.
const BORDER_TIME: Duration = Duration::from_secs(1800);
const RECOMPUTE_INTERVAL: Duration = Duration::from_secs(30);
/// The delay of a recomputation, and of the vectors that follow, when more kiosks become known.
const GROWTH_DELAY: Duration = Duration::from_secs(3);
/// The interval between vectors to an adjacent kiosk: this much per entry, and at least a minute.
const SEND_INTERVAL_PER_ENTRY: Duration = Duration::from_millis(300);
const MIN_SEND_INTERVAL: Duration = Duration::from_secs(60);
/// After this long, a kiosk's map shows all kiosks that it has a live path to.
const MAP_CONVERGENCE_TIME: Duration = Duration::from_secs(45);

/// A phone that has just arrived from another kiosk.
#[derive(Clone, Debug)]
pub(super) struct Walker {
    pub phone: Address,
    pub origin: KioskId,
    /// The neighbouring kiosks that its habits suggest it passes next.
    pub predicted_kiosks: Vec<KioskId>,
    arrived_at: Instant,
}

impl Kiosk {
    pub(super) fn count_known_kiosks(&self) -> usize {
        let heard_count = self.backbone.get_kiosk_count().max(self.delays.vector.len());
        heard_count.max(self.town_kiosk_count).max(2)
    }

    /// Returns whether `is_partitioned` changed.
    pub(super) fn update_partitioned(&mut self) -> bool {
        let is_partitioned = 2 * self.backbone.get_reachable_count() <= self.count_known_kiosks();
        if !is_partitioned {
            // Nobody updates the records while resolvers are in use.
            self.locations = Default::default();
        }
        std::mem::replace(&mut self.is_partitioned, is_partitioned) != is_partitioned
    }
}

impl Mesh {
    /// Tells a kiosk that its town has at least `kiosk_count` kiosks. It then recognizes a
    /// partition without waiting for walkers from the other parts.
    pub fn set_town_kiosk_count(&mut self, now: Instant, kiosk_count: usize) {
        let map_started_at = Instant(now.0.saturating_sub(MAP_CONVERGENCE_TIME.as_micros() as u64));
        if let Role::Kiosk(kiosk) = &mut self.role
            && kiosk.backbone.is_settled(map_started_at)
        {
            kiosk.town_kiosk_count = kiosk_count;
            self.links.has_changed |= kiosk.update_partitioned();
            self.propagate_changes(now);
        }
    }

    /// Counts a new visitor that walked here, and gives it the delay vector if custody is in use.
    pub(super) fn handle_visitor(&mut self, now: Instant, registration: &Registration) {
        self.gossip_visitor(now, registration);
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        let phone = registration.binding.phone;
        let journey = registration.former_kiosks[0].zip(registration.travel_s);
        kiosk
            .walkers
            .retain(|walker| walker.phone != phone && now - walker.arrived_at < WALKER_LIFETIME);
        if let Some((origin, travel_s)) = journey {
            if kiosk.backbone.get_distance(origin).is_none() {
                kiosk.border_until = now + BORDER_TIME;
            }
            if !kiosk.backbone.is_member(origin) {
                kiosk.delays.add_walker(now, origin, travel_s);
                kiosk.recompute_at.get_or_insert(now + GROWTH_DELAY);
            }
            if kiosk.walkers.len() < MAX_WALKER_COUNT {
                let destinations = registration.destinations.into_iter().flatten();
                let predicted_kiosks =
                    kiosk.delays.predict_next(origin, destinations, PREDICTION_MARGIN_S);
                kiosk.walkers.push(Walker { phone, origin, predicted_kiosks, arrived_at: now });
            }
        }
        let is_border = kiosk.is_partitioned || now < kiosk.border_until;
        if (is_border && journey.is_some())
            || registration.is_carrying
            || (kiosk.is_partitioned && registration.should_publish)
        {
            let foreign = journey
                .map(|journey| journey.0)
                .filter(|origin| !kiosk.backbone.is_member(*origin));
            let requested = foreign.filter(|origin| kiosk.delays.needs_vector(now, *origin));
            let control =
                Control::Delays { kiosk: self.id, vector: kiosk.delays.vector.clone(), requested };
            self.send_control(
                now,
                Endpoint::new(phone, Some(self.id)),
                Priority::Discovery,
                &control,
            );
        }
        self.schedule_pass(now + PASS_DELAY);
    }

    /// The recent arrivals that this kiosk still has a path to.
    pub(super) fn find_walkers(&self, now: Instant) -> Vec<(Walker, LinkId)> {
        let Role::Kiosk(kiosk) = &self.role else { return Vec::new() };
        let recent =
            kiosk.walkers.iter().filter(|walker| now - walker.arrived_at < WALKER_LIFETIME);
        recent
            .filter_map(|walker| Some((walker.clone(), self.find_host_link(now, walker.phone)?)))
            .collect()
    }

    /// Stores the vector of `owner`. A phone returns its previous vector if that is `requested`.
    pub(super) fn handle_delays(
        &mut self,
        now: Instant,
        owner: KioskId,
        vector: DelayVector,
        requested: Option<KioskId>,
    ) {
        match &mut self.role {
            Role::Phone(phone) => {
                // The phone may have walked to a channel peer faster than its messages travelled.
                let is_near = |vector: &DelayVector, peer: Address| {
                    let delay_s = vector.get_delay_s(peer.into());
                    delay_s
                        .is_some_and(|delay_s| u64::from(delay_s) <= MAX_LIVE_CARRY_DELAY.as_secs())
                };
                let approached = self.peers.iter_channel_peers().filter(|peer| {
                    is_near(&vector, *peer)
                        && phone.delays.as_ref().is_some_and(|old| !is_near(&old.1, *peer))
                });
                self.events.extend(approached.map(Event::Reachable));
                let previous = phone.delays.replace((owner, vector));
                if let Some((kiosk, vector)) =
                    previous.filter(|previous| Some(previous.0) == requested)
                {
                    let control = Control::Delays { kiosk, vector, requested: None };
                    self.send_control(now, owner.into(), Priority::Discovery, &control);
                }
            }
            Role::Kiosk(_) if owner == self.id => {}
            Role::Kiosk(kiosk) => {
                let has_news = kiosk.delays.set_vector(now, owner, vector);
                let at = now + if has_news { GROWTH_DELAY } else { RECOMPUTE_INTERVAL };
                schedule_earliest(&mut kiosk.recompute_at, at);
            }
        }
        self.schedule_pass(now + PASS_DELAY);
    }

    /// Recomputes a kiosk's vector, and sends it to the adjacent kiosks that are due for it.
    pub(super) fn recompute_delays(&mut self, now: Instant) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        let has_grown = kiosk.delays.recompute(now, kiosk.backbone.iter_member_distances());
        self.links.has_changed |= kiosk.update_partitioned();
        let has_foreign =
            kiosk.delays.vector.iter().any(|(other, _)| !kiosk.backbone.is_member(other));
        let has_neighbors = self.links.iter_radio_neighbors().next().is_some();
        kiosk.recompute_at = (has_foreign && has_neighbors).then_some(now + RECOMPUTE_INTERVAL);
        self.send_delays(now, has_grown);
        self.schedule_pass(now + PASS_DELAY);
    }

    pub(super) fn send_delays(&mut self, now: Instant, is_urgent: bool) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        let mut outgoing = Vec::new();
        let regular =
            (SEND_INTERVAL_PER_ENTRY * kiosk.delays.vector.len() as u32).max(MIN_SEND_INTERVAL);
        let interval = if is_urgent && kiosk.is_partitioned { GROWTH_DELAY } else { regular };
        for (adjacent, _) in kiosk.backbone.iter_adjacent() {
            if kiosk.delays.vector.len() > 0 && kiosk.delays.start_sending(now, adjacent, interval)
            {
                // The map already tells one member of a component about the others.
                let is_member = kiosk.backbone.is_member(adjacent);
                let entries = kiosk
                    .delays
                    .vector
                    .iter()
                    .filter(|entry| !is_member || !kiosk.backbone.is_member(entry.0));
                outgoing.push((adjacent, DelayVector::from(entries.collect::<Vec<_>>())));
            }
        }
        for (adjacent, vector) in outgoing {
            let control = Control::Delays { kiosk: self.id, vector, requested: None };
            self.send_control(now, adjacent.into(), Priority::Upkeep, &control);
        }
    }
}
