//! The queries of one search.

use std::cell::OnceCell;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::Amount;
use meshpay_protocol::limits::MAX_PART_COUNT;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::plan::{ALTERNATIVE_PATH_COUNT, Plan};
use super::step::SearchContext;
use crate::concealment::{Concealment, RoughAmount};
use crate::query::{Direction, MAX_EXCLUDED_HOP_COUNT, QUERY_EDGE_COUNT, select_access_edges};
use crate::units::Delay;
use crate::wire::{Message, Query};
use crate::{MessageKind, PathEstimate};

/// The delay between two rounds grows by this factor, up to the maximum.
const ROUND_DELAY_FACTOR: f64 = 1.6;
const MAX_ROUND_DELAY: Duration = Duration::from_secs(120);
const MAX_ROUND_COUNT: u32 = 16;
/// The rounds after which a responder is sent the tree again: it may have been lost or changed.
const TREE_ROUND_PERIOD: u32 = 4;
/// The nodes asked in one round. Twice as many are asked while no path to the payee is known.
const QUERIES_PER_ROUND: usize = 2;
const ANSWER_PATH_COUNT: usize = 3;
/// How long an interactive payment waits for the answer of a node nearby.
const NEIGHBOR_ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// On a slow radio it waits this multiple of the latency instead. A query and its answer are longer than
/// the messages of that estimate.
const LATENCIES_PER_ANSWER: u32 = 6;
const NEIGHBOR_ANSWER_LIFETIME: Duration = Duration::from_secs(15);
/// The edges of the payer's path tree that a query names if it needs alternatives.
const QUERY_TREE_EDGE_COUNT: usize = 128;

/// What a search asks for.
pub struct Question<'a> {
    pub plan: &'a Plan,
    /// What each route must carry.
    pub amount: Amount,
    /// Whether the best known path is missing, poor or carried.
    pub needs_alternatives: bool,
    /// Whether that holds, or the path passes a phone of unknown position.
    pub is_risky: bool,
    pub is_split: bool,
    pub excluded_hops: Vec<[Address; 2]>,
    /// Selected for the first query, and reused for the others.
    pub access_edges: OnceCell<[Vec<usize>; 2]>,
}

impl Question<'_> {
    /// The payer's outbound edges and the payee's inbound edges.
    fn get_access_edges(&self, step: &SearchContext<'_>) -> &[Vec<usize>; 2] {
        let select_edges = |(node, direction)| {
            select_access_edges(&self.plan.graph, node, direction, self.amount, QUERY_EDGE_COUNT)
        };
        let ends =
            [(step.get_payer(), Direction::Outbound), (step.order.payee, Direction::Inbound)];
        self.access_edges.get_or_init(|| ends.map(select_edges))
    }
}

#[derive(Default)]
pub struct Discovery {
    round_count: u32,
    next_round_at: Instant,
    /// The destination of each query so far.
    asked: Vec<Address>,
    /// The responders that were sent the payer's path tree.
    tree_receivers: Vec<Address>,
    has_answer: bool,
    /// When a node nearby was last asked, and the latency to it while its answer is outstanding.
    neighbor_query: Option<(Instant, Option<Duration>)>,
    /// How many answers of those queries are outstanding.
    awaited_count: usize,
}

impl Discovery {
    pub fn handle_answer(&mut self) {
        self.has_answer = true;
        self.awaited_count = self.awaited_count.saturating_sub(1);
        if self.awaited_count == 0 {
            self.neighbor_query = self.neighbor_query.map(|(asked_at, _)| (asked_at, None));
        }
    }

    pub fn has_answer(&self) -> bool {
        self.has_answer
    }

    /// Whether a query was answered or has timed out.
    pub fn has_asked(&self) -> bool {
        self.has_answer || self.round_count > 1
    }

    /// Starts again with the payee and the shortest delay, because the question has changed.
    pub fn restart_rounds(&mut self) {
        *self = Self { has_answer: self.has_answer, ..Self::default() };
    }

    /// Asks the next few nodes for paths, if a round is due. Returns the time of the next round.
    pub fn send_queries(
        &mut self,
        step: &mut SearchContext<'_>,
        question: &Question<'_>,
    ) -> Option<Instant> {
        let is_funded = question.is_split && !step.get_reclaimable().is_empty()
            || step.iter_open_channels().any(|channel| channel.outbound >= question.amount);
        if !is_funded || self.round_count >= MAX_ROUND_COUNT {
            return None;
        }
        if self.next_round_at <= step.now {
            self.run_round(step, question);
        }
        Some(self.next_round_at)
    }

