//! The refills that clients ask for during the storm.

use std::collections::BTreeSet;

use meshpay_node::api::Request;
use meshpay_protocol::Amount;
use meshpay_scenario::NodeId;

use super::Town;
use super::tasks::Purpose;

/// A request to raise one end's deposit in a channel.
#[derive(Clone, Copy, Debug)]
pub struct RefillRequest {
    /// When the client asks. A node that is down then gets no request.
    pub time_us: u64,
    /// An index into the scenario's channels.
    pub channel_index: usize,
    /// The end that deposits.
    pub node: NodeId,
    /// The cumulative deposit, with that of the opening.
    pub deposit_cents: u64,
}

impl Town<'_> {
    pub(super) fn request_refill(&mut self, request: RefillRequest) {
        let id = self.openings[request.channel_index].to_channel_id();
        let deposit = Amount(request.deposit_cents);
        self.send_request(request.node, Request::RefillChannel { id, deposit }, Purpose::Ignored);
    }

    /// Lets the ledger decide the queued refills now, so that no retry changes a channel after the drain.
    pub(super) fn sync_queued_refills(&mut self) {
        for node in BTreeSet::from_iter(self.disruptions.refills.iter().map(|it| it.node)) {
            self.send_request(node, Request::SyncLedger, Purpose::Ignored);
        }
    }
}
