//! The limits of replication, and those that follow from the process's limit of open files.

use meshpay_ledger::limits::MAX_CONNECTION_COUNT;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::ServerError;

/// The numbers of replicas that a cluster can grow or change to. An even number survives no more failures.
pub const REPLICA_COUNTS: [usize; 2] = [3, 5];

/// Fails unless `count` is one of [`REPLICA_COUNTS`].
pub fn check_replica_count(count: usize) -> Result<(), String> {
    match REPLICA_COUNTS.contains(&count) {
        true => Ok(()),
        false => Err(format!("a cluster has 3 or 5 replicas, not {count}")),
    }
}

/// The lowest limit of open files with which a replica starts.
pub const MIN_OPEN_FILE_LIMIT: usize = 256;
/// For the files, the listeners, the metrics and the connections of Raft, of the probes and of the operator.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;
const MAX_PEER_COUNT: usize = REPLICA_COUNTS[1] - 1;

/// Together they leave [`RESERVED_DESCRIPTOR_COUNT`] descriptors free, since a failed write stops a replica.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    /// Accepted connections of clients, and those that have sent no request yet.
    pub client_count: usize,
    /// Connections to the leader that forward a request. As many stay pooled for each former leader.
    pub outgoing_forward_count: usize,
    /// Connections of followers that stay open after a forwarded request.
    pub incoming_forward_count: usize,
}

impl ConnectionLimits {
    /// Raises the soft limit of open files to the hard limit, and divides it.
    pub fn reserve_descriptors() -> Result<Self, ServerError> {
        let limit = getrlimit(Resource::Nofile);
        // After a failure the old soft limit applies.
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
        let limit = getrlimit(Resource::Nofile).current.and_then(|it| usize::try_from(it).ok());
        Self::divide_descriptors(limit.unwrap_or(usize::MAX))
    }

    fn divide_descriptors(open_file_limit: usize) -> Result<Self, ServerError> {
        if open_file_limit < MIN_OPEN_FILE_LIMIT {
            return Err(ServerError::OpenFileLimit { limit: open_file_limit });
        }
        let available_count = open_file_limit - RESERVED_DESCRIPTOR_COUNT;
        let client_count = (available_count / 7 * 4).min(MAX_CONNECTION_COUNT);
        let forward_count =
            ((available_count - client_count) / (2 * MAX_PEER_COUNT)).min(client_count);
        Ok(Self {
            client_count,
            outgoing_forward_count: forward_count,
            incoming_forward_count: MAX_PEER_COUNT * forward_count,
        })
    }
}
