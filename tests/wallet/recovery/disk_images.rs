//! A rolled-back file system looks like a reboot, and denies no payment on a channel that it lacks.

use std::fs;
use std::path::Path;
use std::process::Command;

use meshpay_protocol::{Identity, WriteBatch};
use meshpay_runtime::{Home, RedbStore, read_channel_list};
use rustix::process::Signal;

use crate::api::http::send_request;
use crate::cli::owned::{assert_only_channel_funds, find_total_cents};
use crate::ledger::closes::find_channel;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::wait_until;

pub fn copy_as_image(home: &Path, image: &Path) {
    assert!(Command::new("cp").arg("-a").args([home, image]).status().unwrap().success());
    // An image keeps the inodes of the copy markers, so the copies of the guarded files get the new ones.
    let home = Home::new(image);
    let list = read_channel_list(&home.get_channel_list_path()).unwrap();
    let write_list =
        |id| fs::write(home.get_channel_list_path(), list.encode_with_copy_marker(Some(id)));
    home.get_list_markers().replace_marker(write_list, |cause| cause).unwrap();
    let store = RedbStore::open_file(&home.get_store_path()).unwrap();
    let write_store = |id| {
        let mut batch = WriteBatch::default();
        batch.put_copy_marker(id);
        store.commit(&batch)
    };
    home.get_store_markers().replace_marker(write_store, Into::into).unwrap();
}

/// Takes an image of node 1, opens its channel with node 2 and calls `use_channel`. Node 1 then boots
/// from the image, and reaches only node 0, which has heard nothing since.
fn roll_back_across_channel(network: &mut Network, use_channel: impl FnOnce(&Network)) {
    let home = network.nodes[1].home.get_directory().to_owned();
    let image = home.with_extension("image");
    network.nodes[0].kill();
    let process = network.nodes[1].get_process();
    process.send_signal(Signal::STOP);
    copy_as_image(&home, &image);
    process.send_signal(Signal::CONT);
    network.start_ledger();
    network.open_channel([1, 2]);
    network.kill_ledger();
    use_channel(network);
    network.nodes[1..].iter_mut().for_each(|node| node.kill());
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes[..2].iter_mut().for_each(|node| node.start());
    wait_until("the first channel has resumed", || network.nodes[1].is_idle());
}

#[test]
fn image_denies_no_payment_on_a_later_channel() {
    let mut network = Network::start(3, &[[0, 1]]);
    let address = network.nodes[2].get_address();
    let payment = ["pay", &address, "4.00", "--id", PAYMENT_ID];
    roll_back_across_channel(&mut network, |network| _ = network.nodes[1].run_json(&payment));
    let node = &network.nodes[1];
    node.run(&["status", PAYMENT_ID]).expect_error(4, "cannot know");
    let repeat = node.run(&[&payment[..], &["--timeout=1", "--json"]].concat());
    assert_eq!(repeat.parse_json()["status"], "recovering");
    network.nodes[2].start();
    network.nodes[1].wait_for_payment_status(PAYMENT_ID, "saved");
}

#[test]
#[ignore = "slow"]
fn image_does_not_fail_an_unchanged_rerun_of_a_first_request() {
    let mut network = Network::start(3, &[[0, 1]]);
    let address = network.nodes[2].get_address();
    let payment = ["pay", &address, "4.00", "--id", PAYMENT_ID, "--first"];
    roll_back_across_channel(&mut network, |network| _ = network.nodes[1].run_json(&payment));
    let rerun = network.nodes[1].run(&[&payment[..], &["--timeout=10", "--json"]].concat());
    assert_eq!(rerun.parse_json()["status"], "recovering");
}

#[test]
fn invoice_that_an_image_shows_as_expired_was_not_paid() {
    let mut network = Network::start(3, &[[0, 1]]);
    let (invoice_id, invoice) = network.nodes[1].create_invoice("3.00", "");
    roll_back_across_channel(&mut network, |network| {
        network.nodes[2].run(&["pay", &invoice]).expect_code(3);
    });
    network.nodes[1].wait_for_payment_status(&invoice_id, "expired");
}

