//! Quotes, fees, splits and batches in towns that `ledger setup` creates.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::net::SocketAddr;
use std::ops::Index;

use meshpay_protocol::Amount;
use meshpay_runtime::Home;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::api::http::send_request;
use crate::support::network::{
    FEE_CENTS, Network, Node, PAYMENT_ID, draw_loopback_address, format_total_option,
};
use crate::support::process::{assert_contains, wait_until};

/// Both ends of a channel, and the cents of each. A name that starts with `kiosk` is a kiosk.
type Channel = (String, String, u64, u64);

fn make_channel(first: &str, second: &str, first_cents: u64, second_cents: u64) -> Channel {
    (first.into(), second.into(), first_cents, second_cents)
}

/// Running nodes with a link along each channel.
struct RosterTown {
    nodes: BTreeMap<String, Node>,
    /// From `addresses.csv`, so without routing hints.
    addresses: BTreeMap<String, String>,
    network: Network,
}

impl Index<&str> for RosterTown {
    type Output = Node;

    fn index(&self, name: &str) -> &Node {
        &self.nodes[name]
    }
}

impl RosterTown {
    fn start(channels: &[Channel]) -> Self {
        let ip = draw_loopback_address();
        let mut network = Network::load(tempfile::tempdir().unwrap(), format!("{ip}:7400"), 0);
        network.start_ledger();
        let mut peers = BTreeMap::<&str, Vec<&str>>::new();
        for (first, second, ..) in channels {
            peers.entry(first).or_default();
            peers.entry(second).or_default().push(first);
        }
        let mut roster = String::from("name,kind,peer,deposit,peer_deposit\n");
        let get_kind = |name: &str| if name.starts_with("kiosk") { "kiosk" } else { "phone" };
        peers.keys().for_each(|name| writeln!(roster, "{name},{},,,", get_kind(name)).unwrap());
        for (first, second, first_cents, second_cents) in channels {
            let kind = get_kind(first);
            let [deposit, peer_deposit] = [*first_cents, *second_cents].map(Amount);
            writeln!(roster, "{first},{kind},{second},{deposit},{peer_deposit}").unwrap();
        }
        let [path, homes] = ["town.csv", "homes"].map(|name| network.directory.path().join(name));
        fs::write(&path, &roster).unwrap();
        let total_option = format_total_option(&roster);
        let [path_text, homes_text] = [&path, &homes].map(|path| path.to_str().unwrap());
        network.run_ledger_command(&["setup", path_text, "--homes", homes_text, &total_option]);
        network.kill_ledger();
        let mut reader = csv::Reader::from_path(homes.join("addresses.csv")).unwrap();
        let rows = reader.deserialize::<BTreeMap<String, String>>().map(Result::unwrap);
        let addresses = rows.map(|row| (row["name"].clone(), row["address"].clone())).collect();
        let sockets: BTreeMap<&str, SocketAddr> =
            peers.keys().zip(7500..).map(|(&name, port)| (name, (ip, port).into())).collect();
        let start_node = |(&name, peers): (&&str, &Vec<&str>)| {
            let mut node = Node { home: Home::new(homes.join(name)), process: None };
            node.edit_config(|config| {
                config.udp_listen = sockets[name].into();
                config.api_listen = sockets[name];
                config.neighbors =
                    peers.iter().map(|peer| sockets[peer].to_string().parse().unwrap()).collect();
                config.fees.base_cents = FEE_CENTS as u64;
            });
            node.start();
            (name.to_owned(), node)
        };
        Self { nodes: peers.iter().map(start_node).collect(), addresses, network }
    }

    fn wait_until_idle(&self) {
        self.nodes.values().for_each(|node| wait_until("the node is idle", || node.is_idle()));
    }

    fn change_fee(&self, relay: &str, base_cents: u64) {
        self.change_fee_policy(relay, base_cents, None);
    }

    fn change_fee_policy(&self, relay: &str, base_cents: u64, rate_ppm: Option<u64>) {
        let process = self[relay].get_process();
        let count_reloads = || process.get_log().matches("reloaded").count();
        let reload_count = count_reloads();
        self[relay].edit_config(|config| {
            config.fees.base_cents = base_cents;
            config.fees.rate_ppm = rate_ppm.unwrap_or(config.fees.rate_ppm);
        });
        process.send_signal(Signal::HUP);
        wait_until("the relay has reloaded its fees", || count_reloads() > reload_count);
    }

    #[track_caller]
    fn pay_payee(&self, arguments: &[&str]) -> Value {
        self["payer"].run_json(&[&["pay", &self.addresses["payee"]], arguments].concat())
    }
}

