//! The requests of the engine's caller: payments, invoices, channels and the ledger.

use std::time::Duration;

use meshpay_base::{Address, NodeKind};
use meshpay_base::{Instant, Now, Timestamp};
use minicbor::bytes::{ByteSlice, ByteVec};

use super::recovery::history_verifier::{BootIndex, HistoryScope, UnpaidWitness};
use super::{Context, Engine, RequestError, Scope, SyncMode, SyncTicket, ViewError, ledger_client};
use crate::amount::{Amount, FeePolicy};
use crate::codec::Stored;
use crate::keys::NodeKey;
use crate::ledger::{
    AccountView, Action, Certificate, KnownListings, SealedAnswer, SealedRequest, Signed,
    SyncRequest,
};
use crate::lock::{ChannelId, ReleaseCause};
use crate::onion::RouteHop;
use crate::records::{
    FailureReason, HistoryState, IdUse, InvoiceRecord, InvoiceStatus, Order, Payment,
};
use crate::state::Opening;
use crate::store::{Key, Store, StoreError};
use crate::terms::{InvoiceId, PaymentId};
use crate::view::{ProposalView, Refusal};

impl Engine {
    /// Stores the router's table with the next commit.
    pub fn store_routing_table(&mut self, bytes: &[u8]) {
        self.services.outbox.put(Key::RoutingTable, &<&ByteSlice>::from(bytes));
    }

