//! The requests and responses of the ledger process. One TCP connection carries one request, which
//! ends where the client shuts down its write half, and then one response.

pub mod members;
pub mod recovery;

use meshpay_base::{Timestamp, define_bytes};
use meshpay_protocol::codec::{Digest, decode, encode, encode_versioned, hash};
use meshpay_protocol::ledger::{
    AccountView, Agreement, Certificate, ChannelList, EncryptedReply, Revision, SealedAnswer,
    SealedRequest, Signable, Signed, SyncRequest,
};
use meshpay_protocol::{Amount, ChannelId, Credential, Identity, NodeKey};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use self::members::{Member, MemberSummary};
use self::recovery::{RecoveryCommand, RecoveryStatus};
use crate::error::RequestError;

/// The first byte of every request and response.
pub const WIRE_VERSION: u8 = 5;

define_bytes! {
    /// Names a deposit or an adjustment, so that a repeated one is applied once.
    DepositId, 16
}

define_bytes! {
    /// Binds a response to one transmission of a command.
    CommandNonce, 16
}

/// New money for one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Deposit {
    #[n(0)]
    pub id: DepositId,
    #[n(1)]
    pub account: NodeKey,
    #[n(2)]
    pub amount: Amount,
}

/// A withdrawal from one account, or a correction of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Adjustment {
    #[n(0)]
    pub id: DepositId,
    #[n(1)]
    pub account: NodeKey,
    #[n(2)]
    pub amount: Amount,
    #[n(3)]
    pub kind: AdjustmentKind,
    /// For the statement.
    #[n(4)]
    pub note: String,
}

/// What an [`Adjustment`] records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum AdjustmentKind {
    /// The holder was paid the amount outside the system.
    #[n(0)]
    Withdrawal,
    /// A correction that adds the amount.
    #[n(1)]
    Credit,
    /// A correction that removes the amount.
    #[n(2)]
    Debit,
}

/// Where all the money is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub time: Timestamp,
    /// The sum of all deposits.
    pub supply: Amount,
    pub in_accounts: Amount,
    /// In channels that are open or disputed.
    pub in_channels: Amount,
    /// In pending locks of closed channels.
    pub in_pending_locks: Amount,
    /// The sum of all withdrawals.
    pub withdrawn: Amount,
    /// The sum of the corrections that added money.
    pub credited: Amount,
    /// The sum of the corrections that removed money.
    pub debited: Amount,
    /// What accounts have spent beyond their money in lost records, and not repaid.
    pub debts: Amount,
}

impl Audit {
    /// Whether the money that is there and the money that left add up to the money that entered.
    pub fn is_balanced(&self) -> bool {
        let sum = |parts: &[Amount]| parts.iter().map(|part| u128::from(part.0)).sum::<u128>();
        sum(&[
            self.in_accounts,
            self.in_channels,
            self.in_pending_locks,
            self.withdrawn,
            self.debited,
        ]) == sum(&[self.supply, self.credited, self.debts])
    }
}

/// One line of the list of accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSummary {
    pub key: NodeKey,
    pub balance: Amount,
    /// The channels that are not closed.
    pub channel_count: usize,
    /// What the account put into those channels. Only their ends know the balances.
    pub channel_deposits: Amount,
}

/// One page of an account's entries, oldest first, and its current balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub balance: Amount,
    pub entries: Vec<Entry>,
}

/// One change of an account's balance.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Entry {
    #[n(0)]
    pub time: Timestamp,
    #[n(1)]
    pub change_cents: i128,
    /// After the change.
    #[n(2)]
    pub balance: Amount,
    #[n(3)]
    pub cause: Cause,
}

