//! What a node submits and files at the ledger, and in which order (L3).

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use meshpay_base::Timestamp;

use super::channel_set::ChannelSet;
use super::{Defect, Effect, Services};
use crate::amount::Amount;
use crate::blinding::End;
use crate::channel::{Channel, Resolution};
use crate::codec::{Digest, encode};
use crate::funding::{FundingClaim, FundingEntry, FundingLock, HubFiling};
use crate::ledger::{AccountView, Action, Epoch, SyncNonce, SyncRequest};
use crate::limits::{CLAIM_PERIOD, MAX_SYNC_REQUEST_BYTES, OFF_LEDGER_MARGIN};
use crate::lock::Lock;
use crate::route::RoutedLock;
use crate::state::{Operation, Side};
use crate::terms::Proof;

/// The progress of this boot's syncs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SyncProgress {
    /// The filings that the ledger has confirmed and that a channel would otherwise repeat.
    filed: BTreeSet<Digest>,
    /// The [`AccountView::epoch`] of those confirmations. A later recovery may have lost the filings.
    epoch: Option<Epoch>,
    /// Whether the last sync had no room for some action.
    has_backlog: bool,
}

/// Actions that go into one sync in their order, and the money that depends on them.
struct ActionGroup {
    stake: Amount,
    actions: Vec<Action>,
    /// Whether a close or a pending lock waits for them.
    is_urgent: bool,
}

impl ActionGroup {
    fn new(stake: Amount, action: Action, is_urgent: bool) -> Self {
        Self { stake, actions: vec![action], is_urgent }
    }
}

fn make_proof_filing(lock: &Lock, proof: &Proof) -> Action {
    Action::FileProof { condition: lock.condition, proof: proof.clone() }
}

fn make_signature_filing(lock: &Lock, proof: &Proof) -> Action {
    Action::FileSignature { condition: lock.condition, proof: proof.clone() }
}

fn make_claim_filing(lock: &FundingLock, claim: &Arc<FundingClaim>) -> Action {
    Action::FileClaim { condition: lock.condition, claim: claim.clone() }
}

impl SyncProgress {
    /// A sync that starts with `actions` and then does what the channels need, the largest stake
    /// first: many small disputes cannot displace a large one. Send it only after a barrier, since it
    /// may depend on state that is not durable yet.
    pub fn prepare_sync(
        &mut self,
        services: &mut Services,
        channels: &ChannelSet,
        mut actions: Vec<Action>,
    ) -> SyncRequest {
        let mut groups = self.remove_filed(list_groups(services, channels));
        groups.sort_by_key(|group| Reverse(group.stake));
        let mut byte_count = 0;
        self.has_backlog = false;
        for (index, group) in groups.into_iter().enumerate() {
            byte_count += encode(&group.actions).len();
            self.has_backlog = index > 0 && byte_count > MAX_SYNC_REQUEST_BYTES;
            if self.has_backlog {
                break;
            }
            actions.extend(group.actions);
        }
        let closed = channels.iter().filter(|channel| channel.is_closed());
        let sets = closed.flat_map(|channel| Side::BOTH.map(|side| channel.get_funding_set(side)));
        let known_funding = sets.filter_map(|set| set.get_digest()).collect();
        let nonce = SyncNonce(services.draw_random());
        SyncRequest { known_funding, ..SyncRequest::new(nonce, actions) }
    }

    /// Whether `view` is this boot's first since a recovery of the ledger.
    pub fn is_new_epoch(&self, view: &AccountView) -> bool {
        self.epoch != view.epoch
    }

