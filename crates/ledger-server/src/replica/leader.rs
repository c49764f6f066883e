//! One period as the leader. A thread executes batches on a working copy of the state, and Raft commits
//! their changes. The next batch is executed while the previous one commits. Rules R6 and R7.

use std::cmp::Reverse;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::{FuturesOrdered, FuturesUnordered};
use meshpay_ledger::limits::LEADER_TIMEOUT;
use openraft::Instant as _;
use openraft::impls::ProgressResponder;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{POLL_INTERVAL, Replica, Session};
use crate::clock::{ClockOptions, MAX_REPLICA_SKEW, MajorityTime, read_system_time};
use crate::peer::messages::Request;
use crate::peer::network::CALL_TIMEOUT;
use crate::raft_types::{Batch, LeaderId};
use crate::storage::Storage;
use crate::worker::{ExecutedBatch, Worker};

/// The batches that may be in commit at once.
const PIPELINE_DEPTH: usize = 2;
/// How often the leader reads the other replicas' system clocks.
const CLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a leader waits for further system times once it has those of a majority.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);

impl Replica {
    /// Serves until this replica stops leading, loses its majority or fails a commit. The working copy
    /// is then discarded.
    pub(super) async fn lead(self: &Arc<Self>, session: &Session) -> io::Result<()> {
        let get_leader_id = || {
            // The heartbeats are disabled while this leader steps down, and an entry would replace them.
            let is_active = session.raft.runtime_config().is_heartbeat_enabled();
            session
                .raft
                .as_leader()
                .ok()
                .filter(|_| is_active)
                .map(|it| it.to_committed_leader_id())
        };
        let Some(leader_id) = get_leader_id() else { return Ok(()) };
        // Raft keeps a leader without a majority, and its commits never end. The requests behind them
        // would take all connections, which the other replicas need to catch up.
        let start = Instant::now();
        let has_majority = || {
            let acknowledged_at = session.get_raft_metrics().last_quorum_acked;
            self.is_single()
                || acknowledged_at.map_or(start.elapsed(), |it| it.elapsed()) < LEADER_TIMEOUT
        };
        let leadership_end = async {
            while get_leader_id() == Some(leader_id) && has_majority() {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::pin!(leadership_end);
        tokio::select! {
            // After this entry, the applied state includes everything that any leader has committed.
            result = session.raft.write_blank() => if result.is_err() { return Ok(()) },
            () = &mut leadership_end => return Ok(()),
        }
        let majority_time = tokio::select! {
            time = self.wait_for_majority_time(true) => time,
            () = &mut leadership_end => return Ok(()),
        };
        let (state, metadata) = self.storage.run_blocking(Storage::take_standby).await?;
        let (time_sender, majority_time) = watch::channel(majority_time);
        let time_updates = async {
            loop {
                sleep(CLOCK_INTERVAL).await;
                time_sender.send_replace(self.wait_for_majority_time(false).await);
            }
        };
        tokio::pin!(time_updates);
        let is_copy = metadata.has_unhandled_loss();
        let clock_options = ClockOptions { step_limit: self.step_limit.clone(), majority_time };
        let worker = Worker::start(&self.config, &self.identity, state, is_copy, clock_options);
        let mut worker = worker.map_err(io::Error::other)?;
        let mut log = BatchLog { session, leader_id, last_id: metadata.applied.batch_id };
        let commit = log.append(worker.finish_batch(Vec::new())).await;
        tokio::select! {
            batch = commit => if batch.is_none() { return Ok(()) },
            () = &mut leadership_end => return Ok(()),
        }
        self.storage.run_blocking(Storage::confirm_disk).await?;
        self.metrics.leader_terms.inc();

        let (jobs, queue) = mpsc::channel();
        let jobs = Arc::new(jobs);
        let (slot_sender, slots) = mpsc::channel();
        (0..PIPELINE_DEPTH).for_each(|_| _ = slot_sender.send(()));
        let (batch_sender, mut batches) = tokio::sync::mpsc::unbounded_channel();
        let mut revision_file = worker.open_revision_file().map_err(io::Error::other)?;
        let thread = tokio::task::spawn_blocking(move || worker.run(&queue, &slots, &batch_sender));
        self.jobs.send_replace(Arc::downgrade(&jobs));
        let mut commits = FuturesOrdered::new();
        loop {
            tokio::select! {
                batch = batches.recv() => {
                    let Some(batch) = batch else { break };
                    let (start, commit) = (Instant::now(), log.append(batch).await);
                    commits.push_back(async move { (commit.await, start.elapsed()) });
                }
                Some((batch, duration)) = commits.next() => {
                    let Some(batch) = batch else { break };
                    self.metrics.commit_duration.observe(duration.as_secs_f64());
                    self.metrics.clock_lag_s.set(batch.clock_lag.as_secs().cast_signed());
                    if let Some(revision) = batch.revision.filter(|_| self.is_single()) {
                        let write = move |_: &_| revision_file.write_revision(revision).map(|()| revision_file);
                        revision_file = self.storage.run_blocking(write).await?;
                    }
                    for (responder, answer) in batch.answers {
                        // A client that is gone repeats its request.
                        let _ = responder.send(answer);
                    }
                    let _ = slot_sender.send(());
                }
                () = &mut leadership_end => break,
                () = &mut time_updates => break,
            }
        }
        drop((jobs, slot_sender, commits));
        self.metrics.clock_lag_s.set(0);
        thread.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        Ok(())
    }

    /// Returns the latest time that the system clocks of a majority of the voters have reached, or `None` for
    /// a single voter. With `is_urgent`, it waits for further clocks only while that time is behind this
    /// replica's. Rule R7b.
    async fn wait_for_majority_time(self: &Arc<Self>, is_urgent: bool) -> Option<MajorityTime> {
        loop {
            let metadata = self.storage.get_metadata();
            let membership = metadata.get_membership();
            let voter_ids = Vec::from_iter(membership.voter_ids());
            if voter_ids.len() == 1 {
                return None;
            }
            let calls = voter_ids.iter().map(async |id| {
                if metadata.get_replica_id() == Some(*id) {
                    return Some(read_system_time());
                }
                let peer = self.get_peer(*id, &membership.get_node(id)?.addr);
                peer.call(&Request::GetSystemTime, CALL_TIMEOUT).await.ok()
            });
            let (mut calls, mut times) = (FuturesUnordered::from_iter(calls), Vec::new());
            let (mut majority_time, start) = (None, Instant::now());
            while majority_time
                .is_none_or(|time| !is_urgent || read_system_time() - time > MAX_REPLICA_SKEW)
            {
                let next = if majority_time.is_some() {
                    let remaining = CLOCK_TIMEOUT.saturating_sub(start.elapsed());
                    timeout(remaining, calls.next()).await.unwrap_or(None)
                } else {
                    calls.next().await
                };
                let Some(time) = next else { break };
                times.extend(time);
                times.sort_unstable_by_key(|time| Reverse(*time));
                majority_time = times.get(voter_ids.len() / 2).copied();
            }
            if let Some(time) = majority_time {
                return Some(MajorityTime::new(time));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Chains the batches of one working copy.
struct BatchLog<'a> {
    session: &'a Session,
    leader_id: LeaderId,
    last_id: u64,
}

impl BatchLog<'_> {
    /// Submits the records of `executed`. The returned future yields it once they are committed and applied.
    async fn append(
        &mut self,
        mut executed: ExecutedBatch,
    ) -> impl Future<Output = Option<ExecutedBatch>> + use<> {
        let id = rand::random();
        let parent_id = std::mem::replace(&mut self.last_id, id);
        let batch = Batch { id, parent_id, records: std::mem::take(&mut executed.records) };
        let (responder, completion) = ProgressResponder::complete_only();
        // If Raft has stopped, it drops the responder.
        let _ =
            self.session.raft.write(batch).with_leader(self.leader_id).responder(responder).await;
        async move { completion.await.ok()?.ok()?.data.then_some(executed) }
    }
}