/// What an [`Entry`] records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Cause {
    /// New money.
    #[n(0)]
    Deposit(#[n(0)] DepositId),
    /// New money for the deposit of a channel that the operator opened.
    #[n(1)]
    Provision(#[n(0)] ChannelId),
    /// The account's deposit entered a channel.
    #[n(2)]
    Opening(#[n(0)] ChannelId),
    /// A closed channel paid out.
    #[n(3)]
    Payout(#[n(0)] ChannelId),
    /// An [`Adjustment`], with its note.
    #[n(4)]
    Adjustment(#[n(0)] DepositId, #[n(1)] AdjustmentKind, #[n(2)] String),
    /// The account's refill entered a channel.
    #[n(5)]
    Refill(#[n(0)] ChannelId),
}

/// A request to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// From an account holder.
    SyncRequest(Signed<SyncRequest>),
    /// From the operator, who signs with the ledger's key.
    Command(Signed<CommandRequest>),
    /// The bytes of one of the above, for the ledger's key. The sender is a key that is used once.
    Encrypted(EncryptedReply),
    /// From a gateway, for an account holder (U1).
    Sealed(SealedRequest),
}

impl Request {
    /// Hides the request and its signer from all but `ledger_key`. Returns `None` if that is not a valid key.
    pub fn encrypt(&self, ledger_key: &NodeKey) -> Option<Self> {
        let (sender, bytes) =
            (Identity::from_seed(&rand::random()), encode_versioned(WIRE_VERSION, self));
        EncryptedReply::encrypt(&sender, ledger_key, rand::random(), &bytes).map(Self::Encrypted)
    }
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
    /// Asks whether the key has an account, or has synced since the ledger started.
    CheckKey(NodeKey),
    /// Withdraws from an account, or corrects it.
    Adjust(Adjustment),
    /// Lists one page of the accounts with a key above this one.
    ListAccounts(Option<NodeKey>),
    /// Lists one page of an account's entries, from this index on.
    GetStatement(NodeKey, u64),
    /// Asks for the channel list of a new node with this key.
    GetChannelList(NodeKey),
    /// Shows or advances the recovery of lost records.
    Recovery(RecoveryCommand),
    /// Adds members of the town, or replaces them.
    SetMembers(Vec<Member>),
    /// Lists one page of the members with a key above this one.
    ListMembers(Option<NodeKey>),
    /// Returns what an account owes after a recovery, as a [`Reply::Balance`].
    GetDebt(NodeKey),
}

/// One transmission of a command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandRequest {
    pub command: Command,
    pub nonce: CommandNonce,
    /// The last [`CommandResponse::revision`] that the operator has kept. A ledger that lacks it recovers (X1).
    /// A command that was rejected after it stays rejected.
    pub revision: Option<Revision>,
}

impl Signable for CommandRequest {
    const DOMAIN: &'static str = "ledger-command";
}

impl CommandRequest {
    /// The value of [`CommandResponse::request_digest`].
    pub fn to_digest(&self) -> Digest {
        hash(Self::DOMAIN, self)
    }
}

/// The ledger's answer to one [`CommandRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandResponse {
    pub request_digest: Digest,
    /// A [`Response`]. It is encoded, so that the decoder does not recurse.
    pub encoded_response: Vec<u8>,
    /// The last change up to this response.
    pub revision: Option<Revision>,
}

impl Signable for CommandResponse {
    const DOMAIN: &'static str = "ledger-command-response";
}

/// The result of [`Command::Provision`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisioned {
    /// The ledger's time.
    pub time: Timestamp,
    /// One per agreement, in the same order.
    pub certificates: Vec<Certificate>,
    /// One per party of the agreements.
    pub credentials: Vec<(NodeKey, Credential)>,
}

/// The answer to a request that succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// To a sync.
    View(Box<Signed<AccountView>>),
    /// To a deposit or an adjustment: the account's balance.
    Balance(Amount),
    /// To a provisioning command.
    Provisioned(Provisioned),
    /// To an audit.
    Audit(Audit),
    /// To a test control or a change of members: the ledger's time.
    Time(Timestamp),
    /// To a check of a key.
    IsKnown(bool),
    /// One page of accounts.
    Accounts(Vec<AccountSummary>),
    /// One page of a statement.
    Statement(Statement),
    /// The channels, balance and credential of one key.
    ChannelList(Box<ChannelList>),
    /// Wraps the response to every command that the operator has signed, rejections included.
    Signed(Box<Signed<CommandResponse>>),
    /// Wraps every reply on the wire but [`Reply::Sealed`].
    Encrypted(EncryptedReply),
    /// The last recovery, if there was one.
    Recovery(Option<Box<RecoveryStatus>>),
    /// One page of members.
    Members(Vec<MemberSummary>),
    /// To a [`Request::Sealed`].
    Sealed(SealedAnswer),
}

impl Reply {
    /// Wraps the reply for `recipient`. Returns `None` if that is not a valid key.
    pub fn encrypt(&self, sender: &Identity, recipient: &NodeKey) -> Option<Self> {
        EncryptedReply::encrypt(sender, recipient, rand::random(), &encode(self))
            .map(Self::Encrypted)
    }

    /// The inverse of [`encrypt`](Self::encrypt). The caller verifies the signature inside.
    pub fn decrypt(&self, recipient: &Identity) -> Option<Self> {
        let Self::Encrypted(encrypted) = self else { return None };
        decode(&encrypted.decrypt(recipient)?).ok()
    }
}

/// The answer to a [`Request`].
pub type Response = Result<Reply, RequestError>;
