//! Takes over what the ledger says, and keeps the channel list complete (L3 to L8, S9).

mod certifier_views;
mod order;
mod peer_outcomes;
mod proposals;
mod statements;
mod tickets;
mod unused;

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Instant;
pub use order::SyncMode;
pub(super) use proposals::{count_automatic_slots, make_opening, sign_opening};
pub use tickets::SyncTicket;

use super::channel_set::ChannelSet;
use super::ledger_actions::SyncProgress;
use super::roles::Roles;
use super::virtual_channel::{Event, prune_reservations};
use super::{Defect, Effect, Scope, Services};
use crate::amount::Amount;
use crate::clock::{MAX_EXACT_ROUND_TRIP, SignedTime};
use crate::credential::Credential;
use crate::keys::NodeKey;
use crate::ledger::{
    AccountView, Action, Certificate, ChannelList, Consent, Fences, LedgerStatus, ListedChannel,
    Outcome, Proposal, RecoveryReport, Signed, SyncRequest,
};
use crate::lock::ChannelId;
use crate::records::Activity;
use crate::route::RoutedLock;
use crate::state::Side;
use crate::store::{Key, StoreError};

/// Why the ledger's answer was not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    /// The answer is signed by a key other than the one in the channel list.
    #[error("the answer is signed by ledger {found}, but this node's ledger is {expected}")]
    OtherLedger { found: NodeKey, expected: NodeKey },
    /// The signature is invalid, or the answer is for another account or sync.
    #[error("the answer has an invalid signature or belongs to another request")]
    Invalid,
    /// The answer to another sync has arrived since this one was signed, and may be newer (U3).
    #[error("the answer to another request has arrived first")]
    Superseded,
    /// The answer lacks a step of a channel that the same ledger has confirmed.
    #[error(
        "the ledger has forgotten what it confirmed of channel {0}, so its database is old; if the next \
         sync fails too, its operator runs `meshpay ledger recovery start`"
    )]
    OldDatabase(ChannelId),
    /// The ledger has applied no action, since it only collects statements.
    #[error("it is recovering lost records, and serves again when its operator ends the recovery")]
    Recovering,
    /// The engine must be dropped.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Decodes a record without reading its fields.
#[derive(minicbor::Encode, minicbor::Decode)]
struct AnyRecord {}

/// What the node knows of the ledger, and its requests there.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct LedgerClient {
    key: Option<NodeKey>,
    credential: Option<Credential>,
    account_balance: Amount,
    /// See [`ChannelList::later_payouts`].
    later_payouts: Amount,
    proposals: Vec<Proposal>,
    /// Whether the ledger has signed `account_balance` in this boot, and no peer has reported an
    /// opening or a payout that it lacks.
    is_account_current: bool,
    /// See [`ChannelList::is_restored`].
    is_restored: bool,
    copy_nonce: u64,
    has_store: bool,
    syncs: SyncProgress,
    pub order: order::SyncOrder,
    statements: statements::Statements,
    tickets: tickets::Tickets,
}

impl LedgerClient {
    /// Loads the channels of `list`, and returns the client and their ids.
    pub fn load(
        scope: &mut Scope<'_>,
        list: ChannelList,
    ) -> Result<(Self, Vec<ChannelId>), StoreError> {
        let ChannelList {
            ledger_key: key,
            credential,
            account_balance,
            later_payouts,
            mut proposals,
            is_restored,
            copy_nonce,
            has_store,
            attestations,
            ..
        } = list;
        scope.channels.ledger_key = key;
        let mut ids = Vec::new();
        for listing in list.channels {
            let id = load_channel(scope, listing)?;
            list.consents
                .get(&id)
                .inspect(|consent| scope.channels.set_consent(id, **consent, list.ledger_time));
            if !scope.channels[id].is_closed()
                && scope.load::<AnyRecord>(Key::RevertedClaims(id))?.is_some()
            {
                // The lost close may have decided locks, so only the ledger may decide them again (X6).
                scope.channels.set_consent(id, Consent::Full, list.ledger_time);
            }
            scope.channels.announce_close(scope.services, id);
            if !has_store && !is_restored {
                unused::record_opening(scope, id);
            }
            ids.push(id);
        }
        // A list of format 4 keeps a channel that only its peer has reported among the proposals.
        proposals.retain(|proposal| !ids.contains(&proposal.opening.to_channel_id()));
        let (syncs, tickets) = Default::default();
        Ok((
            Self {
                key,
                credential,
                account_balance,
                later_payouts,
                proposals,
                is_account_current: false,
                is_restored,
                copy_nonce,
                has_store,
                syncs,
                order: scope.load(Key::SyncOrder)?.unwrap_or_default(),
                statements: statements::Statements::new(attestations),
                tickets,
            },
            ids,
        ))
    }

