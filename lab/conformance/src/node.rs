//! One engine with its disk, as a pure function from inputs to effects.

use std::collections::BTreeSet;
use std::time::Duration;

use meshpay_base::{Address, Now};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::{AccountView, ChannelList, Signed};
use meshpay_protocol::state::BootNonce;
use meshpay_protocol::{
    Admission, Amount, ChannelId, Context, Effect, Engine, EngineConfig, IdUse, Identity,
    InvoiceId, InvoiceStatus, LockOffer, MemoryStore, Message, NodeKey, Order, PaymentId,
    ReleaseCause, RequestError, ReservationId, ReservationOrder, RouteHop, SyncMode, SyncTicket,
    Topic, ViewError, WriteBatch,
};

use crate::TIMEOUT;
use crate::cache::Shared;

/// Admits every lock, so that only the protocol's own rules refuse one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AdmitAll {
    /// Whether the peers count as reachable within seconds.
    pub is_reachable: bool,
}

impl Admission for AdmitAll {
    fn admit(&self, offer: &LockOffer) -> Result<Duration, ReleaseCause> {
        Ok(offer.time_left)
    }

    fn is_reachable(&self, _: Address) -> bool {
        self.is_reachable
    }

    fn is_partitioned(&self) -> bool {
        !self.is_reachable
    }

    fn get_funding_delay(&self, _: Address) -> Duration {
        Duration::from_secs(if self.is_reachable { 0 } else { 600 })
    }
}

fn build_context<'a>(now: Now, disk: &'a Disk, admission: &'a AdmitAll) -> Context<'a> {
    Context { now, store: &disk.store, admission }
}

/// What survives a power loss.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub store: MemoryStore,
    pub list: ChannelList,
}

