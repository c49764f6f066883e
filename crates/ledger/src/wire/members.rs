//! The operator's commands on the town's members.

use meshpay_base::Timestamp;
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::town::{Readiness, Role};
use meshpay_protocol::{Amount, NodeKey};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// What the rosters say of one wallet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Member {
    #[n(0)]
    pub key: NodeKey,
    /// Only a higher version replaces the record, so that a replayed command undoes no later one.
    #[n(1)]
    pub version: u64,
    #[n(2)]
    pub name: String,
    #[n(3)]
    pub role: Role,
    /// The expected net sales of one day. Zero if the roster has no estimate.
    #[n(4)]
    pub daily_takings: Amount,
    /// The channels that the ends open themselves.
    #[n(5)]
    pub openings: Vec<Opening>,
    /// The most that the net sales of the whole outage can add up to, since the buyers run out of money.
    /// It is zero only for a demoted vendor.
    #[n(6)]
    pub max_takings: Option<Amount>,
}

impl Member {
    /// The `version` of the records that `ledger setup` stores before its first credit.
    pub const PROVISIONAL_VERSION: u64 = 0;

    /// Whether no `ledger setup` has completed this record. The run that stored it may have lost the key.
    pub fn is_provisional(&self) -> bool {
        self.version == Self::PROVISIONAL_VERSION
    }

    /// Whether the record is only the remainder of an interrupted `ledger setup`.
    pub fn is_abandoned(&self, has_account: bool, has_report: bool) -> bool {
        self.is_provisional() && !has_account && !has_report
    }

    /// Whether the operator has turned this former vendor into a resident.
    pub fn is_demoted(&self) -> bool {
        self.max_takings == Some(Amount::ZERO)
    }
}

/// A member's last report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ReadinessReport {
    /// The ledger's time at that sync.
    #[n(0)]
    pub time: Timestamp,
    #[n(1)]
    pub readiness: Readiness,
    /// That of the last revision which the wallet had seen.
    #[n(2)]
    pub revision_number: u64,
}

/// A planned channel whose ends have never had a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingChannel {
    pub peer: NodeKey,
    /// Whether the member must act next. The end with the higher role waits for its peer's proposal.
    pub is_awaiting_member: bool,
    /// What the channel takes from the member's account.
    pub own_deposit: Amount,
}

/// An open channel that its ends have opened in place of a planned one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedChannel {
    pub peer: NodeKey,
    pub planned_deposit: Amount,
    /// The member's deposit, with its refills.
    pub own_deposit: Amount,
}

/// One line of the list of members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSummary {
    pub member: Member,
    /// The ends of each channel that is neither closed, disputed nor private, with their deposits and refills.
    pub open_channels: Vec<[Party; 2]>,
    /// Whether a private channel, or a channel with a vendor, is neither closed nor disputed.
    pub has_direct_channel: bool,
    pub pending_channels: Vec<PendingChannel>,
    pub replaced_channels: Vec<ReplacedChannel>,
    pub account_balance: Amount,
    pub last_report: Option<ReadinessReport>,
    /// Whether `last_report` shows that the wallet holds its present membership, with the town's directory.
    pub has_current_membership: bool,
}
