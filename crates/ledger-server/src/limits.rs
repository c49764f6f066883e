//! The limits of replication.

/// The numbers of replicas that a cluster can grow or change to. An even number survives no more failures.
pub const REPLICA_COUNTS: [usize; 2] = [3, 5];

/// Fails unless `count` is one of [`REPLICA_COUNTS`].
pub fn check_replica_count(count: usize) -> Result<(), String> {
    match REPLICA_COUNTS.contains(&count) {
        true => Ok(()),
        false => Err(format!("a cluster has 3 or 5 replicas, not {count}")),
    }
}
