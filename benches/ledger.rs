//! The ledger's throughput, failover time, start time and memory, on real processes.
//!
//! `cargo bench --bench ledger -- [REPLICA_COUNT [CHANNEL_COUNT]]`; the defaults are 3 and 250000.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use meshpay_base::NodeKind;
use meshpay_ledger::Client;
use meshpay_ledger::provision::{ChannelPlan, Town, derive_identities};
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_ledger_server::Server;
use meshpay_protocol::ledger::{
    AccountView, Action, Consent, LedgerStatus, Signed, Submission, SyncNonce, SyncRequest,
};
use meshpay_protocol::state::SignedState;
use meshpay_protocol::{Amount, Identity};
use serde_json::Value;
use tokio::task::JoinSet;

const CLIENT_COUNT: usize = 128;
const CHANNELS_PER_NODE: usize = 3;
const SYNC_COUNT: usize = 50_000;
/// The channels that are opened and closed by their ends.
const PAIR_COUNT: usize = 8_000;
const FAILOVER_COUNT: usize = 3;
const DEPOSIT: Amount = Amount(1000);

struct Replicas {
    children: Vec<Child>,
    ip: Ipv4Addr,
    directory: tempfile::TempDir,
}

impl Replicas {
    fn get_address(&self, index: usize) -> SocketAddr {
        (self.ip, 7400 + index as u16).into()
    }

    fn format_addresses(&self) -> String {
        Vec::from_iter((0..self.children.len()).map(|it| self.get_address(it).to_string()))
            .join(",")
    }

    fn create_command(&self, index: usize, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay"));
        command
            .arg("ledger")
            .args(arguments)
            .arg("--data-dir")
            .arg(self.directory.path().join(index.to_string()));
        command
    }

    /// Starts a replica, with its log in a file, and waits until it listens.
    fn spawn(&self, index: usize) -> Child {
        let mut command = self
            .create_command(index, &["serve", "--listen", &self.get_address(index).to_string()]);
        if index > 0 {
            command.arg("--join").arg(self.directory.path().join("0/ledger.key"));
        }
        let log =
            std::fs::File::create(self.directory.path().join(format!("{index}.log"))).unwrap();
        let mut child = command.stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
        child
    }

    fn kill(&mut self, index: usize) {
        self.children[index].kill().unwrap();
        self.children[index].wait().unwrap();
    }

