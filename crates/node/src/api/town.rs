//! A wallet's part of the roster, and the town as a kiosk sees it.

use std::time::Duration;

use meshpay_protocol::state::Party;
use meshpay_protocol::town::{DirectoryEntry, Role};
use meshpay_protocol::{Amount, ChannelId, RelayCounts};
use serde::{Deserialize, Serialize};

/// A wallet's part of the roster.
#[derive(Clone, Debug)]
pub struct MembershipView {
    pub name: String,
    pub role: Role,
    /// At the last ledger sync.
    pub account_balance: Amount,
    pub channels: Vec<PlannedChannelView>,
    pub is_fill_level_shared: bool,
}

/// A channel that the roster plans.
#[derive(Clone, Debug)]
pub struct PlannedChannelView {
    pub id: ChannelId,
    pub own_deposit: Amount,
    pub peer: Party,
    pub is_private: bool,
    pub peer_name: Option<String>,
    pub peer_role: Role,
    pub state: PlannedChannelState,
}

/// What a planned channel waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlannedChannelState {
    /// The user's consent, and this end's proposal if `is_proposer`.
    Offered { is_proposer: bool },
    /// The peer's consent.
    Accepted,
    /// Nothing: the channel is open.
    Opened,
    /// Nothing: the pair has an open channel on other terms.
    Replaced,
    /// Nothing: the pair's channel is closing or closed.
    Closed,
}

/// What a kiosk or a vendor signs of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusRecord {
    /// The next four fields are those of a kiosk. A vendor leaves them empty.
    pub uptime_s: u64,
    pub relay_counts: RelayCounts,
    pub battery_percent: Option<u8>,
    pub is_charging: bool,
    /// The node's own share of its channels' unreserved money, rounded down. Absent unless its user shares it.
    pub fill_percent: Option<u8>,
}

/// The result of the last query to one member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum QueryState {
    /// No query to it has ended since the boot.
    #[default]
    Pending,
    Answered,
    /// Every attempt has timed out.
    Unanswered,
    /// The mesh's map has no path to this kiosk now.
    Unreachable,
    /// The map has no path to this kiosk, but may be incomplete because the node has just booted.
    Unknown,
}

/// One kiosk or vendor.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    pub entry: DirectoryEntry,
    pub state: QueryState,
    /// The newest record, and its age.
    pub record: Option<(StatusRecord, Duration)>,
}

/// The town's kiosks and vendors.
#[derive(Clone, Debug)]
pub struct TownStatus {
    pub members: Vec<MemberStatus>,
    /// The members whose query in the running round has not ended.
    pub remaining_query_count: usize,
}
