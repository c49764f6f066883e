//! What the engine shows of its channels. None of it is necessarily durable yet.

use meshpay_base::{Address, Now, Timestamp};

use super::Engine;
use super::channel_set::prune_record;
use crate::amount::Amount;
use crate::channel::{Channel, Resolution};
use crate::clock::ClockError;
use crate::codec::encode;
use crate::envelope::PeerSession;
use crate::funding::get_claim_total;
use crate::keys::NodeKey;
use crate::ledger::LedgerStatus;
use crate::lock::{ChannelId, Lock, LockReference};
use crate::records::{Payment, PaymentStatus};
use crate::route::RoutedLock;
use crate::state::ChannelState;
use crate::store::Store;
use crate::view::{ChannelPhase, ChannelView, FundingView, LockView, LockWait};

impl Engine {
    /// Every channel, closed ones too.
    pub fn iter_channels(&self) -> impl Iterator<Item = ChannelView> {
        self.channels.iter().map(describe_channel)
    }

    /// The channel `id`.
    pub fn get_channel(&self, id: ChannelId) -> Option<ChannelView> {
        self.channels.get(id).map(describe_channel)
    }

    /// The newest channel with `peer`.
    pub fn get_channel_with(&self, peer: Address) -> Option<ChannelView> {
        self.channels.get_newest(peer).map(describe_channel)
    }

    /// What the unresolved first-hop locks of `payment` hold, fees included.
    pub fn sum_locked_funds(&self, payment: &Payment) -> Amount {
        let is_of_payment = |lock: &Lock| {
            lock.is_own(&self.services.identity)
                && (lock.open_own_terms(&self.services.identity, |_| None))
                    .is_some_and(|terms| terms.payment_id == payment.order.id)
        };
        let locks = self.channels.iter_busy().flat_map(Channel::iter_unresolved_locks);
        locks.filter(|lock| is_of_payment(lock)).map(|lock| lock.amount).sum()
    }

    /// What this node has paid out on forwarded funding locks, and has yet to redeem on their
    /// incoming locks. The fees are not included.
    pub fn sum_unredeemed_forwards(&self) -> Amount {
        let amounts = self.channels.iter().flat_map(|channel| {
            let incoming = channel.get_funding_set(channel.peer_side()).iter();
            incoming.filter(|(_, entry)| !entry.is_ended).filter_map(move |(index, entry)| {
                let (lock, location) = (&entry.lock, LockReference { channel: channel.id, index });
                let forwarded =
                    lock.amount.saturating_sub(lock.get_next_hop(&channel.identity)?.fee);
                // A dropped outgoing lock has left its claim in the incoming channel's queue.
                let total = (self.channels.iter_funding_locks(&lock.condition))
                    .filter(|it| {
                        it.is_outgoing
                            && it.entry.lock.get_reference(&channel.identity) == Some(location)
                    })
                    .map(|it| it.entry.get_total())
                    .fold(get_claim_total(channel.find_highest_claim(index, entry)), Amount::max);
                let [paid, redeemed] = [total, entry.get_total()]
                    .map(|total| lock.condition.compute_payout(forwarded, total));
                Some(paid.saturating_sub(redeemed))
            })
        });
        amounts.sum()
    }

    /// What the open first-hop locks of saved payments hold. That money is the payee's and the
    /// relays'. A lock whose payment cannot be read counts as unspent.
    pub fn sum_spent_locks(&self, store: &dyn Store) -> Amount {
        let is_spent = |lock: &Lock| {
            let terms = lock.open_own_terms(&self.services.identity, |_| None)?;
            let status = self.get_payment(store, terms.payment_id).ok()??.status;
            let PaymentStatus::Saved { receipt, path } = status else { return None };
            let is_part = path
                .is_some_and(|path| path.part_count > 1 && path.reservation.is_none())
                && lock.amount < terms.amount;
            Some(is_part || receipt.terms.hash == terms.hash)
        };
        let locks = self.channels.iter_busy().flat_map(Channel::iter_unresolved_locks);
        let own = locks.filter(|lock| lock.is_own(&self.services.identity));
        own.filter(|lock| is_spent(lock) == Some(true)).map(|lock| lock.amount).sum()
    }

