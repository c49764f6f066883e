//! The one owner of what a node knows about its own history (S10).
//!
//! Any boot may start from an old copy of the store. The node cannot tell, but no money moves without
//! a trace at a [`Source`], so the store is complete once every source has shown nothing newer. An
//! answer that says "nothing was paid" needs an [`UnpaidWitness`], which only this module creates.

mod channels;
mod sales;

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Address;
use minicbor::{Decode, Encode};

use crate::codec::{Digest, decode, encode};
use crate::engine::Services;
use crate::engine::outbox::Outbox;
use crate::ledger::ChannelList;
use crate::lock::ChannelId;
use crate::records::HistoryState;
use crate::reservation::ReservationKey;
use crate::store::{CopyMarkerId, Key, Store, StoreError, decode_record};

/// Proof that no lost copy of the store made or took the payment that an answer denies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct UnpaidWitness(());

/// Numbers the boots of one store. A copy of the store continues the count by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct BootIndex(u64);

impl BootIndex {
    /// Precedes every boot: the start of a period of which nothing is known.
    pub const MIN: Self = Self(0);
    /// Stands for all boots of a store before it numbered them.
    const UNNUMBERED: Self = Self(1);
}

/// The payments that a question is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum HistoryScope {
    /// Every payment by and to this node.
    #[n(0)]
    All,
    /// The payments of this node to one payee, or to any.
    #[n(1)]
    Sent(#[n(0)] Option<Address>),
    /// The payments to this node by one payer, or by any.
    #[n(2)]
    Received(#[n(0)] Option<Address>),
}

impl HistoryScope {
    fn overlaps(self, other: Self) -> bool {
        match (self, other) {
            (Self::All, _) | (_, Self::All) => true,
            (Self::Sent(first), Self::Sent(second))
            | (Self::Received(first), Self::Received(second)) => {
                first.zip(second).is_none_or(|(first, second)| first == second)
            }
            _ => false,
        }
    }
}

/// Another party's record of this node's payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::engine) enum Source {
    /// The peer of a channel, or the ledger once it is closed.
    Channel(ChannelId),
    /// The beneficiary of a reservation that this node funds.
    Beneficiary(ReservationKey),
    /// The funder of a reservation at this node.
    Funder(ReservationKey),
    /// The hub of a hub channel that this node funds, or its first hop once that has ended.
    Hub(ChannelId),
}