fn start_line() -> RosterTown {
    let town = RosterTown::start(&[
        make_channel("payer", "kiosk", 10_000, 0),
        make_channel("kiosk", "payee", 10_000, 0),
    ]);
    town.wait_until_idle();
    town
}

/// The payer reaches the payee through each of `kiosk_count` kiosks.
fn start_fan(kiosk_count: usize, payer_cents: u64, kiosk_cents: u64) -> RosterTown {
    let kiosks = (0..kiosk_count).map(|index| format!("kiosk-{index}"));
    let channels = kiosks.flat_map(|kiosk| {
        [
            make_channel("payer", &kiosk, payer_cents, 0),
            make_channel(&kiosk, "payee", kiosk_cents, 0),
        ]
    });
    RosterTown::start(&Vec::from_iter(channels))
}

/// Pays all that the payer can send, once its quote has `part_count` parts.
fn pay_all_in_parts(channels: &[Channel], part_count: usize) -> Value {
    let town = RosterTown::start(channels);
    town.wait_until_idle();
    wait_until("the payer knows every route", || {
        let arguments = ["pay", &town.addresses["payee"], "--all", "--quote", "--json"];
        town["payer"].run(&arguments).parse_json()["part_count"] == part_count
    });
    let payment = town.pay_payee(&["--all"]);
    assert_eq!(payment["status"], "saved", "{payment}");
    assert_eq!(payment["part_count"], part_count, "{payment}");
    payment
}

/// A kiosk applies its share only to locks from `MIN_LIMITED_RANK` on.
#[test]
fn two_parts_through_one_kiosk_take_all_its_funds() {
    let channels = [
        make_channel("payer", "kiosk-a", 12_000, 0),
        make_channel("kiosk-a", "kiosk-b", 12_000, 0),
        make_channel("kiosk-b", "payee", 6_000, 0),
        make_channel("kiosk-b", "kiosk-c", 6_000, 0),
        make_channel("kiosk-c", "payee", 6_000, 0),
    ];
    let payment = pay_all_in_parts(&channels, 2);
    assert_eq!(payment["amount_cents"], 12_000 - 5 * FEE_CENTS, "{payment}");
    assert_eq!(payment["fee_cents"], 5 * FEE_CENTS);
}

/// The last of the five parts has `MIN_LIMITED_RANK` at kiosk-a.
#[test]
fn parts_through_one_kiosk_stay_within_its_share() {
    let mut channels = vec![
        make_channel("payer", "kiosk-a", 12_000, 0),
        make_channel("kiosk-a", "kiosk-b", 12_000, 0),
    ];
    for kiosk in (0..5).map(|index| format!("kiosk-{index}")) {
        channels.push(make_channel("kiosk-b", &kiosk, 2_000, 0));
        channels.push(make_channel(&kiosk, "payee", 2_000, 0));
    }
    let payment = pay_all_in_parts(&channels, 5);
    // The routes carry 100.00, but the parts may lock 90.00 of kiosk-a's 120.00. That includes
    // the fees of two later relays for each part.
    assert_eq!(payment["amount_cents"], 9_000 - 10 * FEE_CENTS, "{payment}");
    assert_eq!(payment["fee_cents"], 15 * FEE_CENTS);
}

#[test]
fn quote_and_payment_use_a_changed_fee() {
    let town = start_line();
    assert_eq!(town.pay_payee(&["1.00"])["fee_cents"], FEE_CENTS);
    for expected_cents in [30, 5, 0, 45] {
        town.change_fee("kiosk", expected_cents);
        assert_eq!(town.pay_payee(&["1.00", "--quote"])["fee_cents"], expected_cents);
        assert_eq!(town.pay_payee(&["1.00"])["fee_cents"], expected_cents);
    }
}

#[test]
fn fee_that_was_too_high_stops_no_payment_once_it_is_lowered() {
    let town = RosterTown::start(&[
        make_channel("payer", "kiosk-a", 10_000, 0),
        make_channel("kiosk-a", "kiosk-b", 10_000, 0),
        make_channel("kiosk-b", "payee", 10_000, 0),
    ]);
    town.wait_until_idle();
    town.change_fee("kiosk-b", 70);
    let exit = town["payer"].run(&["pay", &town.addresses["payee"], "1.00", "--json"]);
    assert_contains(&exit.expect_code(3).stdout, "fee_too_high");
    town.change_fee("kiosk-b", 7);
    assert_eq!(town.pay_payee(&["1.00"])["fee_cents"], 7 + FEE_CENTS);
}

