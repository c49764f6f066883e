//! The result of each offered payment, `results.csv` and `final_channels.csv`.

use std::io::{self, Write};

use meshpay_checker::{Answer, Payment, Run};
use meshpay_history::{NodeId, PaymentStatus, Time};
use meshpay_scenario::{Method, SECOND_US, format_seconds};

use crate::figures::Analysis;

/// The time within which a counter payment is on time.
const COUNTER_LIMIT_US: u64 = 5 * SECOND_US;

/// The reason of a payment that has no final answer after the drain.
pub(crate) const UNFINISHED_REASON: &str = "unfinished";

/// One offered payment with what became of it.
pub(crate) struct Row<'a> {
    pub offer: &'a meshpay_scenario::Payment,
    pub payment: Option<&'a Payment>,
    pub decision: Option<&'a Answer>,
    pub final_answer: Option<&'a Answer>,
    /// The settled nodes from payer to payee; of a split payment, those of one part.
    pub path: Vec<NodeId>,
    /// The path and the cents of each part, if the payment is split.
    parts: Vec<(Vec<NodeId>, u64)>,
    /// Whether a voucher paid it. `path` is then that of the funding lock.
    pub is_virtual: bool,
    /// Whether it, or one of its parts, started on a hub channel. The second node of that path is the hub.
    pub uses_hub: bool,
    pub fee: Option<u64>,
    /// Whether the payer owned the amount at the time of the offer; see `affordability`.
    pub is_affordable: bool,
    storm_end: Time,
}

impl<'a> Row<'a> {
    pub fn new(run: &'a Run, index: usize, offer: &'a meshpay_scenario::Payment) -> Self {
        let payment = u32::try_from(index).ok().and_then(|index| run.payments.get(&index));
        let final_answer = payment.and_then(Payment::find_final_answer);
        let saved = final_answer.filter(|answer| answer.status == PaymentStatus::Saved);
        let (path, paid_cents) = saved.and(payment).map(|p| find_path(run, p)).unwrap_or_default();
        let lock_fee = paid_cents.map(|cents| cents.saturating_sub(offer.amount_cents));
        Self {
            offer,
            payment,
            decision: payment.and_then(Payment::find_decision),
            final_answer,
            path,
            parts: saved.and(payment).map(|it| list_parts(run, it)).unwrap_or_default(),
            is_virtual: saved.and(payment).is_some_and(|it| run.find_paid_voucher(it).is_some()),
            uses_hub: saved.and(payment).is_some_and(|it| run.is_paid_by_hub(it)),
            fee: saved.and_then(|answer| answer.fee).or(lock_fee),
            is_affordable: true,
            storm_end: run.header.duration,
        }
    }

    pub fn get_start(&self) -> Time {
        Time::from_us(self.offer.time_us)
    }

    pub fn get_deadline(&self) -> Time {
        Time::from_us(self.offer.get_deadline_us())
    }

    pub fn is_counter(&self) -> bool {
        self.offer.method == Method::Invoice
    }

    /// Returns when the payer held the receipt.
    pub fn get_saved_time(&self) -> Option<Time> {
        Some(self.final_answer.filter(|answer| answer.status == PaymentStatus::Saved)?.time)
    }

    /// Returns why the payment failed, or `None` if it is saved.
    pub fn get_reason(&self) -> Option<&'a str> {
        match self.final_answer {
            Some(answer) if answer.status == PaymentStatus::Saved => None,
            Some(answer) => Some(answer.reason.as_deref().unwrap_or("unknown")),
            None => Some(UNFINISHED_REASON),
        }
    }

    /// Returns the last time at which the payment is on time.
    pub fn get_due_time(&self) -> Time {
        let counter_time = self.get_start().add_us(COUNTER_LIMIT_US);
        if self.is_counter() { counter_time } else { self.get_deadline() }.min(self.storm_end)
    }

    /// Returns when the payment was final or due, whichever came first.
    pub fn get_judged_time(&self) -> Time {
        let due_time = self.get_due_time();
        self.final_answer.map_or(due_time, |answer| answer.time.min(due_time))
    }

    /// Returns whether, by `time` and before the drain, the payer held the receipt and the payee
    /// of a counter payment showed it paid.
    pub fn is_complete_by(&self, time: Time) -> bool {
        let time = time.min(self.storm_end);
        let paid_time = self.payment.and_then(|payment| payment.paid).map(|(time, _)| time);
        self.get_saved_time().is_some_and(|saved_time| saved_time <= time)
            && (!self.is_counter() || paid_time.is_some_and(|paid_time| paid_time <= time))
    }

    pub fn is_on_time(&self) -> bool {
        self.is_complete_by(self.get_due_time())
    }

    /// Returns whether the payer had committed by the deadline, and the payment was then saved.
    pub fn is_committed_by_deadline(&self) -> bool {
        let limit = self.get_deadline().min(self.storm_end);
        self.get_saved_time().is_some() && self.decision.is_some_and(|answer| answer.time <= limit)
    }
}

