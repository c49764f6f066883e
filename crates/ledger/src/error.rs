//! Why the ledger rejects a request or one action.

use meshpay_base::{Address, Timestamp};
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
    /// The server was started without test controls.
    #[error("this ledger was started without --test-controls")]
    TestControlsDisabled,
    /// The server is at its limit of buffered request bytes.
    #[error("the ledger is overloaded; retry later")]
    Overloaded,
    /// The operator made the server unreachable.
    #[error("its operator has cut it off")]
    Unreachable,
    /// An adjustment or a statement names a key without an account.
    #[error("the ledger has no account for key {0}")]
    UnknownAccount(NodeKey),
    /// A withdrawal or a correction would take more than the account holds.
    #[error("the account holds {balance} outside its channels, less than {amount}")]
    InsufficientBalance { balance: Amount, amount: Amount },
    /// A note exceeds [`MAX_NOTE_BYTES`].
    #[error("the note has {0} bytes; the limit is {MAX_NOTE_BYTES}")]
    NoteTooLong(usize),
    /// The ledger has rejected the same command before, and must not apply it now.
    #[error("the request was delivered twice; its first delivery has decided it")]
    Repeated,
    /// The ledger has applied the same sync before, and no longer has the results of its actions.
    #[error("the visit was delivered twice, and the answer to its first delivery did not arrive")]
    RepeatedSync,
    /// The ledger runs on a copy of its directory. The value is the ledger's time.
    #[error(
        "the ledger runs on a copy of its directory, which may lack later withdrawals. If it is the \
         newest copy that exists, restart the ledger with --accept-restore {}, and then enter any missing \
         withdrawals before new ones",
        .0.0
    )]
    UnacceptedCopy(Timestamp),
    /// The replica has found no leader within [`LEADER_TIMEOUT`](crate::limits::LEADER_TIMEOUT).
    #[error(
        "too few of the ledger's replicas are running; retry later, or see `meshpay ledger status`"
    )]
    NoLeader,
    /// The request does not decrypt with the ledger's key.
    #[error("the request is encrypted for the key of another ledger")]
    OtherLedger,
}

/// Why an action had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ActionError {
    /// The sync has more than [`MAX_ACTION_COUNT`] actions. This one and all later ones failed.
    #[error("a visit holds at most {MAX_ACTION_COUNT} actions; the rest were not applied")]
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
    /// Forwarded actions are not the channel peer's, or are no part of a close.
    #[error("the forwarded actions are not the peer's part in the close of channel {0}")]
    InvalidForward(ChannelId),
    /// The sync's sequence does not exceed that of an earlier one, or its revision precedes a loss of records.
    #[error(
        "the ledger has seen a later request of this wallet, or was restored since its last visit; repeat the command"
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
}
