//! `meshpay cluster`: runs a scenario as real processes.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use meshpay_cluster::{
    Cluster, Directories, Options, Outcome, PROCESS_DIRECTORY_NAME, PROGRESS_INTERVAL_US,
    Placement, Worker, claim_output_directory,
};
use meshpay_emulator::process::LATE_FRAME_LAG_US;
use meshpay_history::Time;
use meshpay_report::RESULT_NAMES;
use meshpay_scenario::StagedOutput;
use meshpay_scenario::{NodeId, Scenario};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::console::{print_diagnostic, print_line};

/// The shell's convention for a command that SIGINT ended.
const INTERRUPTED_EXIT_CODE: u8 = 130;
/// The time that an interrupted run has to reap its processes.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Run a scenario as real processes: a ledger, a link emulator and one process per node
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Offer the payments in real time, close the channels, and write and check the results
    Run(RunArgs),
    /// Keep a town running for use with the wallet commands, until Ctrl-C
    Up(UpArgs),
    /// Run this machine's part of the nodes for a `cluster run --worker` on another machine
    #[command(alias = "share")]
    Worker(WorkerArgs),
}

#[derive(clap::Args)]
struct RunArgs {
    /// The scenario directory
    scenario: PathBuf,
    /// The directory for the result files
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Decides the keys and which frames are lost [default: the scenario's seed]
    #[arg(long)]
    seed: Option<u64>,
    /// End the storm after this many seconds, dropping later payments and faults
    #[arg(long = "until", value_name = "SECONDS", value_parser = crate::sim::parse_seconds)]
    until_us: Option<u64>,
    /// Keep the processes' homes and logs after a successful run too
    #[arg(long)]
    keep: bool,
    /// Run the nodes in these `cluster worker` processes instead of on this machine
    #[arg(
        long = "worker",
        alias = "share",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        requires = "host"
    )]
    worker_addresses: Vec<String>,
    /// The name or IPv4 address under which the workers reach this machine
    #[arg(long, requires = "worker_addresses")]
    host: Option<String>,
    /// The emulator's UDP port for the workers [default: a free one]
    #[arg(long, value_name = "PORT", requires = "host")]
    emulator_port: Option<u16>,
    /// The ledger's TCP port for the workers [default: a free one]
    #[arg(long, value_name = "PORT", requires = "host")]
    ledger_port: Option<u16>,
}

#[derive(clap::Args)]
struct UpArgs {
    /// The scenario directory
    scenario: PathBuf,
    /// The directory for the nodes' homes; an earlier town in it is replaced
    #[arg(long = "out", value_name = "DIR", default_value = "out/town")]
    output_directory: PathBuf,
    /// Also offer the scenario's payments
    #[arg(long)]
    payments: bool,
}

#[derive(clap::Args)]
struct WorkerArgs {
    /// The scenario directory, with the same content as the coordinator's
    scenario: PathBuf,
    /// The TCP address for the coordinator and the other workers; it has no authentication
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7420")]
    listen: SocketAddr,
    /// The directory for the nodes' homes; a run that was interrupted in it is resumed
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// The directory for the logs, which must survive a power loss [default: the data directory]
    #[arg(long = "log-dir", value_name = "DIR")]
    log_directory: Option<PathBuf>,
}

/// Runs the subcommand.
pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        Command::Run(args) => run_scenario(args),
        Command::Up(args) => keep_town_running(args),
        Command::Worker(args) => run_in_runtime(serve_worker(args)),
    }
}

fn run_in_runtime(future: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Installs the handlers, and returns a future that completes on SIGINT or SIGTERM.
fn listen_for_interrupt() -> Result<impl Future<Output = ()>> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupts.recv() => {}
            _ = terminations.recv() => {}
        }
    })
}

/// Starts a cluster's services and runs `steps`. Every process has ended when this returns, also
/// after an error or an interrupt.
pub fn drive_cluster(
    scenario: Arc<Scenario>,
    options: Options,
    steps: impl AsyncFnOnce(&mut Cluster) -> Result<ExitCode>,
) -> Result<ExitCode> {
    run_in_runtime(async {
        let mut interrupt = std::pin::pin!(listen_for_interrupt()?);
        let interrupted = Ok(ExitCode::from(INTERRUPTED_EXIT_CODE));
        let mut cluster = tokio::select! {
            cluster = Cluster::start_services(scenario, options) => cluster?,
            () = &mut interrupt => return interrupted,
        };
        let result = tokio::select! {
            result = steps(&mut cluster) => result,
            () = &mut interrupt => interrupted,
        };
        cluster.release_workers().await;
        result
    })
}

