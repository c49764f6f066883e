//! Certificates that return to a ledger which has lost their channels.

use meshpay_ledger::ActionError;
use meshpay_protocol::ledger::{
    Action, Agreement, Certificate, Consent, LedgerStatus, Reopening, Signed,
};
use meshpay_protocol::state::Operation;
use meshpay_protocol::state::Side::{A, B};
use meshpay_protocol::{Amount, Identity};

use crate::fixture::*;

fn build_reopening(
    fixture: &Fixture,
    generation: u32,
    certify: impl Fn(&Identity, Agreement) -> Certificate,
) -> Action {
    let opening = build_opening(fixture.parties.each_ref(), [DEPOSIT; 2], generation);
    let signatures = fixture.parties.each_ref().map(|party| party.sign(&opening.to_digest()));
    let certificate = certify(&create_identity(0), Agreement { opening, signatures });
    Action::Reopen(Box::new(Reopening { certificate, skipped: None, closed: None }))
}

#[test]
fn only_the_own_certificate_of_the_next_generation_reopens_a_channel_after_a_loss() {
    let mut fixture = Fixture::fund();
    let reopening = build_reopening(&fixture, 0, Signed::sign);
    assert_eq!(fixture.sync(A, vec![reopening.clone()]).channels, []);
    fixture.ledger.declare_loss(START);
    let invalid_actions = vec![
        build_reopening(&fixture, 1, Signed::sign),
        build_reopening(&fixture, 0, Certificate::sign_provisioned),
        build_reopening(&fixture, 0, |_, it| Signed::sign(&fixture.parties[A], it)),
    ];
    assert_eq!(fixture.sync(A, invalid_actions).channels, []);
    for side in [A, B] {
        let view = fixture.sync(side, vec![reopening.clone()]);
        assert_eq!((view.balance, view.rejections), (Some(Amount(FUNDING - DEPOSIT)), Vec::new()));
        assert_eq!(view.channels[0].status, LedgerStatus::Open);
    }
}

#[test]
fn replacement_skips_only_the_generations_that_it_had_skipped() {
    let mut fixture = Fixture::open();
    close_with_pending_lock(&mut fixture);
    fixture.ledger.declare_loss(START);
    let mut after_first = fixture.clone();
    fixture.open_generation(2);
    let mut view = fixture.sync(A, Vec::new());
    let (certificate, skipped) =
        (view.channels.remove(1).certificate, view.skipped_generations.pop());
    let action = Action::Reopen(Box::new(Reopening { certificate, skipped, closed: None }));
    let mut before_first = Fixture::fund();
    before_first.ledger.declare_loss(START);
    assert_eq!(before_first.sync(B, vec![action.clone()]).channels, []);
    assert_eq!(after_first.sync(B, vec![action]).channels.len(), 2);
}

/// Closes the channel with a pending lock of 30 cents from side A, and returns its reopening.
fn close_with_pending_lock(fixture: &mut Fixture) -> Reopening {
    let state = fixture.build_state(&[[&[Operation::Add(build_lock(1, 30).0)], &[]]]);
    let [_, mut view] = [A, B].map(|side| {
        let submission = fixture.sign_state(side.opposite(), &state, None);
        fixture.sync(side, vec![give_consent(submission, Consent::Full)])
    });
    let (certificate, closed) = (view.channels.remove(0).certificate, view.closed_channels.pop());
    Reopening { certificate, skipped: None, closed }
}

#[test]
fn closed_channel_returns_once_if_the_accounts_cover_its_net_amounts() {
    let reopening = close_with_pending_lock(&mut Fixture::open());
    let action = Action::Reopen(Box::new(reopening.clone()));
    let mut fixture = Fixture::fund();
    fixture.ledger = meshpay_ledger::Ledger::restore(create_identity(0), []);
    fixture.ledger.declare_loss(START);
    let payer = fixture.parties[A].clone();
    fixture.ledger.deposit(build_deposit(0, &payer, 29)).unwrap();
    assert_eq!(fixture.sync(B, vec![action.clone()]).channels, []);
    fixture.ledger.deposit(build_deposit(1, &payer, 1)).unwrap();

    let mut forged = reopening.clone();
    forged.closed.as_mut().unwrap().body.outcome.payouts[A].0 += 1;
    let mut other = reopening;
    let Action::Reopen(next) = build_reopening(&fixture, 1, Signed::sign) else { unreachable!() };
    other.certificate = next.certificate;
    for invalid in [forged, other].map(Box::new).map(Action::Reopen) {
        fixture.assert_rejected(&payer, invalid, &ActionError::InvalidSignature);
    }

    for side in [B, A] {
        fixture.apply(side, action.clone());
        assert_eq!(fixture.get_balances(), [0, 0]);
    }
    let (lock, proof) = build_lock(1, 30);
    fixture.apply(B, Action::FileProof { condition: lock.condition, proof });
    fixture.apply(A, action);
    assert_eq!(fixture.get_balances(), [0, 30]);
}

#[test]
fn close_of_a_provisioned_channel_has_no_statement() {
    let mut fixture = Fixture::fund();
    let signatures = fixture.parties.each_ref().map(|it| it.sign(&fixture.opening.to_digest()));
    let agreement = Agreement { opening: fixture.opening.clone(), signatures };
    fixture.ledger.provision(START, &[agreement]).unwrap();
    assert_eq!(close_with_pending_lock(&mut fixture).closed, None);
}
