//! The ledger's records in format version 1. See [`meshpay_protocol::migration`].

use std::sync::Arc;

use meshpay_base::Timestamp;
use meshpay_protocol::migration::Upgrade;
use meshpay_protocol::migration::v1::{
    Certificate, Condition, Lock, Opening, Outcome, Proof, SignedState,
};
use meshpay_protocol::migration::v4::Consent;
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Amount, ChannelId, NodeKey, Signature, freeze, keep_encoding};

use super::v4;
use crate::wire::DepositId;

keep_encoding!(DepositId);

freeze! {
    struct Proposal => v4::Proposal {
        recipient: NodeKey,
        opening: Opening,
        signature: Signature,
    } with |_| { refusal: None }
    pub struct Account => v4::Account {
        balance: Amount,
        channels: Vec<ChannelId>,
        proposals: Vec<Proposal>,
    }
    struct Dispute {
        ends_at: Timestamp,
        submitted: [Option<SignedState>; 2],
        offered: [[Vec<Arc<Lock>>; 2]; 2],
    }
    enum Stage => v4::Stage { Open, Disputed(dispute: Box<Dispute>), Closed(outcome: Outcome) }
    pub struct Channel => v4::Channel { certificate: Certificate, stage: Stage }
    pub struct Filing => v4::Filing { proof: Proof, time: Timestamp }
    pub struct Deposit => v4::Deposit { id: DepositId, account: NodeKey, amount: Amount }
    pub enum Record => v4::Record {
        Header { key: NodeKey, time: Timestamp, supply: Amount },
        Account(key: NodeKey, account: Account),
        Channel(id: ChannelId, channel: Box<Channel>),
        Filing(condition: Condition, filing: Filing),
        Deposit(deposit: Deposit),
    }
}

impl Upgrade for Dispute {
    type Current = v4::Dispute;

    fn upgrade(self) -> Self::Current {
        let to_adds = |locks: Vec<_>| Vec::from_iter(locks.into_iter().map(Operation::Add));
        v4::Dispute {
            ends_at: Some(self.ends_at),
            consents: self.submitted.each_ref().map(|it| it.as_ref().map(|_| Consent::Withheld)),
            submitted: self.submitted.upgrade(),
            offered: self.offered.upgrade().map(|lists| lists.map(to_adds)),
        }
    }
}