impl Source {
    fn get_scope(self) -> HistoryScope {
        match self {
            Self::Channel(_) => HistoryScope::All,
            Self::Beneficiary(key) => HistoryScope::Sent(Some(key.peer)),
            Self::Funder(key) => HistoryScope::Received(Some(key.peer)),
            Self::Hub(_) => HistoryScope::Sent(None),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
struct HistoryVerifierRecord {
    #[n(0)]
    boot: BootIndex,
    /// The last boot that found records of each scope missing. They precede that boot's start.
    #[n(1)]
    losses: BTreeMap<HistoryScope, BootIndex>,
    /// The last boot that started from a copy of the store, as the host has found (S9).
    #[n(2)]
    copy_boot: Option<BootIndex>,
    /// Whether any boot has had a restored channel list.
    #[cbor(n(3), default)]
    had_restored_list: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in crate::engine) struct HistoryVerifier {
    record: HistoryVerifierRecord,
    /// The sequence of the first history entry after the last loss that was found.
    loss_sequence: Option<u64>,
    /// The sources that have not answered in this boot.
    unverified: BTreeSet<Source>,
    /// The stored `arrival_boot` and `recovery_boot` of each funder among them that has the former.
    arrival_boots: BTreeMap<Source, (BootIndex, BootIndex)>,
    /// The stored `superseded_boot` of each channel that has had one in this boot.
    superseded_boots: BTreeMap<ChannelId, BootIndex>,
    /// The stored `answered_boot` of each channel that had one at its load or resume.
    answered_boots: BTreeMap<ChannelId, BootIndex>,
    /// The peer of each private channel, which is the only node that this one can have paid there (S10i).
    private_peers: BTreeMap<ChannelId, Address>,
    /// The unresumed channels whose frozen peer has shown nothing that the store lacks.
    confirmed_channels: BTreeSet<ChannelId>,
    /// Those where it has shown only a lock that pays this node without an invoice.
    partly_confirmed_channels: BTreeSet<ChannelId>,
    /// Whether a channel peer or the ledger has answered. A store without a channel may predate all.
    has_answer: bool,
    /// Whether the ledger has listed all channels. No peer can show that a disk image lacks one.
    has_ledger_answer: bool,
    /// Whether the store held no channel at the boot although the channel list did: it is new or lost.
    was_empty: bool,
    /// The first boot with a restored channel list, until the ledger has listed the channels. The
    /// boots before it may have used a channel that the list lacks.
    restored_boot: Option<BootIndex>,
    /// The order in which this boot learned of its channels.
    positions: BTreeMap<ChannelId, usize>,
    /// How many of those precede the end of `restored_boot`: all until then, and none without one.
    restored_channel_count: usize,
}

impl HistoryVerifier {
    /// Reads the record, and stores it with the index of this boot.
    pub fn load(
        store: &dyn Store,
        outbox: &mut Outbox,
        list: &ChannelList,
    ) -> Result<Self, StoreError> {
        let stored_record = outbox.get(store, Key::HistoryVerifier)?;
        let is_wiped = stored_record.is_none() && list.has_store && !list.channels.is_empty();
        let is_copy = outbox.get::<()>(store, Key::CopiedStore)?.is_some()
            || stored_record.is_none() && list.is_restored;
        let mut record = match stored_record {
            Some(record) => record,
            None => {
                let (boot, loss) = (BootIndex::UNNUMBERED, outbox.get(store, Key::HistoryLoss)?);
                let losses = loss.map(|()| (HistoryScope::All, boot)).into_iter().collect();
                HistoryVerifierRecord { boot, losses, copy_boot: None, had_restored_list: false }
            }
        };
        record.boot.0 += 1;
        if is_wiped {
            record.losses.insert(HistoryScope::All, record.boot);
            outbox.put(Key::LossSequence, &0_u64);
        }
        record.had_restored_list |= list.is_restored;
        if outbox.get::<CopyMarkerId>(store, Key::CopyMarker)?.is_none() {
            // Format 5 has recorded only the restores of the channel list, which stand for those of the store.
            let number = encode(&Key::RestoredBoot(0))[0];
            for (key, value) in store.scan_backward(&[number], &[number + 1], usize::MAX)? {
                record.copy_boot = record.copy_boot.max(Some(decode_record(key, &value)?));
            }
        }
        if is_copy {
            record.copy_boot = Some(record.boot);
            outbox.delete(Key::CopiedStore);
        }
        outbox.put(Key::HistoryVerifier, &record);
        outbox.require_new_copy_marker();
        let mut restored_boot = None;
        if list.is_restored {
            let key = Key::RestoredBoot(list.copy_nonce);
            let boot = restored_boot.insert(outbox.get(store, key)?.unwrap_or(record.boot));
            outbox.put(key, boot);
        }
        // The channel list may be older than the store, and lack some of these.
        let start = encode(&Key::Channel(ChannelId([0; 8])));
        let stored = store.scan_backward(&start, &[start[0] + 1], usize::MAX)?;
        let ids = stored.iter().filter_map(|(key, _)| decode::<(u8, ChannelId)>(key).ok());
        Ok(Self {
            record,
            loss_sequence: outbox.get(store, Key::LossSequence)?,
            unverified: ids.map(|(_, id)| Source::Channel(id)).collect(),
            arrival_boots: BTreeMap::new(),
            superseded_boots: BTreeMap::new(),
            answered_boots: BTreeMap::new(),
            private_peers: BTreeMap::new(),
            confirmed_channels: BTreeSet::new(),
            partly_confirmed_channels: BTreeSet::new(),
            has_answer: false,
            has_ledger_answer: false,
            was_empty: stored.is_empty() && !list.channels.is_empty(),
            restored_boot,
            positions: BTreeMap::new(),
            restored_channel_count: if list.is_restored { usize::MAX } else { 0 },
        })
    }

    pub fn get_current_boot(&self) -> BootIndex {
        self.record.boot
    }

    /// Whether the ledger has not listed the channels in this boot, and a channel has shown a loss or none
    /// is open to show one. A disk image also lacks the channels that opened after it.
    pub fn may_lack_channel(&self, has_open_channel: impl FnOnce() -> bool) -> bool {
        !self.has_ledger_answer
            && (self.record.losses.contains_key(&HistoryScope::All) || !has_open_channel())
    }

    /// The last boot that wrote the store before this one.
    pub fn get_previous_boot(&self) -> BootIndex {
        BootIndex(self.record.boot.0 - 1)
    }

    /// The sequence of the first history entry after which none is known to be missing, if any is.
    /// Earlier releases stored no position with a loss.
    pub fn get_loss_sequence(&self) -> Option<u64> {
        (!self.record.losses.is_empty()).then(|| self.loss_sequence.unwrap_or(u64::MAX))
    }

    /// The last boot that found the state of a channel missing.
    pub fn get_loss_boot(&self) -> Option<BootIndex> {
        self.record.losses.get(&HistoryScope::All).copied()
    }

    /// Returns whether this boot has found the store old or copied, or has a restored channel list.
    pub fn has_old_store(&self) -> bool {
        self.get_rollback_boot() == Some(self.record.boot) || self.restored_boot.is_some()
    }

    /// Returns the last boot that found the store old or copied, or the channel list restored.
    pub fn get_old_store_boot(&self) -> Option<BootIndex> {
        self.get_rollback_boot().max(self.restored_boot)
    }

    /// Returns whether the channel list is restored or may be part of an exposed disk image, so that it may lack a channel
    /// (S9b). A boot with an empty or copied store has not started from an image.
    pub fn may_have_old_list(&self) -> bool {
        let may_be_image = !self.was_empty && self.get_loss_boot() > self.record.copy_boot;
        self.restored_boot.is_some() || may_be_image && !self.has_ledger_answer
    }

    /// Returns the last boot that found the store copied, or the state of a channel missing.
    pub fn get_rollback_boot(&self) -> Option<BootIndex> {
        self.get_loss_boot().max(self.record.copy_boot)
    }

    /// Returns whether the store or its channel list was ever restored, and a source has yet to answer in this boot.
    pub fn has_unverified_restore(&self) -> bool {
        (self.record.had_restored_list || self.record.copy_boot.is_some())
            && self.get_state(HistoryScope::All, BootIndex::MIN) == HistoryState::Unverified
    }

    /// Returns whether a boot after `since` started from a copy of the store. No source shows the failed
    /// payments that such a copy lacks.
    pub fn is_copied_after(&self, since: BootIndex) -> bool {
        self.record.copy_boot > Some(since)
    }

    /// Makes the questions in the scope of `source` wait for its answer.
    pub fn expect_source(&mut self, source: Source) {
        self.unverified.insert(source);
    }

    /// Notes that no boot before `boot` knew the incoming reservation `key`, and that none between
    /// `boot` and `recovery_boot` resumed its last hop, which a voucher needs (V3).
    pub fn set_arrival_boot(
        &mut self,
        key: ReservationKey,
        boot: BootIndex,
        recovery_boot: BootIndex,
    ) {
        self.arrival_boots.insert(Source::Funder(key), (boot, recovery_boot));
    }

    /// Notes that `source` has shown all that an earlier boot can have done there. If the store
    /// lacked any of it, call [`Services::record_history_loss`] first.
    pub fn verify_source(&mut self, source: Source) {
        self.unverified.remove(&source);
        self.arrival_boots.remove(&source);
    }

    /// Whether the store has a record of every payment in `scope` from the boot `since` on. For
    /// [`HistoryScope::Received`], a `since` above [`BootIndex::MIN`] selects that boot's invoices.
    pub fn get_state(&self, scope: HistoryScope, since: BootIndex) -> HistoryState {
        assert!(since <= self.record.boot, "a record is not newer than its store");
        let mut losses = self.record.losses.iter();
        if since == self.record.boot {
            HistoryState::Complete
        } else if losses.any(|(lost, boot)| since < *boot && lost.overlaps(scope)) {
            HistoryState::Lost
        } else if !self.has_answer
            || self.restored_boot.is_some_and(|boot| since < boot)
            || self.has_unverified_source(scope, since)
        {
            HistoryState::Unverified
        } else {
            HistoryState::Complete
        }
    }

    /// What this node tells `payer` of its history. An empty store vouches for nothing.
    pub fn get_state_for_payer(&self, payer: Address) -> HistoryState {
        if self.is_unconfirmed_and_empty() {
            return HistoryState::Lost;
        }
        self.get_state(HistoryScope::Received(Some(payer)), BootIndex::MIN)
    }

    fn is_unconfirmed_and_empty(&self) -> bool {
        self.was_empty && !self.has_answer
    }

    /// Whether a source of payments in `scope` from the boot `since` on has yet to answer.
    pub fn has_unverified_source(&self, scope: HistoryScope, since: BootIndex) -> bool {
        let has_reservation = |source: fn(ReservationKey) -> Source, peer: Option<Address>| {
            let [first, last] = [0, u8::MAX].map(|byte| {
                let peer = peer.unwrap_or(Address([byte; 6]));
                source(ReservationKey { peer, digest: Digest([byte; 32]) })
            });
            self.unverified
                .range(first..=last)
                .any(|source| self.awaits_reservation(*source, since))
        };
        let mut channels = self.unverified.iter().map_while(|source| match source {
            Source::Channel(id) => Some(id),
            _ => None,
        });
        let includes_payments_without_invoice = scope == HistoryScope::All
            || matches!(scope, HistoryScope::Received(_)) && since == BootIndex::MIN;
        let is_excluded = |id| {
            self.partly_confirmed_channels.contains(id) && !includes_payments_without_invoice
                || matches!(scope, HistoryScope::Received(_))
                    && self.superseded_boots.get(id).is_some_and(|boot| *boot <= since)
                || matches!(scope, HistoryScope::Received(_)) && self.has_answered_for(*id, since)
                || matches!(scope, HistoryScope::Sent(Some(payee))
                    if self.private_peers.get(id).is_some_and(|peer| *peer != payee))
        };
        channels.any(|id| !is_excluded(id))
            || match scope {
                HistoryScope::All => !self.unverified.is_empty(),
                HistoryScope::Sent(payee) => {
                    has_reservation(Source::Beneficiary, payee)
                        || matches!(self.unverified.last(), Some(Source::Hub(_)))
                }
                HistoryScope::Received(payer) => has_reservation(Source::Funder, payer),
            }
    }

    /// Returns whether the other end of the reservation `source` has yet to answer for the boot `since`. Only the boot
    /// that created an invoice accepts a voucher for it (P6).
    pub fn awaits_reservation(&self, source: Source, since: BootIndex) -> bool {
        self.unverified.contains(&source)
            && (since == BootIndex::MIN
                || (self.arrival_boots.get(&source))
                    .is_none_or(|(boot, recovery_boot)| *boot == since || *recovery_boot <= since))
    }

    /// Whether the store holds the answer of channel `id` for the invoices of `invoice_boot` (S12c).
    pub fn has_answered_for(&self, id: ChannelId, invoice_boot: BootIndex) -> bool {
        invoice_boot > BootIndex::MIN
            && self.answered_boots.get(&id).is_some_and(|boot| invoice_boot < *boot)
    }

    /// Confirms that a payment in `scope` which the store does not show was not made from the boot
    /// `since` on. The error is the state that prevents it.
    pub fn confirm_unpaid(
        &self,
        scope: HistoryScope,
        since: BootIndex,
    ) -> Result<UnpaidWitness, HistoryState> {
        match self.get_state(scope, since) {
            HistoryState::Complete => Ok(UnpaidWitness(())),
            state => Err(state),
        }
    }

    /// As [`confirm_unpaid`](Self::confirm_unpaid), for a request that may have started after this
    /// store was copied, and so may have used a channel that the copy does not know.
    pub fn confirm_unpaid_on_any_channel(
        &self,
        scope: HistoryScope,
        since: BootIndex,
    ) -> Result<UnpaidWitness, HistoryState> {
        let witness = self.confirm_unpaid(scope, since)?;
        let knows_channels = self.has_ledger_answer || since == self.record.boot;
        knows_channels.then_some(witness).ok_or(HistoryState::Unverified)
    }

    /// As [`confirm_unpaid`](Self::confirm_unpaid), for a payment that its payee, whose history is
    /// `payee_state`, has refused for good. One complete history of the two is enough. A channel peer
    /// may stay away for good, so once the payer `has_waited`, an end that knows of no loss counts.
    pub fn confirm_refused(
        &self,
        scope: HistoryScope,
        since: BootIndex,
        payee_state: HistoryState,
        has_waited: bool,
    ) -> Result<UnpaidWitness, HistoryState> {
        use HistoryState::{Complete, Lost, Unverified};
        match (self.get_state(scope, since), payee_state) {
            (Lost, Lost) => Err(Lost),
            (Complete, _) | (_, Complete) => Ok(UnpaidWitness(())),
            _ if self.is_unconfirmed_and_empty() => Err(Unverified),
            // Both stores would have to be old, and this one copied during the payment.
            (Unverified, Unverified) if since > BootIndex::MIN => Ok(UnpaidWitness(())),
            _ if has_waited => Ok(UnpaidWitness(())),
            _ => Err(Unverified),
        }
    }

    /// Whether a later boot may end this boot's invoices without the answer of channel `id`.
    pub fn is_excluded_from_invoices(&self, id: ChannelId) -> bool {
        self.superseded_boots.contains_key(&id)
    }

    /// Whether the peer's final ranks stand for a resume of channel `id` in this boot.
    pub fn has_final_ranks(&self, id: ChannelId) -> bool {
        self.confirmed_channels.contains(&id) || self.partly_confirmed_channels.contains(&id)
    }

    fn assign_position(&mut self, id: ChannelId) {
        let position = self.positions.len();
        self.positions.entry(id).or_insert(position);
    }

    /// The number of channels that this boot has learned of so far.
    pub fn get_channel_count(&self) -> usize {
        self.positions.len()
    }

    /// The number of channels that only a disk image with a restored channel list can lack. Such an
    /// image denies nothing since [`BootIndex::MIN`].
    pub fn get_restored_channel_count(&self) -> usize {
        self.restored_channel_count
    }

    /// Whether channel `id` is one of the first `channel_count` that this boot learned of.
    pub fn is_among_first(&self, id: ChannelId, channel_count: usize) -> bool {
        self.positions.get(&id).is_some_and(|position| *position < channel_count)
    }
}

impl Services {
    /// Stores that `source` has shown a payment or a signature which the store lacks.
    pub fn record_history_loss(&mut self, source: Source) {
        let record = &mut self.history_verifier.record;
        if record.losses.insert(source.get_scope(), record.boot) != Some(record.boot) {
            self.outbox.put(Key::HistoryVerifier, record);
            self.history_verifier.loss_sequence = Some(self.next_history_sequence);
            self.outbox.put(Key::LossSequence, &self.next_history_sequence);
        }
    }
}