    /// Waits until every replica serves, and returns the index of the leader.
    fn wait_until_healthy(&self) -> usize {
        while self.children.len() > 1 {
            let arguments = ["status", "--json", "--ledger", &self.format_addresses()];
            let output = self.create_command(0, &arguments).output().unwrap();
            if output.status.success() {
                let rows: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
                let leader = rows.iter().find(|row| row["role"] == "leader").unwrap();
                return (0..)
                    .find(|it| leader["address"] == self.get_address(*it).to_string())
                    .unwrap();
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        0
    }

    /// The highest peak of resident memory among the running replicas.
    fn read_peak_megabytes(&self) -> u64 {
        let peaks = self.children.iter().map(|child| {
            let text = std::fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
            let line = text.lines().find(|line| line.starts_with("VmHWM")).unwrap();
            line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() * 1024 / 1_000_000
        });
        peaks.max().unwrap()
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        (0..self.children.len()).for_each(|index| self.kill(index));
    }
}

/// Sends a sync with a sequence number, which the ledger must store, as a node's does.
async fn sync_account(client: &Client, holder: &Identity, actions: Vec<Action>) -> AccountView {
    static SEQUENCE: AtomicUsize = AtomicUsize::new(1);
    loop {
        let mut request = SyncRequest::new(SyncNonce(rand::random()), actions.clone());
        request.sequence = Some(SEQUENCE.fetch_add(1, Ordering::Relaxed) as u64);
        match client.sync(holder, Signed::sign(holder, request)).await {
            Ok(view) if view.verify() => return view.body,
            Ok(_) => panic!("a view has an invalid signature"),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Runs `task` for each index below `count` on [`CLIENT_COUNT`] clients, and returns the tasks per second.
async fn measure_rate<F: Future<Output = ()> + Send>(
    count: usize,
    task: impl Fn(usize) -> F + Send + Sync + 'static,
) -> f64 {
    let (task, next_index, start) = (Arc::new(task), Arc::new(AtomicUsize::new(0)), Instant::now());
    let clients = JoinSet::from_iter((0..CLIENT_COUNT).map(|_| {
        let (task, next_index) = (task.clone(), next_index.clone());
        async move {
            while let index = next_index.fetch_add(1, Ordering::Relaxed)
                && index < count
            {
                task(index).await;
            }
        }
    }));
    clients.join_all().await;
    count as f64 / start.elapsed().as_secs_f64()
}

fn build_town(
    seed: u64,
    node_count: usize,
    ends: impl Iterator<Item = [usize; 2]>,
) -> &'static Town {
    let identities = derive_identities(seed, node_count as u32);
    Box::leak(Box::new(Town {
        nodes: identities.into_iter().map(|identity| (identity, NodeKind::Phone)).collect(),
        channels: ends.map(|nodes| ChannelPlan::new(nodes, [DEPOSIT; 2])).collect(),
    }))
}

/// Syncs an account of `town`. Half of the draws fall on the first sixteenth of the accounts.
async fn sync_random_account(client: &Client, town: &Town) {
    let index = (rand::random::<f64>().powi(4) * town.nodes.len() as f64) as usize;
    let view = sync_account(client, &town.nodes[index].0, Vec::new()).await;
    assert_eq!(view.channels.len(), 2 * CHANNELS_PER_NODE);
}

/// Each end of each new pair signs the opening, and later a close. Returns the channels per second of both.
async fn measure_opens_and_closes(
    client: &'static Client,
    operator: &'static Identity,
) -> [f64; 2] {
    let pairs =
        build_town(rand::random(), 2 * PAIR_COUNT, (0..PAIR_COUNT).map(|it| [2 * it, 2 * it + 1]));
    measure_rate(2 * PAIR_COUNT, move |index| async move {
        let deposit = Deposit {
            id: DepositId(rand::random()),
            account: pairs.nodes[index].0.key(),
            amount: DEPOSIT,
        };
        while client.deposit(operator, deposit).await.is_err() {}
    })
    .await;
    let run_both_ends = move |index: usize, is_close: bool| async move {
        let (opening, mut status) = (pairs.build_opening(&pairs.channels[index]), None);
        for (holder, _) in pairs.channels[index].nodes.map(|it| &pairs.nodes[it]) {
            let action = if is_close {
                let submission = Submission {
                    consent: Consent::Full,
                    ..Submission::new(SignedState::new(&opening))
                };
                Action::Submit {
                    channel: opening.to_channel_id(),
                    submission: Box::new(submission),
                }
            } else {
                Action::Open {
                    opening: opening.clone(),
                    signature: holder.sign(&opening.to_digest()),
                }
            };
            status =
                sync_account(client, holder, vec![action]).await.channels.pop().map(|it| it.status);
        }
        assert!(matches!(
            (is_close, status),
            (false, Some(LedgerStatus::Open)) | (true, Some(LedgerStatus::Closed(_)))
        ));
    };
    let open_rate = measure_rate(PAIR_COUNT, move |index| run_both_ends(index, false)).await;
    [open_rate, measure_rate(PAIR_COUNT, move |index| run_both_ends(index, true)).await]
}

/// Kills the leader under load. Returns the time until a later request succeeds, and the time from
/// its restart until it has caught up.
async fn measure_failover(
    replicas: &mut Replicas,
    client: &'static Client,
    town: &'static Town,
) -> [f64; 2] {
    let is_stopped = Arc::new(AtomicBool::new(false));
    let load = JoinSet::from_iter((0..CLIENT_COUNT).map(|_| {
        let is_stopped = is_stopped.clone();
        async move {
            while !is_stopped.load(Ordering::Relaxed) {
                sync_random_account(client, town).await;
            }
        }
    }));
    tokio::time::sleep(Duration::from_secs(1)).await;
    let leader = replicas.wait_until_healthy();
    let killed_at = Instant::now();
    replicas.kill(leader);
    if replicas.children.len() > 1 {
        sync_random_account(client, town).await;
    }
    let (failover_time, restarted_at) = (killed_at.elapsed(), Instant::now());
    replicas.children[leader] = replicas.spawn(leader);
    replicas.wait_until_healthy();
    let start_time = restarted_at.elapsed();
    is_stopped.store(true, Ordering::Relaxed);
    load.join_all().await;
    [failover_time, start_time].map(|time| time.as_secs_f64())
}

#[tokio::main]
async fn main() {
    let mut numbers = std::env::args()
        .skip(1)
        .filter(|it| it != "--bench")
        .map(|it| it.parse().expect("expected a number"));
    let (replica_count, channel_count) =
        (numbers.next().unwrap_or(3), numbers.next().unwrap_or(250_000));
    let directory = tempfile::tempdir().unwrap();
    let operator: &Identity = Box::leak(Box::new(
        Server::initialize(&directory.path().join("0"), &rand::random()).unwrap(),
    ));
    let mut replicas =
        Replicas { children: Vec::new(), ip: Ipv4Addr::new(127, 1, rand::random(), 1), directory };
    for index in 0..replica_count {
        let child = replicas.spawn(index);
        replicas.children.push(child);
    }
    if replica_count > 1 {
        assert!(
            replicas
                .create_command(0, &["set-replicas", &replicas.format_addresses()])
                .output()
                .unwrap()
                .status
                .success()
        );
    }
    let client: &Client = Box::leak(Box::new(
        Client::new(replicas.format_addresses()).with_ledger_key(Some(operator.key())),
    ));

    let node_count = channel_count.div_ceil(CHANNELS_PER_NODE);
    let ends = (0..node_count * CHANNELS_PER_NODE)
        .map(|it| [it % node_count, (it + 1 + it / node_count) % node_count]);
    let town = build_town(rand::random(), node_count, ends);
    let start = Instant::now();
    town.provision_remotely(client, operator).await.unwrap();
    println!(
        "{} channels opened by the operator in {:.1} s",
        town.channels.len(),
        start.elapsed().as_secs_f64()
    );
    println!(
        "{:.0} syncs/s",
        measure_rate(SYNC_COUNT, move |_| sync_random_account(client, town)).await
    );
    let [open_rate, close_rate] = measure_opens_and_closes(client, operator).await;
    println!("{open_rate:.0} opens/s, {close_rate:.0} closes/s");
    let mut peak_megabytes = replicas.read_peak_megabytes();
    for _ in 0..FAILOVER_COUNT {
        let [failover_s, start_s] = measure_failover(&mut replicas, client, town).await;
        if replica_count > 1 {
            print!("failover in {failover_s:.2} s, ");
        }
        println!("restart in {start_s:.2} s");
        peak_megabytes = peak_megabytes.max(replicas.read_peak_megabytes());
    }
    println!("peak memory of a replica: {peak_megabytes} MB");
    let audit = client.audit(operator).await.unwrap();
    assert!(
        audit.is_balanced() && audit.in_channels.0 == 2 * DEPOSIT.0 * town.channels.len() as u64,
        "{audit:?}"
    );
}
