//! `ledger status`, `set-replicas`, `backup` and `verify-backup`: the commands for the replicas themselves.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use meshpay_ledger::ClientError;
use meshpay_ledger::limits::LEADER_TIMEOUT;
use meshpay_ledger_server::admin::{self, ClusterStatus, Member};
use meshpay_ledger_server::limits::check_replica_count;
use meshpay_ledger_server::{ReplicaId, Role};
use meshpay_protocol::Identity;
use meshpay_runtime::LedgerAddresses;
use serde::Serialize;

use super::OperatorArgs;
use crate::console::print_line;
use crate::wallet::Outcome;

const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct SetReplicasArgs {
    /// All three or five replicas, separated by commas, as they reach each other. A new one runs `ledger serve --join`
    #[arg(value_name = "HOST:PORT,...")]
    replicas: LedgerAddresses,
    #[command(flatten)]
    operator: OperatorArgs,
}

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A new or empty directory; it gets the ledger's private key too
    #[arg(value_name = "OUTPUT_DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    operator: OperatorArgs,
}

#[derive(clap::Args)]
pub struct VerifyBackupArgs {
    /// A directory that `ledger backup` has written
    #[arg(value_name = "BACKUP_DIR")]
    backup_directory: PathBuf,
}

/// One line of `ledger status`.
#[derive(Serialize)]
struct Row<'a> {
    id: Option<ReplicaId>,
    address: &'a str,
    role: &'static str,
    term: Option<u64>,
    applied_index: Option<u64>,
    /// The entries that the leader has applied and this replica has not.
    lag_entries: Option<u64>,
    error: Option<String>,
}

impl<'a> Row<'a> {
    fn new(member: &'a Member, leader_index: Option<u64>) -> Self {
        let status = member.status.as_ref().ok();
        let applied_index = status.map(|it| it.applied_index);
        Self {
            id: member.id,
            address: &member.address,
            role: match status {
                None => "unreachable",
                Some(status) if member.id.is_none() && status.role != Role::Empty => "not_a_member",
                Some(status) => status.role.as_str(),
            },
            term: status.map(|it| it.term),
            applied_index,
            lag_entries: leader_index
                .zip(applied_index)
                .map(|(leader, own)| leader.saturating_sub(own)),
            error: member.status.as_ref().err().map(ToString::to_string),
        }
    }

    fn to_cells(&self) -> [String; 7] {
        let format =
            |number: Option<u64>| number.map_or_else(|| "-".to_owned(), |it| it.to_string());
        [
            format(self.id),
            self.address.to_owned(),
            self.role.to_owned(),
            format(self.term),
            format(self.applied_index),
            format(self.lag_entries),
            self.error.clone().unwrap_or_default(),
        ]
    }
}

pub async fn print_status(args: StatusArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.operator.load_client()?;
    let cluster = ClusterStatus::fetch(client.get_addresses(), &operator).await;
    let leader_index = cluster.find_leader().map(|(_, status)| status.applied_index);
    let faults = match cluster.is_healthy() {
        true => cluster.test_members(&operator).await,
        false => BTreeMap::new(),
    };
    let mut rows =
        Vec::from_iter(cluster.members.iter().map(|member| Row::new(member, leader_index)));
    for row in &mut rows {
        row.error = row.error.take().or_else(|| faults.get(&row.id?).cloned());
    }
    if args.json {
        print_line(serde_json::to_string(&rows)?)?;
    } else {
        let mut table = comfy_table::Table::new();
        table.load_style(comfy_table::presets::NOTHING);
        table.set_header(["id", "address", "role", "term", "applied", "lag", ""]);
        table.add_rows(rows.iter().map(Row::to_cells));
        print_line(table.trim_fmt())?;
    }
    Ok(match leader_index {
        None => ExitCode::from(Outcome::Unreachable as u8),
        Some(_) if cluster.is_healthy() && faults.is_empty() => ExitCode::SUCCESS,
        Some(_) => ExitCode::FAILURE,
    })
}

/// Returns the address of the leader, and waits for a running election.
async fn find_leader(addresses: &[String], operator: &Identity) -> Result<String, ClientError> {
    let start = Instant::now();
    loop {
        let cluster = ClusterStatus::fetch(addresses, operator).await;
        if let Some((leader, _)) = cluster.find_leader() {
            return Ok(leader.address.clone());
        }
        let has_answer = cluster.members.iter().any(|member| member.status.is_ok());
        if !has_answer || start.elapsed() >= LEADER_TIMEOUT {
            let error = cluster.members.into_iter().find_map(|member| member.status.err());
            let cause = error
                .filter(|_| !has_answer)
                .unwrap_or_else(|| std::io::Error::other("no replica leads"));
            return Err(ClientError::Connection { address: addresses.join(","), cause });
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

pub async fn set_replicas(args: SetReplicasArgs) -> anyhow::Result<ExitCode> {
    let replicas = args.replicas.as_slice();
    check_replica_count(replicas.len()).map_err(anyhow::Error::msg)?;
    let (client, operator) = args.operator.load_client()?;
    let addresses = if args.operator.ledger.is_some() { client.get_addresses() } else { replicas };
    if ClusterStatus::fetch(addresses, &operator).await.find_leader().is_none() {
        admin::announce_addresses(replicas, &operator).await;
    }
    let leader = find_leader(addresses, &operator).await?;
    let result = admin::set_replicas(&leader, &operator, replicas).await;
    result.context("the replicas are not set; the command is safe to repeat")?;
    print_line(format!("The replicas are {}.", args.replicas))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn create_backup(args: BackupArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.operator.load_client()?;
    let leader = find_leader(client.get_addresses(), &operator).await?;
    let result =
        admin::create_backup(&leader, &args.operator.data_directory, &args.output_directory).await;
    let record_count = result.context("no backup was written")?;
    print_line(format!("Wrote {record_count} records to {}.", args.output_directory.display()))?;
    Ok(ExitCode::SUCCESS)
}

pub fn verify_backup(args: &VerifyBackupArgs) -> anyhow::Result<ExitCode> {
    let audit = admin::verify_backup(&args.backup_directory).context("the backup is unusable")?;
    print_line(serde_json::to_string(&audit)?)?;
    Ok(ExitCode::SUCCESS)
}