    /// The bytes of the last [`store_routing_table`](Self::store_routing_table).
    pub fn load_routing_table(&self, store: &dyn Store) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.services.outbox.get::<ByteVec>(store, Key::RoutingTable)?.map(Vec::from))
    }

    /// Stores the mesh's map of the kiosks with the next commit.
    pub fn store_kiosk_map(&mut self, bytes: &[u8]) {
        self.services.outbox.put(Key::KioskMap, &<&ByteSlice>::from(bytes));
    }

    /// The bytes of the last [`store_kiosk_map`](Self::store_kiosk_map).
    pub fn load_kiosk_map(&self, store: &dyn Store) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.services.outbox.get::<ByteVec>(store, Key::KioskMap)?.map(Vec::from))
    }

    /// Stores the refill policy's record with the next commit.
    pub fn put_refill_record(&mut self, record: &impl Stored) {
        self.services.outbox.put(Key::RefillPolicy, record);
    }

    /// The last argument of [`put_refill_record`](Self::put_refill_record).
    pub fn get_refill_record<T: Stored>(&self, store: &dyn Store) -> Result<Option<T>, StoreError> {
        self.services.outbox.get(store, Key::RefillPolicy)
    }

    /// Stores the queued requests and their rejections with the next commit.
    pub fn put_forwarded_requests(&mut self, record: &impl Stored) {
        self.services.outbox.put(Key::ForwardedRequests, record);
    }

    /// The last argument of [`put_forwarded_requests`](Self::put_forwarded_requests).
    pub fn get_forwarded_requests<T: Stored>(
        &self,
        store: &dyn Store,
    ) -> Result<Option<T>, StoreError> {
        self.services.outbox.get(store, Key::ForwardedRequests)
    }

    /// Returns the highest sequence of this node's syncs that its store or a view has shown.
    pub fn get_sync_sequence(&self) -> u64 {
        self.ledger_client.get_sync_sequence()
    }

    /// Gives the next sync a new sequence. Call it only after a view of this boot (U5a).
    pub fn raise_sync_sequence(&mut self) {
        self.ledger_client.order.raise_sequence(&mut self.services);
    }

    /// Sets where this node is. Locks and requests to close carry it to the payee.
    pub fn set_locator(&mut self, locator: Vec<u8>) {
        self.roles.payer.set_locator(locator);
    }

    /// Sets what this node keeps of each lock that it forwards from now on.
    pub fn set_fees(&mut self, fees: FeePolicy) {
        self.services.config.fees = fees;
    }

    /// Starts the payment of `order`, unless it exists. Returns whether it needs attempts.
    pub fn start_payment(
        &mut self,
        context: Context<'_>,
        order: Order,
        timeout: Duration,
        id_use: IdUse,
    ) -> Result<bool, RequestError> {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payer.start_payment(scope, order, timeout, id_use)
    }

    /// Offers a lock along `route`, which runs from the first hop to the payee. The fee of a hop
    /// goes to the node before it, so that of the first is ignored. If the payment is pending and
    /// the attempt cannot start, [`Effect::AttemptFailed`](super::Effect::AttemptFailed) follows.
    pub fn start_attempt(&mut self, context: Context<'_>, id: PaymentId, route: &[RouteHop]) {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payer.start_attempt(scope, id, route, None, None);
    }

    /// As [`start_attempt`](Self::start_attempt), for a part of the payment that gives the payee
    /// `amount`. The payment is committed once accepted parts add up to its amount (M1).
    pub fn start_part(
        &mut self,
        context: Context<'_>,
        id: PaymentId,
        route: &[RouteHop],
        amount: Amount,
    ) {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payer.start_attempt(scope, id, route, Some(amount), None);
    }

    /// This node's estimate of the ledger's time.
    pub fn get_time(&self, now: Now) -> Timestamp {
        self.services.clock.get_time(now)
    }

    /// Stores the wallet's one record with the next commit. The engine never reads it.
    pub fn put_wallet_record(&mut self, record: &impl Stored) {
        self.services.outbox.put(Key::Wallet, record);
    }

    /// The last argument of [`put_wallet_record`](Self::put_wallet_record).
    pub fn get_wallet_record<T: Stored>(&self, store: &dyn Store) -> Result<Option<T>, StoreError> {
        self.services.outbox.get(store, Key::Wallet)
    }

    /// Stores the wallet's part of the town's roster with the next commit.
    pub fn put_town_record(&mut self, record: &impl Stored) {
        self.services.outbox.put(Key::Town, record);
    }

    /// The last argument of [`put_town_record`](Self::put_town_record).
    pub fn get_town_record<T: Stored>(&self, store: &dyn Store) -> Result<Option<T>, StoreError> {
        self.services.outbox.get(store, Key::Town)
    }

    /// Fails the payment `id` if it is pending (P5).
    pub fn fail_payment(&mut self, context: Context<'_>, id: PaymentId, reason: FailureReason) {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payer.fail_uncommitted_payment(scope, id, reason);
    }

    /// The payment `id`. Its status may not be durable yet.
    pub fn get_payment(
        &self,
        store: &dyn Store,
        id: PaymentId,
    ) -> Result<Option<Payment>, StoreError> {
        self.roles.payer.get_payment(&self.services.outbox, store, id)
    }

    /// This node's payment of the invoice `id` of `payee`, unless there is none or it has failed.
    pub fn find_invoice_payment(
        &self,
        store: &dyn Store,
        payee: NodeKey,
        id: InvoiceId,
    ) -> Result<Option<Payment>, StoreError> {
        self.roles.payer.find_invoice_payment(&self.services.outbox, store, payee, id)
    }

    /// Whether the store has a record of every payment and invoice that this node ever had (S10).
    pub fn get_history_state(&self) -> HistoryState {
        self.services.history_verifier.get_state(HistoryScope::All, BootIndex::MIN)
    }

    /// Confirms that no payment in `scope` was ever made of which the store has no record (S10).
    pub fn confirm_unpaid(&self, scope: HistoryScope) -> Result<UnpaidWitness, HistoryState> {
        self.services.history_verifier.confirm_unpaid(scope, BootIndex::MIN)
    }

    /// As [`get_history_state`](Self::get_history_state), but also for the channels that a disk image
    /// may lack. It needs this boot's ledger sync.
    pub fn get_history_state_on_any_channel(&self) -> HistoryState {
        let result = self
            .services
            .history_verifier
            .confirm_unpaid_on_any_channel(HistoryScope::All, BootIndex::MIN);
        result.err().unwrap_or(HistoryState::Complete)
    }

    /// Whether the store has a record of every payment to `payee`, on any channel. It needs this boot's
    /// ledger sync.
    pub fn get_sent_history(&self, payee: NodeKey) -> HistoryState {
        let scope = HistoryScope::Sent(Some(payee.to_address()));
        let result =
            self.services.history_verifier.confirm_unpaid_on_any_channel(scope, BootIndex::MIN);
        result.err().unwrap_or(HistoryState::Complete)
    }

    /// As [`confirm_unpaid`](Self::confirm_unpaid), for a payment id that has no record. It needs this
    /// boot's ledger sync.
    pub fn confirm_no_payment(&self) -> Result<UnpaidWitness, HistoryState> {
        self.services
            .history_verifier
            .confirm_unpaid_on_any_channel(HistoryScope::Sent(None), BootIndex::MIN)
    }

    /// As [`confirm_unpaid`](Self::confirm_unpaid), for an invoice `id` that has no record.
    pub fn confirm_no_invoice(&self, id: InvoiceId) -> Result<UnpaidWitness, HistoryState> {
        self.services.confirm_no_invoice(id)
    }

    /// Whether the invoice `id`, which has no record, may be an old unpaid one that this store has deleted.
    pub fn may_have_pruned_invoice(&self, id: InvoiceId) -> bool {
        self.roles.payee.invoices.may_have_pruned() && self.services.has_own_tag(id)
    }

    /// Notes that the payment `id` will refund `sale`. Returns whether the store would show an earlier
    /// refund of it.
    pub fn register_refund(
        &mut self,
        context: Context<'_>,
        sale: &crate::Terms,
        id: PaymentId,
    ) -> Result<HistoryState, StoreError> {
        self.enter_scope(context).0.register_refund(sale, id)
    }

    /// The payments that are not final.
    pub fn iter_active_payments(&self) -> impl ExactSizeIterator<Item = &Payment> {
        self.roles.payer.iter_active_payments()
    }

    /// Returns whether an invoice awaits the end of its lifetime.
    pub fn has_open_invoice(&self) -> bool {
        self.roles.payee.invoices.get_next_deadline().is_some()
    }

    /// Creates an invoice that takes new locks for `lifetime`, or until the next boot.
    pub fn create_invoice(
        &mut self,
        context: Context<'_>,
        amount: Amount,
        memo: String,
        lifetime: Duration,
    ) -> Result<InvoiceRecord, RequestError> {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payee.invoices.prune(scope)?;
        let id = scope.services.draw_invoice_id(None);
        Ok(roles.payee.invoices.create(scope, id, amount, memo, lifetime)?)
    }

    /// The invoice `id` and its status, which may not be durable yet.
    pub fn get_invoice(
        &self,
        context: Context<'_>,
        id: InvoiceId,
    ) -> Result<Option<(InvoiceRecord, InvoiceStatus)>, StoreError> {
        self.roles.payee.invoices.get(&self.services.outbox, context, id)
    }

    /// Why this node would refuse a new payment of `amount` for its invoice `id`.
    pub fn check_invoice(
        &mut self,
        context: Context<'_>,
        id: InvoiceId,
        amount: Amount,
    ) -> Result<Option<ReleaseCause>, StoreError> {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payee.invoices.check_quote(scope, id, amount)
    }

    /// The peers of the open channels on which this node would refuse a payment of its open invoice `id` (S10).
    pub fn list_excluded_peers(&mut self, context: Context<'_>, id: InvoiceId) -> Vec<Address> {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payee.invoices.list_excluded_peers(scope, id)
    }

    /// The newest `limit` durable invoices with a sequence below `before`, newest first.
    pub fn list_invoices(
        &self,
        context: Context<'_>,
        before: Option<u64>,
        limit: usize,
    ) -> Result<Vec<(InvoiceRecord, InvoiceStatus)>, StoreError> {
        self.roles.payee.invoices.list(&self.services.outbox, context, before, limit)
    }

    /// As [`list_invoices`](Self::list_invoices), for those that are open, checking or unknown.
    pub fn list_unfinished_invoices(
        &self,
        context: Context<'_>,
        before: Option<u64>,
        limit: usize,
    ) -> Result<Vec<(InvoiceRecord, InvoiceStatus)>, StoreError> {
        self.roles.payee.invoices.list_unfinished(&self.services.outbox, context, before, limit)
    }

    /// Makes invoice `id` take no new lock, and releases those that can be released (P13).
    pub fn cancel_invoice(&mut self, context: Context<'_>, id: InvoiceId) {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payee.cancel_invoice(scope, id);
    }

    /// The opening of the next channel with `peer`, for [`sign_opening`](Self::sign_opening).
    pub fn make_opening(
        &self,
        peer: (NodeKey, NodeKind),
        deposit: Amount,
        peer_deposit: Amount,
    ) -> Result<Opening, Refusal> {
        let (ledger_key, _) = self.ledger_client.get_certification();
        ledger_client::make_opening(
            &self.services,
            &self.channels,
            ledger_key,
            peer,
            deposit,
            peer_deposit,
        )
    }

    /// The action that agrees to `opening`.
    pub fn sign_opening(&self, opening: Opening) -> Action {
        ledger_client::sign_opening(&self.services, opening)
    }

    /// The action that agrees to `opening` only while the peer proposes it.
    pub fn sign_acceptance(&self, opening: Opening) -> Action {
        Action::Accept { signature: self.services.identity.sign(&opening.to_digest()), opening }
    }

    /// The proposals by and to this node, as of its last sync.
    pub fn iter_proposals(&self) -> impl Iterator<Item = ProposalView> {
        self.ledger_client.iter_proposals(self.services.identity.key())
    }

    /// The answers that this node gives to proposals by itself.
    pub fn answer_proposals(&self) -> Vec<Action> {
        self.ledger_client.answer_proposals(&self.services, &self.channels)
    }

    /// Returns how many more channels this node may accept by itself.
    pub fn count_automatic_slots(&self) -> usize {
        super::ledger_client::count_automatic_slots(&self.channels)
    }

    /// Whether the ledger's operator has opened channel `id`. This verifies a signature.
    pub fn is_provisioned(&self, id: ChannelId) -> bool {
        self.channels.iter().any(|it| it.id == id && it.get_listing().certificate.is_provisioned())
    }

    /// Asks the ledger to raise this node's cumulative deposit in channel `id` to `deposit` (D1). The request is
    /// stored, replaces an earlier one, and is part of every sync until a view decides it.
    pub fn refill_channel(&mut self, id: ChannelId, deposit: Amount) -> Result<(), Refusal> {
        let sequence = self.get_sync_sequence();
        let was_queued = self.channels.get(id).is_some_and(|it| it.find_queued_deposit().is_some());
        self.channels.refill_channel(&mut self.services, id, deposit, sequence)?;
        if was_queued && self.channels[id].find_queued_deposit().is_none() {
            self.ledger_client.order.record_cancellation(&mut self.services);
        }
        Ok(())
    }

    /// Whether the balances of channel `id` are only those of its opening, because the store has lost its copy.
    pub fn is_copy_lost(&self, id: ChannelId) -> bool {
        self.channels.get(id).is_some_and(|it| !it.is_resumed && it.copy.state.version == 0)
            && !self.services.get_channel_metadata(id).is_known_since_opening
    }

    /// Asks for the close of channel `id`. With `force`, the ledger pays after the dispute window even
    /// if the peer never answers.
    pub fn close_channel(&mut self, id: ChannelId, force: bool) -> Result<(), Refusal> {
        self.channels.close_channel(id, force)
    }

    /// Fails if a forced close of channel `id` could pay out an old copy: neither a resume nor the
    /// peer's submission vouches for this one.
    pub fn check_forced_close(&self, id: ChannelId) -> Result<(), Refusal> {
        let channel = self.channels.get(id).ok_or(Refusal::UnknownChannel(id))?;
        let has_window = channel.get_dispute().is_some_and(|dispute| dispute.ends_at.is_some());
        if self.channels.is_old_copy(id) && !channel.has_peer_submitted() && !has_window {
            let total = channel.get_total();
            return Err(Refusal::UnconfirmedState {
                id,
                balance: channel.get_signed_balance(),
                total,
            });
        }
        Ok(())
    }

    /// Whether the ledger may have an update that this node waits for: on a proposal, a refill, a close or a
    /// pending lock.
    pub fn is_awaiting_ledger(&self) -> bool {
        self.iter_proposals().any(|it| it.is_outgoing && it.refusal.is_none())
            || self.channels.iter().any(|channel| {
                let funding = channel.get_funding_set(channel.copy.side);
                channel.is_closing() && !channel.is_closed()
                    || channel.find_queued_deposit().is_some()
                    || channel.is_closed()
                        && (channel.iter_unresolved_locks().next().is_some()
                            || funding.count_open() > 0)
            })
    }

    /// Estimates the time since the ledger built the last view that this node has applied.
    pub fn estimate_view_age(&self, now: Now) -> Duration {
        self.services.clock.get_time(now) - self.services.clock.get_signed_time()
    }

    /// The pinned key of the ledger.
    pub fn get_ledger_key(&self) -> Option<NodeKey> {
        self.ledger_client.get_certification().0
    }

    /// Returns the key for a sync through a gateway: the pinned one, or else the certifier of all channels (S9f).
    pub fn find_gateway_ledger_key(&self) -> Option<NodeKey> {
        self.channels.find_gateway_ledger_key()
    }

    /// Returns the pinned ledger's certificate of one of this node's channels that is not private.
    pub fn find_public_certificate(&self) -> Option<&Certificate> {
        let mut certificates = self.channels.iter().map(|it| &it.get_listing().certificate);
        certificates
            .find(|it| Some(it.signer) == self.get_ledger_key() && !it.body.opening.is_private)
    }

    /// If history was lost, the sequence of the first entry after the last gap.
    pub fn get_loss_sequence(&self) -> Option<u64> {
        self.services.history_verifier.get_loss_sequence()
    }

    /// Whether the node was once restored, and cannot yet tell whether that has lost payments.
    pub fn has_unverified_restore(&self) -> bool {
        self.services.history_verifier.has_unverified_restore()
    }

    /// Whether the token in `terms` proves that they return a payment of this node (P14).
    pub fn is_received_refund(&self, terms: &crate::Terms) -> bool {
        terms.is_refund_to(&self.services.identity)
    }

    /// Whether every channel peer's answer is needed: the store is old, so that only they know the
    /// balances, or an invoice of an earlier boot is unfinished (V15a).
    pub fn is_awaiting_all_peers(&self) -> bool {
        self.services.history_verifier.has_old_store()
            || self.roles.payee.invoices.has_unverified_boot()
    }

    /// Whether the channel list was restored and may lack channels that only the peers know (S9).
    pub fn is_restored(&self) -> bool {
        self.ledger_client.is_restored()
    }

    /// Whether the channel list is restored, or may be from a disk image that a peer has exposed or
    /// that no peer could expose (S9).
    pub fn may_lack_channel(&self) -> bool {
        let has_open_channel = || self.channels.iter().any(|channel| !channel.is_closing());
        self.is_restored() || self.services.history_verifier.may_lack_channel(has_open_channel)
    }

    /// Asks `peer` for its channel with this node (S9).
    pub fn query_channel(&mut self, peer: Address) {
        self.services.send_channel_query(peer, None);
    }

    /// A sync that starts with `actions` and does what the channels need. Send it only after a
    /// barrier, since it may depend on state that is not durable yet.
    pub fn prepare_sync(
        &mut self,
        now: Instant,
        mut actions: Vec<Action>,
        mode: SyncMode,
    ) -> (Signed<SyncRequest>, SyncTicket) {
        actions.extend(self.roles.payee.iter_filings());
        actions.extend(self.roles.payee.iter_signature_queries());
        actions.extend(self.roles.payer.list_filings(&self.services));
        actions.extend(
            self.roles.virtual_channels.list_ledger_actions(&self.services, &self.channels),
        );
        self.ledger_client.prepare_sync(now, &mut self.services, &self.channels, actions, mode)
    }

    /// Encrypts `request` for a gateway. Returns `None` without a [key](Self::find_gateway_ledger_key) for it, since
    /// a gateway could otherwise pose as the ledger (U1).
    pub fn seal_request(
        &mut self,
        request: &Signed<SyncRequest>,
    ) -> Option<(SealedRequest, KnownListings)> {
        let listings = self.channels.iter().map(|channel| channel.share_listing()).collect();
        SealedRequest::seal(
            request,
            listings,
            &self.find_gateway_ledger_key()?,
            &self.services.draw_random(),
        )
    }

    /// Decrypts a gateway's `answer` to the request that was sealed with `listings`. The result is not verified yet.
    pub fn open_answer(
        &self,
        answer: &SealedAnswer,
        listings: &KnownListings,
    ) -> Option<Signed<AccountView>> {
        answer.open(&self.services.identity, &self.find_gateway_ledger_key()?, listings)
    }

    /// Reports that a sync did not reach the ledger. A peer that has had a final state paid out then says so (L9).
    pub fn handle_sync_failure(&mut self) {
        self.channels.repeat_final_states();
    }

    /// Applies the ledger's answer to the sync of `ticket`.
    pub fn handle_account_view(
        &mut self,
        context: Context<'_>,
        ticket: &SyncTicket,
        signed: &Signed<AccountView>,
    ) -> Result<(), ViewError> {
        let scope = &mut Scope::new(context, &mut self.services, &mut self.channels);
        self.ledger_client.handle_account_view(scope, &mut self.roles, ticket, signed)
    }
}
