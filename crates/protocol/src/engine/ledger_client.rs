//! Opening and closing channels, and keeping the channel list complete (L3 to L6, S9).

use meshpay_base::NodeKind;

use super::channel_set::ChannelSet;
use super::ledger_actions::VisitProgress;
use super::outbox::Key;
use super::roles::Roles;
use super::{Effect, Scope, Services};
use crate::amount::Amount;
use crate::channel::{Channel, Resolution};
use crate::keys::NodeKey;
use crate::ledger::{
    AccountView, Certificate, ChannelList, LedgerStatus, ListedChannel, Signed, Visit, VisitNonce,
};
use crate::limits::{MAX_AUTOMATIC_CHANNEL_COUNT, MAX_CHANNEL_COUNT, OFF_LEDGER_MARGIN};
use crate::lock::ChannelId;
use crate::records::Activity;
use crate::state::{Opening, Party};
use crate::store::StoreError;
use crate::view::Refusal;

/// Why the ledger's answer was not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    /// The answer is signed by a key other than the one in the channel list.
    #[error("the answer is signed by ledger {found}, but this node's ledger is {expected}")]
    OtherLedger { found: NodeKey, expected: NodeKey },
    /// The signature is invalid, or the answer is for another account or visit.
    #[error("the answer has an invalid signature or belongs to another request")]
    Invalid,
    /// The engine must be dropped.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What the node knows of the ledger, and its requests there.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct LedgerClient {
    key: Option<NodeKey>,
    account_balance: Amount,
    visits: VisitProgress,
}

impl LedgerClient {
    /// Loads the channels of `list`, and returns the client and their ids.
    pub fn load(
        scope: &mut Scope<'_>,
        list: ChannelList,
    ) -> Result<(Self, Vec<ChannelId>), StoreError> {
        let ChannelList { ledger_key: key, account_balance, channels, .. } = list;
        let ids = channels.into_iter().map(|listing| load_channel(scope, listing));
        let ids = ids.collect::<Result<_, _>>()?;
        Ok((Self { key, account_balance, visits: VisitProgress::default() }, ids))
    }

    pub fn account_balance(&self) -> Amount {
        self.account_balance
    }

    pub fn prepare_visit(
        &mut self,
        services: &mut Services,
        channels: &ChannelSet,
        openings: &[Opening],
    ) -> Signed<Visit> {
        self.visits.prepare_visit(services, channels, openings)
    }

    /// Applies the ledger's answer to the visit with `nonce`.
    pub fn handle_account_view(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        nonce: VisitNonce,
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
        let is_first_view = scope.channels.mark_complete();
        self.key = Some(signed.signer);
        scope.services.clock.set_signed_time(scope.now.monotonic, view.time);
        self.account_balance = view.balance;
        let mut changed = Vec::new();
        for listing in &view.channels {
            changed.extend(update_listing(scope, listing)?);
        }
        self.store_channel_list(scope);
        if !changed.is_empty() || is_first_view {
            roles.reconcile_channels(scope, &changed)?;
        }
        close_expiring_channels(scope);
        self.visits.finish_visit(scope.services, scope.channels, view);
        Ok(())
    }

    fn store_channel_list(&self, scope: &mut Scope<'_>) {
        scope.services.outbox.put_channel_list(ChannelList {
            ledger_key: self.key,
            ledger_time: scope.services.clock.get_signed_time(),
            account_balance: self.account_balance,
            channels: scope.channels.iter().map(|channel| (*channel.listing).clone()).collect(),
        });
    }

    /// Adds a channel that the channel list lacks, on the ledger's and this node's own signature.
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
        let is_genuine = Some(certificate.signer) == self.key
            && certificate.verify()
            && opening.find_side(&own_key).is_some_and(|side| {
                own_key.verify(&opening.to_digest(), &certificate.body.signatures[side])
            });
        if !is_genuine {
            scope.services.reject_message();
            return Ok(());
        }
        let id = load_channel(scope, ListedChannel { certificate, status: LedgerStatus::Open })?;
        self.store_channel_list(scope);
        scope.services.outbox.push(Effect::LedgerVisitNeeded);
        roles.reconcile_channels(scope, &[id])
    }
}

