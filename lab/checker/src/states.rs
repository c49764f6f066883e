//! The rules on the sequence of states that each end of a channel reports. They run as the records
//! arrive, so only each state's version is kept.

use std::collections::VecDeque;

use meshpay_history::{Fingerprint, NodeId, StateCause, Time};

use crate::guarantee::Exclusion;
use crate::run::Node;
use crate::verdict::{Context, Findings, Subject};
use crate::{Channel, Outcome, Rule, Run};

/// How many states an end keeps for comparison with its peer's, whose records may lag by the time
/// tolerance.
const RECENT_STATE_COUNT: usize = 8;

/// A channel state.
#[derive(Clone, Copy)]
pub(crate) struct State {
    pub version: u64,
    pub hash: Fingerprint,
    /// In the order of [`Channel::nodes`].
    pub balances: [u64; 2],
    /// The total of each end's refills that the state includes, which names its successor of the channel.
    pub refills: [u64; 2],
    pub locked_cents: u128,
    pub pending_list: Option<Fingerprint>,
}

impl State {
    fn get_signed_version(&self) -> u64 {
        self.version.saturating_add(u64::from(self.pending_list.is_some()))
    }

    fn has_same_content(&self, other: &State) -> bool {
        (self.hash, self.balances, self.refills) == (other.hash, other.balances, other.refills)
    }
}

/// A state, as one end reported it.
pub(crate) struct Report {
    pub time: Time,
    pub channel_index: usize,
    pub side: usize,
    pub cause: StateCause,
    pub state: State,
}

impl Report {
    fn get_context(&self) -> Context {
        Context { subject: Subject::Channel(self.channel_index), time: self.time }
    }
}

/// From `time` on, an end held `version` and had signed a list for `signed_version`.
#[derive(Clone, Copy)]
pub(crate) struct VersionChange {
    pub time: Time,
    pub version: u64,
    pub signed_version: u64,
}

/// What is known of one end of a channel.
#[derive(Default)]
pub(crate) struct EndState {
    /// Every change of version, including the reset to 0 at a disk loss.
    pub versions: Vec<VersionChange>,
    /// The newest states on the end's present disk, one per version.
    recent_states: VecDeque<State>,
    /// The open locks of the newest state that the end acted on; sorted.
    open_lock_indices: Vec<usize>,
    highest_version: u64,
    /// The refills in the last state that the end reported.
    pub last_refills: [u64; 2],
    /// The highest refills in any of its states, which the ledger must have made.
    pub highest_refills: [u64; 2],
    /// After a power loss and until the resume: the lowest version that the end may resume at.
    resume_floor: Option<u64>,
    /// A disk loss from which the end has not resumed.
    unrecovered_loss_time: Option<Time>,
    /// When the first resume after a disk loss advanced the loaded state, and so showed the loss to the node; sorted.
    pub loss_detection_times: Vec<Time>,
    /// The time and version of a report that was two or more versions ahead of the peer.
    lead: Option<(Time, u64)>,
    /// When the end lost its disk, or loaded a version that it had not reported; sorted.
    gap_times: Vec<Time>,
    /// When the end resumed; sorted. It reports every open funding lock after each time.
    pub resume_times: Vec<Time>,
    /// From the first state on each of the end's disks until the loss of that disk, or the end of the funding lock
    /// under a hub channel; disjoint and sorted.
    pub loaded_intervals: Vec<(Time, Time)>,
    /// When the end could have signed a list and had none pending; disjoint and sorted.
    pub idle_intervals: Vec<(Time, Time)>,
}

impl EndState {
    /// Returns the newest state on the end's present disk.
    pub fn get_newest_state(&self) -> Option<&State> {
        self.recent_states.back()
    }

    /// Notes that the end no longer has the channel from `time` on.
    pub fn unload(&mut self, time: Time) {
        if let Some((_, end)) = self.loaded_intervals.last_mut() {
            *end = time.min(*end);
        }
    }

    /// Returns since when the end has not had the channel, or [`Time::MAX`] if it has it by its last report.
    pub fn get_unload_time(&self) -> Time {
        self.loaded_intervals.last().map_or(Time(i64::MIN), |(_, end)| *end)
    }

