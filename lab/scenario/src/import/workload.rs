//! Adds kiosks, channels and payments to a trace's contacts.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use clap::Args;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::economy::{
    COUNTER_SHARE, COUNTER_TIMEOUT_US, ChannelSet, NODES_PER_KIOSK, REMOTE_TIMEOUT_S,
    draw_amount_cents,
};
use crate::generator::{check_range, check_seed};
use crate::{Contact, Error, MAX_TIME_US, Method, NodeId, NodeKind, Payment, SECOND_US, Scenario};

const DEFAULT_PEER_CHANNEL_COUNT: usize = 2;
const DEFAULT_BALANCE_CENTS: u32 = 10_000;
const DEFAULT_PAYMENTS_PER_NODE: usize = 3;
const MAX_PAYMENT_COUNT: f64 = 5e7;
/// Channels between kiosks are this many times larger than the others.
const KIOSK_BALANCE_FACTOR: f64 = 5.0;

/// The kiosks, channels and payments of an imported scenario.
#[derive(Clone, Debug, PartialEq, Args)]
pub struct WorkloadOptions {
    /// Seeds channels and payments, and becomes the scenario's seed
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many of the nodes with the most contact time become kiosks [default: 1 in 21]
    #[arg(long)]
    pub kiosk_count: Option<usize>,
    /// Each node opens channels to this many of the nodes that it meets longest, and one to a kiosk
    #[arg(long, default_value_t = DEFAULT_PEER_CHANNEL_COUNT)]
    pub peer_channel_count: usize,
    /// The median balance of a channel's end
    #[arg(long, default_value_t = DEFAULT_BALANCE_CENTS)]
    pub balance_cents: u32,
    /// The number of payments [default: 3 per node]
    #[arg(long)]
    pub payment_count: Option<usize>,
    /// The share of payments between two nodes that stand together
    #[arg(long, default_value_t = COUNTER_SHARE)]
    pub counter_share: f64,
    /// The timeout of every payment [default: 30 at a counter, otherwise 600 to 1800]
    #[arg(long)]
    pub timeout_s: Option<f64>,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            seed: 1,
            kiosk_count: None,
            peer_channel_count: DEFAULT_PEER_CHANNEL_COUNT,
            balance_cents: DEFAULT_BALANCE_CENTS,
            payment_count: None,
            counter_share: COUNTER_SHARE,
            timeout_s: None,
        }
    }
}

impl WorkloadOptions {
    pub(super) fn validate(&self) -> Result<(), Error> {
        check_seed(self.seed)?;
        check_range(
            "payment_count",
            self.payment_count.unwrap_or(0) as f64,
            0.0,
            MAX_PAYMENT_COUNT,
        )?;
        check_range("counter_share", self.counter_share, 0.0, 1.0)?;
        check_range(
            "timeout_s",
            self.timeout_s.unwrap_or(1.0),
            0.001,
            (MAX_TIME_US / SECOND_US) as f64,
        )
    }
}

pub(super) fn add_workload(
    scenario: &mut Scenario,
    options: &WorkloadOptions,
) -> Result<(), Error> {
    let node_count = scenario.nodes.len();
    let kiosk_count = options.kiosk_count.unwrap_or(node_count.div_ceil(NODES_PER_KIOSK));
    check_range("kiosk_count", kiosk_count as f64, 0.0, node_count as f64)?;
    let rng = &mut ChaCha8Rng::seed_from_u64(options.seed);
    let mut contact_times_us = vec![BTreeMap::new(); node_count];
    for contact in scenario.iter_contacts() {
        for (node, peer) in [(contact.node_a, contact.node_b), (contact.node_b, contact.node_a)] {
            *contact_times_us[node as usize].entry(peer).or_default() +=
                contact.end_us - contact.start_us;
        }
    }
    let totals_us = contact_times_us
        .iter()
        .map(|times_us| times_us.values().copied().fold(0, u64::saturating_add));
    let kiosks = select_longest((0..).zip(totals_us), kiosk_count);
    for kiosk in &kiosks {
        scenario.nodes[*kiosk as usize].kind = NodeKind::Kiosk;
    }
    let mut set = ChannelSet::new(options.balance_cents.into());
    for (index, kiosk) in kiosks.iter().enumerate() {
        for peer in [kiosks[..index].choose(rng), kiosks.choose(rng)].into_iter().flatten() {
            set.add_channel([*kiosk, *peer], [KIOSK_BALANCE_FACTOR; 2], rng);
        }
    }
    for (node, times_us) in (0..).zip(contact_times_us) {
        let peers = select_longest(times_us, options.peer_channel_count);
        for peer in peers.iter().chain(kiosks.choose(rng)) {
            set.add_channel([node, *peer], [1.0; 2], rng);
        }
    }
    scenario.settings.seed = options.seed;
    scenario.channels = set.channels;
    scenario.payments = draw_payments(scenario, options, rng)?;
    Ok(())
}

/// Returns the `count` nodes with the longest times.
fn select_longest(times_us: impl IntoIterator<Item = (NodeId, u64)>, count: usize) -> Vec<NodeId> {
    let mut times_us: Vec<_> = times_us.into_iter().collect();
    times_us.sort_by_key(|(_, time_us)| Reverse(*time_us));
    times_us.into_iter().take(count).map(|(node, _)| node).collect()
}

/// Draws payments at moments when the payer has a link, so they follow the trace's activity. A
/// counter payment goes to the other end of that link, and a remote one to any node.
fn draw_payments(
    scenario: &Scenario,
    options: &WorkloadOptions,
    rng: &mut impl Rng,
) -> Result<Vec<Payment>, Error> {
    let node_count = scenario.nodes.len();
    let count = options.payment_count.unwrap_or(DEFAULT_PAYMENTS_PER_NODE * node_count);
    let timeline = scenario.build_fault_timeline();
    let links = scenario.iter_contacts().flat_map(|contact| {
        let intervals = timeline.iter_link_intervals(contact, scenario.settings.link.setup_us);
        intervals.map(move |interval| Contact { start_us: interval.start_us, ..contact })
    });
    let links: Vec<_> = links.collect();
    let weights = links.iter().map(|link| (link.end_us - link.start_us) as f64);
    let Ok(distribution) = WeightedIndex::new(weights) else {
        let message = "no contact outlasts the link set-up, so no payment can be placed; check \
                       --range-m and --start-s, or pass --payment-count 0";
        return if count == 0 { Ok(Vec::new()) } else { Err(Error::InvalidOption(message.into())) };
    };
    let payments = (0..count).map(|_| {
        let link = links[rng.sample(&distribution)];
        let (payer, neighbor) =
            if rng.random() { (link.node_a, link.node_b) } else { (link.node_b, link.node_a) };
        let (method, payee, timeout_us) = if rng.random_bool(options.counter_share) {
            (Method::Invoice, neighbor, COUNTER_TIMEOUT_US)
        } else {
            let payee = (payer + rng.random_range(1..node_count as NodeId)) % node_count as NodeId;
            (Method::Address, payee, rng.random_range(REMOTE_TIMEOUT_S) * SECOND_US)
        };
        Payment {
            time_us: rng.random_range(link.start_us..link.end_us),
            payer,
            payee,
            amount_cents: draw_amount_cents(rng),
            timeout_us: options.timeout_s.and_then(crate::convert_seconds).unwrap_or(timeout_us),
            method,
        }
    });
    let mut payments: Vec<_> = payments.collect();
    payments.sort_by_key(|payment| payment.time_us);
    Ok(payments)
}
