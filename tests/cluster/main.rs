//! `meshpay cluster` and `meshpay demo`, end to end on real processes.

#![cfg(target_os = "linux")]

mod harness;

use std::io::Write;

use meshpay_history::{Entry, FaultKind, NodeEvent, PaymentStatus, StateCause};
use rustix::process::{Signal, kill_process};

use self::harness::{Runner, Town, is_stopped, wait_until};

const RUN: &str = "cluster run scenario --out out";

/// Returns the version and the own balance of each state that `expected_node` recorded in `history`
/// with a cause that passes `is_included`.
fn list_states(
    history: &[Entry],
    expected_node: u32,
    is_included: impl Fn(StateCause) -> bool,
) -> Vec<(u64, u64)> {
    let states = history.iter().filter_map(|entry| match *entry {
        Entry::Node { node, event: NodeEvent::State { cause, version, own_balance, .. } } => {
            (node == expected_node && is_included(cause)).then_some((version, own_balance))
        }
        _ => None,
    });
    states.collect()
}

/// Returns the newest state of `node` before its last boot, and the newest that this boot loaded.
fn find_states_around_boot(history: &[Entry], node: u32) -> [(u64, u64); 2] {
    let boot_index = history.iter().rposition(|entry| *entry == Entry::Restart { node }).unwrap();
    let (before, after) = history.split_at(boot_index);
    [list_states(before, node, |_| true), list_states(after, node, |it| it == StateCause::Loaded)]
        .map(|states| states.into_iter().max().unwrap())
}

#[test]
fn run_pays_over_four_hops_and_closes_every_channel() {
    let town = Town::create(4, "1,0,4,100,60,invoice\n2,4,0,30,60,address\n", "");
    town.start_command(RUN).expect_exit(0);
    assert_eq!(town.list_processes(""), []);
    assert_eq!(town.read_column("results.csv", "status"), ["saved", "saved"]);
    assert_eq!(town.read_column("results.csv", "path"), ["0-1-2-3-4", "4-3-2-1-0"]);
    assert_eq!(town.read_column("results.csv", "fee"), ["3", "3"]);
    assert!(town.read_column("results.csv", "payee_confirmed_s").iter().all(|it| !it.is_empty()));
    assert_eq!(
        town.read_column("final_channels.csv", "payout_a"),
        ["4927", "4929", "4931", "4933"]
    );
    assert!(!town.get_path("out/processes").exists());
    town.start_command("check out").expect_exit(0);
}

#[test]
#[ignore = "slow"]
fn uplink_at_one_kiosk_lets_another_refill_in_the_simulator_and_the_cluster() {
    // The first payment empties the channel between the kiosks. Each tries the ledger when it boots.
    let payments = "1,1,2,4900,10,address\n145,1,2,2000,5,address\n";
    let town = Town::create(147, payments, "6,1,reboot,1,\n130,2,reboot,1,\n");
    let write_table = |name, text| std::fs::write(town.get_path("scenario").join(name), text);
    write_table("accounts.csv", "node,balance\n1,6000\n").unwrap();
    let simulate = "sim scenario --out out";
    for (command, uplinks, expected_status) in [
        (simulate, "start_s,end_s,node\n0,5,2\n", "failed"),
        (simulate, "start_s,end_s,node\n130,144,2\n", "saved"),
        (RUN, "start_s,end_s,node\n130,144,2\n", "saved"),
    ] {
        write_table("uplinks.csv", uplinks).unwrap();
        town.start_command(command).expect_exit(0);
        let statuses = town.read_column("results.csv", "status");
        assert_eq!(statuses, ["saved", expected_status], "{command} with {uplinks}");
    }
}

#[test]
fn max_hops_above_the_limit_counts_as_the_limit() {
    let town = Town::create(3, "1,0,4,100,60,invoice\n", "");
    let path = town.get_path("scenario/scenario.toml");
    let settings = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, format!("max_hops = 13\n{settings}")).unwrap();
    town.start_command(RUN).expect_exit(0);
    assert_eq!(town.read_column("results.csv", "status"), ["saved"]);
}

