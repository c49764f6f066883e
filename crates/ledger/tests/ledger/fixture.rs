//! One ledger with two parties, and builders of their signed messages.

use std::sync::Arc;

use meshpay_base::{NodeKind, Timestamp};
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_ledger::{ActionError, Ledger};
use meshpay_protocol::ledger::{
    AccountView, Action, Consent, LedgerStatus, Outcome, Signed, Submission, SyncNonce, SyncRequest,
};
use meshpay_protocol::state::{
    ChannelState, Opening, Operation, OperationList, Party, Side, SignedState, hash_signed_state,
};
use meshpay_protocol::{
    Amount, ChannelId, Identity, Lock, PaymentId, Proof, Receipt, Secret, Terms,
};

pub const START: Timestamp = Timestamp(1_800_000_000);
/// The funding of each party.
pub const FUNDING: u64 = 1000;
/// The deposit of each party.
pub const DEPOSIT: u64 = 100;

pub fn create_identity(seed: u8) -> Identity {
    Identity::from_seed(&[seed; 32])
}

pub fn build_deposit(id: u8, account: &Identity, cents: u64) -> Deposit {
    Deposit { id: DepositId([id; 16]), account: account.key(), amount: Amount(cents) }
}

pub fn build_opening(parties: [&Identity; 2], deposits: [u64; 2], generation: u32) -> Opening {
    let [first, second] = [0, 1].map(|end| Party {
        key: parties[end].key(),
        kind: NodeKind::Phone,
        deposit: Amount(deposits[end]),
    });
    Opening::new(first, second, generation)
}

pub fn sign_opening(signer: &Identity, opening: &Opening) -> Action {
    Action::Open { opening: opening.clone(), signature: signer.sign(&opening.to_digest()) }
}

pub fn sign_sync_request(requester: &Identity, actions: Vec<Action>) -> Signed<SyncRequest> {
    Signed::sign(requester, SyncRequest::new(SyncNonce([7; 16]), actions))
}

/// A lock whose deadline is [`START`], and its proof.
pub fn build_lock(seed: u8, cents: u64) -> (Arc<Lock>, Proof) {
    let (payer, payee, secret) = (create_identity(200), create_identity(201), Secret([seed; 20]));
    let terms = Terms {
        payer: payer.key(),
        payee: payee.key(),
        payment_id: PaymentId([seed; 16]),
        invoice_id: None,
        hash: secret.to_hash(),
        amount: Amount(cents),
        deadline: START,
        blinding: None,
        refund_token: None,
    };
    // The stored records of format 1 hold this condition.
    let condition = meshpay_protocol::Condition {
        hash: terms.hash,
        terms_hash: terms.to_digest(),
        payee: terms.payee,
    };
    let route = meshpay_protocol::Route::Clear { hops: Vec::new(), reference: None };
    let lock =
        Lock { condition, amount: terms.amount, deadline: START, route, payload: Vec::new() };
    (Arc::new(lock), Proof { secret, receipt: Receipt::sign(&payee, terms).signature })
}

/// A forced close without consent.
pub fn build_submission(channel: ChannelId, evidence: SignedState) -> Action {
    Action::Submit { channel, submission: Box::new(Submission::new(evidence)) }
}

/// Sets the consent of the submission `action`.
pub fn give_consent(mut action: Action, consent: Consent) -> Action {
    if let Action::Submit { submission, .. } = &mut action {
        submission.consent = consent;
    }
    action
}

/// Adds the declaration of `locks` to the submission `action`.
pub fn declare_locks(mut action: Action, locks: [Vec<Arc<Lock>>; 2]) -> Action {
    if let Action::Submit { submission, .. } = &mut action {
        submission.offered = locks.map(|locks| locks.into_iter().map(Operation::Add).collect());
    }
    action
}

#[derive(Clone)]
pub struct Fixture {
    pub ledger: Ledger,
    pub now: Timestamp,
    /// Indexed by side.
    pub parties: [Identity; 2],
    pub opening: Opening,
}

