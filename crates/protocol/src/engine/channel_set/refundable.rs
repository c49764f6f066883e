//! Stores that an incoming lock cannot be paid while its refund waits for a list, since the party that has shown
//! that may not return (S12a).

use super::ChannelSet;
use crate::channel::Channel;
use crate::engine::{Defect, Services};
use crate::lock::LockReference;
use crate::message::LockFingerprint;
use crate::state::Operation;

impl ChannelSet {
    /// Notes that the incoming lock of either kind at `reference` has no forward, or that its payer has aborted it.
    ///
    /// A payee's own timeout or cancellation does not qualify: another copy of its store may have settled (L10b).
    pub fn mark_refundable(&mut self, reference: LockReference, fingerprint: LockFingerprint) {
        if self.get(reference.channel).is_some() {
            self.touch(reference.channel).refundable_locks.insert((reference.index, fingerprint));
        }
    }

    /// Returns whether this boot or an earlier one has [marked](Self::mark_refundable) the lock at `reference`.
    pub fn is_refundable(&self, reference: LockReference, fingerprint: LockFingerprint) -> bool {
        self[reference.channel].refundable_locks.contains(&(reference.index, fingerprint))
    }
}

/// Gives `channel` the marks that an earlier boot has stored.
pub(super) fn load_refundable_locks(services: &Services, channel: &mut Channel) {
    if !services.config.has_defect(Defect::ForgetRefundable) {
        channel.refundable_locks = services.get_channel_metadata(channel.id).refundable_locks;
    }
}

/// Stores the marks of `channel` whose refund still waits. A refund that is signed at once causes no write.
pub(super) fn store_refundable_locks(services: &mut Services, channel: &mut Channel) {
    let mut locks = std::mem::take(&mut channel.refundable_locks);
    locks.retain(|(index, _)| is_refund_unsigned(channel, *index));
    if services.get_channel_metadata(channel.id).refundable_locks != locks {
        services.edit_channel_metadata(channel.id, |it| it.refundable_locks = locks.clone());
    }
    channel.refundable_locks = locks;
}

/// Returns whether the incoming lock `index` may be open, and no list of this end refunds it.
fn is_refund_unsigned(channel: &Channel, index: u64) -> bool {
    let is_signed = channel.copy.iter_unconfirmed_operations().any(|operation| {
        matches!(operation, Operation::Release { index: other, .. } | Operation::End { index: other, .. } if *other == index)
    });
    let offerer = channel.peer_side();
    // An old copy may not show the lock yet.
    !is_signed
        && (!channel.is_resumed && !channel.is_closed()
            || channel.get_funding_set(offerer).get_open(index).is_some()
            || channel.iter_locks(offerer).any(|it| it.index == index && it.proof.is_none()))
}
