//! The ledger's directory, its accounts, and the proposals that it holds.

use std::fs;
use std::process::Command;

use meshpay_protocol::limits::MAX_AUTOMATIC_CHANNEL_COUNT;

use crate::ledger::closes::{find_channel, restore_from_phrase};
use crate::support::browser::Browser;
use crate::support::network::{DEPOSIT_CENTS, Network, get_text};
use crate::support::process::{Exit, Process, assert_contains, create_command, wait_until};

#[test]
fn ledger_without_its_database_is_refused() {
    let network = Network::start_line(2);
    fs::remove_file(network.directory.path().join("ledger/ledger.redb")).unwrap();
    let mut command = network.create_ledger_command(&["serve", "--listen=127.0.0.1:0"]);
    Exit::run(&mut command).expect_error(1, "ledger.redb is missing");
}

#[test]
#[ignore = "needs strace"]
fn ledger_that_is_killed_at_any_step_of_its_first_start_starts_next_time() {
    for call in ["openat", "ftruncate", "pwrite64", "write", "fsync", "fdatasync", "rename"] {
        for index in 1.. {
            let directory = tempfile::tempdir().unwrap();
            let arguments = ["ledger", "serve", "--listen=127.0.0.1:0", "--data-dir=a/ledger"];
            let mut command = Command::new("strace");
            command.args([
                "-qfo",
                "trace",
                "-e",
                &format!("inject={call}:signal=KILL:when={index}"),
            ]);
            // The start ends at the socket at the latest.
            command.args(["-e", "inject=listen:signal=KILL", env!("CARGO_BIN_EXE_meshpay")]);
            Exit::run(command.args(arguments).current_dir(directory.path()));
            let mut command = create_command(&arguments);
            command.current_dir(directory.path());
            Process::spawn(command).wait_for_log("\"key\"");
            if fs::read_to_string(directory.path().join("trace")).unwrap().contains(" listen(") {
                assert!(index > 1, "the start makes no call of {call}");
                break;
            }
        }
    }
}

#[test]
#[ignore = "needs strace"]
fn parent_of_every_new_directory_is_synced() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    for (arguments, parents) in [
        (&["init", "--home=a/b/home", "--udp-listen=127.0.0.1:0"][..], &["", "/a", "/a/b"][..]),
        (&["node", "--home=a/b/home"], &["/a/b/home"]),
        (&["ledger", "serve", "--listen=127.0.0.1:0", "--data-dir=c/ledger"], &["", "/c"]),
    ] {
        let mut command = Command::new("strace");
        command.args(["-qfy", "-e", "trace=fsync,listen", "-e", "inject=listen:signal=KILL"]);
        command.arg(env!("CARGO_BIN_EXE_meshpay")).args(arguments).current_dir(&root);
        let trace = Exit::run(&mut command).stderr;
        for parent in parents {
            assert_contains(&trace, &format!("<{}{parent}>)", root.display()));
        }
    }
}

#[test]
fn wallet_pins_only_a_ledger_that_has_its_account() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    let [real, moved] = ["ledger", "moved"].map(|name| network.directory.path().join(name));
    fs::rename(&real, &moved).unwrap();
    network.start_ledger();
    let sync = ["channel", "sync"];
    network.nodes[1].run(&sync).expect_error(1, "not the wallet's ledger");
    restore_from_phrase(&mut network, 1);
    network.nodes[1].run_json(&sync);
    assert_contains(
        &network.nodes[1].run(&["balance"]).stdout,
        "no account for this restored wallet",
    );

    network.kill_ledger();
    fs::remove_dir_all(&real).unwrap();
    fs::rename(&moved, &real).unwrap();
    network.start_ledger();
    network.nodes[1].run_json(&sync);
    assert_eq!(network.nodes[1].get_balance(), DEPOSIT_CENTS);
}

#[test]
fn mistyped_key_is_not_funded() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    network.nodes[0].run_json(&["channel", "sync"]);
    let key = get_text(&network.nodes[0].run_json(&["address"])["key"]);
    for digit in "0123456789abcdef".chars().filter(|digit| !key.starts_with(*digit)) {
        let mistyped = format!("{digit}{}", &key[1..]);
        network.try_ledger_command(&["fund", &mistyped, "5.00"]).expect_error(1, "may be mistyped");
    }
    network.run_ledger_command(&["fund", &key, "5.00"]);
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["supply"], 500);
}

/// Two nodes with 100.00 each at a running ledger, and no channel.
pub fn start_funded_pair() -> (Network, [String; 2]) {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let addresses = [0, 1].map(|index| network.nodes[index].get_address());
    for address in &addresses {
        network.run_ledger_command(&["fund", address, "100.00"]);
    }
    (network, addresses)
}

