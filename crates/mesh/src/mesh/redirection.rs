//! Redirects the packets in custody whose destination has moved.

use std::time::Duration;

use meshpay_base::Instant;

use super::{Mesh, Role};
use crate::custody::StoredPacket;
use crate::wire::packet::CustodyTag;

/// A retained packet is sent again when its destination has come this much nearer.
const MIN_APPROACH_S: u16 = 150;
/// How long a border kiosk waits for a phone that it has lost.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(15);

impl Mesh {
    /// Points a packet for a phone at the newest location that this kiosk has heard of.
    pub(super) fn follow_destination(&self, now: Instant, entry: &mut StoredPacket) {
        let (Role::Kiosk(kiosk), Some(phone)) = (&self.role, entry.packet.destination.get_phone())
        else {
            return;
        };
        let Some(binding) = self.find_gossiped_binding(now, phone) else { return };
        let is_newer = entry.tag.location_version.is_none_or(|old| binding.version.replaces(old));
        if !is_newer && !entry.is_released {
            // A phone that a border kiosk has lost is probably crossing the gap.
            if binding.kiosk == self.id
                && entry.packet.destination.kiosk == Some(self.id)
                && entry.retained_delay_s.is_none()
                && now - entry.stored_at >= ABSENCE_TIMEOUT
                && let Some(next) = kiosk.delays.find_busiest_gap()
            {
                entry.packet.destination.kiosk = Some(next);
                entry.restart(now);
            }
            return;
        }
        entry.tag.location_version = Some(binding.version);
        let old_target = entry.packet.destination.kiosk.replace(binding.kiosk);
        if old_target == Some(binding.kiosk) {
            return;
        }
        entry.tag.delay_s = CustodyTag::NO_DELAY;
        entry.is_released |= kiosk.backbone.get_distance(binding.kiosk).is_some();
        let delay_s = kiosk.delays.vector.get_delay_s(binding.kiosk);
        let approach_s =
            entry.retained_delay_s.zip(delay_s).map(|(old_s, new_s)| old_s.saturating_sub(new_s));
        if approach_s > Some(MIN_APPROACH_S) {
            entry.restart(now);
        }
    }
}