#[test]
fn timeout_above_a_day_counts_as_a_day() {
    let town = Town::create(3, "1,0,4,100,90000,invoice\n1,4,0,30,90000,address\n", "");
    town.start_command(RUN).expect_exit(0);
    assert_eq!(town.read_column("results.csv", "status"), ["saved", "saved"]);
}

#[test]
fn until_ends_the_storm_early_and_drops_later_payments() {
    let town = Town::create(600, "1,0,4,100,60,invoice\n9,4,0,30,60,address\n", "3,2,pause,500,\n");
    town.start_command(&format!("{RUN} --until 4")).expect_exit(0);
    assert_eq!(town.read_column("results.csv", "status"), ["saved"]);
    let pause = Entry::Fault { node: 2, kind: FaultKind::Pause, duration_s: 1.0, value_s: 0.0 };
    assert!(town.read_history().contains(&pause), "the pause ends with the storm");
}

#[test]
#[ignore = "slow"]
fn every_fault_kind_is_applied_and_breaks_no_promise() {
    let payments = "0.5,0,4,100,60,invoice\n6,1,4,100,60,address\n10,4,0,100,60,address\n";
    let faults = "5,1,reboot,2,\n8,2,pause,3,\n12,3,empty_disk,1,\n14,0,stale_disk,1,15\n\
                  2,4,clock_skew,2,-7200\n15,2,reboot,600,\n";
    let town = Town::create(17, payments, faults);
    town.start_command(RUN).expect_exit(0);
    assert_eq!(town.read_column("results.csv", "reason")[1], "node_down");
    let history = town.read_history();
    let kinds = history.iter().filter_map(|entry| match entry {
        Entry::Fault { kind, .. } => Some(*kind),
        _ => None,
    });
    use FaultKind::*;
    let kinds: Vec<_> = kinds.filter(|kind| *kind != Partition).collect();
    assert_eq!(kinds.len(), 6);
    assert!([Reboot, Pause, EmptyDisk, StaleDisk, ClockSkew].iter().all(|it| kinds.contains(it)));
    let [_, (loaded_version, _)] = find_states_around_boot(&history, 2);
    assert!(loaded_version > 0, "a reboot keeps the disk");
    let [_, (loaded_version, _)] = find_states_around_boot(&history, 3);
    assert_eq!(loaded_version, 0, "the disk is empty");
    // The first resume may raise the version before the snapshot is taken.
    let [(lost_version, _), (loaded_version, balance)] = find_states_around_boot(&history, 0);
    assert!(loaded_version < lost_version, "the disk is stale");
    assert_eq!(balance, 5000, "the disk is from before the first payment");
}

#[test]
#[ignore = "slow"]
fn suspended_payer_loses_its_links_and_commits_nothing_after_its_deadline() {
    // The payee accepts only while the payer sleeps, and the deadline passes meanwhile.
    let payments = "2,0,4,100,5,address\n12,0,4,100,60,address\n";
    let town = Town::create(14, payments, "1,4,pause,3,\n3,0,suspend,7,\n");
    town.start_command(RUN).expect_exit(0);
    assert_eq!(town.read_column("results.csv", "status"), ["failed", "saved"]);
    let is_suspend = |entry: &Entry| matches!(entry, Entry::Fault { kind: FaultKind::Suspend, .. });
    assert!(town.read_history().iter().any(is_suspend));
}

/// Returns the JSON status of `node`, once it runs.
fn read_status(town: &Town, node: u32) -> serde_json::Value {
    let command = format!("status --json --home out/processes/homes/{node}");
    let mut status = None;
    wait_until("the node runs", || {
        let (exit_status, output) = town.start_command(&command).wait_for_exit();
        status = exit_status.success().then_some(output);
        status.is_some()
    });
    serde_json::from_str::<serde_json::Value>(&status.unwrap()).unwrap()["node"].take()
}

