//! The ledger's replicas and the emulator process.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_emulator::process;
use meshpay_history::Entry;
use meshpay_ledger::Client;
use meshpay_ledger::provision::{ChannelPlan, Town, derive_ledger_seed};
use meshpay_ledger_server::Server;
use meshpay_protocol::Identity;
use meshpay_protocol::ledger::{ChannelList, LedgerStatus, Signed, SyncNonce, SyncRequest};
use meshpay_runner::{build_payout_entry, build_town, list_account_deposits};
use meshpay_scenario::{NodeId, Scenario};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::child::{Process, build_command, describe_log};
use crate::coordinator::retry_call;

const SYNC_CONCURRENCY: usize = 16;

/// A child that answers in lines of JSON on its standard output.
struct Service {
    process: Process,
    output: Option<BufReader<ChildStdout>>,
    log_path: PathBuf,
}

impl Service {
    fn spawn(command: &mut Command, log_path: PathBuf) -> Result<Self> {
        let mut process = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
        Ok(Self { output: process.0.stdout.take().map(BufReader::new), process, log_path })
    }

    async fn read_line<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut output = self.output.take().context("an earlier read was cancelled")?;
        let (line, output) = tokio::task::spawn_blocking(move || {
            let mut line = String::new();
            output.read_line(&mut line).map(|_| (line, output))
        })
        .await??;
        self.output = Some(output);
        ensure!(!line.is_empty(), "the process ended; {}", describe_log(&self.log_path));
        Ok(serde_json::from_str(&line)?)
    }

    fn check_process(&mut self) -> Result<()> {
        match self.process.poll_exit() {
            Some(status) => {
                bail!("the process ended with {status}; {}", describe_log(&self.log_path))
            }
            None => Ok(()),
        }
    }
}

pub(crate) struct Emulator {
    service: Service,
    pub address: SocketAddr,
}

impl Emulator {
    pub async fn start(
        scenario_directory: &Path,
        duration_us: u64,
        seed: u64,
        listen_address: SocketAddr,
        work_directory: &Path,
    ) -> Result<Self> {
        let log_path = work_directory.join("emulator.log");
        let mut command = build_command("emulator", &log_path)?;
        command.args([
            "--controlled",
            &format!("--listen={listen_address}"),
            &format!("--seed={seed}"),
            &format!("--until-us={duration_us}"),
        ]);
        let mut service = Service::spawn(command.arg("--").arg(scenario_directory), log_path)?;
        Ok(Self { address: service.read_line().await.context("emulator")?, service })
    }

    pub fn send_command(&mut self, command: &process::Command) -> Result<()> {
        self.check_process()?;
        let input = self.service.process.0.stdin.as_mut().context("the emulator has no input")?;
        Ok(input.write_all(format!("{}\n", serde_json::to_string(command)?).as_bytes())?)
    }

    pub fn check_process(&mut self) -> Result<()> {
        self.service.check_process().context("emulator")
    }

    pub async fn stop_process(&mut self) -> Result<process::Summary> {
        self.send_command(&process::Command::Stop)?;
        self.service.read_line().await.context("emulator")
    }
}

pub(crate) struct Ledger {
    service: Service,
    pub addresses: Vec<SocketAddr>,
    pub town: Town,
    pub client: Client,
    operator: Identity,
}

impl Drop for Ledger {
    fn drop(&mut self) {
        // The replicas are the children of the service, and would notice its end only later.
        self.service.process.kill_group();
    }
}

impl Ledger {
    pub async fn start(scenario: &Scenario, seed: u64, work_directory: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Ready {
            addresses: Vec<SocketAddr>,
        }
        let (directory, log_path) =
            (work_directory.join("ledger"), work_directory.join("ledger.log"));
        let operator = Server::initialize(&directory, &derive_ledger_seed(seed))?;
        let mut command = build_command("ledger", &log_path)?;
        command.args(["serve-all", "--test-controls", "--listen=127.0.0.1:0"]);
        let mut service = Service::spawn(command.arg("--data-dir").arg(directory), log_path)?;
        let Ready { addresses } = service.read_line().await.context("ledger")?;
        let client =
            Client::new(Vec::from_iter(addresses.iter().map(ToString::to_string)).join(","));
        Ok(Self { service, addresses, town: build_town(scenario, seed), client, operator })
    }

    /// Funds the accounts of `scenario`, opens its channels, and returns each node's channel list.
    pub async fn open_channels(&self, scenario: &Scenario) -> Result<Vec<ChannelList>> {
        let deposits = stream::iter(list_account_deposits(scenario, &self.town))
            .map(|deposit| self.client.deposit(&self.operator, deposit));
        let balances = deposits.buffer_unordered(SYNC_CONCURRENCY).try_collect::<Vec<_>>();
        balances.await.context("cannot fund the scenario's accounts")?;
        let lists = self.town.provision_remotely(&self.client, &self.operator).await;
        lists.context("cannot open the scenario's channels")
    }

    /// Returns a record of what the ledger paid for each closed channel. It outlasts the elections of a
    /// busy machine's replicas.
    pub async fn list_payouts(&self) -> Result<Vec<Entry>> {
        let mut plans = self.town.channels.clone();
        plans.sort_by_key(|plan| plan.nodes[0]);
        let groups = plans.chunk_by(|left, right| left.nodes[0] == right.nodes[0]);
        let reads = stream::iter(groups).map(|plans| retry_call(|| self.read_payouts(plans)));
        reads.buffered(SYNC_CONCURRENCY).try_concat().await
    }

    /// Syncs the account of the first node of `plans`, which they share.
    async fn read_payouts(&self, plans: &[ChannelPlan]) -> Result<Vec<Entry>> {
        let identity = &self.town.nodes[plans[0].nodes[0]].0;
        let sync_request = SyncRequest::new(SyncNonce([0; 16]), Vec::new());
        let channels =
            self.client.sync(identity, Signed::sign(identity, sync_request)).await?.body.channels;
        let find_payout = |plan: &ChannelPlan| {
            let opening = self.town.build_opening(plan);
            let channel = channels.iter().find(|it| it.certificate.body.opening == opening)?;
            let LedgerStatus::Closed(outcome) = &channel.status else { return None };
            let side = opening.find_side(&identity.key())?;
            Some(build_payout_entry(plan.nodes.map(|index| index as NodeId), side, outcome))
        };
        Ok(plans.iter().filter_map(find_payout).collect())
    }
}
