//! Replicas as processes, set up with the operator's commands, and the faults that they can have.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_ledger::{Audit, Client};
use meshpay_ledger_server::admin::fetch_status;
use meshpay_ledger_server::{ReplicaStatus, Role, Server};
use meshpay_protocol::{Amount, Identity};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::process::{Exit, Process, create_command, wait_until};
use crate::proxy::{Partition, start_proxy};
use crate::workload::call_until_decided;

const MARKER_PREFIX: &str = "ledger.witness-";
const MAX_REPLICA_COUNT: usize = 6;

/// Returns a random loopback address, so that parallel tests can use the same fixed ports.
pub fn draw_loopback_address() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

pub struct Cluster {
    pub processes: Vec<Option<Process>>,
    pub operator: Identity,
    pub runtime: tokio::runtime::Runtime,
    /// The defect switch, for replicas that start from now on.
    pub skips_catch_up: bool,
    ip: Ipv4Addr,
    pub partition: Arc<Mutex<Partition>>,
    /// Dropped last, after the processes.
    pub directory: TempDir,
}

impl Cluster {
    /// Starts a new ledger as one replica.
    pub fn start_single() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let operator = Server::initialize(&directory.path().join("0"), &rand::random()).unwrap();
        Server::initialize(&directory.path().join("operator"), &[0; 32]).unwrap();
        fs::copy(
            directory.path().join("0/ledger.key"),
            directory.path().join("operator/ledger.key"),
        )
        .unwrap();
        let mut cluster = Self {
            processes: (0..MAX_REPLICA_COUNT).map(|_| None).collect(),
            operator,
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()
                .unwrap(),
            skips_catch_up: false,
            ip: draw_loopback_address(),
            partition: Arc::default(),
            directory,
        };
        for index in 0..MAX_REPLICA_COUNT {
            start_proxy(
                cluster.get_peer_address(index),
                cluster.get_address(index),
                index,
                cluster.partition.clone(),
            );
        }
        cluster.spawn(0, cluster.create_serve_command(0));
        cluster
    }

    pub fn start(replica_count: usize) -> Self {
        let mut cluster = Self::start_single();
        cluster.grow(replica_count);
        cluster
    }

    pub fn grow(&mut self, replica_count: usize) {
        (1..replica_count).for_each(|index| self.restart(index));
        self.set_replicas(&Vec::from_iter(0..replica_count));
    }

    /// Repeats the command if an election interrupts it, as the operator would.
    pub fn set_replicas(&self, indexes: &[usize]) {
        let addresses =
            Vec::from_iter(indexes.iter().map(|index| self.get_peer_address(*index).to_string()));
        wait_until("the replicas are set", || {
            let exit = self.run_command(&["set-replicas", &addresses.join(",")]);
            eprint!("{}", exit.stderr);
            exit.code == Some(0)
        });
    }

    /// The address for clients, which no partition affects.
    pub fn get_address(&self, index: usize) -> SocketAddr {
        (self.ip, 7400 + index as u16).into()
    }

    pub fn get_peer_address(&self, index: usize) -> SocketAddr {
        (self.ip, 7500 + index as u16).into()
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    /// A client that tries the replicas from `start_index` on.
    pub fn create_client(&self, start_index: usize) -> Client {
        let indexes =
            (0..MAX_REPLICA_COUNT).map(|offset| (start_index + offset) % MAX_REPLICA_COUNT);
        let addresses = Vec::from_iter(indexes.map(|index| self.get_address(index).to_string()));
        Client::new(addresses.join(",")).with_timeout(Duration::from_secs(6))
    }

    /// Runs an operator's command with the addresses of the running replicas.
    pub fn run_command(&self, arguments: &[&str]) -> Exit {
        let running = (0..MAX_REPLICA_COUNT).filter(|index| self.processes[*index].is_some());
        let addresses = Vec::from_iter(running.map(|index| self.get_address(index).to_string()));
        let mut command =
            create_command(&[&["ledger"], arguments, &["--ledger", &addresses.join(",")]].concat());
        Exit::run(command.arg("--data-dir").arg(self.directory.path().join("operator")))
    }

    pub fn create_serve_command(&self, index: usize) -> Command {
        let mut command =
            create_command(&["ledger", "serve", &format!("--listen={}", self.get_address(index))]);
        command.arg("--data-dir").arg(self.get_directory(index));
        command.envs(self.skips_catch_up.then_some(("MESHPAY_LEDGER_SKIP_CATCH_UP", "1")));
        command
    }

    pub fn spawn(&mut self, index: usize, command: Command) {
        self.kill(index);
        self.processes[index].insert(Process::spawn(command)).wait_for_log("\"key\"");
    }

    /// Kills the replica if it runs, and starts it with `--join`.
    pub fn restart(&mut self, index: usize) {
        self.restart_with(index, &[]);
    }

    pub fn restart_with(&mut self, index: usize, arguments: &[&str]) {
        let mut command = self.create_join_command(index);
        command.args(arguments);
        self.spawn(index, command);
    }

    pub fn create_join_command(&self, index: usize) -> Command {
        let mut command = self.create_serve_command(index);
        command.arg("--join").arg(self.directory.path().join("operator/ledger.key"));
        command
    }

    pub fn kill(&mut self, index: usize) {
        self.processes[index] = None;
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.processes[index].as_ref().expect("the replica runs")
    }

    /// Cuts the replicas at `indexes` off from the others. None heals the network.
    pub fn cut_off(&self, indexes: &[usize]) {
        let ids = indexes.iter().map(|index| self.wait_for_id(*index));
        let partition = Partition {
            indexes: indexes.iter().copied().collect(),
            ids: ids.collect(),
            ..Partition::default()
        };
        *self.partition.lock().unwrap() = partition;
    }

    pub fn wait_for_id(&self, index: usize) -> u64 {
        let mut id = None;
        wait_until("the replica names its id", || {
            id = self.get_status(index).and_then(|status| status.get_id());
            id.is_some()
        });
        id.unwrap()
    }

    /// Cuts only the connections from the first index of each pair to the second.
    pub fn cut_links(&self, pairs: &[(usize, usize)]) {
        let links =
            pairs.iter().map(|(source, target)| (self.wait_for_id(*source), *target)).collect();
        self.partition.lock().unwrap().links = links;
    }

    /// Deposits `cents` into a new account through any replica, and repeats that until it is confirmed.
    pub fn commit_deposit(&self, cents: u64) {
        self.commit_deposit_with(&self.create_client(0), cents);
    }

    pub fn commit_deposit_with(&self, client: &Client, cents: u64) {
        let account = Identity::from_seed(&rand::random()).key();
        let deposit = Deposit { id: DepositId(rand::random()), account, amount: Amount(cents) };
        self.runtime
            .block_on(call_until_decided(|| client.deposit(&self.operator, deposit)))
            .unwrap();
    }

    pub fn fetch_audit(&self) -> Audit {
        let client = self.create_client(0);
        self.runtime.block_on(call_until_decided(|| client.audit(&self.operator))).unwrap()
    }

    /// Waits until `status` exits with 0, and expects a commit without one of the first three replicas. It repeats
    /// that for each of them, from the leader on.
    pub fn check_status_promise(&mut self, restart: impl Fn(&mut Self, usize)) {
        let start_index = self.wait_until_healthy();
        for index in (0..3).map(|offset| (start_index + offset) % 3) {
            self.kill(index);
            self.commit_deposit(1);
            restart(self, index);
            self.wait_until_healthy();
        }
    }

    /// Cuts only the connections that the replica at `index` opens. It still answers the others.
    pub fn cut_outgoing_connections(&self, index: usize) {
        self.cut_off(&[index]);
        self.partition.lock().unwrap().indexes.clear();
    }

    pub fn get_status(&self, index: usize) -> Option<ReplicaStatus> {
        self.processes[index].as_ref()?;
        self.runtime
            .block_on(fetch_status(&self.get_address(index).to_string(), &self.operator))
            .ok()
    }

    pub fn find_leader(&self) -> Option<usize> {
        let statuses =
            (0..MAX_REPLICA_COUNT).filter_map(|index| Some((index, self.get_status(index)?)));
        statuses
            .filter(|(_, it)| it.role == Role::Leader)
            .max_by_key(|(_, it)| it.term)
            .map(|(index, _)| index)
    }

    /// Waits until every member has caught up, and returns the index of the leader.
    #[track_caller]
    pub fn wait_until_healthy(&self) -> usize {
        let mut leader = None;
        wait_until("all replicas serve", || {
            let exit = self.run_command(&["status"]);
            leader = self.find_leader().filter(|_| exit.code == Some(0));
            leader.is_some()
        });
        leader.unwrap()
    }

    /// Returns the files of the running replica as a power cut would leave them.
    pub fn take_disk_image(&self, index: usize) -> TempDir {
        let image = tempfile::tempdir().unwrap();
        self.get_process(index).send_signal(Signal::STOP);
        copy_files(&self.get_directory(index), image.path());
        self.get_process(index).send_signal(Signal::CONT);
        image
    }

    /// Kills the replica, and rolls its disk back undetectably: the copy marker keeps its inode.
    pub fn restore_disk_image(&mut self, index: usize, image: &Path) {
        self.kill(index);
        let directory = self.get_directory(index);
        let [current, old] = [&directory, image].map(|source| {
            let mut names = fs::read_dir(source).unwrap().map(|entry| entry.unwrap().file_name());
            directory
                .join(names.find(|name| name.to_string_lossy().starts_with(MARKER_PREFIX)).unwrap())
        });
        fs::rename(current, old).unwrap();
        copy_files(image, &directory);
    }

    pub fn erase_disk(&mut self, index: usize) {
        self.kill(index);
        fs::remove_dir_all(self.get_directory(index)).unwrap();
    }
}

pub fn copy_files(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}
