//! `meshpay scenario replan`: applies the town's planner to a scenario.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use meshpay_planner::{Member, Position, Purchase, Town, plan_channels};
use meshpay_scenario::{Channel, Node, NodeId, NodeKind, PastPurchase, SECOND_US, Scenario};

use crate::planning::{Assumptions, describe_plan};

const DAY_US: f64 = 86_400.0 * SECOND_US as f64;
/// A phone was set up as a vendor if it can receive this many times what the median phone can, and
/// this many times its own money.
const VENDOR_CAPACITY_FACTOR: u64 = 5;

/// The arguments of `meshpay scenario replan`.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario directory
    scenario: PathBuf,
    /// The scenario directory to write
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    assumptions: Assumptions,
}

/// Writes the scenario with planned channels, and returns a summary.
pub fn replan_scenario(args: &Args) -> Result<String> {
    let mut scenario = Scenario::load(&args.scenario)?;
    ensure!(
        args.output_directory.canonicalize().ok() != Some(args.scenario.canonicalize()?),
        "--out is the scenario itself, whose given channels would be lost; choose another directory"
    );
    ensure!(
        !scenario.past_purchases.is_empty(),
        "{} has no past purchases to plan from; generate it with --past-purchases",
        args.scenario.display()
    );
    let town = build_town(&scenario.nodes, &scenario.channels, &scenario.past_purchases);
    let day_count = (scenario.settings.duration_us as f64 / DAY_US).max(1.0);
    let plan = plan_channels(&town, &args.assumptions.to_options(day_count))?;
    scenario.channels = Vec::from_iter(plan.channels.iter().map(|channel| Channel {
        node_a: channel.ends[0] as NodeId,
        node_b: channel.ends[1] as NodeId,
        balance_a_cents: channel.deposits_cents[0],
        balance_b_cents: channel.deposits_cents[1],
        is_private: channel.is_private,
    }));
    scenario.settings.name += " with planned channels";
    let summary = super::write_scenario(&scenario, &args.output_directory)?;
    Ok(format!("{summary}\n{}", describe_plan(&plan)))
}

/// Returns what the planner may know of a scenario, which excludes its payments and contacts.
fn build_town(nodes: &[Node], channels: &[Channel], purchases: &[PastPurchase]) -> Town {
    let mut members = Vec::from_iter(nodes.iter().map(|node| Member {
        position: node.position.map(|it| Position { x_m: it.x_m, y_m: it.y_m }),
        ..Member::new(node.kind, 0)
    }));
    let mut capacities_cents = vec![0; nodes.len()];
    let mut channels = Vec::from_iter(channels);
    channels.sort_by_key(|channel| std::cmp::Reverse(channel.get_total_cents()));
    for channel in channels {
        let [first, second] = [channel.node_a, channel.node_b].map(|node| node as usize);
        for (sender, receiver, cents) in
            [(first, second, channel.balance_a_cents), (second, first, channel.balance_b_cents)]
        {
            members[sender].money_cents += cents;
            capacities_cents[receiver] += cents;
            if [nodes[sender].kind, nodes[receiver].kind] == [NodeKind::Phone, NodeKind::Kiosk] {
                members[sender].nearby_kiosks.push(receiver);
            }
        }
    }
    let phones = Vec::from_iter((0..nodes.len()).filter(|&it| nodes[it].kind == NodeKind::Phone));
    let mut phone_capacities_cents = Vec::from_iter(phones.iter().map(|&it| capacities_cents[it]));
    phone_capacities_cents.sort_unstable();
    let median_cents = phone_capacities_cents.get(phones.len() / 2).copied().unwrap_or(0);
    for phone in phones {
        let usual_cents = median_cents.max(members[phone].money_cents);
        members[phone].is_vendor = capacities_cents[phone] / VENDOR_CAPACITY_FACTOR > usual_cents;
    }
    let purchases = purchases.iter().map(|purchase| Purchase {
        payer: purchase.payer as usize,
        payee: purchase.payee as usize,
        amount_cents: purchase.amount_cents,
    });
    Town { members, purchases: purchases.collect() }
}
