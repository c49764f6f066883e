//! Times real processes over loopback with fsync on: payers that each pay one payee through one
//! shared relay, as fast as they can.

mod ldk_network;
pub mod ldk_process;
mod meshpay_network;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::value_parser;
use meshpay_scenario::NodeId;
use serde::Serialize;
use tokio::process::Child;
use tokio::task::JoinSet;

use self::ldk_network::LdkNetwork;
use self::meshpay_network::MeshpayNetwork;
use crate::chart::Chart;
use crate::comparison::System;
use crate::ldk::MAX_HTLC_COUNT;
use crate::table::{Better, Figure, publish_figures, write_rows};

const RELAY: NodeId = 0;
/// Each end's balance in every channel. It lasts for 20 million payments of 5 dollars.
const BALANCE_CENTS: u64 = 10_000_000_000;
const WARM_UP_DURATION: Duration = Duration::from_secs(1);
/// The longest wait for nodes to start, or to finish their last payments.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Where the result files go. The nodes' stores are kept there during each run
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// The meshpay binary
    #[arg(long = "meshpay", value_name = "FILE", default_value = "target/release/meshpay")]
    meshpay_path: PathBuf,
    /// The number of payers, and of payees
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=32))]
    pair_count: u32,
    /// Run meshpay's payees as phones. Its payers and its relay are always kiosks
    #[arg(long = "phone-payees")]
    has_phone_payees: bool,
    /// The payments that each payer keeps in flight. LDK skips values above its 114 HTLCs
    #[arg(long, value_delimiter = ',', default_value = "1,8,32,64,110,200", value_parser = value_parser!(u32).range(1..=500))]
    windows: Vec<u32>,
    /// The amount of each payment. Below 36, LDK's HTLCs are dust and need no signatures
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u64).range(1..=10_000))]
    amount_cents: u64,
    /// The length of each run, after a second of warm-up
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..=60))]
    duration_s: u64,
    /// The runs of each system per window. The systems alternate
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    repeat_count: u32,
    /// Run only this system, as for profiling
    #[arg(long)]
    only: Option<System>,
}

/// Returns the payer and the payee of pair `index`.
fn get_pair_nodes(index: u32) -> [NodeId; 2] {
    [2 * index + 1, 2 * index + 2]
}

/// The running nodes of one system. Dropping it kills them.
trait Network: Sized + Send + Sync + 'static {
    /// Starts the nodes with their stores in `directory`, and waits until all channels are usable.
    async fn start_nodes(args: &Args, directory: &Path) -> anyhow::Result<Self>;

    /// Returns the processes by node id.
    fn get_processes(&self) -> &[Child];

    /// Makes one payment of pair `index` to a static address, and returns whether it succeeded.
    fn send_payment(&self, index: u32) -> impl Future<Output = anyhow::Result<bool>> + Send;

    /// Returns what the payees say that they have received in all.
    async fn fetch_received_cents(&self) -> anyhow::Result<u64>;
}

/// One run, and one row of `runs.csv`.
#[derive(Clone, Copy, Serialize)]
struct Measurement {
    system: System,
    window: u32,
    payments_per_s: f64,
    /// User and system time of the payer, the relay and the payee.
    cpu_ms_per_payment: f64,
    relay_cpu_ms_per_payment: f64,
    failed_count: u64,
}

#[derive(Default)]
struct Counters {
    saved_count: AtomicU64,
    failed_count: AtomicU64,
    is_stopping: AtomicBool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    std::fs::create_dir_all(&args.output_directory)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let mut measurements = Vec::new();
    for &window in (0..args.repeat_count).flat_map(|_| &args.windows) {
        let is_selected = |system: &System| {
            args.only.is_none_or(|only| only == *system)
                && (*system == System::Meshpay || window <= MAX_HTLC_COUNT.into())
        };
        for system in System::BOTH.into_iter().filter(is_selected) {
            let result = match system {
                System::Meshpay => {
                    runtime.block_on(measure::<MeshpayNetwork>(args, system, window))
                }
                System::Ldk => runtime.block_on(measure::<LdkNetwork>(args, system, window)),
            };
            let name = format!("{} with window {window}", system.get_name());
            let measurement = result.with_context(|| name.clone())?;
            let Measurement { payments_per_s, cpu_ms_per_payment, failed_count, .. } = measurement;
            eprintln!(
                "{name}: {payments_per_s:.0}/s, {cpu_ms_per_payment:.2} ms, {failed_count} failed"
            );
            measurements.push(measurement);
        }
    }
    write_rows(&measurements, &args.output_directory)?;
    publish_medians(args, &measurements)
}

