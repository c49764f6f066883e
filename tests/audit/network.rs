//! The network: a ledger, a ring of kiosks, and phones.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use meshpay_daemon::Client;
use meshpay_runtime::Home;
use meshpay_runtime::model::OpenChannelRequest;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;

use crate::links::{Port, forward_datagrams};
use crate::process::{
    Service, TIMEOUT, build_suspend_library, create_command, read_output, run_command, wait_until,
};
use crate::record::{Record, Time};

pub const KIOSK_COUNT: usize = 4;
pub const NODE_COUNT: usize = 10;
/// The ring comes first. Phones 8 and 9 have two channels.
#[rustfmt::skip]
pub const CHANNELS: [[usize; 2]; 12] = [
    [0, 1], [1, 2], [2, 3], [3, 0], [4, 0], [5, 1], [6, 2], [7, 3], [8, 0], [8, 2], [9, 1], [9, 3],
];
/// Links without a channel, so that messages and locks can take different paths.
const EXTRA_LINKS: [[usize; 2]; 3] = [[4, 5], [6, 7], [5, 6]];
/// What each end puts into each channel: about ten average payments.
pub const DEPOSIT_CENTS: u64 = 5_000;
pub const FEE_RATE_PPM: u64 = 2_000;

pub fn get_base_fee_cents(node: usize) -> u64 {
    1 + node as u64 % 3
}

pub fn list_peers(node: usize) -> Vec<usize> {
    let channels = CHANNELS.iter().filter(|ends| ends.contains(&node));
    channels.map(|ends| ends[0] + ends[1] - node).collect()
}

pub struct Node {
    pub home: Home,
    pub client: Client,
    /// The static address.
    pub address: String,
    pub service: Service,
    pub is_partitioned: Arc<AtomicBool>,
}

impl Node {
    async fn start(
        index: usize,
        directory: &Path,
        ports: &[Port],
        ledger: SocketAddr,
        suspend_library: &Path,
    ) -> Self {
        let home = Home::new(directory.join(index.to_string()));
        let home_text = home.get_directory().to_str().unwrap();
        let mut command = create_command(&["init", "--home", home_text]);
        command.args((index < KIOSK_COUNT).then_some("--kiosk"));
        command.arg(format!("--ledger={ledger}")).arg(format!("--api-listen={}:0", ledger.ip()));
        command.arg(format!("--udp-listen={}", ports[0].node_address));
        for port in ports {
            command.arg(format!("--neighbor={}", port.proxy.local_addr().unwrap()));
        }
        read_output(&mut command).unwrap();
        let mut config = home.read_config().unwrap();
        (config.fees.base_cents, config.fees.rate_ppm) = (get_base_fee_cents(index), FEE_RATE_PPM);
        // `check_totals` requires constant deposits, and a view from a gateway would start a refill.
        config.refills.get_or_insert_default().max_daily_percent = 0;
        home.write_config(&config).unwrap();
        let log_path = directory.join(format!("{index}.log"));
        let service =
            Service::spawn(&["node", "--home", home_text], log_path, Some(suspend_library.into()));
        let client = Client::from_home(&home).with_timeout(TIMEOUT);
        let is_started = wait_until(|| async { client.get_info().await.is_ok() }).await;
        assert!(is_started, "node {index} did not start");
        let address = client.get_info().await.unwrap().address;
        Self { home, client, address, service, is_partitioned: ports[0].is_partitioned.clone() }
    }

    pub async fn is_running(&self) -> bool {
        self.client.get_info().await.is_ok()
    }

    pub fn get_home_text(&self) -> &str {
        self.home.get_directory().to_str().unwrap()
    }

    /// Returns a path beside the home directory, which survives its removal.
    pub fn get_backup_path(&self, extension: &str) -> PathBuf {
        self.home.get_directory().with_extension(extension)
    }

    /// Saves what `docs/guide/wallet.md` tells a user to keep.
    fn back_up_wallet(&self) {
        let phrase = run_command(&["phrase", "--home", self.get_home_text()]).unwrap();
        fs::write(self.get_backup_path("phrase"), phrase).unwrap();
        fs::copy(self.home.get_channel_list_path(), self.get_backup_path("channels")).unwrap();
    }

    /// Deletes the home directory of the stopped node, and restores it with the same settings.
    pub fn restore_wallet(&self, has_channel_list: bool) {
        let config = self.home.read_config().unwrap();
        fs::remove_dir_all(self.home.get_directory()).unwrap();
        let mut command = create_command(&["restore", "--home", self.get_home_text()]);
        if has_channel_list {
            command.arg("--channel-list").arg(self.get_backup_path("channels"));
        } else {
            command.arg(format!("--{}", meshpay_runtime::model::get_variant_name(config.kind)));
        }
        command.arg(format!("--ledger={}", config.ledger.as_ref().unwrap()));
        read_output(command.stdin(File::open(self.get_backup_path("phrase")).unwrap())).unwrap();
        self.home.write_config(&config).unwrap();
    }
}

