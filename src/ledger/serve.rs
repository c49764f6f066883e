//! `meshpay ledger serve`: one replica.

use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use meshpay_ledger_server::{ReplicaId, Server, ServerConfig};
use serde_json::json;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use super::DEFAULT_ADDRESS;
use crate::console::{print_diagnostic, print_line};
use crate::node::log_queue::LogQueue;

/// The threads that verify requests and sign responses. More of them outrun the one that executes them.
const MAX_CONNECTION_THREAD_COUNT: usize = 8;
/// Holds the movements of several commands that each open the most channels.
const MAX_LOG_LINE_COUNT: usize = 1 << 17;

#[derive(clap::Args)]
pub struct ServeArgs {
    /// Directory of the key and the database; created with a new key if it has neither
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// TCP address to listen on; port 0 selects a free port
    #[arg(long, default_value = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    /// Run as a member of a cluster, whose ledger.key is KEY_FILE. An empty directory is filled by the other replicas
    #[arg(long, value_name = "KEY_FILE")]
    join: Option<PathBuf>,
    /// Start without waiting for this replica, which must stay switched off for ever; `ledger status` shows its id
    #[arg(long, value_name = "ID")]
    exclude_replica: Vec<ReplicaId>,
    /// TCP address for Prometheus metrics at /metrics
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// Exit when standard input closes, as it does when `ledger serve-all` ends
    #[arg(long, hide = true)]
    exit_with_input: bool,
    /// Let the operator advance the clock (for experiments)
    #[arg(long)]
    test_controls: bool,
    /// Follow a system clock that is more than 14 days after the ledger's time. Remove the option afterwards
    #[arg(long)]
    accept_clock_jump: bool,
    /// The database is old or missing, and no newer copy exists: start a recovery. Remove the option afterwards
    #[arg(long)]
    recover: bool,
}

pub fn create_runtime_builder() -> tokio::runtime::Builder {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(core_count.clamp(2, MAX_CONNECTION_THREAD_COUNT));
    builder
}

pub async fn serve_replica(args: ServeArgs) -> anyhow::Result<ExitCode> {
    if args.exit_with_input {
        std::thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            std::process::exit(0);
        });
    }
    let log = LogQueue::start(MAX_LOG_LINE_COUNT)?;
    install_logger(log.clone());
    let result = run_server(args).await;
    log.wait_until_written();
    result
}

async fn run_server(args: ServeArgs) -> anyhow::Result<ExitCode> {
    let directory = args.data_directory.display().to_string();
    let config = ServerConfig {
        data_directory: args.data_directory,
        listen_address: args.listen,
        has_test_controls: args.test_controls,
        accepts_clock_jump: args.accept_clock_jump,
        has_old_database: args.recover,
        join_key_file: args.join,
        excluded_replicas: args.exclude_replica.into_iter().collect(),
        metrics_address: args.metrics_listen,
    };
    let server = Server::bind(config).await?;
    if server.is_new() {
        print_diagnostic(format!(
            "Created a new, empty ledger in {directory}. No existing wallet uses its key."
        ));
    }
    let mut ready = json!({ "address": server.get_address(), "key": server.get_key() });
    if let Some(address) = server.get_metrics_address() {
        ready["metrics_address"] = json!(address);
    }
    print_line(ready)?;
    server.run().await?;
    Ok(ExitCode::SUCCESS)
}

/// Omits openraft's events, which report each failed call as an error.
fn install_logger(queue: LogQueue) {
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(move || queue.clone())
        .with_ansi(io::stderr().is_terminal())
        .with_target(false);
    let filter = Targets::new().with_target("meshpay", Level::INFO);
    tracing_subscriber::registry().with(layer).with(filter).init();
}
