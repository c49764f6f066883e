//! Ledger syncs through a gateway, on real processes.

use std::fmt::Write;
use std::time::Instant;

use meshpay_protocol::FeePolicy;
use serde_json::Value;

use crate::ledger::closed_last_hop::cut_off_from_ledger;
use crate::support::namespace::Namespace;
use crate::support::network::{Network, Node, get_text};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

fn find_phases(channels: &Value) -> Vec<&str> {
    channels.as_array().unwrap().iter().map(|channel| channel["phase"].as_str().unwrap()).collect()
}

#[test]
fn new_wallet_without_a_ledger_address_opens_a_channel_through_its_neighbor() {
    let mut network = Network::start_line(2);
    network.start_ledger();
    let kiosk = &network.nodes[0];
    kiosk.run_json(&["channel", "sync"]);
    let key = get_text(&kiosk.run_json(&["status"])["node"]["ledger_key"]);
    let neighbor = format!("--neighbor={}", kiosk.home.read_config().unwrap().udp_listen.unwrap());
    let listen = format!("--udp-listen={}:0", kiosk.get_ledger_address().ip());
    let mut visitor =
        Node::initialize(&network.directory.path().join("visitor"), &[&neighbor, &listen]);
    visitor.start();
    network.run_ledger_command(&["fund", &visitor.get_address(), "30.00"]);
    let open = ["channel", "open", &kiosk.get_address(), "20.00"];
    wait_until("the link is up", || visitor.is_idle());
    visitor.run(&open).expect_error(5, "set `ledger_key`");

    visitor.restart_with(|config| config.ledger_key = key.parse().ok());
    wait_until("the link is up", || visitor.is_idle());
    visitor.run_json(&open);
    assert_contains(&visitor.run(&["status"]).stdout, "through a gateway");
    wait_until("the channel is open", || {
        find_phases(&kiosk.run_json(&["channel", "sync"])).len() == 2
            && find_phases(&visitor.run_json(&["channel", "list"])) == ["open"]
    });
    visitor.run_json(&["pay", &kiosk.create_invoice("5.00", "").1]);
}

#[test]
fn command_is_queued_between_two_windows_and_survives_a_restart() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    network.run_ledger_command(&["fund", &network.nodes[0].get_address(), "30.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    cut_off_from_ledger(&network.nodes[0]);
    network.nodes[0].restart_with(|_| {});
    wait_until("a gateway answers", || network.nodes[0].run(&["channel", "sync"]).code == Some(0));
    network.kill_ledger();

    let open = ["channel", "open", &network.nodes[1].get_address(), "20.00", "--json"];
    assert_eq!(network.nodes[0].run(&open).expect_code(4).parse_json()["error"]["code"], "queued");
    network.nodes[0].kill();
    network.nodes[0].start();
    assert_eq!(find_phases(&network.nodes[0].run_json(&["channel", "list"])), ["queued"]);
    network.start_ledger();
    wait_until("the channel is open", || {
        network.nodes[1].run_json(&["channel", "sync"]);
        find_phases(&network.nodes[0].run_json(&["channel", "list"])) == ["open"]
    });
}

#[test]
fn node_refuses_a_configured_key_of_another_ledger() {
    let mut network = Network::start_line(2);
    let other_key = network.nodes[1].run_json(&["address"])["key"].as_str().unwrap().parse().ok();
    network.nodes[0].kill();
    network.nodes[0].edit_config(|config| config.ledger_key = other_key);
    network.nodes[0].run(&["node"]).expect_error(1, "`ledger_key` in config.toml");
}

const LEDGER_ADDRESS: &str = "10.9.0.1:7400";
const UDP_PORT: u16 = 7500;

/// A node that runs in a namespace.
struct Device<'a> {
    _process: Process,
    node: &'a Node,
    namespace: &'a Namespace,
}

impl<'a> Device<'a> {
    /// Starts `node` with a link to the kiosk at `neighbor_ip`. Every node has the ledger's address.
    fn start(node: &'a Node, namespace: &'a Namespace, neighbor_ip: Option<&str>) -> Self {
        node.edit_config(|config| {
            let port = if config.kind == meshpay_base::NodeKind::Kiosk { UDP_PORT } else { 0 };
            config.udp_listen = Some(([0, 0, 0, 0], port).into());
            config.neighbors =
                Vec::from_iter(neighbor_ip.map(|ip| format!("{ip}:{UDP_PORT}").parse().unwrap()));
            config.ledger = Some(LEDGER_ADDRESS.parse().unwrap());
            config.discovery = false;
        });
        let process = Process::spawn(namespace.create_node_command(node, &["node"]));
        process.wait_for_log("node started");
        Self { _process: process, node, namespace }
    }

