//! Takes a client's request to the leader's worker, on this replica or on another one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshpay_ledger::RequestError;
use meshpay_ledger::limits::{LEADER_TIMEOUT, TRANSFER_BYTES};
use serde_bytes::ByteBuf;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{POLL_INTERVAL, Replica};
use crate::peer::messages::Request;
use crate::request::{AuthenticRequest, Job, encode_response};

/// Large requests that are decoded and verified at once.
pub(super) const MAX_LARGE_REQUEST_COUNT: usize = 2;
/// Ends the wait for a leader that keeps leading but whose connection is dead.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(300);

impl Replica {
    /// Returns the response to `request`. It repeats the request when the leader changes, which is
    /// safe because the network may also deliver it twice.
    pub async fn answer_request(self: &Arc<Self>, request: Vec<u8>) -> Vec<u8> {
        let (request, mut wait) = (Arc::new(request), None);
        loop {
            if let Some(response) = self.execute_as_leader(&request).await {
                return response;
            }
            if let Some(response) = self.forward_request(&request).await {
                self.metrics.forwarded_requests.inc();
                return response;
            }
            let (start, permit) =
                wait.get_or_insert_with(|| (Instant::now(), self.waiting_requests.try_acquire()));
            if permit.is_err() || start.elapsed() >= LEADER_TIMEOUT {
                self.metrics.unserved_requests.inc();
                return encode_response(&Err(RequestError::NoLeader));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if this replica does not lead, or stops leading before the commit.
    pub async fn execute_as_leader(&self, bytes: &Arc<Vec<u8>>) -> Option<Vec<u8>> {
        let jobs = self.jobs.borrow().clone();
        if jobs.strong_count() == 0 {
            return None;
        }
        let request = match self.authenticate_request(bytes.clone()).await? {
            Ok(request) => request,
            Err(error) => return Some(encode_response(&Err(error))),
        };
        let (responder, answer) = oneshot::channel();
        jobs.upgrade()?.send(Job { request, responder }).ok()?;
        let answer = answer.await.ok()?;
        self.metrics.executed_requests.inc();
        Some(answer.seal(&self.identity))
    }

    async fn authenticate_request(
        &self,
        bytes: Arc<Vec<u8>>,
    ) -> Option<Result<AuthenticRequest, RequestError>> {
        if bytes.len() <= TRANSFER_BYTES {
            return Some(AuthenticRequest::verify(bytes, &self.identity));
        }
        let permit = self.large_requests.clone().acquire_owned().await.ok()?;
        let identity = self.identity.clone();
        let verify = move || (AuthenticRequest::verify(bytes, &identity), permit).0;
        tokio::task::spawn_blocking(verify).await.ok()
    }

    /// Returns `None` if no other replica leads, or if it fails or is replaced before it answers.
    async fn forward_request(self: &Arc<Self>, request: &[u8]) -> Option<Vec<u8>> {
        let session = self.get_session().ok()?;
        let metrics = session.get_raft_metrics();
        let leader_id = metrics.current_leader.filter(|id| *id != metrics.id)?;
        let peer = self.get_peer(leader_id, &metrics.membership_config.get_node(&leader_id)?.addr);
        let replacement = async {
            loop {
                sleep(4 * POLL_INTERVAL).await;
                let metrics = session.get_raft_metrics();
                if metrics.current_leader != Some(leader_id) || !super::has_recent_leader(&metrics)
                {
                    break;
                }
            }
        };
        let request = Request::Forward(ByteBuf::from(request));
        let call = async {
            let _permit = self.forwarded_requests.acquire().await.ok()?;
            peer.call::<ByteBuf>(&request, FORWARD_TIMEOUT).await.ok()
        };
        tokio::select! {
            response = call => response.map(ByteBuf::into_vec),
            () = replacement => None,
        }
    }
}
