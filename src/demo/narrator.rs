//! Turns the demo's records into sentences.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Address;
use meshpay_history::{
    ChannelName, Entry, Fingerprint, FundingLockChange, LockChange, NodeEvent, PaymentStatus,
    Record, Time,
};
use meshpay_runtime::model::format_amount;
use meshpay_scenario::{NodeId, Scenario};

use crate::cluster::format_time;
use crate::console::print_line;

pub struct Narrator<'a> {
    scenario: &'a Scenario,
    /// Indexed by node id.
    addresses: Vec<Address>,
    printed_lines: BTreeSet<(Time, String)>,
    /// The hub channels, each with its reservation.
    hub_channels: BTreeMap<ChannelName, Fingerprint>,
}

impl<'a> Narrator<'a> {
    pub fn new(scenario: &'a Scenario, addresses: Vec<Address>) -> Self {
        Self { scenario, addresses, printed_lines: BTreeSet::new(), hub_channels: BTreeMap::new() }
    }

    /// Prints what `history` and the contacts up to `now` hold, unless it was printed before.
    pub fn print_new_events(&mut self, now: Time, history: &[Record]) -> anyhow::Result<()> {
        self.hub_channels.extend(history.iter().filter_map(|record| match record.entry {
            Entry::Node { event: NodeEvent::HubChannel { channel, reservation, .. }, .. } => {
                Some((channel, reservation))
            }
            _ => None,
        }));
        let mut lines = self.describe_contacts();
        lines.extend(
            history.iter().filter_map(|it| Some((it.time, self.describe_entry(&it.entry)?))),
        );
        lines.sort_by_key(|(time, _)| *time);
        for line in lines.into_iter().filter(|(time, _)| *time <= now) {
            if self.printed_lines.insert(line.clone()) {
                print_line(format!("{:>8}  {}", format_time(line.0), line.1))?;
            }
        }
        Ok(())
    }

    fn get_name(&self, node: NodeId) -> &str {
        &self.scenario.nodes[node as usize].name
    }

    fn find_name(&self, address: Address) -> Option<&str> {
        Some(self.get_name(self.addresses.iter().position(|other| *other == address)? as NodeId))
    }

    fn describe_contacts(&self) -> Vec<(Time, String)> {
        let mut lines = Vec::new();
        for contact in self.scenario.iter_contacts() {
            let pair =
                format!("{} and {}", self.get_name(contact.node_a), self.get_name(contact.node_b));
            for (time_us, change) in
                [(contact.start_us, "come into"), (contact.end_us, "go out of")]
            {
                if (1..self.scenario.settings.duration_us).contains(&time_us) {
                    lines.push((Time::from_us(time_us), format!("  radio: {pair} {change} range")));
                }
            }
        }
        lines
    }

    fn describe_entry(&self, entry: &Entry) -> Option<String> {
        Some(match entry {
            &Entry::Request { payer, payee, amount, deadline, is_repeat: false, .. } => format!(
                "{} pays {} to the {}, with a deadline at {}",
                self.get_name(payer),
                format_amount(amount),
                self.get_name(payee),
                format_time(deadline)
            ),
            Entry::Reply { status: PaymentStatus::Saved, fee, .. } => {
                let fee = format_amount(fee.unwrap_or(0));
                format!("SAVED: the payer holds the signed receipt; the relays keep {fee}")
            }
            Entry::Reply { status: PaymentStatus::Failed, reason, .. } => {
                format!("FAILED ({}): nothing is paid", reason.as_deref()?)
            }
            &Entry::Paid { amount, .. } => {
                format!("  the payee's wallet shows {} paid", format_amount(amount))
            }
            Entry::Node { node, event } => self.describe_event(self.get_name(*node), event)?,
            &Entry::Fault { node, .. } => format!("  off: {} (SIGKILL)", self.get_name(node)),
            &Entry::Restart { node } => {
                format!("  on: {} restarts from its disk", self.get_name(node))
            }
            Entry::Drain => "The storm is over, and every channel closes on the ledger".into(),
            _ => return None,
        })
    }

    fn describe_event(&self, name: &str, event: &NodeEvent) -> Option<String> {
        match event {
            NodeEvent::Lock { channel, peer, amount, change: LockChange::Signed, .. } => {
                Some(format!(
                    "  lock{}: {name} -> {}, {}",
                    if self.hub_channels.contains_key(channel) {
                        " on the hub channel"
                    } else {
                        ""
                    },
                    self.find_name(*peer)?,
                    format_amount(*amount)
                ))
            }
            NodeEvent::Lock { amount, change: LockChange::Recovered, .. } => Some(format!(
                "  {name} resumes a channel with a lock of {}",
                format_amount(*amount)
            )),
            NodeEvent::Reservation { reservation, route, capacity, .. } => Some(format!(
                "{name} reserves {} at the {}{}",
                format_amount(*capacity),
                self.find_name(*route.last()?)?,
                match self.hub_channels.values().any(|it| it == reservation) {
                    true => ", as her hub: it pays anyone whom that kiosk can reach",
                    false => "",
                }
            )),
            NodeEvent::Voucher { .. } => {
                Some("  voucher: from the reservation, over the link to the payee alone".into())
            }
            &NodeEvent::FundingLock { peer, outgoing: true, amount, total, change, .. } => {
                let (action, cents) = match change {
                    FundingLockChange::Signed => ("funding lock", amount),
                    FundingLockChange::Redeemed => ("channel catches up", total),
                    _ => return None,
                };
                Some(format!(
                    "  {action}: {name} -> {}, {}",
                    self.find_name(peer)?,
                    format_amount(cents)
                ))
            }
            _ => None,
        }
    }

    /// Prints each channel's balances as both ends see them, and what the ledger paid.
    pub fn print_channels(&self, history: &[Record]) -> anyhow::Result<()> {
        let format_pair = |pair: Option<[u64; 2]>| {
            pair.map_or("none".into(), |pair| pair.map(format_amount).join(" / "))
        };
        let find_view = |end, other_end| {
            history.iter().find_map(|record| match record.entry {
                Entry::FinalView { node, peer, own_balance, peer_balance, .. }
                    if (node, peer) == (end, other_end) =>
                {
                    Some([own_balance, peer_balance])
                }
                _ => None,
            })
        };
        let format_row = |name: &str, [first, second, payouts]: [String; 3]| {
            format!("{name:<30}{first:>16}{second:>16}{payouts:>16}\n")
        };
        let mut table =
            format_row("channel", ["first end", "second end", "ledger paid"].map(String::from));
        for channel in &self.scenario.channels {
            let ends = (channel.node_a, channel.node_b);
            let payouts = history.iter().find_map(|record| match record.entry {
                Entry::Payout { node_a, node_b, payout_a, payout_b, .. }
                    if (node_a, node_b) == ends =>
                {
                    Some([payout_a, payout_b])
                }
                _ => None,
            });
            let pairs = [
                find_view(ends.0, ends.1),
                find_view(ends.1, ends.0).map(|[own, peer]| [peer, own]),
                payouts,
            ];
            let name = format!("{} / {}", self.get_name(ends.0), self.get_name(ends.1));
            table += &format_row(&name, pairs.map(format_pair));
        }
        print_line(format!("\n{table}"))
    }
}
