//! The checks of amounts: fees, channel totals, ledger accounts and exported histories.

use std::collections::HashMap;

use meshpay_runtime::model::{Channel, ChannelPhase, Event, Payment, PaymentPart};

use crate::checks::{Check, Findings};
use crate::network::{DEPOSIT_CENTS, FEE_RATE_PPM, NODE_COUNT, get_base_fee_cents, list_peers};
use crate::record::{Order, PaymentId, Record};

/// Counts the saved payments whose path no client saw, because the payer lost its disk first.
pub fn count_unknown_paths(record: &Record) -> usize {
    let has_path = |payment: &Payment| !payment.path.is_empty();
    let orders =
        record.orders.iter().filter(|it| it.is_saved() && !it.iter_answers().any(has_path));
    let has_event = |order: &&Order| {
        let subscriptions = record.subscriptions.iter().filter(|it| it.node == order.payer);
        subscriptions.flat_map(|it| &it.events).any(|event| {
            matches!(event, Event::Payment { payment } if payment.id == order.request.id && has_path(payment))
        })
    };
    orders.filter(|order| !has_event(order)).count()
}

pub fn check_money(
    record: &Record,
    views: &HashMap<PaymentId, Vec<&Payment>>,
    findings: &mut Findings,
) {
    check_conservation(record, views, findings);
    check_totals(record, findings);
    let healed_ends = record.accounts.iter().flat_map(|account| &account.healed_channels);
    let closed_count = healed_ends.filter(|end| end.phase == ChannelPhase::Closed).count();
    findings.require(Check::Progress, closed_count <= 2 * record.requested_close_count, || {
        format!("{closed_count} channel ends are closed after healing")
    });
    for node in 0..NODE_COUNT {
        check_agreement(record, node, findings);
        check_statement(record, node, findings);
    }
}

fn iter_relays() -> impl Iterator<Item = usize> {
    (0..NODE_COUNT).filter(|&node| list_peers(node).len() > 1)
}

fn compute_fee_cents(relay: usize, outgoing_cents: u64) -> u64 {
    get_base_fee_cents(relay) + outgoing_cents * FEE_RATE_PPM / 1_000_000
}

/// Returns each node of the path of `part`, from the payee backwards, with the amount of its
/// incoming lock if the payee's is `amount_cents`.
fn list_locks(record: &Record, part: &PaymentPart, amount_cents: u64) -> Vec<(usize, u64)> {
    let mut locks: Vec<(usize, u64)> = Vec::new();
    for address in part.path.iter().rev() {
        let node = record.accounts.iter().position(|it| it.info.short_address == *address).unwrap();
        let add_fee = |&(_, cents): &(usize, u64)| cents + compute_fee_cents(node, cents);
        locks.push((node, locks.last().map_or(amount_cents, add_fee)));
    }
    locks
}

/// Parts of saved payments that share their locks: one along a route, or all on one reservation.
struct Transfer<'a> {
    payer: usize,
    /// The amount of the last lock.
    capacity_cents: u64,
    parts: Vec<&'a PaymentPart>,
}

impl Transfer<'_> {
    fn sum_amounts(&self) -> u64 {
        self.parts.iter().map(|part| part.amount_cents).sum()
    }

    /// Returns each relay with its fee. A lock pays the share of its amount that has been spent,
    /// rounded down.
    fn list_relay_fees(&self, record: &Record) -> Vec<(usize, u64)> {
        let locks = list_locks(record, self.parts[0], self.capacity_cents);
        let compute_payout = |cents| cents * self.sum_amounts() / self.capacity_cents;
        let hops = locks.iter().zip(&locks[1..]);
        hops.map(|(&(_, outgoing), &(relay, incoming))| {
            (relay, compute_payout(incoming) - compute_payout(outgoing))
        })
        .collect()
    }
}