pub struct Network {
    pub nodes: Vec<Node>,
    pub ledger: Service,
    pub ledger_address: SocketAddr,
    pub ledger_directory: PathBuf,
    origin: Instant,
    record: Mutex<Record>,
    _proxies: JoinSet<()>,
}

/// Starts the proxies on `ip`, and returns each node's ports.
async fn start_links(ip: Ipv4Addr, seed: u64) -> (Vec<Vec<Port>>, JoinSet<()>) {
    // These sockets reserve the nodes' port numbers until every proxy is bound.
    let mut nodes = Vec::new();
    for _ in 0..NODE_COUNT {
        nodes.push((UdpSocket::bind((ip, 0)).await.unwrap(), Arc::<AtomicBool>::default()));
    }
    let (mut ports, mut proxies) = (vec![Vec::new(); NODE_COUNT], JoinSet::new());
    for &ends in CHANNELS.iter().chain(&EXTRA_LINKS) {
        for end in ends {
            let proxy = Arc::new(UdpSocket::bind((ip, 0)).await.unwrap());
            let node_address = nodes[end].0.local_addr().unwrap();
            ports[end].push(Port { proxy, node_address, is_partitioned: nodes[end].1.clone() });
        }
        let [first, second] = ends.map(|end| ports[end].last().unwrap().clone());
        let seed = seed << 8 | proxies.len() as u64;
        proxies.spawn(forward_datagrams(first.clone(), second.clone(), seed));
        proxies.spawn(forward_datagrams(second, first, seed + 1));
    }
    (ports, proxies)
}

impl Network {
    /// Starts every process on a loopback address of its own run, and opens [`CHANNELS`].
    pub async fn start(directory: &Path, seed: u64) -> Self {
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
        let ledger_address = TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
        let ledger_directory = directory.join("ledger");
        let (listen, data) = (ledger_address.to_string(), ledger_directory.to_str().unwrap());
        let arguments =
            ["ledger", "serve", "--test-controls", "--listen", &listen, "--data-dir", data];
        let ledger = Service::spawn(&arguments, directory.join("ledger.log"), None);
        let suspend_library = build_suspend_library(directory);
        let (ports, _proxies) = start_links(ip, seed).await;
        let mut nodes = Vec::new();
        for (index, ports) in ports.iter().enumerate() {
            nodes
                .push(Node::start(index, directory, ports, ledger_address, &suspend_library).await);
        }
        let (origin, record) = (Instant::now(), Mutex::default());
        let network =
            Self { nodes, ledger, ledger_address, ledger_directory, origin, record, _proxies };
        network.wait_for_ledger().await;
        network.open_channels().await;
        network.nodes.iter().for_each(Node::back_up_wallet);
        network
    }

    async fn open_channels(&self) {
        for [first, second] in CHANNELS {
            for [own, peer] in [[first, second], [second, first]] {
                let (node, amount) = (&self.nodes[own], format!("{DEPOSIT_CENTS}c"));
                self.run_ledger_command(&["fund", &node.address, &amount]).unwrap();
                let request = OpenChannelRequest {
                    peer: self.nodes[peer].address.clone(),
                    deposit_cents: DEPOSIT_CENTS,
                    peer_deposit_cents: DEPOSIT_CENTS,
                };
                node.client.open_channel(&request).await.unwrap();
            }
            self.nodes[first].client.visit_ledger().await.unwrap();
        }
    }

    pub fn run_ledger_command(&self, arguments: &[&str]) -> Result<Vec<u8>, String> {
        let (address, data) = (self.ledger_address.to_string(), self.ledger_directory.to_str());
        run_command(
            &[&["ledger"], arguments, &["--ledger", &address, "--data-dir", data.unwrap()]]
                .concat(),
        )
    }

    /// Waits until the ledger answers that its money adds up.
    pub async fn wait_for_ledger(&self) {
        let is_balanced =
            wait_until(|| async { self.run_ledger_command(&["audit"]).is_ok() }).await;
        assert!(is_balanced, "{:?}", self.run_ledger_command(&["audit"]));
    }

    /// Waits for `is_met`, and records a stall if it times out.
    pub async fn expect_progress<F: Future<Output = bool>>(
        &self,
        description: &str,
        is_met: impl Fn() -> F,
    ) {
        if !wait_until(is_met).await {
            self.lock_record().stalls.push(format!("timed out waiting until {description}"));
        }
    }

    /// Kills `service`, and records it if it had exited by itself.
    pub fn kill_service(&self, service: &Service) {
        let exit = tokio::task::block_in_place(|| service.kill());
        self.lock_record().stalls.extend(exit);
    }

    pub fn get_time(&self) -> Time {
        self.origin.elapsed().as_micros() as Time
    }

    pub fn lock_record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }
}
