//! Nodes find each other, and follow changes of their configuration. Multicast is sent only inside
//! network namespaces that the tests create.

use std::process::Command;
use std::time::{Duration, Instant};

use meshpay_protocol::FeePolicy;
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::support::namespace::Namespace;
use crate::support::network::{Network, Node};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

/// A network namespace with one node in it.
struct Device<'a> {
    /// Dropped before its namespace.
    process: Option<Process>,
    namespace: Namespace,
    node: &'a Node,
}

impl<'a> Device<'a> {
    /// Starts `node` with no listed neighbor, on a device that is on no network.
    fn start(name: &str, node: &'a Node) -> Self {
        let mut device = Self { namespace: Namespace::create(name), node, process: None };
        node.edit_config(|config| {
            (config.udp_listen, config.neighbors) = ("0.0.0.0:0".parse().ok(), Vec::new());
        });
        let process = Process::spawn(device.create_command(&["node"]));
        device.process.insert(process).wait_for_log("node started");
        device
    }

    fn configure(&self, commands: &[&str]) {
        self.namespace.configure(commands);
    }

    fn connect(&self, name: &str, peer: &Self, peer_name: &str) {
        self.namespace.connect(name, &peer.namespace, peer_name);
    }

    /// Joins a network on which no other device answers.
    fn add_empty_network(&self, address: &str) {
        self.connect("lan", self, "switch");
        self.configure(&[&format!("address add {address} dev lan")]);
    }

    fn reload_config(&self) {
        kill_process(self.process.as_ref().unwrap().get_pid(), Signal::HUP).unwrap();
    }

    fn open_hotspot(&self, address: &str) {
        let add_address = format!("address add {address}/24 dev hotspot");
        self.configure(&["link add hotspot type bridge", &add_address, "link set hotspot up"]);
    }

    fn join_hotspot(&self, kiosk: &Self, port: &str, address: &str) {
        self.connect("wlan", kiosk, port);
        kiosk.configure(&[&format!("link set {port} master hotspot")]);
        self.configure(&[&format!("address add {address}/24 dev wlan")]);
    }

    /// Routes as Android does on a hotspot without internet: only what names that interface uses it.
    fn prefer_cellular_network(&self, subnet: &str) {
        self.configure(&[
            "link add cellular type veth peer name tower",
            "link set cellular up",
            "link set tower up",
            "route add default dev cellular",
            &format!("route delete {subnet} dev wlan"),
            &format!("route add {subnet} dev wlan metric 9 table default"),
        ]);
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        self.namespace.create_node_command(self.node, arguments)
    }

    fn run_json(&self, arguments: &[&str]) -> Value {
        Exit::run(self.create_command(arguments).arg("--json")).expect_code(0).parse_json()
    }

    fn get_info(&self) -> Value {
        self.run_json(&["status"])["node"].take()
    }

    fn pay_invoice(&self, payee: &Self) {
        let invoice = payee.run_json(&["invoice", "1.00"]);
        assert_eq!(self.run_json(&["pay", invoice["text"].as_str().unwrap()])["status"], "saved");
    }
}

fn list_link_addresses(info: &Value) -> Vec<&str> {
    info["links"].as_array().unwrap().iter().map(|it| it["address"].as_str().unwrap()).collect()
}

#[test]
#[ignore = "creates network namespaces, which needs root and iproute2"]
fn phone_pays_at_one_hotspot_and_then_at_another() {
    let mut network = Network::start_line(4);
    network.nodes.iter_mut().for_each(Node::kill);
    let [phone, north, south, vendor] = [(0, "phone"), (1, "north"), (2, "south"), (3, "vendor")]
        .map(|(index, name)| Device::start(name, &network.nodes[index]));
    assert_contains(&phone.get_info()["warnings"].to_string(), "on no network");

    // The kiosks share only link-local IPv6, and the phone has only IPv4.
    north.connect("backbone", &south, "backbone");
    let disable_ipv6 = "net.ipv6.conf.default.disable_ipv6=1";
    let sysctl = ["netns", "exec", &phone.namespace.name, "sysctl", "-q", disable_ipv6];
    Exit::run(Command::new("ip").args(sysctl)).expect_code(0);
    north.open_hotspot("192.0.2.1");
    south.open_hotspot("198.51.100.1");
    vendor.join_hotspot(&south, "vendor", "198.51.100.7");
    phone.join_hotspot(&north, "phone", "192.0.2.20");
    phone.prefer_cellular_network("192.0.2.0/24");
    for device in [&phone, &north, &south, &vendor] {
        wait_until("its channels have resumed", || {
            device.get_info()["statistics"]["busy_channel_count"] == 0
        });
    }
    phone.pay_invoice(&vendor);
    assert!(list_link_addresses(&north.get_info()).iter().any(|it| it.starts_with("[fe80:")));

    phone.configure(&["link delete wlan"]);
    phone.join_hotspot(&south, "phone", "198.51.100.30");
    let start = Instant::now();
    phone.pay_invoice(&vendor);
    println!("paid {:.2?} after the move", start.elapsed());
    wait_until("only the new hotspot's links are left", || {
        let info = phone.get_info();
        let addresses = list_link_addresses(&info);
        addresses.len() == 2 && addresses.iter().all(|it| it.starts_with("198.51.100."))
    });
}

