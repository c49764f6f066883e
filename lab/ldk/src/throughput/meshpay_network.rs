//! `meshpay node` processes with plain UDP links, driven through the wallet API.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::num::NonZeroU32;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use meshpay_base::{NodeKind, Timestamp};
use meshpay_daemon::Client;
use meshpay_ledger::Ledger;
use meshpay_ledger::provision::{self, ChannelPlan};
use meshpay_protocol::{Amount, Identity, PaymentId};
use meshpay_runtime::model::{PayRequest, PaymentStatus, Wait};
use meshpay_runtime::{Config, Home, LogLevel};
use meshpay_scenario::NodeId;
use tokio::process::{Child, Command};

use super::{Args, BALANCE_CENTS, Network, RELAY, get_pair_nodes};

const KEY_SEED: u64 = 1;

pub struct MeshpayNetwork {
    processes: Vec<Child>,
    /// By pair: the payer, the payee and the payee's static address.
    pairs: Vec<(Client, Client, String)>,
    amount_cents: u64,
}

fn get_node_kind(args: &Args, node: NodeId) -> NodeKind {
    let is_payee = (0..args.pair_count).any(|index| get_pair_nodes(index)[1] == node);
    if is_payee && args.has_phone_payees { NodeKind::Phone } else { NodeKind::Kiosk }
}

/// Creates the homes of the relay, the payers and the payees.
fn create_homes(args: &Args, directory: &Path) -> anyhow::Result<Vec<Home>> {
    let node_count = 2 * args.pair_count + 1;
    let identities = provision::derive_identities(KEY_SEED, node_count).into_iter();
    let deposits = [Amount(BALANCE_CENTS); 2];
    let town = provision::Town {
        nodes: identities.zip((0..).map(|node| get_node_kind(args, node))).collect(),
        channels: (1..node_count as usize)
            .map(|node| ChannelPlan::new([RELAY as usize, node], deposits))
            .collect(),
    };
    let mut ledger = Ledger::new(Identity::from_seed(&provision::derive_ledger_seed(KEY_SEED)));
    let channel_lists = town.provision(&mut ledger, Timestamp(UNIX_EPOCH.elapsed()?.as_secs()))?;
    let sockets = (0..node_count).map(|_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)));
    let sockets = sockets.collect::<Result<Vec<_>, _>>()?;
    let addresses: Vec<SocketAddr> =
        sockets.iter().map(UdpSocket::local_addr).collect::<Result<_, _>>()?;
    let (relay_address, leaf_addresses) = addresses.split_at(1);
    let mut homes = Vec::new();
    for (node, channel_list) in (0..).zip(channel_lists) {
        let mut config = Config {
            kind: get_node_kind(args, node),
            udp_listen: Some(addresses[node as usize]),
            neighbors: if node == RELAY { leaf_addresses } else { relay_address }
                .iter()
                .map(|address| (*address).into())
                .collect(),
            // Loopback is fast enough for the largest states.
            lock_slot_count: Some(meshpay_protocol::limits::MAX_LOCK_COUNT),
            ..Config::default()
        };
        config.api_limits.max_requests_per_s = NonZeroU32::MAX;
        config.log.level = LogLevel::Warn;
        let home = Home::new(directory.join(node.to_string()));
        home.restore(&provision::derive_node_seed(KEY_SEED, node), &config, &channel_list)?;
        homes.push(home);
    }
    Ok(homes)
}

/// Returns a client once the node can send.
async fn wait_for_node(home: &Home) -> Client {
    let client = Client::from_home(home).with_keep_alive();
    while !client.get_info().await.is_ok_and(|info| {
        info.balance.max_sendable_cents > 0 && info.statistics.busy_channel_count == 0
    }) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    client
}

impl Network for MeshpayNetwork {
    async fn start_nodes(args: &Args, directory: &Path) -> anyhow::Result<Self> {
        let homes = create_homes(args, directory)?;
        let spawn_node = |home: &Home| {
            let mut command = Command::new(&args.meshpay_path);
            command.args(["node", "--home"]).arg(home.get_directory()).kill_on_drop(true);
            let path = args.meshpay_path.display();
            command
                .spawn()
                .with_context(|| format!("cannot start {path}; build it or set --meshpay"))
        };
        let processes = homes.iter().map(spawn_node).collect::<anyhow::Result<_>>()?;
        wait_for_node(&homes[RELAY as usize]).await;
        let mut pairs = Vec::new();
        for [payer, payee] in (0..args.pair_count).map(get_pair_nodes) {
            let payer = wait_for_node(&homes[payer as usize]).await;
            let payee = wait_for_node(&homes[payee as usize]).await;
            let address = payee.get_info().await?.address;
            pairs.push((payer, payee, address));
        }
        Ok(Self { processes, pairs, amount_cents: args.amount_cents })
    }

    fn get_processes(&self) -> &[Child] {
        &self.processes
    }

    async fn send_payment(&self, index: u32) -> anyhow::Result<bool> {
        let (payer, _, address) = &self.pairs[index as usize];
        // Sequential ids would touch fewer pages of the store than a wallet's random ids do.
        let id = PaymentId(rand::random());
        let request = PayRequest {
            amount_cents: Some(self.amount_cents),
            wait: Some(Wait::Final),
            ..PayRequest::new(id, address)
        };
        Ok(payer.pay(&request).await?.status == PaymentStatus::Saved)
    }

    async fn fetch_received_cents(&self) -> anyhow::Result<u64> {
        let mut received_cents = 0;
        for (_, payee, _) in &self.pairs {
            received_cents += payee.get_info().await?.balance.balance_cents - BALANCE_CENTS;
        }
        Ok(received_cents)
    }
}
