//! Takes over what the ledger says, and keeps the channel list complete (L3 to L8, S9).

mod order;
mod proposals;
mod proxy;
mod reverted;
mod unused;

use std::collections::BTreeSet;

use meshpay_base::Timestamp;
pub(super) use proposals::{make_opening, sign_opening};

use super::channel_set::ChannelSet;
use super::ledger_actions::SyncProgress;
use super::roles::Roles;
use super::virtual_channel::{Event, prune_reservations};
use super::{Effect, Scope, Services};
use crate::amount::Amount;
use crate::credential::Credential;
use crate::keys::NodeKey;
use crate::ledger::{
    AccountView, Action, Certificate, ChannelList, LedgerStatus, ListedChannel, Outcome, Proposal,
    Signed, SyncNonce, SyncRequest,
};
use crate::lock::ChannelId;
use crate::records::Activity;
use crate::route::RoutedLock;
use crate::state::Side;
use crate::store::StoreError;

/// Why the ledger's answer was not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    /// The answer is signed by a key other than the one in the channel list.
    #[error("the answer is signed by ledger {found}, but this node's ledger is {expected}")]
    OtherLedger { found: NodeKey, expected: NodeKey },
    /// The signature is invalid, or the answer is for another account or sync.
    #[error("the answer has an invalid signature or belongs to another request")]
    Invalid,
    /// The answer lacks a channel or a close that the same ledger has confirmed.
    #[error(
        "the ledger has forgotten what it confirmed of channel {channel}, so its database is old \
         (if the newest one is lost, its operator restarts it with --accept-restore {})",
        time.0
    )]
    OldDatabase { channel: ChannelId, time: Timestamp },
    /// The engine must be dropped.
    #[error(transparent)]
    Store(#[from] StoreError),
}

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
    order: order::SyncOrder,
    pub proxy: proxy::CloseProxy,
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
            ..
        } = list;
        scope.channels.ledger_key = key;
        let mut ids = Vec::new();
        for listing in list.channels {
            let id = load_channel(scope, listing)?;
            list.consents
                .get(&id)
                .inspect(|consent| scope.channels.set_consent(id, **consent, list.ledger_time));
            scope.channels.announce_close(scope.services, id);
            if !has_store && !is_restored {
                unused::record_opening(scope, id);
            }
            ids.push(id);
        }
        // A list of format 4 keeps a channel that only its peer has reported among the proposals.
        proposals.retain(|proposal| !ids.contains(&proposal.opening.to_channel_id()));
        let (syncs, proxy) = Default::default();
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
                order: order::SyncOrder::load(scope)?,
                proxy,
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
        services: &mut Services,
        channels: &ChannelSet,
        mut actions: Vec<Action>,
    ) -> Signed<SyncRequest> {
        actions.extend(self.proxy.iter_forwards());
        let sync_request = self.syncs.prepare_sync(services, channels, actions);
        self.order.sign_sync_request(services, channels, sync_request)
    }

    /// Applies the ledger's answer to the sync with `nonce`.
    pub fn handle_account_view(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        nonce: SyncNonce,
        signed: &Signed<AccountView>,
    ) -> Result<(), ViewError> {
        let view = &signed.body;
        if let Some(expected) = self.key.filter(|key| *key != signed.signer) {
            return Err(ViewError::OtherLedger { found: signed.signer, expected });
        }
        if (view.account, view.nonce) != (scope.services.identity.key(), nonce) || !signed.verify()
        {
            return Err(ViewError::Invalid);
        }
        self.proposals.clone_from(&view.proposals);
        if self.key.is_none() && view.balance.is_none() {
            // Any ledger gives this answer, so it does not show which one is the node's.
            return Ok(());
        }
        let forgotten = self.order.accept_view(scope, signed)?;
        let listings = list_current_channels(scope.channels, signed, &forgotten)?;
        let was_restored = self.is_restored;
        let is_first_view = scope.channels.mark_complete();
        (self.key, self.is_restored) = (Some(signed.signer), false);
        scope.channels.ledger_key = self.key;
        scope.services.clock.set_signed_time(
            scope.now.monotonic,
            view.time,
            view.is_time_lower_bound,
        );
        scope.services.set_ledger_running_time(scope.now.monotonic, view.running_time);
        self.credential = view.credential;
        self.account_balance = view.balance.unwrap_or_default();
        self.later_payouts = Amount::ZERO;
        let listed_ids = BTreeSet::from_iter(
            listings.iter().map(|it| it.certificate.body.opening.to_channel_id()),
        );
        // A peer's certificate may have overtaken this answer.
        self.is_account_current = (scope.channels.iter())
            .all(|channel| listed_ids.contains(&channel.id) || channel.listing.status.is_void());
        let mut changed = Vec::new();
        for listing in listings {
            let id = listing.certificate.body.opening.to_channel_id();
            if !was_restored && scope.channels.get(id).is_none() {
                unused::record_opening(scope, id);
            }
            let known = scope.channels.get(id).filter(|it| {
                it.listing.certificate.signer == signed.signer && !forgotten.contains(&id)
            });
            match known.filter(|it| it.listing.status.is_newer_than(&listing.status)) {
                // An outcome that the peer passed on has overtaken this answer (L9).
                Some(channel) => self.record_later_payout(
                    channel.copy.side,
                    &listing.status,
                    &channel.listing.status,
                ),
                None => changed.extend(update_listing(scope, listing)?),
            }
        }
        for (id, fences) in &view.fences {
            if scope.channels.set_ledger_fence(scope.services, *id, *fences)
                && !changed.contains(id)
            {
                changed.push(*id);
            }
        }
        scope.verify_store_by_ledger(view);
        let ledger_time = scope.services.clock.get_signed_time();
        unused::close_unused_channels(scope);
        scope.channels.advance_closes(scope.services, ledger_time, &view.funding_filings);
        self.store_channel_list(scope);
        if !changed.is_empty() || is_first_view {
            roles.reconcile_channels(scope, &changed)?;
        }
        roles.handle_virtual_event(scope, Event::LedgerView(view))?;
        self.proxy.handle_view(scope, view);
        prune_reservations(scope)?;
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
            channels: scope.channels.iter().map(|channel| (*channel.listing).clone()).collect(),
            proposals: self.proposals.clone(),
            consents: (scope.channels.iter().filter(|channel| !channel.is_closed()))
                .filter_map(|channel| Some((channel.id, channel.consent?)))
                .collect(),
            is_restored: self.is_restored,
            credential: self.credential,
            copy_nonce: self.copy_nonce,
            has_store: self.has_store,
        });
    }

    /// Adds a channel that the channel list lacks, on the ledger's and this node's own signature.
    /// A restored node that does not know its ledger's key has only the latter, until its next sync.
    pub fn handle_certificate(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        certificate: Certificate,
    ) -> Result<(), StoreError> {
        let (opening, own_key) = (&certificate.body.opening, scope.services.identity.key());
        if scope.channels.get(opening.to_channel_id()).is_some() {
            return Ok(());
        }
        let is_genuine = self.key.map_or(self.is_restored, |key| key == certificate.signer)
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
        let id = load_channel(scope, ListedChannel { certificate, status: LedgerStatus::Open })?;
        self.is_account_current = false;
        let peer = scope.channels[id].peer().key;
        self.proposals.retain(|proposal| proposal.opening.find_side(&peer).is_none());
        self.store_channel_list(scope);
        scope.services.outbox.push(Effect::LedgerSyncNeeded);
        roles.reconcile_channels(scope, &[id])
    }
}

