//! What a node owns, and what of it can be paid now.

use std::time::Duration;

use meshpay_base::{Address, NodeKind};
use meshpay_protocol::{Amount, NodeKey};

use super::ReservedFunds;

/// A node's money.
#[derive(Clone, Debug)]
pub struct Funds {
    /// The same money by the signed record that holds it, with each cent counted once.
    pub holdings: meshpay_protocol::Holdings,
    /// The node's balances in channels that are not closed, without open locks.
    pub balance: Amount,
    /// The part of `balance` that is in closing or disputed channels.
    pub closing: Amount,
    /// The part of `balance` that is in other channels that are private.
    pub private: Amount,
    /// The part of `balance` that is in the remaining channels whose peer is not in reach.
    pub out_of_reach: Amount,
    /// The part of the rest of `balance` that comes from refills which their channels withhold (D3b).
    pub withheld: Amount,
    /// The part of `private` and `out_of_reach` that is in channels that have not resumed.
    pub unconfirmed: Amount,
    /// The open locks that the node offered, those that are pending at the ledger too.
    pub locked: Amount,
    /// The node's own money in open locks: `locked` without its saved payments, and with the
    /// incoming locks that it has paid onward as a relay.
    pub unsettled: Amount,
    pub reserved: ReservedFunds,
    /// The part of `reserved.own` that the wallet takes back by itself when a payment needs it.
    pub releasable: Amount,
    /// The deposits of the node's own proposals. They are still in the account.
    pub proposed: Amount,
    /// The most that one payment can deliver over the channels in reach, after their peers' fees.
    pub max_sendable: Amount,
    /// The same, if the payment takes back `releasable` and uses the hub channels in reach.
    pub max_payable: Amount,
    /// The part of `max_payable` that those hub channels deliver.
    pub payable_through_hubs: Amount,
    /// The most that one payment can bring over the channels in reach.
    pub max_receivable: Amount,
    /// The most that one peer can add to that over its private channel, in reach or not.
    pub max_private_receivable: Amount,
    /// The peers' balances in all channels that are not closing, in reach or not.
    pub room: Amount,
    /// The peers of the channels that are not closed, and the payees of open reservations.
    pub peers: Vec<PeerFunds>,
    /// The channel peers that must answer since the boot before reservations through them pay (V3).
    pub voucher_waits: Vec<Address>,
    /// The channel peers that have served another process with this node's key since they served this one.
    pub duplicate_key_reporters: Vec<Address>,
}

impl Funds {
    /// Returns the part of `balance` that routes can spend.
    pub fn compute_available(&self) -> Amount {
        let unavailable = [self.closing, self.private, self.out_of_reach, self.withheld];
        self.balance.saturating_sub(unavailable.into_iter().sum())
    }
}

/// The money that depends on one other node.
#[derive(Clone, Copy, Debug)]
pub struct PeerFunds {
    pub key: NodeKey,
    /// Absent without a channel.
    pub kind: Option<NodeKind>,
    pub is_in_reach: bool,
    /// The time since this boot last heard of the peer, if it has.
    pub silence: Option<Duration>,
    /// This node's balance in the channel.
    pub balance: Amount,
    /// Whether that channel pays only the peer.
    pub is_private: bool,
    /// The most that one payment to the peer can take from that channel: `balance`, unless it is closing.
    pub direct_limit: Amount,
    /// The most that one payment to the peer can take from reservations.
    pub reserved: Amount,
    /// What this node's hub channels at the peer can send, with the fees.
    pub hub_balance: Amount,
    /// The part of [`Funds::releasable`] that is reserved at the peer.
    pub releasable: Amount,
    /// Whether the peer has restarted, and takes no voucher on any of those reservations yet (V3).
    pub is_suspended: bool,
}

impl PeerFunds {
    /// Returns the most that one payment to the peer can deliver now without routes. The peer takes no fee of it.
    pub fn compute_payable(&self) -> Amount {
        match (self.is_in_reach, self.is_suspended) {
            (false, _) => Amount::ZERO,
            (true, true) => self.direct_limit,
            (true, false) => self.direct_limit.max(self.reserved),
        }
    }
}
