//! A restored node asks its neighbors for its channels, until the ledger has listed them (S9).

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::node::Node;

const INTERVAL: Duration = Duration::from_secs(1);
/// The queries to one neighbor per contact. A node without a channel does not answer.
const MAX_QUERY_COUNT: u8 = 4;

#[derive(Debug, Default)]
pub(crate) struct ChannelQueries {
    next_at: Instant,
    /// The queries to each current neighbor.
    query_counts: BTreeMap<Address, u8>,
}

impl Node {
    pub(crate) fn get_channel_query_deadline(&self) -> Option<Instant> {
        let is_needed = self.engine.is_restored() && self.mesh.iter_neighbors().next().is_some();
        is_needed.then_some(self.channel_queries.next_at)
    }

    pub(crate) fn send_channel_queries(&mut self, now: Instant) {
        if self.get_channel_query_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        let old_counts = std::mem::take(&mut self.channel_queries.query_counts);
        for (neighbor, _) in self.mesh.iter_neighbors() {
            let mut count = old_counts.get(&neighbor).copied().unwrap_or(0);
            if count < MAX_QUERY_COUNT && self.engine.get_peer_session(neighbor).is_none() {
                self.engine.query_channel(neighbor);
                count += 1;
            }
            self.channel_queries.query_counts.insert(neighbor, count);
        }
        self.channel_queries.next_at = now + INTERVAL;
    }
}