#[test]
#[ignore = "slow"]
fn phone_is_a_leaf_after_a_suspend_and_after_its_next_boot() {
    let faults = "0,0,suspend,1,\n0,3,suspend,1,\n2,3,reboot,1,\n0,4,pause,1,\n";
    let town = Town::create(600, "", faults);
    let _runner = town.start_command(RUN);
    // Each fault has three steps, and the last of them reports the screen.
    for (node, step_count, expected_state) in [(0, 3, "awake"), (3, 6, "awake"), (4, 3, "relaying")]
    {
        let line = format!(r#"{{"node":{node},"step_count":{step_count}}}"#);
        town.wait_for_text("out/processes/worker.jsonl", &line);
        assert_eq!(read_status(&town, node)["power_state"], expected_state, "node {node}");
    }
}

#[test]
#[ignore = "slow"]
fn drain_stops_the_automatic_reservations_of_a_wallet_that_has_none() {
    let town = Town::create(2, "", "0,0,suspend,600,\n0,4,reboot,600,\n");
    town.start_command(&format!("{RUN} --keep")).expect_exit(0);
    for node in [0, 3, 4] {
        let _node = town.start_command(&format!("node --home out/processes/homes/{node}"));
        assert_eq!(read_status(&town, node)["has_automatic_reservations"], false, "node {node}");
    }
}

#[test]
#[ignore = "slow"]
fn reservation_pays_with_every_relay_off_and_is_closed_in_the_drain() {
    let payments = "1,0,4,100,60,invoice\n18,0,4,100,60,invoice\n";
    let faults = "15,1,reboot,600,\n15,2,empty_disk,600,\n15,3,reboot,600,\n";
    let town = Town::create(21, payments, faults);
    let mut runner = town.start_command(RUN);
    town.wait_for_text("out/processes/node-logs/0.jsonl", "settled");
    let address = town.start_command("address --home out/processes/homes/4").read_line("mpa");
    let open = format!("reservation open mpa{address} 5.00 --home out/processes/homes/0");
    town.start_command(&open).expect_exit(0);
    runner.expect_exit(0);
    assert_eq!(town.read_column("results.csv", "is_virtual"), ["0", "1"]);
    assert_eq!(town.read_column("results.csv", "path"), ["0-1-2-3-4"; 2]);
    assert_eq!(town.read_column("final_channels.csv", "open_lock_count"), ["0"; 4]);
    assert_eq!(town.read_column("final_channels.csv", "payout_b")[3], "5200");
    assert!(town.read_history().contains(&Entry::Contact { node_a: 0, node_b: 4, end: None }));
}

#[test]
#[ignore = "slow"]
fn client_repeats_its_request_after_the_payer_restarts() {
    // The payee is frozen, so the payment is undecided when its payer dies.
    let town = Town::create(10, "2,0,4,100,60,address\n", "1,4,pause,7,\n6,0,reboot,1,\n");
    town.start_command(RUN).expect_exit(0);
    let history = town.read_history();
    assert!(history.iter().any(|entry| matches!(entry, Entry::Request { is_repeat: true, .. })));
    assert_eq!(town.read_column("results.csv", "status"), ["failed"]);
}

#[test]
#[ignore = "slow"]
fn drain_connects_the_ends_of_a_failed_payment_whose_lock_is_open() {
    let town = Town::create(8, "3.01,0,2,100,2,address\n", "3,2,pause,600,\n");
    town.start_command(RUN).expect_exit(0);
    let history = town.read_history();
    let drain_index = history.iter().position(|entry| *entry == Entry::Drain).unwrap();
    let (storm, drain) = history.split_at(drain_index);
    assert!(
        storm.iter().any(|it| matches!(it, Entry::Reply { status: PaymentStatus::Failed, .. }))
    );
    assert!(drain.contains(&Entry::Contact { node_a: 0, node_b: 2, end: None }));
}

/// Starts a run and waits until its node 2 is frozen.
fn start_run_with_frozen_node(town: &Town) -> Runner {
    let runner = town.start_command(RUN);
    wait_until("node 2 is frozen", || town.list_processes("homes/2").into_iter().any(is_stopped));
    assert_eq!(
        town.list_processes("").len(),
        11,
        "the runner, the ledger's launcher and three replicas, the emulator and five nodes"
    );
    runner
}

#[test]
fn interrupt_leaves_no_process() {
    let town = Town::create(600, "", "0,2,pause,600,\n");
    let mut runner = start_run_with_frozen_node(&town);
    runner.send_signal(Signal::INT);
    runner.expect_exit(130);
    assert_eq!(town.list_processes(""), []);
}

#[test]
#[ignore = "slow"]
fn earlier_results_stay_whole_until_a_run_completes() {
    let town = Town::create(600, "", "0,2,pause,600,\n");
    let report_path = town.get_path("out/report.json");
    std::fs::create_dir(town.get_path("out")).unwrap();
    std::fs::write(&report_path, "earlier").unwrap();
    let mut runner = start_run_with_frozen_node(&town);
    runner.send_signal(Signal::INT);
    assert!(runner.expect_exit(130).contains("those in out are of an earlier run"));
    assert_eq!(std::fs::read_to_string(&report_path).unwrap(), "earlier");
    assert!(!town.get_path("out/processes").exists());

    town.start_command(&format!("{RUN} --until 1 --keep")).expect_exit(0);
    assert!(std::fs::read_to_string(&report_path).unwrap().contains("verdict"));
    assert!(town.get_path("out/processes/ledger.log").exists());
    assert!(!town.get_path("out/meshpay-incomplete").exists());
}

#[test]
fn killed_runner_leaves_no_process() {
    let town = Town::create(600, "", "0,2,pause,600,\n");
    start_run_with_frozen_node(&town).send_signal(Signal::KILL);
    wait_until("every process has ended", || town.list_processes("").is_empty());
}

#[test]
fn node_that_dies_without_a_fault_fails_the_run() {
    let town = Town::create(5, "", "");
    let mut runner = town.start_command(RUN);
    town.wait_for_text("out/processes/worker.jsonl", "\"start\"");
    kill_process(town.list_processes("homes/3")[0], Signal::KILL).unwrap();
    assert!(runner.expect_exit(1).contains("node 3 ended with signal: 9"));
}

#[test]
fn malformed_scenario_is_refused_with_its_line() {
    let town = Town::create(5, "1,0,9,100,30,invoice\n", "");
    let output = town.start_command(RUN).expect_exit(1);
    assert!(output.contains("payments.csv") && output.contains("line 2"), "{output}");
    assert!(!town.get_path("out").exists());
}

#[test]
fn town_that_is_up_takes_wallet_commands_and_locks_its_directory() {
    let town = Town::create(600, "", "");
    let mut runner = town.start_command("cluster up scenario --out out");
    runner.read_line("The storm has started");
    let address = town.start_command("address --home out/processes/homes/4").read_line("mpa1");
    let pay = format!("pay mpa1{address} 2.50 --home out/processes/homes/0");
    town.start_command(&pay).expect_exit(0);
    assert!(town.start_command(RUN).expect_exit(1).contains("out is in use by another run"));
    runner.send_signal(Signal::TERM);
    runner.expect_exit(130);
    assert_eq!(town.list_processes(""), []);
}

/// Starts a worker, and returns it with its address.
fn start_worker(town: &Town, name: &str, address: &str) -> (Runner, String) {
    let arguments = format!("cluster worker scenario --data-dir {name} --listen {address}");
    let mut worker = town.start_command(&arguments);
    let address = worker.read_line("Listening on ");
    (worker, address)
}

#[test]
fn worker_deletes_no_homes_that_it_did_not_create() {
    let town = Town::create(3, "1,0,4,100,60,invoice\n", "");
    let (worker, address) = start_worker(&town, "site", "127.0.0.1:0");
    town.start_command("init --home site/homes/ana").expect_exit(0);
    let output =
        town.start_command(&format!("{RUN} --host 127.0.0.1 --worker {address}")).expect_exit(1);
    assert!(output.contains("is not from a run"), "{output}");
    drop(worker);
    let arguments = "cluster worker scenario --data-dir site --listen 127.0.0.1:0";
    assert!(town.start_command(arguments).expect_exit(1).contains("is not from a run"));
    assert!(town.get_path("site/homes/ana/identity.key").exists());
}

#[test]
#[ignore = "slow"]
fn killed_worker_resumes_its_run() {
    // The first worker has the even nodes. The frozen relay keeps the second payment open.
    let town =
        Town::create(20, "0.5,0,4,100,60,invoice\n6,0,3,100,60,invoice\n", "5,1,pause,10,\n");
    // The worker restarts on its port, so it uses an address on which nothing else takes ports.
    let (mut even_worker, even_address) = start_worker(&town, "even", "127.0.0.2:0");
    let (mut odd_worker, odd_address) = start_worker(&town, "odd", "127.0.0.1:0");
    let arguments = format!("{RUN} --host 127.0.0.1 --worker {even_address},{odd_address}");
    let mut runner = town.start_command(&arguments);
    town.wait_for_text("even/worker.jsonl", r#""type":"request","index":1"#);
    even_worker.send_signal(Signal::KILL);
    even_worker.wait_for_exit();
    wait_until("the worker's nodes have ended", || {
        ["0", "2", "4"].iter().all(|id| town.list_processes(&format!("homes/{id}")).is_empty())
    });
    let (mut even_worker, _) = start_worker(&town, "even", &even_address);
    runner.expect_exit(0);
    even_worker.expect_exit(0);
    odd_worker.expect_exit(0);
    assert_eq!(town.list_processes(""), []);
    let history = town.read_history();
    assert!([0, 2, 4].iter().all(|&node| history.contains(&Entry::Restart { node })));
    let is_repeat =
        |entry: &Entry| matches!(entry, Entry::Request { index: 1, is_repeat: true, .. });
    assert!(history.iter().any(is_repeat));
}

#[test]
#[ignore = "slow"]
fn worker_that_is_killed_before_the_start_is_prepared_again() {
    for has_answered in [false, true] {
        let town = Town::create(3, "1,0,4,100,60,invoice\n", "");
        let (mut even_worker, even_address) = start_worker(&town, "even", "127.0.0.3:0");
        // In place of the second worker, this ends without an answer to its assignment.
        let listener = std::net::TcpListener::bind("127.0.0.4:0").unwrap();
        let odd_address = listener.local_addr().unwrap().to_string();
        let arguments = format!("{RUN} --host 127.0.0.1 --worker {even_address},{odd_address}");
        let mut runner = town.start_command(&arguments);
        let unanswered = listener.incoming().map(Result::unwrap).find(|mut stream| {
            let is_assignment = std::io::read_to_string(stream).unwrap().contains("assignment");
            if !is_assignment {
                let time_us = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros();
                write!(stream, r#"{{"Ok":{time_us}}}"#).unwrap();
            }
            is_assignment
        });
        if has_answered {
            for id in [0, 2, 4] {
                let command = format!("status --home even/homes/{id}");
                wait_until("the node runs", || {
                    town.start_command(&command).wait_for_exit().0.success()
                });
            }
            even_worker.send_signal(Signal::KILL);
            even_worker.wait_for_exit();
            wait_until("the worker's nodes have ended", || {
                [0, 2, 4].iter().all(|id| town.list_processes(&format!("homes/{id}")).is_empty())
            });
            (even_worker, _) = start_worker(&town, "even", &even_address);
        }
        drop((listener, unanswered));
        let _odd_worker = start_worker(&town, "odd", &odd_address);
        runner.expect_exit(0);
        even_worker.expect_exit(0);
        assert_eq!(town.read_column("results.csv", "status"), ["saved"]);
    }
}

#[test]
fn worker_that_restarts_just_before_its_clock_arrives_is_prepared_again() {
    let town = Town::create(3, "", "");
    let (worker, address) = start_worker(&town, "site", "127.0.0.5:0");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments = format!("{RUN} --host 127.0.0.1 --worker {}", listener.local_addr().unwrap());
    let ((sender, receiver), target) = (std::sync::mpsc::sync_channel(0), address.clone());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let request = std::io::read_to_string(&client).unwrap_or_default();
            if request.contains("storm_start_unix_us") {
                // The second call blocks until the receiver is dropped.
                sender.send(()).and_then(|()| sender.send(())).ok();
            }
            let _ = std::net::TcpStream::connect(&target).and_then(|mut server| {
                server.write_all(request.as_bytes())?;
                server.shutdown(std::net::Shutdown::Write)?;
                std::io::copy(&mut server, &mut client)
            });
        }
    });
    let mut runner = town.start_command(&arguments);
    receiver.recv_timeout(std::time::Duration::from_secs(300)).unwrap();
    drop(worker);
    wait_until("the worker's nodes have ended", || {
        (0..5).all(|id| town.list_processes(&format!("homes/{id}")).is_empty())
    });
    let _worker = start_worker(&town, "site", &address);
    drop(receiver);
    runner.expect_exit(0);
}

