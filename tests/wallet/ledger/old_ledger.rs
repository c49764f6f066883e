//! A ledger whose database may lack a confirmed change refuses to start, or starts a recovery.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use meshpay_base::NodeKind;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_ledger::{Record, RecordKey};
use meshpay_protocol::codec::encode;
use meshpay_protocol::limits::{DISPUTE_WINDOW, DRAIN_PERIOD};
use meshpay_protocol::{Amount, Identity};
use redb::{ReadableTable, TableDefinition};

use crate::cli::outcomes::wipe_store;
use crate::ledger::recovery::{end_recovery, get_recovery_status};
use crate::support::network::{Network, Node};
use crate::support::process::{
    Exit, Process, assert_contains, build_clock_shim, create_command, wait_until,
};
use crate::upgrade::compatibility::unpack_town;

const DATABASE: &str = "ledger.redb";
const REVISION_FILE: &str = "ledger.revision";

pub fn get_path(network: &Network, name: &str) -> PathBuf {
    network.directory.path().join("ledger").join(name)
}

fn copy_ledger_files(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

/// Stops the ledger, and returns a copy of its directory.
pub fn back_up_ledger(network: &mut Network, name: &str) -> PathBuf {
    network.kill_ledger();
    let backup = network.directory.path().join(name);
    copy_ledger_files(&get_path(network, ""), &backup);
    backup
}

pub fn restore_ledger(network: &mut Network, backup: &Path) {
    network.kill_ledger();
    copy_ledger_files(backup, &get_path(network, ""));
}

/// An image has the witness's own inode, under its old name.
pub fn restore_disk_image(network: &mut Network, backup: &Path) {
    network.kill_ledger();
    let directory = get_path(network, "");
    let [new_path, old_path] = [&directory, backup].map(|source| {
        let mut names = fs::read_dir(source).unwrap().map(|entry| entry.unwrap().file_name());
        directory
            .join(names.find(|it| it.to_string_lossy().starts_with("ledger.witness-")).unwrap())
    });
    fs::rename(new_path, old_path).unwrap();
    restore_ledger(network, backup);
}

/// Node 0 has withdrawn 30.00 of its 100.00 since the backup, which is returned too.
pub fn withdraw_after_backup() -> (Network, PathBuf) {
    let mut network = Network::start(2, &[]);
    let address = network.nodes[0].get_address();
    network.start_ledger();
    network.nodes[0].run_json(&["channel", "sync"]);
    network.run_ledger_command(&["fund", &address, "100.00"]);
    let backup = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.run_ledger_command(&["withdraw", &address, "30.00"]);
    (network, backup)
}

/// Expects the ledger to refuse its database.
#[track_caller]
fn assert_database_refused(network: &Network) {
    let mut process =
        Process::spawn(network.create_ledger_command(&["serve", "--listen=127.0.0.1:0"]));
    assert_eq!(process.wait_for_exit(), Some(1));
    assert_contains(&process.get_log(), "ledger.redb is an old copy, or is damaged");
    assert_contains(&process.get_log(), "--recover");
}

#[test]
fn old_database_file_is_refused_and_the_newest_one_starts() {
    let (mut network, old) = withdraw_after_backup();
    let newest = back_up_ledger(&mut network, "newest");
    fs::copy(old.join(DATABASE), get_path(&network, DATABASE)).unwrap();
    assert_database_refused(&network);
    fs::copy(newest.join(DATABASE), get_path(&network, DATABASE)).unwrap();
    network.start_ledger();
    network.kill_ledger();
    fs::write(get_path(&network, REVISION_FILE), [7; 64]).unwrap();
    network.start_ledger();
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["in_accounts"], 7000);
}

#[test]
fn header_that_selects_the_previous_commit_is_refused() {
    const PRIMARY_SLOT_OFFSET: usize = 9;
    let (mut network, _) = withdraw_after_backup();
    let address = network.nodes[0].get_address();
    // Without a sync after it, this withdrawal is the last commit.
    network.nodes.iter_mut().for_each(|node| node.kill());
    network.run_ledger_command(&["withdraw", &address, "1.00"]);
    network.kill_ledger();
    let mut bytes = fs::read(get_path(&network, DATABASE)).unwrap();
    bytes[PRIMARY_SLOT_OFFSET] ^= 1;
    fs::write(get_path(&network, DATABASE), bytes).unwrap();
    assert_database_refused(&network);
}

/// Starts the ledger on the database of `backup`, in a recovery.
pub fn restore_old_database(network: &mut Network, backup: &Path) {
    network.kill_ledger();
    fs::copy(backup.join(DATABASE), get_path(network, DATABASE)).unwrap();
    network.start_ledger_with(|command| _ = command.arg("--recover"));
}

