//! Calls that go to every node of a worker.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_daemon::ClientError;
use meshpay_history::{Entry, Time};
use meshpay_protocol::NodeKey;
use meshpay_runner::{SAMPLE_INTERVAL_US, list_address_payees, list_past_payees};
use meshpay_runtime::model::{Channel, ChannelPhase, ReservationPhase};
use meshpay_scenario::NodeId;

use super::log::Line;
use super::node::{CALL_TIMEOUT, Node, Phase};
use super::{Run, Site};
use crate::control::Activity;

/// Samples run beside the payments, so they use one node at a time.
const SAMPLE_CONCURRENCY: usize = 1;
const CONCURRENCY: usize = 32;

impl Site {
    /// Returns the result of `call` for each node that is running and answers.
    async fn survey_nodes<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        concurrency: usize,
        call: impl Fn(Arc<Node>) -> F,
    ) -> BTreeMap<NodeId, T> {
        let nodes: Vec<_> = self.nodes.values().cloned().collect();
        let call = &call;
        let answers = stream::iter(nodes).map(|node| async move {
            (node.get_phase() == Phase::Running).then_some(())?;
            Some((node.id, tokio::time::timeout(CALL_TIMEOUT, call(node)).await.ok()?.ok()?))
        });
        answers.buffer_unordered(concurrency).filter_map(std::future::ready).collect().await
    }

    pub(super) async fn list_addresses(&self) -> BTreeMap<NodeId, String> {
        let mut payees = list_address_payees(&self.scenario);
        payees.extend(list_past_payees(&self.scenario));
        let payees = &payees;
        let addresses = self.survey_nodes(CONCURRENCY, |node| async move {
            if !payees.contains(&node.id) {
                return Ok(None);
            }
            Ok(Some(node.client.get_info().await?.address))
        });
        addresses.await.into_iter().filter_map(|(node, address)| Some((node, address?))).collect()
    }

    pub(super) async fn get_activity(&self) -> Activity {
        let infos = self
            .survey_nodes(CONCURRENCY, |node| async move { node.client.get_info().await })
            .await;
        let statistics = infos.values().map(|info| info.statistics);
        let busy_channel_count: usize = statistics.clone().map(|it| it.busy_channel_count).sum();
        Activity {
            busy_count: self.nodes.len() - infos.len() + busy_channel_count,
            commit_count: statistics.map(|it| it.commit_count).sum(),
        }
    }

    pub(super) async fn list_channels(&self) -> BTreeMap<NodeId, Vec<Channel>> {
        self.survey_nodes(CONCURRENCY, |node| async move { node.client.list_channels().await })
            .await
    }

    pub(super) async fn stop_automatic_reservations(&self) -> usize {
        self.count_unfinished_nodes(|node| async move {
            node.client.set_automatic_reservations(false).await.map(|_| true)
        })
        .await
    }

    /// Closes the reservations of `nodes` that are not closing yet. Returns the two ends of each that
    /// is not final.
    pub(super) async fn close_reservations(&self, nodes: &Range<NodeId>) -> Vec<(NodeId, NodeKey)> {
        let lists = self.survey_nodes(CONCURRENCY, |node| async move {
            if !nodes.contains(&node.id) {
                return Ok(Vec::new());
            }
            let mut reservations = node.client.list_reservations().await?;
            reservations.retain(|it| {
                !matches!(it.phase, ReservationPhase::Closed | ReservationPhase::Failed)
            });
            let open = reservations.iter().filter(|it| it.phase != ReservationPhase::Closing);
            let (ids, client) = (Vec::from_iter(open.map(|it| it.id)), &node.client);
            let close = |id| async move { client.close_reservation(id).await.map(drop) };
            // Concurrent requests share a commit. A vendor has hundreds of reservations.
            stream::iter(ids).map(Ok).try_for_each_concurrent(CONCURRENCY, close).await?;
            Ok(Vec::from_iter(reservations.iter().map(|it| (node.id, it.peer_key))))
        });
        lists.await.into_values().flatten().collect()
    }

    /// Returns how many nodes do not answer `call` with `true`.
    async fn count_unfinished_nodes<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        call: impl Fn(Arc<Node>) -> F,
    ) -> usize {
        let answers = self.survey_nodes(CONCURRENCY, call).await;
        self.nodes.len() - answers.values().filter(|is_finished| **is_finished).count()
    }

    pub(super) async fn start_closes(&self) -> usize {
        self.count_unfinished_nodes(|node| async move {
            let channels = node.client.list_channels().await?;
            for channel in channels.iter().filter(|it| it.phase == ChannelPhase::Open) {
                node.client.close_channel(channel.id, Default::default()).await?;
            }
            Ok(channels.iter().all(|channel| {
                !matches!(channel.phase, ChannelPhase::Resuming | ChannelPhase::Open)
                    && !channel.is_pending
                    && channel.locks.is_empty()
                    && channel.funding_lock_count == 0
            }))
        })
        .await
    }

    pub(super) async fn submit_closes(&self) -> usize {
        self.count_unfinished_nodes(|node| async move {
            let channels = node.client.list_channels().await?;
            let is_finished = channels.iter().all(|channel| channel.phase == ChannelPhase::Closed);
            if !is_finished {
                node.client.visit_ledger().await?;
            }
            Ok(is_finished)
        })
        .await
    }

    pub(super) fn list_originated_bytes(&self) -> Vec<(NodeId, u64)> {
        let state = self.log.lock_state();
        let subtract_baseline = |(boot, byte_count): (&(NodeId, i64), &u64)| {
            (
                boot.0,
                byte_count.saturating_sub(state.baseline_bytes.get(boot).copied().unwrap_or(0)),
            )
        };
        state.originated_bytes.iter().map(subtract_baseline).collect()
    }
}

