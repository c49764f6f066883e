//! Estimates the account from the channels and payouts that peers have reported since the last sync.

use meshpay_base::Address;

use super::LedgerClient;
use crate::amount::Amount;
use crate::channel::Channel;
use crate::engine::Scope;
use crate::engine::channel_set::ChannelSet;
use crate::lock::ChannelId;
use crate::store::Key;

fn get_payout(channel: &Channel) -> Option<Amount> {
    Some(channel.listing.status.get_payouts()?[channel.copy.side])
}

impl LedgerClient {
    /// Notes that the ledger has a successor of the closed channel `id`, which its payout may have funded.
    pub(super) fn record_superseded_payout(&mut self, scope: &mut Scope<'_>, id: ChannelId) {
        self.superseded_payouts.entry(id).or_insert_with(|| {
            let payout = get_payout(&scope.channels[id]).unwrap_or_default();
            scope.services.outbox.put(Key::SupersededPayout(id), &payout);
            payout
        });
    }

    /// Notes the payout of the closed channel `id`, if it is unlisted and no earlier outcome was noted.
    pub(super) fn record_first_payout(&mut self, scope: &mut Scope<'_>, id: ChannelId) {
        if self.unlisted_deposits.contains_key(&id) {
            self.first_payouts.entry(id).or_insert_with(|| {
                let payout = get_payout(&scope.channels[id]).unwrap_or_default();
                scope.services.outbox.put(Key::FirstPayout(id), &payout);
                payout
            });
        }
    }

    /// The peer and generation of each channel that `channels` lacks, although an unlisted channel follows it
    /// or the ledger has reported it as a successor.
    pub fn iter_missing_generations(
        &self,
        channels: &ChannelSet,
    ) -> impl Iterator<Item = (Address, u32)> {
        let predecessors = self.unlisted_deposits.keys().map(|id| (&channels[*id], -1));
        let successors = self.superseded_payouts.keys().map(|id| (&channels[*id], 1));
        predecessors.chain(successors).filter_map(|(channel, offset)| {
            let peer = channel.peer_address;
            let generation = channel.copy.opening.generation.checked_add_signed(offset)?;
            let is_missing =
                channels.iter_with(peer).all(|it| it.copy.opening.generation != generation);
            is_missing.then_some((peer, generation))
        })
    }

    /// The payouts of unlisted channels that cannot have funded a known deposit. A deposit takes a sync,
    /// so none follows the payout of a channel that this store has resumed since its last one, or the
    /// increase of a payout since then. The result is at least any one payout that no missing generation
    /// may follow, less the deposits of the other unlisted channels.
    pub fn sum_unspent_payouts(&self, channels: &ChannelSet) -> Amount {
        let total = self.sum_unlisted_deposits();
        let missing = Vec::from_iter(self.iter_missing_generations(channels));
        // One account funds all channels, and only those with one peer have a known order.
        let may_precede_gap = |channel: &Channel| {
            missing.iter().any(|(peer, generation)| {
                *peer != channel.peer_address || *generation > channel.copy.opening.generation
            })
        };
        let payouts = self.unlisted_deposits.keys().filter_map(|id| {
            let channel = &channels[*id];
            let is_newest = channels.get_newest(channel.peer_address)?.id == *id
                && !self.superseded_payouts.contains_key(id);
            let payout = get_payout(channel).filter(|_| is_newest)?;
            if channel.copy.state.version > 0 {
                return Some(payout);
            }
            let first = self.first_payouts.get(id).filter(|_| may_precede_gap(channel))?;
            Some(payout.saturating_sub(*first))
        });
        let increases = (self.superseded_payouts.iter())
            .filter_map(|(id, first)| Some(get_payout(&channels[*id])?.saturating_sub(*first)));
        let remainders = self.unlisted_deposits.iter().filter_map(|(id, deposit)| {
            let channel = &channels[*id];
            let remainder = get_payout(channel)?.saturating_sub(total.saturating_sub(*deposit));
            (!may_precede_gap(channel)).then_some(remainder)
        });
        remainders.fold(payouts.chain(increases).sum(), Amount::max)
    }
}
