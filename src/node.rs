//! `meshpay node`.

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use meshpay_runtime::{LogConfig, LogFormat, LogLevel, NodeRuntime, check_history_log};
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;

use crate::wallet::HomeArgs;

/// Run this wallet's node until Ctrl-C
///
/// The settings are in config.toml in the home directory.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArgs,
    /// Only check config.toml, as before a reload
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // The blocking threads start on demand, and exit when the node is idle.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(NodeRuntime::MAX_BLOCKING_TASK_COUNT)
        .enable_all()
        .build()?;
    // The handler outlives its listener, so SIGHUP does not end the process before the node listens.
    let _guard = runtime.enter();
    drop(signal(SignalKind::hangup())?);
    let home = args.home.locate_home()?;
    let config = home.read_config()?;
    if args.check {
        check_history_log(&home, &config)?;
        return Ok(ExitCode::SUCCESS);
    }
    install_logger(config.log);
    runtime.block_on(meshpay_daemon::run_node(home, config))?;
    Ok(ExitCode::SUCCESS)
}

fn install_logger(config: LogConfig) {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    let builder = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(io::stderr)
        .with_target(false)
        // Reporting a failed log write panics if standard error is on the full disk.
        .log_internal_errors(false);
    match config.format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