impl Run {
    /// Samples every node at each [`SAMPLE_INTERVAL_US`] and at the end of the storm.
    pub(super) async fn sample_nodes(self: Arc<Self>) {
        let duration_us = self.scenario.settings.duration_us;
        let times_us = (1..=duration_us.div_ceil(SAMPLE_INTERVAL_US))
            .map(|count| duration_us.min(count * SAMPLE_INTERVAL_US));
        let start = self.clock.get_time();
        let baseline_time = Time(0).subtract_us(self.scenario.settings.pre_storm_us / 6);
        if start < baseline_time {
            self.clock.sleep_until(baseline_time).await;
            self.survey_nodes(CONCURRENCY, |node| self.record_baseline(node)).await;
        }
        for time in times_us.map(Time::from_us).filter(|time| *time > start) {
            self.clock.sleep_until(time).await;
            self.survey_nodes(SAMPLE_CONCURRENCY, |node| self.sample_node(node)).await;
        }
    }

    async fn record_baseline(&self, node: Arc<Node>) -> Result<(), ClientError> {
        let Some((boot_unix_us, _)) = node.inspect_process() else { return Ok(()) };
        let byte_count = node.client.get_info().await?.statistics.payment_message_bytes;
        self.log.append_line(Line::Baseline { node: node.id, boot_unix_us, byte_count });
        Ok(())
    }

    async fn sample_node(&self, node: Arc<Node>) -> Result<(), ClientError> {
        let Some((boot_unix_us, memory_bytes)) = node.inspect_process() else { return Ok(()) };
        let statistics = node.client.get_info().await?.statistics;
        let byte_count = statistics.payment_message_bytes;
        self.log.append_line(Line::Traffic { node: node.id, boot_unix_us, byte_count });
        self.record_entry(Entry::Sample {
            node: node.id,
            routing_state_bytes: (statistics.mesh_state_bytes + statistics.routing_state_bytes)
                as u64,
            known_channel_count: statistics.known_channel_count as u64,
            resolve_wait_frame_count: None,
            channel_state_bytes: None,
            memory_bytes,
        });
        Ok(())
    }
}
