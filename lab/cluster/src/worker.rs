//! One machine's part of a run: its node processes, their faults and their clients.
//!
//! After `Start` a worker follows the scenario by its own clock, so a partition between machines
//! stops frames but neither faults nor clients. A worker that is started again on the same
//! directories resumes its run.

mod log;
mod node;
mod payee;
mod payer;
mod preparation;
mod run;
mod run_directory;
mod supervisor;
mod survey;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_emulator::process::{Gateway, get_unix_us};
use meshpay_ledger::provision::derive_node_seed;
use meshpay_protocol::ledger::ChannelList;
use meshpay_runtime::{ApiLimits, Config, EmulatorConfig, LogConfig, LogLevel};
use meshpay_scenario::{NodeId, Scenario};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Notify};
use tokio::task::JoinSet;

use self::log::{Line, Log};
use self::node::Node;
pub(crate) use self::node::remove_path;
pub(crate) use self::preparation::PreparationTimes;
use self::run::Run;
use self::run_directory::{check_run_directory, reset_run_directory};
use crate::child::compute_node_niceness;
use crate::clock::Clock;
use crate::control::{self, Assignment, Request, encode_response};

/// One gateway thread serves at most this many nodes.
const NODES_PER_GATEWAY: usize = 400;
/// How many nodes start at one time.
const START_CONCURRENCY: usize = 16;

/// Where a worker keeps its files.
#[derive(Clone, Debug)]
pub struct Directories {
    /// Holds the nodes' homes: the disks that are under test.
    pub data: PathBuf,
    /// Holds the logs. They are not synced, so a test with real power loss keeps them on storage
    /// that survives it.
    pub logs: PathBuf,
}

impl Directories {
    /// Returns the home directory of `node`.
    pub fn get_home_directory(&self, node: NodeId) -> PathBuf {
        self.data.join("homes").join(node.to_string())
    }

    fn get_snapshot_directory(&self, fault_index: usize) -> PathBuf {
        self.data.join("homes").join(format!("snapshot-{fault_index}"))
    }

    fn get_node_log_directory(&self) -> PathBuf {
        self.logs.join("node-logs")
    }

    /// The directories that each run replaces.
    fn list_run_directories(&self) -> [PathBuf; 2] {
        [self.data.join("homes"), self.get_node_log_directory()]
    }

    fn get_log_path(&self) -> PathBuf {
        self.logs.join("worker.jsonl")
    }
}

/// Creates `directory` and locks it until the file is dropped.
pub(crate) fn lock_directory(directory: &Path) -> Result<File> {
    let name = directory.display();
    fs::create_dir_all(directory).with_context(|| format!("cannot create {name}"))?;
    let file = File::open(directory)?;
    file.try_lock().map_err(|_| anyhow!("{name} is in use by another run"))?;
    Ok(file)
}

/// A worker that has its assignment.
struct Site {
    scenario: Scenario,
    directories: Directories,
    assignment: Assignment,
    log: Log,
    nodes: BTreeMap<NodeId, Arc<Node>>,
    gateways: Vec<Gateway>,
}

async fn resolve_address(address: &str) -> Result<SocketAddr> {
    let context = || format!("cannot resolve {address}");
    let addresses = tokio::net::lookup_host(address).await.with_context(context)?;
    addresses.min_by_key(SocketAddr::is_ipv6).with_context(context)
}

impl Site {
    async fn new(
        scenario: Scenario,
        directories: Directories,
        assignment: Assignment,
        log: Log,
    ) -> Result<Arc<Self>> {
        let worker_count = assignment.worker_addresses.len();
        let build_node = |id: NodeId| {
            let kind = scenario.nodes[id as usize].kind;
            let niceness = compute_node_niceness(kind, scenario.nodes.len() / worker_count);
            (id, Arc::new(Node::new(id, &directories, niceness)))
        };
        let nodes: BTreeMap<_, _> = (0..scenario.nodes.len() as NodeId)
            .filter(|id| control::get_worker_index(*id, worker_count) == assignment.worker_index)
            .map(build_node)
            .collect();
        let emulator_address = resolve_address(&assignment.emulator_address).await?;
        let gateways = (0..nodes.len().div_ceil(NODES_PER_GATEWAY))
            .map(|_| Gateway::start(emulator_address))
            .collect::<Result<_, _>>()
            .context("cannot start a gateway")?;
        Ok(Arc::new(Self { scenario, directories, assignment, log, nodes, gateways }))
    }

    fn get_node(&self, id: NodeId) -> Result<&Arc<Node>> {
        self.nodes.get(&id).with_context(|| format!("node {id} is not in this worker"))
    }

