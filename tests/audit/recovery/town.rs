//! A ledger and three nodes in range of each other, driven only through the command line.

use std::fs::{self, File};
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use super::plan::Disk;
use crate::process::{
    Service, build_suspend_library, create_command, read_output, run_command, wait_until,
};

pub const CUSTOMER: usize = 0;
pub const KIOSK: usize = 1;
pub const VENDOR: usize = 2;
pub const NAMES: [&str; 3] = ["customer", "kiosk", "vendor"];
/// What each end puts into each channel.
pub const DEPOSIT_CENTS: i64 = 10_000_000;

/// How a command ended. `json` is null unless it printed a result.
pub struct Reply {
    pub exit_code: i32,
    pub json: Value,
    pub text: String,
}

pub struct Town {
    pub directory: PathBuf,
    pub addresses: Vec<String>,
    pub is_running: [bool; 3],
    /// Processes that exited by themselves.
    pub exits: Vec<String>,
    pub nodes: [Service; 3],
    ledger: Service,
    ledger_address: String,
    clock_offset_s: u64,
    transcript: File,
}

impl Town {
    pub async fn start(directory: &Path, has_direct_channel: bool) -> Self {
        let ip = Ipv4Addr::new(
            127,
            rand::random_range(1..255),
            rand::random(),
            rand::random_range(2..255),
        );
        let get_path = |name: &str| directory.join(name).to_str().unwrap().to_owned();
        let ledger_address = format!("{ip}:7400");
        let arguments = [
            "ledger",
            "serve",
            "--accept-clock-jump",
            "--listen",
            &ledger_address,
            "--data-dir",
            &get_path("ledger"),
        ];
        let library = Some(build_suspend_library(directory));
        let mut town = Self {
            directory: directory.into(),
            addresses: Vec::new(),
            is_running: [false; 3],
            exits: Vec::new(),
            nodes: NAMES.map(|name| {
                Service::new(
                    &["node", "--home", &get_path(name)],
                    directory.join(format!("{name}.log")),
                    None,
                )
            }),
            ledger: Service::spawn(&arguments, directory.join("ledger.log"), library),
            ledger_address,
            clock_offset_s: 0,
            transcript: File::create(directory.join("commands.log")).unwrap(),
        };
        town.wait_for_ledger().await;
        let mut roster = "name;kind;peer;deposit;peer_deposit\nkiosk;kiosk\n".to_owned();
        for pair in ["customer;;kiosk", "vendor;;kiosk", "customer;;vendor"]
            .iter()
            .take(2 + usize::from(has_direct_channel))
        {
            roster += &format!("{pair};{0};{0}\n", DEPOSIT_CENTS / 100);
        }
        fs::write(get_path("roster.csv"), roster).unwrap();
        let total =
            format!("--total={}c", 2 * DEPOSIT_CENTS * if has_direct_channel { 3 } else { 2 });
        town.run_ledger_command(&[
            "setup",
            &get_path("roster.csv"),
            "--homes",
            &get_path(""),
            &total,
        ])
        .unwrap();
        for (node, name) in NAMES.into_iter().enumerate() {
            let [own, first, second] =
                [0, 1, 2].map(|it| format!("'{ip}:{}'", 7500 + (node + it) % 3));
            let kind = if node == KIOSK { "kiosk" } else { "phone" };
            let config = format!(
                "kind = '{kind}'\nledger = '{}'\napi_listen = {own}\nudp_listen = {own}\nneighbors = [{first}, {second}]",
                town.ledger_address
            );
            fs::write(directory.join(name).join("config.toml"), config).unwrap();
            town.start_node(node).await;
        }
        town.wait_until_quiet().await;
        for node in 0..3 {
            town.addresses
                .push(town.run(node, &["address"]).json["address"].as_str().unwrap().into());
        }
        town
    }

