//! All channels and payments of one node.
//!
//! Inputs change memory and queue operations. [`Engine::begin_commit`] then signs once per changed
//! channel and returns one atomic batch, so whatever arrives during an fsync shares the next
//! signature and the next fsync.

mod channels;
mod config;
mod invoices;
mod io;
mod ledger_actions;
mod ledger_client;
mod outbox;
mod payee;
mod payer;
mod relay;
mod trace;
mod views;

use std::collections::{BTreeMap, BTreeSet};

pub use config::{Defect, EngineConfig, Experiments};
pub use io::{Admission, Context, Effect, LockOffer, Outgoing, RequestError, Topic};
pub use ledger_client::ViewError;
use meshpay_base::{Address, Instant, Timestamp};
use outbox::{Key, Outbox, scan_records};

use crate::amount::Amount;
use crate::channel::{Channel, Transmission};
use crate::codec::{Digest, hash};
use crate::keys::{Identity, NodeKey};
use crate::ledger::ChannelList;
use crate::lock::ChannelId;
use crate::message::Message;
use crate::records::{Activity, HistoryEntry};
use crate::state::BootNonce;
use crate::store::{Store, StoreError, WriteBatch};

/// The protocol state of one boot of one node. After a [`StoreError`] it must be dropped.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Engine {
    config: EngineConfig,
    identity: Identity,
    seed: Digest,
    random_count: u64,
    boot_nonce: BootNonce,
    outbox: Outbox,
    channels: BTreeMap<ChannelId, Channel>,
    /// The channels with each peer, by generation.
    generations: BTreeMap<Address, BTreeMap<u32, ChannelId>>,
    /// The channels that the next flush looks at. A channel with queued locks stays in it.
    touched: BTreeSet<ChannelId>,
    ledger: LedgerKnowledge,
    visits: ledger_actions::VisitProgress,
    payer: payer::Payer,
    payee: payee::Payee,
    invoices: invoices::OpenInvoices,
    /// The nodes that were asked for a channel that this node does not know (S9).
    queried_peers: BTreeSet<Address>,
    next_history_sequence: u64,
    rejected_message_count: u64,
}

/// What the node knows of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct LedgerKnowledge {
    key: Option<NodeKey>,
    time: Timestamp,
    account_balance: Amount,
    /// Whether the ledger listed the node's channels in this boot, so that none is missing.
    is_synchronized: bool,
}

impl Engine {
    /// Loads the node from its channel list and store, and starts to resume every channel. `seed`
    /// must be secret and random at every boot.
    pub fn boot(
        context: Context<'_>,
        config: EngineConfig,
        identity: Identity,
        list: ChannelList,
        seed: [u8; 32],
    ) -> Result<Self, StoreError> {
        let newest = Self::list_history(context.store, None, 1)?;
        let mut engine = Self {
            config,
            identity,
            seed: Digest(seed),
            random_count: 0,
            boot_nonce: BootNonce(hash("boot-nonce", &seed).truncate()),
            outbox: Outbox::default(),
            channels: BTreeMap::new(),
            generations: BTreeMap::new(),
            touched: BTreeSet::new(),
            ledger: LedgerKnowledge {
                key: list.ledger_key,
                time: list.ledger_time,
                account_balance: list.account_balance,
                is_synchronized: false,
            },
            visits: ledger_actions::VisitProgress::default(),
            payer: payer::Payer::default(),
            payee: payee::Payee::default(),
            invoices: invoices::OpenInvoices::default(),
            queried_peers: BTreeSet::new(),
            next_history_sequence: newest.first().map_or(0, |entry| entry.sequence + 1),
            rejected_message_count: 0,
        };
        match engine.outbox.get::<NodeKey>(context.store, Key::Owner)? {
            None => engine.outbox.put(Key::Owner, &engine.identity.key()),
            Some(owner) if owner == engine.identity.key() => {}
            Some(_) => return Err(StoreError::ForeignIdentity),
        }
        for listing in list.channels {
            engine.load_channel(context, listing)?;
        }
        engine.load_payments(context)?;
        engine.review_all_channels(context)?;
        Ok(engine)
    }

    /// Handles an authenticated `message` that the boot `nonce` of `sender` made.
    pub fn handle_message(
        &mut self,
        context: Context<'_>,
        sender: NodeKey,
        nonce: BootNonce,
        message: Message,
    ) -> Result<(), StoreError> {
        match message {
            Message::Update { echo, update } => {
                self.handle_update(context, sender, nonce, echo, &update)
            }
            Message::Handshake(handshake) => {
                self.handle_handshake(context, sender, nonce, handshake)
            }
            Message::ChannelQuery => {
                self.handle_channel_query(sender);
                Ok(())
            }
            Message::Certificate(certificate) => self.handle_certificate(context, *certificate),
            Message::Accept { payment_id, hash, is_recovered, signature } => {
                self.handle_accept(context, (sender, payment_id), hash, is_recovered, &signature);
                Ok(())
            }
            Message::Secret { payment_id, secret, last_hop } => {
                self.handle_secret(context, (sender, payment_id), secret, last_hop)
            }
            Message::Abort { payment_id, hash } => {
                self.handle_abort(context, (sender, payment_id), hash)
            }
            Message::ClosePayment { payment_id, payer_locator } => {
                self.handle_close_payment(context, (sender, payment_id), payer_locator)
            }
            Message::Receipt(receipt) => {
                self.handle_receipt(context, receipt.expand(self.identity.key(), sender));
                Ok(())
            }
            Message::Refusal { payment_id, hash, signature } => {
                self.handle_refusal(context, (sender, payment_id), hash, &signature);
                Ok(())
            }
        }
    }