    fn build_config(&self, node: &Node) -> Result<Config> {
        let shared = meshpay_runner::build_node_config(&self.scenario, &[])?;
        let position = node.id as usize / self.assignment.worker_addresses.len();
        let address = self.gateways[position % self.gateways.len()].get_address();
        let Assignment { ledger_addresses, uplink_addresses, .. } = &self.assignment;
        let ledger_addresses = uplink_addresses.get(&node.id).unwrap_or(ledger_addresses);
        Ok(Config {
            kind: self.scenario.nodes[node.id as usize].kind,
            fees: shared.fees,
            max_hop_count: shared.max_hop_count,
            ledger: Some(ledger_addresses.parse().map_err(anyhow::Error::msg)?),
            emulator: Some(EmulatorConfig { address, node_id: node.id }),
            history_log: Some(std::path::absolute(&node.history_path)?),
            log: LogConfig { level: LogLevel::Warn, ..LogConfig::default() },
            // One client holds a connection for each of its open payments.
            api_limits: ApiLimits { max_connection_count: 8192.try_into()?, ..Default::default() },
            ..Config::default()
        })
    }

    /// Creates the home of `node` with `channel_list`, or with none updates its configuration.
    async fn write_home(&self, node: &Node, channel_list: Option<ChannelList>) -> Result<()> {
        let (home, config) = (node.home.clone(), self.build_config(node)?);
        let seed = derive_node_seed(self.assignment.seed, node.id);
        let write = move || match channel_list {
            Some(channel_list) => home.restore(&seed, &config, &channel_list),
            None => home.write_config(&config),
        };
        Ok(tokio::task::spawn_blocking(write).await??)
    }

    /// Calls `action` for each node, [`START_CONCURRENCY`] at a time, up to the first error.
    async fn for_each_node<F: Future<Output = Result<()>>>(
        &self,
        action: impl FnMut(Arc<Node>) -> F,
    ) -> Result<()> {
        let nodes: Vec<_> = self.nodes.values().cloned().collect();
        stream::iter(nodes).map(Ok).try_for_each_concurrent(START_CONCURRENCY, action).await
    }
}

/// Runs the nodes that a coordinator assigns to this machine.
pub struct Worker {
    scenario: Arc<Scenario>,
    directories: Directories,
    site: OnceLock<Arc<Site>>,
    /// The assignment whose nodes have all started.
    prepared: OnceLock<Assignment>,
    run: OnceLock<Arc<Run>>,
    /// The run's tasks. The lock also orders `Prepare`, `Start` and `StopNodes`.
    tasks: Mutex<JoinSet<()>>,
    exit: Notify,
    _lock: File,
}

impl Worker {
    /// Opens `directories`. If they hold a run that was interrupted, restarts its nodes.
    pub async fn open(scenario: Arc<Scenario>, directories: Directories) -> Result<Arc<Self>> {
        crate::child::raise_file_limit();
        let _lock = lock_directory(&directories.data)?;
        fs::create_dir_all(&directories.logs)
            .with_context(|| format!("cannot create {}", directories.logs.display()))?;
        let last_alive_unix_us = run::read_last_alive_unix_us(&directories);
        let log = Log::open(&directories.get_log_path())?;
        let (site, prepared, run, tasks, exit) = Default::default();
        let worker = Self { scenario, directories, site, prepared, run, tasks, exit, _lock };
        let interrupted = {
            let state = log.lock_state();
            state.assignment.clone().zip(state.clock).filter(|_| !state.has_exited)
        };
        if let Some((assignment, clock)) = interrupted {
            let scenario = worker.build_assigned_scenario(&assignment)?;
            let site = Site::new(scenario, worker.directories.clone(), assignment, log).await?;
            let site = worker.site.get_or_init(|| site);
            site.for_each_node(|node| async move { site.write_home(&node, None).await }).await?;
            let run = Run::start(
                site.clone(),
                clock,
                Some(last_alive_unix_us),
                &mut *worker.tasks.lock().await,
            );
            worker.run.get_or_init(|| run);
            worker.prepared.get_or_init(|| site.assignment.clone());
        } else {
            for directory in worker.directories.list_run_directories() {
                check_run_directory(&directory)?;
            }
        }
        Ok(Arc::new(worker))
    }

