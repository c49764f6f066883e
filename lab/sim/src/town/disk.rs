//! A node's storage: the data directory, its backups, and the channel list beside it.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::{MemoryStore, Store, WriteBatch};
use meshpay_runtime::{DatabaseError, RedbStore};
use meshpay_scenario::{Fault, FaultKind};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::faulty_backend::FaultyBackend;

/// The writes and syncs of a commit to the store's log, and of a small checkpoint, are fewer than these.
const MAX_COMMIT_OPERATION_COUNTS: [u32; 2] = [4, 20];

/// What stores a node's records, and what a power loss does to the commit in progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskOptions {
    /// A map in memory. The commit is lost.
    #[default]
    Memory,
    /// A map in memory. The commit is lost, complete, or has replaced only the channel list.
    UncertainMemory,
    /// The daemon's redb store on a simulated device. The commit stops at a random write or sync,
    /// and each unsynced write is dropped, kept or torn.
    Redb,
}

/// The content of a data directory.
#[derive(Clone, Serialize, Deserialize)]
enum Image {
    Memory(MemoryStore),
    Redb(Vec<u8>),
}

/// What a checkpoint keeps of a [`Disk`].
#[derive(Serialize, Deserialize)]
pub(super) struct DiskSnapshot {
    image: Image,
    channel_list: ChannelList,
    pre_storm_channel_list: Option<ChannelList>,
    backup_times: BTreeSet<i64>,
    backups: BTreeMap<i64, Image>,
}

pub(super) struct Disk {
    options: DiskOptions,
    /// The data directory, unless `database` is open.
    image: Image,
    database: Option<(RedbStore, FaultyBackend)>,
    channel_list: ChannelList,
    /// The channel list from before time 0, once a later one has replaced it.
    pre_storm_channel_list: Option<ChannelList>,
    /// Whether an empty disk has no channel list either.
    restores_from_phrase: bool,
    commit: Option<WriteBatch>,
    /// The times of the copies that are not taken yet. A copy is taken before the next change.
    backup_times: BTreeSet<i64>,
    backups: BTreeMap<i64, Image>,
    random: Xoshiro256PlusPlus,
}

