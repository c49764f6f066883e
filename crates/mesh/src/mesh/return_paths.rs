//! Packets that name an alias as their source, and the paths on which their replies return.
//!
//! Each node remembers from which link an alias came. So a report or a reply reaches the source, and no
//! header names it.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use super::Mesh;
use crate::Event;
use crate::expiring_map::ExpiringMap;
use crate::wire::control::Control;
use crate::wire::packet::Packet;

/// Exceeds the time for which a packet, and then its source, wait for a lost phone.
const PATH_LIFETIME: Duration = Duration::from_secs(20);
/// Within this time only a shorter path replaces one, so a packet that passes twice leaves no loop.
const PATH_HOLD_TIME: Duration = Duration::from_secs(2);
const MAX_PATH_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct ReturnPaths {
    /// The ingress link of each alias, with the packet's hop count and time.
    paths: ExpiringMap<Address, (LinkId, u8, Instant), MAX_PATH_COUNT>,
    /// The destination of each alias of this node.
    own_aliases: ExpiringMap<Address, Address, MAX_PATH_COUNT>,
}

impl ReturnPaths {
    pub fn add_own_alias(&mut self, now: Instant, alias: Address, destination: Address) {
        self.own_aliases.insert(now, alias, destination, now + PATH_LIFETIME);
    }

    pub fn find_own_alias(&mut self, now: Instant, destination: Address) -> Option<Address> {
        self.own_aliases
            .iter_mut(now)
            .find(|(_, other)| **other == destination)
            .map(|(alias, _)| *alias)
    }

    /// Notes that `packet` has arrived on `link`.
    pub fn record_packet(&mut self, now: Instant, link: LinkId, packet: &Packet) {
        let Some(alias) = packet.source.get_alias() else { return };
        let hop_count = packet.progress.hop_count;
        let known = self.paths.get(now, &alias);
        if known.is_none_or(|&(_, count, time)| hop_count <= count || now - time > PATH_HOLD_TIME) {
            self.paths.insert(now, alias, (link, hop_count, now), now + PATH_LIFETIME);
        }
    }
}

impl Mesh {
    /// Delivers or forwards `packet`, whose destination is `alias`. It never waits for a route.
    pub(super) fn route_to_alias(
        &mut self,
        now: Instant,
        ingress: Option<LinkId>,
        alias: Address,
        packet: Packet,
    ) {
        if let Some(&peer) = self.return_paths.own_aliases.get(now, &alias) {
            return self.deliver_to_alias(now, peer, packet);
        }
        let link = self.return_paths.paths.get(now, &alias).map(|path| path.0).filter(|link| {
            Some(*link) != ingress
                && packet.progress.hop_count < u8::MAX
                && self.links.iter_neighbors().any(|neighbor| neighbor.link == *link)
        });
        match link {
            Some(link) => self.enqueue_packet(now, link, ingress, packet),
            None => self.statistics.no_route_drop_count += 1,
        }
    }

    /// Takes a packet for the alias under which this node has written to `peer`. Any other packet than
    /// a reply from `peer` or a report of it could draw an answer that names this node.
    fn deliver_to_alias(&mut self, now: Instant, peer: Address, packet: Packet) {
        match packet.get_control() {
            Some(Control::Unreachable { destination, .. }) if destination == peer => {
                self.handle_control(now, &packet)
            }
            Some(Control::Located(binding)) if binding.get_phone() == peer => {
                self.handle_control(now, &packet)
            }
            _ if !packet.is_control && packet.source.address == Some(peer) => {
                self.events.push_back(Event::Replied { source: peer, payload: packet.payload })
            }
            _ => {}
        }
    }
}
