//! Measures LDK beside meshpay. `docs/performance.md` describes the method.

mod capacity;
mod chart;
mod comparison;
mod ldk;
mod progress;
mod table;
mod throughput;
mod town;

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use clap::{Args, Parser, Subcommand};
use meshpay_scenario::Scenario;
use meshpay_sim::engine::EngineOptions;

use self::comparison::{Run, System};
use self::town::Tuning;

/// The allocator of the `meshpay` binary, so that neither system has a better one.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Run a scenario with one LDK node per device, or compare LDK with meshpay
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Cli {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    simulation: Option<SimulationArgs>,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(Subcommand)]
enum Command {
    /// Simulate a scenario with both systems and print every ratio
    Compare {
        #[command(flatten)]
        simulation: SimulationArgs,
        #[command(flatten)]
        tuning: Tuning,
    },
    /// Find the highest payment rate at which each system keeps 90% of the ceiling on time
    Capacity(capacity::Args),
    /// Time real processes of both systems over loopback, with fsync on
    Throughput(throughput::Args),
    #[command(hide = true)]
    LdkProcess(throughput::ldk_process::Args),
}

#[derive(Args)]
struct SimulationArgs {
    /// The scenario directory
    scenario: PathBuf,
    /// Where the result files go
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Decides keys, frame loss and node randomness [default: the scenario's]
    #[arg(long)]
    seed: Option<u64>,
    /// The threads of each system's simulation, which change no result [default: by town size and core count]
    #[arg(long = "threads", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    thread_count: Option<u16>,
}

impl SimulationArgs {
    fn load_scenario(&self) -> anyhow::Result<(Arc<Scenario>, EngineOptions)> {
        let thread_count = self.thread_count.unwrap_or(0).into();
        rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
        let scenario = Scenario::load(&self.scenario)?;
        let seed = self.seed.unwrap_or(scenario.settings.seed);
        Ok((Arc::new(scenario), EngineOptions { seed, thread_count, ..EngineOptions::default() }))
    }
}

fn main() -> anyhow::Result<()> {
    let cli = Cli::parse();
    match (cli.command, cli.simulation) {
        (Some(Command::Compare { simulation, tuning }), _) => compare_systems(&simulation, tuning),
        (Some(Command::Capacity(args)), _) => capacity::run(&args),
        (Some(Command::Throughput(args)), _) => throughput::run(&args),
        (Some(Command::LdkProcess(args)), _) => throughput::ldk_process::run(args),
        (None, Some(args)) => {
            let (scenario, engine) = args.load_scenario()?;
            let report = town::simulate_ldk(&scenario, engine, cli.tuning, &args.output_directory)?;
            Ok(writeln!(std::io::stdout(), "{report}")?)
        }
        (None, None) => anyhow::bail!("expected a scenario or a command; see --help"),
    }
}

fn compare_systems(args: &SimulationArgs, tuning: Tuning) -> anyhow::Result<()> {
    let (scenario, engine) = args.load_scenario()?;
    let runs = System::run_both(|system| {
        let directory = args.output_directory.join(system.get_name());
        Run::load(system.simulate_scenario(&scenario, engine, tuning, &directory)?, &directory)
    })?;
    comparison::build_time_chart(&scenario, &runs)
        .write_svg(&args.output_directory.join("times.svg"))?;
    table::publish_figures(&comparison::compute_figures(&scenario, &runs), &args.output_directory)?;
    ensure!(
        !runs[0].report.verdict.has_violation(),
        "meshpay broke a promise; see its report.json"
    );
    Ok(())
}
