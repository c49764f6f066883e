//! The channel and payment rules of meshpay, free of I/O. Comments cite the rules of
//! `docs/internals/protocol.md` by their ids.

mod amount;
mod blinding;
mod channel;
pub mod clock;
pub mod codec;
mod credential;
mod engine;
pub mod envelope;
mod failure;
pub mod funding;
mod keys;
pub mod ledger;
mod legacy;
pub mod limits;
mod lock;
pub mod message;
pub mod onion;
mod records;
mod refund;
mod reservation;
mod retry;
mod route;
pub mod state;
mod store;
mod terms;
pub mod text;
pub mod town;
mod view;

pub use amount::{Amount, FeePolicy};
pub use blinding::{Blinding, End, OneTimeKey};
pub use channel::UpdateError;
pub use credential::Credential;
pub use engine::holdings::Holdings;
pub use engine::paid_ids::{PaidIdPage, PaidRecord, PaidTerms};
pub use engine::{
    Admission, Context, Defect, Effect, Engine, EngineConfig, Experiments, FundingHop,
    FundingLimits, HistoryScope, HubChannelView, LockOffer, Outgoing, RequestError, SyncMode,
    SyncTicket, Topic, UnpaidWitness, ViewError,
};
pub use failure::Party;
pub use keys::{Identity, MAC_BYTES, NodeKey, SharedSecret, Signature};
pub use lock::{
    AttemptId, ChannelId, Hop, Lock, LockDetails, LockReference, LockSalt, ReleaseCause,
};
pub use message::Message;
pub use onion::RouteHop;
pub use records::{
    Activity, FailureReason, HistoryEntry, HistoryState, IdUse, InvoiceLinks, InvoiceRecord,
    InvoiceState, InvoiceStatus, Order, Path, Payment, PaymentPart, PaymentStatus,
};
pub use refund::RefundToken;
pub use reservation::{
    AutomaticTag, FundingPriority, ReservationId, ReservationKey, ReservationOrder,
    ReservationPhase, ReservationView,
};
pub use route::{ReleaseReason, Route, RoutedLock};
pub use store::{CopyMarkerId, Entry, MemoryStore, Store, StoreError, WriteBatch, migration};
pub use terms::{
    Condition, InvoiceId, PartLabel, PaymentId, Proof, Receipt, Secret, SecretHash, Terms,
    TermsBlinding, hash_receipt,
};
pub use view::{
    ChannelPhase, ChannelView, DepositView, FundingView, LockView, LockWait, ProposalView, Refusal,
    RelayCounts, SessionEpoch, VoucherQuote,
};