impl Disk {
    pub fn new(
        options: DiskOptions,
        channel_list: ChannelList,
        restores_from_phrase: bool,
        seed: u64,
    ) -> Self {
        Self {
            options,
            image: create_empty_image(options),
            database: None,
            channel_list,
            pre_storm_channel_list: None,
            restores_from_phrase,
            commit: None,
            backup_times: BTreeSet::new(),
            backups: BTreeMap::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Returns the durable content, which lacks the commit in progress.
    pub fn take_snapshot(&self) -> DiskSnapshot {
        DiskSnapshot {
            image: self.copy_image(),
            channel_list: self.channel_list.clone(),
            pre_storm_channel_list: self.pre_storm_channel_list.clone(),
            backup_times: self.backup_times.clone(),
            backups: self.backups.clone(),
        }
    }

    /// Replaces the content of a disk that is not open.
    pub fn restore_snapshot(&mut self, snapshot: DiskSnapshot) {
        self.image = snapshot.image;
        self.channel_list = snapshot.channel_list;
        self.pre_storm_channel_list = snapshot.pre_storm_channel_list;
        self.backup_times = snapshot.backup_times;
        self.backups = snapshot.backups;
    }

    pub fn open_store(&mut self) -> Result<(), DatabaseError> {
        if let Image::Redb(bytes) = &mut self.image {
            let backend = FaultyBackend::new(std::mem::take(bytes));
            self.database = Some((RedbStore::open_backend(backend.clone())?, backend));
        }
        Ok(())
    }

    /// Requires an earlier [`Self::open_store`] in this boot.
    pub fn get_store(&self) -> &dyn Store {
        match (&self.database, &self.image) {
            (Some((store, _)), _) => store,
            (None, Image::Memory(store)) => store,
            (None, Image::Redb(_)) => unreachable!("the store is read before it is opened"),
        }
    }

    pub fn get_channel_list(&self) -> &ChannelList {
        &self.channel_list
    }

    /// Keeps a copy of the data directory as it is at `time_us`, which must not have passed.
    pub fn schedule_backup(&mut self, time_us: i64) {
        self.backup_times.insert(time_us);
    }

    pub fn start_commit(&mut self, batch: WriteBatch) {
        self.commit = Some(batch);
    }

    pub fn complete_commit(&mut self, time_us: i64) -> Result<(), DatabaseError> {
        self.take_backups(time_us - 1);
        let Some(mut batch) = self.commit.take() else { return Ok(()) };
        self.replace_channel_list(time_us, &mut batch);
        match (&self.database, &mut self.image) {
            (Some((store, _)), _) => store.commit(&batch)?,
            (None, Image::Memory(store)) => store.apply(&batch),
            (None, Image::Redb(_)) => unreachable!("the store is written before it is opened"),
        }
        Ok(())
    }

    pub fn lose_power(&mut self, fault: &Fault) {
        let time_us = fault.time_us.cast_signed();
        self.take_backups(time_us);
        self.interrupt_commit(time_us);
        if let Some((store, backend)) = self.database.take() {
            self.image = Image::Redb(backend.lose_power(&mut self.random));
            drop(store);
        }
        match fault.kind {
            FaultKind::StaleDisk { age_us } => {
                let backup = self.backups.get(&(time_us - age_us.cast_signed()));
                self.image = backup.expect("a stale_disk fault schedules its backup").clone();
            }
            FaultKind::EmptyDisk => {
                self.image = create_empty_image(self.options);
                let empty_list = self.restores_from_phrase.then(ChannelList::default);
                if let Some(channel_list) = empty_list.or(self.pre_storm_channel_list.take()) {
                    // The runtime detects a copied list by its witness file.
                    self.channel_list = ChannelList {
                        is_restored: true,
                        copy_nonce: fault.time_us,
                        ..channel_list
                    };
                }
            }
            _ => {}
        }
    }

    fn interrupt_commit(&mut self, time_us: i64) {
        let Some(mut batch) = self.commit.take() else { return };
        if self.options == DiskOptions::Memory || self.random.random_bool(0.25) {
            return;
        }
        self.replace_channel_list(time_us, &mut batch);
        match (&self.database, &mut self.image) {
            (Some((store, backend)), _) => {
                let max_count =
                    MAX_COMMIT_OPERATION_COUNTS[usize::from(self.random.random_bool(0.25))];
                backend.fail_after(self.random.random_range(0..max_count));
                // The node learns of neither outcome.
                let _ = store.commit(&batch);
            }
            (None, Image::Memory(store)) if self.random.random() => store.apply(&batch),
            (None, _) => {}
        }
    }

    fn replace_channel_list(&mut self, time_us: i64, batch: &mut WriteBatch) {
        let Some(channel_list) = batch.channel_list.take() else { return };
        let previous = std::mem::replace(&mut self.channel_list, channel_list);
        if time_us >= 0 {
            self.pre_storm_channel_list.get_or_insert(previous);
        }
    }

    fn copy_image(&self) -> Image {
        match &self.database {
            Some((_, backend)) => Image::Redb(backend.copy_durable_bytes()),
            None => self.image.clone(),
        }
    }

    fn take_backups(&mut self, until_us: i64) {
        while let Some(&time_us) = self.backup_times.first().filter(|time_us| **time_us <= until_us)
        {
            self.backup_times.pop_first();
            let image = self.copy_image();
            self.backups.entry(time_us).or_insert(image);
        }
    }
}

fn create_empty_image(options: DiskOptions) -> Image {
    match options {
        DiskOptions::Memory | DiskOptions::UncertainMemory => Image::Memory(MemoryStore::default()),
        DiskOptions::Redb => Image::Redb(Vec::new()),
    }
}
