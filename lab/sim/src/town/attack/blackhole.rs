//! The fault `blackhole`: the device takes part in routing, and acknowledges and drops packets.

use meshpay_base::LinkId;
use meshpay_mesh::interception::{Control, Received};

use super::{Behavior, Device};

pub(super) struct Blackhole;

impl Behavior for Blackhole {
    fn filter_message(
        &mut self,
        device: &mut Device<'_>,
        _: LinkId,
        message: &mut Received,
    ) -> bool {
        let (Received::Packet(packet), own) = (message, device.knowledge.own.address) else {
            return true;
        };
        let destination = packet.destination;
        // The kiosk map must cross a bridge for routes to use it.
        destination.address.map_or(destination.kiosk == Some(own.into()), |address| address == own)
            || matches!(
                packet.get_control(),
                Some(Control::MapUpdate(_) | Control::MapSummary { .. } | Control::Vicinity(_))
            )
    }
}
