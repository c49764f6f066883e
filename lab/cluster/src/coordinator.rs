//! Starts a run and follows it through the storm.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use meshpay_emulator::process::{Command, get_unix_us};
use meshpay_history::{Entry, Record, Time};
use meshpay_runner::DrainPairs;
use meshpay_scenario::{NodeId, SECOND_US, Scenario};
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, timeout};

use crate::clock::Clock;
use crate::control::{self, Assignment, Progress, Refusal, Request, call_worker};
use crate::internet::Internet;
use crate::services::{Emulator, Ledger};
use crate::worker::{Directories, PreparationTimes, Worker, lock_directory, remove_path};

const HUB_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The time that `Start` has to reach every process.
const START_DELAY_US: u64 = SECOND_US / 2;
/// How long a worker or the ledger may be unreachable when the run needs its answer.
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);
/// After this long without an answer, a request is sent again.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long to wait for an answer that the run can do without.
const OPTIONAL_CALL_TIMEOUT: Duration = Duration::from_secs(5);
const CLOCK_SAMPLE_COUNT: usize = 8;

/// Where the nodes run.
#[derive(Clone, Debug)]
pub enum Placement {
    /// On this machine, with every socket on the loopback interface.
    Local,
    /// In running workers, which reach this machine's ports under the name `host`.
    Remote { worker_addresses: Vec<String>, host: String, emulator_port: u16, ledger_port: u16 },
}

/// The parameters of a run.
#[derive(Clone, Debug)]
pub struct Options {
    /// The directory that the scenario was loaded from.
    pub scenario_directory: PathBuf,
    /// Receives the result files, and holds the processes' files in `processes`.
    pub output_directory: PathBuf,
    /// Decides the keys and which frames are lost.
    pub seed: u64,
    /// Where the nodes run.
    pub placement: Placement,
    /// Whether clients offer the scenario's payments.
    pub has_clients: bool,
    /// Ends the storm early, dropping later payments and faults.
    pub until_us: Option<u64>,
}

/// The workers of one run.
#[derive(Clone, Default)]
pub(crate) struct Workers {
    pub addresses: Vec<String>,
}

/// Calls the worker at `address` until it answers or [`RETRY_TIMEOUT`] has passed.
async fn call_with_retries<T: DeserializeOwned>(address: &str, request: &Request) -> Result<T> {
    let call = || async {
        let result = timeout(CALL_TIMEOUT, call_worker(address, request)).await;
        result.with_context(|| format!("worker at {address}")).flatten()
    };
    retry_call(call).await
}

/// Sends `request`, a `Prepare`. A call has no timeout, because a worker may have many nodes to start.
async fn prepare_worker(address: &str, request: &Request) -> Result<()> {
    match call_worker(address, request).await {
        Err(error) if !error.is::<Refusal>() => retry_call(|| call_worker(address, request)).await,
        result => result,
    }
}

