//! What a replica learns from the others after a boot, before it votes or stores an entry. Its own disk
//! may be old or empty, and it cannot tell. Rules R2 to R5 and R9.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use super::Replica;
use crate::peer::messages::{Position, Request};
use crate::peer::network::{CALL_TIMEOUT, Peer};
use crate::raft_types::{LeaderId, LogId, Membership, ReplicaId, Vote, is_sole_voter};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const POSITION_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// Upper bounds of what the replica may have promised before its boot.
#[derive(Debug, Default, PartialEq)]
struct Bounds {
    voted_leader_id: Option<LeaderId>,
    floor: Option<LogId>,
    loss_log_id: Option<LogId>,
}

impl Replica {
    /// Waits for the leader or for all other voters, adopts their vote, and returns the floor.
    pub(super) async fn catch_up(self: &Arc<Self>) -> io::Result<Option<LogId>> {
        #[cfg(feature = "defects")]
        if std::env::var_os("MESHPAY_LEDGER_SKIP_CATCH_UP").is_some() {
            while self.storage.get_metadata().identity.is_none() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            return Ok(None);
        }
        let bounds = self.wait_for_bounds().await?;
        self.record_loss(bounds.loss_log_id).await?;
        if let Some(leader_id) = bounds.voted_leader_id
            && self.get_position().voted_leader_id < Some(leader_id)
        {
            let vote = Vote::new(leader_id.term, leader_id.node_id);
            self.storage.update_metadata(move |metadata| metadata.vote = Some(vote)).await?;
        }
        Ok(bounds.floor)
    }

