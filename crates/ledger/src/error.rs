//! Why the ledger rejects a request or one action.

use meshpay_base::Address;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::ledger::{Epoch, RefillRefusal};
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_protocol::state::ListError;
use meshpay_protocol::{Amount, ChannelId, NodeKey};
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_ACTION_COUNT, MAX_AGREEMENT_COUNT, MAX_NOTE_BYTES, MAX_PROPOSAL_COUNT, MAX_REQUEST_BYTES,
    UNENROLLED_OPENING_QUOTA,
};

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RequestError {
    /// The request does not decode.
    #[error("the request does not decode: {0}")]
    Malformed(String),
    /// The request is longer than [`MAX_REQUEST_BYTES`].
    #[error("the request is longer than {MAX_REQUEST_BYTES} bytes")]
    TooLarge,
    /// The request's signature does not verify.
    #[error("the request's signature is invalid")]
    InvalidSignature,
    /// A command is signed by a key other than the ledger's.
    #[error("the command is not signed with this ledger's key")]
    NotOperator,
    /// A deposit is zero or above [`Amount::MAX`].
    #[error("the amount {0} is outside 0.01 to {max}", max = Amount::MAX)]
    InvalidAmount(Amount),
    /// A deposit names an invalid key, or one whose address another account has.
    #[error("the account is not a valid public key, or another key has its address")]
    InvalidAccount,
    /// A deposit id was used before, with another account or amount.
    #[error("the id was already used with another account, amount or note")]
    DepositIdReused,
    /// The sum of all deposits would exceed `u64::MAX` cents.
    #[error("the sum of all deposits would overflow")]
    SupplyOverflow,
    /// A provisioning command has more than [`MAX_AGREEMENT_COUNT`] agreements.
    #[error("the command has more than {MAX_AGREEMENT_COUNT} agreements")]
    TooManyAgreements,
    /// One agreement of a provisioning command was rejected. Those before it took effect.
    #[error("agreement {index} was rejected: {cause}")]
    AgreementRejected { index: usize, cause: ActionError },
    /// One member of a roster was rejected. Those before it took effect.
    #[error("member {account} was rejected: {cause}")]
    InvalidMember { account: Address, cause: String },
    /// The server was started without test controls.
    #[error("this ledger was started without --test-controls")]
    TestControlsDisabled,
    /// The server is at its limit of buffered request bytes.
    #[error("the ledger is overloaded; retry later")]
    Overloaded,
    /// An adjustment or a statement names a key without an account.
    #[error("the ledger has no account for key {0}")]
    UnknownAccount(NodeKey),
    /// A withdrawal or a correction would take more than the account holds.
    #[error("the account holds {balance} outside its channels, less than {amount}")]
    InsufficientBalance { balance: Amount, amount: Amount },
    /// A note exceeds [`MAX_NOTE_BYTES`].
    #[error("the note has {0} bytes; the limit is {MAX_NOTE_BYTES}")]
    NoteTooLong(usize),
    /// The ledger has rejected the same command after the revision that this request presents.
    #[error(
        "the command was delivered twice, and its first delivery was rejected; run it again to see why"
    )]
    Repeated,
    /// The ledger has applied the same sync before, and no longer has the results of its actions.
    #[error("the request was delivered twice, and the answer to its first delivery did not arrive")]
    RepeatedSync,
    /// The replica has found no leader within [`LEADER_TIMEOUT`](crate::limits::LEADER_TIMEOUT).
    #[error(
        "too few of the ledger's replicas are running; retry later, or see `meshpay ledger status`"
    )]
    NoLeader,
    /// The request does not decrypt with the ledger's key.
    #[error("the request is encrypted for the key of another ledger")]
    OtherLedger,
    /// The command would pay out money or confirm a channel list during a recovery.
    #[error(
        "the ledger is recovering lost records, which may include withdrawals; see `meshpay ledger recovery status`"
    )]
    Recovering,
    /// The account's node has not returned its statements since the last loss of records.
    #[error(
        "account {0} has not synced since the ledger lost records, so its balance may be wrong; let its \
         wallet sync, or see `meshpay ledger recovery status`"
    )]
    UnheardAccount(Address),
    /// A statement about a channel of the account waits for the operator.
    #[error(
        "a statement about a channel of account {0} is undecided; see `meshpay ledger recovery status`"
    )]
    UndecidedStatement(Address),
    /// A step of a recovery was rejected.
    #[error(transparent)]
    Recovery(RecoveryError),
}

/// Why a step of a recovery had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RecoveryError {
    /// The step is for another recovery than the last.
    #[error("the ledger's last recovery is not {0}; check `meshpay ledger recovery status` again")]
    OtherEpoch(Epoch),
    /// The ledger has never recovered records.
    #[error("the ledger has lost no records; if it has, run `meshpay ledger recovery start` first")]
    NotStarted,
    /// The step needs a running recovery.
    #[error("the recovery has already finished in the other way")]
    Finished,
    /// The step needs a finished recovery.
    #[error("the recovery is still running; end it first")]
    NotFinished,
    /// This many accounts have not returned their statements.
    #[error("{0} accounts are unheard; let their wallets sync, or pass --without-unheard")]
    UnheardAccounts(usize),
    /// The status lists no such item.
    #[error("{0} is not held; see `meshpay ledger recovery status`")]
    UnknownItem(String),
    /// Another channel has the id of a statement's channel, another key the address of a party, or the
    /// supply would overflow.
    #[error(
        "channel {0} cannot exist beside the ledger's records; reject it, and correct the accounts"
    )]
    ImpossibleChannel(ChannelId),
    /// Assigned payouts differ from the channel's total, which is the value.
    #[error("the payouts must add up to the channel's deposits of {0}")]
    WrongTotal(Amount),
    /// A statement that may decide the held `lock` waits for the operator.
    #[error("lock {lock} is in the undecided statement {statement}; adopt or reject that first")]
    LockInUndecidedStatement { lock: Digest, statement: Digest },
    /// Neither the records nor a statement name an account.
    #[error(
        "the ledger has no account, and no wallet has returned a statement; let the wallets sync, or pass --without-unheard"
    )]
    NoAccounts,
    /// The ledger's time may be too early to tell which locks the lost records can have decided.
    #[error(
        "the ledger's time has not followed the system clock, whose steps exceed 14 days; correct the clock or, if it is right, restart the ledger with --accept-clock-jump"
    )]
    ClockJump,
}