impl Fixture {
    /// Both parties are funded, and have no channel.
    pub fn fund() -> Self {
        let mut parties = [create_identity(1), create_identity(2)];
        parties.sort_by_key(Identity::key);
        let mut ledger = Ledger::restore(create_identity(0), []);
        for (id, party) in (0..).zip(&parties) {
            ledger.deposit(build_deposit(id, party, FUNDING)).unwrap();
        }
        let opening = build_opening(parties.each_ref(), [DEPOSIT; 2], 0);
        Self { ledger, now: START, parties, opening }
    }

    /// The parties have opened a channel.
    pub fn open() -> Self {
        let mut fixture = Self::fund();
        fixture.open_generation(0);
        fixture
    }

    pub fn open_generation(&mut self, generation: u32) {
        self.opening.generation = generation;
        for side in Side::BOTH {
            self.apply(side, sign_opening(&self.parties[side], &self.opening));
        }
    }

    pub fn sync_as(&mut self, requester: &Identity, actions: Vec<Action>) -> AccountView {
        let view = self
            .ledger
            .handle_sync_request(self.now, &sign_sync_request(requester, actions))
            .unwrap();
        assert!(view.verify() && view.signer == self.ledger.key());
        assert!(self.ledger.audit().is_balanced());
        view.body
    }

    pub fn sync(&mut self, side: Side, actions: Vec<Action>) -> AccountView {
        self.sync_as(&self.parties[side].clone(), actions)
    }

    #[track_caller]
    pub fn apply(&mut self, side: Side, action: Action) {
        assert_eq!(self.sync(side, vec![action]).rejections, []);
    }

    /// Asserts that the ledger rejects `action` with `expected` and changes nothing.
    #[track_caller]
    pub fn assert_rejected(
        &mut self,
        requester: &Identity,
        action: Action,
        expected: &ActionError,
    ) {
        self.ledger.advance_time(self.now);
        let before = self.ledger.clone();
        let view = self.sync_as(requester, vec![action]);
        let messages: Vec<_> = view.rejections.into_iter().map(|each| each.message).collect();
        assert_eq!(messages, [expected.to_string()]);
        assert!(self.ledger == before, "a rejected action changed the ledger");
    }

    /// The state after each of `steps`, a list of side A and a list of side B per version.
    pub fn build_state(&self, steps: &[[&[Operation]; 2]]) -> ChannelState {
        let advance =
            |state: ChannelState, [a, b]: &[&[Operation]; 2]| state.advance(Side::A, a, b).unwrap();
        steps.iter().fold(ChannelState::new(&self.opening), advance)
    }

    /// The submission of `state` and `list`, signed by `signer`.
    pub fn sign_state(
        &self,
        signer: Side,
        state: &ChannelState,
        list: Option<OperationList>,
    ) -> Action {
        let digest =
            hash_signed_state(&self.opening.to_digest(), signer, &state.to_digest(), list.as_ref());
        let signature = Some(self.parties[signer].sign(&digest));
        let evidence = SignedState { state: state.clone(), list, signature };
        build_submission(self.opening.to_channel_id(), evidence)
    }

    #[track_caller]
    pub fn submit(&mut self, submitter: Side, state: &ChannelState, list: Option<OperationList>) {
        self.apply(submitter, self.sign_state(submitter.opposite(), state, list));
    }

    pub fn set_time(&mut self, now: Timestamp) {
        self.now = now;
        self.ledger.advance_time(now);
        assert!(self.ledger.audit().is_balanced());
    }

    pub fn get_status(&self) -> LedgerStatus {
        self.ledger.get_status(self.opening.to_channel_id()).unwrap()
    }

    #[track_caller]
    pub fn get_outcome(&self) -> Outcome {
        match self.get_status() {
            LedgerStatus::Closed(outcome) => outcome,
            status => panic!("expected a closed channel, found {status:?}"),
        }
    }

    pub fn get_balances(&self) -> [u64; 2] {
        self.parties.each_ref().map(|party| self.ledger.get_balance(&party.key()).0)
    }

    #[track_caller]
    pub fn assert_payouts(&self, expected: [u64; 2]) {
        assert_eq!(self.get_outcome().payouts, expected.map(Amount));
        assert_eq!(self.get_balances(), expected.map(|payout| FUNDING - DEPOSIT + payout));
    }
}