    /// What the open incoming locks hold that this node has paid onward, with its fees.
    pub fn sum_settled_forwards(&self) -> Amount {
        let amounts = self.channels.iter_busy().flat_map(|channel| {
            let open = channel.iter_locks(channel.peer_side()).filter(|it| it.proof.is_none());
            open.filter(|it| it.lock.get_next_hop(&self.services.identity).is_some())
                .filter(|it| {
                    matches!(channel.get_resolution(it.index, it.lock), Some(Resolution::Settle(_)))
                })
                .map(|it| it.lock.amount)
        });
        amounts.sum()
    }

    /// What the open forwarded locks hold whose incoming lock is already paid, as by the ledger. That
    /// money is the next hop's.
    pub fn sum_prepaid_forwards(&self) -> Amount {
        let is_prepaid = |lock: &Lock| {
            let reference = lock.get_reference(&self.services.identity)?;
            let upstream = self.channels.get(reference.channel)?;
            let incoming =
                upstream.iter_locks(upstream.peer_side()).find(|it| it.index == reference.index)?;
            Some(incoming.proof.is_some() && incoming.lock.condition == lock.condition)
        };
        let locks = self.channels.iter_busy().flat_map(Channel::iter_unresolved_locks);
        locks.filter(|lock| is_prepaid(lock) == Some(true)).map(|lock| lock.amount).sum()
    }

    /// The same for the claims that an incoming funding lock has paid and its forward does not show.
    pub fn sum_prepaid_claims(&self) -> Amount {
        let outgoing =
            self.channels.iter().flat_map(|it| it.get_funding_set(it.replica.side).iter());
        let amounts = outgoing.filter(|(_, entry)| !entry.is_ended).filter_map(|(_, entry)| {
            let reference = entry.lock.get_reference(&self.services.identity)?;
            let mut locks = self.channels.iter_funding_locks(&entry.lock.condition);
            let incoming = locks.find(|it| !it.is_outgoing && it.location == reference)?;
            let [due, paid] =
                [incoming.entry, entry].map(|it| entry.lock.compute_payout(it.get_total()));
            Some(due.saturating_sub(paid))
        });
        amounts.sum()
    }

    /// What this node's own funding locks will hold once they are signed. It is still in the balance.
    pub fn sum_unsigned_reservations(&self) -> Amount {
        let queued = self.channels.iter().flat_map(|channel| &channel.funding_queue.locks);
        queued
            .filter(|(lock, _)| lock.is_own(&self.services.identity))
            .map(|(lock, _)| lock.amount)
            .sum()
    }

    /// The committed state of channel `id`.
    pub fn get_channel_state(&self, id: ChannelId) -> Option<&ChannelState> {
        self.channels.get(id).map(|channel| &channel.replica.state)
    }

    /// The key of the channel peer `peer`.
    pub fn get_peer_key(&self, peer: Address) -> Option<NodeKey> {
        self.channels.get_newest(peer).map(|channel| channel.peer().key)
    }

    /// The current session with the channel peer `peer`, which opens its compact envelopes.
    pub fn get_peer_session(&self, peer: Address) -> Option<PeerSession> {
        let channel = self.channels.get_newest(peer)?;
        let (boot_nonce, echo) = channel.session.get_expected_echo()?;
        Some(PeerSession { sender: channel.peer().key, boot_nonce, echo })
    }

    /// The key of this node's ledger, and the credential that it issued to this node.
    pub fn get_certification(&self) -> (Option<NodeKey>, Option<crate::Credential>) {
        self.ledger_client.get_certification()
    }

    /// The last time that the ledger signed, and the account's balance then.
    pub fn get_account(&self) -> (Timestamp, Amount) {
        (self.services.clock.get_signed_time(), self.ledger_client.account_balance())
    }