    /// Fails the payments whose deadline has come. Queued locks expire in
    /// [`begin_commit`](Self::begin_commit).
    pub fn handle_timeout(&mut self, context: Context<'_>) {
        self.expire_payments(context);
        if self.config.has_defect(Defect::RefundOnClock) {
            self.release_overdue_locks(context);
        }
    }

    /// When to call [`handle_timeout`](Self::handle_timeout) and
    /// [`begin_commit`](Self::begin_commit) next.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        // The end of a commit is followed by a flush, which expires the queued locks.
        let touched = self.touched.iter().filter(|_| !self.outbox.is_committing());
        let queued = touched.flat_map(|id| &self.channels[id].queued_locks);
        queued.map(|queued| queued.expires_at).chain(self.payer.get_next_deadline()).min()
    }

    /// Sends the message of `topic` again. Returns `false` if it has been answered.
    pub fn retransmit(&mut self, topic: Topic) -> bool {
        match topic {
            Topic::Channel(id) => {
                let expects_reply = self.channels.get(&id).is_some_and(Channel::expects_reply);
                if expects_reply {
                    self.touch(id).request_transmission(Transmission::Update);
                }
                expects_reply
            }
            Topic::Payment(id) => self.send_payer_message(id),
            Topic::Accept(reference) => self.send_accept(reference),
            Topic::ChannelQuery(peer) => self.send_channel_query(peer),
        }
    }

    /// Signs what changed and returns the batch to make durable. Returns `None` while an earlier
    /// commit is in progress, or if nothing needs to be written. Call it after every input.
    pub fn begin_commit(&mut self, context: Context<'_>) -> Option<WriteBatch> {
        if self.outbox.is_committing() {
            return None;
        }
        self.flush_channels(context);
        let batch = self.outbox.begin_commit()?;
        if self.config.has_defect(Defect::NoFsync) {
            self.outbox.release_before_commit();
        }
        Some(batch)
    }

    /// Reports that the batch of [`begin_commit`](Self::begin_commit) is durable.
    pub fn finish_commit(&mut self) {
        self.outbox.finish_commit();
    }

    /// The next effect whose writes are durable.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.outbox.pop()
    }

    /// Emits [`Effect::Barrier`] once all that the engine knows now is durable.
    pub fn add_barrier(&mut self) {
        self.outbox.push(Effect::Barrier);
    }

    /// The random value that names this boot. It goes with every message.
    pub fn boot_nonce(&self) -> BootNonce {
        self.boot_nonce
    }

    /// The number of authenticated messages that broke a rule.
    pub fn rejected_message_count(&self) -> u64 {
        self.rejected_message_count
    }

    /// The newest `limit` durable history entries with a sequence below `before`, newest first.
    pub fn list_history(
        store: &dyn Store,
        before: Option<u64>,
        limit: usize,
    ) -> Result<Vec<HistoryEntry>, StoreError> {
        scan_records(
            store,
            Key::for_history(0),
            Key::for_history(before.unwrap_or(u64::MAX)),
            limit,
        )
    }

    fn append_history(&mut self, context: Context<'_>, activity: Activity) {
        let sequence = self.next_history_sequence;
        self.next_history_sequence += 1;
        let entry = HistoryEntry { sequence, time: context.now.wall, activity };
        self.outbox.put(Key::for_history(sequence), &entry);
    }

    /// Unpredictable bytes: a hash of the boot's secret seed and a counter.
    fn draw_random<const N: usize>(&mut self) -> [u8; N] {
        self.random_count += 1;
        hash("random", &(self.seed, self.random_count)).truncate()
    }

    /// The channel `id`, marked for the next flush.
    fn touch(&mut self, id: ChannelId) -> &mut Channel {
        self.touched.insert(id);
        self.channels.get_mut(&id).expect("channels are never removed")
    }

    /// The channels with `peer`, oldest first.
    fn iter_channels_with(&self, peer: Address) -> impl DoubleEndedIterator<Item = &Channel> {
        let ids = self.generations.get(&peer).into_iter().flat_map(BTreeMap::values);
        ids.map(|id| &self.channels[id])
    }

    fn get_newest_channel(&self, peer: Address) -> Option<&Channel> {
        self.iter_channels_with(peer).next_back()
    }

    /// Sends `message` to the payer or payee `receiver`.
    fn send_to(
        &mut self,
        receiver: NodeKey,
        locator: &[u8],
        message: Message,
        topic: Option<Topic>,
    ) {
        let outgoing = Outgoing::new(receiver.to_address(), Some(receiver), message);
        self.outbox.push(Effect::Send(Box::new(Outgoing {
            locator: locator.to_vec(),
            topic,
            ..outgoing
        })));
    }
}
