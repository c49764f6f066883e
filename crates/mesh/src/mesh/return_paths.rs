//! Packets that name an alias as their source, and the paths on which their replies return.
//!
//! Each node remembers from which link an alias came. So a report or a reply reaches the source, and no
//! header names it.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use crate::expiring_map::ExpiringMap;
use crate::link::LinkTable;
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

    /// The peer to which this node has written under `alias`.
    pub fn get_peer(&self, now: Instant, alias: Address) -> Option<Address> {
        self.own_aliases.get(now, &alias).copied()
    }

    /// The usable link from which `alias` came.
    pub fn find_link(&self, now: Instant, links: &LinkTable, alias: Address) -> Option<LinkId> {
        let link = self.paths.get(now, &alias)?.0;
        links.iter_neighbors().any(|neighbor| neighbor.link == link).then_some(link)
    }
}
