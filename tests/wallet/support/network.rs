//! A ledger and a line of nodes, set up with the commands that a user runs.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_ledger_server::key_file;
use meshpay_protocol::FeePolicy;
use meshpay_runtime::{Config, Home};
use serde_json::Value;
use tempfile::TempDir;

use super::process::{Exit, Process, create_command, wait_until};

/// What each end puts into each channel.
pub const DEPOSIT_CENTS: i64 = 10_000;
/// What each relay keeps.
pub const FEE_CENTS: i64 = 2;
pub const PAYMENT_ID: &str = "00112233445566778899aabbccddeeff";

/// Returns a random loopback address, so that parallel tests can use the same fixed ports.
pub fn draw_loopback_address() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

pub fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("expected a string, got {value}")).to_owned()
}

pub struct Node {
    pub home: Home,
    pub process: Option<Process>,
}

impl Node {
    /// Creates a wallet with `init` and `arguments`, without starting its node.
    pub fn initialize(directory: &Path, arguments: &[&str]) -> Self {
        let node = Self { home: Home::new(directory), process: None };
        // By default a node would look for others on this machine's networks.
        let has_address = arguments.iter().any(|argument| argument.starts_with("--udp-listen"));
        let loopback: &[&str] = if has_address { &[] } else { &["--udp-listen=127.0.0.1:0"] };
        node.run(&[&["init"], arguments, loopback].concat()).expect_code(0);
        node
    }

    pub fn edit_config(&self, edit: impl FnOnce(&mut Config)) {
        let mut config = self.home.read_config().unwrap();
        edit(&mut config);
        self.home.write_config(&config).unwrap();
    }

    /// The first address of the `ledger` setting.
    pub fn get_ledger_address(&self) -> std::net::SocketAddr {
        self.home.read_config().unwrap().ledger.unwrap().as_slice()[0].parse().unwrap()
    }

    pub fn start(&mut self) {
        let mut process = Process::spawn(self.create_command(&["node"]));
        wait_until("the node has started", || {
            assert!(process.is_running(), "the node has exited");
            process.get_log().contains("node started")
        });
        self.process = Some(process);
    }

    /// Kills the node, and starts it with a configuration that `edit` has changed.
    pub fn restart_with(&mut self, edit: impl FnOnce(&mut Config)) {
        self.kill();
        self.edit_config(edit);
        self.start();
    }

    /// Ends the node with SIGKILL.
    pub fn kill(&mut self) {
        self.process = None;
    }

    pub fn get_process(&self) -> &Process {
        self.process.as_ref().expect("the node is running")
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("MESHPAY_HOME", self.home.get_directory());
        command
    }

    pub fn run(&self, arguments: &[&str]) -> Exit {
        Exit::run(&mut self.create_command(arguments))
    }

    /// Runs a command with `--json`, and expects success.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        self.run(&[arguments, &["--json"]].concat()).expect_code(0).parse_json()
    }

    pub fn get_address(&self) -> String {
        get_text(&self.run_json(&["address"])["address"])
    }

    /// Returns the id and the text of a new invoice.
    pub fn create_invoice(&self, amount: &str, memo: &str) -> (String, String) {
        let invoice = self.run_json(&["invoice", amount, &format!("--memo={memo}")]);
        (get_text(&invoice["id"]), get_text(&invoice["text"]))
    }

    pub fn get_balance(&self) -> i64 {
        self.run_json(&["balance"])["balance_cents"].as_i64().unwrap()
    }

    #[track_caller]
    pub fn wait_for_payment_status(&self, id: &str, expected_status: &str) {
        wait_until(&format!("payment {id} is {expected_status}"), || {
            let payment = self.run(&["status", id, "--json"]).parse_json();
            assert!(payment["status"] != "failed" || expected_status == "failed", "{payment}");
            payment["status"] == expected_status
        });
    }

    /// Whether the node runs and every channel is resumed, countersigned and free of locks.
    /// An open reservation holds a lock, also one that the wallet opens after a slow purchase.
    pub fn is_idle(&self) -> bool {
        let statistics = &self.run(&["status", "--json"]).parse_json()["node"]["statistics"];
        statistics["busy_channel_count"] == 0 && statistics["link_count"] != 0
    }

    /// Exports the history, checks that it adds up to the balance, and returns its rows.
    #[track_caller]
    pub fn export_history(&self) -> Vec<HashMap<String, String>> {
        let text = self.run(&["history", "--csv"]).expect_code(0).stdout;
        let rows: Vec<HashMap<String, String>> =
            csv::Reader::from_reader(text.as_bytes()).deserialize().map(Result::unwrap).collect();
        let sum: i64 = rows.iter().map(|row| row["change_cents"].parse::<i64>().unwrap()).sum();
        assert_eq!(sum, self.get_balance(), "{text}");
        rows
    }

    /// Returns the `kind` column of [`export_history`](Self::export_history).
    #[track_caller]
    pub fn list_history_kinds(&self) -> Vec<String> {
        self.export_history().iter().map(|row| row["kind"].clone()).collect()
    }
}

