//! One run: load and faults, healing, and the close of every channel.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use meshpay_runtime::model::{Channel, ChannelPhase, PaymentStatus};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;

use crate::clients::{Payer, follow_events, read_invoice, repeat_order, sample_channels};
use crate::drills::run_drills;
use crate::faults::{Injector, inject_ledger_faults, sleep_randomly};
use crate::network::{KIOSK_COUNT, NODE_COUNT, Network, list_peers};
use crate::process::{run_command, wait_until};
use crate::record::{Account, FaultKind, Order, Record};
use crate::reservations::{Beneficiary, close_reservations, renew_reservations};

const DAY: Duration = Duration::from_secs(86_400);
/// The load goes on until this many payments are saved, so that a slow machine audits some too.
const MIN_SAVED_COUNT: usize = 200;
/// The same for payments through a hub.
const MIN_HUB_PAYMENT_COUNT: usize = 10;
const QUERY_TASK_COUNT: usize = 32;

#[derive(Clone, Copy)]
pub struct Options {
    /// Fixes the faults and the clients' choices, but not their interleaving.
    pub seed: u64,
    /// A round lasts about a minute, and gives each node each of its faults.
    pub round_count: u64,
    pub clients_per_node: usize,
    /// Wipes every node at once before the last closes. That is outside the guarantee, and must
    /// make the audit fail.
    pub loses_all_copies: bool,
}

/// What happens to one channel of the ring under load. The seed modulo 3 selects it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Close {
    /// Nothing, and the ledger is down during healing.
    None,
    Cooperative,
    Forced,
}

/// Draws the nodes that lose disks. To stay within the guarantee, no two of them share a channel
/// or pay each other.
fn draw_disk_losers(rng: &mut StdRng) -> Vec<usize> {
    let mut losers = vec![rng.random_range(0..KIOSK_COUNT)];
    let mut candidates: Vec<_> = (0..NODE_COUNT).collect();
    candidates.shuffle(rng);
    for node in candidates {
        let is_independent = |&other: &usize| other != node && !list_peers(node).contains(&other);
        if losers.len() < 4 && losers.iter().all(is_independent) {
            losers.push(node);
        }
    }
    losers
}

/// Draws a kiosk that shares no channel with `funder`, so that the hub channel has relays under it.
/// To stay within the guarantee, the two are not both in `losers`.
fn draw_hub(funder: usize, losers: &[usize], rng: &mut StdRng) -> Option<usize> {
    let is_candidate = |hub: &usize| {
        *hub != funder
            && !list_peers(funder).contains(hub)
            && !(losers.contains(&funder) && losers.contains(hub))
    };
    Vec::from_iter((0..KIOSK_COUNT).filter(is_candidate)).choose(rng).copied()
}

pub async fn run_audit(options: Options, directory: &Path) -> Record {
    let network = Arc::new(Network::start(directory, options.seed).await);
    let close = [Close::None, Close::Cooperative, Close::Forced][options.seed as usize % 3];
    let mut observers = JoinSet::new();
    for node in 0..NODE_COUNT {
        observers.spawn(follow_events(network.clone(), node));
        observers.spawn(sample_channels(network.clone(), node));
    }
    if options.round_count > 0 {
        run_drills(&network).await;
    }
    apply_load(&network, options, close).await;
    let healed_channels = heal_network(&network, close).await;
    query_final_statuses(&network).await;
    observers.shutdown().await;
    if close == Close::None {
        network.ledger.start();
        network.wait_for_ledger().await;
    }
    if options.loses_all_copies {
        wipe_all_nodes(&network).await;
    }
    close_channels(&network, healed_channels).await;
    network.wait_for_ledger().await;
    network.nodes.iter().for_each(|node| network.kill_service(&node.service));
    network.kill_service(&network.ledger);
    network.lock_record().clone()
}

