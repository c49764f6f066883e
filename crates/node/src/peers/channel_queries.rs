//! A node that may lack a channel asks its neighbors, until the ledger has listed the channels (S9).

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant};

use meshpay_protocol::Engine;

use super::PeerView;

const INTERVAL: Duration = Duration::from_secs(1);
/// The queries to one neighbor per contact. A node without a channel does not answer.
const MAX_QUERY_COUNT: u8 = 4;

#[derive(Debug, Default)]
pub(crate) struct ChannelQueries {
    next_at: Instant,
    /// The queries to each current neighbor.
    query_counts: BTreeMap<Address, u8>,
}

impl ChannelQueries {
    pub fn get_next_deadline(&self, engine: &Engine, peers: PeerView) -> Option<Instant> {
        let is_needed = engine.may_lack_channel() && peers.has_neighbor();
        is_needed.then_some(self.next_at)
    }

    pub fn send_due_queries(&mut self, engine: &mut Engine, peers: PeerView) {
        let now = peers.now;
        if self.get_next_deadline(engine, peers).is_none_or(|deadline| now < deadline) {
            return;
        }
        let old_counts = std::mem::take(&mut self.query_counts);
        for neighbor in peers.iter_neighbors() {
            let mut count = old_counts.get(&neighbor).copied().unwrap_or(0);
            if count < MAX_QUERY_COUNT && engine.get_peer_session(neighbor).is_none() {
                engine.query_channel(neighbor);
                count += 1;
            }
            self.query_counts.insert(neighbor, count);
        }
        self.next_at = now + INTERVAL;
    }
}
