//! Sets the deposits: each phone's own money, and the kiosks' sum in proportion to each hop's need.

use std::collections::{BTreeMap, BTreeSet};

use crate::demand::Demand;
use crate::hubs::{MIN_VENDOR_HUB_COUNT, Topology};
use crate::needs::{Hop, estimate_needs, estimate_net_share};
use crate::private::DirectDeposit;
use crate::town::{Options, Town};
use crate::{Plan, PlannedChannel};

/// A payee with this many channels gets no further private one. A node's limit is 4,096.
const MAX_CHANNEL_COUNT: usize = 3200;

pub fn size_channels(
    town: &Town,
    options: &Options,
    demand: &Demand,
    topology: &Topology,
    direct_deposits: &[DirectDeposit],
) -> Plan {
    let mut deposits = Deposits::new(town);
    deposits.add_direct_deposits(town, topology, direct_deposits);
    let needs = estimate_needs(town, options, demand, topology, &deposits.free_cents);
    for phone in (0..town.members.len()).filter(|&index| !town.members[index].is_kiosk()) {
        // A vendor's other channels fill with its takings.
        let hubs = topology.member_hubs[phone].iter().take(MIN_VENDOR_HUB_COUNT);
        let weights = hubs.map(|&hub| ((phone, hub), 1.0)).collect();
        deposits.divide_money(deposits.free_cents[phone], &weights);
    }
    let kiosk_cents = town.iter_kiosks().map(|kiosk| deposits.free_cents[kiosk]).sum();
    deposits.divide_money(kiosk_cents, &needs);
    let net_share = estimate_net_share(demand, &deposits.free_cents);
    let scale_takings = |share: f64| {
        let to_cents =
            |vendor: usize| (share * demand.takings_cents[vendor]).max(1.0).round() as u64;
        demand.iter_vendors().map(|vendor| (vendor, to_cents(vendor))).collect()
    };
    Plan {
        channels: deposits.into_channels(),
        hubs: topology.hubs.clone(),
        daily_takings_cents: scale_takings(1.0 / options.outage_day_count),
        max_takings_cents: if net_share < 1.0 { scale_takings(net_share) } else { BTreeMap::new() },
        funding_ratio: kiosk_cents as f64 / needs.values().sum::<f64>(),
    }
}

/// The deposits so far.
struct Deposits {
    amounts_cents: BTreeMap<Hop, u64>,
    /// From the payer to the payee.
    private_hops: BTreeSet<Hop>,
    /// Each member's money outside its direct deposits.
    free_cents: Vec<u64>,
}

impl Deposits {
    fn new(town: &Town) -> Self {
        let free_cents = town.members.iter().map(|member| member.money_cents).collect();
        Self { amounts_cents: BTreeMap::new(), private_hops: BTreeSet::new(), free_cents }
    }

    /// Adds those of `deposits` whose payee can take another channel. One toward the payer's own hub
    /// goes into their ordinary channel.
    fn add_direct_deposits(
        &mut self,
        town: &Town,
        topology: &Topology,
        deposits: &[DirectDeposit],
    ) {
        let mut channel_counts = vec![0; town.members.len()];
        topology.member_hubs.iter().flatten().for_each(|&hub| channel_counts[hub] += 1);
        for &DirectDeposit { payer, payee, amount_cents, .. } in deposits {
            if !topology.member_hubs[payer].contains(&payee) {
                if channel_counts[payee] >= MAX_CHANNEL_COUNT {
                    continue;
                }
                channel_counts[payee] += 1;
                self.private_hops.insert((payer, payee));
            }
            self.free_cents[payer] -= amount_cents;
            self.amounts_cents.insert((payer, payee), amount_cents);
        }
    }

    /// Divides exactly `total_cents` among the hops of `weights`, in proportion. The hop with the
    /// highest weight gets what the rounding leaves.
    fn divide_money(&mut self, total_cents: u64, weights: &BTreeMap<Hop, f64>) {
        let total_weight: f64 = weights.values().sum();
        let mut remaining_cents = total_cents;
        let largest = weights.iter().max_by(|first, second| first.1.total_cmp(second.1));
        let (&largest_hop, _) = largest.expect("a valid town has a phone and a hub");
        for (&hop, weight) in weights.iter().filter(|(hop, _)| **hop != largest_hop) {
            let cents = (total_cents as f64 * weight / total_weight) as u64;
            *self.amounts_cents.entry(hop).or_default() += cents;
            remaining_cents -= cents;
        }
        *self.amounts_cents.entry(largest_hop).or_default() += remaining_cents;
    }

    fn into_channels(self) -> Vec<PlannedChannel> {
        let pairs = self.amounts_cents.keys().map(|&(from, to)| (from.min(to), from.max(to)));
        let channels = BTreeSet::from_iter(pairs).into_iter().map(|(first, second)| {
            let get_cents = |hop| self.amounts_cents.get(&hop).copied().unwrap_or(0);
            let hops = [(first, second), (second, first)];
            let is_private = hops.iter().any(|hop| self.private_hops.contains(hop));
            PlannedChannel {
                ends: [first, second],
                deposits_cents: hops.map(get_cents),
                is_private,
            }
        });
        channels.filter(|channel| channel.deposits_cents != [0, 0]).collect()
    }
}
