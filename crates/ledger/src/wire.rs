//! The requests and responses of the ledger process. One TCP connection carries one request, which
//! ends where the client shuts down its write half, and then one response.

use meshpay_base::{Timestamp, define_bytes};
use meshpay_protocol::ledger::{AccountView, Agreement, Certificate, Signable, Signed, Visit};
use meshpay_protocol::{Amount, NodeKey};
use serde::{Deserialize, Serialize};

use crate::error::RequestError;
use crate::rules::Audit;

/// The first byte of every request and response.
pub const WIRE_VERSION: u8 = 2;

define_bytes! {
    /// Names a deposit, so that a repeated one is credited once.
    DepositId, 16
}

/// New money for one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deposit {
    pub id: DepositId,
    pub account: NodeKey,
    pub amount: Amount,
}

/// A request to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// From an account holder.
    Visit(Signed<Visit>),
    /// From the operator, who signs with the ledger's key.
    Command(Signed<Command>),
}

/// What only the operator may do. Every command is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Credits an account.
    Deposit(Deposit),
    /// Funds both deposits of each agreement and opens its channel.
    Provision(Vec<Agreement>),
    /// Sums all money.
    Audit,
    /// A test control: the clock jumps to this time, unless it is already later, and runs on.
    AdvanceClock(Timestamp),
    /// A test control: while `false`, every visit fails. A restart resets it to `true`.
    SetReachable(bool),
    /// Asks whether the key has an account, or has visited since the ledger started.
    CheckKey(NodeKey),
}

impl Signable for Command {
    const DOMAIN: &'static str = "ledger-command";
}

/// The result of [`Command::Provision`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisioned {
    /// The ledger's time.
    pub time: Timestamp,
    /// One per agreement, in the same order.
    pub certificates: Vec<Certificate>,
}

/// The answer to a request that succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// To a visit.
    View(Box<Signed<AccountView>>),
    /// To a deposit: the account's balance.
    Balance(Amount),
    /// To a provisioning command.
    Provisioned(Provisioned),
    /// To an audit.
    Audit(Audit),
    /// To a test control: the ledger's time.
    Time(Timestamp),
    /// To a check of a key.
    IsKnown(bool),
}

/// The answer to a [`Request`].
pub type Response = Result<Reply, RequestError>;
