//! Builds the LDK nodes of a scenario, connects them and opens their channels, before any clock
//! runs.

use std::collections::{BTreeMap, HashMap};

use anyhow::ensure;
use bitcoin::secp256k1::PublicKey;
use meshpay_scenario::{NodeId, Scenario};
use rayon::prelude::*;

use super::machine::{Machine, MachineSetup, Station};
use super::options::Tuning;
use crate::ldk::{Node, NodeSetup, derive_node_key, derive_seed};

/// The names under which LDK and the mesh know nodes and channels.
pub struct Directory {
    pub stations: Vec<Station>,
    pub keys: Vec<PublicKey>,
    /// By sender and receiver.
    pub short_ids: HashMap<[NodeId; 2], u64>,
}

/// Returns one machine per node of `scenario`, with every channel usable.
pub fn build_machines(
    scenario: &Scenario,
    seed: u64,
    tuning: Tuning,
) -> anyhow::Result<(Vec<Machine>, Directory)> {
    let node_count = scenario.nodes.len() as u64;
    let seeds: Vec<_> = (0..node_count).map(|node| derive_seed("node", &[seed, node])).collect();
    let keys: Vec<_> = seeds.par_iter().map(derive_node_key).collect();
    let mut peer_keys = vec![BTreeMap::new(); keys.len()];
    for channel in &scenario.channels {
        peer_keys[channel.node_a as usize].insert(channel.node_b, keys[channel.node_b as usize]);
        peer_keys[channel.node_b as usize].insert(channel.node_a, keys[channel.node_a as usize]);
    }
    let fees = scenario.settings.fees;
    let setups: Vec<_> = (seeds.into_iter().zip(peer_keys))
        .map(|(seed, peer_keys)| NodeSetup { seed, peer_keys, fees, intercepts_forwards: true })
        .collect();
    let nodes: Vec<_> =
        setups.par_iter().map(|setup| Node::boot(setup, 0, None)).collect::<Result<_, _>>()?;
    let short_ids = open_channels(scenario, &setups, &nodes)?;

    let build_station = |node: NodeId| {
        let key = super::machine::derive_mesh_identity(node).key();
        Station { node, key, address: key.to_address(), kind: scenario.nodes[node as usize].kind }
    };
    let stations: Vec<_> = (0..keys.len() as NodeId).map(build_station).collect();
    let fsync_us = scenario.settings.disk.fsync_us;
    let machines = setups.into_iter().zip(nodes).zip(&stations).map(|((setup, node), &station)| {
        let peers = setup.peer_keys.keys().map(|peer| stations[*peer as usize]).collect();
        Machine::new(MachineSetup { station, peers, node: setup, fsync_us, tuning }, node)
    });
    Ok((machines.collect(), Directory { stations, keys, short_ids }))
}

fn open_channels(
    scenario: &Scenario,
    setups: &[NodeSetup],
    nodes: &[Node],
) -> anyhow::Result<HashMap<[NodeId; 2], u64>> {
    // The end with more peers connects, since LDK limits inbound peers that have no channel yet.
    let order_ends = |channel: &meshpay_scenario::Channel| {
        let mut ends =
            [(channel.node_a, channel.balance_a_cents), (channel.node_b, channel.balance_b_cents)];
        ends.sort_by_key(|(node, _)| setups[*node as usize].peer_keys.len());
        ends
    };
    let channels: Vec<_> = scenario.channels.iter().map(order_ends).collect();
    for &[(acceptor, _), (funder, _)] in &channels {
        nodes[funder as usize].open_connection(acceptor, true)?;
        nodes[acceptor as usize].open_connection(funder, false)?;
    }
    exchange_bytes(nodes)?;
    for &[(acceptor, acceptor_cents), (funder, funder_cents)] in &channels {
        nodes[funder as usize].open_channel(acceptor, funder_cents, acceptor_cents)?;
    }
    exchange_bytes(nodes)?;
    let mut short_ids = HashMap::new();
    for (id, node) in (0..).zip(nodes) {
        let own_ids = node.list_short_ids().into_iter();
        short_ids.extend(own_ids.map(|(peer, short_id)| ([id, peer], short_id)));
    }
    let (open_count, expected_count) = (short_ids.len() / 2, channels.len());
    ensure!(open_count == expected_count, "LDK opened {open_count} of {expected_count} channels");
    Ok(short_ids)
}

/// Delivers bytes and completes writes until every node is idle.
fn exchange_bytes(nodes: &[Node]) -> anyhow::Result<()> {
    let run_node = |(node, inbox): (&Node, Vec<(NodeId, Vec<u8>)>)| {
        inbox.iter().for_each(|(peer, bytes)| node.handle_bytes(*peer, bytes));
        loop {
            node.process_events(|_| true)?;
            let Some(batch) = node.take_writes() else { return Ok(node.take_socket_output()) };
            node.complete_writes(&batch)?;
        }
    };
    let mut inboxes = vec![Vec::new(); nodes.len()];
    loop {
        let outputs = nodes.par_iter().zip(inboxes).map(run_node);
        let outputs = outputs.collect::<anyhow::Result<Vec<_>>>()?;
        inboxes = vec![Vec::new(); nodes.len()];
        for (sender, output) in (0..).zip(outputs) {
            for (peer, bytes) in output.bytes {
                inboxes[peer as usize].push((sender, bytes));
            }
        }
        if inboxes.iter().all(Vec::is_empty) {
            return Ok(());
        }
    }
}
