//! Sums the payments to this node. The history only grows, so each entry is read once.

use std::collections::BTreeMap;

use meshpay_node::api::{ChannelPhase, Request, Response};
use meshpay_protocol::Activity;

use super::{Answer, Wallet, call_node};
use crate::model::{
    ErrorBody, HistoryQuery, Takings, TakingsInterval, TakingsQuery, format_amount,
};

const DAY_S: u64 = 86_400;
/// A node with fewer payments in a day is not a vendor's, and is not warned.
const MIN_WARNING_PAYMENT_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct TakingsIndex {
    /// By start time. The history is not in the order of time if the clock has been set back.
    intervals: BTreeMap<u64, TakingsInterval>,
    /// The history entries that `intervals` covers.
    entry_count: u64,
}

impl TakingsIndex {
    /// Adds the entries that are new. Cancel-safe.
    async fn update(&mut self, wallet: &Wallet) -> Result<(), ErrorBody> {
        let request = Request::ListHistory { before: None, limit: 1 };
        let newest = call_node!(wallet, request, Response::History);
        let total_count = newest.first().map_or(0, |entry| entry.sequence + 1);
        while self.entry_count < total_count {
            let end = total_count.min(self.entry_count + HistoryQuery::MAX_LIMIT as u64);
            let limit = (end - self.entry_count) as usize;
            let request = Request::ListHistory { before: Some(end), limit };
            for entry in call_node!(wallet, request, Response::History) {
                if let Activity::Received { receipt, .. } = entry.activity {
                    self.add_payment(entry.time.0, receipt.terms.amount.0);
                }
            }
            self.entry_count = end;
        }
        Ok(())
    }

    fn add_payment(&mut self, time: u64, amount_cents: u64) {
        let time = time - time % TakingsInterval::DURATION_S;
        let empty = TakingsInterval { time, count: 0, amount_cents: 0 };
        let interval = self.intervals.entry(time).or_insert(empty);
        interval.count += 1;
        interval.amount_cents += amount_cents;
    }

    fn sum_span(&self, since: u64, until: u64) -> Takings {
        let intervals: Vec<_> =
            self.intervals.range(since..until.max(since)).map(|(_, it)| *it).collect();
        Takings {
            count: intervals.iter().map(|it| it.count).sum(),
            amount_cents: intervals.iter().map(|it| it.amount_cents).sum(),
            intervals,
            warnings: Vec::new(),
        }
    }
}

/// Warns once the channels have room for less than half of the last day's takings.
fn describe_filling(last_day: &Takings, room_cents: u64) -> Option<String> {
    let Takings { count, amount_cents, .. } = *last_day;
    (count >= MIN_WARNING_PAYMENT_COUNT && room_cents < amount_cents / 2).then(|| {
        format!(
            "Your channels are filling: they can receive {} more, which is about {} of your usual \
             payments. Paying others makes room, and so does a new channel that its peer funds.",
            format_amount(room_cents),
            room_cents / (amount_cents / count)
        )
    })
}

impl Wallet {
    /// Returns the count and the sum of the payments to this node, and warns if its channels are filling.
    pub async fn get_takings(&self, query: TakingsQuery) -> Answer<Takings> {
        let mut index = self.takings.lock().await;
        index.update(self).await?;
        let channels = call_node!(self, Request::ListChannels, Response::Channels);
        let is_live = |phase| matches!(phase, ChannelPhase::Open | ChannelPhase::Resuming);
        let room_cents = channels
            .iter()
            .filter(|it| is_live(it.phase))
            .map(|it| it.peer_balance.0 + it.funding.incoming_amount.0)
            .sum();
        let time = self.handle.clock.get_now().wall.0;
        let last_day = index.sum_span(time.saturating_sub(DAY_S), time + 1);
        let warnings = describe_filling(&last_day, room_cents).into_iter().collect();
        let takings = index.sum_span(query.since.unwrap_or(0), query.until.unwrap_or(u64::MAX));
        Ok(Takings { warnings, ..takings })
    }
}
