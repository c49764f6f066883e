//! Open bugs of `docs/known-issues.md`. Each test passes only while its bug exists.
//!
//! Most tests first run their scenario without the trigger. A failure there has another message.

mod gateways;
mod hubs;
mod invoices;
mod reservations;
mod transport;

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_protocol::{Amount, ChannelView, PaymentStatus};
use meshpay_testnet::{DiskState, NodeIndex, Setup, TestNetwork};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Creates a link along each of `channels`, whose first node deposits the cents. All but `kiosks` are phones.
pub(crate) fn create_setup(channels: &[([NodeIndex; 2], u64)], kiosks: &[NodeIndex]) -> Setup {
    let links = Vec::from_iter(channels.iter().map(|(nodes, _)| *nodes));
    let node_count = links.as_flattened().iter().max().unwrap() + 1;
    let mut setup = Setup::create(node_count, &links);
    for (plan, (_, cents)) in setup.channels.iter_mut().zip(channels) {
        plan.deposits = [Amount(*cents), Amount::ZERO];
    }
    for (node, config) in setup.configs.iter_mut().enumerate() {
        config.kind = if kiosks.contains(&node) { NodeKind::Kiosk } else { NodeKind::Phone };
    }
    Setup { links, ..setup }
}

/// Pays a new invoice of `payee`, and returns whether the payment is saved.
pub(crate) fn try_payment(
    network: &mut TestNetwork,
    [payer, payee]: [NodeIndex; 2],
    cents: u64,
) -> bool {
    let (_, invoice) = network.create_invoice(payee, cents);
    let request = network.build_pay_request(&invoice, None);
    matches!(network.send_payment(payer, request).status, PaymentStatus::Saved { .. })
}

pub(crate) fn get_channel(network: &mut TestNetwork, [node, peer]: [NodeIndex; 2]) -> ChannelView {
    let key = network.get_info(peer).key;
    let channel = network.list_channels(node).into_iter().find(|channel| channel.peer == key);
    channel.expect("the nodes have a channel")
}

/// Lets `duration` pass while all nodes are off, which costs no steps.
pub(crate) fn skip_time(network: &mut TestNetwork, duration: Duration) {
    let nodes = 0..network.count_nodes();
    nodes.clone().for_each(|node| network.stop_node(node));
    network.advance_time(duration);
    nodes.for_each(|node| network.restart_node(node, DiskState::Intact));
}
