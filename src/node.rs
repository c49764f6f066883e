//! `meshpay node`.

pub mod log_queue;

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use meshpay_runtime::{
    Home, HomeError, LogConfig, LogFormat, LogLevel, NodeRuntime, RunError, check_history_log,
};
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;

use self::log_queue::LogQueue;
use crate::console::print_diagnostic;
use crate::wallet::HomeArgs;

/// The exit code for a cause that may pass. After exit code 1, a restart fails in the same way.
const TRANSIENT_FAILURE_CODE: u8 = 5;
const MAX_LOG_LINE_COUNT: usize = 4096;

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
    let home = args.home.locate_home()?;
    if args.check {
        check_history_log(&home, &home.read_config()?)?;
        return Ok(ExitCode::SUCCESS);
    }
    Ok(run_node(home).unwrap_or_else(|error| {
        print_diagnostic(format!("error: {error}"));
        select_exit_code(&error)
    }))
}

/// Returns an error only before the log has started. A later one goes to the log.
fn run_node(home: Home) -> Result<ExitCode, RunError> {
    // The blocking threads start on demand, and exit when the node is idle.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(NodeRuntime::MAX_BLOCKING_TASK_COUNT)
        .enable_all()
        .build()
        .map_err(RunError::Thread)?;
    // The handler outlives its listener, so SIGHUP does not end the process before the node listens.
    let _guard = runtime.enter();
    drop(signal(SignalKind::hangup()).map_err(RunError::Signal)?);
    let config = home.read_config()?;
    let mut log = LogQueue::start(MAX_LOG_LINE_COUNT).map_err(RunError::Thread)?;
    install_logger(config.log, log.clone());
    let result = runtime.block_on(meshpay_daemon::run_node(home, config));
    if let Err(error) = &result {
        log.write_all(format!("error: {error}\n").as_bytes()).ok();
    }
    log.wait_until_written();
    Ok(result.map_or_else(|error| select_exit_code(&error), |()| ExitCode::SUCCESS))
}

fn select_exit_code(error: &RunError) -> ExitCode {
    use io::ErrorKind::{IsADirectory, NotADirectory, NotFound, Other, PermissionDenied};
    let is_permanent = match error {
        RunError::Home(HomeError::Io { cause, .. }) => {
            [IsADirectory, NotADirectory, NotFound, Other, PermissionDenied].contains(&cause.kind())
        }
        RunError::Home(HomeError::InUse(_)) => false,
        RunError::Home(_) | RunError::UnusableStore { .. } => true,
        RunError::Bind { .. } | RunError::Signal(_) | RunError::Timer(_) | RunError::Thread(_) => {
            false
        }
    };
    if is_permanent { ExitCode::FAILURE } else { TRANSIENT_FAILURE_CODE.into() }
}

fn install_logger(config: LogConfig, queue: LogQueue) {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    let builder = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(move || queue.clone())
        .with_target(false)
        // Reporting a failed log write panics if standard error is on the full disk.
        .log_internal_errors(false);
    match config.format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
