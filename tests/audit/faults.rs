//! The fault schedule of one node, and that of the ledger.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::network::{Network, Node};
use crate::record::{Fault, FaultKind, Isolation};

pub const EPOCH_OFFSET_S: i64 = -4_000_000_000;
/// The mean time in one round during which a node has no fault.
const ROUND_IDLE_MS: u64 = 36_000;
pub const WEEK_S: i64 = 7 * 86_400;
/// From one second to a week, and back to 1970.
const CLOCK_OFFSETS_S: [i64; 8] = [1, -2, 60, -60, 10_000, WEEK_S, -WEEK_S, EPOCH_OFFSET_S];

pub async fn sleep_randomly(rng: &mut StdRng, range_ms: Range<u64>) {
    sleep(Duration::from_millis(rng.random_range(range_ms))).await;
}

fn set_clock_offset(node: &Node, offset_s: i64) {
    node.home.write_clock_offset(offset_s).unwrap();
    node.service.send_signal(Signal::HUP);
}

/// Returns once the node at `index` shows the true time, since it handles SIGHUP some time after it
/// is sent.
pub async fn correct_clock(network: &Network, index: usize) {
    let node = &network.nodes[index];
    set_clock_offset(node, 0);
    let read_time_s = || UNIX_EPOCH.elapsed().unwrap().as_secs();
    let is_correct = || async {
        let time_s = read_time_s();
        node.client.get_info().await.is_ok_and(|info| [info.time, read_time_s()] == [time_s; 2])
    };
    network.expect_progress(&format!("node {index} shows the true time"), is_correct).await;
}

pub struct Injector {
    pub network: Arc<Network>,
    pub index: usize,
    pub rng: StdRng,
    /// Copies of the store, one from each restart.
    pub snapshots: Vec<PathBuf>,
}

impl Injector {
    /// Injects each of `kinds` once per round, in a random order.
    pub async fn inject_faults(mut self, mut kinds: Vec<FaultKind>, round_count: u64) {
        for _ in 0..round_count {
            kinds.shuffle(&mut self.rng);
            for &kind in &kinds {
                sleep_randomly(&mut self.rng, 0..ROUND_IDLE_MS / kinds.len() as u64 * 2).await;
                let start = self.network.get_time();
                self.inject_fault(kind).await;
                let fault = Fault { node: self.index, kind, start, end: self.network.get_time() };
                self.network.lock_record().faults.push(fault);
            }
        }
    }

    async fn inject_fault(&mut self, kind: FaultKind) {
        let network = self.network.clone();
        let node = &network.nodes[self.index];
        match kind {
            FaultKind::Pause => {
                let duration = Duration::from_millis(self.rng.random_range(10..5_000));
                let elapsed_us =
                    node.service.stop_during(|| sleep(duration)).await.elapsed().as_micros();
                let end = network.get_time();
                let isolation = Isolation { node: self.index, start: end - elapsed_us as u64, end };
                network.lock_record().isolations.push(isolation);
                node.service.send_signal(Signal::CONT);
            }
            FaultKind::Suspend => {
                node.is_partitioned.store(true, Ordering::Relaxed);
                let duration_s = self.rng.random_range(1..=6);
                self.record_isolation(async {
                    // Payments that start now are undecided when the process stops.
                    sleep(Duration::from_millis(500)).await;
                    let duration = Duration::from_millis(1_000 * duration_s + 100);
                    node.service.stop_during(|| sleep(duration)).await;
                    node.service.delay_monotonic_clock(duration_s);
                })
                .await;
                node.is_partitioned.store(false, Ordering::Relaxed);
                node.service.send_signal(Signal::CONT);
            }
            FaultKind::Partition => {
                node.is_partitioned.store(true, Ordering::Relaxed);
                let duration_ms = self.rng.random_range(100..6_000);
                self.record_isolation(sleep(Duration::from_millis(duration_ms))).await;
                node.is_partitioned.store(false, Ordering::Relaxed);
            }
            FaultKind::ClockStep => {
                set_clock_offset(node, *CLOCK_OFFSETS_S.choose(&mut self.rng).unwrap());
                sleep_randomly(&mut self.rng, 100..2_000).await;
                correct_clock(&network, self.index).await;
            }
            FaultKind::ClockReset => {
                node.home.write_clock_offset(EPOCH_OFFSET_S).unwrap();
                self.restart_node(node, kind).await;
                sleep_randomly(&mut self.rng, 100..2_000).await;
                correct_clock(&network, self.index).await;
            }
            FaultKind::FullDisk => {
                node.service.set_disk_full(true);
                sleep_randomly(&mut self.rng, 10..1_500).await;
                node.service.set_disk_full(false);
                self.wait_for_boot(node, kind).await;
            }
            FaultKind::OldDisk => {
                // A recent copy holds locks that have been resolved since.
                self.restart_node(node, FaultKind::Kill).await;
                sleep_randomly(&mut self.rng, 0..2_000).await;
                self.restart_node(node, kind).await;
            }
            _ => self.restart_node(node, kind).await,
        }
    }

    /// Records that the node is isolated while `fault` runs.
    async fn record_isolation(&self, fault: impl Future<Output = ()>) {
        let start = self.network.get_time();
        fault.await;
        let isolation = Isolation { node: self.index, start, end: self.network.get_time() };
        self.network.lock_record().isolations.push(isolation);
    }

    async fn restart_node(&mut self, node: &Node, kind: FaultKind) {
        let start = self.network.get_time();
        self.network.kill_service(&node.service);
        tokio::task::block_in_place(|| self.replace_disk(node, kind)).unwrap();
        sleep_randomly(&mut self.rng, 0..600).await;
        node.service.start();
        self.wait_for_boot(node, kind).await;
        let restart = Fault { node: self.index, kind, start, end: self.network.get_time() };
        self.network.lock_record().restarts.push(restart);
    }

    async fn wait_for_boot(&self, node: &Node, kind: FaultKind) {
        let description = format!("node {} has started after {kind:?}", self.index);
        self.network.expect_progress(&description, || node.is_running()).await;
    }

    fn replace_disk(&mut self, node: &Node, kind: FaultKind) -> std::io::Result<()> {
        let (home, store_path) = (&node.home, node.home.get_store_path());
        let is_newest_chosen = self.rng.random_bool(0.5);
        let old_path = match is_newest_chosen {
            true => self.snapshots.last().cloned(),
            false => self.snapshots.choose(&mut self.rng).cloned(),
        };
        let new_path = node.get_backup_path(&format!("{}.redb", self.snapshots.len()));
        fs::copy(&store_path, &new_path)?;
        self.snapshots.push(new_path);
        match kind {
            FaultKind::OldDisk => fs::copy(old_path.unwrap(), store_path).map(drop),
            FaultKind::EmptyDisk => fs::remove_dir_all(home.get_data_directory()),
            FaultKind::Restore | FaultKind::RestoreWithoutList => {
                node.restore_wallet(kind == FaultKind::Restore);
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

/// Kills and restarts the ledger twice per round.
pub async fn inject_ledger_faults(network: Arc<Network>, mut rng: StdRng, round_count: u64) {
    for _ in 0..2 * round_count {
        sleep_randomly(&mut rng, 0..20_000).await;
        network.kill_service(&network.ledger);
        network.lock_record().ledger_kill_count += 1;
        sleep_randomly(&mut rng, 0..10_000).await;
        network.ledger.start();
        network.wait_for_ledger().await;
    }
}