#[derive(Clone, Debug, Hash)]
pub(crate) enum Input {
    Message {
        sender: NodeKey,
        nonce: BootNonce,
        message: Shared<Message>,
    },
    Retransmit,
    Timeout,
    /// Loses the memory and a stalled commit, and boots from this disk.
    Boot(Disk),
    /// While `true`, the next commit does not finish.
    SetStalled(bool),
    SetReachable(bool),
    PrepareStop,
    CreateInvoice(Amount, Duration),
    CancelInvoice(InvoiceId),
    ReplaceInvoice(InvoiceId, Amount),
    Pay {
        order: Order,
        id_use: IdUse,
        /// What the order's invoice names as its original.
        original: Option<InvoiceId>,
    },
    Part {
        id: PaymentId,
        route: Vec<RouteHop>,
        amount: Amount,
    },
    AbortParts(PaymentId),
    Attempt {
        id: PaymentId,
        route: Vec<RouteHop>,
    },
    HubAttempt {
        id: PaymentId,
        reservation: ReservationId,
        route: Vec<RouteHop>,
        part: Option<Amount>,
    },
    Reserve {
        order: ReservationOrder,
        route: Vec<RouteHop>,
    },
    CloseReservation(ReservationId),
    Voucher(PaymentId),
    Close {
        channel: ChannelId,
        force: bool,
    },
    Refill {
        channel: ChannelId,
        deposit: Amount,
    },
    QueryChannel(Address),
    SyncFailure,
    /// Signs a sync without further actions, so that the next one has another nonce and sequence.
    PrepareSync,
    View {
        ticket: SyncTicket,
        view: Shared<Signed<AccountView>>,
        /// Whether `view` is the ledger's prompt answer to the sync of `ticket`.
        is_trusted: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Node {
    pub identity: Identity,
    pub engine: Engine,
    pub disk: Disk,
    pub is_stalled: bool,
    /// Its payers keep it, so it survives a boot.
    pub newest_invoice: Option<InvoiceId>,
    pub config: EngineConfig,
    pub boot_count: u32,
    /// Whether a view from a gateway has made this boot report an old ledger.
    pub has_doubted_late_view: bool,
    admission: AdmitAll,
    /// The messages that wait for an answer.
    topics: BTreeSet<Topic>,
    unfinished_commit: Option<WriteBatch>,
}

impl Node {
    /// The node's first messages come out with its first input.
    pub fn boot(
        now: Now,
        identity: Identity,
        config: EngineConfig,
        disk: Disk,
        boot_count: u32,
    ) -> Self {
        let admission = AdmitAll { is_reachable: true };
        let seed = hash("test-boot", &(identity.key(), boot_count)).0;
        let context = build_context(now, &disk, &admission);
        let engine =
            Engine::boot(context, config.clone(), identity.clone(), disk.list.clone(), seed);
        Self {
            identity,
            engine: engine.unwrap(),
            disk,
            is_stalled: false,
            newest_invoice: None,
            config,
            boot_count,
            has_doubted_late_view: false,
            admission,
            topics: BTreeSet::new(),
            unfinished_commit: None,
        }
    }

    /// The status of invoice `id`, if the node has a record of it.
    pub fn get_invoice_status(&self, now: Now, id: InvoiceId) -> Option<InvoiceStatus> {
        let invoice =
            self.engine.get_invoice(build_context(now, &self.disk, &self.admission), id).unwrap();
        invoice.map(|(_, status)| status)
    }

    pub fn handle_input(&mut self, now: Now, input: Input) -> Vec<Effect> {
        let (engine, context) = (&mut self.engine, build_context(now, &self.disk, &self.admission));
        match input {
            Input::Message { sender, nonce, message } => {
                engine.handle_message(context, sender, nonce, Message::clone(&message)).unwrap();
            }
            Input::Retransmit => self.topics.retain(|topic| engine.retransmit(*topic)),
            Input::Timeout => engine.handle_timeout(context),
            Input::Boot(disk) => {
                let (identity, config) = (self.identity.clone(), self.config.clone());
                let booted = Self::boot(now, identity, config, disk, self.boot_count + 1);
                *self = Self { newest_invoice: self.newest_invoice, ..booted };
            }
            Input::SetReachable(is_reachable) => self.admission = AdmitAll { is_reachable },
            Input::PrepareStop => engine.prepare_stop(context),
            Input::SetStalled(is_stalled) => self.is_stalled = is_stalled,
            Input::CreateInvoice(amount, lifetime) => {
                let invoice = engine.create_invoice(context, amount, String::new(), lifetime);
                self.newest_invoice = Some(invoice.unwrap().id);
            }
            Input::ReplaceInvoice(id, amount) => {
                let id = engine.replace_invoice(context, id, amount, String::new(), TIMEOUT);
                self.newest_invoice = Some(id.unwrap());
            }
            Input::CancelInvoice(id) => engine.cancel_invoice(context, id),
            Input::Pay { order, id_use, original } => {
                let result = (engine.admit_invoice_payment(context, &order, original, id_use))
                    .and_then(|()| engine.start_payment(context, order, TIMEOUT, id_use));
                assert!(matches!(result, Ok(_) | Err(RequestError::Refused(_))), "{result:?}");
            }
            Input::Part { id, route, amount } => engine.start_part(context, id, &route, amount),
            Input::AbortParts(id) => engine.abort_parts(context, id),
            Input::Attempt { id, route } => engine.start_attempt(context, id, &route),
            Input::HubAttempt { id, reservation, route, part } => {
                engine.start_hub_attempt(context, id, reservation, &route, part)
            }
            // A refusal shows in that the reservation does not exist.
            Input::Reserve { order, route } => {
                engine.start_reservation(context, &order, &route).unwrap_or(())
            }
            Input::CloseReservation(id) => _ = engine.close_reservation(context, id),
            Input::Voucher(id) => _ = engine.request_voucher(context, id, Amount::MAX),
            // A node with an old channel list does not know the channel.
            Input::Close { channel, force } => engine.close_channel(channel, force).unwrap_or(()),
            // A refusal shows in that nothing is queued.
            Input::Refill { channel, deposit } => _ = engine.refill_channel(channel, deposit),
            Input::SyncFailure => engine.handle_sync_failure(),
            Input::QueryChannel(peer) => engine.query_channel(peer),
            Input::PrepareSync => {
                _ = engine.prepare_sync(now.monotonic, Vec::new(), SyncMode::Normal)
            }
            Input::View { ticket, view, is_trusted } => {
                match engine.handle_account_view(context, &ticket, &view) {
                    Err(error @ (ViewError::Recovering | ViewError::OldDatabase(_))) => {
                        self.has_doubted_late_view |= !is_trusted && error != ViewError::Recovering;
                        engine.handle_sync_failure()
                    }
                    Err(
                        ViewError::Superseded | ViewError::Invalid | ViewError::OtherLedger { .. },
                    ) if !is_trusted => {}
                    result => result.unwrap(),
                }
            }
        }
        self.engine.take_lock_offers();
        self.run_commits(now);
        let effects: Vec<_> = std::iter::from_fn(|| self.engine.poll_effect()).collect();
        self.topics.extend(effects.iter().filter_map(|effect| match effect {
            Effect::Send(outgoing) => outgoing.topic,
            _ => None,
        }));
        // Topics that are answered would only distinguish equivalent states.
        let mut probe = self.engine.clone();
        self.topics.retain(|topic| probe.retransmit(*topic));
        effects
    }

    fn run_commits(&mut self, now: Now) {
        loop {
            if self.unfinished_commit.is_none() {
                self.unfinished_commit =
                    self.engine.begin_commit(build_context(now, &self.disk, &self.admission));
            }
            let Some(batch) = self.unfinished_commit.take_if(|_| !self.is_stalled) else { return };
            self.disk.store.apply(&batch);
            if let Some(list) = batch.channel_list {
                self.disk.list = list;
            }
            self.engine.finish_commit();
        }
    }
}