/// Prints each node's status, channels and reservations if a panic drops it.
struct ChannelReport<'a>(&'a [Node]);

impl Drop for ChannelReport<'_> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for (index, node) in self.0.iter().enumerate() {
            for command in [&["status"][..], &["channel", "list"], &["reservation", "list"]] {
                let Exit { stdout, stderr, .. } = node.run(&[command, &["--json"]].concat());
                eprintln!("--- {} of node {index}:\n{stdout}{stderr}", command.join(" "));
            }
        }
    }
}

pub struct Network {
    pub nodes: Vec<Node>,
    ledger: Option<Process>,
    pub ledger_address: String,
    /// Dropped last, after the processes.
    pub directory: TempDir,
}

impl Network {
    /// Starts a line of nodes with a channel along each link, and stops the ledger.
    pub fn start_line(node_count: usize) -> Self {
        let channels: Vec<_> = (1..node_count).map(|index| [index - 1, index]).collect();
        Self::start(node_count, &channels)
    }

    /// Starts a line of nodes, opens `channels` and stops the ledger. The inner nodes are kiosks.
    pub fn start(node_count: usize, channels: &[[usize; 2]]) -> Self {
        let (directory, ip) = (tempfile::tempdir().unwrap(), draw_loopback_address());
        let ledger_address = format!("{ip}:7400");
        let mut network = Self { nodes: Vec::new(), ledger: None, ledger_address, directory };
        network.start_ledger();
        for index in 0..node_count {
            network.add_node(ip, index, node_count);
        }
        channels.iter().for_each(|ends| network.open_channel(*ends));
        network.ledger = None;
        network.wait_until_idle();
        network
    }

    /// Funds both ends and opens their channel. The ledger must be running.
    pub fn open_channel(&self, [first, second]: [usize; 2]) {
        let deposit = format!("{DEPOSIT_CENTS}c");
        for ends in [[first, second], [second, first]] {
            let [own, peer] = ends.map(|index| self.nodes[index].get_address());
            self.run_ledger_command(&["fund", &own, &deposit]);
            let arguments = ["channel", "open", &peer, &deposit, "--peer-deposit", &deposit];
            self.nodes[ends[0]].run_json(&arguments);
        }
        self.nodes[first].run_json(&["channel", "sync"]);
    }

    /// Takes over a ledger and the homes `0` to `node_count - 1` in `directory`, and starts none.
    pub fn load(directory: TempDir, ledger_address: String, node_count: usize) -> Self {
        let homes =
            (0..node_count).map(|index| Home::new(directory.path().join(index.to_string())));
        let nodes = homes.map(|home| Node { home, process: None }).collect();
        Self { nodes, ledger: None, ledger_address, directory }
    }

    fn add_node(&mut self, ip: Ipv4Addr, index: usize, node_count: usize) {
        let format_address = |index| format!("{ip}:{}", 7500 + index);
        let mut arguments = vec![
            format!("--ledger={}", self.ledger_address),
            format!("--udp-listen={}", format_address(index)),
            format!("--api-listen={}", format_address(index)),
        ];
        let neighbors = (0..node_count).filter(|other| other.abs_diff(index) == 1);
        arguments.extend(neighbors.map(|other| format!("--neighbor={}", format_address(other))));
        arguments.extend((1..node_count - 1).contains(&index).then(|| "--kiosk".to_owned()));
        let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
        let mut node = Node::initialize(&self.directory.path().join(index.to_string()), &arguments);
        node.edit_config(|it| it.fees = FeePolicy { base_cents: FEE_CENTS as u64, rate_ppm: 0 });
        node.start();
        self.nodes.push(node);
    }

