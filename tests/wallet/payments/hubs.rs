//! A resident pays new vendors through a hub, while the relays between her and the hub are stopped.

use std::process::Command;
use std::time::Duration;

use crate::api::embedding::generate_bindings;
use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::find_channel;
use crate::recovery::old_disks::Backup;
use crate::support::browser::Browser;
use crate::support::committed_payment::get_payment_status;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, PAYMENT_ID, get_text};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

const RESIDENT: usize = 0;
const HUB: usize = 1;
/// The last has its channel with the second, and not with the hub.
const VENDORS: [usize; 3] = [2, 3, 4];
const RELAYS: [usize; 2] = [5, 6];
const HUB_CENTS: i64 = 2000;
const PRICE_CENTS: i64 = 350;

fn start_market() -> Network {
    let funding_path = [[RESIDENT, RELAYS[0]], RELAYS, [RELAYS[1], HUB]];
    let market = [[HUB, VENDORS[0]], [HUB, VENDORS[1]], [VENDORS[1], VENDORS[2]]];
    let network = Network::start(7, &[funding_path, market].concat());
    network.nodes[RESIDENT].run_json(&["reservation", "automatic", "off"]);
    network
}

/// Returns the reservation's id.
fn open_hub_channel(network: &Network) -> String {
    let (hub, amount) = (network.nodes[HUB].get_address(), format!("{HUB_CENTS}c"));
    let arguments = ["reservation", "open", "--hub", &hub, &amount];
    get_text(&network.nodes[RESIDENT].run_json(&arguments)["id"])
}

fn stop_relays(network: &mut Network) {
    RELAYS.into_iter().for_each(|relay| network.nodes[relay].kill());
}

fn create_invoice(network: &Network, vendor: usize) -> String {
    network.nodes[vendor].create_invoice(&format!("{PRICE_CENTS}c"), "").1
}

/// Starts the relays, closes the hub channel, and checks every balance after purchases at `paid_vendors`.
#[track_caller]
fn check_balances(network: &mut Network, paid_vendors: &[usize]) {
    RELAYS.into_iter().for_each(|relay| network.nodes[relay].start());
    let resident = &network.nodes[RESIDENT];
    for reservation in resident.run_json(&["reservation", "list"]).as_array().unwrap() {
        resident.run(&["reservation", "close", &get_text(&reservation["id"])]);
    }
    let mut expected = [1, 3, 1, 2, 1, 2, 2].map(|channel_count| channel_count * DEPOSIT_CENTS);
    let mut total_cents = 0;
    for &vendor in paid_vendors {
        let relay_cents = if vendor == VENDORS[2] { FEE_CENTS } else { 0 };
        expected[vendor] += PRICE_CENTS;
        expected[VENDORS[1]] += relay_cents;
        expected[HUB] += FEE_CENTS;
        total_cents += PRICE_CENTS + relay_cents + FEE_CENTS;
    }
    // Each funding lock pays the spent share of the fees that it holds, rounded down (V1).
    let [first_share, second_share] =
        [2, 1].map(|count| count * FEE_CENTS * total_cents / HUB_CENTS);
    expected[RESIDENT] -= total_cents + first_share;
    expected[RELAYS[0]] += first_share - second_share;
    expected[RELAYS[1]] += second_share;
    assert_eq!(network.get_idle_balances(), expected);
}

