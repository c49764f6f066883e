//! Keeps a hub's vouchers on its next channels, and reads them back after a disk loss (H5d, H6a to H6c).
//!
//! A forward holds the voucher of its time, and after its settlement the proof. So the newest backup and the proofs
//! of the locks that it lists make the hub's whole claim.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::Instant;

use super::ChannelSet;
use crate::channel::{Channel, KnownLock};
use crate::engine::{Defect, Services};
use crate::funding::{FundingClaim, VoucherBackup, get_claim_total};
use crate::limits::MAX_BACKUP_COUNT;
use crate::lock::{ChannelId, Lock, LockReference, ReleaseCause};
use crate::route::RoutedLock;
use crate::terms::Condition;

/// How long a hub with an old store waits for the channels that may hold a backup (H5d). Without a timeout, one
/// absent peer would freeze the money of every funder.
const BACKUP_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct BackupRecovery {
    /// Each hub channel, with each ledger channel on which a boot, a resume or an outcome has shown a backup of it.
    locations: BTreeSet<(ChannelId, ChannelId)>,
    wait: BackupWait,
}

/// The wait of this boot for the channels that may hold a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum BackupWait {
    /// No hub channel may be old, or the wait has ended.
    #[default]
    None,
    /// The next commit sets the deadline.
    Starting,
    Until(Instant),
}

impl BackupRecovery {
    pub fn get_deadline(&self) -> Option<Instant> {
        if let BackupWait::Until(deadline) = self.wait { Some(deadline) } else { None }
    }

    /// Starts the wait for a hub channel that may be old, unless the store has never been rolled back.
    pub fn start_wait(&mut self, services: &Services) {
        let verifier = &services.history_verifier;
        if self.wait == BackupWait::None
            && (verifier.has_old_store() || verifier.get_rollback_boot().is_some())
            && !services.config.has_defect(Defect::NoBackupWait)
        {
            self.wait = BackupWait::Starting;
        }
    }
}

impl ChannelSet {
    /// Seals the newest voucher of `source` into `forward`, if `source` is a hub channel (H6a). Fails if channel
    /// `next` holds too many backups, and none of `source` that this one can replace.
    pub fn attach_backup(
        &self,
        services: &Services,
        source: ChannelId,
        next: ChannelId,
        forward: &mut Lock,
    ) -> Result<(), ReleaseCause> {
        if !self[source].is_hub_end() || services.config.has_defect(Defect::NoVoucherBackup) {
            return Ok(());
        }
        let (identity, channel) = (&services.identity, &self[next]);
        let committed = channel.own_state().locks.values().map(|entry| &entry.lock);
        let sources = (committed.chain(channel.iter_uncommitted_locks()))
            .filter_map(|lock| lock.route.get_backup().and(lock.get_source(identity)));
        let sources = Vec::from_iter(sources);
        if sources.len() >= MAX_BACKUP_COUNT && !sources.contains(&source) {
            let has_backup =
                |index: &u64| channel.own_state().locks[index].lock.route.get_backup().is_some();
            let droppable =
                self.find_droppable_locks(services, next).into_iter().filter(has_backup);
            if sources.len() - droppable.count() >= MAX_BACKUP_COUNT {
                return Err(ReleaseCause::TooManyLocks);
            }
        }
        if let Some((voucher, rank)) = self[source].copy.to_hub_voucher() {
            VoucherBackup { voucher, rank }.seal_into(identity, forward);
        }
        Ok(())
    }

