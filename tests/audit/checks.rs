//! Judges a record against the promises. `money.rs` has the checks of amounts.

use std::collections::{HashMap, HashSet};

use meshpay_runtime::model::{ChannelPhase, Event, InvoiceStatus, Payment, PaymentStatus};

use crate::receipt::verify_receipt;
use crate::record::{Call, FaultKind, Order, PaymentId, Record, Sample, Subscription};

/// An answer is late if its node answered this many consecutive requests for its channels between
/// the deadline and that answer. On an idle machine they take 0.2 s. Unlike a fixed tolerance, this
/// holds on a slow machine, and needs no exception for a paused node.
pub const LATE_SAMPLE_COUNT: usize = 4;

/// Covers the error of `sent_at_ms`, by which a node dates a request.
const REQUEST_DELAY_US: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// `saved` and `failed` never change, and `committed` is paid unless a disk is lost or the
    /// invoice is cancelled.
    Finality,
    /// A saved payment has one receipt, signed by its payee, with the terms of the request.
    Receipt,
    /// A request that was rejected without effect is never paid.
    Rejection,
    /// The exit code of `meshpay pay` agrees with what it prints.
    ExitCode,
    /// A first request is decided by its deadline, and is not paid by a later decision.
    Deadline,
    /// Wrong clocks, an absent payer and, with a reservation, absent relays stop no payment.
    Availability,
    /// An invoice is paid once, and shows `paid` exactly if a payment of it is saved. One that was
    /// shown as expired or cancelled is never paid, and none is left `checking`.
    Invoice,
    /// The event stream reports only saved payments as received, and skips or repeats none.
    Events,
    /// After healing every payment is final and every lock resolves. No process exits, and no
    /// channel closes without a request.
    Progress,
    /// A channel's total never changes, and its ends agree after healing and at the ledger.
    Agreement,
    /// No end is two versions behind the other, or goes back without the loss of its disk.
    Version,
    /// The fee is the sum of the relays' fees, and at most the payer's maximum. Through a hub, it
    /// includes the lock's share of the funding fee, rounded up.
    Fee,
    /// A reservation shows no more as paid than its saved payments, or than its amount.
    Reservation,
    /// Each ledger account ends with its deposits plus its saved payments and fees.
    Conservation,
    /// The exported history lists each payment once, and explains the balance.
    Statement,
}

#[derive(Default)]
pub struct Findings(Vec<(Check, String)>);

impl Findings {
    pub fn require(&mut self, check: Check, is_met: bool, describe: impl FnOnce() -> String) {
        if !is_met {
            self.0.push((check, describe()));
        }
    }
}

/// Returns the violations.
pub fn check_record(record: &Record) -> Vec<(Check, String)> {
    let mut findings =
        Findings(record.stalls.iter().map(|it| (Check::Progress, it.clone())).collect());
    let mut views: HashMap<PaymentId, Vec<&Payment>> =
        record.orders.iter().map(|it| (it.request.id.0, it.iter_answers().collect())).collect();
    for event in record.subscriptions.iter().flat_map(|it| &it.events) {
        if let Event::Payment { payment } = event {
            views.entry(payment.id.0).or_default().push(payment);
        }
    }
    for order in &record.orders {
        check_statuses(record, order, &views[&order.request.id.0], &mut findings);
        check_receipts(record, order, &views[&order.request.id.0], &mut findings);
        check_first_call(record, order, &mut findings);
        check_answer_time(record, order, &mut findings);
        check_isolated_payer(record, order, &mut findings);
        findings.require(Check::Availability, order.is_saved() || !order.must_succeed, || {
            let failure = order.iter_answers().find_map(|answer| answer.failure.as_ref());
            format!("{failure:?} for {}", describe_order(order))
        });
    }
    check_invoices(record, &mut findings);
    let saved_orders = record.orders.iter().filter(|order| order.is_saved());
    let saved_orders = saved_orders.map(|order| (order.request.id.0, order)).collect();
    for subscription in &record.subscriptions {
        check_events(record, subscription, &saved_orders, &mut findings);
    }
    check_versions(record, &mut findings);
    crate::money::check_money(record, &views, &mut findings);
    findings.0
}

fn describe_order(order: &Order) -> String {
    let calls = order.calls.iter().take(8).map(|call| {
        let result = call.result.as_ref().map(|it| it.status).map_err(|it| &it.message);
        format!("{}..{} ms {result:?}", call.start / 1000, call.end / 1000)
    });
    let Order { payer, payee, request, .. } = order;
    format!("payment {} from {payer} to {payee}: {:?}", request.id, calls.collect::<Vec<_>>())
}

fn is_final(status: PaymentStatus) -> bool {
    matches!(status, PaymentStatus::Saved | PaymentStatus::Failed)
}

