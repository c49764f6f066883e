//! Real engines in a star around one relay, with stores in memory and a network without delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now};
use meshpay_conformance::{AdmitAll, LIFETIME, START, TIMEOUT};
use meshpay_ledger::Ledger;
use meshpay_ledger::provision::{ChannelPlan, Town, derive_identities};
use meshpay_protocol::codec::{encode, hash};
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::limits::RADIO_SLOT_COUNT;
use meshpay_protocol::{
    Amount, Context, Effect, Engine, EngineConfig, FundingLimits, IdUse, Identity, MemoryStore,
    Message, Order, PaymentId, PaymentStatus, ReservationOrder, RouteHop,
};

pub const RELAY: usize = 0;
const ADMISSION: &AdmitAll = &AdmitAll { is_reachable: true };
const NOW: Now = Now { monotonic: Instant(0), wall: START };

/// What the relay has spent.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub cpu_time: Duration,
    pub stored_bytes: usize,
    /// Sent and received.
    pub message_bytes: usize,
    pub message_count: usize,
}

struct Host {
    identity: Identity,
    engine: Engine,
    store: MemoryStore,
    list: ChannelList,
    is_offline: bool,
}

pub struct Star {
    hosts: Vec<Host>,
    indices: BTreeMap<Address, usize>,
    in_flight: VecDeque<(usize, usize, Message)>,
    cost: Cost,
    sequence: u128,
}

fn boot_engine(identity: &Identity, store: &MemoryStore, list: &ChannelList, seed: u128) -> Engine {
    let config = EngineConfig {
        grace_period: None,
        kind: NodeKind::Kiosk,
        fees: Default::default(),
        slot_count: RADIO_SLOT_COUNT,
        funding: FundingLimits::default(),
        record_history: false,
        experiments: Default::default(),
    };
    let context = Context { now: NOW, store, admission: ADMISSION };
    let seed = hash("benchmark-boot", &(identity.key(), seed)).0;
    Engine::boot(context, config, identity.clone(), list.clone(), seed).unwrap()
}

impl Star {
    /// A relay with a resumed channel to each of the nodes 1 to `channel_count`.
    pub fn new(channel_count: usize) -> Self {
        let identities = derive_identities(1, channel_count as u32 + 1);
        let deposits = [Amount(1_000_000_000); 2];
        let town = Town {
            nodes: identities.iter().map(|identity| (identity.clone(), NodeKind::Kiosk)).collect(),
            channels: (1..=channel_count)
                .map(|leaf| ChannelPlan::new([RELAY, leaf], deposits))
                .collect(),
        };
        let lists = town.provision(&mut Ledger::new(Identity::from_seed(&[0; 32])), START).unwrap();
        let hosts = Vec::from_iter(identities.into_iter().zip(lists).map(|(identity, list)| {
            let store = MemoryStore::default();
            let engine = boot_engine(&identity, &store, &list, 0);
            Host { identity, engine, store, list, is_offline: false }
        }));
        let indices = hosts.iter().map(|host| host.identity.address()).zip(0..).collect();
        let mut star =
            Self { hosts, indices, in_flight: VecDeque::new(), cost: Cost::default(), sequence: 0 };
        star.call_engine(RELAY, |_, _| {});
        star.deliver_all();
        star
    }

    pub fn get_engine(&self, node: usize) -> &Engine {
        &self.hosts[node].engine
    }

    pub fn get_identity(&self, node: usize) -> &Identity {
        &self.hosts[node].identity
    }

    pub fn disconnect(&mut self, node: usize) {
        self.hosts[node].is_offline = true;
    }

    /// What the relay spends on `action` and on all the messages that it causes.
    pub fn measure(&mut self, action: impl FnOnce(&mut Self)) -> Cost {
        self.cost = Cost::default();
        action(self);
        self.deliver_all();
        self.cost
    }

    /// Boots the relay, with an empty store if `is_wiped`.
    pub fn reboot_relay(&mut self, is_wiped: bool) {
        self.sequence += 1;
        let host = &mut self.hosts[RELAY];
        if is_wiped {
            host.store = MemoryStore::default();
        }
        let started_at = std::time::Instant::now();
        let engine = boot_engine(&host.identity, &host.store, &host.list, self.sequence);
        self.cost.cpu_time += started_at.elapsed();
        host.engine = engine;
        self.call_engine(RELAY, |_, _| {});
    }