    fn run(&self, arguments: &[&str]) -> Exit {
        Exit::run(self.namespace.create_node_command(self.node, arguments).arg("--json"))
    }

    #[track_caller]
    fn run_json(&self, arguments: &[&str]) -> Value {
        self.run(arguments).expect_code(0).parse_json()
    }

    fn get_address(&self) -> String {
        get_text(&self.run_json(&["address"])["address"])
    }

    fn get_cents(&self, figure: &str) -> i64 {
        self.run_json(&["balance"])[figure].as_i64().unwrap()
    }

    fn pay_invoice(&self, payee: &Self, amount: &str) -> Exit {
        self.run(&["pay", payee.run_json(&["invoice", amount])["text"].as_str().unwrap()])
    }

    fn wait_for_phases(&self, expected: &[&str]) {
        wait_until(&format!("the channels are {expected:?}"), || {
            find_phases(&self.run_json(&["channel", "list"])) == expected
        });
    }
}

/// Joins `near` and `far` by the network `10.9.SUBNET.0/24`, in which they have the addresses 1 and 2.
fn connect_namespaces(near: &Namespace, far: &Namespace, subnet: u8) {
    let name = format!("net{subnet}");
    near.connect(&name, far, &name);
    for (namespace, host) in [(near, 1), (far, 2)] {
        namespace.configure(&[&format!("address add 10.9.{subnet}.{host}/24 dev {name}")]);
    }
}

/// Creates a wallet that charges no fees, and starts its node.
fn create_wallet(network: &Network, name: &str, arguments: &[&str]) -> Node {
    let ledger = format!("--ledger={}", network.nodes[0].get_ledger_address());
    let mut node = Node::initialize(
        &network.directory.path().join(name),
        &[&[ledger.as_str()], arguments].concat(),
    );
    node.edit_config(|config| config.fees = FeePolicy { base_cents: 0, rate_ppm: 0 });
    node.start();
    node
}

fn open_channel(network: &Network, proposer: &Node, peer: &Node, deposit: &str) {
    network.run_ledger_command(&["fund", &proposer.get_address(), deposit]);
    proposer.run_json(&["channel", "open", &peer.get_address(), deposit]);
    for node in [peer, proposer] {
        node.run_json(&["channel", "sync"]);
    }
}

