//! What the engine shows of its channels. None of it is necessarily durable yet.

use meshpay_base::{Address, Now, Timestamp};

use super::Engine;
use super::channel_set::prune_record;
use crate::amount::Amount;
use crate::channel::{Channel, RefillRequest};
use crate::clock::ClockError;
use crate::codec::encode_stored;
use crate::envelope::PeerSession;
use crate::keys::NodeKey;
use crate::ledger::LedgerStatus;
use crate::lock::{ChannelId, Lock};
use crate::records::Payment;
use crate::route::RoutedLock;
use crate::state::ChannelState;
use crate::view::{
    ChannelPhase, ChannelView, DepositView, FundingView, LockView, LockWait, SessionEpoch,
};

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

    /// The committed state of channel `id`.
    pub fn get_channel_state(&self, id: ChannelId) -> Option<&ChannelState> {
        self.channels.get(id).map(|channel| &channel.copy.state)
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

    /// Which boot of the channel peer `peer` this node serves, for that peer's [`Self::is_key_in_use`].
    pub fn get_session_epoch(&self, peer: Address) -> Option<SessionEpoch> {
        let channel = self.channels.get_newest(peer)?;
        let (served_nonce, epoch) = channel.session.get_served_boot()?;
        let boot_nonce = self.services.boot_nonce;
        Some(SessionEpoch { channel: channel.id, boot_nonce, served_nonce, epoch })
    }

    /// Whether `reported` shows that `peer` has served another process with this node's key since it
    /// last served this boot. This boot's copy of their channel may then be old.
    pub fn is_key_in_use(&self, peer: Address, reported: SessionEpoch) -> bool {
        self.channels.get_newest(peer).is_some_and(|channel| {
            channel.id == reported.channel
                && reported.served_nonce != self.services.boot_nonce
                && channel.session.precedes_epoch(reported.boot_nonce, reported.epoch)
        })
    }

    /// The key of this node's ledger, and the credential that it issued to this node.
    pub fn get_certification(&self) -> (Option<NodeKey>, Option<crate::Credential>) {
        self.ledger_client.get_certification()
    }

    /// The locks that this boot was asked to forward.
    pub fn get_relay_counts(&self) -> crate::RelayCounts {
        self.roles.relay.get_counts()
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
        self.channels
            .iter()
            .map(|channel| encode_stored(&prune_record(channel)).len())
            .max()
            .unwrap_or(0)
    }
}

pub(super) fn describe_channel(channel: &Channel) -> ChannelView {
    let side = channel.copy.side;
    let phase = match channel.get_status() {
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
    let signed = channel.copy.iter_pending_adds().filter(|_| !channel.is_closed());
    let signed: Vec<_> =
        signed.map(|(index, lock)| describe_lock(channel, true, index, lock)).collect();
    let (own_balance, peer_balance, locks, funding) = match channel.find_newer_balances() {
        // The stored locks are of an older state than these balances, which may include them.
        Some(balances) => {
            let total = channel.get_total();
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
        is_private: channel.copy.opening.is_private,
        phase,
        version: channel.copy.state.version,
        own_balance,
        peer_balance,
        is_pending: !channel.is_frozen() && channel.is_pending(),
        is_frozen: channel.is_frozen(),
        locks,
        funding,
        deposits: describe_deposits(channel),
    }
}

fn describe_deposits(channel: &Channel) -> DepositView {
    let deposits = channel.get_deposits();
    DepositView {
        own: deposits[channel.copy.side],
        peer: deposits[channel.peer_side()],
        queued: channel.find_queued_deposit(),
        is_superseded: channel.is_refill_superseded(),
        withheld: channel.get_withheld_refill(),
        refusal: match channel.refill_request {
            Some(RefillRequest::Refused(_, refusal)) => Some(refusal),
            Some(RefillRequest::Queued(..) | RefillRequest::Superseded(..)) | None => None,
        },
    }
}

fn describe_funding(channel: &Channel) -> FundingView {
    let [outgoing, incoming] =
        [channel.copy.side, channel.peer_side()].map(|side| channel.get_funding_set(side));
    let signed = Vec::from_iter(channel.iter_signed_funding_locks().map(|(_, lock)| lock.amount));
    FundingView {
        lock_count: outgoing.count_open() + incoming.count_open() + signed.len(),
        outgoing_amount: signed.into_iter().chain([outgoing.sum_locked()]).sum(),
        incoming_amount: incoming.sum_locked(),
        ..FundingView::default()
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
