//! Prometheus metrics of one replica.

use std::sync::Arc;
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::ACCEPT_RETRY_DELAY;
use crate::peer::messages::Role;
use crate::replica::Replica;

const MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Further connections wait in the listen queue, so that they cannot use up the replica's descriptors.
const MAX_CONNECTION_COUNT: usize = 16;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Metrics {
    pub executed_requests: Counter,
    pub forwarded_requests: Counter,
    pub unserved_requests: Counter,
    pub leader_terms: Counter,
    pub commit_duration: Histogram,
    pub clock_lag_s: Gauge,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            executed_requests: Counter::default(),
            forwarded_requests: Counter::default(),
            unserved_requests: Counter::default(),
            leader_terms: Counter::default(),
            clock_lag_s: Gauge::default(),
            commit_duration: Histogram::new(exponential_buckets(0.000_25, 4.0, 8)),
        }
    }
}

/// Answers `GET /metrics` on `listener`.
pub(crate) async fn serve_metrics(
    listener: TcpListener,
    replica: Arc<Replica>,
) -> std::io::Result<()> {
    // A connection's task may outlive the server, and must not keep the replica.
    let replica = Arc::downgrade(&replica);
    let get_metrics = async move || {
        (
            [(CONTENT_TYPE, MEDIA_TYPE)],
            replica.upgrade().map(|it| encode_text(&it)).unwrap_or_default(),
        )
    };
    let router = axum::Router::new().route("/metrics", axum::routing::get(get_metrics));
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= MAX_CONNECTION_COUNT {
            connections.join_next().await;
        }
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let service = TowerToHyperService::new(router.clone());
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        connections.spawn(timeout(CONNECTION_TIMEOUT, connection));
    }
}

fn encode_text(replica: &Replica) -> String {
    let (metrics, status) = (&replica.metrics, replica.get_status());
    let mut registry = Registry::with_prefix("meshpay_ledger");
    let roles = Family::<[(&str, &str); 1], Gauge>::default();
    roles.get_or_create(&[("role", status.role.as_str())]).set(1);
    registry.register("role", "1 for the replica's role", roles);
    let is_serving = matches!(status.role, Role::Leader | Role::Follower);
    for (name, help, value) in [
        ("up", "Whether the replica leads, or follows a leader", u64::from(is_serving)),
        ("replicas", "The members of the cluster", status.members.len() as u64),
        (
            "unreachable_replicas",
            "The members that accept no connection from this replica",
            replica.list_unreachable_replicas().len() as u64,
        ),
        ("term", "The replica's Raft term", status.term),
        ("applied_index", "The last log entry that the replica has applied", status.applied_index),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, counter) in [
        (
            "executed_requests",
            "Requests that this replica has committed as the leader",
            &metrics.executed_requests,
        ),
        (
            "forwarded_requests",
            "Requests that the leader has answered for this replica",
            &metrics.forwarded_requests,
        ),
        (
            "unserved_requests",
            "Requests that failed for lack of a leader",
            &metrics.unserved_requests,
        ),
        ("leader_terms", "How often this replica has started to lead", &metrics.leader_terms),
    ] {
        registry.register(name, help, counter.clone());
    }
    let help = "The time from a batch's execution until its commit";
    registry.register("commit_duration_seconds", help, metrics.commit_duration.clone());
    let help =
        "How far the ledger's time was behind the system clocks at this leader's last commit";
    registry.register("clock_lag_seconds", help, metrics.clock_lag_s.clone());
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a String accepts any text");
    text
}