    /// Returns whether the end may have skipped the report of a version from `start` to `end`.
    pub fn has_gap(&self, start: Time, end: Time) -> bool {
        let index = self.gap_times.partition_point(|&time| time < start);
        self.gap_times.get(index).is_some_and(|&time| time <= end)
    }

    fn set_idle(&mut self, time: Time, is_idle: bool) {
        match self.idle_intervals.last_mut().filter(|(_, end)| *end == Time::MAX) {
            Some((_, end)) if !is_idle => *end = time,
            None if is_idle => self.idle_intervals.push((time, Time::MAX)),
            _ => {}
        }
    }

    fn push_state(&mut self, &Report { time, state, cause, .. }: &Report) {
        let version = state.version;
        if cause == StateCause::Resumed {
            self.resume_times.push(time);
        }
        if cause != StateCause::Updated && self.get_unload_time() < Time::MAX {
            self.loaded_intervals.push((time, Time::MAX));
        }
        self.set_idle(time, cause != StateCause::Loaded && state.pending_list.is_none());
        if cause == StateCause::Loaded && version > self.versions.last().map_or(0, |it| it.version)
        {
            self.gap_times.push(time);
        }
        let signed_version = state.get_signed_version();
        let last_versions = self.versions.last().map(|last| (last.version, last.signed_version));
        if last_versions != Some((version, signed_version)) {
            self.versions.push(VersionChange { time, version, signed_version });
        }
        self.highest_version = self.highest_version.max(version);
        self.last_refills = state.refills;
        self.highest_refills =
            [0, 1].map(|side| self.highest_refills[side].max(state.refills[side]));
        if self.unrecovered_loss_time.is_none() {
            self.recent_states.retain(|recent| recent.version < version);
            if self.recent_states.len() == RECENT_STATE_COUNT {
                self.recent_states.pop_front();
            }
            self.recent_states.push_back(state);
        }
    }
}

fn describe_end(channel: &Channel, side: usize) -> String {
    let kind = if channel.reservation_index.is_some() { "hub channel" } else { "channel" };
    format!("node {} on its {kind} to node {}", channel.nodes[side], channel.nodes[1 - side])
}

/// Notes that `node` must resume each of its channels, and excludes those whose only other copy is
/// lost or untrusted.
pub(crate) fn handle_power_loss(run: &mut Run, node: NodeId, time: Time, is_disk_lost: bool) {
    let Node { channel_indices, hub_channel_indices, .. } = &run.nodes[node as usize];
    for &index in channel_indices.iter().chain(hub_channel_indices) {
        let channel = &mut run.channels[index];
        let side = channel.get_side(node);
        let (peer, peer_end) = (channel.nodes[1 - side], &channel.ends[1 - side]);
        let exclusion = match peer_end.unrecovered_loss_time {
            _ if !is_disk_lost => None,
            _ if run.nodes[peer as usize].is_dishonest => Some(format!(
                "node {node} lost its disk at {time} and its channel peer {peer} is dishonest"
            )),
            loss_time => loss_time.map(|loss_time| {
                format!(
                    "nodes {peer} and {node} lost their disks at {loss_time} and {time}, with no \
                     exchange on their channel in between"
                )
            }),
        };
        // The peer's newest state is a copy that survives this fault.
        let floor = peer_end.get_newest_state().map_or(0, |state| state.version);
        channel.exclusions.extend(exclusion.map(|description| Exclusion { time, description }));
        let end = &mut channel.ends[side];
        end.resume_floor = Some(floor);
        end.set_idle(time, false);
        if is_disk_lost {
            end.unrecovered_loss_time.get_or_insert(time);
            end.gap_times.push(time);
            end.recent_states.clear();
            end.unload(time);
            end.versions.push(VersionChange { time, version: 0, signed_version: 0 });
            // The copy that a restarted peer would have caught up with is gone.
            let peer_floor = &mut channel.ends[1 - side].resume_floor;
            *peer_floor = peer_floor.map(|_| 0);
        }
    }
}