/// The channels in `signed` with their pruned funding sets filled in, and as closed without a payout
/// each channel whose certificate turns out not to be the ledger's, or that the ledger has `forgotten`.
fn list_current_channels(
    channels: &ChannelSet,
    signed: &Signed<AccountView>,
    forgotten: &BTreeSet<ChannelId>,
) -> Result<Vec<ListedChannel>, ViewError> {
    let mut listings = signed.body.channels.clone();
    let get_id = |listing: &ListedChannel| listing.certificate.body.opening.to_channel_id();
    for listing in &mut listings {
        let known = channels.get(get_id(listing));
        let LedgerStatus::Closed(outcome) = &mut listing.status else { continue };
        for side in Side::BOTH {
            known.inspect(|channel| outcome.funding[side].fill_from(channel.get_funding_set(side)));
            if !outcome.funding[side].is_complete() {
                return Err(ViewError::Invalid);
            }
        }
    }
    for channel in channels
        .iter()
        .filter(|it| it.listing.certificate.signer != signed.signer || forgotten.contains(&it.id))
    {
        if !listings.iter().any(|listing| get_id(listing) == channel.id) {
            let certificate = channel.listing.certificate.clone();
            listings.push(ListedChannel {
                certificate,
                status: LedgerStatus::Closed(Outcome::default()),
            });
        }
    }
    Ok(listings)
}

fn load_channel(scope: &mut Scope<'_>, listing: ListedChannel) -> Result<ChannelId, StoreError> {
    let id = scope.channels.load_channel(scope.to_context(), scope.services, listing)?;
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
        Some(channel) if *channel.listing == listing => Ok(None),
        Some(channel) => {
            if channel.listing.status.is_void() {
                // No submissions have been compared with the store yet (S10).
                scope.services.edit_channel_metadata(id, |it| it.is_end_verified = false);
            }
            if channel.listing.status.is_newer_than(&listing.status) {
                scope.store_reverted_claims(id)?;
            }
            scope.channels.set_listing(scope.services, id, listing);
            scope.channels.announce_close(scope.services, id);
            record_payout(scope, id).map(|()| Some(id))
        }
        None => load_channel(scope, listing).map(Some),
    }
}

/// Adds to the history what the ledger has paid of channel `id` since the last such entry. The
/// store keeps the sum, because the channel list may be older or newer than the history.
fn record_payout(scope: &mut Scope<'_>, id: ChannelId) -> Result<(), StoreError> {
    let channel = &scope.channels[id];
    let LedgerStatus::Closed(outcome) = &channel.listing.status else { return Ok(()) };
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
    /// Whether this is an outcome that follows `other`.
    fn is_newer_than(&self, other: &Self) -> bool {
        matches!(self, Self::Closed(_)) && order::Progress::from(self) > other.into()
    }
}
