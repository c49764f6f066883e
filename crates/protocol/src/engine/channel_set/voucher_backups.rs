//! Keeps a hub's vouchers on its next channels, and reads them back after a disk loss (H5d, H5e, H6a to H6d).
//!
//! A forward holds the voucher of its time, and after its settlement the proof. So the newest backup and the proofs
//! of the locks that it lists make the hub's whole claim.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::Instant;

use super::ChannelSet;
use crate::channel::{Channel, KnownLock};
use crate::engine::recovery::history_verifier::BootIndex;
use crate::engine::{Defect, Services};
use crate::funding::{FundingClaim, VoucherBackup, get_claim_total};
use crate::limits::MAX_BACKUP_COUNT;
use crate::lock::{ChannelId, Lock, LockReference, ReleaseCause};
use crate::route::RoutedLock;
use crate::terms::Condition;

/// How long a hub waits for the channels that may hold a backup (H5d, H5e). Without a timeout, one
/// absent peer would freeze the money of every funder.
const BACKUP_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct BackupRecovery {
    /// Each hub channel, with each ledger channel on which a boot, a resume or an outcome has shown a backup of it.
    locations: BTreeSet<(ChannelId, ChannelId)>,
    wait: BackupWait,
    /// The hub channels whose funding locks do not end during `wait` (H5e).
    waiting_ids: BTreeSet<ChannelId>,
    /// Whether one of `waiting_ids` has `may_lack_backups`, so that `wait` also covers unknown channels (H5d).
    is_after_loss: bool,
}

/// The wait of this boot for the channels that may hold a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum BackupWait {
    /// No earlier boot has used a hub channel, or the wait has ended.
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
}

impl ChannelSet {
    /// Adds the hub channel `id`, which an earlier boot may have used, to the wait. With `is_after_loss`, it also stores
    /// that the channel forwards nothing until the wait ends (H5d).
    pub(super) fn start_backup_wait(
        &mut self,
        services: &Services,
        id: ChannelId,
        is_after_loss: bool,
    ) {
        let has_defect = |defect| services.config.has_defect(defect);
        if has_defect(Defect::NoBackupWait) || !is_after_loss && has_defect(Defect::NoBootWait) {
            return;
        }
        let backups = &mut self.backups;
        if backups.wait == BackupWait::None || is_after_loss && !backups.is_after_loss {
            backups.wait = BackupWait::Starting;
        }
        backups.waiting_ids.insert(id);
        backups.is_after_loss |= is_after_loss;
        self.set_may_lack_backups(id, is_after_loss);
    }

    fn set_may_lack_backups(&mut self, id: ChannelId, value: bool) {
        let channel = self.touch(id);
        let record = &mut channel.get_hub_mut().expect("it is a hub channel").record;
        let old_value = std::mem::replace(&mut record.may_lack_backups, value);
        channel.is_dirty |= old_value != value;
    }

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
        self[id].get_hub().is_some_and(|hub| hub.record.may_lack_backups)
            || self.has_unknown_forward(id)
    }

    /// Returns whether the hub may end the funding lock under the hub channel `id` for its close flag. Any boot may have started from a disk
    /// image that only a next channel can expose (H5e).
    pub fn may_end_funding_lock(&self, id: ChannelId) -> bool {
        !self.backups.waiting_ids.contains(&id) && !self.awaits_backups(id)
    }

    /// Ends the wait once every channel has resumed or closed, or at its timeout. After a loss, the channel list must
    /// also be complete (S9b).
    pub fn poll_backup_wait(&mut self, services: &Services, now: Instant) {
        let deadline = match self.backups.wait {
            BackupWait::None => return,
            BackupWait::Starting => now + BACKUP_TIMEOUT,
            BackupWait::Until(deadline) => deadline,
        };
        let awaits_list = self.backups.is_after_loss
            && services.history_verifier.may_have_old_list()
            && !services.config.has_defect(Defect::NoWaitForUnknownChannel);
        let is_answered =
            !awaits_list && self.iter().all(|channel| channel.is_resumed || channel.is_closed());
        if now < deadline && !is_answered {
            self.backups.wait = BackupWait::Until(deadline);
            return;
        }
        (self.backups.wait, self.backups.is_after_loss) = (BackupWait::None, false);
        for id in std::mem::take(&mut self.backups.waiting_ids) {
            if self.get(id).is_some() {
                self.set_may_lack_backups(id, false);
            }
        }
    }

    /// Returns the indices of the forwards on `channel` whose hub channel ended before a loss of the store (H6d). Each
    /// open funding lock gets its hub channel back with the resume or the outcome of its last hop.
    pub(super) fn find_orphaned_backups(
        &self,
        services: &Services,
        channel: &Channel,
    ) -> BTreeSet<u64> {
        let unknown = iter_backup_forwards(channel).filter(|it| self.get(it.0.channel).is_none());
        let indices = BTreeSet::from_iter(unknown.map(|(_, known)| known.index));
        let verifier = &services.history_verifier;
        let has_answered = |other: &Channel| {
            other.is_resumed
                || other.is_closed()
                || services.get_channel_metadata(other.id).resumed_boot
                    >= verifier.get_rollback_boot().max(Some(BootIndex::MIN))
        };
        let is_orphaned = !indices.is_empty()
            && (!verifier.may_have_old_list() && self.iter().all(has_answered)
                || services.config.has_defect(Defect::DropUnknownBackup));
        if is_orphaned { indices } else { BTreeSet::new() }
    }
}

/// Iterates over the open or paid outgoing locks of `channel` that hold a backup, each with its incoming lock.
fn iter_backup_forwards(channel: &Channel) -> impl Iterator<Item = (LockReference, KnownLock<'_>)> {
    channel.iter_locks(channel.copy.side).filter_map(|known| {
        known.lock.route.get_backup()?;
        Some((known.lock.get_reference(&channel.identity)?, known))
    })
}