#[test]
fn image_that_lacks_a_channel_does_not_call_its_history_complete() {
    let mut network = Network::start(3, &[[0, 1]]);
    roll_back_across_channel(&mut network, |network| _ = network.pay_invoice(2, 1, "3.00"));
    let history = &network.nodes[1].run_json(&["status"])["node"]["history"];
    assert_eq!(history, "unverified");
}

#[test]
fn invoice_is_paid_over_a_later_channel_once_an_older_peer_has_heard_of_it() {
    let mut network = Network::start(3, &[[0, 1]]);
    let (_, invoice) = network.nodes[1].create_invoice("3.00", "");
    network.start_ledger();
    network.open_channel([1, 2]);
    network.wait_until_idle();
    assert_eq!(network.nodes[2].run_json(&["pay", &invoice])["status"], "saved");
}

#[test]
fn invoice_that_cannot_use_a_later_channel_is_replaced() {
    let mut network = Network::start(3, &[[0, 1]]);
    let (id, _) = network.nodes[1].create_invoice("3.00", "");
    network.nodes[0].kill();
    network.start_ledger();
    network.open_channel([1, 2]);
    let replacement = network.nodes[1].run_json(&["invoice", "3.00", "--replaces", &id]);
    let payment = network.nodes[2].run_json(&["pay", replacement["text"].as_str().unwrap()]);
    assert_eq!(payment["status"], "saved");
}

/// Returns an invoice of node 2 that cannot use the channel of node 0's reservation.
fn create_invoice_before_reservation() -> (Network, String) {
    let mut network = Network::start_line(3);
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    network.nodes[1..].iter_mut().for_each(|node| node.kill());
    network.nodes[2].start();
    let (_, invoice) = network.nodes[2].create_invoice("3.00", "");
    network.start_ledger();
    network.open_channel([0, 2]);
    network.nodes[1].start();
    network.wait_until_idle();
    let (payer, address) = (&network.nodes[0], network.nodes[2].get_address());
    wait_until("the payer knows both routes", || {
        payer.run(&["pay", &address, "150.00", "--quote"]).code == Some(0)
    });
    payer.run_json(&["reservation", "open", &address, "10.00"]);
    assert_eq!(find_channel(&network, 0, 2)["own_balance_cents"], DEPOSIT_CENTS - 1000);
    (network, invoice)
}

#[test]
fn invoice_that_cannot_use_the_channel_of_a_reservation_is_paid_over_another() {
    let (network, invoice) = create_invoice_before_reservation();
    let payer = &network.nodes[0];
    assert_eq!(payer.run(&["pay", &invoice]).code, Some(0), "the older channel pays the invoice");
}

#[test]
fn quote_prices_no_channel_that_its_invoice_cannot_use() {
    let (network, invoice) = create_invoice_before_reservation();
    let quote = network.nodes[0].run_json(&["pay", &invoice, "--quote"]);
    let fee_cents = quote["fee_cents"].as_i64().unwrap();
    assert_eq!(fee_cents, FEE_CENTS, "the quote has the fee of the older channel");
    network.nodes[0].run(&["pay", &invoice]).expect_code(0);
}

#[test]
fn quote_is_refused_if_its_invoice_excludes_the_only_route() {
    let mut network = Network::start(3, &[[0, 1]]);
    let (_, invoice) = network.nodes[1].create_invoice("3.00", "");
    network.nodes[0].kill();
    network.start_ledger();
    network.open_channel([1, 2]);
    let exit = network.nodes[2].run(&["pay", &invoice, "--quote", "--json"]);
    assert_eq!(exit.parse_json()["failure"]["reason"], "refused");
}

/// Restarts node 1 with only its key and configuration while node 0 is away, and returns a new invoice.
fn create_invoice_without_channels(network: &mut Network) -> (String, String) {
    network.pay_invoice(0, 1, "1.00");
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(|node| node.kill());
    let home = network.nodes[1].home.get_directory();
    fs::remove_dir_all(home.join("data")).unwrap();
    fs::remove_file(home.join("channels.bin")).unwrap();
    network.nodes[1].start();
    network.nodes[1].create_invoice("3.00", "")
}

