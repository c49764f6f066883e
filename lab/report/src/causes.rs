//! Gives each late or failed payment one cause, from its longest wait.

use std::fmt;

use meshpay_checker::Run;
use meshpay_history::{NodeId, Time};
use meshpay_scenario::PaymentBound;
use serde::Serialize;

use crate::connectivity::Probe;
use crate::rows::Row;
use crate::stages::{Stage, Wait, list_waits};

/// Why a payment was not on time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A path with large enough channels exists, but even an omniscient router would have been late.
    OutsideBound,
    /// The two nodes of the longest wait had no live radio path for most of it.
    NoRadioRoute,
    /// They had a live path, but one is a phone that had just lost a link to a kiosk.
    StaleAddress,
    /// No channel path is short enough, or the payer's search for one took longest.
    NoChannelPath,
    /// No path has large enough channels, or those that the payer knew or tried lacked funds.
    Liquidity,
    /// What was waited for came late over a live path, or a channel had no free lock slot.
    Queueing,
    /// What was waited for never came, in spite of a live path.
    Timeout,
    /// The payee refused, a node restarted, or a clock or a fee was out of range.
    Other,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The cause of one payment, and where it stalled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Diagnosis {
    pub cause: Cause,
    pub stage: Option<Stage>,
    /// The sender and the receiver of the longest wait.
    pub nodes: [NodeId; 2],
    /// The probe that can change `cause` to a radio cause.
    probe_index: Option<usize>,
}

impl Diagnosis {
    /// Diagnoses a payment that was not on time. It may add a probe, for [`Self::apply_probe`].
    pub fn new(run: &Run, row: &Row, bound: &PaymentBound, probes: &mut Vec<Probe>) -> Self {
        let due_time = row.get_due_time();
        let end_time = row.get_judged_time();
        let wait = find_longest_wait(run, row, end_time);
        let nodes = wait.map_or([row.offer.payer, row.offer.payee], |wait| wait.nodes);
        let build =
            |cause| Self { cause, stage: wait.map(|wait| wait.stage), nodes, probe_index: None };
        if bound.hop_count.is_none() {
            return build(if bound.has_channel_path {
                Cause::Liquidity
            } else {
                Cause::NoChannelPath
            });
        }
        if bound.finish_us.is_none_or(|finish_us| Time::from_us(finish_us) > due_time) {
            // The bound uses only large enough channels, so their lack can also put it out of reach.
            let lacks_funds = !bound.is_funded && row.get_reason() != Some("node_down");
            return build(if lacks_funds { Cause::Liquidity } else { Cause::OutsideBound });
        }
        // A payment that was still open at its due time was late, whatever ended it afterwards.
        let early_reason = row.get_reason().filter(|_| end_time < due_time);
        let is_searching =
            wait.is_some_and(|wait| matches!(wait.stage, Stage::Search | Stage::Retry));
        let reason = if is_searching { row.get_reason() } else { early_reason };
        let failure = wait.and_then(|wait| wait.failure);
        if let Some(cause) = [reason, failure].into_iter().flatten().find_map(classify_failure) {
            return build(cause);
        }
        match wait {
            None => build(Cause::Other),
            Some(_) if is_searching && !bound.is_funded => build(Cause::Liquidity),
            Some(_) if is_searching => build(Cause::NoChannelPath),
            Some(wait) => {
                let has_arrived = wait.end.is_some() && wait.failure.is_none();
                let probe_index = Some(probes.len());
                let wait_end = wait.end.map_or(end_time, |end| end.min(end_time));
                probes.push(Probe::watch_interval(wait.nodes, wait.start, wait_end));
                Self {
                    probe_index,
                    ..build(if has_arrived { Cause::Queueing } else { Cause::Timeout })
                }
            }
        }
    }

    /// Takes the radio's state during the longest wait into account.
    pub fn apply_probe(&mut self, probes: &[Probe]) {
        match self.probe_index.map(|index| &probes[index]) {
            Some(probe) if !probe.is_mostly_live() => self.cause = Cause::NoRadioRoute,
            Some(probe) if probe.has_moved => self.cause = Cause::StaleAddress,
            _ => {}
        }
    }
}

/// Returns the wait that took most of the time until `end_time`. Of a payment that was committed by
/// then, the other attempts count only until the committed one started.
fn find_longest_wait<'a>(run: &'a Run, row: &Row<'a>, end_time: Time) -> Option<Wait<'a>> {
    let payment = row.payment?;
    let committed = (run.iter_attempts(payment).enumerate())
        .find(|(_, attempt)| attempt.commit_time.is_some_and(|time| time <= end_time));
    let waits = list_waits(run, payment).into_iter().filter(|wait| wait.stage != Stage::Settle);
    waits.max_by_key(|wait| {
        let other = committed.filter(|(index, _)| Some(*index) != wait.attempt_index);
        let limit = other.map_or(end_time, |(_, attempt)| attempt.start_time);
        let duration_us = wait.end.map_or(limit, |end| end.min(limit)).get_elapsed_us(wait.start);
        (duration_us, std::cmp::Reverse(wait.start))
    })
}

/// Returns the cause that a failure reason or a release cause settles by itself.
fn classify_failure(name: &str) -> Option<Cause> {
    let name = name.to_lowercase();
    let causes = [
        ("liquidity", Cause::Liquidity),
        ("locks", Cause::Queueing),
        ("refused", Cause::Other),
        ("invoice", Cause::Other),
        ("clock", Cause::Other),
        ("fee", Cause::Other),
        ("interrupted", Cause::Other),
        ("restarted", Cause::Other),
    ];
    causes.into_iter().find(|(word, _)| name.contains(word)).map(|(_, cause)| cause)
}