    /// How the wall clock in `now` disagrees with the ledger's or the channel peers', if it does.
    pub fn find_clock_error(&self, now: Now) -> Option<ClockError> {
        self.services.clock.find_error(now)
    }

    /// The size of the largest stored channel.
    pub fn get_max_channel_bytes(&self) -> usize {
        self.channels.iter().map(|channel| encode(&prune_record(channel)).len()).max().unwrap_or(0)
    }
}

fn describe_channel(channel: &Channel) -> ChannelView {
    let side = channel.replica.side;
    let phase = match &channel.listing.status {
        LedgerStatus::Closed(outcome) => ChannelPhase::Closed {
            own_payout: outcome.payouts[side],
            peer_payout: outcome.payouts[side.opposite()],
        },
        LedgerStatus::Disputed(dispute) => dispute
            .ends_at
            .map_or(ChannelPhase::Closing, |ends_at| ChannelPhase::Disputed { ends_at }),
        LedgerStatus::Open if channel.is_closing() => ChannelPhase::Closing,
        LedgerStatus::Open if channel.is_resumed => ChannelPhase::Open,
        LedgerStatus::Open => ChannelPhase::Resuming,
    };
    let committed = [side, side.opposite()].into_iter().flat_map(|offerer| {
        let open = channel.iter_locks(offerer).filter(|known| known.proof.is_none());
        open.map(move |known| describe_lock(channel, offerer == side, known.index, known.lock))
    });
    let signed = channel.replica.iter_pending_adds().filter(|_| !channel.is_closed());
    let signed: Vec<_> =
        signed.map(|(index, lock)| describe_lock(channel, true, index, lock)).collect();
    let decided = channel.get_dispute().filter(|_| channel.is_behind_ledger());
    let (own_balance, peer_balance, locks, funding) = match decided.and_then(|it| it.balances) {
        // The stored locks are of an older state than these balances, which may include them.
        Some(balances) => {
            let total = channel.replica.opening.sum_deposits();
            let unattributed_amount = total.saturating_sub(balances.into_iter().sum());
            let funding = FundingView { unattributed_amount, ..FundingView::default() };
            (balances[side], balances[side.opposite()], Vec::new(), funding)
        }
        None => {
            let (locks, funding) = (committed.chain(signed).collect(), describe_funding(channel));
            (channel.get_signed_balance(), channel.peer_state().balance, locks, funding)
        }
    };
    ChannelView {
        id: channel.id,
        peer: channel.peer().key,
        peer_kind: channel.peer().kind,
        phase,
        version: channel.replica.state.version,
        own_balance,
        peer_balance,
        is_pending: !channel.is_frozen() && channel.replica.is_pending(),
        is_frozen: channel.is_frozen(),
        locks,
        funding,
    }
}

fn describe_funding(channel: &Channel) -> FundingView {
    let [outgoing, incoming] =
        [channel.replica.side, channel.peer_side()].map(|side| channel.get_funding_set(side));
    let signed = Vec::from_iter(channel.iter_signed_funding_locks().map(|(_, lock)| lock.amount));
    FundingView {
        lock_count: outgoing.count_open() + incoming.count_open() + signed.len(),
        outgoing_amount: signed.into_iter().chain([outgoing.sum_locked()]).sum(),
        incoming_amount: incoming.sum_locked(),
        unattributed_amount: Amount::ZERO,
    }
}

fn describe_lock(channel: &Channel, is_outgoing: bool, index: u64, lock: &Lock) -> LockView {
    let wait = if channel.is_frozen() {
        LockWait::Ledger
    } else if is_outgoing || channel.get_resolution(index, lock).is_some() {
        LockWait::Peer
    } else {
        let next_hop = lock.get_next_hop(&channel.identity);
        next_hop.map_or(LockWait::Payer, |hop| LockWait::NextHop(hop.node))
    };
    let (hash, amount, deadline) = (lock.condition.hash, lock.amount, lock.deadline);
    LockView { is_outgoing, index, hash, amount, deadline, wait }
}