/// Checks and records one state.
pub(crate) fn handle_state(run: &mut Run, findings: &mut Findings, report: &Report) {
    let Report { side, state, .. } = *report;
    let tolerance_us = run.header.time_tolerance_us;
    let is_peer_honest = run.is_honest(run.channels[report.channel_index].nodes[1 - side]);
    let channel = &mut run.channels[report.channel_index];
    let total =
        state.balances.iter().map(|&cents| u128::from(cents)).sum::<u128>() + state.locked_cents;
    // A hub channel has no successor. The refills of any other are compared with the ledger's at its payout.
    let expected =
        channel.compute_total(channel.reservation_index.map_or(state.refills, |_| [0; 2]));
    findings.check_rule(Rule::ConstantTotal, report.get_context(), total == expected, || {
        let end = describe_end(channel, side);
        format!("{end} holds {total} cents in version {}; expected {expected}", state.version)
    });
    check_succession(channel, findings, report, is_peer_honest);
    if report.cause != StateCause::Loaded {
        check_resume(channel, findings, report, is_peer_honest);
    }
    if is_peer_honest {
        check_against_peer(channel, findings, report, tolerance_us);
    }
    channel.ends[side].push_state(report);
}

/// Compares a state with the one before it on the same disk.
fn check_succession(
    channel: &Channel,
    findings: &mut Findings,
    report: &Report,
    is_peer_honest: bool,
) {
    let (state, context) = (&report.state, report.get_context());
    let Some(previous) = channel.ends[report.side].get_newest_state() else { return };
    let keeps_list = previous.pending_list.is_none() || previous.pending_list == state.pending_list;
    let keeps_refills = (0..2).all(|side| state.refills[side] >= previous.refills[side]);
    let is_successor = (state.version > previous.version && keeps_refills)
        || (state.version == previous.version && state.has_same_content(previous) && keeps_list);
    let is_loaded = report.cause == StateCause::Loaded;
    let rule = if is_loaded { Rule::NothingForgotten } else { Rule::NoOldState };
    findings.check_rule(rule, context, is_successor, || {
        let describe_state = |state: &State| {
            format!(
                "version {} (hash {}, list {:?})",
                state.version, state.hash, state.pending_list
            )
        };
        format!(
            "{} went from {} to {} ({:?}) with its disk intact{}",
            describe_end(channel, report.side),
            describe_state(previous),
            describe_state(state),
            report.cause,
            if is_peer_honest { "" } else { "; the peer is dishonest" }
        )
    });
}

/// Checks the first state that an end acts on after a power loss.
fn check_resume(
    channel: &mut Channel,
    findings: &mut Findings,
    report: &Report,
    is_peer_honest: bool,
) {
    let end = &mut channel.ends[report.side];
    let versions = (report.state.version, report.state.get_signed_version());
    let is_advanced =
        end.versions.last().is_some_and(|it| (it.version, it.signed_version) < versions);
    if end.unrecovered_loss_time.take().is_some() && is_advanced {
        end.loss_detection_times.push(report.time);
    }
    let Some(floor) = end.resume_floor.take() else { return };
    let (version, context) = (report.state.version, report.get_context());
    findings.check_rule(Rule::NoOldState, context, report.cause == StateCause::Resumed, || {
        format!("{} signed version {version} before it resumed", describe_end(channel, report.side))
    });
    findings.check_rule(Rule::NoOldState, context, version >= floor || !is_peer_honest, || {
        let end = describe_end(channel, report.side);
        format!("{end} resumed at version {version}; its peer held version {floor}")
    });
}

