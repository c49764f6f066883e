//! The steps of a run that a worker accepts, from the coordinator and from other workers.
//!
//! One call is one TCP connection: a JSON request up to the end of the stream, then a JSON
//! `Result`. No request names a program, a path or a process.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use meshpay_protocol::ledger::ChannelList;
use meshpay_scenario::{NodeId, Scenario};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::clock::Clock;

const VERSION: u32 = 1;
/// Holds the channel lists of about 50,000 nodes.
const MAX_REQUEST_BYTES: u64 = 256 << 20;
/// Holds the history of the busiest kiosk.
const MAX_RESPONSE_BYTES: u64 = 2 << 30;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const READ_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A worker's part in one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    /// Tells this run from others that name the same worker.
    pub run_id: i64,
    /// Detects a worker that was given another scenario.
    pub scenario_digest: String,
    /// The length of the storm, to which the worker truncates its scenario.
    pub duration_us: u64,
    pub seed: u64,
    /// The position of this worker in `worker_addresses`.
    pub worker_index: usize,
    pub worker_addresses: Vec<String>,
    pub emulator_address: String,
    /// Separated by commas.
    pub ledger_addresses: String,
    /// What each node with an uplink uses instead.
    pub uplink_addresses: BTreeMap<NodeId, String>,
    /// Whether clients offer the scenario's payments.
    pub has_clients: bool,
}

/// Returns a digest of the parts of `scenario` that a worker acts on.
pub(crate) fn compute_digest(scenario: &Scenario) -> String {
    let Scenario { settings, channels, payments, faults, past_purchases, .. } = scenario;
    let kinds: Vec<_> = scenario.nodes.iter().map(|node| node.kind).collect();
    let text = format!("{:?}", (settings, kinds, channels, payments, faults, past_purchases));
    meshpay_protocol::codec::hash("cluster-scenario", &text).to_string()
}

/// Returns the index of the worker that runs `node`.
pub(crate) fn get_worker_index(node: NodeId, worker_count: usize) -> usize {
    node as usize % worker_count
}

/// Each variant names the value that it returns. All but `Prepare` may be repeated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Request {
    /// `i64`: the worker's system time in microseconds since the Unix epoch.
    GetTime,
    /// Creates the homes and starts the nodes. `()`.
    Prepare { assignment: Assignment, channel_lists: BTreeMap<NodeId, ChannelList> },
    /// Starts the faults and the clients. `()`.
    Start(Clock),
    /// `BTreeMap<NodeId, String>`: the static addresses of the remote payees that answer.
    ListAddresses,
    /// Gives the clients every remote payee's static address. `()`.
    SaveAddresses(BTreeMap<NodeId, String>),
    /// `Option<String>`: the invoice for a payment, or none if its payee is down.
    CreateInvoice { index: u32 },
    /// Kills a node and restarts it after `downtime_ms`. `()`.
    CrashNode { node: NodeId, downtime_ms: u64 },
    /// Makes `node` reserve at the hub with the static address `target`, unless it has. `bool`: whether that is open.
    OpenHubChannel { node: NodeId, target: String, amount_cents: u64 },
    /// `String`: the static address of `node`.
    GetAddress { node: NodeId },
    /// [`Progress`].
    GetProgress,
    /// `bool`: whether threads queue up for the processors or the disk, or datagrams for the emulator.
    IsSaturated,
    /// `Vec<u32>`: the payments that have an open lock at their payer, whatever their status.
    ListLockedPayments,
    /// [`Activity`].
    GetActivity,
    /// `BTreeMap<NodeId, Vec<Channel>>`, of the nodes that answer.
    ListChannels,
    /// Turns every wallet's automatic reservations off. `usize`: the nodes that did not answer.
    StopAutomaticReservations,
    /// Closes every reservation of `nodes`. `Vec<(NodeId, NodeKey)>`: the two ends of each that is not final.
    CloseReservations { nodes: Range<NodeId> },
    /// Starts a cooperative close of every open channel. `usize`: the nodes that have a channel
    /// whose close is not yet signed by both ends.
    StartCloses,
    /// Syncs with the ledger for closing channels. `usize`: the nodes that had a channel left.
    SubmitCloses,
    /// `Vec<Record>`: the events of `node`, or with none the worker's own records.
    ReadRecords { node: Option<NodeId> },
    /// `Vec<(NodeId, u64)>`: the originated payment bytes of each boot, as of its last sample.
    ListOriginatedBytes,
    /// Kills the nodes. `()`.
    StopNodes,
    /// Ends the worker, unless it belongs to another run. `()`.
    Exit { run_id: i64 },
}

