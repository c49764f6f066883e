//! LDK processes with TCP links, driven through their standard input and output.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, bail};
use meshpay_scenario::NodeId;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::{Mutex, mpsc};

use super::ldk_process::{Notice, Order};
use super::{Args, Network, RELAY, get_pair_nodes};

type Notices = Lines<BufReader<ChildStdout>>;

pub struct LdkNetwork {
    processes: Vec<Child>,
    payers: Vec<Payer>,
    received_cents: Arc<AtomicU64>,
}

struct Payer {
    order_line: String,
    input: Mutex<ChildStdin>,
    /// Whether each finished payment succeeded. All are alike, so any client may take any result.
    results: Mutex<mpsc::UnboundedReceiver<bool>>,
}

fn spawn_node(
    args: &Args,
    directory: &Path,
    node: NodeId,
    relay_port: u16,
) -> anyhow::Result<(Child, Notices)> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("ldk-process").arg(directory.join(node.to_string()));
    command.args([node, args.pair_count, relay_port.into()].map(|number| number.to_string()));
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let notices = BufReader::new(child.stdout.take().context("stdout is not piped")?).lines();
    Ok((child, notices))
}

async fn read_notice(notices: &mut Notices) -> anyhow::Result<Notice> {
    Ok(serde_json::from_str(&notices.next_line().await?.context("an LDK node has exited")?)?)
}

/// Runs until the node exits, which closes `results`.
async fn relay_notices(
    mut notices: Notices,
    results: mpsc::UnboundedSender<bool>,
    received_cents: Arc<AtomicU64>,
) -> anyhow::Result<()> {
    loop {
        match read_notice(&mut notices).await? {
            Notice::Finished { is_saved } => results.send(is_saved)?,
            Notice::Claimed { amount_cents } => {
                received_cents.fetch_add(amount_cents, Ordering::Relaxed);
            }
            Notice::Listening { .. } | Notice::Ready { .. } => {}
        }
    }
}

impl Network for LdkNetwork {
    async fn start_nodes(args: &Args, directory: &Path) -> anyhow::Result<Self> {
        let mut nodes = vec![spawn_node(args, directory, RELAY, 0)?];
        let Notice::Listening { port } = read_notice(&mut nodes[0].1).await? else {
            bail!("expected the relay's port as its first notice");
        };
        for node in 1..=2 * args.pair_count {
            nodes.push(spawn_node(args, directory, node, port)?);
        }
        let received_cents = Arc::<AtomicU64>::default();
        let (mut processes, mut payers, mut short_ids) = (Vec::new(), Vec::new(), Vec::new());
        for (node, (mut child, mut notices)) in (0..).zip(nodes) {
            let Notice::Ready { short_ids: own_ids } = read_notice(&mut notices).await? else {
                bail!("expected node {node} to report its channels");
            };
            short_ids.push(own_ids);
            let (sender, results) = mpsc::unbounded_channel();
            tokio::spawn(relay_notices(notices, sender, Arc::clone(&received_cents)));
            let [payer, payee] = get_pair_nodes(payers.len() as u32);
            if node == payer {
                let ids = [short_ids[payer as usize][&RELAY], short_ids[RELAY as usize][&payee]];
                let order = Order { short_ids: ids, amount_cents: args.amount_cents };
                let input = Mutex::new(child.stdin.take().context("stdin is not piped")?);
                let order_line = serde_json::to_string(&order)? + "\n";
                payers.push(Payer { order_line, input, results: Mutex::new(results) });
            }
            processes.push(child);
        }
        Ok(Self { processes, payers, received_cents })
    }

    fn get_processes(&self) -> &[Child] {
        &self.processes
    }

    async fn send_payment(&self, index: u32) -> anyhow::Result<bool> {
        let payer = &self.payers[index as usize];
        payer.input.lock().await.write_all(payer.order_line.as_bytes()).await?;
        payer.results.lock().await.recv().await.context("an LDK payer has exited")
    }

    async fn fetch_received_cents(&self) -> anyhow::Result<u64> {
        Ok(self.received_cents.load(Ordering::Relaxed))
    }
}
