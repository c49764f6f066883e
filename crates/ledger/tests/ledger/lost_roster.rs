//! A roster's lost channel, and the proposals and reports that a recovery meets.

use meshpay_ledger::provision::build_channel_credits;
use meshpay_ledger::wire::Deposit;
use meshpay_ledger::wire::recovery::RecoveryStep;
use meshpay_ledger::{Ledger, Record};
use meshpay_protocol::ledger::{
    Agreement, Certificate, ChannelStatement, Signed, SyncNonce, SyncRequest,
};
use meshpay_protocol::state::Side::{self, A, B};
use meshpay_protocol::{Amount, Defect, Experiments};

use crate::fixture::*;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The repeat of the roster credits the deposit of one side.
    Credit(Side),
    ReturnStatement,
    End,
    Restart,
}

#[derive(Clone)]
struct LostRoster {
    fixture: Fixture,
    statement: ChannelStatement,
    records: Vec<Record>,
    experiments: Experiments,
    /// What the repeated roster gives each side.
    credit_cents: u64,
}

impl LostRoster {
    fn new(is_provisioned: bool, credit_cents: u64, experiments: Experiments) -> Self {
        let mut fixture = Fixture::fund();
        let opening = fixture.opening.clone();
        let signatures = fixture.parties.each_ref().map(|it| it.sign(&opening.to_digest()));
        let sign = if is_provisioned { Certificate::sign_provisioned } else { Certificate::sign };
        let certificate = sign(&create_identity(0), Agreement { opening, signatures });
        let statement = ChannelStatement { certificate, close: None, refills: Default::default() };
        fixture.ledger.set_experiments(experiments.clone());
        fixture.ledger.start_recovery(START, 1);
        Self { fixture, statement, records: Vec::new(), experiments, credit_cents }
    }

    fn apply_step(&mut self, step: Step) {
        let Fixture { ledger, parties, opening, .. } = &mut self.fixture;
        match step {
            Step::Credit(side) => {
                let amount = Amount(self.credit_cents);
                let credit = Deposit { amount, ..build_channel_credits(opening)[side] };
                // The ledger refuses another amount than that of the adopted channel.
                assert!(ledger.deposit(credit).is_ok() || self.credit_cents != DEPOSIT);
            }
            Step::ReturnStatement => {
                let request = SyncRequest {
                    statements: vec![self.statement.clone()],
                    ..SyncRequest::new(SyncNonce([0; 16]), Vec::new())
                };
                ledger.handle_sync_request(START, &Signed::sign(&parties[A], request)).unwrap();
            }
            Step::End => {
                ledger.apply_recovery_step(RecoveryStep::End { skips_unheard: true }).unwrap();
            }
            Step::Restart => {
                self.records.extend(ledger.take_changes().into_iter().map(|(_, record)| record));
                *ledger = Ledger::restore(create_identity(0), self.records.clone());
                ledger.set_experiments(self.experiments.clone());
            }
        }
    }

    /// Applies `steps` in every order, with an adoption of the late statement after any of them. Calls
    /// `check_result` with each final state.
    fn visit_orders(&self, steps: &[Step], check_result: &impl Fn(&Fixture)) {
        let ledger = &self.fixture.ledger;
        let has_late_statement = !ledger.is_recovering()
            && !ledger.build_recovery_status().unwrap().statements.is_empty();
        if has_late_statement {
            let mut next = self.clone();
            let step = RecoveryStep::AdoptStatement(self.statement.to_id());
            next.fixture.ledger.apply_recovery_step(step).unwrap();
            next.visit_orders(steps, check_result);
        } else if steps.is_empty() {
            assert!(ledger.audit().is_balanced());
            check_result(&self.fixture);
        }
        for index in 0..steps.len() {
            let (mut next, mut remaining) = (self.clone(), steps.to_vec());
            next.apply_step(remaining.remove(index));
            next.visit_orders(&remaining, check_result);
        }
    }
}

const STEPS: [Step; 5] =
    [Step::Credit(A), Step::Credit(B), Step::ReturnStatement, Step::End, Step::Restart];

fn assert_funded_once(experiments: Experiments) {
    for is_provisioned in [false, true] {
        LostRoster::new(is_provisioned, DEPOSIT, experiments.clone()).visit_orders(
            &STEPS,
            &|fixture| {
                let audit = fixture.ledger.audit();
                assert_eq!(audit.supply, Amount(2 * (FUNDING + DEPOSIT)), "the supply is wrong");
                assert_eq!(fixture.get_balances(), [FUNDING; 2]);
            },
        );
    }
}

#[test]
fn every_order_of_a_repeated_roster_and_an_adoption_funds_a_channel_once() {
    assert_funded_once(Experiments::default());
}

#[test]
#[should_panic(expected = "the supply is wrong")]
fn provision_of_a_credited_deposit_is_found() {
    assert_funded_once(Experiments::from_defect(Defect::ProvisionCreditedDeposit));
}

#[test]
fn adoption_creates_the_difference_from_a_smaller_credit() {
    let roster = LostRoster::new(true, DEPOSIT - 1, Experiments::default());
    roster.visit_orders(&STEPS, &|fixture| assert_eq!(fixture.get_balances(), [FUNDING; 2]));
}

/// Returns how many proposals remain after a recovery that `step` finishes.
fn count_proposals_after_recovery(step: RecoveryStep) -> usize {
    let mut fixture = Fixture::fund();
    fixture.apply(A, sign_opening(&fixture.parties[A], &fixture.opening));
    fixture.ledger.start_recovery(START, 1);
    fixture.ledger.apply_recovery_step(step).unwrap();
    fixture.sync(B, Vec::new()).proposals.len()
}

/// Until the proposer syncs, the ledger cannot tell these records from a copy that lacks a withdrawal.
#[test]
fn proposal_of_an_unheard_wallet_is_not_offered_after_a_recovery() {
    for step in [RecoveryStep::Dismiss, RecoveryStep::End { skips_unheard: true }] {
        assert_eq!(count_proposals_after_recovery(step), 0);
    }
}

#[test]
#[should_panic(expected = "the move has removed the proposal")]
fn proposal_survives_a_move_of_the_ledger() {
    let mut fixture = Fixture::fund();
    fixture.apply(A, sign_opening(&fixture.parties[A], &fixture.opening));
    fixture.ledger.start_recovery(START, 1);
    fixture.ledger.apply_recovery_step(RecoveryStep::Dismiss).unwrap();
    assert_eq!(fixture.sync(A, Vec::new()).proposals.len(), 1, "the move has removed the proposal");
}