fn run_scenario(args: RunArgs) -> Result<ExitCode> {
    let scenario = Arc::new(load_scenario(&args.scenario)?);
    let placement = args.host.map_or(Placement::Local, |host| Placement::Remote {
        worker_addresses: args.worker_addresses,
        host,
        emulator_port: args.emulator_port.unwrap_or(0),
        ledger_port: args.ledger_port.unwrap_or(0),
    });
    let staging = stage_over_earlier_results(&args.output_directory)?;
    let run_directory = staging.as_ref().map_or(&*args.output_directory, |(it, _)| it.get_path());
    let options = Options {
        scenario_directory: args.scenario,
        output_directory: run_directory.to_owned(),
        seed: args.seed.unwrap_or(scenario.settings.seed),
        placement,
        has_clients: true,
        until_us: args.until_us,
    };
    let result = drive_cluster(scenario, options, async |cluster| {
        let scenario = cluster.get_scenario();
        start_town(cluster, &scenario).await?;
        cluster.start_storm().await?;
        follow_storm(cluster, &scenario).await?;
        cluster.set_progress_handler(|time, text| {
            print_diagnostic(format!("{:>10}  {text}", format_time(time)));
        });
        cluster.stop_automatic_reservations().await?;
        cluster.start_drain().await?;
        cluster.finish_drain().await?;
        print_diagnostic(format!(
            "{:>10}  closing {} channels",
            format_time(cluster.get_time()),
            scenario.channels.len()
        ));
        cluster.close_channels().await?;
        print_diagnostic(format!("{:>10}  checking the history", format_time(cluster.get_time())));
        let outcome = cluster.write_results().await?;
        print_line(&outcome.report)?;
        print_process_figures(&outcome)
    });
    if let Some((output, _lock)) = staging {
        if output.get_path().join(RESULT_NAMES[0]).exists() {
            output.commit(&[&RESULT_NAMES[..], &[PROCESS_DIRECTORY_NAME]].concat())?;
        } else {
            print_diagnostic(format!(
                "This run has no results; those in {} are of an earlier run. Its logs are in {}.",
                args.output_directory.display(),
                output.keep_files().display()
            ));
        }
    }
    let exit_code = result?;
    if exit_code == ExitCode::SUCCESS && !args.keep {
        let process_directory = args.output_directory.join(PROCESS_DIRECTORY_NAME);
        std::fs::remove_dir_all(&process_directory)
            .with_context(|| format!("cannot remove {}", process_directory.display()))?;
    }
    Ok(exit_code)
}

/// If `directory` holds the results of an earlier run, locks it and returns where this run's files
/// go until they are complete.
fn stage_over_earlier_results(directory: &Path) -> Result<Option<(StagedOutput, File)>> {
    if !directory.join(RESULT_NAMES[0]).exists() {
        return Ok(None);
    }
    let lock = claim_output_directory(directory)?;
    Ok(Some((StagedOutput::create(directory)?, lock)))
}

/// Formats `time` in seconds, with one decimal.
pub fn format_time(time: Time) -> String {
    format!("{:.1} s", time.to_seconds())
}

async fn start_town(cluster: &mut Cluster, scenario: &Scenario) -> Result<()> {
    let (node_count, channel_count) = (scenario.nodes.len(), scenario.channels.len());
    print_diagnostic(format!("Opening {channel_count} channels and starting {node_count} nodes."));
    cluster.start_nodes().await?;
    let duration = format_time(Time::from_us(scenario.settings.duration_us));
    print_diagnostic(format!(
        "{:>10}  all nodes run; the storm lasts from 0 to {duration}",
        format_time(cluster.get_time())
    ));
    Ok(())
}

async fn follow_storm(cluster: &mut Cluster, scenario: &Scenario) -> Result<()> {
    let mut failure_count = 0;
    while cluster.wait_in_storm(cluster.get_time().add_us(PROGRESS_INTERVAL_US)).await? {
        let time = format_time(cluster.get_time());
        let (progress, missing_count) = cluster.get_progress().await;
        let missing = format!("; {missing_count} workers do not answer");
        print_diagnostic(format!(
            "{time:>10}  {} saved, {} failed and {} open of {} payments{}",
            progress.saved_count,
            progress.failed_count,
            progress.open_payments.len(),
            scenario.payments.len(),
            if missing_count > 0 { &missing } else { "" }
        ));
        if let Some(failure) =
            progress.failures.last().filter(|_| progress.failures.len() > failure_count)
        {
            failure_count = progress.failures.len();
            print_diagnostic(format!(
                "{time:>10}  {failure_count} process failures, such as: {failure}"
            ));
        }
    }
    Ok(())
}

