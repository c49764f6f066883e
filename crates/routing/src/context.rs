//! What the router's parts share while it handles one input.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::cache::Cache;
use crate::cost::CostModel;
use crate::fees::FeeDemands;
use crate::graph::Graph;
use crate::path::PathFinder;
use crate::table::Table;
use crate::units::Tick;
use crate::wallet::ReservedFunds;
use crate::wire::{Message, WireGraph, encode_value};
use crate::{ChannelInfo, MessageKind, Output, Radio, RouterConfig, SearchId, TrafficClass};

const MAX_OPEN_QUERY_COUNT: usize = 1024;

/// The searches of the unanswered queries. A search's id would tell how often its payer has paid.
#[derive(Default)]
pub struct QueryTokens(VecDeque<(u32, SearchId)>);

impl QueryTokens {
    pub fn insert_token(&mut self, token: u32, search: SearchId) {
        self.0.truncate(MAX_OPEN_QUERY_COUNT - 1);
        self.0.push_front((token, search));
    }

    pub fn take_search(&mut self, token: u32) -> Option<SearchId> {
        let index = self.0.iter().position(|(other, _)| *other == token)?;
        self.0.remove(index).map(|(_, search)| search)
    }
}

/// The router's state apart from its timers and searches.
pub struct Shared {
    pub config: RouterConfig,
    pub created_at: Instant,
    pub table: Table,
    pub cache: Cache,
    pub reserved: ReservedFunds,
    /// Only a search whose payee is the peer sees one of these. None enters the table.
    pub private_channels: BTreeMap<Address, ChannelInfo>,
    pub fee_demands: FeeDemands,
    pub query_tokens: QueryTokens,
    pub random: ChaCha8Rng,
    pub outputs: VecDeque<Output>,
}

impl Shared {
    pub fn get_tick(&self, now: Instant) -> Tick {
        Tick::from_instant(now, self.created_at)
    }

    /// A random duration between 0.75 and 1.25 times `duration`.
    pub fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(self.random.random_range(0.75..1.25))
    }

    pub fn send_message(&mut self, destination: Address, message: &Message) {
        self.send_as(destination, message, TrafficClass::Gossip, MessageKind::Table);
    }

    pub fn send_as(
        &mut self,
        destination: Address,
        message: &Message,
        class: TrafficClass,
        kind: MessageKind,
    ) {
        let graph = self.table.get_graph();
        let is_to_kiosk = graph
            .find_vertex(destination)
            .is_some_and(|index| graph.get_vertices()[index].is_kiosk());
        self.outputs.push_back(Output::Send {
            destination,
            is_to_kiosk,
            class,
            kind,
            payload: encode_value(message),
        });
    }

    pub fn encode_graph(&self, graph: &Graph, now: Instant) -> WireGraph {
        WireGraph::from_graph(graph, self.get_tick(now))
    }

    /// Everything that this node knows now, with `overlay` on top.
    pub fn create_snapshot(&self, overlay: &Graph, now: Instant, radio: &dyn Radio) -> Graph {
        let tick = self.get_tick(now);
        let cached = self.cache.get_graph(self.table.get_graph(), tick);
        self.table.create_snapshot(&[&cached, overlay], tick, radio)
    }

    /// What this node may show to others, with `overlay` on top. The cache would reveal its own payments.
    pub fn create_public_snapshot(
        &self,
        overlay: &Graph,
        now: Instant,
        radio: &dyn Radio,
    ) -> Graph {
        self.table.create_snapshot(&[overlay], self.get_tick(now), radio)
    }

    /// The prices of the hops of `graph` for a payment between the ends of `finder`.
    pub fn create_cost_model(
        &self,
        graph: &Graph,
        finder: Option<&PathFinder>,
        now: Instant,
        radio: &dyn Radio,
    ) -> CostModel {
        CostModel::for_payment(graph, finder, self.config.address, self.get_tick(now), radio)
    }

    /// The kiosks in radio range or, if those are too few, the ones that phones lead to.
    pub fn list_nearby_kiosks(&self, radio: &dyn Radio) -> Vec<Address> {
        let neighbors = radio.get_neighbors().into_iter();
        let mut kiosks: Vec<Address> = neighbors
            .filter(|&(_, kind)| kind == NodeKind::Kiosk)
            .map(|(kiosk, _)| kiosk)
            .collect();
        if kiosks.len() <= usize::from(self.config.kind == NodeKind::Kiosk) {
            let known =
                self.table.get_graph().get_vertices().iter().filter(|vertex| vertex.is_kiosk());
            let mut others =
                known.map(|vertex| vertex.address).filter(|kiosk| !kiosks.contains(kiosk));
            let nearby = radio.filter_nearby_kiosks(&mut others);
            kiosks.extend(nearby);
        }
        kiosks
    }
}
