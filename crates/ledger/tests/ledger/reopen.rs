//! Certificates that return to a ledger which has lost their channels.

use meshpay_protocol::ledger::{Action, Agreement, Certificate, LedgerStatus, Signed};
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
    Action::Reopen(Box::new(certify(&create_identity(0), Agreement { opening, signatures })))
}

#[test]
fn only_the_own_certificate_of_the_next_generation_reopens_a_channel_after_a_loss() {
    let mut fixture = Fixture::fund();
    let reopening = build_reopening(&fixture, 0, Signed::sign);
    assert_eq!(fixture.visit(A, vec![reopening.clone()]).channels, []);
    fixture.ledger.declare_loss(START);
    let invalid_actions = vec![
        build_reopening(&fixture, 1, Signed::sign),
        build_reopening(&fixture, 0, Certificate::sign_provisioned),
        build_reopening(&fixture, 0, |_, it| Signed::sign(&fixture.parties[A], it)),
    ];
    assert_eq!(fixture.visit(A, invalid_actions).channels, []);
    for side in [A, B] {
        let view = fixture.visit(side, vec![reopening.clone()]);
        assert_eq!((view.balance, view.rejections), (Some(Amount(FUNDING - DEPOSIT)), Vec::new()));
        assert_eq!(view.channels[0].status, LedgerStatus::Open);
    }
}
