//! The operator's calls to the replicas themselves. Each needs the ledger's key.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use meshpay_ledger::Audit;
use meshpay_platform::directory::{create_private_directory, restrict_directory};
use meshpay_platform::resolver::get_resolver;
use meshpay_protocol::Identity;
use redb::Durability;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use crate::peer::channel::{Channel, OPERATOR_ID};
use crate::peer::messages::{Hello, Position, ReplicaStatus, Reply, Request, Role};
use crate::peer::network::{CALL_TIMEOUT, CHUNK_TIMEOUT, PROBE_TIMEOUT, receive_chunk};
use crate::raft_types::{LogId, Membership, ReplicaId};
use crate::replica::{MAX_FOLLOWER_LAG, MAX_ROUND_TRIP};
use crate::storage::build_single_replica_metadata;
use crate::storage::database::{Database, RECORDS, read_metadata, write_metadata};
use crate::storage::metadata::Metadata;
use crate::{ServerError, key_file};

/// How long a status request waits for the first lookup of a host name, before its own timeout starts.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);
/// How long [`set_replicas`] waits for a leader that does not confirm its role.
const LEADERSHIP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// One member of the cluster, or one given address that belongs to no known member.
#[derive(Debug)]
pub struct Member {
    pub id: Option<ReplicaId>,
    pub address: String,
    pub status: io::Result<ReplicaStatus>,
}

/// The replicas that the given addresses lead to.
#[derive(Debug)]
pub struct ClusterStatus {
    pub members: Vec<Member>,
}

impl ClusterStatus {
    /// Asks the replicas at `addresses`, and then each further member that the newest of them knows.
    pub async fn fetch(addresses: &[String], operator: &Identity) -> Self {
        let fetch_member = async |id, address: &String| Member {
            id,
            address: address.clone(),
            status: fetch_status(address, operator).await,
        };
        let mut given = join_all(addresses.iter().map(|address| fetch_member(None, address))).await;
        let statuses = given.iter().filter_map(|member| member.status.as_ref().ok());
        let newest = statuses
            .filter(|it| !it.members.is_empty())
            .max_by_key(|it| (it.role == Role::Leader, it.term, it.applied_index));
        let Some(newest) = newest.cloned() else { return Self { members: given } };
        let (mut members, mut unasked) = (Vec::new(), BTreeMap::new());
        for (&id, address) in &newest.members {
            let identity = newest.identity.map(|it| (it.cluster_id, id));
            let has_identity = |member: &Member| {
                let own = member.status.as_ref().ok().and_then(|it| it.identity);
                own.map(|it| (it.cluster_id, it.replica_id)) == identity
            };
            // A replica that has moved answers at another address than its stored one.
            let index = given.iter().position(has_identity);
            match index.or_else(|| given.iter().position(|member| member.address == *address)) {
                Some(index) => members.push(Member { id: Some(id), ..given.remove(index) }),
                None => _ = unasked.insert(id, address),
            }
        }
        members
            .extend(join_all(unasked.into_iter().map(|(id, it)| fetch_member(Some(id), it))).await);
        members.sort_by_key(|member| member.id);
        members.extend(given);
        Self { members }
    }

    /// The member that leads in the highest term.
    pub fn find_leader(&self) -> Option<(&Member, &ReplicaStatus)> {
        let members = self.members.iter().filter(|member| member.id.is_some());
        let statuses = members.filter_map(|member| Some((member, member.status.as_ref().ok()?)));
        statuses
            .filter(|(_, status)| status.role == Role::Leader)
            .max_by_key(|(_, status)| status.term)
    }

    /// Whether every member votes and has a leader.
    pub fn is_healthy(&self) -> bool {
        let mut members = self.members.iter().filter(|member| member.id.is_some());
        self.find_leader().is_some()
            && members.all(|member| {
                member
                    .status
                    .as_ref()
                    .is_ok_and(|it| matches!(it.role, Role::Leader | Role::Follower))
            })
    }

