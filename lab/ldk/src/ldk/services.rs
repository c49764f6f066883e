//! What LDK expects its host to provide: a chain, a router, a store and sockets.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard};

use bitcoin::Transaction;
use bitcoin::secp256k1::{PublicKey, Secp256k1, Signing, Verification};
use lightning::blinded_path::payment::{BlindedPaymentPath, ReceiveTlvs};
use lightning::chain::ChannelMonitorUpdateStatus;
use lightning::chain::chaininterface::{
    BroadcasterInterface, ConfirmationTarget, FEERATE_FLOOR_SATS_PER_KW, FeeEstimator,
    TransactionType,
};
use lightning::chain::chainmonitor::Persist;
use lightning::chain::channelmonitor::{ChannelMonitor, ChannelMonitorUpdate};
use lightning::ln::channel_state::ChannelDetails;
use lightning::ln::peer_handler::SocketDescriptor;
use lightning::ln::types::ChannelId;
use lightning::routing::router::{InFlightHtlcs, Path, Route, RouteParameters, Router};
use lightning::sign::{InMemorySigner, ReceiveAuthKey};
use lightning::util::logger::{Logger, Record};
use lightning::util::persist::MonitorName;
use lightning::util::ser::Writeable;
use meshpay_scenario::NodeId;

/// Locks `mutex`, and passes on the panic of another thread that held it.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another thread panicked while it held this mutex")
}

/// A host with no chain and no log. No block arrives, so no HTLC expires.
#[derive(Clone, Copy)]
pub struct Offline;

impl BroadcasterInterface for Offline {
    fn broadcast_transactions(&self, _: &[(&Transaction, TransactionType)]) {}
}

impl FeeEstimator for Offline {
    fn get_est_sat_per_1000_weight(&self, _: ConfirmationTarget) -> u32 {
        FEERATE_FLOOR_SATS_PER_KW
    }
}

impl Logger for Offline {
    fn log(&self, _: Record) {}
}

/// Answers LDK's next route request with the path that the caller supplied.
#[derive(Default)]
pub struct SuppliedRouter(pub Mutex<Option<Path>>);

impl Router for SuppliedRouter {
    fn find_route(
        &self,
        _: &PublicKey,
        parameters: &RouteParameters,
        _: Option<&[&ChannelDetails]>,
        _: InFlightHtlcs,
    ) -> Result<Route, &'static str> {
        let path = lock_mutex(&self.0).take().ok_or("no path was supplied")?;
        Ok(Route { paths: vec![path], route_params: Some(parameters.clone()) })
    }

    fn create_blinded_payment_paths<T: Signing + Verification>(
        &self,
        _: PublicKey,
        _: ReceiveAuthKey,
        _: Vec<ChannelDetails>,
        _: ReceiveTlvs,
        _: Option<u64>,
        _: &Secp256k1<T>,
    ) -> Result<Vec<BlindedPaymentPath>, ()> {
        Err(())
    }
}

/// Monitor writes that share one fsync. LDK holds back the messages that depend on them.
#[derive(Default)]
pub struct WriteBatch {
    /// The channel and the update id of each write.
    pub update_ids: Vec<(ChannelId, u64)>,
    /// The serialized monitors and updates, each after its channel id and length.
    pub bytes: Vec<u8>,
}

/// Collects monitor writes for group commit, through LDK's asynchronous persistence.
#[derive(Default)]
pub struct WriteQueue(pub Mutex<WriteBatch>);

impl WriteQueue {
    fn push_write(&self, channel: ChannelId, update_id: u64, value: &impl Writeable) {
        let record = value.encode();
        let mut batch = lock_mutex(&self.0);
        batch.update_ids.push((channel, update_id));
        batch.bytes.extend(channel.0);
        batch.bytes.extend((record.len() as u64).to_le_bytes());
        batch.bytes.extend(record);
    }
}

impl Persist<InMemorySigner> for WriteQueue {
    fn persist_new_channel(
        &self,
        _: MonitorName,
        monitor: &ChannelMonitor<InMemorySigner>,
    ) -> ChannelMonitorUpdateStatus {
        self.push_write(monitor.channel_id(), monitor.get_latest_update_id(), monitor);
        ChannelMonitorUpdateStatus::InProgress
    }

    fn update_persisted_channel(
        &self,
        _: MonitorName,
        update: Option<&ChannelMonitorUpdate>,
        monitor: &ChannelMonitor<InMemorySigner>,
    ) -> ChannelMonitorUpdateStatus {
        match update {
            Some(update) => self.push_write(monitor.channel_id(), update.update_id, update),
            None => self.push_write(monitor.channel_id(), monitor.get_latest_update_id(), monitor),
        }
        ChannelMonitorUpdateStatus::InProgress
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}

/// What LDK did to its sockets.
#[derive(Default)]
pub struct SocketOutput {
    /// The bytes to send, by peer.
    pub bytes: BTreeMap<NodeId, Vec<u8>>,
    /// The peers whose connection LDK ended.
    pub closed_peers: BTreeSet<NodeId>,
}

/// The connection to one peer. It never applies back pressure.
#[derive(Clone)]
pub struct Socket {
    pub peer: NodeId,
    pub output: Arc<Mutex<SocketOutput>>,
}

impl PartialEq for Socket {
    fn eq(&self, other: &Self) -> bool {
        self.peer == other.peer
    }
}

impl Eq for Socket {}

impl Hash for Socket {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.peer.hash(hasher);
    }
}

impl SocketDescriptor for Socket {
    fn send_data(&mut self, data: &[u8], _: bool) -> usize {
        if !data.is_empty() {
            lock_mutex(&self.output).bytes.entry(self.peer).or_default().extend(data);
        }
        data.len()
    }

    fn disconnect_socket(&mut self) {
        lock_mutex(&self.output).closed_peers.insert(self.peer);
    }
}
