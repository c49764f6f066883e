//! Exit codes and figures that mislead.

use meshpay_daemon::ClientError;
use meshpay_runtime::client::CallError;
use meshpay_runtime::model::ErrorCode;

use crate::support::network::Network;

/// A running node of 0.4 gives such an answer to a close that it has carried out.
#[test]
#[should_panic(expected = "the error claims that the request had no effect")]
fn undecodable_answer_leaves_the_effect_of_its_request_open() {
    let code = ClientError::InvalidResponse("missing field".to_owned()).to_body().code;
    assert_ne!(code, ErrorCode::InvalidRequest, "the error claims that the request had no effect");
}

#[test]
#[should_panic(expected = "the exit code hides the unsettled channel")]
fn close_of_all_channels_is_undecided_while_a_peer_is_absent() {
    let mut network = Network::start_line(2);
    network.nodes[1].kill();
    network.start_ledger();
    let code = network.nodes[0].run(&["channel", "close", "--all"]).code;
    assert_eq!(network.nodes[0].run_json(&["channel", "sync"])[0]["phase"], "closing");
    assert_ne!(code, Some(0), "the exit code hides the unsettled channel");
}

#[test]
#[should_panic(expected = "the shown amount is not payable")]
fn payable_amount_reaches_a_payee_behind_two_relays() {
    let network = Network::start_line(4);
    let payer = &network.nodes[0];
    let quote = |payee: usize| {
        let amount = format!("{}c", payer.run_json(&["balance"])["payable_cents"]);
        payer.run(&["pay", &network.nodes[payee].get_address(), &amount, "--quote"])
    };
    quote(1).expect_code(0);
    assert_eq!(quote(3).code, Some(0), "the shown amount is not payable");
}