/// Returns the settled path of a saved payment, or of one of its parts, and what its payer paid.
/// A system that reports no
/// locks is taken at its word: the path is the route of the committed attempt.
fn find_path(run: &Run, payment: &Payment) -> (Vec<NodeId>, Option<u64>) {
    let committed = || run.iter_attempts(payment).find(|attempt| attempt.commit_time.is_some());
    let Some(attempt) = run.find_settled_attempt(payment).or_else(committed) else {
        return (Vec::new(), None);
    };
    let chain = run.list_chain(attempt);
    let mut path = vec![attempt.payer];
    path.extend(chain.iter().map(|lock| lock.receiver));
    if path.last().copied() != payment.request.map(|request| request.payee) {
        path.splice(1.., attempt.route.iter().copied());
    }
    let parts = run.iter_committed_parts(payment).filter(|_| attempt.part.is_some());
    let part_cents = parts.filter_map(|part| Some(part.part? + part.fee));
    (path, part_cents.reduce(|sum, cents| sum + cents).or(chain.first().map(|lock| lock.amount)))
}

fn list_parts(run: &Run, payment: &Payment) -> Vec<(Vec<NodeId>, u64)> {
    let build_path = |payer, route: &[NodeId]| [&[payer], route].concat();
    if let Some(attempt) = run.find_paid_voucher(payment) {
        let parts = attempt.vouchers.iter().filter_map(|voucher| {
            let route = &run.reservations[voucher.reservation_index].route;
            Some((build_path(attempt.payer, route), voucher.part?))
        });
        return parts.collect();
    }
    let parts = run.iter_committed_parts(payment);
    parts.filter_map(|it| Some((build_path(it.payer, &it.route), it.part?))).collect()
}

/// Returns `1-2-3`, or `1-2-3:40;1-4-3:60` for a split payment.
fn format_paths(row: &Row) -> String {
    let format_path =
        |path: &[NodeId]| Vec::from_iter(path.iter().map(NodeId::to_string)).join("-");
    if row.parts.len() < 2 {
        return format_path(&row.path);
    }
    Vec::from_iter(row.parts.iter().map(|(path, cents)| format!("{}:{cents}", format_path(path))))
        .join(";")
}

fn format_cell(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

fn format_time(time: Option<Time>) -> String {
    format_cell(time.map(|time| format_seconds(time.to_us())))
}

/// Writes `results.csv`.
pub(crate) fn write_results(analysis: &Analysis, file: impl Write) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(file);
    let header = "index,status,reason,decided_s,finished_s,payee_confirmed_s,hop_count,fee,path,\
                  on_time,cause,stage,is_virtual,is_affordable,uses_hub";
    writer.write_record(header.split(','))?;
    for (index, (row, diagnosis)) in analysis.rows.iter().zip(&analysis.diagnoses).enumerate() {
        writer.write_record([
            index.to_string(),
            if row.get_reason().is_none() { "saved" } else { "failed" }.to_owned(),
            format_cell(row.get_reason()),
            format_time(row.decision.map(|answer| answer.time)),
            format_time(row.final_answer.map(|answer| answer.time)),
            format_time(row.payment.and_then(|payment| payment.paid).map(|(time, _)| time)),
            format_cell(row.path.len().checked_sub(1)),
            format_cell(row.fee),
            format_paths(row),
            row.is_on_time().to_string(),
            format_cell(diagnosis.map(|diagnosis| diagnosis.cause)),
            format_cell(diagnosis.and_then(|diagnosis| diagnosis.stage)),
            u8::from(row.is_virtual).to_string(),
            u8::from(row.is_affordable).to_string(),
            u8::from(row.uses_hub).to_string(),
        ])?;
    }
    writer.flush()
}

/// Writes `final_channels.csv`.
pub(crate) fn write_channels(run: &Run, file: impl Write) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(file);
    let header = "node_a,node_b,balance_a_at_a,balance_b_at_a,balance_a_at_b,balance_b_at_b,\
                  open_lock_count,payout_a,payout_b";
    writer.write_record(header.split(','))?;
    for channel in run.channels.iter().filter(|channel| channel.reservation_index.is_none()) {
        let format_pair =
            |pair: Option<[u64; 2]>| [0, 1].map(|side| format_cell(pair.map(|p| p[side])));
        let views = channel.final_views;
        let open_lock_count = views.iter().flatten().map(|view| view.open_lock_count).max();
        let cells = (channel.nodes.iter().map(NodeId::to_string))
            .chain(views.iter().flat_map(|view| format_pair(view.map(|view| view.balances))))
            .chain([format_cell(open_lock_count)])
            .chain(format_pair(channel.payouts));
        writer.write_record(cells)?;
    }
    writer.flush()
}