    /// Tests what the loss of any one replica needs: that each member stores a new entry, and connects to all
    /// others. Returns why members have failed, by id. Rule R10.
    pub async fn test_members(&self, operator: &Identity) -> BTreeMap<ReplicaId, String> {
        let Some((leader, _)) = self.find_leader() else { return BTreeMap::new() };
        let blame_leader = |fault| BTreeMap::from_iter(leader.id.zip(Some(fault)));
        let index = match timeout(PROBE_TIMEOUT, commit_test_entry(&leader.address, operator)).await
        {
            Ok(Ok(index)) => index,
            Ok(Err(error)) => return blame_leader(error.to_string()),
            Err(_) => return blame_leader("it commits no entry".to_owned()),
        };
        let tests = self.members.iter().map(async |member| {
            Some((member.id?, find_fault(&member.address, operator, index).await?))
        });
        join_all(tests).await.into_iter().flatten().collect()
    }
}

/// Returns the index of a new entry. Fails in a joint configuration, which also needs a majority of the old voters.
async fn commit_test_entry(leader_address: &str, operator: &Identity) -> io::Result<u64> {
    let (position, _) =
        send_request::<Position>(leader_address, operator, &Request::GetPosition).await?;
    if position.membership.get_joint_config().len() > 1 {
        return Err(io::Error::other("it has not finished a change of the replicas"));
    }
    let ((log_id, _), _) =
        send_request::<(LogId, Membership)>(leader_address, operator, &Request::CommitBlank)
            .await?;
    Ok(log_id.index)
}

/// Returns why the replica at `address` could not stand in for another, given the committed entry `index`.
async fn find_fault(address: &str, operator: &Identity, index: u64) -> Option<String> {
    let applied = async {
        while !fetch_status(address, operator).await.is_ok_and(|it| it.applied_index >= index) {
            sleep(POLL_INTERVAL).await;
        }
    };
    if timeout(MAX_FOLLOWER_LAG, applied).await.is_err() {
        return Some(format!(
            "it has not stored a new entry within {} s",
            MAX_FOLLOWER_LAG.as_secs()
        ));
    }
    let slow_text = format!("its round trip exceeds {} ms to", MAX_ROUND_TRIP.as_millis());
    for (request, text) in
        [(Request::ProbeReplicas, "it cannot connect to"), (Request::ListSlowReplicas, &slow_text)]
    {
        let probe = send_request::<BTreeSet<ReplicaId>>(address, operator, &request);
        match async { timeout(PROBE_TIMEOUT, probe).await? }.await {
            Ok((ids, _)) if ids.is_empty() => {}
            Ok((ids, _)) => return Some(format!("{text} replicas {ids:?}")),
            // Release 0.5 does not know the request, and an upgrade waits for this test after each replica.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            Err(error) => return Some(error.to_string()),
        }
    }
    None
}

/// Tells the replicas at `addresses` which of them answers where. They need that if a majority has moved.
pub async fn announce_addresses(addresses: &[String], operator: &Identity) {
    let calls = addresses.iter().map(async |address| {
        Some((fetch_status(address, operator).await.ok()?.get_id()?, address.clone()))
    });
    let request = Request::TryAddresses(join_all(calls).await.into_iter().flatten().collect());
    let calls = addresses
        .iter()
        .map(|it| timeout(CALL_TIMEOUT, send_request::<()>(it, operator, &request)));
    // The caller notices a failure by the lack of a leader.
    join_all(calls).await;
}

async fn send_request<T: DeserializeOwned>(
    address: &str,
    operator: &Identity,
    request: &Request,
) -> io::Result<(T, Channel)> {
    let mut channel = Channel::connect(address, operator, OPERATOR_ID, &None::<Hello>).await?;
    channel.send(request).await?;
    let reply: Reply<T> = channel.receive().await?;
    Ok((reply.map_err(io::Error::other)?, channel))
}