/// Publishes each system's median run at the window that suits LDK best, or meshpay if it ran alone.
fn publish_medians(args: &Args, measurements: &[Measurement]) -> anyhow::Result<()> {
    let compare_rates =
        |a: &Measurement, b: &Measurement| a.payments_per_s.total_cmp(&b.payments_per_s);
    let medians = System::BOTH.map(|system| {
        let find_median = |&window: &u32| {
            let mut runs = measurements.to_vec();
            runs.retain(|run| (run.system, run.window) == (system, window));
            runs.sort_by(compare_rates);
            runs.get(runs.len() / 2).copied()
        };
        args.windows.iter().filter_map(find_median).collect::<Vec<_>>()
    });
    let to_point = |run: &Measurement| (f64::from(run.window), run.payments_per_s);
    let chart = Chart {
        title: "Payments through one relay",
        x_label: "payments in flight per payer",
        y_label: "payments per second",
        series: medians.each_ref().map(|runs| runs.iter().map(to_point).collect()),
    };
    chart.write_svg(&args.output_directory.join("throughput.svg"))?;
    let fastest = medians.iter().rev().find_map(|runs| runs.iter().copied().max_by(compare_rates));
    let runs = medians.each_ref().map(|runs| {
        runs.iter().find(|run| Some(run.window) == fastest.map(|fastest| fastest.window))
    });
    let build_figure = |name, better, get: fn(&Measurement) -> f64| {
        Figure::new(name, better, runs.map(|run| run.map(get)))
    };
    let figures = [
        build_figure("payments in flight per payer", Better::Higher, |run| run.window.into()),
        build_figure("payments per second", Better::Higher, |run| run.payments_per_s),
        build_figure("CPU per payment (ms)", Better::Lower, |run| run.cpu_ms_per_payment),
        build_figure("the relay's part (ms)", Better::Lower, |run| run.relay_cpu_ms_per_payment),
    ];
    publish_figures(&figures, &args.output_directory)
}

async fn measure<N: Network>(
    args: &Args,
    system: System,
    window: u32,
) -> anyhow::Result<Measurement> {
    let directory = tempfile::tempdir_in(&args.output_directory)?;
    let start = tokio::time::timeout(TIMEOUT, N::start_nodes(args, directory.path()));
    let network = Arc::new(start.await.context("the nodes did not start")??);
    let counters = Arc::new(Counters::default());
    let mut clients = JoinSet::new();
    for index in (0..window).flat_map(|_| 0..args.pair_count) {
        clients.spawn(run_client(Arc::clone(&network), Arc::clone(&counters), index));
    }
    let take_sample = || {
        let cpu_ms = network.get_processes().iter().map(read_cpu_ms);
        let cpu_ms = cpu_ms.collect::<anyhow::Result<Vec<_>>>()?;
        let saved_count = counters.saved_count.load(Ordering::Relaxed) as f64;
        anyhow::Ok((
            Instant::now(),
            saved_count,
            cpu_ms.iter().sum::<f64>(),
            cpu_ms[RELAY as usize],
        ))
    };
    tokio::time::sleep(WARM_UP_DURATION).await;
    let first = take_sample()?;
    tokio::time::sleep(Duration::from_secs(args.duration_s)).await;
    let last = take_sample()?;
    counters.is_stopping.store(true, Ordering::Relaxed);
    let finish = finish_run(&*network, clients, &counters, args.amount_cents);
    let finish = tokio::time::timeout(TIMEOUT, finish).await;
    finish.context(
        "a payment hangs, or the payees did not receive the sum of the saved payments",
    )??;
    let payment_count = last.1 - first.1;
    Ok(Measurement {
        system,
        window,
        payments_per_s: payment_count / (last.0 - first.0).as_secs_f64(),
        cpu_ms_per_payment: (last.2 - first.2) / payment_count,
        relay_cpu_ms_per_payment: (last.3 - first.3) / payment_count,
        failed_count: counters.failed_count.load(Ordering::Relaxed),
    })
}

async fn run_client<N: Network>(
    network: Arc<N>,
    counters: Arc<Counters>,
    index: u32,
) -> anyhow::Result<()> {
    while !counters.is_stopping.load(Ordering::Relaxed) {
        let is_saved = network.send_payment(index).await?;
        let counter = if is_saved { &counters.saved_count } else { &counters.failed_count };
        counter.fetch_add(1, Ordering::Relaxed);
    }
    Ok(())
}

/// Waits until the clients have stopped and the payees have exactly what the payers sent.
async fn finish_run(
    network: &impl Network,
    clients: JoinSet<anyhow::Result<()>>,
    counters: &Counters,
    amount_cents: u64,
) -> anyhow::Result<()> {
    clients.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;
    let expected_cents = counters.saved_count.load(Ordering::Relaxed) * amount_cents;
    while network.fetch_received_cents().await? != expected_cents {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

fn read_cpu_ms(child: &Child) -> anyhow::Result<f64> {
    let pid = child.id().context("a node has exited")?.cast_signed();
    let stat = procfs::process::Process::new(pid)?.stat()?;
    Ok(1000.0 * (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}
