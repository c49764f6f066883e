//! The checks of amounts: fees, channel totals, ledger accounts and exported histories.

use std::collections::{BTreeMap, HashMap};

use meshpay_runtime::model::{Channel, ChannelPhase, Event, Payment, PaymentPart};

use crate::checks::{Check, Findings};
use crate::hubs::{Changes, HubChannel, list_hub_channels, list_roundings, sum_fee_changes};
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
    let (transfers, unknown_orders) = list_transfers(record, views, findings);
    let parts = transfers.values().map(|transfer| (transfer.order, transfer.parts[0]));
    let hub_channels = list_hub_channels(record, parts, findings);
    check_reservations(record, &transfers, &hub_channels, &unknown_orders, findings);
    check_conservation(record, &transfers, &hub_channels, &unknown_orders, findings);
    check_totals(record, findings);
    let healed_ends = record.accounts.iter().flat_map(|account| &account.healed_channels);
    let closed_count = healed_ends.filter(|end| end.phase == ChannelPhase::Closed).count();
    findings.require(Check::Progress, closed_count <= 2 * record.requested_close_count, || {
        format!("{closed_count} channel ends are closed after healing")
    });
    for node in 0..NODE_COUNT {
        check_agreement(record, node, findings);
        check_statement(record, node, &hub_channels, findings);
    }
}

fn iter_relays() -> impl Iterator<Item = usize> {
    (0..NODE_COUNT).filter(|&node| list_peers(node).len() > 1)
}

fn compute_fee_cents(relay: usize, outgoing_cents: u64) -> u64 {
    get_base_fee_cents(relay) + outgoing_cents * FEE_RATE_PPM / 1_000_000
}

/// Returns each node of `route`, from the last backwards, with the amount of its incoming lock if
/// the last one's is `amount_cents`.
pub fn list_lock_amounts(route: &[usize], amount_cents: u64) -> Vec<(usize, u64)> {
    let mut locks: Vec<(usize, u64)> = Vec::new();
    for &node in route.iter().rev() {
        let add_fee = |&(_, cents): &(usize, u64)| cents + compute_fee_cents(node, cents);
        locks.push((node, locks.last().map_or(amount_cents, add_fee)));
    }
    locks
}

/// Applies [`list_lock_amounts`] to the path of `part`.
pub fn list_locks(record: &Record, part: &PaymentPart, amount_cents: u64) -> Vec<(usize, u64)> {
    let route = Vec::from_iter(part.path.iter().map(|&address| record.find_node(address)));
    list_lock_amounts(&route, amount_cents)
}

/// Returns each relay of `locks` with its fee, once `spent_cents` of the last lock are spent. A lock
/// pays the same share of its amount, rounded down.
pub fn list_relay_fees(locks: &[(usize, u64)], spent_cents: u64) -> Vec<(usize, u64)> {
    let compute_payout = |cents| cents * spent_cents / locks[0].1;
    let hops = locks.iter().zip(&locks[1..]);
    hops.map(|(&(_, outgoing), &(relay, incoming))| {
        (relay, compute_payout(incoming) - compute_payout(outgoing))
    })
    .collect()
}

/// Parts of saved payments that share their locks: one along a route, or all on one reservation.
struct Transfer<'a> {
    /// The order of the first part.
    order: &'a Order,
    /// The amount of the last lock.
    capacity_cents: u64,
    parts: Vec<&'a PaymentPart>,
}

impl Transfer<'_> {
    fn sum_amounts(&self) -> u64 {
        self.parts.iter().map(|part| part.amount_cents).sum()
    }

    fn list_relay_fees(&self, record: &Record) -> Vec<(usize, u64)> {
        list_relay_fees(&list_locks(record, self.parts[0], self.capacity_cents), self.sum_amounts())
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
                reservation.is_some_and(|it| !it.is_hub) == part.reservation_id.is_some(),
                || format!("no end listed a reservation of {view:?}"),
            );
            let capacity_cents = reservation.map_or(part.amount_cents, |it| it.amount_cents);
            let transfer = Transfer { order, capacity_cents, parts: Vec::new() };
            transfers.entry(name).or_insert(transfer).parts.push(part);
        }
    }
    (transfers, unknown_orders)
}

