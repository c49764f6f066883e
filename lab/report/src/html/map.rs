//! The town map: its controls, and the data that `map.js` draws. Positions are whole metres.

use std::collections::BTreeMap;

use maud::{Markup, PreEscaped, html};
use meshpay_history::{NodeId, Time};
use meshpay_scenario::{Node, NodeKind};
use serde::Serialize;

use super::absence::{Absence, AbsenceFinder};
use crate::figures::Analysis;
use crate::stages::list_waits;
use crate::{Cause, Stage};

/// A run with more payments shows an evenly spaced sample, which bounds the page at about 15 MB.
const MAX_PAYMENT_COUNT: usize = 30_000;
const MAX_WAIT_COUNT: usize = 60;
/// A node that signs within this time, a few commits, did not wait.
const MAX_SIGNING_TIME_MS: u64 = 50;
/// The most positions in all snapshots of the town together, and the most snapshots.
const MAX_POSITION_COUNT: usize = 80_000;
const MAX_SNAPSHOT_COUNT: usize = 12;

type Point = [i64; 2];

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Town<'a> {
    duration_s: f64,
    kiosks: Vec<NodeId>,
    names: Vec<&'a str>,
    /// Every node's position in the middle of each of equal parts of the storm.
    snapshots: Vec<Vec<Option<Point>>>,
    /// `payments` has one in this many of the run's.
    sample_step: usize,
    payments: Vec<Payment<'a>>,
}

/// Index, start in seconds, payer, payee, cents, whether it is a counter payment, failure reason,
/// cause, where it stalled, its nodes' positions at its start, its waits, and a device that was absent.
type Payment<'a> = (
    usize,
    f64,
    NodeId,
    NodeId,
    u64,
    bool,
    Option<&'a str>,
    Option<Cause>,
    Option<Point>,
    BTreeMap<NodeId, Point>,
    Vec<Wait>,
    Option<(NodeId, Absence)>,
);

/// Stage, attempt number, sender, receiver, and start and end in milliseconds from the offer.
type Wait = (Stage, usize, NodeId, NodeId, u64, Option<u64>);

fn find_point(node: &Node, time_us: u64) -> Option<Point> {
    node.get_position(time_us)
        .map(|position| [position.x_m, position.y_m].map(|m| m.round() as i64))
}

fn build_payment<'a>(
    analysis: &'a Analysis,
    absences: &AbsenceFinder,
    index: usize,
) -> Payment<'a> {
    let (row, diagnosis) = (&analysis.rows[index], analysis.diagnoses[index]);
    let offer = row.offer;
    let to_milliseconds = |time: Time| time.get_elapsed_us(row.get_start()) / 1000;
    let waits = row.payment.map(|payment| list_waits(analysis.run, payment)).unwrap_or_default();
    let waits: Vec<Wait> = (waits.into_iter())
        .map(|wait| {
            let number = wait.attempt_index.map_or(0, |index| index + 1);
            let [sender, receiver] = wait.nodes;
            (
                wait.stage,
                number,
                sender,
                receiver,
                to_milliseconds(wait.start),
                wait.end.map(to_milliseconds),
            )
        })
        .filter(|&(stage, .., start, end)| {
            stage != Stage::Sign || end.is_none_or(|end| end - start > MAX_SIGNING_TIME_MS)
        })
        .take(MAX_WAIT_COUNT)
        .collect();
    let locate =
        |node: NodeId| find_point(analysis.scenario.nodes.get(node as usize)?, offer.time_us);
    let nodes = waits.iter().flat_map(|wait| [wait.2, wait.3]).chain([offer.payer, offer.payee]);
    (
        index,
        row.get_start().to_seconds().round(),
        offer.payer,
        offer.payee,
        offer.amount_cents,
        row.is_counter(),
        row.get_reason(),
        diagnosis.map(|diagnosis| diagnosis.cause),
        diagnosis.and_then(|diagnosis| locate(diagnosis.nodes[0])),
        nodes.filter_map(|node| Some((node, locate(node)?))).collect(),
        waits,
        diagnosis.and_then(|diagnosis| absences.find_absent_node(row, &diagnosis)),
    )
}

fn build_town<'a>(analysis: &'a Analysis) -> Town<'a> {
    let (nodes, duration_us) = (&analysis.scenario.nodes, analysis.scenario.settings.duration_us);
    let snapshot_count =
        (MAX_POSITION_COUNT / nodes.len().max(1)).clamp(1, MAX_SNAPSHOT_COUNT) as u64;
    let snapshots = (0..snapshot_count).map(|index| {
        let time_us = duration_us / (2 * snapshot_count) * (2 * index + 1);
        nodes.iter().map(|node| find_point(node, time_us)).collect()
    });
    let absences = AbsenceFinder::new(analysis.scenario);
    let step = analysis.rows.len().div_ceil(MAX_PAYMENT_COUNT).max(1);
    Town {
        duration_s: Time::from_us(duration_us).to_seconds(),
        kiosks: (0..)
            .zip(nodes)
            .filter(|(_, node)| node.kind == NodeKind::Kiosk)
            .map(|(id, _)| id)
            .collect(),
        names: nodes.iter().map(|node| node.name.as_str()).collect(),
        snapshots: snapshots.collect(),
        sample_step: step,
        payments: (0..analysis.rows.len())
            .step_by(step)
            .map(|index| build_payment(analysis, &absences, index))
            .collect(),
    }
}

/// Returns the map's section, which is empty if the scenario has no positions or no payments.
pub(super) fn render_map(analysis: &Analysis) -> Markup {
    let has_positions = analysis.scenario.nodes.iter().any(|node| node.get_position(0).is_some());
    if !has_positions || analysis.rows.is_empty() {
        return html! {};
    }
    let json = serde_json::to_string(&build_town(analysis)).expect("the keys are integers");
    html! {
        section {
            div.controls {
                h2 { "Town" }
                label { "Payment " input #payment-index type="number" min="0"; }
                select #cause-filter aria-label="Which payments to step through" {}
                button #next-payment type="button" { "Next" }
                button #replay type="button" { "Replay" }
                input #progress type="range" min="0" max="1" step="any" aria-label="Replay position";
                output #clock {}
                label { input #zoom type="checkbox"; " Zoom" }
            }
            div.town {
                div {
                    canvas #map role="img" aria-label="Map of the town with the chosen payment" {}
                    p.legend #map-legend {}
                    p #stall-summary {}
                    table #stall-places {}
                }
                div.waits { p #payment-summary aria-live="polite" {} table #waits {} }
            }
            // A name cannot end the element, since JSON reads the escape as the same character.
            script #town-data type="application/json" { (PreEscaped(json.replace('<', "\\u003c"))) }
            script type="module" { (PreEscaped(include_str!("map.js"))) }
        }
    }
}
