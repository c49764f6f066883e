//! `meshpay ledger serve-all`: starts every replica as a child process, and restarts one that is killed.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::{select_all, try_join_all};
use meshpay_ledger_server::admin::{self, ClusterStatus};
use meshpay_ledger_server::limits::check_replica_count;
use meshpay_ledger_server::{Role, key_file};
use meshpay_protocol::Identity;
use serde::Deserialize;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};

use super::DEFAULT_ADDRESS;
use crate::console::{print_diagnostic, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RESTART_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct ServeAllArgs {
    /// Directory of the first replica, which may hold a single ledger; the others are in DIR/replica-N
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// TCP address of the first replica; the others take the next ports. For a new cluster, port 0 selects free ports
    #[arg(long, default_value = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    /// Number of replicas: 3 or 5
    #[arg(long = "replicas", value_name = "COUNT", default_value_t = 3)]
    replica_count: usize,
    /// Let the operator advance the clock (for experiments)
    #[arg(long)]
    test_controls: bool,
    /// Follow a system clock that is more than 14 days after the ledger's time. Remove the option afterwards
    #[arg(long)]
    accept_clock_jump: bool,
}

struct ReplicaProcess {
    index: usize,
    address: SocketAddr,
    child: Child,
    /// The child exits when this closes, also if this process is killed.
    _input: Option<ChildStdin>,
}

impl ServeAllArgs {
    /// Starts the replica at `index`, and waits until it listens.
    async fn start_replica(
        &self,
        index: usize,
        address: SocketAddr,
    ) -> anyhow::Result<ReplicaProcess> {
        #[derive(Deserialize)]
        struct Ready {
            address: SocketAddr,
        }
        let mut command = Command::new(std::env::current_exe()?);
        // It names the parent of this process, and not of the child.
        command.env_remove(meshpay_cluster::RUNNER_VARIABLE);
        command.args(["ledger", "serve", "--exit-with-input", &format!("--listen={address}")]);
        command.args(self.test_controls.then_some("--test-controls"));
        command.args(self.accept_clock_jump.then_some("--accept-clock-jump"));
        command.arg("--data-dir").arg(self.get_directory(index));
        if index > 0 {
            command.arg("--join").arg(self.data_directory.join(key_file::FILE_NAME));
        }
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let mut lines = BufReader::new(child.stdout.take().expect("the output is piped")).lines();
        let line = lines.next_line().await?;
        let line = line.with_context(|| {
            format!("the replica in {} did not start", self.get_directory(index).display())
        })?;
        let Ready { address } = serde_json::from_str(&line)?;
        Ok(ReplicaProcess { index, address, _input: child.stdin.take(), child })
    }

    fn get_directory(&self, index: usize) -> PathBuf {
        match index {
            0 => self.data_directory.clone(),
            _ => self.data_directory.join(format!("replica-{}", index + 1)),
        }
    }

    fn get_listen_address(&self, index: usize) -> anyhow::Result<SocketAddr> {
        let port = match self.listen.port() {
            0 => 0,
            port => {
                port.checked_add(index as u16).context("--listen leaves too few ports above it")?
            }
        };
        Ok(SocketAddr::new(self.listen.ip(), port))
    }

    /// Restarts the next replica that a signal ends. Fails if one exits by itself.
    async fn supervise(&self, replicas: &mut [ReplicaProcess]) -> anyhow::Result<()> {
        let (status, index, _) =
            select_all(replicas.iter_mut().map(|it| Box::pin(it.child.wait()))).await;
        let (status, replica) = (status?, &mut replicas[index]);
        ensure!(
            status.code().is_none(),
            "the replica at {} has ended with {status}",
            replica.address
        );
        print_diagnostic(format!(
            "warning: the replica at {} has ended with {status}; restarting it",
            replica.address
        ));
        tokio::time::sleep(RESTART_DELAY).await;
        *replica = self.start_replica(replica.index, replica.address).await?;
        Ok(())
    }
}

pub async fn serve_all(args: ServeAllArgs) -> anyhow::Result<ExitCode> {
    check_replica_count(args.replica_count).map_err(anyhow::Error::msg)?;
    let listen_addresses: Vec<_> =
        (0..args.replica_count).map(|it| args.get_listen_address(it)).collect::<Result<_, _>>()?;
    let mut replicas = vec![args.start_replica(0, listen_addresses[0]).await?];
    let others =
        (1..args.replica_count).map(|index| args.start_replica(index, listen_addresses[index]));
    replicas.extend(try_join_all(others).await?);
    let addresses =
        Vec::from_iter(replicas.iter().map(|it| to_local_address(it.address).to_string()));
    let operator = key_file::load(&args.data_directory)?;
    tokio::select! {
        result = form_cluster(&addresses, &operator, &args.data_directory) => result?,
        (status, index, _) = select_all(replicas.iter_mut().map(|it| Box::pin(it.child.wait()))) => {
            bail!("the replica at {} has ended with {}", addresses[index], status?);
        }
    }
    let bound = Vec::from_iter(replicas.iter().map(|it| it.address));
    print_line(json!({ "address": bound[0], "addresses": bound, "key": operator.key() }))?;
    loop {
        args.supervise(&mut replicas).await?;
    }
}

/// Makes `addresses` the replicas, and waits until all of them vote.
async fn form_cluster(
    addresses: &[String],
    operator: &Identity,
    directory: &Path,
) -> anyhow::Result<()> {
    let members = admin::fetch_status(&addresses[0], operator).await?.members;
    let unserved = Vec::from_iter(members.into_values().filter(|it| !addresses.contains(it)));
    let is_single = unserved.iter().any(String::is_empty);
    ensure!(
        is_single || unserved.is_empty(),
        "the cluster in {} also has replicas at {}; pass the --listen and --replicas that it was created with",
        directory.display(),
        unserved.join(", ")
    );
    loop {
        let cluster = ClusterStatus::fetch(addresses, operator).await;
        let has_role = |role| {
            cluster.members.iter().any(|it| it.status.as_ref().is_ok_and(|it| it.role == role))
        };
        let is_incomplete =
            has_role(Role::Learner) || cluster.members.iter().any(|it| it.id.is_none());
        match cluster.find_leader() {
            Some((leader, _)) if is_incomplete => {
                if let Err(error) = admin::set_replicas(&leader.address, operator, addresses).await
                {
                    // An election interrupts the change, and the next leader repeats it.
                    let status = admin::fetch_status(&leader.address, operator).await?;
                    let term = cluster.find_leader().map(|(_, it)| it.term);
                    ensure!(status.role != Role::Leader || Some(status.term) != term, error);
                }
            }
            _ if !is_incomplete && cluster.is_healthy() => return Ok(()),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// The address at which this machine reaches a socket that is bound to `address`.
fn to_local_address(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        IpAddr::V4(ip) if ip.is_unspecified() => (Ipv4Addr::LOCALHOST, address.port()).into(),
        IpAddr::V6(ip) if ip.is_unspecified() => (Ipv6Addr::LOCALHOST, address.port()).into(),
        _ => address,
    }
}
