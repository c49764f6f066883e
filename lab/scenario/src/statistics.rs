//! Figures that describe a scenario without running it.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;

use crate::graph::{ChannelGraph, PathFinder};
use crate::{Contact, Method, NodeKind, SECOND_US, Scenario};

/// The radio components are measured this often.
const COMPONENT_SAMPLE_US: u64 = 60 * SECOND_US;
const TOP_PAYEE_COUNT: usize = 20;

/// Figures of the contact schedule, before set-up time and faults.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ContactStatistics {
    /// Nodes with at least one contact.
    pub node_count: usize,
    /// Pairs with at least one contact.
    pub pair_count: usize,
    /// Merged contacts.
    pub contact_count: usize,
    /// The sum of their lengths.
    pub total_s: f64,
    /// The median length, rounded to seconds.
    pub median_s: u64,
    /// The median length of the contacts between two kiosks, rounded to seconds.
    pub kiosk_median_s: u64,
    /// The largest share of the nodes in one radio component, sampled every minute.
    pub max_component_share: f64,
}

/// Figures of the channels and payments.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PaymentStatistics {
    /// The share of phones without a channel to a kiosk.
    pub phones_without_kiosk_share: f64,
    /// The share of counter payments.
    pub counter_share: f64,
    /// Payments by the length of their shortest channel path; 0 means none within `max_hops`.
    pub counts_by_hop_count: BTreeMap<u8, usize>,
    /// The share of the payments that go to the 20 most frequent payees.
    pub top_payee_share: f64,
    /// The share of the payers that pay some payee more than once.
    pub repeating_payer_share: f64,
    /// The median amount.
    pub median_amount_cents: u64,
    /// The 99th percentile of the amounts.
    pub p99_amount_cents: u64,
    /// The money that kiosks send, relative to what phones send to kiosks.
    pub returned_money_share: f64,
}

/// Counts of integer values.
#[derive(Default)]
struct Histogram(BTreeMap<u64, usize>);

impl Histogram {
    fn add_value(&mut self, value: u64) {
        *self.0.entry(value).or_default() += 1;
    }

    fn get_quantile(&self, fraction: f64) -> u64 {
        let rank = (self.0.values().sum::<usize>() as f64 * fraction) as usize;
        let mut total = 0;
        let mut entries = self.0.iter().skip_while(|(_, count)| {
            total += **count;
            total <= rank
        });
        entries.next().map_or(0, |(value, _)| *value)
    }
}

fn divide_counts(part: usize, total: usize) -> f64 {
    part as f64 / total.max(1) as f64
}

impl Scenario {
    /// Measures the contact schedule in one pass.
    pub fn measure_contacts(&self) -> ContactStatistics {
        let mut statistics = ContactStatistics::default();
        let (mut lengths, mut kiosk_lengths) = (Histogram::default(), Histogram::default());
        let (mut pairs, mut open_contacts) = (HashSet::new(), Vec::new());
        let (mut sample_us, mut max_component_size) = (0, 0);
        let mut contacts = self.iter_contacts().peekable();
        while let Some(contact) = contacts.next() {
            let (length_us, ends) =
                (contact.end_us - contact.start_us, [contact.node_a, contact.node_b]);
            let length_s = (length_us + SECOND_US / 2) / SECOND_US;
            statistics.contact_count += 1;
            statistics.total_s += length_us as f64 / SECOND_US as f64;
            lengths.add_value(length_s);
            if ends.iter().all(|node| self.nodes[*node as usize].kind == NodeKind::Kiosk) {
                kiosk_lengths.add_value(length_s);
            }
            pairs.insert(ends);
            open_contacts.push(contact);
            sample_us = sample_us.max(contact.start_us);
            if contacts.peek().is_none_or(|next| next.start_us > sample_us) {
                open_contacts.retain(|open| open.end_us > sample_us);
                let size = measure_largest_component(self.nodes.len(), &open_contacts);
                max_component_size = size.max(max_component_size);
                sample_us += COMPONENT_SAMPLE_US;
            }
        }
        ContactStatistics {
            node_count: pairs.iter().flatten().collect::<HashSet<_>>().len(),
            pair_count: pairs.len(),
            median_s: lengths.get_quantile(0.5),
            kiosk_median_s: kiosk_lengths.get_quantile(0.5),
            max_component_share: divide_counts(max_component_size, self.nodes.len()),
            ..statistics
        }
    }

    /// Measures the channel graph and the offered payments.
    pub fn measure_payments(&self) -> PaymentStatistics {
        let graph = ChannelGraph::new(self.nodes.len(), &self.channels);
        let mut finder = PathFinder::new(&graph);
        let is_kiosk = |node| self.nodes[node as usize].kind == NodeKind::Kiosk;
        let mut counts_by_hop_count = BTreeMap::new();
        let mut payee_counts = vec![0; self.nodes.len()];
        let mut payers: HashMap<_, (HashSet<_>, bool)> = HashMap::new();
        let mut amounts = Histogram::default();
        let (mut spent_cents, mut returned_cents) = (0.0, 0.0);
        for payment in &self.payments {
            let ends = [payment.payer, payment.payee];
            let hop_count = finder.find_hop_count(ends, self.settings.max_hop_count);
            *counts_by_hop_count.entry(hop_count.unwrap_or(0)).or_default() += 1;
            payee_counts[payment.payee as usize] += 1;
            let (payees, is_repeating) = payers.entry(payment.payer).or_default();
            *is_repeating |= !payees.insert(payment.payee);
            amounts.add_value(payment.amount_cents);
            match ends.map(is_kiosk) {
                [true, _] => returned_cents += payment.amount_cents as f64,
                [false, true] => spent_cents += payment.amount_cents as f64,
                [false, false] => {}
            }
        }
        payee_counts.sort_unstable();
        let top_payee_total = payee_counts.iter().rev().take(TOP_PAYEE_COUNT).sum();
        let phones = (0..self.nodes.len() as u32).filter(|node| !is_kiosk(*node));
        let unbanked = phones.clone().filter(|phone| !graph.iter_peers(*phone, 0).any(is_kiosk));
        let counter_count = self.payments.iter().filter(|p| p.method == Method::Invoice).count();
        let repeating_count = payers.values().filter(|(_, is_repeating)| *is_repeating).count();
        PaymentStatistics {
            phones_without_kiosk_share: divide_counts(unbanked.count(), phones.count()),
            counter_share: divide_counts(counter_count, self.payments.len()),
            counts_by_hop_count,
            top_payee_share: divide_counts(top_payee_total, self.payments.len()),
            repeating_payer_share: divide_counts(repeating_count, payers.len()),
            median_amount_cents: amounts.get_quantile(0.5),
            p99_amount_cents: amounts.get_quantile(0.99),
            returned_money_share: returned_cents / f64::max(spent_cents, 1.0),
        }
    }
}

/// Returns the node count of the largest connected component of `links`, by union-find.
fn measure_largest_component(node_count: usize, links: &[Contact]) -> usize {
    let mut parents: Vec<_> = (0..node_count).collect();
    let mut sizes = vec![1; node_count];
    for link in links {
        let [root_a, root_b] = [link.node_a, link.node_b].map(|node| {
            let mut node = node as usize;
            while parents[node] != node {
                parents[node] = parents[parents[node]];
                node = parents[node];
            }
            node
        });
        if root_a != root_b {
            parents[root_b] = root_a;
            sizes[root_a] += sizes[root_b];
        }
    }
    sizes.into_iter().max().unwrap_or(0)
}