    pub fn is_restored(&self) -> bool {
        self.is_restored
    }

    /// Whether the channel list may be that of a roster of release 0.2, which omitted the account's balance.
    /// Later rosters store a credential, and a sync stores a revision.
    pub fn may_lack_account_balance(&self) -> bool {
        self.key.is_some() && self.credential.is_none() && !self.order.has_revision()
    }

    pub fn get_certification(&self) -> (Option<NodeKey>, Option<Credential>) {
        (self.key, self.credential)
    }

    pub fn get_sync_sequence(&self) -> u64 {
        self.order.get_sequence()
    }

    pub fn account_balance(&self) -> Amount {
        self.account_balance
    }

    pub fn later_payouts(&self) -> Amount {
        self.later_payouts
    }

    pub fn is_account_current(&self) -> bool {
        self.is_account_current
    }

    pub fn prepare_sync(
        &mut self,
        now: Instant,
        services: &mut Services,
        channels: &ChannelSet,
        actions: Vec<Action>,
        mut mode: SyncMode,
    ) -> (Signed<SyncRequest>, SyncTicket) {
        let mut sync_request = self.syncs.prepare_sync(services, channels, actions);
        if mode == SyncMode::CloseOnly {
            sync_request.actions.retain(|action| !action.changes_proposal());
        } else if channels.iter().any(|channel| channel.is_refill_restored) {
            mode = SyncMode::Restored;
        }
        let ticket = self.tickets.issue_ticket(now, sync_request.nonce, mode);
        let attested = self.statements.list_attested();
        let statements = self.statements.list_lost_statements(channels);
        let sync_request = SyncRequest { attested, statements, ..sync_request };
        (self.order.sign_sync_request(services, sync_request, mode), ticket)
    }