fn propose_channel(network: &Network, peer: &str, peer_deposit: &str) -> String {
    let arguments = ["channel", "open", peer, "30.00", "--peer-deposit", peer_deposit];
    get_text(&network.nodes[0].run_json(&arguments)["id"])
}

#[test]
fn proposal_is_listed_at_both_ends_until_it_is_withdrawn_declined_or_accepted() {
    let (mut network, addresses) = start_funded_pair();
    network.nodes[1].kill();
    let id = propose_channel(&network, &addresses[1], "0");
    network.nodes[0].kill();
    network.kill_ledger();
    network.nodes[0].start();
    assert_contains(&network.nodes[0].run(&["channel", "list"]).stdout, "30.00    0.00  proposed");
    assert_eq!(network.nodes[0].run_json(&["balance"])["proposed_cents"], 3000);
    network.nodes[0].run(&["channel", "close", &id]).expect_error(5, "unreachable");
    network.start_ledger();
    assert_eq!(network.nodes[0].run_json(&["channel", "close", &id])["phase"], "withdrawn");
    network.nodes[1].start();
    for node in &network.nodes {
        assert_eq!(node.run_json(&["channel", "sync"]), serde_json::json!([]));
    }

    let id = propose_channel(&network, &addresses[1], "20.00");
    let proposal = &network.nodes[1].run_json(&["channel", "sync"])[0]["proposal"];
    assert_eq!([&proposal["own_deposit_cents"], &proposal["peer_deposit_cents"]], [2000, 3000]);
    network.nodes[1].run_json(&["channel", "close", &id]);
    wait_until("the proposer knows", || {
        find_channel(&network, 0, 1)["proposal"]["refusal"] == "declined"
    });

    let id = propose_channel(&network, &addresses[1], "25.00");
    assert_eq!(
        network.nodes[1].run_json(&["channel", "accept", &id])["channel"]["own_balance_cents"],
        2500
    );
    wait_until("the channel is open", || find_channel(&network, 0, 1)["phase"] == "open");
    let balance = network.nodes[0].run_json(&["balance"]);
    assert_eq!([&balance["channel_funds_cents"], &balance["proposed_cents"]], [3000, 0]);
    network.nodes[0].run_json(&["channel", "sync"]);
    assert_eq!(network.nodes[0].run_json(&["balance"])["account_cents"], 7000);
}

#[tokio::test]
async fn full_kiosk_says_why_it_does_not_accept() {
    use meshpay_base::NodeKind::Phone;
    use meshpay_ledger::provision::{ChannelPlan, Town, derive_identities};
    use meshpay_protocol::{Amount, Identity};

    let (network, addresses) = start_funded_pair();
    let mut identities = derive_identities(1, MAX_AUTOMATIC_CHANNEL_COUNT as u32);
    identities.insert(0, Identity::from_seed(&network.nodes[1].home.read_seed().unwrap()));
    let plans = (1..identities.len()).map(|it| ChannelPlan::new([0, it], [Amount(1); 2]));
    let town = Town {
        channels: plans.collect(),
        nodes: identities.into_iter().map(|it| (it, Phone)).collect(),
    };
    let operator =
        meshpay_ledger_server::key_file::load(&network.directory.path().join("ledger")).unwrap();
    let client = meshpay_ledger::Client::new(network.nodes[1].get_ledger_address());
    town.provision_remotely(&client, &operator).await.unwrap();

    let id = propose_channel(&network, &addresses[1], "0");
    for node in network.nodes.iter().rev() {
        assert_contains(&node.run(&["channel", "sync"]).stdout, "has 256 channels");
    }
    assert!(network.nodes[1].run_json(&["channel", "accept", &id])["channel"].is_object());
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_shows_a_proposal_and_a_close() {
    let (mut network, addresses) = start_funded_pair();
    let id = propose_channel(&network, &addresses[1], "20.00");
    network.nodes[1].run_json(&["channel", "sync"]);
    let proposer = Browser::open_wallet(&network.nodes[0]).await;
    proposer.wait_for_text("Of that, 30.00 waits for peers").await;
    let recipient = Browser::open_wallet(&network.nodes[1]).await;
    recipient.click_label("Channels").await;
    recipient.click_label("Accept").await;
    recipient.wait_for_text("Open.").await;

    network.nodes[0].kill();
    network.nodes[1].run_json(&["channel", "close", &id, "--force"]);
    recipient.wait_for_text("Dispute window ends").await;
    recipient.click_label("Balance").await;
    recipient.wait_for_row("Closing", "20.00").await;
}