    pub fn create_ledger_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(&[&["ledger"], arguments].concat());
        command.arg("--data-dir").arg(self.directory.path().join("ledger"));
        command
    }

    pub fn start_ledger(&mut self) {
        self.start_ledger_with(|_| {});
    }

    /// Starts or restarts the ledger, with a command that `edit_command` has changed.
    pub fn start_ledger_with(&mut self, edit_command: impl FnOnce(&mut Command)) {
        self.ledger = None;
        let mut command = self.create_ledger_command(&[
            "serve",
            "--test-controls",
            "--listen",
            &self.ledger_address,
        ]);
        edit_command(&mut command);
        self.ledger.insert(Process::spawn(command)).wait_for_log("\"key\"");
    }

    /// Ends the ledger with SIGKILL.
    pub fn kill_ledger(&mut self) {
        self.ledger = None;
    }

    /// Runs the stopped ledger for one sync of the node at `index`.
    pub fn sync_ledger_once(&mut self, index: usize) {
        self.start_ledger();
        self.nodes[index].run_json(&["channel", "sync"]);
        self.kill_ledger();
    }

    pub fn try_ledger_command(&self, arguments: &[&str]) -> Exit {
        Exit::run(self.create_ledger_command(arguments).args(["--ledger", &self.ledger_address]))
    }

    #[track_caller]
    pub fn run_ledger_command(&self, arguments: &[&str]) -> Exit {
        self.try_ledger_command(arguments).expect_code(0)
    }

    pub fn advance_ledger_clock(&self, duration: Duration) {
        let time = self.run_ledger_command(&["audit"]).parse_json()["time"].as_u64().unwrap();
        let operator = key_file::load(&self.directory.path().join("ledger")).unwrap();
        let client = meshpay_ledger::Client::new(&self.ledger_address);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(client.advance_clock(&operator, Timestamp(time) + duration)).unwrap();
    }

    #[track_caller]
    pub fn wait_until_idle(&self) {
        let _report = ChannelReport(&self.nodes);
        wait_until("all nodes are idle", || self.nodes.iter().all(Node::is_idle));
    }

    /// Returns every node's balance once all are idle.
    #[track_caller]
    pub fn get_idle_balances(&self) -> Vec<i64> {
        self.wait_until_idle();
        self.nodes.iter().map(Node::get_balance).collect()
    }

    /// Pays a new invoice, and expects a receipt.
    #[track_caller]
    pub fn pay_invoice(&self, payer: usize, payee: usize, amount: &str) -> Value {
        let (_, invoice) = self.nodes[payee].create_invoice(amount, "");
        self.nodes[payer].run_json(&["pay", &invoice])
    }
}

/// Starts a node without neighbors or a ledger.
pub fn start_single_node(edit_config: impl FnOnce(&mut Config)) -> (Node, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let mut node = Node::initialize(&directory.path().join("wallet"), &[]);
    node.edit_config(edit_config);
    node.start();
    (node, directory)
}

/// Returns the text of the one QR code in a greyscale image.
pub fn decode_qr_code(
    width: usize,
    height: usize,
    get_pixel: impl FnMut(usize, usize) -> u8,
) -> String {
    let mut image = rqrr::PreparedImage::prepare_from_greyscale(width, height, get_pixel);
    let grids = image.detect_grids();
    assert_eq!(grids.len(), 1);
    grids[0].decode().unwrap().1
}

/// Returns the `--total` option for a roster whose cells have no quotes: the sum of its columns of
/// amounts. A malformed amount counts as zero.
pub fn format_total_option(roster: &str) -> String {
    let delimiter = if roster.contains(';') { ';' } else { ',' };
    let mut rows = roster.lines().map(|line| line.split(delimiter));
    let header = Vec::from_iter(rows.next().unwrap().map(str::to_lowercase));
    let cells = rows.flat_map(|cells| header.iter().zip(cells));
    let amounts = cells.filter(|(name, _)| *name == "funds" || name.ends_with("deposit"));
    let total: f64 = amounts.filter_map(|(_, it)| it.replace(',', ".").parse::<f64>().ok()).sum();
    format!("--total={:.2}", total.abs())
}