#[test]
#[ignore = "creates network namespaces, which needs root and iproute2"]
fn specific_route_wins_over_the_subnet_of_another_interface() {
    let mut network = Network::start_line(3);
    network.nodes.iter_mut().for_each(Node::kill);
    let [phone, kiosk] = [(0, "routed-phone"), (1, "routed-kiosk")]
        .map(|(index, name)| Device::start(name, &network.nodes[index]));
    phone.add_empty_network("10.0.0.1/8");
    phone.connect("vpn", &kiosk, "vpn");
    phone.configure(&["address add 192.0.2.1/24 dev vpn", "route add 10.8.0.0/24 via 192.0.2.2"]);
    kiosk.configure(&["address add 192.0.2.2/24 dev vpn", "address add 10.8.0.2/32 dev lo"]);
    wait_until("discovery has listed the interfaces", || {
        !list_link_addresses(&phone.get_info()).is_empty()
    });
    let info = phone.get_info();
    let port = list_link_addresses(&info)[0].rsplit(':').next().unwrap();
    phone.node.edit_config(|config| {
        config.internet_peers = vec![format!("10.8.0.2:{port}").parse().unwrap()]
    });
    phone.reload_config();
    wait_until("the listed peer has a link too", || {
        list_link_addresses(&phone.get_info()).len() == 2
    });
}

#[test]
#[ignore = "creates network namespaces, which needs root and iproute2"]
fn beacons_to_absent_peers_leave_room_in_the_send_buffer() {
    let mut network = Network::start_line(3);
    network.nodes.iter_mut().for_each(Node::kill);
    let kiosk = Device::start("absent-peers", &network.nodes[1]);
    kiosk.add_empty_network("192.0.2.1/24");
    // The kernel holds each beacon for a minute, so they would fill a buffer of any granted size.
    kiosk.configure(&["ntable change name arp_cache dev lan retrans 20000"]);
    kiosk.node.edit_config(|config| {
        let mut endpoints = (10..).map(|host| format!("192.0.2.{host}:7500").parse().unwrap());
        config.neighbors = endpoints.by_ref().take(64).collect();
        config.internet_peers = endpoints.take(64).collect();
    });
    kiosk.reload_config();
    let pid = kiosk.process.as_ref().unwrap().get_pid().as_raw_nonzero();
    let read_table = |name| std::fs::read_to_string(format!("/proc/{pid}/net/{name}")).unwrap();
    let list_queue_sizes = || {
        let table = read_table("udp6");
        let columns = table.lines().skip(1).map(|row| row.split_whitespace().nth(4).unwrap());
        Vec::from_iter(columns.map(|queues| u32::from_str_radix(&queues[..8], 16).unwrap()))
    };
    wait_until("the send queue has stopped growing", || {
        let sizes = list_queue_sizes();
        std::thread::sleep(Duration::from_secs(3));
        sizes.iter().any(|&size| size > 0) && sizes == list_queue_sizes()
    });
    let counters = read_table("snmp");
    let rows = Vec::from_iter(counters.lines().filter(|row| row.starts_with("Udp:")));
    let mut columns = rows[0].split(' ').zip(rows[1].split(' '));
    assert_eq!(columns.find(|it| it.0 == "SndbufErrors").unwrap().1, "0", "refused datagrams");
}

fn reload_config(node: &Node) {
    let reload_count = || node.get_process().get_log().matches("configuration reloaded").count();
    let previous_count = reload_count();
    kill_process(node.get_process().get_pid(), Signal::HUP).unwrap();
    wait_until("the node has reloaded its configuration", || reload_count() > previous_count);
}

#[test]
fn fees_change_without_a_restart() {
    let network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    let get_fee = || network.nodes[0].run_json(&["pay", &address, "1.00"])["fee_cents"].clone();
    network.nodes[1].edit_config(|config| config.fees = FeePolicy { base_cents: 9, rate_ppm: 0 });
    reload_config(&network.nodes[1]);
    assert_eq!(get_fee(), 9);

    std::fs::write(network.nodes[1].home.get_config_path(), "fees = 3").unwrap();
    kill_process(network.nodes[1].get_process().get_pid(), Signal::HUP).unwrap();
    network.nodes[1].get_process().wait_for_log("kept the previous configuration");
    assert_eq!(get_fee(), 9);
}

#[test]
fn neighbor_is_added_by_host_name_at_one_end_and_removed_again() {
    let directory = tempfile::tempdir().unwrap();
    let port = std::net::UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let mut kiosk = Node::initialize(
        &directory.path().join("kiosk"),
        &["--kiosk", &format!("--udp-listen=127.0.0.1:{port}")],
    );
    let mut phone = Node::initialize(&directory.path().join("phone"), &[]);
    kiosk.start();
    phone.start();
    assert_contains(&phone.run(&["status"]).stdout, "so it finds no other device");

    phone.edit_config(|config| {
        config.neighbors = vec![format!("localhost:{port}").parse().unwrap()]
    });
    reload_config(&phone);
    wait_until("the kiosk lists the link", || {
        kiosk.run(&["status"]).stdout.contains("phone  127.0.0.1:")
    });

    phone.edit_config(|config| config.neighbors.clear());
    reload_config(&phone);
    wait_until("the link has ended", || !kiosk.run(&["status"]).stdout.contains("NEIGHBOR"));
}

#[test]
#[ignore = "slow"]
fn channel_peers_pay_and_learn_routes_over_internet_links() {
    let mut network = Network::start_line(4);
    // A node that still ran with its old configuration would form a radio link.
    network.nodes.iter_mut().for_each(Node::kill);
    for node in &mut network.nodes {
        node.edit_config(|config| config.internet_peers = std::mem::take(&mut config.neighbors));
        node.start();
    }
    network.wait_until_idle();
    let get_info = || network.nodes[0].run_json(&["status"])["node"].take();
    assert_eq!(get_info()["links"][0]["is_internet"], true);
    wait_until("the phone knows both other channels", || {
        get_info()["statistics"]["known_channel_count"] == 2
    });
    network.pay_invoice(0, 1, "1.00");
}