    /// Answers requests until the coordinator ends the run or `interrupt` completes, and then kills
    /// the nodes.
    pub async fn serve_requests(self: Arc<Self>, listener: TcpListener, interrupt: impl Future) {
        let mut connections = JoinSet::new();
        let mut interrupt = std::pin::pin!(interrupt);
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((stream, _)) => drop(connections.spawn(self.clone().serve_connection(stream))),
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                },
                Some(_) = connections.join_next() => {}
                () = self.exit.notified() => break,
                _ = &mut interrupt => break,
            }
        }
        connections.shutdown().await;
        self.stop_nodes().await;
    }

    async fn serve_connection(self: Arc<Self>, mut stream: TcpStream) {
        let request = control::read_request(&mut stream).await;
        let is_exit = matches!(request, Ok(Request::Exit { .. }));
        let result = async { self.handle_request(request?).await }.await;
        let is_exit = is_exit && result.is_ok();
        let response = result.unwrap_or_else(|error| encode_response(Err::<(), _>(error)));
        // The caller repeats a request whose answer it did not get.
        let _ = stream.write_all(&response).await;
        if is_exit {
            self.exit.notify_one();
        }
    }

    async fn handle_request(&self, request: Request) -> Result<Vec<u8>> {
        let site = self.site.get().context(control::NO_ASSIGNMENT_MESSAGE);
        let run = self.run.get().context("the worker's run has not started");
        Ok(match request {
            Request::GetTime => encode_response(Ok(get_unix_us())),
            Request::Prepare { assignment, channel_lists } => {
                encode_response(self.prepare_nodes(assignment, channel_lists).await)
            }
            Request::Start(clock) => encode_response(self.start_run(site?, clock).await),
            Request::ListAddresses => encode_response(Ok(site?.list_addresses().await)),
            Request::SaveAddresses(addresses) => {
                encode_response(site.map(|site| site.log.append_line(Line::Addresses(addresses))))
            }
            Request::CreateInvoice { index } => encode_response(run?.create_invoice(index).await),
            Request::CrashNode { node, downtime_ms } => {
                encode_response(run?.request_crash(node, Duration::from_millis(downtime_ms)))
            }
            Request::OpenHubChannel { node, target, amount_cents } => {
                encode_response(site?.open_hub_channel(node, target, amount_cents).await)
            }
            Request::GetAddress { node } => encode_response(site?.get_address(node).await),
            Request::GetProgress => encode_response(Ok(run?.get_progress())),
            Request::IsSaturated => {
                let is_lagging = site?.gateways.iter().any(Gateway::is_lagging);
                encode_response(Ok(is_lagging || crate::child::is_machine_saturated()))
            }
            Request::ListLockedPayments => {
                let run = run?.clone();
                encode_response(
                    tokio::task::spawn_blocking(move || run.list_locked_payments()).await?,
                )
            }
            Request::GetActivity => encode_response(Ok(site?.get_activity().await)),
            Request::ListChannels => encode_response(Ok(site?.list_channels().await)),
            Request::StopAutomaticReservations => {
                encode_response(Ok(site?.stop_automatic_reservations().await))
            }
            Request::CloseReservations { nodes } => {
                encode_response(Ok(site?.close_reservations(&nodes).await))
            }
            Request::StartCloses => encode_response(Ok(site?.start_closes().await)),
            Request::SubmitCloses => encode_response(Ok(site?.submit_closes().await)),
            Request::ReadRecords { node } => encode_response(run?.read_records(node)),
            Request::ListOriginatedBytes => encode_response(Ok(site?.list_originated_bytes())),
            Request::StopNodes => {
                self.stop_nodes().await;
                encode_response(Ok(()))
            }
            Request::Exit { run_id } => {
                if let Ok(site) = site {
                    ensure!(site.assignment.run_id == run_id, "the worker belongs to another run");
                    site.log.append_line(Line::Exit);
                }
                self.stop_nodes().await;
                encode_response(Ok(()))
            }
        })
    }

    /// Validates `assignment`, and returns the part of the scenario that its run covers.
    fn build_assigned_scenario(&self, assignment: &Assignment) -> Result<Scenario> {
        ensure!(
            assignment.scenario_digest == control::compute_digest(&self.scenario),
            "the worker's scenario {:?} differs from the run's",
            self.scenario.settings.name
        );
        let (index, count) = (assignment.worker_index, assignment.worker_addresses.len());
        ensure!(index < count, "worker_index is {index}; expected less than {count}");
        let mut scenario = Scenario::clone(&self.scenario);
        meshpay_runner::truncate_scenario(&mut scenario, assignment.duration_us);
        Ok(scenario)
    }

    async fn prepare_nodes(
        &self,
        assignment: Assignment,
        mut channel_lists: BTreeMap<NodeId, ChannelList>,
    ) -> Result<()> {
        let _tasks = self.tasks.lock().await;
        if self.prepared.get() == Some(&assignment) {
            return Ok(());
        }
        ensure!(
            self.site.get().is_none(),
            "the worker belongs to another run; to abandon that, delete {} and restart the worker",
            self.directories.get_log_path().display()
        );
        let scenario = self.build_assigned_scenario(&assignment)?;
        for directory in self.directories.list_run_directories() {
            reset_run_directory(&directory)?;
        }
        let log = Log::create(&self.directories.get_log_path(), assignment.clone())?;
        let site = Site::new(scenario, self.directories.clone(), assignment, log).await?;
        let site = self.site.get_or_init(|| site);
        site.for_each_node(|node| {
            let channel_list = channel_lists.remove(&node.id).unwrap_or_default();
            async move {
                site.write_home(&node, Some(channel_list)).await?;
                node.start_process().await
            }
        })
        .await?;
        self.prepared.get_or_init(|| site.assignment.clone());
        Ok(())
    }

    async fn start_run(&self, site: &Arc<Site>, clock: Clock) -> Result<()> {
        let mut tasks = self.tasks.lock().await;
        self.run.get_or_init(|| {
            site.log.append_line(Line::Start(clock));
            Run::start(site.clone(), clock, None, &mut tasks)
        });
        Ok(())
    }

    async fn stop_nodes(&self) {
        let mut tasks = self.tasks.lock().await;
        tasks.shutdown().await;
        let nodes = || self.site.get().into_iter().flat_map(|site| site.nodes.values());
        nodes().for_each(|node| node.send_signal(rustix::process::Signal::KILL));
        for node in nodes() {
            node.kill_process().await;
        }
    }
}