/// Groups the saved payments by their locks, and lists those whose path no client saw.
fn list_transfers<'a>(
    record: &'a Record,
    views: &HashMap<PaymentId, Vec<&'a Payment>>,
    findings: &mut Findings,
) -> (HashMap<String, Transfer<'a>>, Vec<&'a Order>) {
    let (mut transfers, mut unknown_orders) = (HashMap::new(), Vec::new());
    for order in record.orders.iter().filter(|order| order.is_saved()) {
        let id = order.request.id;
        let Some(&view) = views[&id.0].iter().find(|view| !view.path.is_empty()) else {
            let is_met = record.has_lost_disk(order.payer);
            findings.require(Check::Fee, is_met, || format!("payment {id} has no path"));
            unknown_orders.push(order);
            continue;
        };
        let is_capped = view.fee_cents.is_some() && view.fee_cents <= order.request.max_fee_cents;
        findings.require(Check::Fee, is_capped, || format!("{view:?} for {:?}", order.request));
        let amount_cents: u64 = view.parts.iter().map(|part| part.amount_cents).sum();
        let fee_cents = view.parts.iter().map(|part| part.fee_cents).sum();
        let is_sum = (amount_cents, Some(fee_cents)) == (view.amount_cents, view.fee_cents);
        findings.require(Check::Fee, is_sum, || format!("the parts do not add up to {view:?}"));
        for (index, part) in view.parts.iter().enumerate() {
            let name = part.reservation_id.map_or(format!("{id}/{index}"), |id| id.to_string());
            let reservation = record.reservations.get(&name);
            findings.require(
                Check::Reservation,
                reservation.is_some() == part.reservation_id.is_some(),
                || format!("no end listed a reservation of {view:?}"),
            );
            let capacity_cents = reservation.map_or(part.amount_cents, |it| it.amount_cents);
            let transfer = Transfer { payer: order.payer, capacity_cents, parts: Vec::new() };
            transfers.entry(name).or_insert(transfer).parts.push(part);
        }
    }
    (transfers, unknown_orders)
}

/// Computes each node's account from the saved payments alone. The result is exact, except for the
/// fees of payments whose path is unknown.
fn check_conservation(
    record: &Record,
    views: &HashMap<PaymentId, Vec<&Payment>>,
    findings: &mut Findings,
) {
    let mut expected: Vec<i64> =
        (0..NODE_COUNT).map(|node| list_peers(node).len() as i64 * DEPOSIT_CENTS as i64).collect();
    let supply: i64 = expected.iter().sum();
    let mut slacks = [[0; 2]; NODE_COUNT];
    for order in record.orders.iter().filter(|order| order.is_saved()) {
        expected[order.payer] -= order.amount_cents as i64;
        expected[order.payee] += order.amount_cents as i64;
    }
    let (transfers, unknown_orders) = list_transfers(record, views, findings);
    for order in &unknown_orders {
        let max_fee_cents = order.request.max_fee_cents.unwrap();
        slacks[order.payer][0] += max_fee_cents as i64;
        // On a reservation, it also moves the rounding of the other payments by a cent.
        for relay in iter_relays() {
            slacks[relay][0] += 1;
            slacks[relay][1] +=
                1 + compute_fee_cents(relay, order.amount_cents + max_fee_cents) as i64;
        }
    }
    for transfer in transfers.values() {
        let fees = transfer.list_relay_fees(record);
        let fee_cents: u64 = fees.iter().map(|&(_, cents)| cents).sum();
        let shown_cents: u64 = transfer.parts.iter().map(|part| part.fee_cents).sum();
        let unknown_count = unknown_orders.iter().filter(|it| it.payer == transfer.payer).count();
        let tolerance = if transfer.parts[0].reservation_id.is_some() { unknown_count } else { 0 };
        findings.require(Check::Fee, shown_cents.abs_diff(fee_cents) <= tolerance as u64, || {
            format!("fees of {shown_cents} cents; expected {fees:?} for {:?}", transfer.parts)
        });
        expected[transfer.payer] -= fee_cents as i64;
        fees.iter().for_each(|&(relay, cents)| expected[relay] += cents as i64);
    }
    let unknown_cents: u64 = unknown_orders.iter().map(|order| order.amount_cents).sum();
    for (name, reservation) in &record.reservations {
        let saved_cents = transfers.get(name).map_or(0, Transfer::sum_amounts);
        let is_met = reservation.paid_cents <= saved_cents + unknown_cents
            && saved_cents <= reservation.amount_cents;
        findings.require(Check::Reservation, is_met, || {
            format!("{saved_cents} cents are saved on {reservation:?}")
        });
    }
    let accounts = record.accounts.iter().map(|it| it.info.balance.account_cents as i64);
    for (node, actual) in accounts.clone().enumerate() {
        let range = expected[node] - slacks[node][0]..=expected[node] + slacks[node][1];
        findings.require(Check::Conservation, range.contains(&actual), || {
            format!("node {node} ends with {actual} cents; expected {range:?}")
        });
    }
    let total: i64 = accounts.sum();
    findings.require(Check::Conservation, total == supply, || {
        format!("the accounts hold {total} cents; expected {supply}")
    });
}

