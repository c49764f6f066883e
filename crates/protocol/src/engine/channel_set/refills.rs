//! Queues this node's refills for the ledger, and follows them until a view decides them (D1).

use super::ChannelSet;
use crate::amount::Amount;
use crate::channel::{Channel, RefillRequest, Transmission};
use crate::engine::{Defect, Effect, Scope, Services};
use crate::keys::NodeKey;
use crate::ledger::{AccountView, LedgerStatus, RefillRefusal};
use crate::lock::ChannelId;
use crate::message::Update;
use crate::records::Activity;
use crate::view::Refusal;

/// Gives `channel` the request that an earlier boot has stored.
pub(super) fn load_refill_request(services: &Services, channel: &mut Channel) {
    channel.refill_request = services.get_channel_metadata(channel.id).refill_request;
    channel.is_refill_restored = matches!(channel.refill_request, Some(RefillRequest::Queued(..)));
}

impl ChannelSet {
    /// Makes every sync ask for this end's cumulative `deposit` in channel `id`, in place of an earlier request.
    /// `sequence` is the node's highest so far.
    pub fn refill_channel(
        &mut self,
        services: &mut Services,
        id: ChannelId,
        deposit: Amount,
        sequence: u64,
    ) -> Result<(), Refusal> {
        let channel = self.channels.get(&id).ok_or(Refusal::UnknownChannel(id))?;
        let deposits = channel.get_deposits();
        let is_raise = deposit > deposits[channel.copy.side];
        if is_raise && (channel.is_closing() || self.is_superseded(channel)) {
            return Err(Refusal::ChannelClosing(id));
        }
        if deposit.checked_add(deposits[channel.peer_side()]).is_none() {
            return Err(Refusal::InvalidDeposits);
        }
        // Only a sync voids the copy of a cancelled request that a gateway holds.
        self.has_ledger_work |= is_raise || channel.find_queued_deposit().is_some();
        let request = is_raise.then_some(RefillRequest::Queued(deposit, Some(sequence)));
        self.set_refill_request(services, id, request);
        Ok(())
    }

    /// Ends each queued refill that `view` has certified or refused. The channels must have its listings.
    /// With `has_pending_sync`, the refill of an open channel can still apply, so it stays queued for another sync (D1b).
    pub fn decide_refills(
        &mut self,
        services: &mut Services,
        view: &AccountView,
        has_pending_sync: bool,
    ) {
        let decisions = self.iter().filter_map(|channel| {
            let old_request = channel.refill_request?;
            let request = match old_request {
                RefillRequest::Queued(deposit, _)
                | RefillRequest::Superseded(deposit, _)
                | RefillRequest::Refused(deposit, _)
                    if deposit <= channel.get_deposits()[channel.copy.side] =>
                {
                    return Some((channel.id, None));
                }
                RefillRequest::Queued(deposit, sequence)
                    if channel.is_refill_restored
                        && view.sequence > sequence.unwrap_or_default()
                        && !services.config.has_defect(Defect::RepeatRestoredRefill) =>
                {
                    let refusal = find_refusal(channel, deposit, view);
                    RefillRequest::Superseded(deposit, refusal.unwrap_or(RefillRefusal::Superseded))
                }
                request => request,
            };
            let refused = match request {
                RefillRequest::Queued(deposit, _) => find_refusal(channel, deposit, view)
                    .map(|refusal| RefillRequest::Refused(deposit, refusal)),
                RefillRequest::Superseded(deposit, refusal) => {
                    Some(RefillRequest::Refused(deposit, refusal))
                }
                RefillRequest::Refused(..) => None,
            };
            let is_final = !has_pending_sync || *channel.get_status() != LedgerStatus::Open;
            if refused.is_some() && !is_final {
                services.outbox.push(Effect::LedgerSyncNeeded);
            }
            let request = refused.filter(|_| is_final).unwrap_or(request);
            let is_changed = request != old_request || channel.is_refill_restored;
            is_changed.then_some((channel.id, Some(request)))
        });
        for (id, request) in Vec::from_iter(decisions) {
            self.set_refill_request(services, id, request);
        }
    }