#[test]
fn first_invoice_after_a_restore_is_paid_over_a_relearned_channel_and_never_denied() {
    for has_ledger in [false, true] {
        let mut network = Network::start_line(2);
        let (id, invoice) = create_invoice_without_channels(&mut network);
        let (home, process) = (&network.nodes[1].home, network.nodes[1].get_process());
        process.send_signal(Signal::STOP);
        let paths = [home.get_store_path(), home.get_directory().join("channels.bin")];
        let image = paths.map(|path| (fs::read(&path).ok(), path));
        process.send_signal(Signal::CONT);
        if has_ledger {
            network.sync_ledger_once(1);
        }
        network.nodes[0].start();
        network.wait_until_idle();
        network.nodes[0].run(&["pay", &invoice]).expect_code(0);
        network.pay_invoice(0, 1, "1.00");
        network.nodes[1].kill();
        for (content, path) in image {
            content.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
        }
        network.nodes[1].start();
        network.wait_until_idle();
        network.nodes[1].run(&["status", &id]).expect_code(4);
    }
}

#[test]
fn image_that_lacks_a_channel_does_not_call_its_history_with_a_payee_complete() {
    let mut network = Network::start(3, &[[0, 1]]);
    let key = Identity::from_seed(&network.nodes[2].home.read_seed().unwrap()).key();
    roll_back_across_channel(&mut network, |network| _ = network.pay_invoice(1, 2, "3.00"));
    let read_state = |network: &Network| {
        send_request(&network.nodes[1], "GET", &format!("/v1/history/{key}"), "").parse_json()
    };
    assert_eq!(read_state(&network), "unverified");
    network.start_ledger();
    network.nodes[2].start();
    network.nodes[1].run_json(&["channel", "sync"]);
    wait_until("the later channel has resumed", || read_state(&network) != "unverified");
    assert_eq!(read_state(&network), "lost");
}

