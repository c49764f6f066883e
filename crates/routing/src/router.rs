//! The router's interface. This version pays channel peers only.

use std::collections::{BTreeMap, VecDeque};

use meshpay_base::{Address, Instant};

use crate::{ChannelInfo, FailureCause, GiveUpReason, Output, Radio, RouterConfig, SearchId};

/// Finds channel paths and decides when to try them.
pub struct Router {
    channels: BTreeMap<Address, ChannelInfo>,
    outputs: VecDeque<Output>,
}

impl Router {
    /// Creates a router that knows no channel.
    pub fn new(_config: RouterConfig, _seed: [u8; 32], _now: Instant) -> Self {
        Self { channels: BTreeMap::new(), outputs: VecDeque::new() }
    }

    /// Adds or updates one of this node's channels. Call it after every change of a balance.
    pub fn update_channel(&mut self, _now: Instant, channel: ChannelInfo) {
        self.channels.insert(channel.peer, channel);
    }

    /// Forgets the channel with `peer`.
    pub fn remove_channel(&mut self, _now: Instant, peer: Address) {
        self.channels.remove(&peer);
    }

    /// Notes that `peer` has lost its routing state, or has resumed for the first time.
    pub fn handle_peer_restarted(&mut self, _now: Instant, _peer: Address) {}

    /// Handles the payload of another router's [`Output::Send`]. A malformed one is ignored.
    pub fn handle_message(
        &mut self,
        _now: Instant,
        _source: Address,
        _payload: &[u8],
        _radio: &dyn Radio,
    ) {
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, _now: Instant, _radio: &dyn Radio) {}

    /// The time of the next call of [`Self::handle_timeout`].
    pub fn get_next_deadline(&self) -> Option<Instant> {
        None
    }

    /// Takes the next action.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Encodes this node's ways in, in at most `max_byte_count` bytes. `amount_cents` is `None`
    /// for a static address.
    pub fn get_hints(
        &self,
        _now: Instant,
        _max_byte_count: usize,
        _amount_cents: Option<u64>,
    ) -> Vec<u8> {
        Vec::new()
    }

    /// Starts the attempts of one payment. `hints` comes from the payee's [`Self::get_hints`].
    #[expect(clippy::too_many_arguments, reason = "the arguments are independent")]
    pub fn start_search(
        &mut self,
        _now: Instant,
        search: SearchId,
        payee: Address,
        _hints: &[u8],
        _amount_cents: u64,
        _deadline: Instant,
        _radio: &dyn Radio,
    ) {
        self.outputs.push_back(if self.channels.contains_key(&payee) {
            Output::Attempt { search, route: vec![payee] }
        } else {
            Output::GiveUp { search, reason: GiveUpReason::NoRoute }
        });
    }

    /// Handles the end of an attempt. The lock did not get to `route[failed_hop_index]`: 0 means
    /// that this node could not use its own channel. For [`FailureCause::PayeeRefused`] the index
    /// is ignored.
    pub fn handle_attempt_failed(
        &mut self,
        _now: Instant,
        search: SearchId,
        _route: &[Address],
        _failed_hop_index: usize,
        _cause: FailureCause,
        _radio: &dyn Radio,
    ) {
        self.outputs.push_back(Output::GiveUp { search, reason: GiveUpReason::NoRoute });
    }

    /// Ends a search, with the route that the payee accepted, if any.
    pub fn finish_search(&mut self, _now: Instant, _search: SearchId, _route: Option<&[Address]>) {}

    /// The number of other nodes' channels that this router holds.
    pub fn get_known_channel_count(&self) -> usize {
        0
    }

    /// The size of the routing state in memory.
    pub fn get_state_size_bytes(&self) -> usize {
        self.channels.len() * size_of::<ChannelInfo>()
    }
}
