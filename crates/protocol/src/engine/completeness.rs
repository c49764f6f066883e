//! Whether the store holds everything that this node ever did (S10).
//!
//! A node cannot tell an old disk from a current one, but its channel peers can: each holds the
//! node's newest signature, and no payment is made without one.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Timestamp;

use super::outbox::{Key, Outbox};
use super::payee::IncomingRecord;
use super::{Scope, Services};
use crate::amount::Amount;
use crate::channel::Channel;
use crate::codec::{decode, encode};
use crate::ledger::{ChannelList, Claim, LedgerStatus};
use crate::lock::ChannelId;
use crate::records::HistoryState;
use crate::store::{Store, StoreError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Completeness {
    /// The channels that have neither resumed nor ended.
    unverified: BTreeSet<ChannelId>,
    /// The order in which this boot learned of its channels.
    positions: BTreeMap<ChannelId, usize>,
    /// Whether this boot's store is old, or a channel ended before it could tell.
    is_store_doubtful: bool,
    /// Whether this boot's store held no channel although the channel list did.
    is_store_empty: bool,
    /// Whether the store of any boot turned out to be old.
    has_lost_history: bool,
}

impl Completeness {
    pub fn load(
        store: &dyn Store,
        outbox: &Outbox,
        list: &ChannelList,
    ) -> Result<Self, StoreError> {
        // The channel list may be older than the store, and lack some of these.
        let start = encode(&Key::Channel(ChannelId([0; 8])));
        let stored = store.scan_backward(&start, &[start[0] + 1], usize::MAX)?;
        let ids = stored.iter().filter_map(|(key, _)| decode::<(u8, ChannelId)>(key).ok());
        Ok(Self {
            unverified: ids.map(|(_, id)| id).collect(),
            is_store_empty: stored.is_empty() && !list.channels.is_empty(),
            has_lost_history: outbox.get::<()>(store, Key::HistoryLoss)?.is_some(),
            ..Self::default()
        })
    }

    /// Whether this boot's store is the newest that the node had. If so, it shows how every
    /// payment and invoice that it has a record of went on.
    pub fn get_store_state(&self) -> HistoryState {
        match () {
            () if self.is_store_doubtful => HistoryState::Lost,
            () if self.unverified.is_empty() => HistoryState::Complete,
            () => HistoryState::Unverified,
        }
    }

    /// The number of channels that this boot has learned of so far.
    pub fn get_channel_count(&self) -> usize {
        self.positions.len()
    }

    /// Whether channel `id` is one of the first `channel_count` that this boot learned of.
    pub fn is_among_first(&self, id: ChannelId, channel_count: usize) -> bool {
        self.positions.get(&id).is_some_and(|position| *position < channel_count)
    }
}

impl Services {
    /// Whether the store has a record of every payment and invoice that the node ever had.
    pub fn get_history_state(&self) -> HistoryState {
        // A node that is restored from its key alone does not know of its channels yet.
        let knows_channels = self.clock.get_signed_time() > Timestamp(0);
        match () {
            () if self.completeness.has_lost_history => HistoryState::Lost,
            () if knows_channels && self.completeness.unverified.is_empty() => {
                HistoryState::Complete
            }
            () if self.completeness.is_store_empty => HistoryState::Lost,
            () => HistoryState::Unverified,
        }
    }

    /// Notes, in this boot and for all later ones, that the store is old.
    pub fn record_history_loss(&mut self) {
        self.completeness.is_store_doubtful = true;
        if !std::mem::replace(&mut self.completeness.has_lost_history, true) {
            self.outbox.put(Key::HistoryLoss, &());
        }
    }
}

impl Scope<'_> {
    /// Notes what channel `id` shows of the store, after its load, its resume or its close.
    pub fn verify_store_by(&mut self, id: ChannelId) -> Result<(), StoreError> {
        let channel = &self.channels[id];
        let has_ended = channel.listing.status != LedgerStatus::Open;
        if has_ended && self.load::<()>(Key::EndedChannel(id))?.is_none() {
            self.services.outbox.put(Key::EndedChannel(id), &());
            self.services.completeness.is_store_doubtful |= !channel.is_resumed;
        }
        if !channel.is_resumed && has_unexplained_payout(channel, self.sum_unseen_receipts(id)?) {
            self.services.record_history_loss();
        }
        let Completeness { unverified, positions, .. } = &mut self.services.completeness;
        let position = positions.len();
        positions.entry(id).or_insert(position);
        if has_ended || channel.is_resumed {
            unverified.remove(&id);
        } else {
            unverified.insert(id);
        }
        Ok(())
    }

    /// What the ledger paid for incoming locks that reached this end only through the outcome of
    /// channel `id` (L7), and whose payments the store has a receipt of.
    fn sum_unseen_receipts(&self, id: ChannelId) -> Result<Amount, StoreError> {
        let channel = &self.channels[id];
        let LedgerStatus::Closed(outcome) = &channel.listing.status else {
            return Ok(Amount::ZERO);
        };
        let mut sum = Amount::ZERO;
        for entry in &outcome.locks {
            let is_unseen = entry.offerer != channel.replica.side
                && entry.index >= channel.peer_state().next_lock_index;
            if is_unseen
                && matches!(entry.claim, Claim::Paid(_))
                && let Some((terms, _)) = entry.lock.open_terms(&self.services.identity)
                && let Some(record) =
                    self.load(Key::IncomingPayment(terms.payer, terms.payment_id))?
                && !matches!(record, IncomingRecord::Closed)
            {
                sum = sum.checked_add(entry.lock.amount).unwrap_or(Amount::MAX);
            }
        }
        Ok(sum)
    }
}

/// Whether the ledger paid this end more or less than any outcome of the stored state's locks, apart
/// from `unseen_amount` for locks that the state lacks.
fn has_unexplained_payout(channel: &Channel, unseen_amount: Amount) -> bool {
    let LedgerStatus::Closed(outcome) = &channel.listing.status else { return false };
    let (replica, payout) = (&channel.replica, outcome.payouts[channel.replica.side]);
    let max_payout = replica.opening.sum_deposits().saturating_sub(channel.peer_state().balance);
    // A pending list may have locked more of the balance.
    payout.saturating_sub(unseen_amount) > max_payout
        || payout < channel.own_state().balance && !replica.is_pending()
}