/// Repeats `call` after an error other than a worker's refusal, until [`RETRY_TIMEOUT`] has passed.
pub(crate) async fn retry_call<T, F: Future<Output = Result<T>>>(
    call: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match call().await {
            Err(error) if !error.is::<Refusal>() && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

impl Workers {
    pub async fn call_all<T: DeserializeOwned>(&self, request: &Request) -> Result<Vec<T>> {
        try_join_all(self.addresses.iter().map(|it| call_with_retries(it, request))).await
    }

    pub async fn call_owner<T: DeserializeOwned>(
        &self,
        node: NodeId,
        request: &Request,
    ) -> Result<T> {
        let address = &self.addresses[control::get_worker_index(node, self.addresses.len())];
        call_with_retries(address, request).await
    }

    /// Returns the answers that arrive soon.
    async fn call_reachable<T: DeserializeOwned>(&self, request: &Request) -> Vec<T> {
        let calls = self
            .addresses
            .iter()
            .map(|it| timeout(OPTIONAL_CALL_TIMEOUT, call_worker(it, request)));
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    /// Gives every client the static address of every remote payee.
    async fn exchange_addresses(&self) -> Result<()> {
        let lists: Vec<BTreeMap<NodeId, String>> = self.call_all(&Request::ListAddresses).await?;
        self.call_all::<()>(&Request::SaveAddresses(lists.into_iter().flatten().collect())).await?;
        Ok(())
    }
}

/// Returns how far the worker's clock is ahead of this machine's, by the shortest round trip.
async fn measure_clock_offset_us(address: &str) -> Result<i64> {
    let mut best = (i64::MAX, 0);
    for _ in 0..CLOCK_SAMPLE_COUNT {
        let sent_us = get_unix_us();
        let worker_us: i64 = call_with_retries(address, &Request::GetTime).await?;
        let received_us = get_unix_us();
        best = best.min((received_us - sent_us, worker_us - sent_us.midpoint(received_us)));
    }
    Ok(best.1)
}

/// The coordinator of one run. Call the steps in the order of their definition, and
/// [`release_workers`](Self::release_workers) after the last or after an error. Dropping the value
/// and its runtime kills every process on this machine.
pub struct Cluster {
    pub(crate) scenario: Arc<Scenario>,
    pub(crate) options: Options,
    pub(crate) workers: Workers,
    pub(crate) ledger: Ledger,
    pub(crate) internet: Internet,
    pub(crate) emulator: Emulator,
    pub(crate) clock: Clock,
    /// The coordinator's own records.
    pub(crate) records: Vec<Record>,
    pub(crate) drain_pairs: DrainPairs,
    /// How long the drain may still wait for saturated machines.
    pub(crate) wait_budget_us: u64,
    /// With the time of its next call.
    pub(crate) progress_handler: Option<(crate::drain::ProgressHandler, Time)>,
    run_id: i64,
    /// Of the whole scenario, before `until_us` is applied.
    scenario_digest: String,
    _lock: File,
}

/// The subdirectory of an output directory that holds the homes and logs.
pub const PROCESS_DIRECTORY_NAME: &str = "processes";

/// Locks `output_directory`, and checks that its process directory, if any, is from a run.
pub fn claim_output_directory(output_directory: &Path) -> Result<File> {
    let lock = lock_directory(output_directory)?;
    let directory = output_directory.join(PROCESS_DIRECTORY_NAME);
    let is_foreign = directory.exists() && !directory.join("ledger.log").exists();
    anyhow::ensure!(!is_foreign, "{} exists and is not from a run", directory.display());
    Ok(lock)
}

impl Options {
    /// Returns where the ledger, the emulator and the local worker keep their files.
    pub fn get_directories(&self) -> Directories {
        let directory = self.output_directory.join(PROCESS_DIRECTORY_NAME);
        Directories { data: directory.clone(), logs: directory }
    }
}

impl Cluster {
    /// Starts the ledger and the emulator, in place of an earlier run in the output directory.
    pub async fn start_services(scenario: Arc<Scenario>, options: Options) -> Result<Self> {
        crate::child::raise_file_limit();
        let mut truncated = Scenario::clone(&scenario);
        meshpay_runner::truncate_scenario(&mut truncated, options.until_us.unwrap_or(u64::MAX));
        let _lock = claim_output_directory(&options.output_directory)?;
        let directory = options.get_directories().data;
        remove_path(fs::remove_dir_all, &directory)?;
        fs::create_dir(&directory)?;
        File::create(directory.join("ledger.log"))?;
        let (ip, emulator_port, ledger_port) = match options.placement {
            Placement::Local => (Ipv4Addr::LOCALHOST, 0, 0),
            Placement::Remote { emulator_port, ledger_port, .. } => {
                (Ipv4Addr::UNSPECIFIED, emulator_port, ledger_port)
            }
        };
        let (emulator, ledger) = tokio::try_join!(
            Emulator::start(
                &options.scenario_directory,
                truncated.settings.duration_us,
                options.seed,
                (ip, emulator_port).into(),
                &directory
            ),
            Ledger::start(&scenario, options.seed, &directory),
        )?;
        let truncated = Arc::new(truncated);
        let internet =
            Internet::start(truncated.clone(), &ledger.addresses, ip.into(), ledger_port).await?;
        let addresses = match &options.placement {
            Placement::Local => vec![start_local_worker(&scenario, &options).await?.to_string()],
            Placement::Remote { worker_addresses, .. } => worker_addresses.clone(),
        };
        let (workers, run_id) = (Workers { addresses }, get_unix_us());
        let clock = Clock { storm_start_unix_us: i64::MAX };
        Ok(Self {
            scenario_digest: control::compute_digest(&scenario),
            scenario: truncated,
            options,
            workers,
            ledger,
            internet,
            emulator,
            clock,
            records: Vec::new(),
            drain_pairs: DrainPairs::default(),
            wait_budget_us: crate::drain::INITIAL_WAIT_BUDGET_US,
            progress_handler: None,
            run_id,
            _lock,
        })
    }

    /// Opens the channels, starts every node, and starts the clock at the pre-storm period.
    pub async fn start_nodes(&mut self) -> Result<()> {
        let addresses = &self.workers.addresses;
        let offsets_us =
            try_join_all(addresses.iter().map(|it| measure_clock_offset_us(it))).await?;
        let mut lists = vec![BTreeMap::new(); addresses.len()];
        for (node, list) in (0..).zip(self.ledger.open_channels(&self.scenario).await?) {
            lists[control::get_worker_index(node, addresses.len())].insert(node, list);
        }
        let assignment = self.build_assignment();
        let build_request = |(worker_index, channel_lists): (usize, _)| {
            let assignment = Assignment { worker_index, ..assignment.clone() };
            Request::Prepare { assignment, channel_lists }
        };
        let requests = Vec::from_iter(lists.into_iter().enumerate().map(build_request));
        loop {
            match self.start_workers(&requests, &offsets_us).await {
                // A worker has restarted between `Prepare` and `Start`.
                Err(error) if error.downcast_ref().is_some_and(Refusal::is_unassigned) => {}
                result => return result,
            }
        }
    }

    /// Sends each worker its `Prepare` of `requests`, the addresses and the clock. It is idempotent.
    async fn start_workers(&mut self, requests: &[Request], offsets_us: &[i64]) -> Result<()> {
        let addresses = &self.workers.addresses;
        let calls = addresses.iter().zip(requests);
        try_join_all(calls.map(|(address, request)| prepare_worker(address, request))).await?;
        self.workers.exchange_addresses().await?;

        if self.clock.storm_start_unix_us == i64::MAX {
            let delay_us = self.scenario.settings.pre_storm_us + START_DELAY_US;
            let storm_start_unix_us = get_unix_us().saturating_add_unsigned(delay_us);
            self.clock = Clock { storm_start_unix_us };
            self.internet.schedule_outage(storm_start_unix_us);
            self.emulator.send_command(&Command::Start { storm_start_unix_us })?;
        }
        let Clock { storm_start_unix_us } = self.clock;
        try_join_all(addresses.iter().zip(offsets_us).map(|(address, offset_us)| async move {
            let clock = Clock { storm_start_unix_us: storm_start_unix_us + offset_us };
            call_with_retries::<()>(address, &Request::Start(clock)).await
        }))
        .await?;
        Ok(())
    }

    fn build_assignment(&self) -> Assignment {
        let host = match &self.options.placement {
            Placement::Local => "127.0.0.1",
            Placement::Remote { host, .. } => host,
        };
        Assignment {
            run_id: self.run_id,
            scenario_digest: self.scenario_digest.clone(),
            duration_us: self.scenario.settings.duration_us,
            seed: self.options.seed,
            worker_index: 0,
            worker_addresses: self.workers.addresses.clone(),
            emulator_address: format!("{host}:{}", self.emulator.address.port()),
            ledger_addresses: self.internet.format_addresses(host, None),
            uplink_addresses: (self.scenario.uplinks.iter_nodes())
                .map(|node| (node, self.internet.format_addresses(host, Some(node))))
                .collect(),
            has_clients: self.options.has_clients,
        }
    }

    /// Waits for time 0. Before the preparations and shortly before time 0, clients save the payees'
    /// addresses again, which by then hold routes; at time 0 the ledger becomes unreachable.
    pub async fn start_storm(&mut self) -> Result<()> {
        let pre_storm_us = self.scenario.settings.pre_storm_us;
        if pre_storm_us > 0 {
            if !self.scenario.past_purchases.is_empty() {
                self.clock.sleep_until(PreparationTimes::compute(&self.scenario).addresses).await;
                self.workers.exchange_addresses().await?;
            }
            self.clock.sleep_until(Time(0).subtract_us(pre_storm_us / 20)).await;
            self.workers.exchange_addresses().await?;
        }
        self.clock.sleep_until(Time(0)).await;
        Ok(())
    }

    /// Waits until `time`, or until the end of the storm if that is earlier. Returns whether the
    /// storm goes on.
    pub async fn wait_in_storm(&mut self, time: Time) -> Result<bool> {
        let end = Time::from_us(self.scenario.settings.duration_us);
        self.clock.sleep_until(time.min(end)).await;
        self.emulator.check_process()?;
        Ok(self.clock.get_time() < end)
    }

    /// Returns the time from the start of the storm.
    pub fn get_time(&self) -> Time {
        self.clock.get_time()
    }

    /// Returns the part of the scenario that the run covers.
    pub fn get_scenario(&self) -> Arc<Scenario> {
        self.scenario.clone()
    }

    /// Returns the addresses of the ledger's replicas on this machine, separated by commas.
    pub fn format_ledger_addresses(&self) -> String {
        self.ledger.client.get_addresses().join(",")
    }

    /// Returns the sum over the workers that answer soon, and how many do not.
    pub async fn get_progress(&self) -> (Progress, usize) {
        let answers: Vec<Progress> = self.workers.call_reachable(&Request::GetProgress).await;
        let missing_count = self.workers.addresses.len() - answers.len();
        (answers.into_iter().sum(), missing_count)
    }

    /// Sends SIGKILL to `node`, outside the scenario's faults, and restarts it after `downtime`.
    pub async fn crash_node(&mut self, node: NodeId, downtime: Duration) -> Result<()> {
        self.emulator.send_command(&Command::PowerOff { node })?;
        let request = Request::CrashNode { node, downtime_ms: downtime.as_millis() as u64 };
        self.workers.call_owner(node, &request).await
    }

    /// Makes `node` reserve `amount_cents` at `hub`, and returns once that is open or the storm is due.
    pub async fn open_hub_channel(
        &mut self,
        node: NodeId,
        hub: NodeId,
        amount_cents: u64,
    ) -> Result<()> {
        // The nodes learn their routes first.
        self.clock.sleep_until(Time(0).subtract_us(self.scenario.settings.pre_storm_us / 2)).await;
        let target = self.workers.call_owner(hub, &Request::GetAddress { node: hub }).await?;
        let request = Request::OpenHubChannel { node, target, amount_cents };
        while self.clock.get_time() < Time(0)
            && !self.workers.call_owner::<bool>(node, &request).await?
        {
            tokio::time::sleep(HUB_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub(crate) fn record_entry(&mut self, entry: Entry) {
        self.records.push(Record { time: self.clock.get_time(), entry });
    }

    /// Makes every reachable worker kill its nodes and end.
    pub async fn release_workers(&self) {
        self.workers.call_reachable::<()>(&Request::Exit { run_id: self.run_id }).await;
    }
}

async fn start_local_worker(scenario: &Arc<Scenario>, options: &Options) -> Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    let worker = Worker::open(scenario.clone(), options.get_directories()).await?;
    tokio::spawn(worker.serve_requests(listener, std::future::pending::<()>()));
    Ok(address)
}
