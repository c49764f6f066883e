//! `meshpay demo`: a small town as real processes, narrated from its history.

mod narrator;
mod town;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use meshpay_cluster::{Cluster, Options, Placement};
use meshpay_history::{Entry, LockChange, NodeEvent, PaymentStatus, Record, Time};
use meshpay_ledger::provision::derive_identities;
use meshpay_scenario::Scenario;

use self::narrator::Narrator;
use crate::cluster::{drive_cluster, print_process_figures};
use crate::console::print_line;

const POLL_INTERVAL_US: u64 = 20_000;
const RELAY_DOWNTIME: Duration = Duration::from_secs(2);

/// Watch a small town pay over a radio mesh, as real processes; takes about a minute
#[derive(clap::Args)]
pub struct Args {
    /// Keep the scenario, the results and the logs in this directory
    #[arg(long = "out", value_name = "DIR")]
    output_directory: Option<PathBuf>,
}

/// Runs the demo.
pub fn run(args: Args) -> Result<ExitCode> {
    let temporary_directory = tempfile::tempdir()?;
    let output_directory =
        args.output_directory.unwrap_or_else(|| temporary_directory.path().into());
    let scenario = Arc::new(town::build_scenario());
    let scenario_directory = output_directory.join("scenario");
    scenario.write(&scenario_directory)?;
    let (seed, placement) = (scenario.settings.seed, Placement::Local);
    let options = Options {
        scenario_directory,
        output_directory,
        seed,
        placement,
        has_clients: true,
        until_us: None,
    };
    drive_cluster(scenario.clone(), options, async |cluster| narrate_run(cluster, &scenario).await)
}

async fn narrate_run(cluster: &mut Cluster, scenario: &Scenario) -> Result<ExitCode> {
    let identities = derive_identities(scenario.settings.seed, scenario.nodes.len() as u32);
    let mut narrator = Narrator::new(scenario, identities.iter().map(|it| it.address()).collect());
    cluster.start_nodes().await?;
    print_line(format!(
        "Three ledger replicas, a link emulator and {} nodes run, each as its own process.\n\
         Channels: Lucia Reyes - harbour kiosk - market kiosk - Jonas - water vendor.\n\
         The baker has a channel to the market kiosk, and the fisher, who is at sea, to the harbour kiosk.\n",
        identities.len()
    ))?;
    print_line(
        "          Lucia prepares for the storm (`meshpay prepare`) while the internet works",
    )?;
    cluster.open_hub_channel(town::RESIDENT, town::MARKET_KIOSK, town::HUB_CENTS).await?;
    cluster.start_storm().await?;
    narrator.print_new_events(cluster.get_time(), &cluster.read_history().await?)?;
    print_line("   0.0 s  The storm cuts off the internet and the ledger; only the radio is left")?;
    let mut has_crashed = false;
    while cluster.wait_in_storm(cluster.get_time().add_us(POLL_INTERVAL_US)).await? {
        let history = cluster.read_history().await?;
        if !has_crashed && history.iter().any(|record| is_lock_at_relay(scenario, record)) {
            has_crashed = true;
            cluster.crash_node(town::MARKET_KIOSK, RELAY_DOWNTIME).await?;
        }
        narrator.print_new_events(cluster.get_time(), &history)?;
    }
    cluster.stop_automatic_reservations().await?;
    cluster.start_drain().await?;
    cluster.finish_drain().await?;
    cluster.close_channels().await?;
    let history = cluster.read_history().await?;
    narrator.print_new_events(cluster.get_time(), &history)?;
    narrator.print_channels(&history)?;
    let outcome = cluster.write_results().await?;
    print_line(&outcome.report.verdict)?;
    let exit_code = print_process_figures(&outcome)?;
    ensure!(has_crashed, "the second payment never reached the relay");
    check_status(scenario, &history, town::PLAIN_PAYMENT, PaymentStatus::Saved)?;
    check_status(scenario, &history, town::UNREACHABLE_PAYMENT, PaymentStatus::Failed)?;
    check_status(scenario, &history, town::RESERVED_PAYMENT, PaymentStatus::Saved)?;
    check_status(scenario, &history, town::HUB_PAYMENT, PaymentStatus::Saved)?;
    Ok(exit_code)
}

/// Returns whether `record` shows the relay forwarding the payment that the demo disrupts.
fn is_lock_at_relay(scenario: &Scenario, record: &Record) -> bool {
    let payment = &scenario.payments[town::DISRUPTED_PAYMENT as usize];
    let Entry::Node { node: town::MARKET_KIOSK, event } = &record.entry else { return false };
    record.time >= Time::from_us(payment.time_us)
        && matches!(event, NodeEvent::Lock { change: LockChange::Signed, .. })
}

fn check_status(
    scenario: &Scenario,
    history: &[Record],
    expected_index: u32,
    expected: PaymentStatus,
) -> Result<()> {
    let is_expected = |record: &Record| match record.entry {
        Entry::Reply { index, status, .. } => (index, status) == (expected_index, expected),
        _ => false,
    };
    let payee = &scenario.nodes[scenario.payments[expected_index as usize].payee as usize].name;
    ensure!(
        history.iter().any(is_expected),
        "the payment to the {payee} did not end as {expected:?}"
    );
    Ok(())
}
