//! The incoming side of the replicas' protocol.

use std::io;
use std::sync::Arc;

use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest};
use serde::Serialize;
use serde_bytes::ByteBuf;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::channel::Channel;
use super::messages::{AppendReply, Hello, Reply, Request, VoteReply};
use super::network::{CHUNK_TIMEOUT, IDLE_TIMEOUT, receive_chunk, send_chunks};
use crate::clock::read_system_time;
use crate::raft_types::{LogId, Membership, Types, Vote};
use crate::replica::Replica;
use crate::storage::metadata::AppliedState;

/// A connection whose other end holds the ledger's key.
pub(crate) struct PeerConnection {
    channel: Channel,
    hello: Option<Hello>,
    forwarding_connections: Arc<Semaphore>,
    /// Held from the first forwarded request on.
    forwarding_permit: Option<OwnedSemaphorePermit>,
}

impl PeerConnection {
    pub fn new(
        channel: Channel,
        hello: Option<Hello>,
        forwarding_connections: Arc<Semaphore>,
    ) -> Self {
        Self { channel, hello, forwarding_connections, forwarding_permit: None }
    }

    /// Answers the next request. Returns whether the connection may stay open, which one that forwards requests
    /// may only within [`ConnectionLimits`](crate::limits::ConnectionLimits).
    pub async fn serve_request(&mut self, replica: &Arc<Replica>) -> io::Result<bool> {
        let request = timeout(IDLE_TIMEOUT, self.channel.receive()).await??;
        let is_forwarded = matches!(request, Request::Forward(_));
        if is_forwarded && self.forwarding_permit.is_none() {
            self.forwarding_permit = self.forwarding_connections.clone().try_acquire_owned().ok();
        }
        if let Some(hello) = &self.hello
            && replica.storage.get_metadata().identity != Some(hello.target)
        {
            let message =
                format!("this is not replica {} of that cluster", hello.target.replica_id);
            send_reply::<()>(&mut self.channel, Err(io::Error::other(message))).await?;
            return Ok(false);
        }
        answer_request(&mut self.channel, replica, request).await?;
        Ok(!is_forwarded || self.forwarding_permit.is_some())
    }

    /// Answers requests until the connection ends.
    pub async fn serve_requests(mut self, replica: Arc<Replica>) -> io::Result<()> {
        while self.serve_request(&replica).await? {}
        Ok(())
    }
}

async fn answer_request(
    channel: &mut Channel,
    replica: &Arc<Replica>,
    request: Request,
) -> io::Result<()> {
    match request {
        Request::Append(request) => {
            send_reply(channel, append_entries(replica, request).await).await
        }
        Request::Vote { request, is_pre_vote } => {
            send_reply(channel, cast_vote(replica, request, is_pre_vote).await).await
        }
        Request::InstallSnapshot { vote, applied } => {
            // After an error, unread chunks make the connection unusable.
            let response = install_snapshot(channel, replica, vote, applied).await?;
            send_reply(channel, Ok(response)).await
        }
        Request::CommitBlank => send_reply(channel, commit_blank(replica).await).await,
        Request::GetPosition => send_reply(channel, Ok(replica.get_position())).await,
        Request::Forward(request) => {
            let response = replica.execute_as_leader(&Arc::new(request.into_vec())).await;
            let response = response.ok_or_else(|| io::Error::other("this replica does not lead"));
            send_reply(channel, response.map(ByteBuf::from)).await
        }
        Request::GetStatus => send_reply(channel, Ok(replica.get_status())).await,
        Request::SetReplicas(addresses) => {
            send_reply(channel, replica.set_replicas(&addresses).await).await
        }
        Request::GetSystemTime => send_reply(channel, Ok(read_system_time())).await,
        Request::Backup => send_backup(channel, replica).await,
        Request::ListSlowReplicas => {
            send_reply(channel, Ok(replica.list_slow_replicas().await)).await
        }
        Request::ProbeReplicas => send_reply(channel, Ok(replica.probe_replicas().await)).await,
        Request::TryAddresses(addresses) => {
            replica.try_addresses(addresses);
            send_reply(channel, Ok(())).await
        }
    }
}

async fn send_reply<T: Serialize>(channel: &mut Channel, result: io::Result<T>) -> io::Result<()> {
    let reply: Reply<T> = result.map_err(|error| error.to_string());
    timeout(CHUNK_TIMEOUT, channel.send(&reply)).await?
}

async fn append_entries(
    replica: &Replica,
    request: AppendEntriesRequest<Types>,
) -> io::Result<AppendReply> {
    let result = replica.get_session()?.raft.append_entries(request).await;
    result.map(Into::into).map_err(io::Error::other)
}

/// A log below the floor may lack an entry that this replica acknowledged before its boot. Rule R5.
async fn cast_vote(
    replica: &Replica,
    request: VoteRequest<Types>,
    is_pre_vote: bool,
) -> io::Result<VoteReply> {
    let session = replica.get_session()?;
    if request.last_log_id < session.floor {
        return Err(io::Error::other("the candidate's log is below this replica's floor"));
    }
    let result = match is_pre_vote {
        true => session.raft.pre_vote(request).await,
        false => session.raft.vote(request).await,
    };
    let loss_log_id = replica.storage.get_metadata().loss_log_id;
    Ok(VoteReply { response: result.map_err(io::Error::other)?, loss_log_id })
}

async fn install_snapshot(
    channel: &mut Channel,
    replica: &Replica,
    vote: Vote,
    applied: AppliedState,
) -> io::Result<SnapshotResponse<Types>> {
    let session = replica.get_session()?;
    let snapshot = replica.storage.start_incoming_snapshot(applied).await?;
    while let Some(chunk) = receive_chunk(channel).await? {
        replica.storage.run_blocking(move |storage| storage.stage_records(&chunk)).await?;
    }
    let result = session.raft.install_full_snapshot(vote, snapshot.into_raft_snapshot()).await;
    result.map_err(io::Error::other)
}

async fn commit_blank(replica: &Replica) -> io::Result<(LogId, Membership)> {
    let log_id = replica.get_session()?.commit_blank().await?;
    Ok((log_id, replica.storage.get_metadata().get_membership().clone()))
}

/// The blank entry proves that this replica still leads, so the records include every acknowledged change.
async fn send_backup(channel: &mut Channel, replica: &Replica) -> io::Result<()> {
    if let Err(error) = commit_blank(replica).await {
        return send_reply::<()>(channel, Err(error)).await;
    }
    let snapshot = replica.storage.run_blocking(|storage| storage.open_snapshot()).await?;
    send_reply(channel, Ok(())).await?;
    send_chunks(channel, &replica.storage, snapshot).await
}