    /// Forces the close of each channel that took a refill of an earlier ledger of this node instead of `ledger_key` (D3a).
    /// The only valid state that it can still submit is the opening's.
    pub fn close_forged_channels(&mut self, ledger_key: &NodeKey) {
        let forged = self.iter().filter(|channel| {
            !channel.is_evidence_invalid
                && channel.has_forged_refill(channel.get_listing().get_refill_totals(), ledger_key)
        });
        for id in Vec::from_iter(forged.map(|channel| channel.id)) {
            self.touch(id).is_evidence_invalid = true;
            self.close_channel(id, true).expect("the channel is known");
        }
    }

    fn set_refill_request(
        &mut self,
        services: &mut Services,
        id: ChannelId,
        request: Option<RefillRequest>,
    ) {
        let channel = self.touch(id);
        channel.is_refill_restored = false;
        if std::mem::replace(&mut channel.refill_request, request) != request {
            services.edit_channel_metadata(id, |it| it.refill_request = request);
            services.outbox.push(Effect::ChannelChanged(channel.peer_address));
        }
    }

    /// Pins `ledger_key` after a view. Both ends of a refused refill then try again, since an endorsement that
    /// follows the refusal is sent only once (D3b).
    pub fn pin_ledger_key(&mut self, ledger_key: NodeKey) {
        let is_new = self.ledger_key.replace(ledger_key).is_none();
        let refused = self.iter().filter(|channel| {
            is_new && channel.peer_offered_refill.is_some() || channel.has_withheld_refill()
        });
        for id in Vec::from_iter(refused.map(|channel| channel.id)) {
            let channel = self.touch(id);
            channel.clear_refill_refusal();
            channel.request_transmission(Transmission::Snapshot);
        }
    }

    /// Returns the key that must sign the refills of channel `id`, which is the pinned one.
    pub(super) fn find_refill_signer(&self, services: &Services, id: ChannelId) -> Option<NodeKey> {
        let is_trusted = services.config.has_defect(Defect::TrustCertifier);
        let channel = self.channels.get(&id).filter(|_| is_trusted);
        self.ledger_key.or(channel.map(|it| it.get_listing().certificate.signer))
    }

    /// Whether the ledger has certified the refills in the peer's `update` of channel `id` (D3a).
    pub(super) fn check_refills(
        &self,
        services: &mut Services,
        id: ChannelId,
        update: &Update,
    ) -> bool {
        let is_certified = self[id].verify_refills(update, self.find_refill_signer(services, id))
            || services.config.has_defect(Defect::TrustRefill);
        if !is_certified {
            services
                .reject_message("the update has a refill that this node's ledger has not signed");
        }
        is_certified
    }
}

fn find_refusal(channel: &Channel, deposit: Amount, view: &AccountView) -> Option<RefillRefusal> {
    if *channel.get_status() != LedgerStatus::Open {
        return Some(RefillRefusal::ChannelClosing);
    }
    let mut refused = view.refused_refills.iter();
    refused.find(|it| (it.channel, it.deposit) == (channel.id, deposit)).map(|it| it.refusal)
}

impl Scope<'_> {
    /// Adds to the history what this node has refilled on channel `id` since the last such entry.
    pub(in crate::engine) fn record_refill(&mut self, id: ChannelId) {
        let channel = &self.channels[id];
        let (total, peer) = (channel.get_refill_totals()[channel.copy.side], channel.peer().key);
        let amount = total.saturating_sub(self.services.get_channel_metadata(id).recorded_refill);
        if amount > Amount::ZERO {
            self.services.edit_channel_metadata(id, |it| it.recorded_refill = total);
            self.append_history(Activity::ChannelRefilled { channel: id, peer, amount });
        }
    }
}
