//! Exit codes that deny an effect.

use meshpay_daemon::ClientError;
use meshpay_runtime::client::CallError;
use meshpay_runtime::model::ErrorCode;

/// A running node of 0.4 gives such an answer to a close that it has carried out.
#[test]
#[should_panic(expected = "the error claims that the request had no effect")]
fn undecodable_answer_leaves_the_effect_of_its_request_open() {
    let code = ClientError::InvalidResponse("missing field".to_owned()).to_body().code;
    assert_ne!(code, ErrorCode::InvalidRequest, "the error claims that the request had no effect");
}
