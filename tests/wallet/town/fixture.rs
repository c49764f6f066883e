//! A ledger and named wallets, whose roster gives each by its address.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use meshpay_protocol::Identity;
use meshpay_protocol::text::Contact;
use serde_json::Value;

use crate::support::network::{
    Network, Node, draw_loopback_address, format_total_option, get_text,
};
use crate::support::process::{Exit, create_command, wait_until};

pub struct Town {
    pub nodes: BTreeMap<String, Node>,
    /// The UDP address of each node.
    endpoints: BTreeMap<String, String>,
    ip: Ipv4Addr,
    pub network: Network,
}

/// Returns the address of `node` without running it.
pub fn read_address(node: &Node) -> String {
    let key = Identity::from_seed(&node.home.read_seed().unwrap()).key();
    let kind = node.home.read_config().unwrap().kind;
    Contact { key, kind, locator: Vec::new(), hints: Vec::new() }.to_string()
}

impl Town {
    pub fn start_ledger() -> Self {
        let ip = draw_loopback_address();
        let mut network = Network::load(tempfile::tempdir().unwrap(), format!("{ip}:7400"), 0);
        network.start_ledger();
        Self { nodes: BTreeMap::new(), endpoints: BTreeMap::new(), ip, network }
    }

    pub fn get_ledger_address(&self) -> String {
        format!("{}:7400", self.ip)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.network.directory.path().join(name)
    }

    /// Creates a wallet with `init`, as its holder would.
    pub fn create_wallet(&self, directory_name: &str, is_kiosk: bool) -> Node {
        let ledger_option = format!("--ledger={}", self.get_ledger_address());
        let options = Vec::from_iter(
            [ledger_option.as_str()].into_iter().chain(is_kiosk.then_some("--kiosk")),
        );
        Node::initialize(&self.get_path(directory_name), &options)
    }

    /// Starts `node` with links to the nodes named in `neighbors`.
    pub fn start_node(&mut self, name: &str, mut node: Node, neighbors: &[&str]) {
        let endpoint = format!("{}:{}", self.ip, 7500 + self.endpoints.len());
        node.edit_config(|config| {
            config.udp_listen = endpoint.parse().ok();
            config.neighbors =
                neighbors.iter().map(|it| self.endpoints[*it].parse().unwrap()).collect();
        });
        node.start();
        self.endpoints.insert(name.to_owned(), endpoint);
        self.nodes.insert(name.to_owned(), node);
    }

    pub fn add_phone(&mut self, name: &str, neighbors: &[&str]) {
        self.start_node(name, self.create_wallet(&self.nodes.len().to_string(), false), neighbors);
    }

    pub fn add_kiosk(&mut self, name: &str, neighbors: &[&str]) {
        let node = self.create_wallet(&self.nodes.len().to_string(), true);
        node.edit_config(|config| config.accept_roster = true);
        self.start_node(name, node, neighbors);
    }

    /// Runs `ledger setup` on the addresses of all nodes, and on `rows` of name, kind, peer, deposit,
    /// peer_deposit, daily_takings, address and private.
    pub fn run_setup(&self, rows: &str) -> Exit {
        self.run_setup_with_options(rows, &[])
    }

    pub fn run_setup_with_options(&self, rows: &str, options: &[&str]) -> Exit {
        let addresses =
            self.nodes.iter().map(|(name, node)| format!("{name},,,,,,{},\n", read_address(node)));
        let rows =
            rows.lines().map(|row| format!("{row}{}\n", ",".repeat(8 - row.split(',').count())));
        let header =
            "name,kind,peer,deposit,peer_deposit,daily_takings,address,private\n".to_owned();
        let roster = String::from_iter([header].into_iter().chain(addresses).chain(rows));
        let [path, homes] =
            ["town.csv", "homes"].map(|name| self.get_path(name).display().to_string());
        std::fs::write(&path, &roster).unwrap();
        let arguments = ["setup", &path, "--homes", &homes, &format_total_option(&roster)];
        self.network.try_ledger_command(&[&arguments[..], options].concat())
    }

    pub fn run_check(&self, options: &[&str]) -> Exit {
        let mut command =
            create_command(&["town", "check", "--ledger", &self.get_ledger_address()]);
        Exit::run(command.arg("--data-dir").arg(self.get_path("ledger")).args(options))
    }

    /// Returns the name and the problem of each finding of `town check`.
    pub fn list_findings(&self, options: &[&str]) -> Vec<String> {
        let findings = self.run_check(&[options, &["--json"]].concat()).parse_json();
        let format_finding =
            |it: &Value| format!("{} {}", get_text(&it["name"]), get_text(&it["problem"]));
        findings.as_array().unwrap().iter().map(format_finding).collect()
    }

    pub fn get_audit(&self) -> Value {
        self.network.run_ledger_command(&["audit"]).parse_json()
    }

    /// Accepts whatever the roster plans for each of `names`.
    pub fn join_all(&self, names: &[&str]) {
        for name in names {
            let cents = &self.nodes[*name].run_json(&["town", "join", "--dry-run"])["offered_deposit_cents"];
            self.nodes[*name].run_json(&["town", "join", &format!("--deposit={cents}c")]);
        }
    }

    /// Makes every running node sync until `cents` are in channels, and each knows that.
    pub fn sync_until_funded(&self, cents: u64) {
        wait_until("the channels are open", || {
            let is_funded = self.get_audit()["in_channels"] == cents;
            let running = self.nodes.values().filter(|node| node.process.is_some());
            running.for_each(|node| drop(node.run_json(&["channel", "sync"])));
            is_funded
        });
    }
}
