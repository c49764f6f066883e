//! The funder's reservation under a hub channel (H1, H7).

use super::{Phase, Reservation};
use crate::amount::Amount;
use crate::channel::Channel;
use crate::engine::Scope;
use crate::engine::channel_set::{ChannelSet, HubFunding};

impl Reservation {
    pub(super) fn find_hub_channel<'a>(&self, channels: &'a ChannelSet) -> Option<&'a Channel> {
        channels.find_hub_channel(&self.condition, self.condition.beneficiary)
    }

    /// Computes the total that the beneficiary can claim, as far as this end knows.
    pub(super) fn compute_paid(&self, channels: &ChannelSet) -> Amount {
        let open = self.find_hub_channel(channels).filter(|channel| !channel.is_closed());
        self.get_total().max(open.map_or(Amount::ZERO, Channel::compute_hub_total))
    }

    /// Tells the hub channel of a routable reservation its phase, and what its first hop has paid.
    pub(super) fn sync_hub_channel(&self, scope: &mut Scope<'_>) {
        if !self.condition.is_routable() {
            return;
        }
        // The hub may have shown a higher claim than the one that ended the lock.
        let final_lock = self.find_lock(scope.channels).filter(|entry| entry.is_ended);
        let claim = final_lock.map_or(&self.claim, |entry| &entry.claim).clone();
        let funding = HubFunding {
            condition: &self.condition,
            peer_locator: &self.beneficiary_locator,
            is_open: self.phase == Phase::Open,
            funding_channel: scope.channels.get_newest(self.path.nodes[0]).map(|it| it.id),
            funding_fee: self.path.fee,
            is_closing: self.phase >= Phase::Closing,
            has_ended: self.has_lock_ended,
            is_recovered: self.phase != Phase::Opening,
            claim,
        };
        scope.channels.sync_hub_channel(scope.services, &funding);
    }
}