    fn run_round(&mut self, step: &mut SearchContext<'_>, question: &Question<'_>) {
        let factor = ROUND_DELAY_FACTOR.powi(self.round_count as i32);
        self.next_round_at =
            step.now + step.schedule.query_delay.mul_f64(factor).min(MAX_ROUND_DELAY);
        self.round_count += 1;
        if self.round_count.is_multiple_of(TREE_ROUND_PERIOD) {
            self.tree_receivers.clear();
        }
        let (plan, payee) = (question.plan, step.order.payee);
        let [_, inbound] = question.get_access_edges(step);
        if inbound.is_empty() && self.round_count == 1 {
            // The address has no hints, which the payee's answer replaces.
            return self.send_query(step, question, payee, false);
        }
        let is_connected = plan.is_connected();
        let query_count = QUERIES_PER_ROUND * if is_connected { 1 } else { 2 };
        let is_wide = !is_connected || self.round_count >= TREE_ROUND_PERIOD;
        let near_payee = plan.graph.select_edges(inbound.iter().copied());
        for responder in self.list_responders(step, question).into_iter().take(query_count) {
            // The tree is large, and only a table from the payee's side of the town adds to it.
            // A split may need any of the payer's channels, which no responder can look up.
            let has_tree = question.needs_alternatives
                && (!self.tree_receivers.contains(&responder)
                    || question.is_split && responder == payee)
                && (responder == payee || (is_wide && near_payee.find_vertex(responder).is_some()));
            self.send_query(step, question, responder, has_tree);
        }
    }

    pub fn ask_payee_once(&mut self, step: &mut SearchContext<'_>, question: &Question<'_>) {
        if !self.asked.contains(&step.order.payee) {
            self.send_query(step, question, step.order.payee, false);
        }
    }

    /// Gets a recent answer from a node nearby before the payer locks. Returns until when to wait.
    pub fn wait_for_neighbor(
        &mut self,
        step: &mut SearchContext<'_>,
        question: &Question<'_>,
    ) -> Option<Instant> {
        let now = step.now;
        let is_due = self.neighbor_query.is_none_or(|(at, _)| now - at >= NEIGHBOR_ANSWER_LIFETIME);
        if is_due {
            let mut latencies = Vec::new();
            let neighbor = self.ask_neighbor(step, question);
            latencies.extend(neighbor.map(|it| match step.radio.estimate_path(it) {
                path @ PathEstimate::Live { latency, .. } if path.is_nearby() => latency,
                _ => Duration::ZERO,
            }));
            // Only a hub knows which of its own channels have a live path and money now.
            if let Some(hub) = question.plan.find_live_hub(step).filter(|_| question.is_risky)
                && neighbor != Some(hub)
            {
                self.send_query(step, question, hub, false);
                latencies.push(match step.radio.estimate_path(hub) {
                    PathEstimate::Live { latency, .. } => latency,
                    _ => Duration::ZERO,
                });
            }
            self.awaited_count = latencies.len();
            if let Some(latency) = latencies.into_iter().max() {
                self.neighbor_query = Some((now, Some(latency)));
            }
        }
        let (asked_at, latency) = self.neighbor_query?;
        let max_timeout = 5 * NEIGHBOR_ANSWER_TIMEOUT;
        let min_timeout =
            if step.schedule.is_interactive { NEIGHBOR_ANSWER_TIMEOUT } else { max_timeout };
        let timeout = (LATENCIES_PER_ANSWER * latency?).clamp(min_timeout, max_timeout);
        Some(asked_at + timeout).filter(|&until| now < until)
    }

    /// Asks the payee if it is nearby and its table may hold a better path, and otherwise a kiosk
    /// nearby, whose table is newer than a phone's. Returns whom it asked.
    fn ask_neighbor(
        &mut self,
        step: &mut SearchContext<'_>,
        question: &Question<'_>,
    ) -> Option<Address> {
        let (plan, payee) = (question.plan, step.order.payee);
        if question.needs_alternatives && step.radio.estimate_path(payee).is_nearby() {
            self.send_query(step, question, payee, true);
            return Some(payee);
        }
        if step.shared.config.kind == NodeKind::Kiosk || plan.graph.find_vertex(payee).is_none() {
            return None;
        }
        let kiosks = step.shared.list_nearby_kiosks(step.radio);
        let kiosk = kiosks.into_iter().min_by_key(|&kiosk| kiosk != payee)?;
        self.send_query(step, question, kiosk, question.needs_alternatives && plan.is_carried());
        Some(kiosk)
    }