fn check_totals(record: &Record, findings: &mut Findings) {
    for sample in &record.samples {
        for channel in sample.channels.iter().filter(|it| it.phase != ChannelPhase::Closed) {
            let locked_cents: u64 = channel.locks.iter().map(|lock| lock.amount_cents).sum();
            let total_cents = channel.own_balance_cents
                + channel.peer_balance_cents
                + channel.reserved_cents
                + locked_cents;
            findings.require(Check::Agreement, total_cents == 2 * DEPOSIT_CENTS, || {
                format!("node {} shows a total of {total_cents}: {channel:?}", sample.node)
            });
        }
    }
}

/// Returns the payouts of a closed channel, and the balances of any other.
fn get_shares(channel: &Channel) -> [u64; 2] {
    [
        channel.own_payout_cents.unwrap_or(channel.own_balance_cents),
        channel.peer_payout_cents.unwrap_or(channel.peer_balance_cents),
    ]
}

fn check_agreement(record: &Record, node: usize, findings: &mut Findings) {
    let account = &record.accounts[node];
    for peer in list_peers(node).into_iter().map(|peer| &record.accounts[peer]) {
        let lists = [
            (&account.healed_channels, peer),
            (&account.closed_channels, peer),
            (&peer.healed_channels, account),
        ];
        let ends = lists.map(|(list, other)| list.iter().find(|it| it.peer_key == other.info.key));
        let is_met = matches!(ends, [Some(healed), Some(closed), Some(other)] if
            get_shares(healed) == get_shares(closed)
                && get_shares(healed).iter().rev().eq(&get_shares(other))
                && (healed.version == other.version || healed.phase == ChannelPhase::Closed));
        findings.require(Check::Agreement, is_met, || format!("node {node}: {ends:?}"));
    }
}

/// The history of a node that lost its disk may be incomplete, but not wrong.
fn check_statement(record: &Record, node: usize, findings: &mut Findings) {
    let (statement, is_complete) = (&record.accounts[node].statement, !record.has_lost_disk(node));
    let mut unlisted = HashMap::new();
    for order in record.orders.iter().filter(|order| order.is_saved()) {
        for (party, kind) in [(order.payer, "sent"), (order.payee, "received")] {
            if party == node {
                unlisted.insert((kind, order.request.id.to_string()), order.amount_cents as i64);
            }
        }
    }
    for row in statement {
        let mut take_amount = |kind| unlisted.remove(&(kind, row.id.clone()));
        let is_met = match row.kind.as_str() {
            "sent" => take_amount("sent").is_some_and(|cents| row.change_cents <= -cents),
            "received" => take_amount("received") == Some(row.change_cents),
            "relay_fee" => row.change_cents > 0,
            "adjustment" => !is_complete,
            kind => !["locked", "reserved", "relayed", "unredeemed"].contains(&kind),
        };
        findings.require(Check::Statement, is_met, || format!("node {node} lists {row:?}"));
    }
    findings.require(Check::Statement, unlisted.is_empty() || !is_complete, || {
        format!(
            "node {node} omits {} payments, such as {:?}",
            unlisted.len(),
            unlisted.keys().next()
        )
    });
    let sum: i64 = statement.iter().map(|row| row.change_cents).sum();
    findings.require(Check::Statement, sum == 0, || {
        format!("the history of node {node} adds up to {sum} after the last payout")
    });
}
