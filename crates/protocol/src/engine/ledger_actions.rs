//! What a node submits and files at the ledger, and in which order (L3).

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::channel_set::ChannelSet;
use super::{Effect, Services};
use crate::amount::Amount;
use crate::channel::{Channel, Resolution};
use crate::codec::encode;
use crate::ledger::{AccountView, Action, LedgerStatus, Signed, Visit, VisitNonce};
use crate::limits::{MAX_VISIT_BYTES, OFF_LEDGER_MARGIN};
use crate::lock::Lock;
use crate::state::Opening;
use crate::terms::{Condition, Proof};

/// The progress of this boot's visits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct VisitProgress {
    /// The proofs that the ledger has confirmed and that a channel would otherwise file again.
    filed: BTreeSet<Condition>,
    /// Whether the last visit had no room for some action.
    has_backlog: bool,
}

impl VisitProgress {
    fn is_done(&self, due: &DueAction) -> bool {
        due.action.get_filed_condition().is_some_and(|condition| self.filed.contains(&condition))
    }
}

/// An action, and the money that depends on it.
struct DueAction {
    stake: Amount,
    action: Action,
}

impl DueAction {
    fn file_proof(lock: &Lock, proof: Proof) -> Self {
        Self { stake: lock.amount, action: Action::FileProof { condition: lock.condition, proof } }
    }
}

impl VisitProgress {
    /// A visit that agrees to `openings`, in its first actions, and does what the channels need,
    /// the largest stake first: many small disputes cannot displace a large one. Send it only after
    /// a barrier, since it may depend on state that is not durable yet.
    pub fn prepare_visit(
        &mut self,
        services: &mut Services,
        channels: &ChannelSet,
        openings: &[Opening],
    ) -> Signed<Visit> {
        let mut actions = Vec::from_iter(openings.iter().map(|opening| Action::Open {
            opening: opening.clone(),
            signature: services.identity.sign(&opening.to_digest()),
        }));
        let mut due = list_due_actions(services, channels);
        due.retain(|due| !self.is_done(due));
        due.sort_by_key(|due| Reverse(due.stake));
        let (due_count, mut byte_count) = (due.len(), 0);
        for (index, DueAction { action, .. }) in due.into_iter().enumerate() {
            byte_count += encode(&action).len();
            if index > 0 && byte_count > MAX_VISIT_BYTES {
                break;
            }
            actions.push(action);
        }
        self.has_backlog = actions.len() < openings.len() + due_count;
        let nonce = VisitNonce(services.draw_random());
        Signed::sign(&services.identity, Visit { nonce, actions })
    }

    /// Notes what the visit that `view` answers has filed, and asks for another if work is left.
    pub fn finish_visit(
        &mut self,
        services: &mut Services,
        channels: &ChannelSet,
        view: &AccountView,
    ) {
        self.filed.extend(&view.filed);
        let due = list_due_actions(services, channels);
        let conditions = due.iter().filter_map(|due| due.action.get_filed_condition());
        self.filed = conditions.filter(|it| self.filed.contains(it)).collect();
        let frozen = channels.iter().filter(|channel| channel.is_frozen());
        let is_urgent = frozen
            .flat_map(|channel| list_actions(services, channel))
            .any(|due| !self.is_done(&due));
        if is_urgent || self.has_backlog {
            services.outbox.push(Effect::LedgerVisitNeeded);
        }
    }
}

fn list_due_actions(services: &Services, channels: &ChannelSet) -> Vec<DueAction> {
    // The incoming lock of such a proof may be missing from an old copy of its channel.
    let needed = channels.iter().flat_map(|channel| channels.iter_needed_proofs(channel));
    let needed = needed.map(|(lock, proof)| DueAction::file_proof(lock, proof.clone()));
    channels.iter().flat_map(|channel| list_actions(services, channel)).chain(needed).collect()
}

/// What `channel` needs at the ledger: its newest evidence in a close, and the resolutions that
/// the peer has not countersigned.
fn list_actions(services: &Services, channel: &Channel) -> Vec<DueAction> {
    let mut actions = Vec::new();
    let (id, replica) = (channel.id, &channel.replica);
    let evidence = &replica.record.evidence;
    let must_submit = match &channel.listing.status {
        // In a final state the peer's signature alone shows the balances (C5).
        LedgerStatus::Open => {
            channel.is_frozen() || replica.state.is_final() && !replica.is_pending()
        }
        LedgerStatus::Disputed { submitted, .. } => {
            submitted[replica.side] < Some(evidence.get_rank())
        }
        LedgerStatus::Closed(_) => false,
    };
    if must_submit {
        let (evidence, offered) = (evidence.clone(), replica.list_offered_locks());
        let action = Action::Submit { channel: id, evidence, offered };
        actions.push(DueAction { stake: replica.opening.sum_deposits(), action });
    }
    for known in channel.iter_locks(channel.peer_side()) {
        if channel.is_resolution_countersigned(known.index) {
            continue;
        }
        let committed = known.proof.cloned().map(Resolution::Settle);
        match committed.or_else(|| channel.get_resolution(known.index)) {
            Some(Resolution::Settle(_)) if is_filing_premature(services, channel, known.lock) => {}
            Some(Resolution::Settle(proof)) => {
                actions.push(DueAction::file_proof(known.lock, proof))
            }
            Some(Resolution::Release(_)) if channel.is_closed() => {
                let action = Action::Release { channel: id, index: known.index };
                actions.push(DueAction { stake: known.lock.amount, action });
            }
            _ => {}
        }
    }
    actions
}

/// Whether the payee keeps its proof of the incoming `lock` off the ledger for now (L3). A filed
/// proof is a receipt in the payer's hands, while a payee that loses its disk could still release
/// the lock. The proof is due when the channel closes, or when one more visit may be the last in time.
fn is_filing_premature(services: &Services, channel: &Channel, lock: &Lock) -> bool {
    lock.route.is_empty()
        && channel.listing.status == LedgerStatus::Open
        && services.clock.get_signed_time() + 2 * OFF_LEDGER_MARGIN < lock.get_claim_expiry()
}
