//! Whether each payer owned the amount of its payment at the time of the offer.

use meshpay_history::Time;
use meshpay_scenario::Scenario;

use crate::rows::Row;

/// Sets [`Row::is_affordable`]. A node owns its deposits, whether free, locked or reserved, plus what
/// it has received and less what it has paid. A saved payment counts from the payer's commit.
pub(crate) fn mark_affordable_rows(scenario: &Scenario, rows: &mut [Row]) {
    let mut owned_cents = vec![0i128; scenario.nodes.len()];
    for channel in &scenario.channels {
        owned_cents[channel.node_a as usize] += i128::from(channel.balance_a_cents);
        owned_cents[channel.node_b as usize] += i128::from(channel.balance_b_cents);
    }
    // At equal times an offer comes first, so that no payment is counted before its own offer.
    let mut events: Vec<(Time, Event, usize)> = Vec::new();
    for (index, row) in rows.iter().enumerate() {
        events.push((row.get_start(), Event::Offer, index));
        let commit = row.get_saved_time().and(row.decision);
        events.extend(commit.map(|answer| (answer.time, Event::Commit, index)));
    }
    events.sort_unstable();
    for (_, event, index) in events {
        let row = &mut rows[index];
        let [payer, payee] = [row.offer.payer, row.offer.payee].map(|node| node as usize);
        let amount_cents = i128::from(row.offer.amount_cents);
        match event {
            Event::Offer => row.is_affordable = owned_cents[payer] >= amount_cents,
            Event::Commit => {
                owned_cents[payer] -= amount_cents + i128::from(row.fee.unwrap_or(0));
                owned_cents[payee] += amount_cents;
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Offer,
    Commit,
}