/// Node 0 pays 30.00 of its 100.00 on its first channel, and boots from an image from before that channel.
fn roll_back_across_first_channel() -> Network {
    let mut network = Network::start(2, &[]);
    let home = network.nodes[0].home.get_directory().to_owned();
    let image = home.with_extension("image");
    let addresses = [0, 1].map(|index| network.nodes[index].get_address());
    network.start_ledger();
    network.run_ledger_command(&["fund", &addresses[0], "100.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes[0].get_process().send_signal(Signal::STOP);
    copy_as_image(&home, &image);
    network.nodes[0].get_process().send_signal(Signal::CONT);
    network.nodes[0].run_json(&["channel", "open", &addresses[1], "50.00"]);
    [1, 0].into_iter().for_each(|index| _ = network.nodes[index].run_json(&["channel", "sync"]));
    network.wait_until_idle();
    network.pay_invoice(0, 1, "30.00");
    network.kill_ledger();
    network.wait_until_idle();
    network.nodes[0].kill();
    network.nodes[1].get_process().send_signal(Signal::STOP);
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes[0].start();
    network
}

#[test]
fn image_without_a_channel_learns_it_from_its_neighbor() {
    let network = roll_back_across_first_channel();
    network.nodes[1].get_process().send_signal(Signal::CONT);
    wait_until("the channel is back", || network.nodes[0].get_balance() == 2000);
}

#[test]
fn image_without_a_channel_states_no_total() {
    let network = roll_back_across_first_channel();
    assert_only_channel_funds(&network.nodes[0], 0);
}

#[test]
fn image_that_lacks_a_second_channel_states_no_total() {
    let mut network = Network::start(3, &[[0, 1]]);
    roll_back_across_channel(&mut network, |network| _ = network.pay_invoice(2, 1, "3.00"));
    assert_eq!(find_total_cents(&network.nodes[1]), None, "an old figure is stated as certain");
}

#[test]
fn image_that_a_peer_exposes_learns_its_later_channel_from_a_neighbor() {
    let mut network = Network::start(3, &[[0, 1]]);
    let home = network.nodes[1].home.get_directory().to_owned();
    let image = home.with_extension("image");
    network.nodes[1].get_process().send_signal(Signal::STOP);
    copy_as_image(&home, &image);
    network.nodes[1].get_process().send_signal(Signal::CONT);
    network.start_ledger();
    network.open_channel([1, 2]);
    network.kill_ledger();
    network.wait_until_idle();
    network.pay_invoice(0, 2, "1.00");
    network.wait_until_idle();
    network.nodes[1].kill();
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes[1].start();
    wait_until("the relay lists both channels", || count_channels(&network.nodes[1]) == 2);
    network.wait_until_idle();
    assert_eq!(network.pay_invoice(0, 2, "1.00")["status"], "saved");
}

fn count_channels(node: &Node) -> usize {
    node.run_json(&["channel", "list"]).as_array().unwrap().len()
}

#[test]
#[ignore = "slow"]
fn image_that_no_peer_exposes_learns_its_later_channel_from_a_neighbor() {
    let mut network = Network::start(3, &[[0, 1]]);
    let home = network.nodes[1].home.get_directory().to_owned();
    let image = home.with_extension("image");
    network.nodes[0].kill();
    network.nodes[1].get_process().send_signal(Signal::STOP);
    copy_as_image(&home, &image);
    network.nodes[1].get_process().send_signal(Signal::CONT);
    network.start_ledger();
    network.open_channel([1, 2]);
    network.kill_ledger();
    wait_until("the later channel is idle", || {
        network.nodes[2].is_idle() && find_channel(&network, 1, 2)["phase"] == "open"
    });
    network.nodes[1].kill();
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes[1].start();
    wait_until("the later channel is known", || count_channels(&network.nodes[1]) == 2);
}

/// Node 0 and node 3 become neighbors at their next start. So node 1 reaches node 3 without node 2, which would
/// tell it of their channel.
fn start_ring() -> Network {
    let network = Network::start(4, &[[0, 1], [2, 3], [0, 3]]);
    for (index, other) in [(0, 3), (3, 0)] {
        let address = network.nodes[other].home.read_config().unwrap().udp_listen.unwrap();
        network.nodes[index].edit_config(|it| it.neighbors.push(address.into()));
    }
    network
}

#[test]
fn image_that_lacks_a_channel_pays_no_batch_again_under_a_mistyped_name() {
    let mut network = start_ring();
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{},4\n", network.nodes[3].get_address())).unwrap();
    let run_batch = |network: &Network, options: &[&str]| {
        network.nodes[1].run(&[&["pay-all", path.to_str().unwrap()], options].concat())
    };
    roll_back_across_channel(&mut network, |it| {
        _ = run_batch(it, &["--batch=Week 1"]).expect_code(0)
    });
    network.nodes[3].start();
    let rerun = run_batch(&network, &["--batch=Wek 1"]);
    assert_eq!(rerun.code, Some(3), "the batch has paid again: {}", rerun.stdout);
    run_batch(&network, &["--batch=Wek 1", "--dry-run"]).expect_error(3, "this wallet has lost");
    run_batch(&network, &["--batch=Week 2", "--after=Week 1"]).expect_error(1, "add --force");
    run_batch(&network, &["--batch=Week 2", "--after=Week 1", "--force"]).expect_code(0);
}

#[test]
#[should_panic(expected = "the sale was returned twice")]
fn image_that_lacks_a_channel_refunds_no_sale_that_it_has_repaid_by_hand() {
    let mut network = start_ring();
    let receipt = get_text(&network.pay_invoice(3, 1, "4.00")["receipt"]);
    network.wait_until_idle();
    let address = network.nodes[3].get_address();
    roll_back_across_channel(&mut network, |it| {
        _ = it.nodes[1].run_json(&["pay", &address, "4.00"])
    });
    network.nodes[3].start();
    let refund = network.nodes[1].run(&["refund", &receipt]);
    assert_ne!(refund.code, Some(0), "the sale was returned twice");
}