    /// The route through the relay to `payee`.
    pub fn build_route(&self, payee: usize) -> [RouteHop; 2] {
        [RELAY, payee].map(|node| RouteHop { key: self.get_identity(node).key(), fee: Amount(0) })
    }

    /// Starts a payment of one cent, lets `attempt` start its attempt, and delivers all messages.
    /// Returns whether it is saved.
    pub fn pay(
        &mut self,
        [payer, payee]: [usize; 2],
        attempt: impl FnOnce(&mut Engine, Context<'_>, PaymentId),
    ) -> bool {
        self.sequence += 1;
        let id = PaymentId(self.sequence.to_be_bytes());
        let order = Order {
            id,
            payee: self.get_identity(payee).key(),
            payee_locator: Vec::new(),
            invoice_id: None,
            amount: Amount(1),
            memo: String::new(),
        };
        self.call_engine(payer, |engine, context| {
            engine.start_payment(context, order, TIMEOUT, IdUse::First).unwrap();
            attempt(engine, context, id);
        });
        self.deliver_all();
        let Host { engine, store, .. } = &self.hosts[payer];
        let payment = engine.get_payment(store, id).unwrap().unwrap();
        matches!(payment.status, PaymentStatus::Saved { .. })
    }

    /// The same as [`pay`](Self::pay), with an ordinary lock through the relay.
    pub fn pay_by_lock(&mut self, ends: [usize; 2]) -> bool {
        let route = self.build_route(ends[1]);
        self.pay(ends, |engine, context, id| engine.start_attempt(context, id, &route))
    }

    /// Makes `funder` reserve 10,000 cents at `beneficiary`. At the relay, that is a hub channel.
    pub fn reserve(&mut self, [funder, beneficiary]: [usize; 2]) {
        let (key, route) = (self.get_identity(beneficiary).key(), self.build_route(beneficiary));
        let is_routable = beneficiary == RELAY;
        self.call_engine(funder, |engine, context| {
            let order = ReservationOrder {
                is_routable,
                id: engine.draw_reservation_id(),
                beneficiary: key,
                beneficiary_locator: Vec::new(),
                funder_locator: Vec::new(),
                capacity: Amount(10_000),
                lifetime: LIFETIME,
            };
            engine.start_reservation(context, &order, &route[usize::from(is_routable)..]).unwrap();
        });
        self.deliver_all();
    }

    /// Gives `node` an input, commits its writes and puts its messages in flight.
    pub fn call_engine(&mut self, node: usize, input: impl FnOnce(&mut Engine, Context<'_>)) {
        let Host { engine, store, .. } = &mut self.hosts[node];
        let started_at = std::time::Instant::now();
        input(engine, Context { now: NOW, store, admission: ADMISSION });
        let mut stored_bytes = 0;
        while let Some(batch) =
            engine.begin_commit(Context { now: NOW, store, admission: ADMISSION })
        {
            let records = batch.records.iter();
            let sizes = records.map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
            stored_bytes += sizes.sum::<usize>();
            store.apply(&batch);
            engine.finish_commit();
        }
        std::hint::black_box(engine.get_next_deadline());
        while let Some(effect) = engine.poll_effect() {
            if let Effect::Send(outgoing) = effect {
                self.in_flight.push_back((
                    node,
                    self.indices[&outgoing.receiver],
                    outgoing.message,
                ));
            }
        }
        if node == RELAY {
            self.cost.cpu_time += started_at.elapsed();
            self.cost.stored_bytes += stored_bytes;
        }
    }

    pub fn deliver_all(&mut self) {
        while let Some((sender, receiver, message)) = self.in_flight.pop_front() {
            if self.hosts[receiver].is_offline {
                continue;
            }
            if sender == RELAY || receiver == RELAY {
                self.cost.message_bytes += encode(&message).len();
                self.cost.message_count += 1;
            }
            let (key, nonce) =
                (self.get_identity(sender).key(), self.get_engine(sender).boot_nonce());
            self.call_engine(receiver, |engine, context| {
                engine.handle_message(context, key, nonce, message).unwrap();
            });
        }
    }
}