/// The opening of the next channel with `peer`.
pub(super) fn make_opening(
    services: &Services,
    channels: &ChannelSet,
    (peer, peer_kind): (NodeKey, NodeKind),
    deposit: Amount,
    peer_deposit: Amount,
) -> Result<Opening, Refusal> {
    let newest = channels.get_newest(peer.to_address());
    if let Some(channel) =
        newest.filter(|channel| !channel.is_closed() || channel.peer().key != peer)
    {
        return Err(Refusal::ChannelExists(channel.id));
    }
    if channels.iter().len() >= MAX_CHANNEL_COUNT {
        return Err(Refusal::LimitReached { subject: "channels", limit: MAX_CHANNEL_COUNT });
    }
    let opening = Opening::new(
        Party { key: services.identity.key(), kind: services.config.kind, deposit },
        Party { key: peer, kind: peer_kind, deposit: peer_deposit },
        newest.map_or(0, |channel| channel.replica.opening.generation + 1),
    );
    if opening.is_valid() && opening.sum_deposits() > Amount::ZERO {
        Ok(opening)
    } else {
        Err(Refusal::InvalidDeposits)
    }
}

/// The proposals in `view` that this node agrees to by itself: those that cost it nothing.
pub(super) fn select_proposals(
    services: &Services,
    channels: &ChannelSet,
    view: &AccountView,
) -> Vec<Opening> {
    let is_free = |opening: &&Opening| {
        let Some(side) = opening.find_side(&services.identity.key()) else { return false };
        let peer = opening.parties[side.opposite()];
        make_opening(services, channels, (peer.key, peer.kind), Amount::ZERO, peer.deposit).as_ref()
            == Ok(opening)
    };
    let max_count = MAX_AUTOMATIC_CHANNEL_COUNT.saturating_sub(channels.iter().len());
    view.proposals.iter().filter(is_free).take(max_count).cloned().collect()
}

fn load_channel(scope: &mut Scope<'_>, listing: ListedChannel) -> Result<ChannelId, StoreError> {
    let id = scope.channels.load_channel(scope.to_context(), scope.services, listing)?;
    record_payout(scope, id)?;
    Ok(id)
}

/// Takes over the ledger's `listing`. Returns the channel if it is new or changed.
fn update_listing(
    scope: &mut Scope<'_>,
    listing: &ListedChannel,
) -> Result<Option<ChannelId>, StoreError> {
    let id = listing.certificate.body.opening.to_channel_id();
    match scope.channels.get(id) {
        Some(channel) if channel.listing.status == listing.status => Ok(None),
        Some(_) => {
            scope.channels.set_listing(scope.services, id, listing.clone());
            record_payout(scope, id).map(|()| Some(id))
        }
        None => load_channel(scope, listing.clone()).map(Some),
    }
}

/// Adds to the history what the ledger has paid of channel `id` since the last such entry. The
/// store keeps the sum, because the channel list may be older or newer than the history.
fn record_payout(scope: &mut Scope<'_>, id: ChannelId) -> Result<(), StoreError> {
    let channel = &scope.channels[id];
    let LedgerStatus::Closed(outcome) = &channel.listing.status else { return Ok(()) };
    let (total, peer) = (outcome.payouts[channel.replica.side], channel.peer().key);
    let paid_by_ledger = channel.iter_locks(channel.peer_side()).filter(|known| {
        known.proof.is_some() && channel.peer_state().get_open_lock(known.index).is_some()
    });
    let fees: Amount = paid_by_ledger.filter_map(|known| Some(known.lock.route.first()?.fee)).sum();
    let recorded = scope.load(Key::Payout(id))?;
    if recorded >= Some((total, fees)) {
        return Ok(());
    }
    scope.services.outbox.put(Key::Payout(id), &(total, fees));
    let (recorded_total, recorded_fees) = recorded.unwrap_or_default();
    if fees > recorded_fees {
        scope.append_history(Activity::FeeEarned { fee: fees.saturating_sub(recorded_fees) });
    }
    let payout = total.saturating_sub(recorded_total);
    scope.append_history(Activity::ChannelPaidOut { channel: id, peer, payout });
    Ok(())
}

/// Closes each channel with a lock that nears its claim expiry, by the ledger's time (L4). A
/// lock that this node is releasing puts none of its money at stake.
fn close_expiring_channels(scope: &mut Scope<'_>) {
    let horizon = scope.services.clock.get_signed_time() + OFF_LEDGER_MARGIN;
    let is_expiring = |channel: &&Channel| {
        let incoming = channel.iter_locks(channel.peer_side()).filter(|known| {
            let is_released =
                matches!(channel.get_resolution(known.index), Some(Resolution::Release(_)));
            !is_released && !channel.is_resolution_countersigned(known.index)
        });
        let mut locks = incoming.map(|known| known.lock).chain(channel.iter_unresolved_locks());
        !channel.is_frozen() && locks.any(|lock| lock.get_claim_expiry() <= horizon)
    };
    let ids: Vec<_> = scope.channels.iter().filter(is_expiring).map(|channel| channel.id).collect();
    for id in ids {
        scope.channels.close_channel(id, true).expect("the channel is known");
    }
}