/// Asks the replica at `address` for its role and position.
pub async fn fetch_status(address: &str, operator: &Identity) -> io::Result<ReplicaStatus> {
    get_resolver().wait_for_address(address, LOOKUP_TIMEOUT).await?;
    Ok(timeout(CALL_TIMEOUT, send_request(address, operator, &Request::GetStatus)).await??.0)
}

/// Asks the leader at `leader_address` to make the replicas at `addresses` the voters. It returns when
/// the new ones have caught up and vote, or fails once that replica no longer leads.
pub async fn set_replicas(
    leader_address: &str,
    operator: &Identity,
    addresses: &[String],
) -> io::Result<()> {
    let request = Request::SetReplicas(addresses.to_vec());
    // The transfer of the records has no time limit, and a paused or cut-off leader closes no connection.
    let leadership_end = async {
        let mut led_at = Instant::now();
        while led_at.elapsed() < LEADERSHIP_TIMEOUT {
            sleep(LEADERSHIP_TIMEOUT / 10).await;
            if fetch_status(leader_address, operator).await.is_ok_and(|it| it.role == Role::Leader)
            {
                led_at = Instant::now();
            }
        }
    };
    tokio::select! {
        biased;
        result = send_request(leader_address, operator, &request) => result.map(|((), _)| ()),
        () = leadership_end => Err(io::Error::other(format!("{leader_address} has stopped answering as the leader"))),
    }
}

/// Copies the leader's committed records and the key in `key_directory` into `output_directory`, which
/// must not hold a ledger. Returns the number of records. A ledger that starts on it knows that it is a copy.
pub async fn create_backup(
    leader_address: &str,
    key_directory: &Path,
    output_directory: &Path,
) -> Result<usize, ServerError> {
    let operator = key_file::load(key_directory)?;
    let wrap_directory_error =
        |cause| ServerError::Directory { path: output_directory.to_owned(), cause };
    create_private_directory(output_directory).map_err(wrap_directory_error)?;
    // An interrupted backup leaves only its staged database, which this one replaces.
    let staged_path = Database::build_staged_path(output_directory);
    let mut entries = output_directory.read_dir().map_err(wrap_directory_error)?;
    if !entries.all(|entry| entry.is_ok_and(|it| it.path() == staged_path)) {
        return Err(wrap_directory_error(io::Error::other(
            "the directory of a backup must be empty",
        )));
    }
    restrict_directory(output_directory).map_err(wrap_directory_error)?;
    let request = timeout(CHUNK_TIMEOUT, send_request(leader_address, &operator, &Request::Backup));
    let ((), mut channel) = async { request.await? }.await.map_err(ServerError::Replication)?;
    let (database, mut record_count) = (Database::stage(output_directory)?, 0);
    while let Some(chunk) = receive_chunk(&mut channel).await.map_err(ServerError::Replication)? {
        database.write_records(RECORDS, &chunk)?;
        record_count += chunk.len();
    }
    let metadata = Metadata { is_disk_suspect: true, ..build_single_replica_metadata() };
    database.write(Durability::Immediate, |transaction| write_metadata(transaction, &metadata))?;
    database.publish()?;
    key_file::stage(
        output_directory,
        &key_file::read_seed(&key_directory.join(key_file::FILE_NAME))?,
    )?;
    key_file::publish(output_directory)?;
    Ok(record_count)
}

/// Makes the checks of a start on the backup in `directory`, and returns its audit. It changes no file, opens no
/// socket and signs nothing, so the test of a backup needs no second ledger with the real key.
pub fn verify_backup(directory: &Path) -> Result<Audit, ServerError> {
    let key = key_file::load(directory)?.key();
    let database = Database::open_in_memory(directory)?;
    database.read(|transaction| read_metadata(&transaction))?;
    Ok(database.read_state(key)?.audit())
}
