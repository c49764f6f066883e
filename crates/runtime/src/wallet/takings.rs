//! Sums this node's sales and its refunds of them.

use meshpay_node::api::{self, Request, Response};

use super::history_index::{HistoryIndex, IndexedPayment};
use super::{Answer, Wallet, call_node};
use crate::model::{Message, Takings, TakingsInterval, TakingsQuery, Text};

const DAY_S: u64 = 86_400;
/// A node with fewer payments in a day may not be a vendor's. It is warned only if one more such
/// payment would fail.
const MIN_WARNING_PAYMENT_COUNT: u64 = 3;

fn sum_span(index: &HistoryIndex, times: std::ops::Range<u64>) -> Takings {
    let mut intervals = Vec::<TakingsInterval>::new();
    // A received refund and a sent purchase count for nothing.
    for payment in index.iter_payments(times).filter(|it| it.is_received != it.is_refund) {
        let time = payment.time - payment.time % TakingsInterval::DURATION_S;
        if intervals.last().is_none_or(|last| last.time != time) {
            intervals.push(TakingsInterval { time, ..TakingsInterval::default() });
        }
        let interval = intervals.last_mut().expect("pushed above");
        let (count, cents) = match payment.is_sale() {
            true => (&mut interval.count, &mut interval.amount_cents),
            false => (&mut interval.refund_count, &mut interval.refund_cents),
        };
        *count += 1;
        *cents += payment.amount_cents;
    }
    let sum = |get_field: fn(&TakingsInterval) -> u64| intervals.iter().map(get_field).sum::<u64>();
    let (amount_cents, refund_cents) = (sum(|it| it.amount_cents), sum(|it| it.refund_cents));
    Takings {
        count: sum(|it| it.count),
        amount_cents,
        refund_count: sum(|it| it.refund_count),
        refund_cents,
        net_cents: amount_cents.wrapping_sub(refund_cents).cast_signed(),
        intervals,
        latest_sales: Vec::new(),
        warnings: Vec::new(),
        coded_warnings: Vec::new(),
    }
}

/// Warns once the channels have room for less than half of the last day's sales. What reservations
/// hold is no room for any other customer.
pub(super) fn describe_filling(
    index: &HistoryIndex,
    funds: &api::Funds,
    time: u64,
) -> Option<Message> {
    let (room_cents, reserved_cents) = (funds.room.0, funds.reserved.receivable.0);
    let Takings { count, amount_cents, .. } = sum_span(index, time.saturating_sub(DAY_S)..time + 1);
    let is_too_small = room_cents.saturating_mul(count) < amount_cents;
    let is_selling = count >= MIN_WARNING_PAYMENT_COUNT || is_too_small;
    let demand_cents = reserved_cents + if is_selling { amount_cents } else { 0 };
    (is_too_small || room_cents < demand_cents / 2).then(|| {
        Message::from(match is_selling.then(|| room_cents / (amount_cents / count)) {
            None => Text::ChannelsFilling { room_cents, reserved_cents },
            Some(0) if reserved_cents > 0 => {
                Text::ChannelsFullReserved { room_cents, reserved_cents }
            }
            Some(0) => Text::ChannelsFull { room_cents },
            Some(payment_count) if reserved_cents > 0 => {
                Text::ChannelsFillingSoonReserved { room_cents, payment_count, reserved_cents }
            }
            Some(payment_count) => Text::ChannelsFillingSoon { room_cents, payment_count },
        })
    })
}

impl Wallet {
    /// Returns this node's sales, refunds and net takings, and warns if its channels are filling.
    pub async fn get_takings(&self, query: TakingsQuery) -> Answer<Takings> {
        let info = call_node!(self, Request::GetInfo, Response::Info);
        let index = self.update_history_index().await?;
        let time = self.handle.clock.get_now().wall.0;
        let times = query.since.unwrap_or(0)..query.until.unwrap_or(u64::MAX);
        let mut takings = sum_span(&index, times.clone());
        takings.coded_warnings.extend(describe_filling(&index, &info.funds, time));
        if let Some(sequence) = info.loss_sequence {
            // The dates of the entries after the loss may be those of a wrong clock.
            let precedes_span = info.clock_error.is_none()
                && (time < times.start
                    || sequence < self.count_old_entries(time - times.start + 1).await?);
            if !precedes_span {
                takings.coded_warnings.push(Text::TakingsIncomplete.into());
            }
        } else if info.has_unverified_restore && !times.is_empty() {
            takings.coded_warnings.push(Text::TakingsUnverified.into());
        }
        if let refund_cents @ 1.. = index.sum_unlinked_refunds(times.clone()) {
            takings.coded_warnings.push(Text::TakingsOmitRefunds { refund_cents }.into());
        }
        takings.warnings = Message::list_texts(&takings.coded_warnings);
        let is_selected = |payment: &&IndexedPayment| {
            let is_address_sale = |cents| !payment.has_invoice && payment.amount_cents == cents;
            payment.is_sale() && query.address_sale_cents.is_none_or(is_address_sale)
        };
        let sales = index.iter_payments(times).filter(is_selected).map(|it| it.sequence);
        for sequence in Vec::from_iter(sales.rev().take(Takings::LATEST_SALE_COUNT)) {
            let request = Request::ListHistory { before: Some(sequence + 1), limit: 1 };
            let entries = call_node!(self, request, Response::History);
            takings.latest_sales.extend(entries.into_iter().map(|it| index.describe_entry(it)));
        }
        Ok(takings)
    }
}