/// What a worker knows without asking its nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The payments whose client holds the receipt.
    pub saved_count: usize,
    /// The payments whose client saw `failed`.
    pub failed_count: usize,
    /// The payments that were offered and have no final status.
    pub open_payments: Vec<u32>,
    /// Processes that ended without a fault, with the cause.
    pub failures: Vec<String>,
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |mut sum, part| {
            sum.saved_count += part.saved_count;
            sum.failed_count += part.failed_count;
            sum.open_payments.extend(part.open_payments);
            sum.failures.extend(part.failures);
            sum
        })
    }
}

/// Sums over a worker's nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Activity {
    /// Nodes that did not answer, and channel ends that are unresumed, pending or locked.
    pub busy_count: usize,
    pub commit_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    version: u32,
    request: T,
}

/// The error of a request that the worker received and refused.
#[derive(Debug)]
pub(crate) struct Refusal(String);

/// The refusal of a worker that is not prepared, or has restarted before `Start`.
pub(crate) const NO_ASSIGNMENT_MESSAGE: &str = "the worker has no assignment";

impl Refusal {
    pub fn is_unassigned(&self) -> bool {
        self.0 == NO_ASSIGNMENT_MESSAGE
    }
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Refusal {}

/// Sends `request` to the worker at `address` and waits for its answer, without a time limit.
pub(crate) async fn call_worker<T: DeserializeOwned>(
    address: &str,
    request: &Request,
) -> Result<T> {
    let call = async {
        let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        stream.write_all(&serde_json::to_vec(&Envelope { version: VERSION, request })?).await?;
        stream.shutdown().await?;
        let response = read_message(&mut stream, MAX_RESPONSE_BYTES).await?;
        ensure!(!response.is_empty(), "the connection closed without an answer");
        serde_json::from_slice::<Result<T, String>>(&response)?.map_err(|it| anyhow!(Refusal(it)))
    };
    call.await.with_context(|| format!("worker at {address}"))
}

async fn read_message(stream: &mut TcpStream, max_byte_count: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    stream.take(max_byte_count + 1).read_to_end(&mut bytes).await?;
    ensure!(bytes.len() as u64 <= max_byte_count, "the message exceeds {max_byte_count} bytes");
    Ok(bytes)
}

/// Reads the request of one connection.
pub(crate) async fn read_request(stream: &mut TcpStream) -> Result<Request> {
    decode_request(&timeout(READ_REQUEST_TIMEOUT, read_message(stream, MAX_REQUEST_BYTES)).await??)
}

fn decode_request(bytes: &[u8]) -> Result<Request> {
    let Envelope { version, request: serde::de::IgnoredAny } = serde_json::from_slice(bytes)?;
    ensure!(version == VERSION, "control protocol version is {version}; expected {VERSION}");
    Ok(serde_json::from_slice::<Envelope<Request>>(bytes)?.request)
}

/// Encodes the answer to a request.
pub(crate) fn encode_response(result: Result<impl Serialize>) -> Vec<u8> {
    let result = result.map_err(|error| format!("{error:#}"));
    serde_json::to_vec(&result).expect("every response has a JSON form")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn other_version_is_refused_by_number() {
        let error = decode_request(br#"{"version":2,"request":"new_step"}"#).unwrap_err();
        assert_eq!(error.to_string(), "control protocol version is 2; expected 1");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn request_round_trips_and_its_prefix_is_refused(
            addresses: BTreeMap<NodeId, String>,
            index: prop::sample::Index,
        ) {
            let request = Request::SaveAddresses(addresses);
            let bytes = serde_json::to_vec(&Envelope { version: VERSION, request: &request })?;
            prop_assert_eq!(decode_request(&bytes).unwrap(), request);
            prop_assert!(decode_request(&bytes[..index.index(bytes.len())]).is_err());
        }
    }
}
