//! The ledger's records in format version 1. See [`meshpay_protocol::migration`].

use std::sync::Arc;

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::Consent;
use meshpay_protocol::migration::Upgrade;
use meshpay_protocol::migration::v1::{
    Certificate, Condition, Lock, Opening, Outcome, Proof, SignedState,
};
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Amount, ChannelId, NodeKey, Signature, freeze, keep_encoding};

use crate::disputes::dispute;
use crate::records;
use crate::wire::{self, DepositId};

keep_encoding!(DepositId);

freeze! {
    struct Proposal => records::Proposal {
        recipient: NodeKey,
        opening: Opening,
        signature: Signature,
    } with |_| { refusal: None }
    pub struct Account => records::Account {
        balance: Amount,
        channels: Vec<ChannelId>,
        proposals: Vec<Proposal>,
    }
    struct Dispute {
        ends_at: Timestamp,
        submitted: [Option<SignedState>; 2],
        offered: [[Vec<Arc<Lock>>; 2]; 2],
    }
    enum Stage => records::Stage { Open, Disputed(dispute: Box<Dispute>), Closed(outcome: Outcome) }
    pub struct Channel => records::Channel { certificate: Certificate, stage: Stage }
    pub struct Filing => records::Filing { proof: Proof, time: Timestamp }
    pub struct Deposit => wire::Deposit { id: DepositId, account: NodeKey, amount: Amount }
    pub enum Record => records::Record {
        Header { key: NodeKey, time: Timestamp, supply: Amount },
        Account(key: NodeKey, account: Account),
        Channel(id: ChannelId, channel: Box<Channel>),
        Filing(condition: Condition, filing: Filing),
        Deposit(deposit: Deposit),
    }
}

impl Upgrade for Dispute {
    type Current = dispute::Dispute;

    fn upgrade(self) -> Self::Current {
        let to_adds = |locks: Vec<_>| Vec::from_iter(locks.into_iter().map(Operation::Add));
        dispute::Dispute {
            ends_at: Some(self.ends_at),
            consents: self.submitted.each_ref().map(|it| it.as_ref().map(|_| Consent::Withheld)),
            submitted: self.submitted.upgrade(),
            offered: self.offered.upgrade().map(|lists| lists.map(to_adds)),
        }
    }
}
