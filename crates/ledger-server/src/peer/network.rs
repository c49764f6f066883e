//! The outgoing side of the replicas' protocol.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::network::v2::RaftNetworkV2;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{BasicNode, EntryPayload, RaftNetworkFactory};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::channel::Channel;
use super::messages::{AppendReply, Hello, Reply, Request, VoteReply};
use crate::raft_types::{EncodedRecord, LogId, ReplicaId, Types, Vote};
use crate::replica::Replica;
use crate::storage::metadata::ReplicaIdentity;
use crate::storage::{Snapshot, Storage};

/// The timeout of a small request.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of [`Request::ProbeReplicas`], which makes calls itself.
pub(crate) const PROBE_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(2);
/// The timeout of each chunk of a snapshot.
pub(crate) const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// The time after which a replica closes an unused incoming connection.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The slowest link between replicas on which entries do not time out.
const MIN_BYTES_PER_S: usize = 100_000;

/// The unused connections to one address, with the time of their last use.
pub(crate) type ChannelPool = Mutex<Vec<(Channel, Instant)>>;

/// Calls one other replica.
#[derive(Clone)]
pub(crate) struct Peer {
    pub replica: Arc<Replica>,
    pub id: ReplicaId,
    pub address: String,
    pub pool: Arc<ChannelPool>,
}

impl Peer {
    pub async fn call<T: DeserializeOwned>(
        &self,
        request: &Request,
        limit: Duration,
    ) -> io::Result<T> {
        let call = async {
            let mut channel = self.take_channel().await?;
            channel.send(request).await?;
            let reply: Reply<T> = channel.receive().await?;
            self.lock_pool().push((channel, Instant::now()));
            Ok(reply)
        };
        match timeout(limit, call).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(reply) => reply.map_err(io::Error::other),
            Err(error) => {
                // The other connections end at the same process.
                self.lock_pool().clear();
                Err(error)
            }
        }
    }

    fn lock_pool(&self) -> std::sync::MutexGuard<'_, Vec<(Channel, Instant)>> {
        self.pool.lock().expect("no holder of the pool panics")
    }

    async fn take_channel(&self) -> io::Result<Channel> {
        if self.replica.config.excluded_replicas.contains(&self.id) {
            return Err(io::Error::other(format!("replica {} is excluded", self.id)));
        }
        {
            let mut pool = self.lock_pool();
            pool.retain(|(_, used_at)| used_at.elapsed() < IDLE_TIMEOUT / 2);
            if let Some((channel, _)) = pool.pop() {
                return Ok(channel);
            }
        }
        let own =
            self.replica.storage.get_metadata().identity.ok_or(io::ErrorKind::NotConnected)?;
        let hello = Hello {
            target: ReplicaIdentity { replica_id: self.id, ..own },
            membership: self.replica.get_newest_membership(),
        };
        let address =
            self.replica.find_new_address(self.id).unwrap_or_else(|| self.address.clone());
        Channel::connect(&address, &self.replica.identity, own.replica_id, &Some(hello)).await
    }
}

/// Sends the chunks of `snapshot`, and then an empty one.
pub(super) async fn send_chunks(
    channel: &mut Channel,
    storage: &Storage,
    mut snapshot: Snapshot,
) -> io::Result<()> {
    loop {
        let chunk: Vec<EncodedRecord>;
        (chunk, snapshot) = storage
            .run_blocking(move |storage| match snapshot.read_chunk() {
                Ok(chunk) => Ok((chunk, snapshot)),
                Err(cause) => Err(storage.wrap_database_error(cause)),
            })
            .await?;
        timeout(CHUNK_TIMEOUT, channel.send(&chunk)).await??;
        if chunk.is_empty() {
            return Ok(());
        }
    }
}

/// Returns the next chunk of a snapshot, or `None` at its end.
pub(crate) async fn receive_chunk(channel: &mut Channel) -> io::Result<Option<Vec<EncodedRecord>>> {
    let chunk: Vec<EncodedRecord> = timeout(CHUNK_TIMEOUT, channel.receive()).await??;
    Ok(Some(chunk).filter(|chunk| !chunk.is_empty()))
}

/// openraft's view of the other replicas.
pub(crate) struct Network {
    pub replica: Arc<Replica>,
    /// See [`Session::floor`](crate::replica::Session::floor).
    pub floor: Option<LogId>,
}

pub(crate) struct RaftPeer {
    peer: Peer,
    floor: Option<LogId>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = RaftPeer;

    async fn new_client(&mut self, id: ReplicaId, node: &BasicNode) -> RaftPeer {
        RaftPeer { peer: self.replica.get_peer(id, &node.addr), floor: self.floor }
    }
}

impl RaftPeer {
    /// A candidate counts its own vote, so it must not ask while its log is below its floor. Rule R5.
    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> io::Result<VoteResponse<Types>> {
        if request.last_log_id < self.floor {
            return Err(io::Error::other("this replica has not caught up"));
        }
        let request = Request::Vote { request, is_pre_vote };
        let reply: VoteReply = self.peer.call(&request, CALL_TIMEOUT).await?;
        self.peer.replica.record_loss(reply.loss_log_id).await?;
        Ok(reply.response)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> io::Result<SnapshotResponse<Types>> {
        let mut channel = self.peer.take_channel().await?;
        let request = Request::InstallSnapshot { vote, applied: snapshot.applied.clone() };
        timeout(CALL_TIMEOUT, channel.send(&request)).await??;
        send_chunks(&mut channel, &self.peer.replica.storage, snapshot).await?;
        timeout(CHUNK_TIMEOUT, channel.receive::<Reply<_>>()).await??.map_err(io::Error::other)
    }
}

fn to_rpc_error<E: From<Unreachable<Types>>>(error: io::Error) -> E {
    Unreachable::new(&error).into()
}

impl RaftNetworkV2<Types> for RaftPeer {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let byte_counts = request.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(batch) => batch.count_bytes(),
            _ => 0,
        });
        let transfer_time =
            Duration::from_secs((byte_counts.sum::<usize>() / MIN_BYTES_PER_S) as u64);
        let request = Request::Append(request);
        let reply = self.peer.call::<AppendReply>(&request, CALL_TIMEOUT + transfer_time).await;
        reply.map(Into::into).map_err(to_rpc_error)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, false).await.map_err(to_rpc_error)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, true).await.map_err(to_rpc_error)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Snapshot>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            result = self.send_snapshot(vote, snapshot.snapshot) => result.map_err(to_rpc_error),
            closed = cancel => Err(closed.into()),
        }
    }
}
