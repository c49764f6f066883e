//! A node that may lack a channel asks its neighbors, until the ledger has listed the channels (S9).

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::Engine;

use super::PeerView;
use super::request_table::{Backoff, RequestEvent, RequestTable};

const BACKOFF: Backoff = Backoff::create_constant(Duration::from_secs(1));
/// How long a neighbor is asked at each contact. A node without a channel does not answer.
const QUERY_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(crate) struct ChannelQueries {
    requests: RequestTable<Address, ()>,
    /// Whether the node may lack a channel, as of the last poll.
    is_needed: bool,
}

impl ChannelQueries {
    pub(super) fn new() -> Self {
        Self { requests: RequestTable::new(BACKOFF), is_needed: false }
    }

    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.requests.get_next_deadline()
    }

    /// Asks `neighbor`, whose link has come up, unless it is being asked.
    pub(super) fn add_neighbor(&mut self, now: Instant, neighbor: Address) {
        if self.is_needed && self.requests.get_request(neighbor).is_none() {
            self.requests.start_request(now, neighbor, (), now + QUERY_TIMEOUT);
        }
    }

    /// Returns a neighbor that is due a query. A session with `engine` is the response.
    pub(super) fn poll_receiver(&mut self, engine: &Engine, peers: PeerView) -> Option<Address> {
        if !std::mem::replace(&mut self.is_needed, engine.may_lack_channel()) && self.is_needed {
            peers.iter_neighbors().for_each(|neighbor| self.add_neighbor(peers.now, neighbor));
        }
        loop {
            let RequestEvent::Send { id: neighbor, .. } = self.requests.poll_event(peers.now)?
            else {
                continue;
            };
            if self.is_needed
                && engine.get_peer_session(neighbor).is_none()
                && peers.iter_neighbors().any(|it| it == neighbor)
            {
                return Some(neighbor);
            }
            self.requests.finish_request(neighbor);
        }
    }
}