#[test]
fn lowered_fee_of_a_distant_relay_is_paid_without_a_quote() {
    let town = RosterTown::start(&[
        make_channel("payer", "kiosk-a", 10_000, 0),
        make_channel("kiosk-a", "kiosk-b", 10_000, 0),
        make_channel("kiosk-b", "kiosk-c", 10_000, 0),
        make_channel("kiosk-c", "payee", 10_000, 0),
    ]);
    town.wait_until_idle();
    for fee_cents in [20, 5] {
        town.change_fee("kiosk-b", fee_cents);
        assert_eq!(town.pay_payee(&["1.00"])["fee_cents"], fee_cents as i64 + 2 * FEE_CENTS);
    }
}

/// A line through `relays`, whose payer makes no automatic reservation.
fn start_long_line(relays: &[&str]) -> RosterTown {
    let names = [&["payer"], relays, &["payee"]].concat();
    let channels = names.windows(2).map(|pair| make_channel(pair[0], pair[1], 500_000, 0));
    let town = RosterTown::start(&Vec::from_iter(channels));
    town["payer"].run(&["reservation", "automatic", "off"]).expect_code(0);
    town.wait_until_idle();
    town
}

#[test]
#[ignore = "slow"]
fn reservation_opens_after_five_relays_change_their_fee() {
    let relays = ["kiosk-a", "kiosk-b", "kiosk-c", "kiosk-d", "kiosk-e"];
    let town = start_long_line(&relays);
    relays.iter().for_each(|relay| town.change_fee(relay, 5));
    town.pay_payee(&["10.00", "--max-fee", "9.00"]);
    relays.iter().for_each(|relay| town.change_fee(relay, 3));
    let arguments = ["reservation", "open", &town.addresses["payee"], "20.00", "--max-fee", "9.00"];
    town["payer"].run(&arguments).expect_code(0);
}

#[test]
#[ignore = "slow"]
fn proportional_fees_are_recomputed_behind_a_relay_that_became_free() {
    let relays = ["kiosk-a", "kiosk-b", "kiosk-c", "kiosk-d"];
    let town = start_long_line(&relays);
    relays[..3].iter().for_each(|relay| town.change_fee_policy(relay, 0, Some(10_000)));
    let arguments = ["100.00", "--max-fee", "20.00"];
    for base_cents in [300, 0] {
        town.change_fee_policy("kiosk-d", base_cents, Some(0));
        town.pay_payee(&arguments);
    }
    town.change_fee("kiosk-d", 300);
    town.pay_payee(&[&arguments[..], &["--quote"]].concat());
    town.change_fee_policy("kiosk-b", 0, Some(9_000));
    town.change_fee("kiosk-d", 0);
    assert_eq!(town.pay_payee(&arguments)["status"], "saved");
}

#[test]
fn payment_never_costs_more_than_its_quote() {
    let town = start_line();
    assert_eq!(town.pay_payee(&["1.00", "--quote"])["fee_cents"], FEE_CENTS);
    town.change_fee("kiosk", 30);
    let exit = town["payer"].run(&["pay", &town.addresses["payee"], "1.00", "--json"]);
    assert_contains(&exit.expect_code(3).stdout, "fee_too_high");
    assert_eq!(town.pay_payee(&["1.00", "--quote"])["fee_cents"], 30);
    town.change_fee("kiosk", 40);
    assert_eq!(town.pay_payee(&["1.00", "--max-fee", "0.45"])["fee_cents"], 40);
}

#[test]
fn split_that_lacks_only_its_fees_says_so() {
    // The first payee could take more, and the second exactly the amount.
    for (payer_cents, kiosk_cents) in [(1_000, 1_500), (1_001, 1_000)] {
        let town = start_fan(3, payer_cents, kiosk_cents);
        town.wait_until_idle();
        let exit = town["payer"].run(&["pay", &town["payee"].get_address(), "30.00"]);
        assert_contains(&exit.expect_code(3).stdout, "with the relays' fee of 0.06");
    }
}

#[test]
fn split_for_the_payees_channels_that_lacks_only_its_fees_says_so() {
    let mut channels = vec![make_channel("payer", "kiosk", 3_005, 0)];
    for kiosk in ["kiosk-a", "kiosk-b", "kiosk-c"] {
        channels.push(make_channel("kiosk", kiosk, 5_000, 0));
        channels.push(make_channel(kiosk, "payee", 1_000, 0));
    }
    let town = RosterTown::start(&channels);
    town.wait_until_idle();
    let exit = town["payer"].run(&["pay", &town["payee"].get_address(), "30.00"]);
    assert_contains(&exit.expect_code(3).stdout, "with the relays' fee of 0.12");
}

#[test]
fn split_reaches_an_address_whose_hints_show_full_channels() {
    let town = start_fan(2, 5_000, 5_000);
    town.wait_until_idle();
    let old_address = town["payer"].get_address();
    town.pay_payee(&["53.35"]);
    town.wait_until_idle();
    assert_eq!(town["payee"].run_json(&["pay", &old_address, "51.62"])["part_count"], 2);
}