#[test]
#[ignore = "slow"]
fn command_line_pays_three_new_vendors_through_a_hub() {
    let mut network = start_market();
    let id = open_hub_channel(&network);
    stop_relays(&mut network);
    for vendor in VENDORS {
        let payment = network.nodes[RESIDENT].run_json(&["pay", &create_invoice(&network, vendor)]);
        assert_eq!(payment["hub_reservation_id"], id);
    }
    let (resident, left_cents) =
        (&network.nodes[RESIDENT], HUB_CENTS - 3 * PRICE_CENTS - 4 * FEE_CENTS);
    wait_until("the hub has settled every lock", || {
        resident.run_json(&["reservation", "list"])[0]["available_cents"] == left_cents
    });
    assert_contains(&resident.run(&["reservation", "list"]).stdout, "at hub ");
    assert_contains(&resident.run(&["balance"]).stdout, "through hubs");
    let funds = resident.run_json(&["balance"]);
    assert_eq!(funds["payable_through_hubs_cents"], left_cents - FEE_CENTS);
    assert_eq!(funds["channel_funds_cents"], DEPOSIT_CENTS - (HUB_CENTS - left_cents) - 2);
    assert_eq!(resident.list_history_kinds().iter().filter(|kind| *kind == "sent").count(), 3);
    assert_eq!(network.nodes[HUB].run_json(&["reservation", "list"])[0]["is_hub"], true);
    check_balances(&mut network, &VENDORS);
    for (index, node) in network.nodes.iter().enumerate() {
        let rows = node.export_history();
        let adjustments = rows.iter().filter(|row| row["kind"] == "adjustment");
        // Each of her payments has shown a share of 0.7 cents as 1, and the relays got 2 in all.
        let expected: &[&str] = if index == RESIDENT { &["1"] } else { &[] };
        assert_eq!(Vec::from_iter(adjustments.map(|row| &row["change_cents"])), expected);
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_pays_three_new_vendors_through_a_hub() {
    let mut network = start_market();
    let page = Browser::open_wallet(&network.nodes[RESIDENT]).await;
    page.click_label("Pay").await;
    page.enter_target(&network.nodes[HUB].get_address()).await;
    page.click_label("Use this device as a hub").await;
    page.fill_field("hub_amount", "20").await;
    page.capture_view("hub-form").await;
    page.click_label("Reserve at the hub").await;
    page.wait_for_text("20.00 is reserved at this hub").await;
    page.click_label("Cancel").await;
    stop_relays(&mut network);
    for vendor in VENDORS {
        page.enter_target(&create_invoice(&network, vendor)).await;
        page.wait_for_row("Relay fee", if vendor == VENDORS[2] { "0.05" } else { "0.03" }).await;
        page.click_label("Pay now").await;
        page.wait_for_text("Paid").await;
        assert_contains(&page.read_view().await, "Through hub");
        page.click_label("New payment").await;
    }
    page.click_label("Balance").await;
    page.wait_for_text("That includes 9.40 at your hubs").await;
    page.capture_view("hub-balance").await;
    page.click_labels(["Close this reservation", "Return the unspent money"]).await;
    page.wait_for_text("Closing.").await;
    check_balances(&mut network, &VENDORS);
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn bindings_pay_three_new_vendors_through_a_hub() {
    let run_app = |network: &Network, action: &str, arguments: &[String]| {
        let mut command = Command::new("python3");
        command.env("PYTHONPATH", generate_bindings()).arg("-B");
        command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wallet/payments/hubs.py"));
        command.arg(network.nodes[RESIDENT].home.get_directory()).arg(action).args(arguments);
        Exit::run(&mut command).expect_code(0);
    };
    generate_bindings();
    let mut network = start_market();
    network.nodes[RESIDENT].kill();
    run_app(&network, "open", &[network.nodes[HUB].get_address()]);
    stop_relays(&mut network);
    run_app(&network, "pay", &VENDORS.map(|vendor| create_invoice(&network, vendor)));
    network.nodes[RESIDENT].start();
    check_balances(&mut network, &VENDORS);
}

#[derive(Clone, Copy)]
enum Disk {
    Intact,
    /// From before the first purchase.
    Old,
    Empty,
}

/// Kills the hub during a second purchase, once the vendor has its lock or, with `is_committed`, once
/// the payer has committed. The hub restarts from `disk`.
fn kill_hub_in_mid_payment(disk: Disk, is_committed: bool) {
    let mut network = start_market();
    let link = Link::insert(&mut network, [HUB, VENDORS[0]]);
    open_hub_channel(&network);
    network.nodes[HUB].kill();
    let backup = Backup::copy_directory(HUB, network.nodes[HUB].home.get_data_directory());
    network.nodes[HUB].start();
    let invoice = create_invoice(&network, VENDORS[1]);
    wait_until("the hub is back", || {
        network.nodes[RESIDENT].run(&["pay", &invoice, "--quote"]).code == Some(0)
    });
    stop_relays(&mut network);
    network.nodes[RESIDENT].run_json(&["pay", &invoice]);

    let invoice = create_invoice(&network, VENDORS[0]);
    link.set_delay(Duration::from_millis(500));
    let arguments = ["pay", &invoice, "--id", PAYMENT_ID, "--first", "--timeout=20"];
    let _payment = Process::spawn(network.nodes[RESIDENT].create_command(&arguments));
    wait_until("the payment is under way", || match is_committed {
        true => get_payment_status(&network).as_str().is_some_and(|it| it != "pending"),
        false => {
            !find_channel(&network, VENDORS[0], HUB)["locks"][0].is_null()
                || get_payment_status(&network) == "saved"
        }
    });
    network.nodes[HUB].kill();
    link.set_delay(Duration::ZERO);
    match disk {
        Disk::Intact => network.nodes[HUB].start(),
        Disk::Old => backup.restore(&mut network),
        Disk::Empty => wipe_store(&mut network.nodes[HUB]),
    }
    wait_until("the payment is final", || {
        ["saved", "failed"].iter().any(|status| get_payment_status(&network) == *status)
    });
    let is_saved = get_payment_status(&network) == "saved";
    assert!(is_saved || !is_committed, "a committed payment has failed");
    check_balances(&mut network, &[VENDORS[1], VENDORS[0]][..1 + usize::from(is_saved)]);
}

#[test]
#[ignore = "slow"]
fn every_balance_is_right_after_the_hub_is_killed_in_mid_payment() {
    [false, true].into_iter().for_each(|it| kill_hub_in_mid_payment(Disk::Intact, it));
}

#[test]
#[ignore = "slow"]
fn every_balance_is_right_after_the_hub_returns_with_an_old_disk() {
    [false, true].into_iter().for_each(|it| kill_hub_in_mid_payment(Disk::Old, it));
}

#[test]
#[ignore = "slow"]
fn every_balance_is_right_after_the_hub_returns_with_an_empty_disk() {
    [false, true].into_iter().for_each(|it| kill_hub_in_mid_payment(Disk::Empty, it));
}

/// Restarts the resident from `disk` after two purchases that no relay has seen, and repeats one of them.
fn repeat_payment_after_disk_loss(disk: Disk) {
    let mut network = start_market();
    open_hub_channel(&network);
    network.nodes[RESIDENT].kill();
    let directory = network.nodes[RESIDENT].home.get_data_directory();
    let backup = Backup::copy_directory(RESIDENT, directory);
    network.nodes[RESIDENT].start();
    let (vendor, price) = (network.nodes[VENDORS[0]].get_address(), format!("{PRICE_CENTS}c"));
    let arguments = ["pay", &vendor, &price, "--id", PAYMENT_ID];
    let invoice = create_invoice(&network, VENDORS[2]);
    wait_until("the resident is back", || {
        network.nodes[RESIDENT].run(&["pay", &invoice, "--quote"]).code == Some(0)
    });
    stop_relays(&mut network);
    let receipt = get_text(&network.nodes[RESIDENT].run_json(&arguments)["receipt"]);
    network.nodes[RESIDENT].run_json(&["pay", &invoice]);
    match disk {
        Disk::Intact => unreachable!("`disk` must be old or empty"),
        Disk::Old => backup.restore(&mut network),
        Disk::Empty => wipe_store(&mut network.nodes[RESIDENT]),
    }
    let resident = &network.nodes[RESIDENT];
    assert_eq!(resident.run_json(&arguments)["status"], "saved");
    // The balances show whether this pays the invoice again.
    resident.run(&["pay", &invoice, "--timeout=3"]);
    let verdict = resident.run_json(&["receipt", "verify", &receipt, "--payee", &vendor]);
    assert_eq!(verdict["receipt"]["amount_cents"], PRICE_CENTS);
    check_balances(&mut network, &[VENDORS[0], VENDORS[2]]);
}

#[test]
#[ignore = "slow"]
fn payment_id_pays_once_after_the_funder_has_lost_its_disk() {
    [Disk::Old, Disk::Empty].into_iter().for_each(repeat_payment_after_disk_loss);
}

#[test]
#[ignore = "slow"]
fn hub_channels_pay_an_address_together_while_a_wider_channel_is_out_of_reach() {
    let mut network = start_market();
    let hub = network.nodes[HUB].get_address();
    for _ in 0..4 {
        network.nodes[RESIDENT].run_json(&["reservation", "open", "--hub", &hub, "5.00"]);
    }
    stop_relays(&mut network);
    let (resident, vendor) = (&network.nodes[RESIDENT], &network.nodes[VENDORS[0]]);
    wait_until("the relay is out of reach", || {
        resident.run_json(&["balance"])["payable_cents"].as_i64() < Some(2000)
    });
    let payment = resident.run_json(&["pay", &vendor.create_invoice("6.00", "").1]);
    assert_eq!(payment["part_count"], 2);
    let exit = resident.run(&["pay", &vendor.get_address(), "6.00"]);
    assert_eq!(exit.code, Some(0), "the payment to an address waits for the absent peer");
}
