//! The operator's commands for a recovery, and its status.

use meshpay_base::Timestamp;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::ledger::Epoch;
use meshpay_protocol::{Amount, ChannelId, NodeKey};
use serde::{Deserialize, Serialize};

use super::Adjustment;

/// What the operator does about old or lost records. Except for `Enter`, the reply is the status afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryCommand {
    GetStatus,
    /// Starts the recovery `epoch` if the ledger's last one is `previous`, so that a replay starts none.
    Start {
        previous: Option<Epoch>,
        epoch: Epoch,
    },
    /// Enters an adjustment that lost records had confirmed. What the account lacks becomes its debt.
    Enter(Adjustment),
    /// Applies `step` if the ledger's last recovery is `epoch`.
    Apply {
        epoch: Epoch,
        step: RecoveryStep,
    },
}

/// One decision of the operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Adopts the consistent statements, and serves again. Without `skips_unheard`, every account must be heard.
    End { skips_unheard: bool },
    /// States that the records lack nothing, and serves again. It adopts no statement, and holds no lock.
    Dismiss,
    /// Adopts an undecided statement, also against the records.
    AdoptStatement(Digest),
    /// Discards an undecided statement. Its channel's ends take the ledger's listing.
    RejectStatement(Digest),
    /// Decides all hops of each [`HeldLock`] in `ids`.
    ResolveLocks { ids: Vec<Digest>, resolution: LockResolution },
    /// Closes the channel of a [`LostClose`], with `payouts` in the order of its parties.
    AssignPayouts { channel: ChannelId, payouts: [Amount; 2] },
    /// Counts an account as heard, although its node has returned no statement.
    SkipAccount(NodeKey),
}

/// How the operator decides a [`HeldLock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockResolution {
    /// Lifts the hold: a proof or claim pays each hop, and a release or the expiry refunds it.
    Resume,
    /// Pays each pending hop for as much as one hop has been paid, and refunds the rest.
    End,
}

/// The last recovery. While it runs, `debts`, `held_locks` and `lost_closes` are what its end would leave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryStatus {
    pub epoch: Epoch,
    pub is_recovering: bool,
    /// Any change from this time on may be lost. A missing revision can move it back.
    pub records_time: Timestamp,
    pub start_time: Timestamp,
    /// The start of the ledger's first recovery. It has adopted no statement before.
    pub first_start_time: Timestamp,
    /// The runs of the ledger that have confirmed changes which the records lack.
    pub lost_run_count: usize,
    /// The accounts that have not returned their statements. They cannot withdraw.
    pub unheard_accounts: Vec<NodeKey>,
    /// While it runs: the heard accounts whose channel list was lost or restored.
    pub incomplete_accounts: Vec<NodeKey>,
    /// While it runs: the heard accounts whose node last knew another balance than its end would leave.
    pub balance_mismatches: Vec<BalanceMismatch>,
    pub statements: Vec<UndecidedStatement>,
    pub debts: Vec<Debt>,
    pub held_locks: Vec<HeldLock>,
    pub lost_closes: Vec<LostClose>,
}

/// A hint that the operator's books lack an entry. It also appears if the node has missed a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceMismatch {
    pub account: NodeKey,
    pub reported: Amount,
    pub computed: Amount,
}

/// A statement that the records lacked. Its parties cannot withdraw or open channels until it is decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndecidedStatement {
    pub id: Digest,
    pub channel: ChannelId,
    pub reporter: NodeKey,
    /// Absent if the records include it by now.
    pub effect: Option<StatementEffect>,
    /// Whether a roster opened the channel, so that its deposits are new money.
    pub is_provisioned: bool,
    pub parties: [ChannelParty; 2],
}

/// What the adoption of a statement does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StatementEffect {
    /// It adds a channel, and pays its outcome if it has one.
    Opens,
    /// It closes a known channel, or decides pending locks of one.
    Pays,
    /// It raises a deposit of a known channel.
    Refills,
    /// The records or another statement show a different channel or outcome.
    Contradicts,
}

/// One end of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelParty {
    pub account: NodeKey,
    /// With its refills.
    pub deposit: Amount,
    /// By the statement, or in a [`LostClose`] by the states submitted so far.
    pub payout: Option<Amount>,
}

/// What an account has spent beyond its money. Every later credit repays it first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Debt {
    pub account: NodeKey,
    pub amount: Amount,
}

/// The locks of one payment or reservation on closed channels, of which lost records may have decided one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLock {
    pub id: Digest,
    /// Whether a proof is filed, or a claim above what every hop has paid.
    pub is_filed: bool,
    pub hops: Vec<Hop>,
}

/// One lock of a [`HeldLock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    pub channel: ChannelId,
    pub offerer: NodeKey,
    pub receiver: NodeKey,
    pub amount: Amount,
    /// What the receiver has been paid.
    pub paid: Amount,
    pub is_pending: bool,
}

/// A channel that lost records have closed, with an outcome of which no node has a statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostClose {
    pub channel: ChannelId,
    pub parties: [ChannelParty; 2],
}