async fn apply_load(network: &Arc<Network>, options: Options, close: Close) {
    use FaultKind::*;
    let mut rng = StdRng::seed_from_u64(options.seed);
    let (losers, is_stopped) = (draw_disk_losers(&mut rng), Arc::<AtomicBool>::default());
    // Only the drills make payments between two such nodes.
    for order in &mut network.lock_record().orders {
        order.may_be_forgotten = losers.contains(&order.payer) && losers.contains(&order.payee);
    }
    let mut fork_rng = || StdRng::seed_from_u64(rng.random());
    let (mut payers, mut injectors) = (JoinSet::new(), JoinSet::new());
    for index in 0..NODE_COUNT {
        let is_loser = losers.contains(&index);
        let is_payee = |other: &usize| *other != index && !(is_loser && losers.contains(other));
        let mut payees: Vec<_> = (0..NODE_COUNT).filter(is_payee).collect();
        payees.shuffle(&mut fork_rng());
        let hub = draw_hub(index, &losers, &mut fork_rng());
        let hub = hub.map(|node| Beneficiary { node, is_hub: true });
        for beneficiary in hub.into_iter().chain([Beneficiary { node: payees[0], is_hub: false }]) {
            let (network, is_stopped) = (network.clone(), is_stopped.clone());
            payers.spawn(renew_reservations(network, index, beneficiary, fork_rng(), is_stopped));
        }
        for _ in 0..options.clients_per_node {
            let payees = payees.clone();
            let (network, is_stopped) = (network.clone(), is_stopped.clone());
            payers.spawn(
                Payer {
                    network,
                    index,
                    payees,
                    may_lose_disk: is_loser,
                    rng: fork_rng(),
                    is_stopped,
                }
                .make_payments(),
            );
        }
        let mut kinds =
            vec![Kill, Kill, Pause, Suspend, Partition, ClockStep, ClockReset, FullDisk];
        if is_loser {
            kinds.extend([OldDisk, OldDisk, EmptyDisk, Restore]);
            // A node without its channel list needs the ledger to heal.
            kinds.extend((close != Close::None).then_some(RestoreWithoutList));
        }
        let injector =
            Injector { network: network.clone(), index, rng: fork_rng(), snapshots: Vec::new() };
        injectors.spawn(injector.inject_faults(kinds, options.round_count));
    }
    injectors.spawn(inject_ledger_faults(network.clone(), fork_rng(), options.round_count));
    if close != Close::None {
        injectors.spawn(close_under_load(network.clone(), fork_rng(), options, close));
    }
    injectors.join_all().await;
    let count_orders = |is_match: fn(&Order) -> bool| {
        network.lock_record().orders.iter().filter(|it| is_match(it)).count()
    };
    let has_enough_payments = || async {
        count_orders(Order::is_saved) >= MIN_SAVED_COUNT
            && count_orders(Order::is_saved_through_hub) >= MIN_HUB_PAYMENT_COUNT
    };
    network.expect_progress("payments are saved, also through hubs", has_enough_payments).await;
    is_stopped.store(true, Ordering::Relaxed);
    payers.join_all().await;
}

async fn close_under_load(network: Arc<Network>, mut rng: StdRng, options: Options, close: Close) {
    sleep_randomly(&mut rng, options.round_count * 15_000..options.round_count * 35_000).await;
    let index = rng.random_range(0..KIOSK_COUNT);
    let peers: Vec<_> = list_peers(index).into_iter().filter(|&it| it < KIOSK_COUNT).collect();
    let (client, peer) =
        (&network.nodes[index].client, &network.nodes[*peers.choose(&mut rng).unwrap()]);
    let request_close = async || {
        let peer_key = peer.client.get_info().await.ok()?.key;
        let channels = client.list_channels().await.ok()?;
        let channel = channels.iter().find(|channel| channel.peer_key == peer_key)?;
        let force = close == Close::Forced;
        let request = meshpay_runtime::model::CloseChannelRequest { force, accept_risk: force };
        client.close_channel(channel.id, request).await.ok()
    };
    network
        .expect_progress("a close is accepted", || async { request_close().await.is_some() })
        .await;
    network.lock_record().requested_close_count += 1;
}

async fn wipe_all_nodes(network: &Network) {
    network.nodes.iter().for_each(|node| network.kill_service(&node.service));
    for node in &network.nodes {
        std::fs::remove_dir_all(node.home.get_data_directory()).unwrap();
        node.service.start();
        network.expect_progress("a wiped node has started", || node.is_running()).await;
    }
}

async fn list_all_channels(network: &Network) -> Vec<Vec<Channel>> {
    let mut lists = Vec::new();
    for node in &network.nodes {
        lists.push(node.client.list_channels().await.unwrap_or_default());
    }
    lists
}

async fn visit_ledger(network: &Network) {
    for node in &network.nodes {
        node.client.visit_ledger().await.expect("the ledger is running");
    }
}

