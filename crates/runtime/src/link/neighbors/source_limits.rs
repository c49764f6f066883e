//! Keeps one source from using up what all share: the handshake rate, the set-ups and the links.
//!
//! A key costs nothing, so the shares are by address. They apply only near a limit, because many
//! honest nodes can be behind one IP address.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use meshpay_base::{Instant, NodeKind, Rate, TokenBucket};

use super::{Neighbor, NeighborKey, NeighborTable};
use crate::link::datagram::Sender;

/// Answers to beacons, hellos and datagrams of unknown links. Each may cost a signature.
const HANDSHAKE_RATE: Rate = Rate::per_second(500, 2000);
/// The share of one host or listed address.
const SOURCE_RATE: Rate = Rate::per_second(10, 20);
const IPV6_PREFIX_MASK: u128 = u128::MAX << 64;

/// `address` without what its host chooses freely: the port, and the interface id of a routed IPv6 address.
fn get_host_address(address: SocketAddr) -> SocketAddr {
    let ip = match address.ip().to_canonical() {
        IpAddr::V6(ip) if !ip.is_unicast_link_local() => {
            Ipv6Addr::from_bits(ip.to_bits() & IPV6_PREFIX_MASK).into()
        }
        ip => ip,
    };
    SocketAddr::new(ip, 0)
}

#[derive(Default)]
pub(super) struct HandshakeLimiter {
    total: TokenBucket,
    /// By host or listed address. Only an admitted datagram adds an entry.
    shares: HashMap<SocketAddr, TokenBucket>,
}

impl HandshakeLimiter {
    /// Whether a datagram from `source` may be answered. The second half of the burst is only for
    /// sources within their share, and so is all of it if `is_share_required`.
    pub fn admit_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        is_listed: bool,
        is_share_required: bool,
    ) -> bool {
        let address = if is_listed { source } else { get_host_address(source) };
        let mut share = self.shares.get(&address).copied().unwrap_or_default();
        if share.try_consume(now, SOURCE_RATE, 1) {
            let is_admitted = self.total.try_consume(now, HANDSHAKE_RATE, 1) || is_listed;
            self.shares.extend(is_admitted.then_some((address, share)));
            return is_admitted;
        }
        !is_share_required
            && self.total.count_tokens(now, HANDSHAKE_RATE) > HANDSHAKE_RATE.burst_token_count / 2
            && self.total.try_consume(now, HANDSHAKE_RATE, 1)
    }

    pub fn remove_unused_shares(&mut self, now: Instant) {
        self.shares
            .retain(|_, it| it.count_tokens(now, SOURCE_RATE) < SOURCE_RATE.burst_token_count);
    }

    pub fn is_idle(&self) -> bool {
        self.shares.is_empty()
    }
}

impl NeighborTable {
    /// The link that a new one to `sender` at `source` replaces at its limit of `max_count` links: one
    /// of the host, or else the socket, that has most, if it keeps at least as many as that of `source`
    /// gets. A listed address always gets one link, and never loses it. Certified neighbors are entitled
    /// to half of the links, since a host can have any number of addresses but not of credentials.
    pub(super) fn find_replaceable_link(
        &self,
        source: SocketAddr,
        sender: &Sender,
        max_count: usize,
    ) -> Option<NeighborKey> {
        let linked = Vec::from_iter(self.neighbors.iter().filter(|(_, it)| it.link.is_some()));
        let is_certified = |it: &Neighbor| it.link.as_ref().is_some_and(|link| link.is_certified);
        let certified_count = linked.iter().filter(|(_, it)| is_certified(it)).count();
        let is_protected = |it: &Neighbor| is_certified(it) && 2 * certified_count <= linked.len();
        let mut largest = None;
        for get_group in [get_host_address, std::convert::identity] {
            let mut counts = HashMap::<SocketAddr, usize>::new();
            linked
                .iter()
                .for_each(|(_, it)| *counts.entry(get_group(it.address)).or_default() += 1);
            let unlisted = linked.iter().filter(|(_, it)| it.listed_addresses.is_empty());
            let ranks = unlisted.map(|(key, it)| {
                let is_phone = it.sender.kind == NodeKind::Phone;
                (!is_protected(it), counts[&get_group(it.address)], is_phone, **key)
            });
            let (is_unprotected, count, _, key) = ranks.max()?;
            let own_count = counts.get(&get_group(source)).copied().unwrap_or(0);
            if is_unprotected && count > own_count + 1 && counts.len() < max_count {
                return Some(key);
            }
            largest.get_or_insert(key);
        }
        largest.filter(|key| {
            self.iter_silent_addresses().any(|listed| listed.address == source)
                || 2 * certified_count < linked.len()
                    && !is_certified(&self.neighbors[key])
                    && self.verify_credential(sender)
        })
    }
}
