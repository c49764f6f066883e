//! Shows that each check can fail: one change to a passing record must make it report.

use meshpay_runtime::model::{
    ChannelPhase, Event, Invoice, InvoiceStatus, Payment, PaymentStatus, Reservation,
};

use crate::checks::{Check, LATE_SAMPLE_COUNT, check_record};
use crate::record::{Account, CallError, Isolation, Order, Record, Row, Time};

/// Returns a relayed, saved payment of an invoice whose payer and payee kept their disks.
fn find_order(record: &mut Record) -> &mut Order {
    let index = record.orders.iter().position(|order| {
        order.is_saved()
            && !order.must_succeed
            && order
                .iter_answers()
                .all(|answer| answer.reservation_id.is_none() && answer.part_count <= 1)
            && !order.is_saved_through_hub()
            && order.invoice_index.is_some()
            && order.calls[0].result.as_ref().is_ok_and(|answer| answer.path.len() > 1)
            && order.calls[0].exit_code.is_none()
            && !record.has_lost_disk(order.payer)
            && !record.has_lost_disk(order.payee)
    });
    &mut record.orders[index.expect("the record has such a payment")]
}

fn find_answer(record: &mut Record, is_last: bool) -> &mut Payment {
    let calls = &mut find_order(record).calls;
    let index = if is_last { calls.len() - 1 } else { 0 };
    calls[index].result.as_mut().unwrap()
}

fn find_account(record: &mut Record) -> &mut Account {
    let payee = find_order(record).payee;
    &mut record.accounts[payee]
}

fn reverse_status(record: &mut Record) {
    let calls = &mut find_order(record).calls;
    let mut call = calls.last().unwrap().clone();
    call.result.as_mut().unwrap().status = PaymentStatus::Failed;
    calls.push(call);
}

fn forget_result(record: &mut Record) {
    reverse_status(record);
    let call = find_order(record).calls.last_mut().unwrap();
    (call.start, call.result.as_mut().unwrap().status) = (call.end, PaymentStatus::Recovering);
}

fn corrupt_signatures(record: &mut Record) {
    record.subscriptions.clear();
    let answers = find_order(record).calls.iter_mut().filter_map(|call| call.result.as_mut().ok());
    for text in answers.filter_map(|answer| answer.receipt.as_mut()) {
        let (prefix, mut bytes) = bech32::decode(text).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        *text = bech32::encode::<bech32::Bech32m>(prefix, &bytes).unwrap();
    }
}

fn pay_invoice_twice(record: &mut Record) {
    let order = find_order(record).clone();
    record.orders.push(order);
}

fn hide_paid_invoice(record: &mut Record) {
    let index = find_order(record).invoice_index.unwrap();
    record.invoices[index].views.truncate(1);
}

/// Makes the till of a paid invoice show `status`, first or last.
fn show_invoice_status(record: &mut Record, status: InvoiceStatus, is_last: bool) {
    let index = find_order(record).invoice_index.unwrap();
    let views = &mut record.invoices[index].views;
    let view = Invoice { status, ..views[0].clone() };
    views.insert(if is_last { views.len() } else { 1 }, view);
}

fn overstate_reservations(record: &mut Record) {
    record.reservations.values_mut().for_each(|view| view.paid_cents = u64::MAX);
}

fn skip_event(record: &mut Record) {
    let is_received = |event: &Event| matches!(event, Event::Received { .. });
    let index = record.subscriptions.iter().position(|it| {
        !record.has_lost_disk(it.node) && it.events.iter().filter(|it| is_received(it)).count() > 2
    });
    let events = &mut record.subscriptions[index.unwrap()].events;
    events.retain(is_received);
    events.remove(1);
}

fn report_unpaid_payment(record: &mut Record) {
    record.orders.iter_mut().for_each(|order| order.amount_cents += 1);
}

fn answer_late(record: &mut Record) {
    let payer = find_order(record).payer;
    let mut samples = record.samples.iter().filter(|sample| sample.node == payer);
    let end = samples.nth(LATE_SAMPLE_COUNT - 1).unwrap().end;
    let order = find_order(record);
    (order.calls[0].start, order.request.timeout_ms, order.calls[0].end) = (0, Some(0), end);
}

fn pay_after_deadline(record: &mut Record) {
    let order = find_order(record);
    let (node, start) = (order.payer, order.calls[0].start);
    record.isolations.push(Isolation { node, start, end: Time::MAX });
}

fn close_without_request(record: &mut Record) {
    record.accounts[0].healed_channels.iter_mut().for_each(|end| end.phase = ChannelPhase::Closed);
}

fn invent_refill(record: &mut Record) {
    let channel = &mut record.samples[0].channels[0];
    channel.own_balance_cents += 1_000_000;
    channel.own_deposit_cents += 1_000_000;
}

fn roll_back_channel(record: &mut Record) {
    let samples = record.samples.iter_mut().rev().flat_map(|sample| &mut sample.channels);
    samples
        .filter(|it| it.phase == ChannelPhase::Open)
        .max_by_key(|it| it.version)
        .unwrap()
        .version = 0;
}

/// Phones 4 to 7 never relay, so the account of one that kept its disk is known exactly.
fn move_one_cent(record: &mut Record) {
    let phone = (4..8).find(|&node| !record.has_lost_disk(node)).unwrap();
    record.accounts[phone].info.balance.account_cents += 1;
    record.accounts[0].info.balance.account_cents -= 1;
}