    /// Applies the ledger's answer to the sync of `ticket`.
    pub fn handle_account_view(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        ticket: &SyncTicket,
        signed: &Signed<AccountView>,
    ) -> Result<(), ViewError> {
        let view = &signed.body;
        if let Some(expected) = self.key.filter(|key| *key != signed.signer) {
            return Err(ViewError::OtherLedger { found: signed.signer, expected });
        }
        let has_defect = |defect| scope.services.config.has_defect(defect);
        let is_for_ticket = view.nonce == ticket.nonce || has_defect(Defect::AnyViewNonce);
        let is_from_certifier =
            self.key.is_none() && ticket.is_forwarded && !has_defect(Defect::PinThroughGateway);
        if view.account != scope.services.identity.key()
            || !is_for_ticket
            || is_from_certifier && scope.channels.find_gateway_ledger_key() != Some(signed.signer)
            || !signed.verify()
        {
            return Err(ViewError::Invalid);
        }
        if !self.tickets.is_valid(ticket) && !has_defect(Defect::AnyViewOrder) {
            return Err(ViewError::Superseded);
        }
        self.tickets.invalidate_all();
        if is_from_certifier {
            return self.handle_certifier_view(scope, roles, view);
        }
        let is_delayed = ticket.get_age(scope.now.monotonic) > MAX_EXACT_ROUND_TRIP
            && !has_defect(Defect::ExactDelayedTime);
        let (listings, kept_ids) = self.check_records(scope, ticket, signed)?;
        self.proposals.clone_from(&view.proposals);
        if self.key.is_none() && view.balance.is_none() {
            // Any ledger gives this answer, so it does not show which one is the node's.
            return Ok(());
        }
        self.order.accept_view(scope.services, view);
        let was_restored = self.is_restored;
        let is_trusted = scope.services.config.has_defect(Defect::TrustRecoveredList);
        let is_first_view =
            scope.channels.record_view(view.complete_peers.as_deref().filter(|_| !is_trusted));
        let is_new_key = self.key.replace(signed.signer).is_none();
        self.is_restored &= view.complete_peers.is_some();
        scope.channels.pin_ledger_key(signed.signer);
        let signed_time =
            SignedTime { time: view.time, is_lower_bound: view.is_time_lower_bound, is_delayed };
        scope.services.clock.set_signed_time(scope.now.monotonic, signed_time);
        scope.services.set_ledger_running_time(scope.now.monotonic, view.running_time, is_delayed);
        self.credential = view.credential;
        self.account_balance = view.balance.unwrap_or_default();
        self.later_payouts = Amount::ZERO;
        let listed_ids = BTreeSet::from_iter(
            listings.iter().map(|it| it.certificate.body.opening.to_channel_id()),
        );
        // A peer's certificate may have overtaken this answer.
        self.is_account_current = (scope.channels.iter())
            .all(|channel| listed_ids.contains(&channel.id) || channel.get_status().is_void());
        let mut changed = Vec::new();
        for listing in listings {
            let id = listing.certificate.body.opening.to_channel_id();
            if !was_restored && scope.channels.get(id).is_none() {
                unused::record_opening(scope, id);
            }
            match scope.channels.get(id).filter(|_| kept_ids.contains(&id)) {
                Some(channel) => self.record_later_payout(
                    channel.copy.side,
                    &listing.status,
                    channel.get_status(),
                ),
                None => changed.extend(update_listing(scope, listing)?),
            }
        }
        if is_new_key {
            let ids = Vec::from_iter(scope.channels.iter().map(|channel| channel.id));
            ids.into_iter().try_for_each(|id| record_payout(scope, id))?;
        }
        for (id, attestation) in &view.attestations {
            if let Some(channel) = scope.channels.get(*id) {
                self.statements.insert_attestation(channel, attestation);
            }
        }
        if self.syncs.is_new_epoch(view) {
            // The recovery may have lost a fence.
            for id in Vec::from_iter(scope.channels.iter().map(|channel| channel.id)) {
                scope.channels.set_ledger_fence(scope.services, id, Fences::default());
            }
        }
        for (id, fences) in &view.fences {
            if scope.channels.set_ledger_fence(scope.services, *id, *fences)
                && !changed.contains(id)
            {
                changed.push(*id);
            }
        }
        // A lost store may have signed higher sequences. Only a sync that follows a view of this boot exceeds them (D1b).
        let needs_later_sync = !scope.services.config.has_defect(Defect::RefuseOnFirstView);
        if needs_later_sync
            && (ticket.mode == SyncMode::Restored
                || is_first_view && scope.channels.iter().any(|it| it.is_refill_superseded()))
        {
            // A superseded request is in no further sync, so no action would raise the sequence.
            self.order.raise_sequence(scope.services);
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
        let has_pending_sync =
            self.order.has_pending_sync(view) || is_first_view && needs_later_sync;
        scope.channels.decide_refills(scope.services, view, has_pending_sync);
        scope.channels.close_forged_channels(&signed.signer);
        scope.verify_store_by_ledger(view);
        let ledger_time = scope.services.clock.get_signed_time();
        unused::close_unused_channels(scope);
        let mut due_ids = roles.virtual_channels.list_expiring_last_hops(scope);
        due_ids.extend(scope.channels.handle_filed_commits(scope.services, ledger_time, view));
        scope.channels.advance_closes(scope.services, ledger_time, &due_ids, ticket.is_forwarded);
        self.store_channel_list(scope);
        if !changed.is_empty() || is_first_view {
            roles.reconcile_channels(scope, &changed)?;
        }
        roles.handle_virtual_event(scope, Event::LedgerView(view))?;
        roles.payee.handle_filed_signatures(scope.services, view);
        prune_reservations(scope)?;
        roles.prune_hub_channels(scope);
        self.syncs.finish_sync(scope.services, scope.channels, view);
        Ok(())
    }

    /// Notes what the ledger has paid `side` between the stages `old` and `new` of a channel, which the
    /// signed account lacks.
    fn record_later_payout(&mut self, side: Side, old: &LedgerStatus, new: &LedgerStatus) {
        let [old, new] = [old, new].map(|status| match status {
            LedgerStatus::Closed(outcome) => outcome.payouts[side],
            LedgerStatus::Open | LedgerStatus::Disputed(_) => Amount::ZERO,
        });
        self.later_payouts = self.later_payouts.saturating_add(new.saturating_sub(old));
        self.is_account_current = false;
    }

    /// Fails unless the ledger serves, and has collected every statement that its answer `signed` lacks (X3).
    /// Returns the listings to take over, and the channels that keep a later one.
    fn check_records(
        &mut self,
        scope: &mut Scope<'_>,
        ticket: &SyncTicket,
        signed: &Signed<AccountView>,
    ) -> Result<(Vec<ListedChannel>, BTreeSet<ChannelId>), ViewError> {
        let mut listings = complete_listings(scope.channels, &signed.body)?;
        let listings_by_id = BTreeMap::from_iter(
            listings.iter().map(|it| (it.certificate.body.opening.to_channel_id(), it)),
        );
        let comparison = self.statements.compare_view(scope, ticket, signed, &listings_by_id);
        if self.statements.has_lost_statements() {
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
        if let Some(epoch) = signed.body.epoch.filter(|_| comparison.is_complete) {
            let known_balance = (!self.is_restored).then_some(self.account_balance);
            self.order.set_report(scope.services, RecoveryReport { epoch, known_balance });
        }
        if signed.body.is_recovering {
            return Err(ViewError::Recovering);
        }
        if let Some(id) = comparison.lost_id {
            return Err(ViewError::OldDatabase(id));
        }
        // The certificate of such a channel is not this ledger's, or its operator has rejected it.
        let unfunded = (scope.channels.iter()).filter(|it| {
            !listings_by_id.contains_key(&it.id) && !comparison.kept_ids.contains(&it.id)
        });
        let void = Vec::from_iter(unfunded.map(|channel| {
            let certificate = channel.get_listing().certificate.clone();
            ListedChannel::new(certificate, LedgerStatus::Closed(Outcome::default()))
        }));
        listings.extend(void);
        Ok((listings, comparison.kept_ids))
    }

    /// Sets [`ChannelList::has_store`] after the store's first commit. A commit writes the list first.
    pub fn record_store(&mut self, scope: &mut Scope<'_>) {
        if !self.has_store && scope.services.outbox.has_committed() {
            self.has_store = true;
            self.store_channel_list(scope);
        }
    }

    fn store_channel_list(&self, scope: &mut Scope<'_>) {
        scope.services.outbox.put_channel_list(ChannelList {
            ledger_key: self.key,
            ledger_time: scope.services.clock.get_signed_time(),
            account_balance: self.account_balance,
            later_payouts: self.later_payouts,
            channels: scope
                .channels
                .iter()
                .map(|channel| (*channel.get_listing()).clone())
                .collect(),
            proposals: self.proposals.clone(),
            consents: (scope.channels.iter().filter(|channel| !channel.is_closed()))
                .filter_map(|channel| Some((channel.id, channel.consent?)))
                .collect(),
            is_restored: self.is_restored,
            credential: self.credential,
            copy_nonce: self.copy_nonce,
            has_store: self.has_store,
            attestations: self.statements.attestations.clone(),
        });
    }

    /// Adds a channel that the channel list lacks, on the ledger's and this node's own signature.
    /// A restored node that does not know its ledger's key has only the latter, and so takes only a channel with `sender` (S9d).
    pub fn handle_certificate(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        sender: NodeKey,
        certificate: Certificate,
    ) -> Result<(), StoreError> {
        let (opening, own_key) = (&certificate.body.opening, scope.services.identity.key());
        if scope.channels.get(opening.to_channel_id()).is_some() {
            return Ok(());
        }
        let trusts_sender = self.is_restored && opening.find_side(&sender).is_some();
        let is_genuine = self.key.map_or(trusts_sender, |key| key == certificate.signer)
            && certificate.verify()
            && opening.find_side(&own_key).is_some_and(|side| {
                own_key.verify(&opening.to_digest(), &certificate.body.signatures[side])
            });
        if !is_genuine {
            scope.services.reject_message(
                "the certificate is not the ledger's, or lacks this node's signature",
            );
            return Ok(());
        }
        let id = load_channel(scope, ListedChannel::new(certificate, LedgerStatus::Open))?;
        self.is_account_current = false;
        self.statements.mark_overtaken(id, self.tickets.count_issued());
        let peer = scope.channels[id].peer().key;
        self.proposals.retain(|proposal| proposal.opening.find_side(&peer).is_none());
        self.store_channel_list(scope);
        scope.services.outbox.push(Effect::LedgerSyncNeeded);
        roles.reconcile_channels(scope, &[id])
    }
}

/// The channels in `view`, with their pruned funding sets filled in.
fn complete_listings(
    channels: &ChannelSet,
    view: &AccountView,
) -> Result<Vec<ListedChannel>, ViewError> {
    let mut listings = view.channels.clone();
    for listing in &mut listings {
        let known = channels.get(listing.certificate.body.opening.to_channel_id());
        let LedgerStatus::Closed(outcome) = &mut listing.status else { continue };
        for side in Side::BOTH {
            known.inspect(|channel| outcome.funding[side].fill_from(channel.get_funding_set(side)));
            if !outcome.funding[side].is_complete() {
                return Err(ViewError::Invalid);
            }
        }
    }
    Ok(listings)
}

fn load_channel(scope: &mut Scope<'_>, listing: ListedChannel) -> Result<ChannelId, StoreError> {
    let id = scope.channels.load_channel(scope.to_context(), scope.services, listing)?;
    scope.record_refill(id);
    record_payout(scope, id)?;
    Ok(id)
}

/// Takes over the ledger's `listing`. Returns the channel if it is new or changed.
fn update_listing(
    scope: &mut Scope<'_>,
    listing: ListedChannel,
) -> Result<Option<ChannelId>, StoreError> {
    let id = listing.certificate.body.opening.to_channel_id();
    match scope.channels.get(id) {
        Some(channel) if *channel.get_listing() == listing => Ok(None),
        Some(channel) => {
            if channel.get_status().is_void() {
                // No submissions have been compared with the store yet (S10).
                scope.services.edit_channel_metadata(id, |it| it.is_end_verified = false);
            }
            scope.channels.set_listing(scope.services, id, listing);
            scope.channels.announce_close(scope.services, id);
            scope.record_refill(id);
            record_payout(scope, id).map(|()| Some(id))
        }
        None => load_channel(scope, listing).map(Some),
    }
}

/// Adds to the history what the ledger has paid of channel `id` since the last such entry. The
/// store keeps the sum, because the channel list may be older or newer than the history.
fn record_payout(scope: &mut Scope<'_>, id: ChannelId) -> Result<(), StoreError> {
    let channel = &scope.channels[id];
    let LedgerStatus::Closed(outcome) = channel.get_status() else { return Ok(()) };
    // Any other certifier may be the peer itself, and an entry is permanent (S9g).
    if scope.channels.ledger_key != Some(channel.get_listing().certificate.signer) {
        return Ok(());
    }
    let (total, peer) = (outcome.payouts[channel.copy.side], channel.peer().key);
    let paid_by_ledger = channel.iter_locks(channel.peer_side()).filter(|known| {
        known.proof.is_some() && channel.peer_state().get_open_lock(known.index).is_some()
    });
    let fees =
        paid_by_ledger.filter_map(|known| Some(known.lock.get_next_hop(&channel.identity)?.fee));
    let ended_by_ledger = (outcome.funding[channel.peer_side()].iter_ended(0))
        .filter(|(index, _)| channel.peer_state().funding.get_open(*index).is_some());
    let fees: Amount =
        fees.chain(ended_by_ledger.map(|(_, entry)| entry.compute_fee(&channel.identity))).sum();
    let recorded = scope.services.get_channel_metadata(id).recorded_payout;
    if recorded >= Some((total, fees)) {
        return Ok(());
    }
    scope.services.edit_channel_metadata(id, |it| it.recorded_payout = Some((total, fees)));
    let (recorded_total, recorded_fees) = recorded.unwrap_or_default();
    if fees > recorded_fees {
        scope.append_history(Activity::FeeEarned { fee: fees.saturating_sub(recorded_fees) });
    }
    let payout = total.saturating_sub(recorded_total);
    scope.append_history(Activity::ChannelPaidOut { channel: id, peer, payout });
    Ok(())
}

impl LedgerStatus {
    /// Whether this is an outcome that follows `other`. Every decision of the ledger pays something.
    fn is_newer_than(&self, other: &Self) -> bool {
        let sum_payouts =
            |status: &Self| status.get_outcome().map(|it| it.payouts.into_iter().sum::<Amount>());
        sum_payouts(self) > sum_payouts(other)
    }
}