    fn run_ledger_command(&self, arguments: &[&str]) -> Result<Vec<u8>, String> {
        let data = self.directory.join("ledger");
        run_command(
            &[
                &["ledger"],
                arguments,
                &["--ledger", &self.ledger_address, "--data-dir", data.to_str().unwrap()],
            ]
            .concat(),
        )
    }

    async fn wait_for_ledger(&self) {
        assert!(wait_until(|| async { self.run_ledger_command(&["audit"]).is_ok() }).await);
    }

    pub fn run(&self, node: usize, arguments: &[&str]) -> Reply {
        let mut command = create_command(arguments);
        command.args(["--json", "--home"]).arg(self.directory.join(NAMES[node]));
        let output = tokio::task::block_in_place(|| command.output()).unwrap();
        let json = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let text: String = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into();
        writeln!(&self.transcript, "{} {arguments:?}: {}", NAMES[node], text.trim_end()).unwrap();
        Reply { exit_code: output.status.code().unwrap(), json, text }
    }

    /// Returns the elements that a command prints, or none if it fails.
    pub fn list_items(&self, node: usize, arguments: &[&str]) -> Vec<Value> {
        serde_json::from_value(self.run(node, arguments).json).unwrap_or_default()
    }

    pub async fn start_node(&mut self, node: usize) {
        if !std::mem::replace(&mut self.is_running[node], true) {
            self.nodes[node].start();
            let town = &*self;
            assert!(wait_until(|| async { town.run(node, &["status"]).exit_code == 0 }).await);
        }
    }

    pub fn stop_node(&mut self, node: usize) {
        self.is_running[node] = false;
        self.exits.extend(self.nodes[node].kill());
    }

    /// Waits until no channel has changed for a second.
    pub async fn wait_until_quiet(&self) {
        let read_versions = || {
            let channels = (0..3).flat_map(|node| self.list_items(node, &["channel", "list"]));
            Vec::from_iter(
                channels.map(|it| ["version", "phase", "is_pending"].map(|key| it[key].clone())),
            )
        };
        wait_until(|| async {
            let earlier = read_versions();
            tokio::time::sleep(Duration::from_secs(1)).await;
            earlier == read_versions()
        })
        .await;
    }

    fn copy_directory(&self, source: &str, target: &str) {
        fs::remove_dir_all(self.directory.join(target)).ok();
        read_output(Command::new("cp").args(["-a", source, target]).current_dir(&self.directory))
            .unwrap();
    }

    pub async fn back_up_home(&self, node: usize) {
        if self.is_running[node] {
            self.nodes[node].stop().await;
        }
        self.copy_directory(NAMES[node], &format!("{}.backup", NAMES[node]));
        self.nodes[node].send_signal(Signal::CONT);
    }

    /// Leaves the node stopped.
    pub fn replace_disk(&mut self, node: usize, disk: Disk) {
        self.stop_node(node);
        let (name, data) = (NAMES[node], format!("{}/data", NAMES[node]));
        match disk {
            Disk::OldStore => self.copy_directory(&format!("{name}.backup/data"), &data),
            Disk::OldHome => self.copy_directory(&format!("{name}.backup"), name),
            Disk::Empty => fs::remove_dir_all(self.directory.join(data)).unwrap(),
        }
    }

    /// Every running node syncs three times, since a sync answers what the previous ones showed.
    pub fn visit_ledger(&self) {
        (0..9).for_each(|index| drop(self.run(index % 3, &["channel", "sync"])));
    }

    /// Moves the wall clocks of the ledger and of every node.
    pub async fn advance_clocks(&mut self, day_count: u64) {
        self.clock_offset_s += day_count * 86_400;
        self.exits.extend(self.ledger.kill());
        self.ledger.start_with_clock_offset(self.clock_offset_s);
        self.wait_for_ledger().await;
        for (name, service) in NAMES.iter().zip(&self.nodes) {
            fs::write(
                self.directory.join(name).join("clock.offset"),
                self.clock_offset_s.to_string(),
            )
            .unwrap();
            service.send_signal(Signal::HUP);
        }
    }
}
