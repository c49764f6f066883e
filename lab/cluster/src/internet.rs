//! The nodes' connections to the ledger, which the storm cuts except during a node's uplink.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use meshpay_emulator::process::get_unix_us;
use meshpay_scenario::{NodeId, Scenario};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// The wait after a failed `accept`, such as for lack of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// One TCP proxy for each replica and each node with an uplink, and one for each replica that the other
/// nodes share. A proxy closes a connection that it gets while its nodes are cut off.
pub(crate) struct Internet {
    outage: Arc<Outage>,
    /// In the order of the replicas. The key `None` is for the nodes without an uplink.
    ports: BTreeMap<Option<NodeId>, Vec<u16>>,
    _proxies: JoinSet<()>,
}

struct Outage {
    scenario: Arc<Scenario>,
    /// `i64::MAX` while none is scheduled.
    start_unix_us: AtomicI64,
}

impl Outage {
    fn is_connected(&self, node: Option<NodeId>) -> bool {
        let time_us = get_unix_us().saturating_sub(self.start_unix_us.load(Ordering::Relaxed));
        let Ok(time_us) = u64::try_from(time_us) else { return true };
        time_us < self.scenario.settings.duration_us
            && node.is_some_and(|node| self.scenario.uplinks.is_up(node, time_us))
    }
}

impl Internet {
    /// Listens on `ip`, from `first_port` upward with the shared proxies first. Port 0 selects free ports.
    pub async fn start(
        scenario: Arc<Scenario>,
        replica_addresses: &[SocketAddr],
        ip: IpAddr,
        first_port: u16,
    ) -> Result<Self> {
        let outage = Arc::new(Outage { scenario, start_unix_us: AtomicI64::new(i64::MAX) });
        let (mut ports, mut proxies) = (BTreeMap::<_, Vec<_>>::new(), JoinSet::new());
        for node in [None].into_iter().chain(outage.scenario.uplinks.iter_nodes().map(Some)) {
            for &replica_address in replica_addresses {
                let offset = if first_port == 0 { 0 } else { proxies.len() };
                let port = u16::try_from(usize::from(first_port) + offset)
                    .context("the ledger's port leaves too few ports above it")?;
                let listener = (TcpListener::bind((ip, port)).await)
                    .with_context(|| format!("cannot listen on {ip}:{port} for the ledger"))?;
                ports.entry(node).or_default().push(listener.local_addr()?.port());
                proxies.spawn(run_proxy(listener, replica_address, node, outage.clone()));
            }
        }
        Ok(Self { outage, ports, _proxies: proxies })
    }

    /// Returns the replicas' addresses for a `node` with an uplink, or with `None` for any other, if it
    /// reaches this machine as `host`.
    pub fn format_addresses(&self, host: &str, node: Option<NodeId>) -> String {
        Vec::from_iter(self.ports[&node].iter().map(|port| format!("{host}:{port}"))).join(",")
    }

    pub fn schedule_outage(&self, start_unix_us: i64) {
        self.outage.start_unix_us.store(start_unix_us, Ordering::Relaxed);
    }

    pub fn end_outage(&self) {
        self.schedule_outage(i64::MAX);
    }
}

async fn run_proxy(
    listener: TcpListener,
    replica_address: SocketAddr,
    node: Option<NodeId>,
    outage: Arc<Outage>,
) {
    loop {
        match listener.accept().await {
            Ok((mut client, _)) if outage.is_connected(node) => {
                // The node sees each error as a closed connection.
                tokio::spawn(async move {
                    let mut replica = TcpStream::connect(replica_address).await?;
                    copy_bidirectional(&mut client, &mut replica).await
                });
            }
            Ok(_) => {}
            Err(_) => tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await,
        }
    }
}