fn check_statuses(record: &Record, order: &Order, views: &[&Payment], findings: &mut Findings) {
    let has_status = |status| views.iter().any(|view| view.status == status);
    let is_payable = has_status(PaymentStatus::Saved)
        || (has_status(PaymentStatus::Committed)
            && !record.has_lost_disk(order.payer)
            && !order.invoice_index.is_some_and(|index| record.invoices[index].is_cancelled));
    let mut is_met = !(is_payable && has_status(PaymentStatus::Failed));
    let answers = order.calls.iter().filter_map(|call| Some((call, call.result.as_ref().ok()?)));
    for (earlier, _) in answers.clone().filter(|(_, answer)| is_final(answer.status)) {
        is_met &= answers.clone().all(|(later, answer)| {
            is_final(answer.status)
                || later.start < earlier.end
                || record.has_fault(
                    order.payer,
                    [earlier.start, later.end],
                    FaultKind::is_disk_loss,
                )
        });
    }
    findings.require(Check::Finality, is_met, || describe_order(order));
    findings.require(Check::Progress, order.is_finished(), || describe_order(order));
}

fn check_receipts(record: &Record, order: &Order, views: &[&Payment], findings: &mut Findings) {
    let saved_views = views.iter().filter(|view| view.status == PaymentStatus::Saved);
    let texts: HashSet<_> = saved_views.map(|view| view.receipt.as_deref()).collect();
    let [payer, payee] = [order.payer, order.payee].map(|node| record.accounts[node].info.key.0);
    let invoice_id = order.invoice_index.map(|index| record.invoices[index].views[0].id.0);
    let expected = (payer, payee, order.request.id.0, invoice_id, order.amount_cents);
    // Each part has its own receipt, and a restored payer may be given another than at first.
    let may_be_split =
        record.has_lost_disk(order.payer) && views.iter().all(|view| view.part_count != 1);
    for terms in texts.iter().map(|text| text.and_then(verify_receipt)) {
        let is_expected = terms.as_ref().is_some_and(|it| {
            (it.payer, it.payee, it.payment_id, it.invoice_id, it.amount_cents) == expected
        });
        let describe = || format!("{terms:?} for {}", describe_order(order));
        findings.require(
            Check::Receipt,
            is_expected && (texts.len() == 1 || may_be_split),
            describe,
        );
    }
}

/// A payer that is isolated from the request until the deadline cannot have decided in time,
/// whichever of its clocks stood still meanwhile.
fn check_isolated_payer(record: &Record, order: &Order, findings: &mut Findings) {
    let call = &order.calls[0];
    // The timeout of a command counts from an unknown time after its process was started.
    let deadline = if call.exit_code.is_some() { call.end } else { order.get_deadline() };
    let is_isolated = record.isolations.iter().any(|isolation| {
        isolation.node == order.payer
            && isolation.start <= call.start
            && deadline + REQUEST_DELAY_US <= isolation.end
    });
    findings.require(Check::Deadline, !(is_isolated && order.is_saved()), || {
        format!("its payer was isolated until its deadline, but {}", describe_order(order))
    });
}

fn check_first_call(record: &Record, order: &Order, findings: &mut Findings) {
    let (call, describe) = (&order.calls[0], || describe_order(order));
    let is_rejected = call.result.as_ref().is_err_and(|error| !error.is_ambiguous);
    findings.require(Check::Rejection, !(is_rejected && order.is_saved()), describe);
    let status = call.result.as_ref().ok().map(|answer| answer.status);
    if let Some(exit_code) = call.exit_code {
        let expected: &[i32] = match status {
            Some(PaymentStatus::Saved) => &[0],
            Some(PaymentStatus::Failed) => &[3],
            Some(_) => &[4],
            None => &[1, 4, 5],
        };
        findings.require(Check::ExitCode, expected.contains(&exit_code), describe);
    } else {
        // An earlier boot may have taken a request that was sent during a restart (S8c).
        let is_sent_in_restart = record
            .restarts
            .iter()
            .any(|it| it.node == order.payer && (it.start..=it.end).contains(&call.start));
        let is_undecided = status == Some(PaymentStatus::Pending)
            || status == Some(PaymentStatus::Recovering) && !is_sent_in_restart;
        findings.require(Check::Deadline, !is_undecided, describe);
    }
}

fn check_answer_time(record: &Record, order: &Order, findings: &mut Findings) {
    let (deadline, end) = (order.get_deadline(), order.calls[0].end);
    let first_index = record.samples.partition_point(|sample| sample.end < deadline);
    let samples = record.samples[first_index..].iter().take_while(|sample| sample.end <= end);
    let count = samples.filter(|it| it.node == order.payer && it.start >= deadline).count();
    let is_met = count < LATE_SAMPLE_COUNT || order.calls[0].exit_code.is_some();
    findings.require(Check::Deadline, is_met, || {
        format!("the answer was due at {} ms for {}", deadline / 1000, describe_order(order))
    });
}

