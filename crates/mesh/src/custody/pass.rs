//! What one pass over the custody store sends.

use std::collections::BTreeMap;

use meshpay_base::{Address, Instant, LinkId};

use super::StoredPacket;
use super::delays::Exit;
use crate::id::KioskId;
use crate::wire::packet::{CustodyTag, Packet};

/// The bytes that one pass hands to one link: about two thirds of a 250 kbit/s link.
const PASS_BYTES_PER_LINK: usize = 6000;

/// The transfers of one pass over the store.
#[derive(Default)]
pub(crate) struct Pass {
    /// Packets and the links that they are sent on. Those without a link are routed.
    pub transfers: Vec<(Option<LinkId>, Packet)>,
    byte_counts: Vec<(Option<LinkId>, usize)>,
    /// Whether a transfer was put off because its link was busy.
    pub is_incomplete: bool,
    /// By target kiosk.
    pub exits: BTreeMap<KioskId, Exit>,
}

impl Pass {
    /// Adds a copy of `entry` for `link`, unless the link has had its share of this pass.
    pub fn add_copy(
        &mut self,
        now: Instant,
        link: Option<LinkId>,
        entry: &StoredPacket,
    ) -> Option<&mut Packet> {
        let index =
            self.byte_counts.iter().position(|count| count.0 == link).unwrap_or_else(|| {
                self.byte_counts.push((link, 0));
                self.byte_counts.len() - 1
            });
        if self.byte_counts[index].1 >= PASS_BYTES_PER_LINK {
            self.is_incomplete = true;
            return None;
        }
        self.byte_counts[index].1 += entry.packet.get_size_bytes();
        self.transfers.push((link, entry.copy_packet(now)));
        self.transfers.last_mut().map(|transfer| &mut transfer.1)
    }

    /// Adds a copy of `entry` that the phone `carrier` takes into custody.
    pub fn add_carried_copy(
        &mut self,
        now: Instant,
        (carrier, link): (Address, LinkId),
        entry: &mut StoredPacket,
    ) -> Option<&mut CustodyTag> {
        let tag = self.add_copy(now, Some(link), entry)?.custody.as_mut()?;
        tag.carrier = Some(carrier);
        entry.recipients.push(carrier);
        Some(tag)
    }
}