#[test]
fn sync_exposes_an_old_disk_image_that_has_made_more_changes_than_it_lost() {
    let (mut network, old) = withdraw_after_backup();
    let address = network.nodes[0].get_address();
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes.iter_mut().for_each(Node::kill);
    restore_disk_image(&mut network, &old);
    network.start_ledger();
    for cents in 1..=20 {
        network.run_ledger_command(&["fund", &address, &format!("{cents}c")]);
    }
    network.nodes[0].start();
    network.nodes[0].run(&["channel", "sync"]).expect_error(5, "recovering lost records");
    for _ in 0..2 {
        network
            .try_ledger_command(&["withdraw", &address, "100.00"])
            .expect_error(1, "is recovering");
        network.start_ledger();
    }
}

#[test]
fn operator_with_a_directory_of_its_own_exposes_an_old_disk_image_before_any_sync() {
    let (mut network, old) = withdraw_after_backup();
    let (address, directory) =
        (network.nodes[0].get_address(), network.directory.path().join("operator"));
    network.nodes.iter_mut().for_each(Node::kill);
    fs::create_dir(&directory).unwrap();
    fs::copy(get_path(&network, "ledger.key"), directory.join("ledger.key")).unwrap();
    let ledger_address = network.nodes[0].get_ledger_address().to_string();
    let withdraw = |amount| {
        let mut command =
            create_command(&["ledger", "withdraw", &address, amount, "--ledger", &ledger_address]);
        Exit::run(command.arg("--data-dir").arg(&directory))
    };
    withdraw("1.00").expect_code(0);
    restore_disk_image(&mut network, &old);
    network.start_ledger();
    withdraw("100.00").expect_error(1, "is recovering");
}

#[test]
fn node_without_a_revision_exposes_an_old_disk_image_by_its_channel() {
    let (mut network, old) = withdraw_after_backup();
    network.nodes[1].run_json(&["channel", "sync"]);
    network.open_channel([0, 1]);
    network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(network.nodes[0].home.get_data_directory()).unwrap();
    restore_disk_image(&mut network, &old);
    network.start_ledger();
    network.nodes[0].start();
    wait_until("the ledger recovers", || {
        assert_ne!(network.nodes[0].run(&["channel", "sync"]).code, Some(0));
        get_recovery_status(&network)["is_recovering"] == true
    });
}

/// Lets the nodes sync until all channels are closed, and expects the accounts to hold `expected_cents`.
#[track_caller]
pub fn wait_for_payouts(network: &Network, expected_cents: [u64; 2]) {
    let audit = || network.run_ledger_command(&["audit"]).parse_json();
    wait_until("every channel is closed", || {
        let lists = [0, 1].map(|index| network.nodes[index].run_json(&["channel", "sync"]));
        lists.iter().flat_map(|it| it.as_array().unwrap()).all(|it| it["phase"] == "closed")
    });
    assert_eq!(audit()["in_channels"], 0);
    assert_eq!(audit()["in_accounts"], expected_cents.iter().sum::<u64>());
    for (node, cents) in network.nodes.iter().zip(expected_cents) {
        assert_eq!(node.run_json(&["balance"])["account_cents"], cents);
    }
}

/// Opens the pair's first channel with new money, as a roster does.
pub fn provision_channel(network: &Network, deposit_cents: u64) {
    let to_member =
        |node: &Node| (Identity::from_seed(&node.home.read_seed().unwrap()), NodeKind::Phone);
    let town = Town {
        nodes: network.nodes.iter().map(to_member).collect(),
        channels: vec![ChannelPlan::new([0, 1], [deposit_cents, 0].map(Amount))],
    };
    let operator = meshpay_ledger_server::key_file::load(&get_path(network, "")).unwrap();
    let address = network.nodes[0].get_ledger_address();
    let client = meshpay_ledger::Client::new(address);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(town.provision_remotely(&client, &operator)).unwrap();
    network.nodes.iter().for_each(|node| _ = node.run_json(&["channel", "sync"]));
    network.wait_until_idle();
}

pub fn start_pair_with_backup(channels: &[[usize; 2]]) -> (Network, PathBuf) {
    let mut network = Network::start(2, channels);
    let backup = back_up_ledger(&mut network, "old");
    network.start_ledger();
    (network, backup)
}

pub fn restart_nodes(network: &mut Network) {
    network.nodes.iter_mut().for_each(Node::kill);
    network.nodes.iter_mut().for_each(Node::start);
}

#[test]
fn forgotten_close_is_recovered_twice() {
    let (mut network, old) = start_pair_with_backup(&[[0, 1]]);
    network.pay_invoice(0, 1, "20.00");
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    wait_for_payouts(&network, [8000, 12_000]);
    for needs_restart in [false, true] {
        if needs_restart {
            restart_nodes(&mut network);
        }
        restore_old_database(&mut network, &old);
        end_recovery(&network);
        wait_for_payouts(&network, [8000, 12_000]);
    }
    network.nodes.iter().for_each(|node| _ = node.export_history());
}

