//! The rules that need the whole history.

mod channels;
mod funding;
mod hubs;
mod invoices;
pub(crate) mod lock_bound;
mod locks;
mod money;
mod payments;

use std::collections::HashMap;

use meshpay_history::{ChannelName, PaymentStatus, Time};

use crate::verdict::{Context, Findings, Subject};
use crate::{Rule, Run, Verdict, guarantee};

/// Decides each lock's outcome, applies the rules, and adds `findings` to theirs.
pub(crate) fn check_run(
    run: &mut Run,
    channel_names: &HashMap<ChannelName, usize>,
    mut findings: Findings,
    end_time: Time,
) -> Verdict {
    let context = Context { subject: Subject::Run, time: end_time };
    findings.check_rule(Rule::FinishedAfterDrain, context, run.drain_time.is_some(), || {
        "the history has no drain record, so the run is incomplete".to_owned()
    });
    funding::decide_totals(run, &mut findings);
    hubs::end_channels(run);
    funding::check_reservations(run, channel_names, &mut findings);
    locks::decide_outcomes(run, &mut findings);
    locks::check_relays(run, channel_names, &mut findings);
    hubs::check_totals(run, &mut findings);
    channels::check_channels(run, &mut findings, end_time);
    payments::check_payments(run, &mut findings, end_time);
    invoices::check_invoices(run, &mut findings);
    money::check_node_balances(run, &mut findings, end_time);
    let locks = lock_bound::check_lock_bound(run, &mut findings);
    guarantee::attribute_findings(run, &mut findings.list);
    Verdict {
        locks,
        committed_at_deadline_count: payments::count_answers(run, PaymentStatus::Committed),
        recovering_at_deadline_count: payments::count_answers(run, PaymentStatus::Recovering),
        abandoned_nodes: hubs::list_abandoned_nodes(run),
        ..findings.build_verdict()
    }
}
