//! The hub's reservation under a hub channel: its claims and its end (H3, H6 to H8).

use super::IncomingReservation;
use crate::amount::Amount;
use crate::channel::Channel;
use crate::engine::channel_set::{ChannelSet, HubFunding};
use crate::engine::{Defect, Scope};
use crate::funding::HubLock;
use crate::ledger::FundingFilings;
use crate::message::BeneficiaryStatus;
use crate::records::Activity;

impl IncomingReservation {
    /// Returns the hub channel of a routable reservation, until its funding lock has ended for good.
    pub(super) fn find_hub_channel<'a>(&self, channels: &'a ChannelSet) -> Option<&'a Channel> {
        let channel = channels.find_hub_channel(&self.condition, self.condition.funder);
        channel.filter(|channel| !channel.is_closed())
    }

    /// Computes the total that this end can claim.
    pub(super) fn compute_paid(&self, channels: &ChannelSet) -> Amount {
        let channel = self.find_hub_channel(channels);
        self.get_total().max(channel.map_or(Amount::ZERO, Channel::compute_hub_total))
    }

    /// Ends the funding lock once the funder can add no lock and every lock is resolved (H7), and takes the claim
    /// of the hub channel, or a higher one from its backups (H6c).
    pub(super) fn follow_hub_channel(&mut self, scope: &Scope<'_>) {
        let Some(channel) = self.find_hub_channel(scope.channels) else { return };
        let ignores_locks = scope.services.config.has_defect(Defect::HubEndWithOpenLock);
        if channel.peer_state().is_closing
            && (channel.is_drained() || ignores_locks)
            && scope.channels.may_end_funding_lock(channel.id)
        {
            self.advance_status(BeneficiaryStatus::Closed);
        }
        // The funder usually countersigns within a second. A proof would enlarge the claim on every hop, and
        // show the relays the condition of the lock, so it waits for the next upkeep.
        self.take_hub_claim(scope, self.status > BeneficiaryStatus::Open);
        let known_total = self.get_total().max(channel.compute_hub_total());
        let claim = scope.channels.build_backup_claim(channel.id, self.claim.as_deref());
        if let Some(claim) =
            claim.filter(|it| it.get_total() > known_total && self.condition.is_met_by(it))
        {
            self.claim = Some(claim);
        }
    }

    /// Takes the claim of the funder's newest voucher if it is higher, and counts its locks if it `uses_proofs` (H3).
    pub(super) fn take_hub_claim(&mut self, scope: &Scope<'_>, uses_proofs: bool) {
        let channel = self.find_hub_channel(scope.channels);
        let Some(channel) = channel.filter(|it| it.compute_hub_total() > self.get_total()) else {
            return;
        };
        let uses_proofs =
            uses_proofs && !scope.services.config.has_defect(Defect::HubClaimWithoutProofs);
        let claim = channel.build_hub_claim(uses_proofs);
        self.claim = claim.filter(|it| it.get_total() > self.get_total()).or(self.claim.take());
    }

    /// Takes the highest claim that follows from `filings`. With `is_end_due`, ends the funding lock without the
    /// funder's close flag, unless a lost copy of the store may have forwarded a lock that this one lacks (H8).
    pub(super) fn follow_hub_filings(
        &mut self,
        scope: &Scope<'_>,
        filings: &FundingFilings,
        is_end_due: bool,
    ) {
        let Some(channel) = self.find_hub_channel(scope.channels) else { return };
        let find_proof = |condition: &_| {
            let find_filed = || filings.claim.as_ref()?.find_proof(condition).cloned();
            channel.find_hub_proof(condition).or_else(find_filed)
        };
        let close_claim = filings.hub_close.as_ref().and_then(|it| it.voucher.to_claim(find_proof));
        for claim in filings.claim.iter().cloned().chain(close_claim) {
            if claim.get_total() > self.get_total() && self.condition.is_met_by(&claim) {
                self.claim = Some(claim);
            }
        }
        let is_resolved = |lock: &HubLock| {
            find_proof(&lock.condition).is_some()
                || channel.iter_hub_resolutions(lock.condition).next().is_some()
        };
        // A funder without a voucher files the close request of V14a.
        let has_no_unknown_lock =
            filings.hub_close.as_ref().map_or(filings.close.is_some(), |close| {
                close.rank <= channel.copy.record.evidence.get_rank()
                    || close.voucher.body.locks.iter().all(is_resolved)
            });
        let is_verified = channel.is_resumed
            || has_no_unknown_lock
            || scope.services.config.has_defect(Defect::EndWithoutFunder);
        if is_end_due
            && is_verified
            && channel.is_drained()
            // H5e does not apply, since the sync at a boot may be the only one for weeks.
            && !scope.channels.awaits_backups(channel.id)
        {
            self.advance_status(BeneficiaryStatus::Closed);
        }
    }

    /// Returns whether the last hop, or the ledger in its stead, has signed the end of every funding lock.
    /// No proof can raise the total after that (H6).
    pub(super) fn is_end_countersigned(&self, channels: &ChannelSet) -> bool {
        self.status == BeneficiaryStatus::Closed
            && channels.get(self.last_hop).is_some()
            && self.iter_locks(channels).all(|known| {
                let unreachable_total = self.condition.capacity.saturating_add(Amount(1));
                channels[known.location.channel]
                    .is_total_countersigned(known.location.index, unreachable_total)
            })
    }

    /// Tells the hub channel of a routable reservation its status. A new channel `is_recovered` unless its
    /// funding lock has just arrived.
    pub(super) fn sync_hub_channel(&self, scope: &mut Scope<'_>, is_recovered: bool) {
        // The funder can repeat the funding lock of a channel that this node has closed and deleted.
        let is_deleted = self.status == BeneficiaryStatus::Closed
            && scope.channels.find_hub_channel(&self.condition, self.condition.funder).is_none();
        if !self.condition.is_routable() || is_deleted {
            return;
        }
        let funding_channel = self.find_open_lock(scope.channels).map(|lock| lock.channel);
        let funding = HubFunding {
            condition: &self.condition,
            peer_locator: &self.funder_locator,
            is_open: self.status <= BeneficiaryStatus::Open && funding_channel.is_some(),
            funding_channel,
            funding_fee: Amount::ZERO,
            is_closing: false,
            has_ended: self.is_end_countersigned(scope.channels),
            is_recovered,
            claim: self.claim.clone(),
        };
        if funding.has_ended {
            self.record_claimed_fees(scope);
        }
        scope.channels.sync_hub_channel(scope.services, &funding);
    }

    /// Adds to the history the fees that only the final claim pays. The hub channel is about to close, so no
    /// countersigned settlement will add them.
    fn record_claimed_fees(&self, scope: &mut Scope<'_>) {
        let claimed = self.find_hub_channel(scope.channels).zip(self.claim.as_deref());
        let fee = claimed.map_or(Amount::ZERO, |(channel, claim)| channel.sum_claimed_fees(claim));
        if fee > Amount::ZERO {
            scope.append_history(Activity::FeeEarned { fee });
        }
    }
}