#[test]
fn old_directory_refuses_a_withdrawal_before_any_sync() {
    let (mut network, old) = withdraw_after_backup();
    let address = network.nodes[0].get_address();
    network.nodes.iter_mut().for_each(Node::kill);
    let restores: [fn(&Path, &Path); 3] = [
        copy_ledger_files,
        |source, target| {
            for name in [DATABASE, REVISION_FILE] {
                fs::copy(source.join(name), target.join(name)).unwrap();
            }
        },
        |source, target| {
            fs::remove_dir_all(target).unwrap();
            copy_ledger_files(source, target);
        },
    ];
    let withdrawal = ["withdraw", &address, "50.00"];
    for restore_files in restores {
        network.kill_ledger();
        restore_files(&old, &get_path(&network, ""));
        for _ in 0..2 {
            network.start_ledger();
        }
        network.try_ledger_command(&withdrawal).expect_error(1, "is recovering");
        network.run_ledger_command(&["recovery", "enter", &address, "30.00"]);
        network.run_ledger_command(&["recovery", "end", "--only-ledger", "--without-unheard"]);
        network.try_ledger_command(&withdrawal).expect_error(1, "has not synced");
        network.run_ledger_command(&["recovery", "skip", &address]);
        network.start_ledger();
        network.run_ledger_command(&withdrawal);
        network.try_ledger_command(&withdrawal).expect_error(1, "holds 20.00");
    }
}

#[test]
fn answer_to_a_close_is_recovered_although_its_window_ended_before_the_restore() {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "10.00");
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(Node::kill);
    network.start_ledger();
    wipe_store(&mut network.nodes[0]);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes[0].run_json(&["channel", "close", "--all", "--force", "--accept-risk"]);
    assert_eq!(network.nodes[0].run_json(&["channel", "sync"])[0]["phase"], "disputed");
    network.nodes[0].kill();
    network.advance_ledger_clock(DISPUTE_WINDOW - DRAIN_PERIOD);
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.nodes[1].start();
    wait_until("the payee has answered the close", || {
        network.nodes[1].run_json(&["channel", "sync"])[0]["phase"] == "closed"
    });
    network.nodes[1].kill();

    network.kill_ledger();
    fs::copy(old.join(DATABASE), get_path(&network, DATABASE)).unwrap();
    let library = build_clock_shim(network.directory.path());
    network.start_ledger_with(|command| {
        command.arg("--recover").env("LD_PRELOAD", &library);
        command.env("WALL_OFFSET_S", (DISPUTE_WINDOW + 2 * DRAIN_PERIOD).as_secs().to_string());
    });
    restart_nodes(&mut network);
    end_recovery(&network);
    wait_for_payouts(&network, [9000, 11_000]);
}

/// Sets the time of the database's last commit to `offset_s` after its birth. That of an archive is a century ahead.
fn set_commit_time(network: &Network, offset_s: i64) {
    let birth_time = get_path(network, DATABASE).metadata().unwrap().created();
    let birth_time = birth_time.unwrap_or(SystemTime::now()).duration_since(SystemTime::UNIX_EPOCH);
    let database = redb::Database::open(get_path(network, DATABASE)).unwrap();
    let (transaction, key) = (database.begin_write().unwrap(), encode(&RecordKey::Header));
    let mut table =
        transaction.open_table(TableDefinition::<&[u8], &[u8]>::new("records")).unwrap();
    let mut header = Record::decode(table.get(&key[..]).unwrap().unwrap().value()).unwrap();
    let Record::Header { time, .. } = &mut header else { panic!("{header:?} is no header") };
    time.0 = birth_time.unwrap().as_secs().saturating_add_signed(offset_s);
    table.insert(&key[..], &header.encode()[..]).unwrap();
    drop(table);
    transaction.commit().unwrap();
}

#[test]
fn database_of_version_3_refuses_a_withdrawal_only_if_it_is_a_copy() {
    for (offset_s, is_copy) in [(3, false), (0, true), (-3600, true)] {
        let (mut network, _) =
            unpack_town(include_bytes!("../upgrade/releases/version-3-unused.tar.gz"));
        set_commit_time(&network, offset_s);
        network.start_ledger();
        network.nodes[0].start();
        let address = network.nodes[0].get_address();
        network.run_ledger_command(&["fund", &address, "1.00"]);
        let withdrawal = ["withdraw", &address, "1.00"];
        let has_birth_time = get_path(&network, DATABASE).metadata().unwrap().created().is_ok();
        if is_copy || !has_birth_time {
            network.try_ledger_command(&withdrawal).expect_error(1, "is recovering");
            network.run_ledger_command(&["recovery", "dismiss", "--only-ledger"]);
        }
        network.run_ledger_command(&withdrawal);
    }
}