/// Why an action had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ActionError {
    /// The sync has more than [`MAX_ACTION_COUNT`] actions. This one and all later ones failed.
    #[error("a request holds at most {MAX_ACTION_COUNT} actions; the rest were not applied")]
    TooManyActions,
    /// The requester never had a deposit or a channel.
    #[error("the ledger has no account for this key; ask its operator to fund one")]
    UnknownAccount,
    /// The opening has unordered or invalid keys, or its total is out of range.
    #[error("the opening needs two distinct valid keys and a total of 1 to {}", Amount::MAX)]
    InvalidOpening,
    /// The requester is neither party.
    #[error("the account is not a party of the channel")]
    NotParty,
    /// The signature of an opening or a state does not verify.
    #[error("the signature is invalid")]
    InvalidSignature,
    /// The pair has a channel that is open or disputed.
    #[error("the pair's channel {0} is not closed")]
    PairHasChannel(ChannelId),
    /// The generation does not follow that of the pair's last channel.
    #[error("the generation is {found}, expected {expected}")]
    WrongGeneration { found: u32, expected: u32 },
    /// Another opening has the same channel id.
    #[error("channel id {0} belongs to another opening; change a deposit by one cent")]
    ChannelIdCollision(ChannelId),
    /// Two keys have the same address.
    #[error("address {0} belongs to another key; create a new identity")]
    AddressTaken(Address),
    /// A party is at [`MAX_CHANNEL_COUNT`].
    #[error("account {0} already has {MAX_CHANNEL_COUNT} channels")]
    TooManyChannels(Address),
    /// The requester is at [`MAX_PROPOSAL_COUNT`].
    #[error(
        "the account has {MAX_PROPOSAL_COUNT} unanswered proposals; let their peers run `meshpay \
         channel sync`, or withdraw one with `meshpay channel close`"
    )]
    TooManyProposals,
    /// A party's deposit exceeds its balance.
    #[error("account {account} holds {balance}, less than its deposit of {deposit}")]
    InsufficientBalance { account: Address, balance: Amount, deposit: Amount },
    /// No channel has this id.
    #[error("channel {0} does not exist")]
    UnknownChannel(ChannelId),
    /// A state's total differs from the channel's, or it exceeds a limit.
    #[error("the state's total differs from the channel's, or it exceeds a limit on locks")]
    InvalidState,
    /// The list is invalid on its state.
    #[error("the list is invalid: {0}")]
    InvalidList(ListError),
    /// A secret or receipt does not match its condition.
    #[error("the secret or receipt does not match the condition")]
    InvalidProof,
    /// A release names a channel that is open or disputed.
    #[error("channel {0} is not closed")]
    ChannelNotClosed(ChannelId),
    /// A release names a lock that the requester did not receive in the deciding state.
    #[error("the deciding state has no lock {0} that this account received")]
    UnknownLock(u64),
    /// A release names a lock that was paid.
    #[error("lock {0} is already paid")]
    LockPaid(u64),
    /// A voucher, secret or receipt does not match its funding condition.
    #[error("the voucher, secret or receipt does not match the funding condition")]
    InvalidClaim,
    /// A withdrawal or refusal names a proposal that both parties have agreed to.
    #[error("channel {0} has opened meanwhile; close it instead")]
    AlreadyOpened(ChannelId),
    /// The sync's sequence does not exceed that of an earlier one, or it lacks the report for the last recovery.
    #[error(
        "the ledger has seen a later request of this wallet, or was restored since its last sync; repeat the command"
    )]
    OutdatedSync,
    /// The account has added as many filings today as its channels justify.
    #[error("the account has reached its quota of {0} filings a day")]
    FilingQuotaReached(u64),
    /// [`UNENROLLED_OPENING_QUOTA`] is reached.
    #[error(
        "the ledger opens {UNENROLLED_OPENING_QUOTA} channels a day between accounts that its operator \
         never funded; retry tomorrow, or ask the operator to fund one of the two"
    )]
    OpeningQuotaReached,
    /// The proposal that the requester accepts is no longer there.
    #[error("proposal {0} was withdrawn or changed")]
    UnknownProposal(ChannelId),
    /// A release or an end names a lock that lost records may have decided.
    #[error(
        "lock {0} is held until the ledger's operator decides it, since the ledger has lost records"
    )]
    LockHeld(u64),
    /// A statement about a channel of a party waits for the operator.
    #[error(
        "account {0} cannot open channels until the ledger's operator has decided a lost record"
    )]
    AccountBlocked(Address),
    /// The ledger does not certify a refill.
    #[error(transparent)]
    RefillRefused(RefillRefusal),
}