/// ```text
/// ledger ..satellite.. hall - north - south - visitor, vendor, customer and residents
///                               |
///                             agency
/// ```
///
/// `MESHPAY_RESIDENT_COUNT` sets the number of residents.
#[test]
#[ignore = "creates network namespaces, which needs root and iproute2"]
fn town_with_one_intermittent_uplink_admits_newcomers_and_refills_a_vendor() {
    let resident_count =
        std::env::var("MESHPAY_RESIDENT_COUNT").map_or(8, |it| it.parse().unwrap());
    let mut network = Network::start_line(2);
    network.start_ledger();
    let key = format!(
        "--ledger-key={}",
        get_text(&network.nodes[0].run_json(&["status"])["node"]["ledger_key"])
    );
    let mut kiosks =
        ["hall", "north", "south"].map(|name| create_wallet(&network, name, &["--kiosk"]));
    let names = ["vendor", "customer"]
        .map(String::from)
        .into_iter()
        .chain((0..resident_count).map(|it| format!("resident-{it}")));
    let mut phones = Vec::from_iter(names.map(|name| create_wallet(&network, &name, &[])));
    // The test's own refill is then the only one.
    kiosks[2].restart_with(|config| config.refills.get_or_insert_default().max_daily_percent = 0);
    open_channel(&network, &kiosks[0], &kiosks[1], "100.00");
    open_channel(&network, &kiosks[1], &kiosks[2], "1000.00");
    open_channel(&network, &kiosks[2], &phones[0], "200.00");
    open_channel(&network, &phones[1], &kiosks[2], "400.00");
    phones[2..].iter().for_each(|resident| open_channel(&network, &kiosks[2], resident, "5.00"));
    network.run_ledger_command(&["fund", &kiosks[2].get_address(), "150.00"]);
    kiosks[2].run_json(&["channel", "sync"]);
    kiosks.iter_mut().chain(&mut phones).chain(&mut network.nodes).for_each(Node::kill);
    network.kill_ledger();
    let newcomers = ["visitor", "agency"]
        .map(|name| Node::initialize(&network.directory.path().join(name), &[&key]));

    let [internet, hall, north, south, street, camp] =
        ["internet", "hall", "north", "south", "street", "camp"]
            .map(|name| Namespace::create(&format!("uplink-{name}")));
    for (subnet, (near, far)) in (0..).zip([
        (&internet, &hall),
        (&hall, &north),
        (&north, &south),
        (&south, &street),
        (&north, &camp),
    ]) {
        connect_namespaces(near, far, subnet);
    }
    internet.configure(&["link set net0 down"]);
    let data_directory =
        format!("--data-dir={}", network.directory.path().join("ledger").display());
    let ledger = Process::spawn(internet.create_command(&[
        "ledger",
        "serve",
        &data_directory,
        "--listen=0.0.0.0:7400",
    ]));
    ledger.wait_for_log("\"key\"");
    let run_ledger_command = |arguments: &[&str]| {
        let arguments =
            [&["ledger"], arguments, &[&data_directory, "--ledger=127.0.0.1:7400"]].concat();
        Exit::run(&mut internet.create_command(&arguments)).expect_code(0)
    };
    let hall = Device::start(&kiosks[0], &hall, None);
    let north = Device::start(&kiosks[1], &north, Some("10.9.1.1"));
    let south = Device::start(&kiosks[2], &south, Some("10.9.2.1"));
    let agency = Device::start(&newcomers[1], &camp, Some("10.9.4.1"));
    let devices = Vec::from_iter(
        [&newcomers[0]]
            .into_iter()
            .chain(&phones)
            .map(|node| Device::start(node, &street, Some("10.9.3.1"))),
    );
    let [visitor, vendor, customer, residents @ ..] = &devices[..] else { unreachable!() };
    let run_window = |purpose: &str, run_steps: &dyn Fn()| {
        let start = Instant::now();
        internet.configure(&["link set net0 up"]);
        wait_until("the hall has noticed its connection", || {
            hall.run_json(&["status"])["node"]["ledger_route"] == "direct"
        });
        let notice_time = start.elapsed();
        run_steps();
        internet.configure(&["link set net0 down"]);
        println!("{purpose}: noticed after {notice_time:.1?}, done after {:.1?}", start.elapsed());
        hall.run(&["channel", "sync"]).expect_code(5);
    };

    visitor.run(&["channel", "sync"]).expect_code(5);
    run_ledger_command(&["fund", &visitor.get_address(), "50.00"]);
    run_window("a visitor's channel", &|| {
        wait_until("the announcement has arrived", || {
            south.run_json(&["status"])["node"]["ledger_route"] == "gateway"
        });
        visitor.run_json(&["channel", "open", &south.get_address(), "40.00"]);
        visitor.wait_for_phases(&["open"]);
    });
    visitor.pay_invoice(&south, "7.00").expect_code(0);

    // Between the windows, the agency's money arrives and the vendor's channel fills.
    let total = format!("{}.00", 2 * resident_count);
    run_ledger_command(&["fund", &agency.get_address(), &total]);
    agency.run(&["channel", "open", &north.get_address(), &total]).expect_code(4);
    agency.wait_for_phases(&["queued"]);
    (0..200).for_each(|_| _ = customer.pay_invoice(vendor, "1.00").expect_code(0));
    assert_ne!(customer.pay_invoice(vendor, "1.00").code, Some(0), "the vendor's channel is full");
    let vendor_channel = get_text(&vendor.run_json(&["channel", "list"])[0]["id"]);
    south.run(&["channel", "refill", &vendor_channel, "--to", "300.00"]).expect_code(4);
    run_window("an agency's channel and a refill", &|| {
        agency.wait_for_phases(&["open"]);
        wait_until("the vendor has the refill", || {
            vendor.run_json(&["channel", "list"])[0]["peer_deposit_cents"] == 30_000
        });
    });
    (0..100).for_each(|_| _ = customer.pay_invoice(vendor, "1.00").expect_code(0));
    let (path, mut rows) =
        (network.directory.path().join("aid.csv"), "name,address,amount\n".to_owned());
    for (index, resident) in residents.iter().enumerate() {
        writeln!(rows, "resident {index},{},2.00", resident.get_address()).unwrap();
    }
    std::fs::write(&path, rows).unwrap();
    agency.run_json(&["pay-all", path.to_str().unwrap(), "--batch", "aid"]);

    for device in [visitor, vendor] {
        device.run_json(&["channel", "close", "--all"]);
    }
    run_window("two closes", &|| {
        for (device, expected_cents) in [(visitor, 4300), (vendor, 30_000)] {
            wait_until("the ledger has paid out", || {
                device.get_cents("account_cents") == expected_cents
            });
        }
    });
    assert!(residents.iter().all(|resident| resident.get_cents("channel_funds_cents") == 200));
    assert_eq!(customer.get_cents("channel_funds_cents"), 10_000);
    let audit = run_ledger_command(&["audit"]).parse_json();
    assert_eq!(
        (&audit["in_accounts"], &audit["in_pending_locks"]),
        (&Value::from(4300 + 30_000 + 5700), &Value::from(0))
    );
}
