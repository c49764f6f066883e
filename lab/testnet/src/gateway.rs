//! The connection over which a node forwards the requests of others, and what a dishonest gateway does there.

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_ledger::Ledger;
use meshpay_node::ForwardError;
use meshpay_protocol::codec::{decode, encode};
use meshpay_protocol::ledger::{SealedAnswer, SealedRequest};

/// What a gateway does with every request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayFault {
    /// It neither delivers nor answers it.
    Drop,
    /// It claims to have lost its connection.
    Deny,
    /// It delivers the request, and claims that the ledger has rejected it.
    Reject,
    /// It delivers the request, and returns the answer to its first one.
    Replay,
    /// It delivers the request twice, and returns the second result.
    Duplicate,
    /// It delivers the request, and returns the answer after [`ANSWER_DELAY`].
    Delay,
    /// It delivers the request, and changes one bit of the answer.
    Forge,
}

const ANSWER_DELAY: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub(crate) struct Forwarder {
    pub fault: Option<GatewayFault>,
    /// The requests that it has had while it reached the ledger.
    pub request_count: usize,
    /// The bytes of those requests and their answers.
    pub byte_count: usize,
    first_answer: Option<SealedAnswer>,
}

impl Forwarder {
    /// Returns how long it withholds each result.
    pub fn get_delay(&self) -> Duration {
        if self.fault == Some(GatewayFault::Delay) { ANSWER_DELAY } else { Duration::ZERO }
    }

    /// Returns the result of `request`, if it gets one.
    pub fn forward_request(
        &mut self,
        ledger: &mut Ledger,
        now: Timestamp,
        request: &SealedRequest,
    ) -> Option<Result<SealedAnswer, ForwardError>> {
        let mut deliver =
            || ledger.handle_sealed_request(now, request).or(Err(ForwardError::Rejected));
        self.request_count += 1;
        let result = match self.fault {
            None | Some(GatewayFault::Delay) => deliver(),
            Some(GatewayFault::Forge) => deliver().map(|answer| {
                let mut bytes = encode(&answer);
                *bytes.last_mut().expect("an answer is not empty") ^= 1;
                decode(&bytes).expect("the last byte is encrypted data")
            }),
            Some(GatewayFault::Drop) => return None,
            Some(GatewayFault::Deny) => Err(ForwardError::Unreachable),
            Some(GatewayFault::Reject) => deliver().and(Err(ForwardError::Rejected)),
            Some(GatewayFault::Replay) => {
                deliver().map(|answer| self.first_answer.get_or_insert(answer).clone())
            }
            Some(GatewayFault::Duplicate) => deliver().and(deliver()),
        };
        self.byte_count +=
            request.count_bytes() + result.as_ref().map_or(0, SealedAnswer::count_bytes);
        Some(result)
    }
}