#[test]
fn worker_with_another_scenario_is_refused() {
    let (town, other_town) = (Town::create(5, "", ""), Town::create(6, "", ""));
    let (_worker, address) = start_worker(&other_town, "worker", "127.0.0.1:0");
    let output =
        town.start_command(&format!("{RUN} --host 127.0.0.1 --worker {address}")).expect_exit(1);
    assert!(output.contains("differs from the run's"), "{output}");
}

#[test]
#[ignore = "slow"]
fn demo_shows_a_payment_a_crash_a_failure_and_the_close() {
    let town = Town::create(1, "", "");
    let output = town.start_command("demo --out out").expect_exit(0);
    for text in ["go out of range", "SAVED", "SIGKILL", "restarts", "FAILED", "ledger paid"] {
        assert!(output.contains(text), "{text:?} is missing from: {output}");
    }
    let (_, outage) = output.split_once("off: porter").unwrap();
    let (outage, recovery) = outage.split_once("on: ").unwrap();
    assert!(outage.contains("voucher") && outage.contains("SAVED"), "{output}");
    let (market, recovery) = recovery.split_once("on: harbour kiosk").unwrap();
    assert!(market.contains("lock on the hub channel") && market.contains("SAVED"), "{output}");
    let (recovery, _) = recovery.split_once("The storm is over").unwrap();
    // The voucher has four hops, and the hub's reservation two.
    assert_eq!(recovery.matches("channel catches up").count(), 4 + 2, "{output}");
    assert_eq!(town.read_column("results.csv", "hop_count")[0], "4");
    assert_eq!(town.list_processes(""), []);
}

#[test]
#[ignore = "slow"]
fn past_purchases_open_a_reservation_before_the_storm() {
    let town = Town::create(6, "2,0,4,100,60,invoice\n", "0,2,reboot,600,\n");
    let path = town.get_path("scenario/scenario.toml");
    let settings = std::fs::read_to_string(&path).unwrap();
    let settings = settings.lines().filter(|line| !line.contains("pre_storm_s"));
    let settings = Vec::from_iter(["pre_storm_s = 20"].into_iter().chain(settings)).join("\n");
    std::fs::write(path, settings).unwrap();
    let path = town.get_path("scenario/past_purchases.csv");
    std::fs::write(path, "payer,payee,amount\n0,4,100\n").unwrap();
    town.start_command(RUN).expect_exit(0);
    assert_eq!(town.read_column("results.csv", "status"), ["saved"]);
    let history = town.read_history();
    let is_reservation =
        |it: &Entry| matches!(it, Entry::Node { event: NodeEvent::Reservation { .. }, .. });
    assert!(
        history.iter().take_while(|it| !matches!(it, Entry::Request { .. })).any(is_reservation)
    );
}