    /// Notes what the sync that `view` answers has filed, and asks for another if work is left.
    pub fn finish_sync(
        &mut self,
        services: &mut Services,
        channels: &ChannelSet,
        view: &AccountView,
    ) {
        if std::mem::replace(&mut self.epoch, view.epoch) != view.epoch
            && !std::mem::take(&mut self.filed).is_empty()
        {
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
        self.filed.extend(&view.filed);
        let groups = list_groups(services, channels);
        let digests = groups.iter().flat_map(|it| &it.actions).filter_map(Action::to_filing_digest);
        self.filed = digests.filter(|digest| self.filed.contains(digest)).collect();
        if self.has_backlog || self.remove_filed(groups).iter().any(|group| group.is_urgent) {
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
    }

    fn remove_filed(&self, mut groups: Vec<ActionGroup>) -> Vec<ActionGroup> {
        let is_filed =
            |action: &Action| action.to_filing_digest().is_some_and(|it| self.filed.contains(&it));
        groups.retain_mut(|group| {
            group.actions.retain(|action| !is_filed(action));
            !group.actions.is_empty()
        });
        groups
    }
}

fn list_groups(services: &Services, channels: &ChannelSet) -> Vec<ActionGroup> {
    let mut groups = Vec::new();
    for channel in channels.iter() {
        groups.extend(iter_channel_groups(services, channel));
        groups.extend(prepare_refill(channel));
        groups.extend(prepare_state_filing(services, channel));
        groups.extend(prepare_lock_filing(channels, channel));
        groups.extend(iter_backup_filings(services, channel));
        // The incoming lock of such a proof may be missing from an old copy of its channel.
        groups.extend(channels.iter_needed_proofs(channel).map(|(lock, proof)| {
            let mut group = ActionGroup::new(lock.amount, make_proof_filing(lock, proof), false);
            // The ledger completes a hub's claim with one signature for all parts (M4c).
            if channels.is_part_of_hub_set(channel, lock) {
                group.actions.push(make_signature_filing(lock, proof));
            }
            group
        }));
        groups.extend(channels.iter_displaced_proofs(services, channel).map(|(lock, proof)| {
            ActionGroup::new(Amount::ZERO, make_signature_filing(lock, proof), true)
        }));
    }
    groups.extend(
        channels.iter_hub_channels().filter_map(|it| prepare_hub_filing(services, channels, it)),
    );
    groups.extend(channels.iter_unconfirmed_claims().map(|(lock, claim)| {
        let stake = lock.compute_payout(claim.get_total());
        ActionGroup::new(stake, make_claim_filing(lock, claim), false)
    }));
    groups
}

/// Builds the filing of the newest voucher of the hub channel `channel`, while the hub may need it.
///
/// The ledger completes it with proofs that arrive when no node has time to build a claim (H9). The funder's filing
/// is also its close request, and so is due from the expiry on (H8).
fn prepare_hub_filing(
    services: &Services,
    channels: &ChannelSet,
    channel: &Channel,
) -> Option<ActionGroup> {
    let condition = &channel.get_hub()?.record.condition;
    let has_defect = |defect| services.config.has_defect(defect);
    let (end, is_due) = if channel.is_funder_end() {
        let has_expired = condition.expiry <= services.clock.get_signed_time();
        (End::Payer, has_expired && !has_defect(Defect::NoFunderFiling))
    } else {
        (End::Payee, is_backup_filing_due(services, condition.get_claim_expiry()))
    };
    if !is_due || !channel.is_voucher_needed() || has_defect(Defect::NoHubFiling) {
        return None;
    }
    let backup = channels.find_backup_to_file(channel.id).map(|it| (it.voucher, it.rank));
    let (voucher, rank) = backup.or_else(|| channel.copy.to_hub_voucher())?;
    let stake = voucher.body.sum_amounts();
    let filing = Box::new(HubFiling::sign(&services.identity, condition, end, rank, voucher));
    Some(ActionGroup::new(stake, Action::FileHubVoucher { condition: **condition, filing }, false))
}

fn iter_channel_groups(
    services: &Services,
    channel: &Channel,
) -> impl Iterator<Item = ActionGroup> {
    let resolutions = list_resolutions(services, channel).chain(list_funding_ends(channel));
    prepare_close(services, channel)
        .into_iter()
        .chain(prepare_fence(services, channel))
        .chain(resolutions)
}

/// Builds the queued refill of `channel`, unless that is closing. No money depends on it, so it has no stake.
fn prepare_refill(channel: &Channel) -> Option<ActionGroup> {
    let is_requested = !channel.is_closing() && !channel.is_refill_superseded();
    let deposit = channel.find_queued_deposit().filter(|_| is_requested)?;
    Some(ActionGroup::new(Amount::ZERO, Action::Refill { channel: channel.id, deposit }, true))
}

/// This boot's fence of `channel`, if an incoming lock is pending at the ledger (L10). Its stake puts it
/// before the channel's releases, which an earlier boot's fence would void.
fn prepare_fence(services: &Services, channel: &Channel) -> Option<ActionGroup> {
    let (previous, boot_nonce) = (channel.ledger_fence, services.boot_nonce);
    let is_needed = channel.is_closed()
        && previous != Some(boot_nonce)
        && !services.config.has_defect(Defect::NoLedgerFence)
        && channel.iter_locks(channel.peer_side()).any(|known| known.proof.is_none());
    let action = Action::Fence { channel: channel.id, previous, boot_nonce };
    is_needed.then(|| ActionGroup::new(channel.get_total(), action, true))
}

/// The submission of `channel`. That of a frozen end may cause the payout, so it follows the proofs and claims in this
/// end's lists: a declared lock may spend what they pay (L7).
fn prepare_close(services: &Services, channel: &Channel) -> Option<ActionGroup> {
    let mut submission = Box::new(channel.prepare_submission()?);
    if services.config.has_defect(Defect::NoDeclaredRelease) {
        submission.offered.iter_mut().for_each(|list| list.retain(Operation::is_add));
    }
    let states = [&channel.copy.record.evidence.state, &channel.copy.state];
    let incoming = states.map(|state| &state.sides[channel.peer_side()]);
    let filings = channel.copy.iter_unconfirmed_operations().filter_map(|operation| {
        if let Operation::Settle { index, proof } = operation {
            let entry = incoming.iter().find_map(|side| side.locks.get(index))?;
            return Some(make_proof_filing(&entry.lock, proof));
        }
        let (index, claim) = operation.get_redeemed_claim()?;
        let entry = incoming.iter().find_map(|side| side.funding.get(index))?;
        Some(make_claim_filing(&entry.lock, claim))
    });
    let filings = filings.filter(|_| channel.is_frozen());
    let actions = filings.chain([Action::Submit { channel: channel.id, submission }]).collect();
    Some(ActionGroup { stake: channel.get_total(), actions, is_urgent: true })
}

/// The state of `channel`, if L4 leaves it open although an incoming funding lock is within the margin
/// of its claim expiry. After a disk loss, that lock then does not depend on the peer (V9).
fn prepare_state_filing(services: &Services, channel: &Channel) -> Option<ActionGroup> {
    let due_time = services.clock.get_signed_time() + OFF_LEDGER_MARGIN;
    let evidence = (!channel.is_frozen()).then_some(&channel.copy.record.evidence)?;
    let incoming = &evidence.state.sides[channel.peer_side()].funding;
    let due = incoming.iter_due(|expiry| expiry + CLAIM_PERIOD <= due_time);
    let (lock_index, entry) = due.filter(|(_, entry)| !entry.is_ended).last()?;
    Some(make_state_filing(channel, (channel.peer_side(), lock_index), entry))
}

/// The state of `channel`, if a commit is filed for an outgoing funding lock that the peer may have lost (V14).
fn prepare_lock_filing(channels: &ChannelSet, channel: &Channel) -> Option<ActionGroup> {
    let index = *channels.committed_lock_indices.get(&channel.id)?;
    let entry = channel.get_funding_set(channel.copy.side).get_open(index)?;
    (!channel.is_frozen()).then(|| make_state_filing(channel, (channel.copy.side, index), entry))
}

fn make_state_filing(channel: &Channel, lock: (Side, u64), entry: &FundingEntry) -> ActionGroup {
    let evidence = Box::new(channel.copy.record.evidence.clone());
    let action = Action::FileState { channel: channel.id, lock, evidence };
    ActionGroup::new(entry.get_locked_amount(), action, true)
}

/// The proofs and claims of the paid incoming locks that the peer has not dropped (C4). A peer that has
/// lost its disk needs them for the hops before it. A closed channel's submissions have filed them.
///
/// A relay also files the proofs of its paid outgoing locks, for a payee that has lost the proof of its other
/// parts (M3e). A payer does not: it keeps that proof itself (M3c), and its filing would identify its account.
fn iter_backup_filings(
    services: &Services,
    channel: &Channel,
) -> impl Iterator<Item = ActionGroup> {
    let incoming = channel.iter_locks(channel.peer_side());
    let incoming = incoming.filter(|known| channel.is_resolution_countersigned(known.index));
    let forwarded = channel.iter_locks(channel.copy.side).filter(|known| {
        known.proof.is_some()
            && known.lock.get_reference(&channel.identity).is_some()
            && !services.config.has_defect(Defect::NoForwardedProofFiling)
    });
    let proofs = incoming.chain(forwarded).filter_map(|known| {
        let is_due = is_backup_filing_due(services, known.lock.get_claim_expiry());
        let action = make_proof_filing(known.lock, known.proof.filter(|_| is_due)?);
        Some(ActionGroup::new(known.lock.amount, action, false))
    });
    let is_due = |expiry| is_backup_filing_due(services, expiry + CLAIM_PERIOD);
    let due = channel.get_funding_set(channel.peer_side()).iter_due(is_due);
    let claims = due.filter_map(|(_, entry)| {
        let action = make_claim_filing(&entry.lock, entry.claim.as_ref()?);
        Some(ActionGroup::new(entry.get_payout(), action, false))
    });
    (!channel.is_closed()).then(|| proofs.chain(claims)).into_iter().flatten()
}

/// Whether a node files a proof or claim that only another node may need (L3). A sync is prepared with
/// the time of the previous one, so two margins before `claim_expiry` leave room for one that is in time.
/// It stays due after `claim_expiry`, which the ledger may have postponed (L2).
pub(super) fn is_backup_filing_due(services: &Services, claim_expiry: Timestamp) -> bool {
    claim_expiry <= services.clock.get_signed_time() + 2 * OFF_LEDGER_MARGIN
        && !services.config.has_defect(Defect::NoBackupFiling)
}

/// The resolutions of ordinary locks that the peer has not countersigned.
fn list_resolutions(services: &Services, channel: &Channel) -> impl Iterator<Item = ActionGroup> {
    let locks = channel.iter_locks(channel.peer_side());
    locks.filter(|known| !channel.is_resolution_countersigned(known.index)).filter_map(|known| {
        let committed = known.proof.cloned().map(Resolution::Settle);
        let action = match committed.or_else(|| channel.get_resolution(known.index, known.lock))? {
            Resolution::Settle(_) if is_filing_premature(services, channel, known.lock) => {
                return None;
            }
            Resolution::Settle(proof)
                if channel.is_closed() && !services.config.has_defect(Defect::FileAfterRelease) =>
            {
                Action::Settle { channel: channel.id, index: known.index, proof }
            }
            Resolution::Settle(proof) => make_proof_filing(known.lock, &proof),
            Resolution::Release(_) if channel.is_closed() => {
                let boot_nonce = services.boot_nonce;
                Action::Release { channel: channel.id, index: known.index, boot_nonce }
            }
            Resolution::Release(_) => return None,
        };
        Some(ActionGroup::new(known.lock.amount, action, channel.is_frozen()))
    })
}

/// The funding locks that this end has decided to end and that are pending at the ledger (V9).
fn list_funding_ends(channel: &Channel) -> impl Iterator<Item = ActionGroup> {
    let incoming = channel.is_closed().then(|| channel.get_funding_set(channel.peer_side()).iter());
    let ending = incoming.into_iter().flatten().filter(|(index, entry)| {
        !entry.is_ended && channel.is_ending(*index, &entry.lock.condition)
    });
    ending.map(|(index, entry)| {
        let claim = channel.find_highest_claim(index, entry);
        let claim = claim.filter(|claim| claim.get_total() > entry.get_total()).cloned();
        let action = Action::End { channel: channel.id, index, claim };
        ActionGroup::new(entry.get_locked_amount(), action, true)
    })
}

/// Whether the payee keeps its proof of the incoming `lock` off the ledger for now (L3). A filed
/// proof is a receipt in the payer's hands, while a payee that loses its disk could still release
/// the lock. The proof is due when the channel is frozen, or when one more sync may be the last in time.
fn is_filing_premature(services: &Services, channel: &Channel, lock: &Lock) -> bool {
    let due_time = services.clock.get_signed_time() + 2 * OFF_LEDGER_MARGIN;
    lock.get_next_hop(&channel.identity).is_none()
        && !channel.is_frozen()
        && due_time < lock.get_claim_expiry()
}