    fn send_query(
        &mut self,
        step: &mut SearchContext<'_>,
        question: &Question<'_>,
        responder: Address,
        has_tree: bool,
    ) {
        self.asked.push(responder);
        let [mut edges, inbound] = question.get_access_edges(step).clone();
        if has_tree {
            self.tree_receivers.push(responder);
            edges.extend(question.plan.list_tree_edges(QUERY_TREE_EDGE_COUNT));
        }
        if responder != step.order.payee {
            edges.extend(inbound);
        }
        let path_count = match has_tree {
            _ if question.is_split => MAX_PART_COUNT,
            true => ALTERNATIVE_PATH_COUNT,
            false => ANSWER_PATH_COUNT,
        };
        let payee = Some(step.order.payee).filter(|payee| *payee != responder);
        let concealment = Concealment::new(step.get_payer(), payee);
        let graph =
            concealment.conceal_graph(&question.plan.graph.select_edges(edges), question.amount);
        let excluded_hops = question.excluded_hops.iter().take(MAX_EXCLUDED_HOP_COUNT);
        let access = step.radio.estimate_path(responder);
        let query = Query {
            token: step.shared.random.random(),
            is_responder_payee: payee.is_none(),
            amount: RoughAmount::new(question.amount),
            access_delay: access.is_nearby().then(|| Delay::from_estimate(access)),
            is_interactive: step.schedule.is_interactive,
            path_count: path_count as u8,
            graph: step.shared.encode_graph(&graph, step.now),
            excluded_hops: excluded_hops
                .map(|hop| hop.map(|it| concealment.conceal_address(it)))
                .collect(),
        };
        step.shared.query_tokens.insert_token(query.token, step.order.id);
        let class = query.get_class();
        step.shared.send_as(responder, &Message::Query(query), class, MessageKind::Query);
        step.expect_reply(step.now + 5 * NEIGHBOR_ANSWER_TIMEOUT);
    }

    /// The nodes whose tables may hold a path, those not yet asked first: the payee, a hub, the nearest
    /// kiosk, then in turns the nodes on the outbound and on the inbound edges, then any neighbor.
    fn list_responders(
        &self,
        step: &mut SearchContext<'_>,
        question: &Question<'_>,
    ) -> Vec<Address> {
        let (plan, graph, payee) = (question.plan, &question.plan.graph, step.order.payee);
        let access = question.get_access_edges(step);
        let kiosk = step.shared.list_nearby_kiosks(step.radio).first().copied();
        let edges = (0..QUERY_EDGE_COUNT)
            .flat_map(|index| access.each_ref().map(|edges| edges.get(index)))
            .flatten();
        let vertices = edges.flat_map(|&edge| graph.get_edge_vertices(&graph.get_edges()[edge]));
        let mut responders = Vec::new();
        for address in [payee]
            .into_iter()
            .chain(plan.find_live_hub(step))
            .chain(kiosk)
            .chain(vertices.map(|it| it.address))
        {
            // The mesh remembers one failure for longer than a phone needs to publish its location.
            let is_only_source = address == payee && graph.find_vertex(payee).is_none();
            if address != step.get_payer()
                && !responders.contains(&address)
                && (is_only_source
                    || plan.is_live(address) && step.radio.estimate_path(address).may_be_live())
            {
                responders.push(address);
            }
        }
        let mut neighbors = step.radio.get_neighbors();
        neighbors.retain(|(address, _)| !responders.contains(address));
        neighbors.shuffle(&mut step.shared.random);
        responders.extend(neighbors.into_iter().map(|(address, _)| address));
        // Only the payee can name more of its inbound edges, since no other responder learns who it is.
        let is_repeated =
            |address: &Address| *address == payee && (question.is_split || access[1].is_empty());
        responders.sort_by_key(|address| {
            self.asked.iter().filter(|&other| other == address && !is_repeated(address)).count()
        });
        responders
    }
}
