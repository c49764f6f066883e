//! Spreads the locations of phones among the kiosks of a partitioned town.

use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::custody::PASS_DELAY;
use super::{Mesh, Role};
use crate::id::KioskId;
use crate::wire::control::{Binding, Control, LocationRecord, Registration};
use crate::wire::packet::Packet;
use crate::{Event, Priority};

const GOSSIP_INTERVAL: Duration = Duration::from_secs(8);
/// About 1.5 KB, which crosses a short contact.
const MAX_BATCH_RECORD_COUNT: usize = 80;

impl Mesh {
    /// The kiosk at which, by the gossip, `phone` registered last.
    pub(super) fn find_gossiped_kiosk(&self, now: Instant, phone: Address) -> Option<KioskId> {
        self.find_gossiped_binding(now, phone).map(|binding| binding.kiosk)
    }

    pub(super) fn find_gossiped_binding(&self, now: Instant, phone: Address) -> Option<Binding> {
        match &self.role {
            Role::Kiosk(kiosk) if kiosk.is_partitioned => {
                kiosk.locations.get_record(now, phone).map(|record| record.binding)
            }
            _ => None,
        }
    }

    /// Whether `control` is worth carrying. A forwarding pointer is, where the cut is likely to
    /// heal: the kiosk's map then still shows most of the town, and resolvers will follow it.
    pub(super) fn is_control_carried(&self, control: &Control) -> bool {
        match (control, &self.role) {
            (Control::Locations(_), _) => true,
            (Control::Moved { .. }, Role::Kiosk(kiosk)) => {
                kiosk.is_partitioned
                    && 2 * kiosk.backbone.get_kiosk_count() > kiosk.count_known_kiosks()
            }
            _ => false,
        }
    }

    /// Gossips `registration`, and those from before the partition.
    pub(super) fn gossip_visitor(&mut self, now: Instant, registration: &Registration) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        let binding = registration.binding;
        if !kiosk.is_partitioned {
            // A cut-off part of the town learns that the phone has left it.
            let former = registration.former_kiosks[0];
            if let Some(former) =
                former.filter(|former| kiosk.backbone.get_distance(*former).is_none())
            {
                let control =
                    Control::Locations(vec![LocationRecord { binding, anchor: self.id, age_s: 0 }]);
                self.send_control(now, former.into(), Priority::Upkeep, &control);
            }
            return;
        }
        kiosk.gossip_at.get_or_insert(now + GOSSIP_INTERVAL);
        let visitors = kiosk.directory.visitors.iter_mut(now).filter(|(phone, visitor)| {
            **phone == binding.phone
                || (visitor.lost_at.is_none() && kiosk.locations.get_record(now, **phone).is_none())
        });
        let bindings: Vec<_> = visitors
            .map(|(&phone, visitor)| Binding { phone, version: visitor.version, ..binding })
            .collect();
        for binding in bindings {
            kiosk.locations.add_visitor(now, binding, |other| kiosk.delays.is_near(other));
        }
    }

    /// Merges the `records` that `packet` brought.
    pub(super) fn handle_locations(
        &mut self,
        now: Instant,
        packet: &Packet,
        records: Vec<LocationRecord>,
    ) {
        let (Role::Kiosk(kiosk), Some(sender)) = (&mut self.role, packet.source.kiosk) else {
            return;
        };
        let carried_s = packet.custody.map_or(0, |tag| tag.age_s);
        for mut record in records {
            record.age_s = record.age_s.saturating_add(carried_s);
            let has_arrived = kiosk
                .locations
                .merge_record(now, sender, record, |other| kiosk.delays.is_near(other));
            self.events.extend(has_arrived.then_some(Event::Reachable(record.binding.phone)));
        }
        kiosk.gossip_at.get_or_insert(now + GOSSIP_INTERVAL);
        self.schedule_pass(now + 4 * PASS_DELAY);
    }

    /// Sends each neighbour that is due the changes that it has not had.
    pub(super) fn send_locations(&mut self, now: Instant) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        let is_active = kiosk.is_partitioned && kiosk.locations.has_recent_changes(now);
        kiosk.gossip_at = is_active.then_some(now + GOSSIP_INTERVAL);
        if !is_active {
            return;
        }
        let mut batches = Vec::new();
        for (receiver, since) in kiosk.delays.start_gossip_round(now) {
            let is_near = kiosk.delays.is_near(receiver);
            let mut records = kiosk.locations.list_changes(now, since, receiver, is_near);
            // A kiosk across a gap hears of its own side sooner than this one could tell it.
            records.retain(|record| {
                is_near || !kiosk.delays.is_nearer(receiver, record.binding.kiosk)
            });
            batches.push((receiver, records));
        }
        for (receiver, records) in batches {
            for batch in records.chunks(MAX_BATCH_RECORD_COUNT) {
                let control = Control::Locations(batch.to_vec());
                self.send_control(now, receiver.into(), Priority::Upkeep, &control);
            }
        }
    }
}
