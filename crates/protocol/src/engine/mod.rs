//! All channels and payments of one node.
//!
//! Inputs change memory and queue operations. [`Engine::begin_commit`] then signs once per changed
//! channel and returns one atomic batch, so whatever arrives during an fsync shares the next
//! signature and the next fsync.

mod channel_set;
mod config;
pub(crate) mod holdings;
mod hub_channels;
mod io;
mod ledger_actions;
mod ledger_client;
pub(crate) mod metadata;
mod outbox;
pub(crate) mod paid_ids;
mod payee;
mod payer;
mod recovery;
mod relay;
mod replacement;
mod requests;
mod roles;
mod services;
mod trace;
mod views;
mod virtual_channel;

use channel_set::{ChannelSet, MessageTimes};
pub use config::{Defect, EngineConfig, Experiments, FundingLimits};
pub use hub_channels::HubChannelView;
pub use io::{Admission, Context, Effect, LockOffer, Outgoing, RequestError, Topic};
use ledger_client::LedgerClient;
pub use ledger_client::{SyncMode, SyncTicket, ViewError};
use meshpay_base::Instant;
pub(crate) use payee::IncomingRecord;
use recovery::history_verifier::HistoryVerifier;
pub use recovery::history_verifier::{HistoryScope, UnpaidWitness};
use roles::Roles;
use services::{Scope, Services};
pub use virtual_channel::FundingHop;
use virtual_channel::{Change, Event};

use crate::clock::Clock;
use crate::keys::{Identity, NodeKey};
use crate::ledger::ChannelList;
use crate::message::Message;
use crate::records::{FailureReason, HistoryEntry};
use crate::state::BootNonce;
use crate::store::{Key, Store, StoreError, WriteBatch, scan_records};

