//! What a channel shows of the store: by its resume, or by the submissions of its close (S10).

use super::Source;
use crate::channel::Channel;
use crate::engine::{Defect, Scope, Services};
use crate::funding::FundingEntry;
use crate::keys::NodeKey;
use crate::ledger::{AccountView, Claim, LedgerStatus, LockOutcome, Outcome, SubmittedRanks};
use crate::lock::ChannelId;
use crate::message::{FinalRanks, Message};
use crate::state::{BootNonce, ChannelState, Operation, Side};
use crate::store::StoreError;

impl Services {
    /// Returns whether a payment or reservation for another node than its peer may start on `channel`.
    /// The history of such payments waits for no private channel (S10i).
    pub fn may_pay_others(&self, channel: &Channel) -> bool {
        !channel.copy.opening.is_private || self.config.has_defect(Defect::RouteOverPrivateChannel)
    }
}

impl Scope<'_> {
    /// Notes what channel `id` shows of the store, after its load, its resume or a ledger sync.
    pub fn verify_store_by_channel(&mut self, id: ChannelId) {
        let (channel, source) = (&self.channels[id], Source::Channel(id));
        let ranks = channel.get_disputed_ranks();
        if !channel.is_resumed && ranks.is_some_and(|ranks| channel.has_newer_signature(ranks)) {
            self.services.record_history_loss(source);
        }
        let metadata = self.services.get_channel_metadata(id);
        let has_ended = channel.is_closed() && metadata.is_end_verified;
        let history_verifier = &mut self.services.history_verifier;
        history_verifier.answered_boots.extend(metadata.answered_boot.map(|boot| (id, boot)));
        history_verifier.assign_position(id);
        if channel.copy.opening.is_private {
            history_verifier.private_peers.insert(id, channel.peer_address);
        }
        if channel.is_resumed {
            history_verifier.has_answer = true;
            let boot = history_verifier.get_current_boot();
            self.services.edit_channel_metadata(id, |metadata| {
                metadata.resumed_boot = Some(boot);
                metadata.is_end_verified |= channel.is_closed();
            });
        }
        let history_verifier = &mut self.services.history_verifier;
        if channel.is_resumed || has_ended || history_verifier.confirmed_channels.contains(&id) {
            history_verifier.verify_source(source);
        } else {
            history_verifier.expect_source(source);
        }
        let with_peer = self.channels.iter_with(channel.peer_address);
        let others = with_peer.filter(|it| it.id != id && !it.is_closed()).map(|it| it.id);
        Vec::from_iter(others.chain([id]))
            .into_iter()
            .for_each(|id| self.update_superseded_boot(id));
    }

    /// Tells the boot `nonce` of `sender` what a resume of channel `id` would show, if this end has frozen it.
    /// A store that knows of a loss does not answer, nor one that is unverified after the payout.
    pub fn send_final_ranks(
        &mut self,
        (sender, nonce): (NodeKey, BootNonce),
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let newest = self.channels.get_newest(sender.to_address());
        let Some(channel) = newest.filter(|it| it.id == id && it.peer().key == sender) else {
            return Ok(());
        };
        let history_verifier = &self.services.history_verifier;
        let has_resumed = channel.is_resumed
            && channel.session.get_expected_echo().is_some_and(|(boot, _)| boot == nonce);
        if !channel.is_frozen()
            || channel.get_status().is_void()
            || history_verifier.restored_boot.is_some()
            || !history_verifier.record.losses.is_empty()
        {
            return Ok(());
        }
        let last_lock_index = match channel.get_status() {
            LedgerStatus::Closed(_) if !self.services.get_channel_metadata(id).is_end_verified => {
                return Ok(());
            }
            LedgerStatus::Closed(outcome) => {
                iter_offered_indices(outcome, channel.peer_side()).max()
            }
            _ if has_resumed => return Ok(()),
            _ => None,
        };
        let answer = FinalRanks {
            channel: id,
            nonce,
            rank: channel.copy.record.evidence.get_rank(),
            offered: channel.copy.list_offered_locks().concat(),
            last_lock_index,
        };
        self.services.send_to(sender, &[], Message::FinalRanks(answer), None);
        Ok(())
    }

    /// Lets the peer's `answer` stand for a resume in this boot, if the store holds every signature of this
    /// end that the peer has. Returns whether it newly does.
    ///
    /// A lost copy of the store can then have been paid only at the ledger, for a lock that the peer has
    /// offered since. The questions that such a lock concerns still wait for the ledger.
    pub fn verify_store_by_final_ranks(&mut self, sender: NodeKey, answer: &FinalRanks) -> bool {
        let Some(channel) = self.channels.get(answer.channel).filter(|channel| {
            channel.peer().key == sender
                && answer.nonce == self.services.boot_nonce
                && !channel.is_resumed
                && !channel.is_closed()
                && answer.rank <= channel.copy.get_signed_rank()
                && answer.last_lock_index < Some(channel.own_state().next_lock_index)
        }) else {
            return false;
        };
        let mut has_unknown_payment = false;
        for operation in &answer.offered {
            let Operation::Add(lock) = operation else { return false };
            let is_known = channel.iter_locks(channel.peer_side()).any(|known| known.lock == lock);
            match lock.open_terms(&channel.identity).filter(|_| !is_known) {
                Some((terms, _)) if terms.invoice_id.is_some() => return false,
                Some(_) => has_unknown_payment = true,
                None => {}
            }
        }
        let history_verifier = &mut self.services.history_verifier;
        if has_unknown_payment {
            history_verifier.partly_confirmed_channels.insert(answer.channel)
        } else {
            history_verifier.confirmed_channels.insert(answer.channel)
        }
    }

    /// Excludes channel `id` from invoices if it is superseded or closing before this store has resumed it (V15).
    /// The exclusion lasts for the whole boot, because a copy of the store may hold the record.
    pub fn update_superseded_boot(&mut self, id: ChannelId) {
        let (channel, metadata) = (&self.channels[id], self.services.get_channel_metadata(id));
        let is_ending =
            self.channels.is_superseded(channel) || channel.is_closing() && !channel.is_closed();
        if let Some(boot) = metadata.superseded_boot {
            self.services.history_verifier.superseded_boots.insert(id, boot);
            // A boot forgets the close notice, so only a resume shows that the channel is in use again.
            if !is_ending && (channel.is_resumed || channel.is_closed()) {
                self.services.edit_channel_metadata(id, |it| it.superseded_boot = None);
            }
        } else if is_ending
            && !channel.is_resumed
            && channel.copy.state.version == 0
            && metadata.resumed_boot.is_none()
        {
            // A boot that has deleted the record has kept the exclusion.
            let current_boot = self.services.history_verifier.get_current_boot();
            let boot =
                *self.services.history_verifier.superseded_boots.entry(id).or_insert(current_boot);
            self.services.edit_channel_metadata(id, |it| it.superseded_boot = Some(boot));
        }
    }

    /// Excludes from invoices each channel that is frozen or refund-only at the start of this boot, since
    /// it may never resume (V15). Call it before the boot has an invoice, and before [`Self::update_superseded_boot`].
    pub fn exclude_frozen_channels(&mut self) {
        let frozen = (self.channels.iter())
            .filter(|it| !it.is_closed() && (it.is_frozen() || it.is_refund_only()));
        for id in Vec::from_iter(frozen.map(|it| it.id)) {
            if self.services.get_channel_metadata(id).superseded_boot.is_none() {
                let boot = self.services.history_verifier.get_current_boot();
                self.services.edit_channel_metadata(id, |it| it.superseded_boot = Some(boot));
            }
        }
    }

    /// Lets the ledger's `view` answer for the channels that closed before they resumed.
    pub fn verify_store_by_ledger(&mut self, view: &AccountView) {
        self.services.history_verifier.has_answer = true;
        for id in Vec::from_iter(self.channels.iter().filter(|it| it.is_closed()).map(|it| it.id)) {
            self.verify_store_by_close(id, view.submitted_ranks.get(&id).copied());
        }
        let history_verifier = &mut self.services.history_verifier;
        // A lost channel may have paid any payee, and its peer need not be listed (X8).
        if view.complete_peers.is_some() {
            return;
        }
        history_verifier.has_ledger_answer = true;
        if history_verifier.restored_boot.take().is_some() {
            self.channels.iter().for_each(|channel| history_verifier.assign_position(channel.id));
            history_verifier.restored_channel_count = history_verifier.positions.len();
        }
    }

    /// Compares the closed channel `id` with the `ranks` of its submissions, unless it has resumed.
    pub fn verify_store_by_close(&mut self, id: ChannelId, ranks: Option<SubmittedRanks>) {
        let channel = &self.channels[id];
        if channel.is_resumed || self.services.get_channel_metadata(id).is_end_verified {
            return;
        }
        let is_complete = match ranks {
            Some(ranks) => !channel.has_newer_signature(ranks) && !has_unknown_offer(channel),
            // A forfeited channel has no history.
            None if channel.get_status().is_void() => true,
            // A ledger of format 2 kept no ranks. Payments that cancel out leave no trace in the outcome,
            // so the state of a restored home must also be final.
            None => {
                let is_restored = self.services.history_verifier.restored_boot.is_some();
                (!is_restored || channel.copy.state.is_final())
                    && has_deciding_state(channel)
                    && !has_unknown_offer(channel)
            }
        };
        if !is_complete && !self.services.config.has_defect(Defect::TrustClosedChannel) {
            self.services.record_history_loss(Source::Channel(id));
        }
        self.services.edit_channel_metadata(id, |it| it.is_end_verified = true);
        self.services.history_verifier.verify_source(Source::Channel(id));
    }
}