    /// Returns the indices of the settled forwards on `channel` whose backup or proof a claim may still need (H6b).
    pub(super) fn find_needed_backups(
        &self,
        services: &Services,
        channel: &Channel,
    ) -> BTreeSet<u64> {
        let mut forwards_by_source = BTreeMap::<ChannelId, BTreeMap<u64, KnownLock<'_>>>::new();
        for (reference, known) in iter_backup_forwards(channel).filter(|it| it.1.proof.is_some()) {
            forwards_by_source.entry(reference.channel).or_default().insert(reference.index, known);
        }
        let mut needed = BTreeSet::new();
        for (source, mut forwards) in forwards_by_source {
            if self.is_fully_redeemed(services, source) {
                continue;
            }
            let (_, newest) = forwards.pop_last().expect("each source has a forward");
            needed.insert(newest.index);
            if !forwards.is_empty()
                && let Some(backup) = VoucherBackup::open(&channel.identity, newest.lock)
            {
                // The voucher's balance includes each earlier forward that it does not list.
                let is_listed = |known: &&KnownLock<'_>| {
                    backup.voucher.body.locks.iter().any(|it| it.condition == known.lock.condition)
                };
                needed.extend(forwards.values().filter(is_listed).map(|known| known.index));
            }
        }
        needed
    }

    /// Returns whether the last hop has countersigned all that the hub channel `id` can pay with its current locks. A
    /// lower total is not enough: the backup of an open lock needs the proofs of the others that it lists.
    fn is_fully_redeemed(&self, services: &Services, id: ChannelId) -> bool {
        let Some((channel, hub)) = self.get(id).and_then(|it| Some((it, it.get_hub()?))) else {
            return false;
        };
        let max_total = match services.config.has_defect(Defect::DropListedProof) {
            true => channel.compute_hub_total(),
            false => channel.compute_max_hub_total(),
        };
        let total = max_total.max(get_claim_total(hub.claim.as_ref()));
        let mut locks = self.iter_funding_locks(&hub.record.condition);
        channel.is_closed()
            || !self.awaits_backups(id)
                && locks.any(|known| {
                    let LockReference { channel: last_hop, index } = known.location;
                    !known.is_outgoing
                        && Some(last_hop) == hub.funding_channel
                        && self[last_hop].is_total_countersigned(index, total)
                })
    }

    /// Notes the backups on the channels `ids`, whose states may hold forwards of a lost copy of the store.
    pub fn index_backups(&mut self, ids: &[ChannelId]) {
        for &id in ids {
            let forwards = iter_backup_forwards(&self[id]);
            for source in BTreeSet::from_iter(forwards.map(|(reference, _)| reference.channel)) {
                self.backups.locations.insert((source, id));
                if self.get(source).is_some() {
                    self.touch(source);
                }
            }
        }
    }

    /// Iterates over the forwards of the hub channel `id` on the indexed channels, each with its incoming lock's index.
    fn iter_recovered_forwards(&self, id: ChannelId) -> impl Iterator<Item = (u64, KnownLock<'_>)> {
        let [first, last] = [0, u8::MAX].map(|byte| (id, ChannelId([byte; 8])));
        let channels = self.backups.locations.range(first..=last).filter_map(|it| self.get(it.1));
        let forwards = channels.flat_map(iter_backup_forwards);
        forwards.filter(move |it| it.0.channel == id).map(|(it, known)| (it.index, known))
    }

    fn iter_recovered_backups(&self, id: ChannelId) -> impl Iterator<Item = VoucherBackup> {
        let forwards = self.iter_recovered_forwards(id);
        forwards.filter_map(move |(_, known)| VoucherBackup::open(&self[id].identity, known.lock))
    }

    /// Builds the highest claim that the backups of the hub channel `id` give with the proofs of its forwards, and
    /// with those in `held_claim` (H6c).
    pub fn build_backup_claim(
        &self,
        id: ChannelId,
        held_claim: Option<&FundingClaim>,
    ) -> Option<Arc<FundingClaim>> {
        let find_proof = |condition: &Condition| {
            let forwards = self.iter_recovered_forwards(id);
            let mut matching = forwards.filter(|(_, known)| known.lock.condition == *condition);
            matching
                .find_map(|it| it.1.proof)
                .or_else(|| held_claim?.find_proof(condition))
                .cloned()
        };
        let backups = self.iter_recovered_backups(id);
        backups.filter_map(|it| it.voucher.to_claim(find_proof)).max_by_key(|it| it.get_total())
    }

    /// Returns whether a forward of the hub channel `id` is open, although its copy lacks the incoming lock.
    fn has_unknown_forward(&self, id: ChannelId) -> bool {
        self.iter_recovered_forwards(id).any(|(index, known)| {
            let incoming = self[id].peer_state().get_open_lock(index);
            known.proof.is_none() && incoming.is_none_or(|it| it.condition != known.lock.condition)
        })
    }

    /// Returns the newest backup of the hub channel `id`, if only a backup lists one of its open forwards (H6c).
    pub fn find_backup_to_file(&self, id: ChannelId) -> Option<VoucherBackup> {
        self.has_unknown_forward(id).then_some(())?;
        self.iter_recovered_backups(id).max_by_key(|backup| backup.rank)
    }

    /// Returns whether a next channel may still raise the claim of the hub channel `id` above what its copy shows (H5d).
    pub fn awaits_backups(&self, id: ChannelId) -> bool {
        let may_be_old = self[id].get_hub().is_some_and(|hub| hub.record.may_be_old);
        may_be_old && self.backups.wait != BackupWait::None || self.has_unknown_forward(id)
    }

    /// Ends the wait once every channel has resumed or closed, or at its timeout. With `is_list_restored`, only the
    /// ledger can show that no channel is missing (S9b).
    pub fn poll_backup_wait(&mut self, now: Instant, is_list_restored: bool) {
        let deadline = match self.backups.wait {
            BackupWait::None => return,
            BackupWait::Starting => now + BACKUP_TIMEOUT,
            BackupWait::Until(deadline) => deadline,
        };
        let is_answered = (self.is_complete || !is_list_restored)
            && self.iter().all(|channel| channel.is_resumed || channel.is_closed());
        if now < deadline && !is_answered {
            self.backups.wait = BackupWait::Until(deadline);
            return;
        }
        self.backups.wait = BackupWait::None;
        let old = self.iter_hub_channels().filter(|channel| {
            !channel.is_closed() && channel.get_hub().is_some_and(|hub| hub.record.may_be_old)
        });
        for id in Vec::from_iter(old.map(|channel| channel.id)) {
            self.touch(id);
        }
    }
}

/// Iterates over the open or paid outgoing locks of `channel` that hold a backup, each with its incoming lock.
fn iter_backup_forwards(channel: &Channel) -> impl Iterator<Item = (LockReference, KnownLock<'_>)> {
    channel.iter_locks(channel.copy.side).filter_map(|known| {
        known.lock.route.get_backup()?;
        Some((known.lock.get_reference(&channel.identity)?, known))
    })
}
