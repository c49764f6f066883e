//! `meshpay emulator`: the link emulator as its own process.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use anyhow::Context;
use meshpay_emulator::process::{Command, Emulator, get_unix_us};
use meshpay_runner::truncate_scenario;
use meshpay_scenario::Scenario;

use crate::console::print_line;

/// Carry the frames of a scenario's nodes over its contacts, in real time.
///
/// Prints its address, then its measurements when the scenario ends, each as one line of JSON.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario directory.
    scenario: PathBuf,
    /// The UDP address that nodes send to.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7410")]
    listen: SocketAddr,
    /// Decides which frames are lost [default: the scenario's seed].
    #[arg(long)]
    seed: Option<u64>,
    /// The duration of a `cluster run --until`, in microseconds.
    #[arg(long, hide = true)]
    until_us: Option<u64>,
    /// Take start, drain and stop commands from standard input instead of starting at once.
    #[arg(long)]
    controlled: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::load(&args.scenario)?;
    truncate_scenario(&mut scenario, args.until_us.unwrap_or(u64::MAX));
    let emulator =
        Emulator::bind(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
    print_line(serde_json::to_string(&emulator.get_address()?)?)?;
    let (sender, commands) = mpsc::channel();
    let (pre_storm_us, duration_us) =
        (scenario.settings.pre_storm_us, scenario.settings.duration_us);
    let controller = std::thread::spawn(move || {
        if args.controlled {
            forward_commands(&sender)
        } else {
            let storm_start_unix_us = get_unix_us().saturating_add_unsigned(pre_storm_us);
            sender.send(Command::Start { storm_start_unix_us })?;
            std::thread::sleep(Duration::from_micros(pre_storm_us.saturating_add(duration_us)));
            Ok(())
        }
    });
    let seed = args.seed.unwrap_or(scenario.settings.seed);
    let summary = emulator.serve_nodes(&scenario, seed, &commands)?;
    print_line(serde_json::to_string(&summary)?)?;
    controller.join().expect("the controller does not panic")?;
    Ok(ExitCode::SUCCESS)
}

/// Forwards JSON commands from standard input, up to `stop` or the end of the input.
fn forward_commands(sender: &Sender<Command>) -> anyhow::Result<()> {
    for command in serde_json::Deserializer::from_reader(std::io::stdin().lock()).into_iter() {
        match command.context("invalid command on standard input")? {
            Command::Stop => break,
            command => sender.send(command)?,
        }
    }
    Ok(())
}