/// Prints what the report of a simulation lacks, and returns the run's exit code.
pub fn print_process_figures(outcome: &Outcome) -> Result<ExitCode> {
    let performance = &outcome.performance;
    let [p50_ms, p99_ms, max_ms] =
        [performance.lag_p50_us, performance.lag_p99_us, performance.lag_max_us]
            .map(|lag_us| lag_us as f64 / 1000.0);
    print_line(format!(
        "Emulator: {} frames, at most {} a second; lag p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, max {max_ms:.1} ms",
        performance.frame_count, performance.peak_frames_per_s
    ))?;
    if performance.lag_p99_us >= LATE_FRAME_LAG_US {
        print_diagnostic(format!(
            "warning: the p99 lag is at least {} ms, so the processors or the network delayed the \
             radio; lag_windows in report.json shows when",
            LATE_FRAME_LAG_US / 1000
        ));
    }
    if let Some(failure) = outcome.failures.first() {
        print_diagnostic(format!(
            "error: {} process failures; the first: {failure}",
            outcome.failures.len()
        ));
    }
    Ok(if outcome.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn keep_town_running(args: UpArgs) -> Result<ExitCode> {
    let scenario = Arc::new(load_scenario(&args.scenario)?);
    let options = Options {
        scenario_directory: args.scenario,
        output_directory: args.output_directory,
        seed: scenario.settings.seed,
        placement: Placement::Local,
        has_clients: args.payments,
        until_us: None,
    };
    let home = options.get_directories().get_home_directory(0);
    drive_cluster(scenario.clone(), options, async |cluster| {
        start_town(cluster, &scenario).await?;
        print_line(describe_town(cluster, &scenario, &home))?;
        cluster.start_storm().await?;
        print_line("The storm has started: only the radio works.")?;
        while cluster.wait_in_storm(cluster.get_time().add_us(PROGRESS_INTERVAL_US)).await? {}
        cluster.start_drain().await?;
        cluster.restore_ledger();
        print_line("The storm is over: channel peers are in range, and the ledger is back.")?;
        std::future::pending().await
    })
}

/// Returns what a user needs to know to run wallet commands in the town.
fn describe_town(cluster: &Cluster, scenario: &Scenario, first_home: &Path) -> String {
    let mut text = format!(
        "The town is up; Ctrl-C ends it. The ledger is at {}.\n\
         Nodes 0 to {} have a home each, as in:\n  meshpay balance --home {}\n\
         The storm and the radio contacts start in {}.",
        cluster.format_ledger_addresses(),
        scenario.nodes.len().saturating_sub(1),
        first_home.display(),
        format_time(Time::from_us(Time(0).get_elapsed_us(cluster.get_time())))
    );
    let faults = scenario.build_fault_timeline();
    let down_nodes = (0..scenario.nodes.len() as NodeId).filter(|node| faults.is_down(*node, 0));
    let down_nodes: Vec<_> = down_nodes.map(|node| node.to_string()).collect();
    if !down_nodes.is_empty() {
        text += &format!("\nBy faults.csv, these nodes are down then: {}.", down_nodes.join(", "));
    }
    text
}

async fn serve_worker(args: WorkerArgs) -> Result<ExitCode> {
    let interrupt = listen_for_interrupt()?;
    let scenario = Arc::new(load_scenario(&args.scenario)?);
    let logs = args.log_directory.unwrap_or_else(|| args.data_directory.clone());
    let listener = TcpListener::bind(args.listen).await;
    let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
    let worker = Worker::open(scenario, Directories { data: args.data_directory, logs }).await?;
    print_line(format!("Listening on {}", listener.local_addr()?))?;
    worker.serve_requests(listener, interrupt).await;
    Ok(ExitCode::SUCCESS)
}

fn load_scenario(directory: &std::path::Path) -> anyhow::Result<Scenario> {
    let scenario = Scenario::load(directory)?;
    let nodes = scenario.list_dishonest_nodes();
    anyhow::ensure!(
        nodes.is_empty(),
        "faults.csv makes the nodes {nodes:?} dishonest; only `meshpay sim` runs such faults"
    );
    Ok(scenario)
}