/// Ends the dispute window, in steps that keep every gap between two syncs below 30 days.
async fn end_dispute_window(network: &Network) {
    let client = meshpay_ledger::Client::new(network.ledger_address);
    let operator = meshpay_ledger_server::key_file::load(&network.ledger_directory).unwrap();
    for _ in 0..2 {
        // The second sync answers what the first one showed.
        visit_ledger(network).await;
        visit_ledger(network).await;
        let time = client.audit(&operator).await.unwrap().time;
        client.advance_clock(&operator, time + 16 * DAY).await.unwrap();
    }
}

/// Closes every reservation, and waits until each node has all its channels and `is_done` holds for
/// them.
async fn wait_for_channels(
    network: &Network,
    close: Close,
    description: &str,
    is_done: impl Fn(&Channel) -> bool,
) {
    let is_met = || async {
        if close != Close::None {
            visit_ledger(network).await;
        }
        for node in 0..NODE_COUNT {
            close_reservations(network, node, |_| true).await;
            // A payment that still searches for a route holds no lock yet.
            let payments = network.nodes[node].client.list_active_payments().await;
            if payments.is_ok_and(|it| it.iter().any(|it| it.status == PaymentStatus::Pending)) {
                return false;
            }
        }
        let lists = list_all_channels(network).await;
        let mut nodes = lists.iter().enumerate();
        nodes.all(|(node, list)| list.len() == list_peers(node).len() && list.iter().all(&is_done))
            && lists == list_all_channels(network).await
    };
    network.expect_progress(description, is_met).await;
}

/// Waits until no lock or pending state is left, and returns each node's channels.
async fn heal_network(network: &Network, close: Close) -> Vec<Vec<Channel>> {
    let start = Instant::now();
    let is_idle = |channel: &Channel| {
        matches!(channel.phase, ChannelPhase::Open | ChannelPhase::Closed)
            && !channel.is_pending
            && channel.locks.is_empty()
            && channel.funding_lock_count == 0
    };
    match close {
        Close::None => network.kill_service(&network.ledger),
        Close::Cooperative => {}
        Close::Forced => {
            let is_done = |it: &Channel| it.phase == ChannelPhase::Disputed || is_idle(it);
            wait_for_channels(network, close, "only the disputed channel holds locks", is_done)
                .await;
            end_dispute_window(network).await;
        }
    }
    wait_for_channels(network, close, "all channels are idle", is_idle).await;
    network.lock_record().healing_duration = start.elapsed();
    list_all_channels(network).await
}

/// Repeats every request until its answer is final, and reads every invoice.
async fn query_final_statuses(network: &Arc<Network>) {
    let (order_count, invoice_count) = {
        let record = network.lock_record();
        (record.orders.len(), record.invoices.len())
    };
    let mut tasks = JoinSet::new();
    for first_index in 0..QUERY_TASK_COUNT {
        let network = network.clone();
        tasks.spawn(async move {
            let mut has_timed_out = false;
            for index in (first_index..order_count).step_by(QUERY_TASK_COUNT) {
                // After one timeout the run has failed, and each further order is asked only once.
                let is_done = wait_until(|| async {
                    repeat_order(&network, index, 5_000).await;
                    has_timed_out || network.lock_record().orders[index].is_finished()
                })
                .await;
                has_timed_out |= !is_done;
            }
            for index in (first_index..invoice_count).step_by(QUERY_TASK_COUNT) {
                read_invoice(&network, index, Duration::ZERO).await;
            }
        });
    }
    tasks.join_all().await;
}

async fn close_channels(network: &Network, healed_channels: Vec<Vec<Channel>>) {
    for (node, channels) in network.nodes.iter().zip(&healed_channels) {
        for channel in channels {
            // The peer's request may have closed the channel already.
            node.client.close_channel(channel.id, Default::default()).await.ok();
        }
    }
    network
        .expect_progress("all channels are closed", || async {
            visit_ledger(network).await;
            let lists = list_all_channels(network).await;
            lists.iter().flatten().all(|channel| channel.phase == ChannelPhase::Closed)
        })
        .await;
    for (node, healed_channels) in network.nodes.iter().zip(healed_channels) {
        let info = node.client.visit_ledger().await.unwrap();
        let closed_channels = node.client.list_channels().await.unwrap();
        let text = run_command(&["history", "--csv", "--home", node.get_home_text()]).unwrap();
        let statement =
            csv::Reader::from_reader(&text[..]).deserialize().map(Result::unwrap).collect();
        network.lock_record().accounts.push(Account {
            healed_channels,
            closed_channels,
            info,
            statement,
        });
    }
}