/// Whether the outcome holds a lock that this end declared (L7) and its stored copy never added.
fn has_unknown_offer(channel: &Channel) -> bool {
    let LedgerStatus::Closed(outcome) = channel.get_status() else { return false };
    let (side, own) = (channel.copy.side, channel.own_state());
    let signed_count = own.iter_adds(channel.copy.get_pending_operations()).count() as u64;
    iter_offered_indices(outcome, side).any(|index| index >= own.next_lock_index + signed_count)
}

/// The indices of the locks of both kinds that `side` offered in `outcome`.
fn iter_offered_indices(outcome: &Outcome, side: Side) -> impl Iterator<Item = u64> {
    let ordinary = outcome.locks.iter().filter(move |it| it.offerer == side).map(|it| it.index);
    ordinary.chain(outcome.funding[side].iter().map(|(index, _)| index))
}

/// Whether the outcome of `channel` follows from a state that its stored copy can have led to.
fn has_deciding_state(channel: &Channel) -> bool {
    let LedgerStatus::Closed(outcome) = channel.get_status() else { return false };
    let (copy, evidence) = (&channel.copy, &channel.copy.record.evidence);
    // The submissions may lack either list of the last version, and the pending one.
    let [own_list, peer_list] =
        [&copy.record.last_list, &evidence.list].map(|it| it.as_deref().unwrap_or(&[]));
    let states = [
        (&evidence.state, &[][..], &[][..]),
        (&evidence.state, own_list, &[]),
        (&evidence.state, &[], peer_list),
        (&copy.state, &[], &[]),
        (&copy.state, copy.get_pending_operations(), &[]),
    ]
    .map(|(state, own_list, peer_list)| state.advance(copy.side, own_list, peer_list));
    let payout = i128::from(outcome.payouts[copy.side].0);
    states.iter().flatten().any(|state| compute_payout(state, outcome, copy.side) == Some(payout))
}

