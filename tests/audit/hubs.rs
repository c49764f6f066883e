//! The amounts of hub channels: what their claims pay the relays under them (V1).

use std::collections::{BTreeMap, HashSet};

use meshpay_runtime::model::PaymentPart;

use crate::checks::{Check, Findings};
use crate::money::{list_lock_amounts, list_locks, list_relay_fees};
use crate::network::{NODE_COUNT, list_peers};
use crate::record::{Order, Record};

/// Cents by node index.
pub type Changes = [i64; NODE_COUNT];

/// A hub channel with at least one saved payment.
pub struct HubChannel {
    funder: usize,
    /// The sum of the saved payments' locks.
    pub total_cents: u64,
    /// The sum of the shares of the funding fee that those payments show.
    shown_share_cents: u64,
    /// The funding locks of each route that agrees with all fees shown, from the hub backwards.
    /// The API gives a reservation's fee but not its route, so several may remain.
    routes: Vec<Vec<(usize, u64)>>,
}

impl HubChannel {
    /// Checks the ends and the fees of `parts`, which are all saved parts on the reservation `id`.
    fn from_parts(
        record: &Record,
        id: &str,
        parts: &[(&Order, &PaymentPart)],
        findings: &mut Findings,
    ) -> Option<Self> {
        let reservation = record.reservations.get(id).filter(|it| it.is_hub);
        findings.require(Check::Reservation, reservation.is_some(), || {
            format!("no end listed the hub reservation {id}")
        });
        let (capacity_cents, funding) = (reservation?.amount_cents, record.hub_fundings.get(id));
        let list_ends =
            |&(order, part): &(&Order, &PaymentPart)| [order.payer, record.find_node(part.path[0])];
        let [funder, hub] = list_ends(&parts[0]);
        let has_valid_ends =
            parts.iter().all(|it| list_ends(it) == [funder, hub] && it.0.payee != hub);
        findings.require(Check::Reservation, has_valid_ends, || {
            format!("hub reservation {id} has several funders or hubs, or pays its hub (H1b)")
        });
        // Each part's lock on the hub channel, and what its fee has beyond the relays' on its path.
        let shares = Vec::from_iter(parts.iter().map(|(_, part)| {
            let lock_cents = list_locks(record, part, part.amount_cents).last().unwrap().1;
            (lock_cents, (part.amount_cents + part.fee_cents).checked_sub(lock_cents))
        }));
        let is_consistent = |locks: &Vec<(usize, u64)>| {
            let fee_cents = locks.last().unwrap().1 - capacity_cents;
            funding.is_none_or(|it| it.fee_cents == fee_cents)
                && shares.iter().all(|&(lock_cents, share_cents)| {
                    share_cents == Some((fee_cents * lock_cents).div_ceil(capacity_cents))
                })
        };
        let routes = list_routes(&[funder], hub).into_iter();
        let routes = routes.map(|route| list_lock_amounts(&route[1..], capacity_cents));
        let routes = Vec::from_iter(routes.filter(is_consistent));
        findings.require(Check::Fee, !routes.is_empty(), || {
            format!(
                "no route from {funder} to {hub} has the fee of {funding:?} for {capacity_cents} \
                 cents, and the locks and shares {shares:?} of hub reservation {id}"
            )
        });
        let total_cents: u64 = shares.iter().map(|it| it.0).sum();
        let shown_share_cents = shares.iter().filter_map(|it| it.1).sum();
        Some(Self { funder, total_cents, shown_share_cents, routes })
    }

    /// Returns what the funder pays the relays under the channel, for each possible route.
    fn list_fee_changes(&self) -> Vec<Changes> {
        let compute_changes = |locks: &Vec<(usize, u64)>| {
            let mut changes = Changes::default();
            for (relay, cents) in list_relay_fees(locks, self.total_cents) {
                changes[relay] += cents as i64;
                changes[self.funder] -= cents as i64;
            }
            changes
        };
        self.routes.iter().map(compute_changes).collect()
    }
}

/// Lists the routes without a cycle that start with `prefix` and end at `target`.
fn list_routes(prefix: &[usize], target: usize) -> Vec<Vec<usize>> {
    let last = *prefix.last().unwrap();
    if last == target {
        return vec![prefix.to_vec()];
    }
    let peers = list_peers(last).into_iter().filter(|peer| !prefix.contains(peer));
    peers.flat_map(|peer| list_routes(&[prefix, &[peer]].concat(), target)).collect()
}

/// Groups the `parts` of saved payments by their hub reservation's id, and checks each group.
pub fn list_hub_channels<'a>(
    record: &Record,
    parts: impl Iterator<Item = (&'a Order, &'a PaymentPart)>,
    findings: &mut Findings,
) -> BTreeMap<String, HubChannel> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (order, part) in parts {
        if let Some(id) = part.hub_reservation_id {
            groups.entry(id.to_string()).or_default().push((order, part));
        }
    }
    let channels = groups.into_iter().filter_map(|(id, parts)| {
        HubChannel::from_parts(record, &id, &parts, findings).map(|channel| (id, channel))
    });
    channels.collect()
}

/// Returns the sums of the funding fees of `channels`, for every choice of their possible routes.
pub fn sum_fee_changes<'a>(channels: impl Iterator<Item = &'a HubChannel>) -> HashSet<Changes> {
    let mut sums = HashSet::from([Changes::default()]);
    for choices in channels.map(HubChannel::list_fee_changes).filter(|it| !it.is_empty()) {
        let add_choices = |sum: &Changes| {
            let sum = *sum;
            choices.iter().map(move |it| std::array::from_fn(|node| sum[node] + it[node]))
        };
        sums = sums.iter().flat_map(add_choices).collect();
    }
    sums
}

/// Returns the possible amounts by which the fees that `funder` shows exceed those that it paid. Each
/// payment shows its share rounded up, and each funding lock pays its total rounded down.
pub fn list_roundings(channels: &BTreeMap<String, HubChannel>, funder: usize) -> HashSet<i64> {
    let channels = channels.values().filter(|it| it.funder == funder);
    let shown_cents: u64 = channels.clone().map(|it| it.shown_share_cents).sum();
    sum_fee_changes(channels).iter().map(|it| shown_cents as i64 + it[funder]).collect()
}