#[test]
fn twelve_parts_are_paid_right_after_the_start() {
    for (payer_cents, is_invoice) in [(1_002, false), (1_002, true), (20_000, true)] {
        let town = start_fan(12, payer_cents, 1_000);
        let target = match is_invoice {
            true => town["payee"].create_invoice("120.00", "").1,
            false => town.addresses["payee"].clone(),
        };
        assert_eq!(town["payer"].run_json(&["pay", &target, "120.00"])["part_count"], 12);
    }
}

#[test]
#[ignore = "slow"]
fn nothing_is_locked_toward_a_phone_that_has_just_left() {
    for is_invoice in [true, false] {
        let mut town = start_line();
        town.pay_payee(&["1.00"]);
        town.wait_until_idle();
        let target = match is_invoice {
            true => town["payee"].create_invoice("40.00", "").1,
            false => town["payee"].get_address(),
        };
        let payee_key =
            town.nodes.remove("payee").unwrap().run_json(&["status"])["node"]["key"].take();
        let get_info = || town["kiosk"].run_json(&["status"])["node"].take();
        let get_statistics = || get_info()["statistics"].take();
        // A stalled payer can lose its link first, so the number of links shows nothing.
        wait_until("the kiosk's only link is the payer's", || {
            let links = get_info()["links"].take();
            matches!(&links.as_array().unwrap()[..], [link] if link["key"] != payee_key)
        });
        let request = json!({
            "id": PAYMENT_ID, "target": target, "amount_cents": 4000, "is_first": true, "timeout_ms": 4000
        });
        // A request that a stalled payer reads too late starts no payment.
        let mut payment = Value::Null;
        wait_until("the payer has taken the request", || {
            let start = std::time::Instant::now();
            payment = send_request(&town["payer"], "POST", "/v1/payments", &request.to_string())
                .parse_json();
            if payment["code"] == "expired" {
                // A payment needs 1 s of its timeout.
                assert!(start.elapsed().as_millis() >= 3000, "an early expiry: {payment}");
                let path = format!("/v1/payments/{PAYMENT_ID}");
                assert_ne!(send_request(&town["payer"], "GET", &path, "").status, 200);
                assert_eq!(get_statistics()["open_lock_count"], 0);
            }
            payment["code"] != "expired"
        });
        assert_eq!(payment["status"], "failed", "{payment}");
        town["payer"].run(&["pay", &target, "40.00", "--id", PAYMENT_ID]).expect_code(3);
        wait_until("the payer is idle", || {
            assert_ne!(get_statistics()["open_lock_count"], 2, "is_invoice: {is_invoice}");
            town["payer"].is_idle()
        });
        assert_eq!(get_statistics()["open_lock_count"], 0);
    }
}

/// Pays `wallet_count` wallets behind a ring of 8 kiosks.
fn pay_all_without_hints(wallet_count: usize) {
    let get_kiosk = |index| format!("kiosk-{}", index % 8);
    let wallets = Vec::from_iter((0..wallet_count).map(|index| format!("wallet-{index}")));
    let mut channels = vec![make_channel("payer", "kiosk-0", 1_000_000, 0)];
    channels.extend((0..8).map(|index| (get_kiosk(index), get_kiosk(index + 1), 500_000, 500_000)));
    channels
        .extend(wallets.iter().zip(0..).map(|(it, index)| (get_kiosk(index), it.clone(), 900, 0)));
    let town = RosterTown::start(&channels);
    let mut list = String::from("name,address,amount\n");
    wallets.iter().for_each(|name| writeln!(list, "{name},{},5", town.addresses[name]).unwrap());
    let path = town.network.directory.path().join("list.csv");
    fs::write(&path, list).unwrap();
    town["payer"].run(&["pay-all", path.to_str().unwrap(), "--batch", "aid"]).expect_code(0);
    for name in &wallets {
        wait_until("the wallet holds its 5.00", || town[name].get_balance() == 500);
    }
}

#[test]
#[ignore = "slow"]
fn batch_pays_100_addresses_without_hints() {
    pay_all_without_hints(100);
}

#[test]
#[ignore = "runs 509 processes"]
fn batch_pays_500_addresses_without_hints() {
    pay_all_without_hints(500);
}

#[test]
fn failure_names_the_setting_that_turns_relaying_off() {
    let mut network = Network::start_line(4);
    network.nodes[0].kill();
    network.nodes[0].edit_config(|config| config.mesh.get_or_insert_default().relay = false);
    network.nodes[0].start();
    network.wait_until_idle();
    let address = network.nodes[3].get_address();
    let exit = network.nodes[0].run(&["pay", &address, "1.00", "--timeout=4"]).expect_code(3);
    assert_contains(&exit.stdout, "`mesh.relay = false`");
}