    async fn wait_for_bounds(self: &Arc<Self>) -> io::Result<Bounds> {
        let (mut survey, mut reported_at) = (Survey::default(), Instant::now());
        loop {
            let mut awaited = match self.is_single() {
                true => {
                    "its cluster. The directory holds a single ledger, which runs without --join"
                }
                false => "a replica to connect; `ledger set-replicas` adds a new one",
            }
            .to_owned();
            let metadata = self.storage.get_metadata();
            let membership = self.get_newest_membership();
            // With `--join`, a single replica's database is an image from before the cluster grew.
            let is_joining = self.config.join_key_file.is_some();
            if let Some(id) = metadata.get_replica_id()
                && membership.nodes().count() > usize::from(is_joining)
            {
                let others = membership.nodes().filter(|(other, _)| **other != id);
                let peers = Vec::from_iter(others.map(|(id, node)| self.get_peer(*id, &node.addr)));
                if let Some((log_id, membership)) = request_blank_entry(&peers).await {
                    if membership.get_node(&id).is_some() {
                        self.learn_membership(&membership);
                        let voted_leader_id = Some(log_id.leader_id);
                        return Ok(Bounds {
                            voted_leader_id,
                            floor: Some(log_id),
                            loss_log_id: None,
                        });
                    }
                    if metadata.get_end_log_id().is_some() {
                        return Err(io::Error::other(format!(
                            "replica {id} was removed from the cluster. To add this machine again, \
                             start it with --join on an empty --data-dir"
                        )));
                    }
                    // A removed replica has connected first, and named this address's earlier id.
                    self.storage.update_metadata(|metadata| metadata.identity = None).await?;
                    survey = Survey::default();
                    continue;
                }
                for (peer, position) in request_positions(&peers).await {
                    self.learn_membership(&position.membership);
                    survey.round.insert(peer, position);
                }
                match survey.evaluate(id, &self.get_position(), &self.config.excluded_replicas) {
                    Progress::Complete(_) if is_joining && self.is_single() => {
                        survey = Survey::default()
                    }
                    Progress::Complete(bounds) => return Ok(bounds),
                    Progress::BehindLearner(learner_id) => {
                        survey = Survey::default();
                        awaited = format!(
                            "a newer database: the learner {learner_id} has entries that this one lacks. If there is \
                             none, erase the learners' directories, and start this replica once with --recover"
                        );
                    }
                    Progress::NextRound => continue,
                    Progress::Awaiting(ids) => {
                        awaited = format!("a leader, or for replicas {ids:?}")
                    }
                }
            }
            if reported_at.elapsed() >= REPORT_INTERVAL {
                tracing::warn!("not serving: waiting for {awaited}");
                reported_at = Instant::now();
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns the entry that a leader has committed without this replica, and that leader's membership.
async fn request_blank_entry(peers: &[Peer]) -> Option<(LogId, Membership)> {
    let calls = peers.iter().map(|peer| peer.call(&Request::CommitBlank, CALL_TIMEOUT));
    let mut calls = FuturesUnordered::from_iter(calls);
    while let Some(result) = calls.next().await {
        if let Ok(reply) = result {
            return Some(reply);
        }
    }
    None
}

async fn request_positions(peers: &[Peer]) -> Vec<(ReplicaId, Position)> {
    let calls = peers.iter().map(async |peer| {
        Some((peer.id, peer.call(&Request::GetPosition, POSITION_TIMEOUT).await.ok()?))
    });
    join_all(calls).await.into_iter().flatten().collect()
}

/// Two consecutive rounds of positions from all other voters. One is not enough: between its replies, a
/// message from before the boot can reach a replica that has replied, and leave one that has not.
#[derive(Default)]
struct Survey {
    first_round: Option<BTreeMap<ReplicaId, Position>>,
    round: BTreeMap<ReplicaId, Position>,
}

#[derive(Debug, PartialEq)]
enum Progress {
    Awaiting(Vec<ReplicaId>),
    NextRound,
    /// This replica is the only voter, and its disk is older than that of a learner, which cannot lead.
    BehindLearner(ReplicaId),
    Complete(Bounds),
}

impl Survey {
    fn evaluate(
        &mut self,
        own_id: ReplicaId,
        own: &Position,
        excluded: &BTreeSet<ReplicaId>,
    ) -> Progress {
        let mut positions = Vec::from_iter(self.first_round.iter().flatten().chain(&self.round));
        positions.push((&own_id, own));
        let (longest_id, longest) =
            positions.iter().max_by_key(|(_, it)| it.end_log_id).expect("own is listed");
        // The learners of a sole voter may have become the majority since its disk was written.
        let is_single = is_sole_voter(&longest.membership, own_id);
        let mut required = Vec::from_iter(longest.membership.nodes().map(|(id, _)| *id));
        required.retain(|id| is_single || longest.membership.voter_ids().any(|it| it == *id));
        required.retain(|id| *id != own_id && !excluded.contains(id));
        let list_missing = |round: &BTreeMap<_, _>| {
            Vec::from_iter(required.iter().copied().filter(|id| !round.contains_key(id)))
        };
        let missing = list_missing(&self.round);
        if !missing.is_empty() || longest.end_log_id.is_none() {
            return Progress::Awaiting(missing);
        }
        if self.first_round.as_ref().is_none_or(|round| !list_missing(round).is_empty()) {
            self.first_round = Some(std::mem::take(&mut self.round));
            return Progress::NextRound;
        }
        if is_single && longest.end_log_id > own.end_log_id {
            return Progress::BehindLearner(**longest_id);
        }
        let is_suspect = |id: &&ReplicaId| {
            excluded.contains(id)
                || positions.iter().any(|(other, it)| other == id && it.is_disk_suspect)
        };
        let mut voter_sets = longest.membership.get_joint_config().iter();
        let has_lost_majority =
            voter_sets.any(|ids| 2 * ids.iter().filter(is_suspect).count() > ids.len());
        let mut voted_leader_id = positions.iter().filter_map(|(_, it)| it.voted_leader_id).max();
        let mut loss_log_id = positions.iter().filter_map(|(_, it)| it.loss_log_id).max();
        if let Some(leader_id) = voted_leader_id.as_mut().filter(|_| has_lost_majority) {
            // A surviving leader may have been replaced by one that is forgotten. A vote in the next
            // term forces an election, whose votes carry the loss.
            *leader_id = LeaderId { term: leader_id.term + 1, node_id: own_id };
            loss_log_id = Some(LogId::new(*leader_id, 0));
        }
        Progress::Complete(Bounds { voted_leader_id, floor: longest.end_log_id, loss_log_id })
    }
}

#[cfg(test)]
mod tests {
    use openraft::BasicNode;

    use super::*;

    fn build_position(term: u64, index: u64, voters: &[ReplicaId]) -> Position {
        let leader_id = LeaderId { term, node_id: 2 };
        let nodes = BTreeMap::from_iter(voters.iter().map(|id| (*id, BasicNode::default())));
        Position {
            voted_leader_id: Some(leader_id),
            end_log_id: Some(LogId::new(leader_id, index)),
            membership: Membership::new(None, nodes.into()),
            is_disk_suspect: false,
            loss_log_id: None,
        }
    }

    /// Adds `reports` to the survey of replica 1, whose disk knows the voters 1 to 3.
    fn add_reports(survey: &mut Survey, reports: &[(ReplicaId, &Position)]) -> Progress {
        survey.round.extend(reports.iter().map(|(id, position)| (*id, (*position).clone())));
        survey.evaluate(1, &build_position(1, 1, &[1, 2, 3]), &BTreeSet::new())
    }

    #[test]
    fn survey_needs_two_rounds_of_all_voters_and_takes_the_maxima_of_both() {
        let [high, low] = [9, 5].map(|index| build_position(index, index, &[1, 2, 3]));
        let mut survey = Survey::default();
        assert_eq!(add_reports(&mut survey, &[(2, &high)]), Progress::Awaiting(vec![3]));
        assert_eq!(add_reports(&mut survey, &[(3, &low)]), Progress::NextRound);
        assert_eq!(add_reports(&mut survey, &[(3, &low)]), Progress::Awaiting(vec![2]));
        let expected = Bounds {
            voted_leader_id: high.voted_leader_id,
            floor: high.end_log_id,
            loss_log_id: None,
        };
        assert_eq!(add_reports(&mut survey, &[(2, &low)]), Progress::Complete(expected));
    }

    #[test]
    fn longest_log_names_the_voters() {
        let newer = build_position(2, 9, &[1, 2, 7]);
        assert_eq!(
            add_reports(&mut Survey::default(), &[(2, &newer)]),
            Progress::Awaiting(vec![7])
        );
    }

    /// What one voter's disk shows after the fault.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum DiskState {
        /// It is intact, and has the confirmed entry.
        Current,
        /// It is intact, and was in the minority that had not stored the entry.
        Lagging,
        /// It is empty or a copy, and lacks the entry that it had acknowledged.
        Suspect,
        /// It had acknowledged the entry, and the operator has excluded it.
        Excluded,
    }

    /// Runs both rounds at replica 1, whose disk is the first of `states`. The confirmed entry has the index 9.
    fn run_survey(states: &[DiskState]) -> Bounds {
        let voters = Vec::from_iter(1..=states.len() as ReplicaId);
        let (mut positions, mut excluded) = (BTreeMap::new(), BTreeSet::new());
        for (&id, &state) in voters.iter().zip(states) {
            let index = if state == DiskState::Current { 9 } else { 5 };
            let position = Position {
                is_disk_suspect: state == DiskState::Suspect,
                ..build_position(3, index, &voters)
            };
            match state {
                DiskState::Excluded => _ = excluded.insert(id),
                _ => _ = positions.insert(id, position),
            }
        }
        let (own, mut survey) = (positions.remove(&1).unwrap(), Survey::default());
        for _ in 0..2 {
            survey.round.clone_from(&positions);
            if let Progress::Complete(bounds) = survey.evaluate(1, &own, &excluded) {
                return bounds;
            }
        }
        panic!("the survey of {states:?} is incomplete after two rounds");
    }

    /// Rule R9, in every combination of disks for which a majority had stored the entry.
    #[test]
    fn survey_keeps_a_confirmed_entry_or_records_a_loss() {
        use DiskState::{Current, Excluded, Lagging, Suspect};
        let mut lost_entry_count = 0;
        for voter_count in 1..=5 {
            for code in 0..1_usize << (2 * voter_count) {
                let get_state =
                    |index: usize| [Current, Lagging, Suspect, Excluded][code >> (2 * index) & 3];
                let states = Vec::from_iter((0..voter_count).map(get_state));
                let count_disks = |state| states.iter().filter(|it| **it == state).count();
                if states[0] == Excluded || 2 * count_disks(Lagging) >= voter_count {
                    continue;
                }
                let bounds = run_survey(&states);
                let has_entry = bounds.floor.is_some_and(|floor| floor.index == 9);
                lost_entry_count += usize::from(!has_entry);
                assert!(
                    has_entry || bounds.loss_log_id.is_some(),
                    "{states:?} lose the entry silently"
                );
                let has_lost_majority =
                    2 * (count_disks(Suspect) + count_disks(Excluded)) > voter_count;
                assert_eq!(bounds.loss_log_id.is_some(), has_lost_majority, "{states:?}");
                // A surviving leader of term 3 must not serve without an election.
                assert_eq!(bounds.voted_leader_id.unwrap().term, 3 + u64::from(has_lost_majority));
            }
        }
        assert!(lost_entry_count > 0);
    }
}