/// Compares a state with the peer's states.
fn check_against_peer(
    channel: &mut Channel,
    findings: &mut Findings,
    report: &Report,
    tolerance_us: u64,
) {
    let Report { time, side, state, cause, .. } = *report;
    let is_loaded = cause == StateCause::Loaded;
    if let Some((lead_time, lead_version)) = channel.ends[1 - side].lead {
        // Real processes log with different clocks, and a power loss can drop the end of a log.
        let is_log_truncated = is_loaded && tolerance_us > 0;
        let is_in_time = time <= lead_time.add_us(tolerance_us.saturating_mul(2));
        if is_log_truncated || (is_in_time && state.version >= lead_version - 1) {
            channel.ends[1 - side].lead = None;
        } else if !is_in_time {
            report_lead(channel, report.channel_index, 1 - side, findings);
        }
    }
    if is_loaded {
        return;
    }
    let peer_end = &channel.ends[1 - side];
    let twin = peer_end.recent_states.iter().find(|other| other.version == state.version);
    let is_equal = twin.is_none_or(|twin| twin.has_same_content(&state));
    findings.check_rule(Rule::OnePendingState, report.get_context(), is_equal, || {
        format!(
            "{} holds a different version {} than its peer",
            describe_end(channel, side),
            state.version
        )
    });
    if state.version.saturating_sub(peer_end.highest_version) > 1 {
        channel.ends[side].lead.get_or_insert((time, state.version));
    }
}

/// Reports that the end at `side` was two or more versions ahead of its peer, if it was.
pub(crate) fn report_lead(
    channel: &mut Channel,
    index: usize,
    side: usize,
    findings: &mut Findings,
) {
    if let Some((time, version)) = channel.ends[side].lead.take() {
        let context = Context { subject: Subject::Channel(index), time };
        findings.check_rule(Rule::OnePendingState, context, false, || {
            let end = describe_end(channel, side);
            format!("{end} held version {version} before its peer held version {}", version - 1)
        });
    }
}

/// Notes which locks entered and left an end's state.
pub(crate) fn handle_open_locks(
    run: &mut Run,
    findings: &mut Findings,
    report: &Report,
    mut open_indices: Vec<usize>,
) {
    open_indices.sort_unstable();
    let channel = &mut run.channels[report.channel_index];
    let node = channel.nodes[report.side];
    let previous_indices = &mut channel.ends[report.side].open_lock_indices;
    for &index in previous_indices.iter().filter(|index| open_indices.binary_search(index).is_err())
    {
        let lock = &mut run.locks[index];
        lock.ends[usize::from(lock.receiver == node)].close_time = Some(report.time);
    }
    for &index in open_indices.iter().filter(|index| previous_indices.binary_search(index).is_err())
    {
        let lock = &mut run.locks[index];
        let end = &mut lock.ends[usize::from(lock.receiver == node)];
        end.open_time.get_or_insert(report.time);
        if let Some(close_time) = end.close_time.take() {
            end.resolution = None;
            end.closed_intervals.push((close_time, report.time));
            let is_disk_lost = run.nodes[node as usize].find_disk_loss(close_time).is_some();
            let context = Context { subject: Subject::Lock(index), time: report.time };
            findings.check_rule(Rule::AtomicOutcome, context, is_disk_lost, || {
                format!(
                    "{} is open again at node {node}, after it closed at {close_time}",
                    lock.describe()
                )
            });
        }
    }
    for &index in open_indices.iter().filter(|_| report.cause == StateCause::Resumed) {
        let lock = &mut run.locks[index];
        lock.ends[usize::from(lock.receiver == node)].recover_time.get_or_insert(report.time);
    }
    *previous_indices = open_indices;
}

/// Notes that `node` resolved a lock. One message can advance an end by two versions, so the lock
/// may appear in none of the end's states.
pub(crate) fn handle_resolution(
    run: &mut Run,
    findings: &mut Findings,
    index: usize,
    node: NodeId,
    (time, outcome): (Time, Outcome),
) {
    let lock = &mut run.locks[index];
    let channel = &mut run.channels[lock.channel_index];
    channel.ends[channel.get_side(node)].open_lock_indices.retain(|&other| other != index);
    let end = &mut lock.ends[usize::from(lock.receiver == node)];
    end.open_time.get_or_insert(time);
    end.close_time.get_or_insert(time);
    if let Some((earlier_time, earlier)) = end.resolution.replace((time, outcome)) {
        let is_disk_lost = run.nodes[node as usize].find_disk_loss(earlier_time).is_some();
        let context = Context { subject: Subject::Lock(index), time };
        findings.check_rule(
            Rule::AtomicOutcome,
            context,
            earlier == outcome || is_disk_lost,
            || format!("node {node} changed {} from {earlier:?} to {outcome:?}", lock.describe()),
        );
    }
}
