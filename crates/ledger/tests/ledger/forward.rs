//! Actions that a party's channel peer takes to the ledger (L9).

use meshpay_ledger::ActionError;
use meshpay_protocol::codec::encode;
use meshpay_protocol::ledger::{Action, Claim, CloseActions, Signed};
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::state::BootNonce;
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::state::Side::{A, B};

use crate::fixture::*;

#[test]
fn only_the_peers_own_close_actions_are_applied() {
    let (mut fixture, (lock, proof)) = (Fixture::open(), build_lock(1, 30));
    let state = fixture.build_state(&[[&[Add(lock)], &[]]]);
    fixture.submit(A, &state, None);
    fixture.set_time(START + DISPUTE_WINDOW);
    let (channel, [offerer, receiver]) = (fixture.opening.to_channel_id(), fixture.parties.clone());
    let sign = |signer, encoded_actions| {
        Signed::sign(
            signer,
            CloseActions { channel, boot_nonce: BootNonce([7; 8]), encoded_actions },
        )
    };
    let release =
        encode(&vec![Action::Release { channel, index: 0, boot_nonce: BootNonce([7; 8]) }]);
    let stranger = create_identity(99);
    for invalid in [
        sign(&offerer, release.clone()),
        sign(&stranger, release.clone()),
        Signed { signer: receiver.key(), ..sign(&offerer, release.clone()) },
        sign(&receiver, encode(&vec![Action::Withdraw { channel }])),
        sign(&receiver, vec![0xff; 9]),
    ] {
        let action = Action::Forward(Box::new(invalid));
        fixture.assert_rejected(&offerer, action, &ActionError::InvalidForward(channel));
    }
    let view = fixture.sync(A, vec![Action::Forward(Box::new(sign(&receiver, release)))]);
    let [result] = &view.close_results[..] else { panic!("{view:?}") };
    assert!(result.verify() && result.body.is_newest);
    assert_eq!(result.body.outcome.locks[0].claim, Claim::Refunded);

    fixture.ledger.take_changes();
    fixture.apply(B, Action::Settle { channel, index: 0, proof });
    assert_eq!(fixture.ledger.take_changes().len(), 1, "a released lock's proof is not filed");
}
