//! More connections at once than the limit of open files allows.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use futures_util::future::join_all;
use meshpay_ledger::Client;
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_protocol::ledger::{Signed, SyncNonce, SyncRequest};
use meshpay_protocol::{Amount, Identity};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::cluster::Cluster;
use crate::process::{Process, assert_contains};
use crate::workload::call_until_decided;

/// Runs `command` with `limit` as the soft and the hard limit of open files.
fn limit_open_files(command: &Command, limit: usize) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("ulimit -n {limit} && exec \"$@\""), "sh"]);
    shell.arg(command.get_program()).args(command.get_args());
    shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell
}

fn raise_own_limit() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}

/// Each of `wallet_count` wallets is funded and syncs, all at once. Replica `index` has the limit `limits[index]`.
fn run_burst(limits: [usize; 3], wallet_count: usize) {
    raise_own_limit();
    let mut cluster = Cluster::start(3);
    for (index, limit) in limits.into_iter().enumerate() {
        cluster.spawn(index, limit_open_files(&cluster.create_join_command(index), limit));
    }
    cluster.wait_until_healthy();
    let wallets = (0..wallet_count).map(|index| {
        // A failover would multiply the descriptors of this process, which the other tests share.
        let (client, operator) =
            (Client::new(cluster.get_address(index % 3)), cluster.operator.clone());
        cluster.runtime.spawn(async move {
            let holder = &Identity::from_seed(&rand::random());
            let deposit =
                Deposit { id: DepositId(rand::random()), account: holder.key(), amount: Amount(1) };
            call_until_decided(|| client.deposit(&operator, deposit)).await.unwrap();
            let sign =
                || Signed::sign(holder, SyncRequest::new(SyncNonce(rand::random()), Vec::new()));
            call_until_decided(|| client.sync(holder, sign())).await.unwrap().body.balance
        })
    });
    let balances = cluster.runtime.block_on(join_all(wallets));
    for process in cluster.processes.iter_mut().flatten() {
        assert!(process.is_running(), "a replica has exited");
    }
    assert!(balances.into_iter().all(|it| it.unwrap() == Some(Amount(1))));
    assert_eq!(cluster.fetch_audit().supply.0, wallet_count as u64);
}

#[test]
#[ignore = "slow"]
fn replicas_with_1024_open_files_serve_a_town_that_syncs_at_once() {
    run_burst([1024; 3], 6300);
}

#[test]
#[ignore = "slow"]
fn replicas_with_unequal_limits_of_open_files_serve_a_burst() {
    run_burst([256, 256, 4096], 1000);
}

#[test]
#[ignore = "slow"]
fn idle_connections_to_the_metrics_neither_stop_a_replica_nor_last() {
    raise_own_limit();
    let mut cluster = Cluster::start_single();
    let address = format!("{}:9400", cluster.get_address(0).ip());
    let mut command = cluster.create_serve_command(0);
    command.args(["--metrics-listen", &address]);
    cluster.spawn(0, limit_open_files(&command, 256));
    let mut streams = Vec::from_iter((0..500).map(|_| TcpStream::connect(&address).unwrap()));
    cluster.commit_deposit(1);
    assert_eq!(streams[0].read(&mut [0]).unwrap(), 0);
    drop(streams);
    let (mut stream, mut text) = (TcpStream::connect(&address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    assert_contains(&text, "\nmeshpay_ledger_up 1\n");
}

#[test]
fn replica_names_a_limit_of_open_files_that_is_too_low() {
    let cluster = Cluster::start_single();
    let mut process = Process::spawn(limit_open_files(&cluster.create_join_command(1), 100));
    process.wait_for_log("(ulimit -n) is 100, and a replica needs 256");
    assert_eq!(process.wait_for_exit(), Some(1));
}