/// Returns a payment in one part through a hub, whose payer kept its disk.
fn find_hub_order(record: &mut Record) -> &mut Order {
    let index = record.orders.iter().position(|order| {
        order.is_saved_through_hub()
            && order.iter_answers().all(|answer| answer.part_count <= 1)
            && !record.has_lost_disk(order.payer)
    });
    &mut record.orders[index.expect("the record has such a payment")]
}

fn find_hub_reservation(record: &mut Record) -> &mut Reservation {
    let id = find_hub_order(record).iter_answers().find_map(|it| it.hub_reservation_id).unwrap();
    record.reservations.get_mut(&id.to_string()).unwrap()
}

fn understate_hub_fee(record: &mut Record) {
    let answers = find_hub_order(record).calls.iter_mut().filter_map(|it| it.result.as_mut().ok());
    for answer in answers.filter(|answer| !answer.parts.is_empty()) {
        answer.parts[0].fee_cents -= 1;
        answer.fee_cents = Some(answer.parts[0].fee_cents);
    }
}

/// Returns a payment's amount from the hub to a funder that kept its disk.
fn underpay_hub(record: &mut Record) {
    let order = find_hub_order(record).clone();
    let hub = record.find_node(*order.iter_answers().find_map(|it| it.path.first()).unwrap());
    record.accounts[order.payer].info.balance.account_cents += order.amount_cents;
    let cents = &mut record.accounts[hub].info.balance.account_cents;
    *cents = cents.saturating_sub(order.amount_cents);
}

/// Adds an adjustment that is no rounding, and keeps the sum of the history.
fn overstate_rounding(record: &mut Record) {
    let funder = find_hub_order(record).payer;
    let statement = &mut record.accounts[funder].statement;
    statement.iter_mut().find(|row| row.kind == "sent").unwrap().change_cents -= 10;
    statement.push(Row { kind: "adjustment".into(), change_cents: 10, id: String::new() });
}

type Mutation = fn(&mut Record);

const MUTATIONS: [(Check, Mutation); 40] = [
    (Check::Finality, reverse_status),
    (Check::Finality, forget_result),
    (Check::Receipt, |it| find_answer(it, true).receipt = None),
    (Check::Receipt, corrupt_signatures),
    (Check::Receipt, |it| find_order(it).amount_cents += 1),
    (Check::Rejection, |it| {
        let error =
            CallError { message: "expired".into(), is_ambiguous: false, is_duplicate: false };
        find_order(it).calls[0].result = Err(error);
    }),
    (Check::Deadline, |it| find_answer(it, false).status = PaymentStatus::Pending),
    (Check::Deadline, |it| {
        it.restarts.clear();
        find_answer(it, false).status = PaymentStatus::Recovering;
    }),
    (Check::Deadline, answer_late),
    (Check::Deadline, pay_after_deadline),
    (Check::Availability, |it| it.orders.iter_mut().for_each(|order| order.must_succeed = true)),
    (Check::ExitCode, |it| find_order(it).calls[0].exit_code = Some(3)),
    (Check::Progress, close_without_request),
    (Check::Invoice, pay_invoice_twice),
    (Check::Invoice, hide_paid_invoice),
    (Check::Invoice, |it| show_invoice_status(it, InvoiceStatus::Expired, false)),
    (Check::Invoice, |it| show_invoice_status(it, InvoiceStatus::Cancelled, false)),
    (Check::Invoice, |it| show_invoice_status(it, InvoiceStatus::Checking, true)),
    (Check::Reservation, overstate_reservations),
    (Check::Reservation, |it| it.reservations.values_mut().for_each(|view| view.amount_cents = 1)),
    (Check::Events, skip_event),
    (Check::Events, report_unpaid_payment),
    (Check::Progress, |it| find_answer(it, true).status = PaymentStatus::Committed),
    (Check::Agreement, |it| it.samples[0].channels[0].own_balance_cents += 1),
    (Check::Agreement, invent_refill),
    (Check::Agreement, |it| it.accounts[4].healed_channels[0].version += 1),
    (Check::Agreement, |it| it.accounts[4].closed_channels[0].own_payout_cents = Some(u64::MAX)),
    (Check::Version, roll_back_channel),
    (Check::Fee, |it| find_answer(it, false).fee_cents = Some(0)),
    (Check::Fee, |it| find_order(it).request.max_fee_cents = Some(0)),
    (Check::Fee, understate_hub_fee),
    (Check::Fee, |it| it.hub_fundings.values_mut().for_each(|funding| funding.fee_cents += 1)),
    (Check::Reservation, |it| find_hub_reservation(it).paid_cents = u64::MAX),
    (Check::Reservation, |it| find_hub_reservation(it).amount_cents = 1),
    (Check::Reservation, |it| find_hub_reservation(it).is_hub = false),
    (Check::Conservation, underpay_hub),
    (Check::Statement, overstate_rounding),
    (Check::Conservation, move_one_cent),
    (Check::Statement, |it| find_account(it).statement[0].change_cents += 1),
    (Check::Statement, |it| find_account(it).statement.iter_mut().for_each(|row| row.id.clear())),
];

/// `record` must have no violation.
pub fn assert_mutations_are_detected(record: &Record) {
    for (index, (check, mutate)) in MUTATIONS.into_iter().enumerate() {
        let mut record = record.clone();
        mutate(&mut record);
        let findings = check_record(&record);
        assert!(findings.iter().any(|it| it.0 == check), "{check:?} missed mutation {index}");
    }
}