fn check_invoices(record: &Record, findings: &mut Findings) {
    let mut payment_ids = vec![Vec::new(); record.invoices.len()];
    for order in record.orders.iter().filter(|order| order.is_saved()) {
        order.invoice_index.inspect(|&index| payment_ids[index].push(order.request.id));
    }
    let is_duplicate = |call: &Call| call.result.as_ref().is_err_and(|error| error.is_duplicate);
    for order in record.orders.iter().filter(|order| order.calls.iter().any(is_duplicate)) {
        let is_met = !order.is_saved()
            && order.invoice_index.is_some_and(|index| !payment_ids[index].is_empty());
        findings.require(Check::Rejection, is_met, || describe_order(order));
    }
    for (till, payment_ids) in record.invoices.iter().zip(payment_ids) {
        let mut paid_views = till.views.iter().filter(|view| view.status == InvoiceStatus::Paid);
        let is_backed = paid_views.all(|view| {
            view.receipt.as_ref().is_some_and(|receipt| payment_ids.contains(&receipt.payment_id))
        });
        let has_status = |status| till.views.iter().any(|view| view.status == status);
        let unpaid_count = [InvoiceStatus::Expired, InvoiceStatus::Cancelled]
            .into_iter()
            .filter(|&it| has_status(it))
            .count();
        let (last_status, has_lost_disk) =
            (till.views.last().unwrap().status, record.has_lost_disk(till.payee));
        // A payee that has lost its disk may have no record left to read.
        let is_shown = has_lost_disk
            || match last_status {
                InvoiceStatus::Paid => true,
                InvoiceStatus::Checking => false,
                InvoiceStatus::Expired | InvoiceStatus::Cancelled => unpaid_count == 1,
                _ => unpaid_count == 0 && payment_ids.is_empty(),
            };
        let max_payment_count = usize::from(unpaid_count == 0);
        let is_met = payment_ids.len() <= max_payment_count && is_backed && is_shown;
        findings.require(Check::Invoice, is_met, || {
            let statuses: Vec<_> = till.views.iter().map(|view| view.status).collect();
            let (id, payee) = (till.views[0].id, till.payee);
            format!("invoice {id} of {payee} showed {statuses:?}; saved: {payment_ids:?}")
        });
    }
}

fn check_events(
    record: &Record,
    Subscription { node, events }: &Subscription,
    saved_orders: &HashMap<PaymentId, &Order>,
    findings: &mut Findings,
) {
    let mut ids = Vec::new();
    for event in events {
        let Event::Received { receipt } = event else { continue };
        let is_saved = saved_orders.get(&receipt.payment_id.0).is_some_and(|order| {
            (order.payee, order.amount_cents) == (*node, receipt.amount_cents)
        });
        findings.require(Check::Events, is_saved, || {
            format!("node {node} received {}, which is not saved", receipt.payment_id)
        });
        ids.push(receipt.payment_id.to_string());
    }
    let rows = record.accounts[*node].statement.iter().filter(|row| row.kind == "received");
    let history_ids = rows.map(|row| &row.id).skip_while(|&id| Some(id) != ids.first());
    let is_contiguous = record.has_lost_disk(*node) || history_ids.take(ids.len()).eq(&ids);
    let is_unique = ids.iter().collect::<HashSet<_>>().len() == ids.len();
    findings.require(Check::Events, is_contiguous && is_unique, || {
        format!("the {} events of a stream of node {node} are not a run of its history", ids.len())
    });
}

/// Compares each sample with the last one of each end that was complete before it started.
fn check_versions(record: &Record, findings: &mut Findings) {
    let mut ends = HashMap::<_, HashMap<usize, Vec<(&Sample, u64)>>>::new();
    for sample in &record.samples {
        for channel in sample.channels.iter().filter(|it| it.phase == ChannelPhase::Open) {
            let ends = ends.entry(channel.id).or_default();
            for (&node, versions) in ends.iter() {
                let mut versions = versions.iter().rev();
                let Some((earlier, version)) = versions.find(|(it, _)| it.end <= sample.start)
                else {
                    continue;
                };
                let is_met = channel.version >= *version
                    || (channel.version + 1 == *version
                        && (node != sample.node
                            || record.has_fault(
                                node,
                                [earlier.start, sample.end],
                                FaultKind::is_disk_loss,
                            )));
                findings.require(Check::Version, is_met, || {
                    format!(
                        "channel {}: node {node} had version {version} at {} us, node {} had {} at {} us",
                        channel.id, earlier.end, sample.node, channel.version, sample.start
                    )
                });
            }
            ends.entry(sample.node).or_default().push((sample, channel.version));
        }
    }
}