/// The protocol state of one boot of one node. After a [`StoreError`] it must be dropped.
///
/// It has no logic of its own: each method passes its input to the component that owns the state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Engine {
    services: Services,
    channels: ChannelSet,
    roles: Roles,
    ledger_client: LedgerClient,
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
        let next_sequence = newest.first().map_or(0, |entry| entry.sequence + 1);
        let own_key = identity.key();
        let clock = Clock::new(context.now.monotonic, list.ledger_time);
        let mut outbox = outbox::Outbox::default();
        let history_verifier = HistoryVerifier::load(context.store, &mut outbox, &list)?;
        let mut services =
            Services::new(config, identity, seed, clock, next_sequence, outbox, history_verifier);
        services.metadata = metadata::Metadata::load(context.store)?;
        let (mut channels, mut roles) = (ChannelSet::default(), Roles::default());
        let scope = &mut Scope::new(context, &mut services, &mut channels);
        match scope.load::<NodeKey>(Key::Owner)? {
            None => scope.services.outbox.put(Key::Owner, &own_key),
            Some(owner) if owner == own_key => {}
            Some(_) => return Err(StoreError::ForeignIdentity),
        }
        let (ledger_client, channel_ids) = LedgerClient::load(scope, list)?;
        scope.exclude_frozen_channels();
        scope.channels.load_hub_channels(scope.store, scope.services)?;
        roles.virtual_channels.load_outgoing(scope)?;
        roles.payer.load_payments(scope)?;
        roles.virtual_channels.load_incoming(scope, &mut roles.payee)?;
        roles.payee.invoices.load(scope)?;
        roles.payee.load_receipt_queries(scope)?;
        roles.recover_hub_payments(scope)?;
        roles.reconcile_channels(scope, &channel_ids)?;
        roles.payee.recover_provisional_payments(scope)?;
        Ok(Self { services, channels, roles, ledger_client })
    }

    /// Handles an authenticated `message` that the boot `nonce` of `sender` made.
    pub fn handle_message(
        &mut self,
        context: Context<'_>,
        sender: NodeKey,
        nonce: BootNonce,
        mut message: Message,
    ) -> Result<(), StoreError> {
        let Self { services, channels, roles, ledger_client } = self;
        let scope = &mut Scope::new(context, services, channels);
        let (mut change, times) = (None, MessageTimes::take(&mut message));
        match message {
            Message::Update { echo, update } => {
                let newest = scope.channels.get_newest(sender.to_address()).map(|it| it.id);
                if let Some(id) = scope.channels.select_channel(scope.services, sender, newest) {
                    change = scope.channels.handle_update(
                        scope.services,
                        context,
                        id,
                        nonce,
                        echo,
                        &update,
                    );
                }
            }
            Message::HubUpdate { channel, echo, update } => {
                if let Some(id) =
                    scope.channels.find_named_hub_channel(sender, channel).map(|it| it.id)
                {
                    change = scope.channels.handle_update(
                        scope.services,
                        context,
                        id,
                        nonce,
                        echo,
                        &update,
                    );
                }
            }
            Message::Handshake(handshake) => {
                scope.send_final_ranks((sender, nonce), handshake.channel)?;
                ledger_client.send_closed_backups(scope, sender, handshake.channel);
                if let Some(id) =
                    scope.channels.select_channel(scope.services, sender, Some(handshake.channel))
                {
                    change = scope.channels.handle_handshake(scope.services, id, nonce, handshake);
                }
            }
            Message::HubHandshake(handshake) => {
                if let Some(id) =
                    scope.channels.find_named_hub_channel(sender, handshake.channel).map(|it| it.id)
                {
                    change = scope.channels.handle_handshake(scope.services, id, nonce, handshake);
                }
            }
            Message::ChannelAnnouncement(id) => {
                if scope.channels.get(id).is_none() {
                    scope.services.send_to(sender, &[], Message::ChannelQuery, None);
                }
            }
            Message::ChannelQuery => {
                scope.channels.handle_channel_query(scope.services, sender);
                ledger_client.send_closed_channels(scope, sender);
                let is_restored = ledger_client.is_restored();
                scope.channels.send_summary(scope.services, (sender, nonce), is_restored);
            }
            Message::ChannelSummary(summary) => {
                let is_restored = ledger_client.is_restored();
                if scope.channels.handle_summary(scope.services, sender, *summary, is_restored) {
                    roles.reconcile_channels(scope, &[])?;
                }
            }
            Message::CloseNotice(id) => {
                scope.channels.handle_close_notice(scope.services, sender, id);
                if scope.channels.get(id).is_some() {
                    scope.update_superseded_boot(id);
                }
                scope.send_final_ranks((sender, nonce), id)?;
            }
            Message::FinalRanks(ranks) => {
                if scope.verify_store_by_final_ranks(sender, &ranks) {
                    roles.reconcile_channels(scope, &[ranks.channel])?;
                }
            }
            Message::ClosedChannel(statement) => {
                ledger_client.handle_closed_channel(scope, roles, sender, *statement)?
            }
            Message::Certificate(certificate) => {
                ledger_client.handle_certificate(scope, roles, sender, *certificate)?;
            }
            Message::Accept { payment_id, attempt, is_recovered, history, signature } => {
                let key = (sender, payment_id);
                roles.payer.handle_accept(
                    scope,
                    key,
                    (attempt, nonce),
                    (is_recovered, history),
                    &signature,
                )?;
            }
            Message::PartQuery { payment_id, attempt } => {
                roles.payer.send_decision(scope, (sender, payment_id), attempt)?;
            }
            Message::Secret { payment_id, secret, last_hop } => {
                roles.payee.handle_secret(scope, (sender, payment_id), secret, last_hop)?;
            }
            Message::Secrets { payment_id, set } => {
                roles.payee.handle_secrets(scope, (sender, payment_id), *set)?;
            }
            Message::Abort { payment_id, attempt } => {
                roles.payee.handle_abort(scope, (sender, payment_id), attempt)?;
            }
            Message::ClosePayment { payment_id, payer_locator } => {
                roles.payee.handle_close_payment(scope, (sender, payment_id), payer_locator)?;
            }
            Message::Receipt(receipt, secret) => {
                let receipt = receipt.expand(scope.services.identity.key(), sender);
                let secret = secret.filter(|secret| secret.to_hash() == receipt.terms.hash);
                roles.payer.handle_series_receipt(scope, &receipt, secret)?;
                roles.payer.handle_receipt_with_secret(scope, receipt, secret);
            }
            Message::Refusal { payment_id, attempt, history, signature } => {
                roles.payer.handle_refusal(
                    scope,
                    (sender, payment_id),
                    attempt,
                    history,
                    &signature,
                );
            }
            Message::Funder(message) => {
                roles
                    .handle_virtual_event(scope, Event::FunderMessage((sender, nonce), message))?;
            }
            Message::Beneficiary(message) => {
                roles.handle_virtual_event(
                    scope,
                    Event::BeneficiaryMessage((sender, nonce), message),
                )?;
            }
            Message::ReturnedReceipt(receipt) => {
                let receipt = receipt.expand(sender, scope.services.identity.key());
                roles.payee.handle_returned_receipt(scope, receipt, false)?;
            }
            Message::ReceiptQuery { payment_id } => {
                roles.payer.return_part_receipts(scope, (sender, payment_id))?;
            }
            Message::ReturnedParts(parts) => {
                roles.payee.handle_returned_parts(scope, sender, parts)?
            }
            Message::ReceiptAck { payment_id } => {
                roles.handle_virtual_event(scope, Event::ReceiptAck(sender, payment_id))?;
            }
            Message::ReturnedVoucher(returned) => {
                roles.handle_virtual_event(scope, Event::ReturnedVoucher(sender, returned))?;
            }
        }
        let lock_hints = times.map(|times| {
            let (clock, now) = (&mut scope.services.clock, context.now);
            scope.channels.read_times(clock, now, (sender, nonce), times)
        });
        let lock_hints = lock_hints.unwrap_or_default();
        change.map_or(Ok(()), |change| roles.handle_channel_change(scope, change, &lock_hints))
    }

    /// Ends the payments, invoices and accepted locks whose time has come. Queued locks expire in
    /// [`begin_commit`](Self::begin_commit).
    pub fn handle_timeout(&mut self, context: Context<'_>) {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payer.expire_payments(scope);
        roles.payee.handle_timeout(scope);
        if scope.services.config.has_defect(Defect::RefundOnClock) {
            roles.relay.release_overdue_locks(scope);
        }
        roles.handle_virtual_event(scope, Event::Timeout).expect("a timeout reads no record");
    }

    /// Fails every pending payment and ends the lifetime of every open invoice, before a stop. The next boot continues
    /// neither (P2, P6), and would need other nodes to tell that they are unpaid (S6, P13).
    pub fn prepare_stop(&mut self, context: Context<'_>) {
        let (scope, roles) = &mut self.enter_scope(context);
        for id in Vec::from_iter(roles.payer.iter_active_payments().map(|it| it.order.id)) {
            roles.payer.fail_uncommitted_payment(scope, id, FailureReason::Interrupted);
        }
        let invoices = &mut roles.payee.invoices;
        while let Some(deadline) = invoices.get_next_deadline() {
            invoices.expire(deadline);
        }
    }

    /// When to call [`handle_timeout`](Self::handle_timeout) and
    /// [`begin_commit`](Self::begin_commit) next.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        // The end of a commit is followed by a flush, which expires the queued locks.
        let is_idle = !self.services.outbox.is_committing();
        let queued = is_idle.then(|| self.channels.get_next_deadline()).flatten();
        let Roles { payer, payee, virtual_channels, .. } = &self.roles;
        let roles = [
            payer.get_next_deadline(),
            payee.get_next_deadline(),
            virtual_channels.get_next_deadline(),
        ];
        roles.into_iter().flatten().chain(queued).min()
    }

    /// Whether the message of `topic` is known to be answered. [`Self::retransmit`] then sends nothing.
    pub fn is_answered(&self, topic: Topic) -> bool {
        match topic {
            Topic::Channel(id) => self.channels.is_answered(id),
            Topic::Funder(_) | Topic::Beneficiary(_) => {
                self.roles.virtual_channels.is_answered(topic)
            }
            Topic::Payment(id) => !self.roles.payer.is_active(id),
            Topic::Accept(reference) => !self.roles.payee.has_lock(reference),
            Topic::ChannelQuery(_) | Topic::ReceiptQuery(..) | Topic::ReturnedReceipt(_) => false,
        }
    }

    /// Sends the message of `topic` again. Returns `false` if it has been answered.
    pub fn retransmit(&mut self, topic: Topic) -> bool {
        let Self { services, channels, roles, .. } = self;
        match topic {
            Topic::Channel(id) => channels.retransmit(services, id),
            Topic::Payment(id) => roles.payer.send_message(services, id),
            Topic::Accept(reference) => roles.payee.send_accept(services, reference),
            Topic::ReceiptQuery(payer, id) => roles.payee.send_receipt_query(services, (payer, id)),
            Topic::ChannelQuery(peer) => channels.send_channel_query(services, peer),
            Topic::Funder(_) | Topic::Beneficiary(_) | Topic::ReturnedReceipt(_) => {
                roles.virtual_channels.retransmit(services, topic)
            }
        }
    }

    /// Reports that `peer` has got a route, or with `is_neighbor` a direct link.
    pub fn handle_reachable_peer(&mut self, peer: meshpay_base::Address, is_neighbor: bool) {
        self.channels.handle_reachable_peer(&mut self.services, peer, is_neighbor);
    }

    /// Signs what changed and returns the batch to make durable. Returns `None` while an earlier
    /// commit is in progress, or if nothing needs to be written. Call it after every input.
    pub fn begin_commit(&mut self, context: Context<'_>) -> Option<WriteBatch> {
        self.channels.lock_offers.clear();
        if self.services.outbox.is_committing() {
            return None;
        }
        let Self { services, channels, roles, ledger_client } = self;
        let scope = &mut Scope::new(context, services, channels);
        scope.channels.suspend_hub_channels_after_loss(scope.services);
        scope.channels.poll_backup_wait(scope.services, context.now.monotonic);
        // A withdrawn lock releases its incoming lock, which touches another channel.
        roles.withdraw_unviable_locks(scope);
        roles.follow_hub_channels(scope);
        // A close starts by a request, a notice or a close flag, and each ends the reservations (V7).
        for id in scope.channels.list_touched_closing_channels() {
            roles
                .reconcile_virtual_channels(scope, Change::Closing(id))
                .expect("a close reads no record");
            roles.payee.invoices.expire_unpayable(scope);
        }
        roles.payer.expire_without_channel(scope);
        roles.payer.finish_failures(scope);
        roles.payee.invoices.finish_changed(scope.services);
        roles.virtual_channels.poll(scope, &roles.payer);
        ledger_client.record_store(scope);
        if scope.services.clock.poll_step(context.now) {
            scope.channels.announce_clock_step();
            roles.virtual_channels.handle_clock_step(context.now.monotonic);
        }
        scope.channels.flush(scope.services, context);
        let batch = scope.services.outbox.begin_commit()?;
        if scope.services.config.has_defect(Defect::NoFsync) {
            scope.services.outbox.release_before_commit();
        }
        Some(batch)
    }

    /// Reports that the batch of [`begin_commit`](Self::begin_commit) is durable.
    pub fn finish_commit(&mut self) {
        self.services.outbox.finish_commit();
    }

    /// Takes the offers that [`Admission::admit`] has judged since the last call of this method or of
    /// [`begin_commit`](Self::begin_commit). Each waits for an exchange on its channel.
    pub fn take_lock_offers(&mut self) -> Vec<LockOffer> {
        std::mem::take(&mut self.channels.lock_offers)
    }

    /// The next effect whose writes are durable.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.services.outbox.pop()
    }

    /// Emits [`Effect::Barrier`] once all that the engine knows now is durable.
    pub fn add_barrier(&mut self) {
        self.services.outbox.push(Effect::Barrier);
    }

    /// Aborts the open parts of the payment `id`, so that a new search can offer the whole amount.
    pub fn abort_parts(&mut self, context: Context<'_>, id: crate::terms::PaymentId) {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payer.abort_parts(scope, id);
    }

    /// The random value that names this boot. It goes with every message.
    pub fn boot_nonce(&self) -> BootNonce {
        self.services.boot_nonce
    }

    /// The number of authenticated messages that broke a rule.
    pub fn rejected_message_count(&self) -> u64 {
        self.services.rejected_message_count()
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

    fn enter_scope<'a>(&'a mut self, context: Context<'a>) -> (Scope<'a>, &'a mut Roles) {
        (Scope::new(context, &mut self.services, &mut self.channels), &mut self.roles)
    }
}