/// The cents that `side` is paid from `state` with the decisions on locks in `outcome`. `None` if `outcome`
/// lacks an open lock of `state`, or pays `side` for a lock that `state` lacks.
fn compute_payout(state: &ChannelState, outcome: &Outcome, side: Side) -> Option<i128> {
    for offerer in Side::BOTH {
        for (index, _) in state.sides[offerer].iter_open_locks() {
            outcome.locks.iter().find(|it| (it.offerer, it.index) == (offerer, index))?;
        }
        for (index, _) in state.sides[offerer].funding.iter().filter(|(_, it)| !it.is_ended) {
            outcome.funding[offerer].get(index)?;
        }
    }
    let (own, peer) = (&state.sides[side], &state.sides[side.opposite()]);
    let balance = state.compute_balances(outcome.refill_totals)[side];
    let (mut credits, mut debits) = (vec![balance], Vec::new());
    // A lock that `state` lacks below its next index was dropped or released by a list that the ledger never saw.
    for LockOutcome { offerer, index, lock, claim } in &outcome.locks {
        let is_paid = matches!(claim, Claim::Paid(_));
        if *offerer == side {
            let is_in_balance =
                *index >= own.next_lock_index || !is_paid && !own.locks.contains_key(index);
            debits.extend(is_in_balance.then_some(lock.amount));
            credits.extend((*claim == Claim::Refunded).then_some(lock.amount));
        } else if is_paid {
            (*index < peer.next_lock_index).then_some(())?;
            credits.extend(peer.get_open_lock(*index).map(|lock| lock.amount));
        }
    }
    let list_spent = |entry: &FundingEntry| [entry.get_locked_amount(), entry.get_payout()];
    for (index, entry) in outcome.funding[side].iter() {
        credits.extend(own.funding.get(index).into_iter().flat_map(list_spent));
        debits.extend(list_spent(entry));
    }
    for (index, entry) in outcome.funding[side.opposite()].iter() {
        (index < peer.next_lock_index || entry.claim.is_none()).then_some(())?;
        credits.push(entry.get_payout());
        debits.push(peer.funding.get(index).unwrap_or(entry).get_payout());
    }
    let [credit, debit] =
        [credits, debits].map(|amounts| amounts.iter().map(|it| i128::from(it.0)).sum::<i128>());
    Some(credit - debit)
}