fn check_reservations(
    record: &Record,
    transfers: &HashMap<String, Transfer>,
    hub_channels: &BTreeMap<String, HubChannel>,
    unknown_orders: &[&Order],
    findings: &mut Findings,
) {
    for (id, reservation) in &record.reservations {
        let (saved_cents, unknown_cents): (u64, u64) = if reservation.is_hub {
            // A lock on a hub channel also holds the fees of its path.
            let orders = unknown_orders.iter().filter(|it| record.is_hub_funder(it.payer, id));
            let lock_bounds = orders.map(|it| it.amount_cents + it.request.max_fee_cents.unwrap());
            (hub_channels.get(id).map_or(0, |it| it.total_cents), lock_bounds.sum())
        } else {
            let amounts = unknown_orders.iter().map(|order| order.amount_cents);
            (transfers.get(id).map_or(0, Transfer::sum_amounts), amounts.sum())
        };
        let is_met = reservation.paid_cents <= saved_cents + unknown_cents
            && saved_cents <= reservation.amount_cents;
        findings.require(Check::Reservation, is_met, || {
            format!("{saved_cents} cents are saved on {reservation:?}")
        });
    }
}

/// Computes each node's account from the saved payments alone. The result is exact, except for the
/// fees of payments whose path is unknown.
fn check_conservation(
    record: &Record,
    transfers: &HashMap<String, Transfer>,
    hub_channels: &BTreeMap<String, HubChannel>,
    unknown_orders: &[&Order],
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
    for order in unknown_orders {
        let max_fee_cents = order.request.max_fee_cents.unwrap();
        slacks[order.payer][0] += max_fee_cents as i64;
        // Through a hub, one relay can be both under the hub channel and on the path.
        let has_hub = record.reservations.keys().any(|id| record.is_hub_funder(order.payer, id));
        let fee_count = if has_hub { 2 } else { 1 };
        // On a reservation, it also moves the rounding of the other payments by a cent.
        for relay in iter_relays() {
            slacks[relay][0] += 1;
            slacks[relay][1] +=
                1 + fee_count * compute_fee_cents(relay, order.amount_cents + max_fee_cents) as i64;
        }
    }
    for transfer in transfers.values() {
        let (payer, fees) = (transfer.order.payer, transfer.list_relay_fees(record));
        let fee_cents: u64 = fees.iter().map(|&(_, cents)| cents).sum();
        let shown_cents: u64 = transfer.parts.iter().map(|part| part.fee_cents).sum();
        let unknown_count = unknown_orders.iter().filter(|it| it.payer == payer).count();
        let tolerance = if transfer.parts[0].reservation_id.is_some() { unknown_count } else { 0 };
        // `list_hub_channels` has checked the fee of a part through a hub.
        let is_met = transfer.parts[0].hub_reservation_id.is_some()
            || shown_cents.abs_diff(fee_cents) <= tolerance as u64;
        findings.require(Check::Fee, is_met, || {
            format!("fees of {shown_cents} cents; expected {fees:?} for {:?}", transfer.parts)
        });
        expected[payer] -= fee_cents as i64;
        fees.iter().for_each(|&(relay, cents)| expected[relay] += cents as i64);
    }
    let accounts: Changes =
        std::array::from_fn(|node| record.accounts[node].info.balance.account_cents as i64);
    // One choice of the hub channels' routes must explain all accounts together.
    let list_mismatches = |changes: Changes| {
        let ranges = (0..NODE_COUNT).map(|node| {
            let cents = expected[node] + changes[node];
            (node, cents - slacks[node][0]..=cents + slacks[node][1])
        });
        Vec::from_iter(ranges.filter(|(node, range)| !range.contains(&accounts[*node])))
    };
    let choices = sum_fee_changes(hub_channels.values()).into_iter();
    for (node, range) in choices.map(list_mismatches).min_by_key(Vec::len).unwrap() {
        findings.require(Check::Conservation, false, || {
            format!("node {node} ends with {} cents; expected {range:?}", accounts[node])
        });
    }
    let total: i64 = accounts.iter().sum();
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
fn check_statement(
    record: &Record,
    node: usize,
    hub_channels: &BTreeMap<String, HubChannel>,
    findings: &mut Findings,
) {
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
            "adjustment" => !is_complete || row.change_cents > 0,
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
    let adjustments = statement.iter().filter(|row| row.kind == "adjustment");
    let adjustment_cents: i64 = adjustments.map(|row| row.change_cents).sum();
    let roundings = list_roundings(hub_channels, node);
    let is_met = !is_complete || roundings.contains(&adjustment_cents);
    findings.require(Check::Statement, is_met, || {
        format!("node {node} adjusts {adjustment_cents} cents; expected one of {roundings:?}")
    });
    let sum: i64 = statement.iter().map(|row| row.change_cents).sum();
    findings.require(Check::Statement, sum == 0, || {
        format!("the history of node {node} adds up to {sum} after the last payout")
    });
}
