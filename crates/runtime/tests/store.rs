//! The store's format and its behaviour on a failing device.

use std::io::{self, Read};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex};

use meshpay_protocol::{MemoryStore, Store, WriteBatch};
use meshpay_runtime::{DatabaseError, RedbStore};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend};

/// More than the log holds.
const LARGE_VALUE_BYTES: usize = 600_000;

const PAGE_BYTES: usize = 4096;
const FIRST_ENTRY_OFFSET: usize = 3 * PAGE_BYTES;

fn create_batch(records: &[(&str, &str)]) -> WriteBatch {
    let records = records.iter().map(|&(key, value)| (key.into(), Some(value.into()))).collect();
    WriteBatch { records, ..WriteBatch::default() }
}

fn read_all_records(store: &dyn Store) -> Vec<(Vec<u8>, Vec<u8>)> {
    store.scan_backward(&[], &[0xff], usize::MAX).unwrap()
}

/// A device that outlives its store, and on which one chosen sync fails.
#[derive(Clone, Debug)]
struct Device {
    memory: Arc<InMemoryBackend>,
    /// The sync that decrements this from 1 fails.
    sync_countdown: Arc<AtomicI64>,
    /// The writes that succeed before all others fail.
    write_budget: Arc<AtomicI64>,
    /// The pages before the first entry, as of the last sync that succeeded.
    synced_marker_pages: Arc<Mutex<Vec<u8>>>,
}

impl Default for Device {
    fn default() -> Self {
        let write_budget = Arc::new(AtomicI64::new(i64::MAX));
        Self {
            memory: Arc::default(),
            sync_countdown: Arc::default(),
            write_budget,
            synced_marker_pages: Arc::default(),
        }
    }
}

impl StorageBackend for Device {
    fn len(&self) -> Result<u64, BackendError> {
        self.memory.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.memory.read(offset, out)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.memory.set_len(length)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if self.write_budget.fetch_sub(1, Ordering::Relaxed) <= 0 {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        self.memory.write(offset, data)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        match self.sync_countdown.fetch_sub(1, Ordering::Relaxed) {
            1 => Err(io::Error::from(io::ErrorKind::StorageFull).into()),
            _ => {
                let mut pages = self.synced_marker_pages.lock().unwrap();
                pages.resize(FIRST_ENTRY_OFFSET, 0);
                self.memory.read(0, &mut pages)
            }
        }
    }
}

#[test]
fn failed_sync_is_a_device_error_and_leaves_a_whole_batch() {
    let (old, new) =
        (create_batch(&[("a", "1"), ("b", "1")]), create_batch(&[("a", "2"), ("b", "2")]));
    // A batch that does not fit into the log causes a checkpoint, which has three syncs.
    let large = create_batch(&[("a", "2"), ("b", "2"), ("c", &"3".repeat(LARGE_VALUE_BYTES))]);
    for (new, failing_sync) in [(&new, 1), (&large, 1), (&large, 2), (&large, 3)] {
        let device = Device::default();
        let store = RedbStore::open_backend(device.clone()).unwrap();
        store.commit(&old).unwrap();
        device.sync_countdown.store(failing_sync, Ordering::Relaxed);
        assert!(matches!(store.commit(new), Err(DatabaseError::Device(_))));
        assert!(store.commit(new).is_err(), "a failed store must not report a later success");
        drop(store);
        let store = RedbStore::open_backend(device).unwrap();
        assert_eq!(store.get(b"a").unwrap().unwrap(), store.get(b"b").unwrap().unwrap());
        store.commit(new).unwrap();
    }
}

/// A device with the store of a payee that format version 1 wrote. The file is never regenerated.
fn load_version_1_device() -> Device {
    load_device(include_bytes!("data/store-v1.redb.gz"))
}

fn load_device(compressed: &[u8]) -> Device {
    let mut content = Vec::new();
    flate2::read::GzDecoder::new(compressed).read_to_end(&mut content).unwrap();
    create_device(&content)
}

/// The same for the store of version 2 that a vendor of format 4 wrote. Its records are in the log.
fn load_version_2_device() -> Device {
    load_device(include_bytes!("data/store-v2.redb.gz"))
}

#[test]
fn migration_of_version_1_that_is_interrupted_at_any_write_is_repeated() {
    assert_interrupted_migration_is_repeated(load_version_1_device);
}

#[test]
fn migration_of_version_2_that_is_interrupted_at_any_write_is_repeated() {
    assert_interrupted_migration_is_repeated(load_version_2_device);
}

fn assert_interrupted_migration_is_repeated(load_old_device: fn() -> Device) {
    let migrate =
        |old| read_all_records(&RedbStore::migrate_backend(old, Device::default()).unwrap());
    let expected = migrate(load_old_device());
    assert!(expected.len() >= 13, "only {} records are left", expected.len());
    for write_count in 0.. {
        let old = load_old_device();
        old.write_budget.store(write_count, Ordering::Relaxed);
        let new = Device { write_budget: old.write_budget.clone(), ..Device::default() };
        let is_complete = RedbStore::migrate_backend(old.clone(), new.clone()).is_ok();
        old.write_budget.store(i64::MAX, Ordering::Relaxed);
        assert_eq!(migrate(old), expected);
        if is_complete {
            assert_eq!(read_all_records(&RedbStore::open_backend(new).unwrap()), expected);
            assert!(write_count > 2, "the migration made {write_count} writes");
            break;
        }
    }
}

#[test]
fn store_of_a_later_version_is_refused_and_keeps_its_version() {
    let device = Device::default();
    drop(RedbStore::open_backend(device.clone()).unwrap());
    device.write(8, &4_u64.to_le_bytes()).unwrap();
    for _ in 0..2 {
        let result = RedbStore::open_backend(device.clone());
        assert!(matches!(result, Err(DatabaseError::UnsupportedVersion(4))), "{result:?}");
    }
}

#[test]
fn failed_migration_leaves_only_the_old_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store.redb");
    let bytes = read_bytes(&load_version_2_device());
    std::fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
    RedbStore::open_file(&path).unwrap_err();
    let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(Vec::from_iter(paths), [path]);
}

fn read_bytes(device: &Device) -> Vec<u8> {
    let mut bytes = vec![0; device.len().unwrap() as usize];
    device.read(0, &mut bytes).unwrap();
    bytes
}

fn create_device(bytes: &[u8]) -> Device {
    let device = Device::default();
    device.set_len(bytes.len() as u64).unwrap();
    device.write(0, bytes).unwrap();
    device
}

/// The offsets at which `old` and `new` differ.
fn list_changed_offsets(old: &[u8], new: &[u8]) -> Vec<usize> {
    (0..old.len()).filter(|offset| old[*offset] != new[*offset]).collect()
}

#[test]
fn damaged_commit_is_reported_and_a_torn_one_is_rolled_back() {
    let device = Device::default();
    let store = RedbStore::open_backend(device.clone()).unwrap();
    let empty = read_bytes(&device);
    store.commit(&create_batch(&[("a", "1")])).unwrap();
    let (first, old_records) = (read_bytes(&device), read_all_records(&store));
    // The power fails before the second commit's sync returns.
    device.sync_countdown.store(1, Ordering::Relaxed);
    store.commit(&create_batch(&[("a", "2"), ("b", "2")])).unwrap_err();
    let unsynced = read_bytes(&device);

    let new_records = read_all_records(&RedbStore::open_backend(create_device(&unsynced)).unwrap());
    assert_eq!(new_records.len(), 2);
    let (copy_offsets, entry_offsets): (Vec<_>, Vec<_>) = list_changed_offsets(&first, &unsynced)
        .into_iter()
        .partition(|it| *it < FIRST_ENTRY_OFFSET);
    assert_eq!(copy_offsets.len(), entry_offsets.len());
    for (copy_offset, entry_offset) in copy_offsets.into_iter().zip(entry_offsets) {
        for (offsets, expected) in [
            (&[copy_offset, entry_offset][..], &old_records),
            (&[copy_offset], &new_records),
            (&[entry_offset], &new_records),
        ] {
            let mut torn = unsynced.clone();
            offsets.iter().for_each(|offset| torn[*offset] = first[*offset]);
            assert_eq!(
                read_all_records(&RedbStore::open_backend(create_device(&torn)).unwrap()),
                *expected
            );
        }
    }
    let first_offsets = list_changed_offsets(&empty, &first);
    for offset in first_offsets.into_iter().filter(|offset| *offset >= FIRST_ENTRY_OFFSET) {
        for mut damaged in [first.clone(), unsynced.clone()] {
            damaged[offset] ^= 1;
            let result = RedbStore::open_backend(create_device(&damaged));
            assert!(matches!(result, Err(DatabaseError::Corrupt(_))), "byte {offset}: {result:?}");
        }
    }
}

#[test]
fn confirmed_commit_that_is_damaged_after_a_power_loss_is_recovered_or_reported() {
    for (value_bytes, has_copy) in [(1, true), (1900, true), (2100, false), (50_000, false)] {
        let device = Device::default();
        let store = RedbStore::open_backend(device.clone()).unwrap();
        for key in ["first", "second", "third"] {
            let previous = read_bytes(&device);
            store.commit(&create_batch(&[(key, &"x".repeat(value_bytes))])).unwrap();
            let mut damaged = read_bytes(&device);
            let last_offset = list_changed_offsets(&previous, &damaged).pop().unwrap();
            damaged[last_offset] ^= 1;
            damaged[..FIRST_ENTRY_OFFSET]
                .copy_from_slice(&device.synced_marker_pages.lock().unwrap());
            match RedbStore::open_backend(create_device(&damaged)) {
                Ok(reopened) => assert!(
                    read_all_records(&reopened) == read_all_records(&store),
                    "commit {key} is lost"
                ),
                Err(error) => {
                    assert!(!has_copy && matches!(error, DatabaseError::Corrupt(_)), "{error}")
                }
            }
        }
    }
}

#[test]
fn bit_that_flips_in_an_open_store_is_neither_read_nor_rewritten() {
    // Each pattern matches one record: the first its key, and the second its value.
    for pattern in [&b"key 00100 "[..], b"value 00100 "] {
        let device = Device::default();
        let store = RedbStore::open_backend(device.clone()).unwrap();
        let records = (0..20_000).map(|index| {
            (format!("key {index:05} ").into(), Some(format!("value {index:05} {:200}", "").into()))
        });
        store.commit(&WriteBatch { records: records.collect(), ..WriteBatch::default() }).unwrap();
        // The store is several times the size of its cache, so this evicts the first records.
        store.scan_backward(b"key 01", b"key 2", usize::MAX).unwrap();
        let bytes = read_bytes(&device);
        for (offset, _) in bytes.windows(pattern.len()).enumerate().filter(|(_, it)| *it == pattern)
        {
            device.write((offset + pattern.len() - 1) as u64, b"!").unwrap();
        }
        let result = store.get(b"key 00100 ");
        assert!(result.is_err(), "the damaged record reads as {result:?}");
        store.commit(&create_batch(&[("key 00101 ", &"x".repeat(LARGE_VALUE_BYTES))])).unwrap_err();
        drop(store);
        assert!(matches!(RedbStore::open_backend(device), Err(DatabaseError::Corrupt(_))));
    }
}

#[test]
fn zeroed_or_outdated_block_of_the_log_is_reported_or_loses_nothing() {
    let device = Device::default();
    let store = RedbStore::open_backend(device.clone()).unwrap();
    for index in 0..12 {
        let previous = read_bytes(&device);
        store.commit(&create_batch(&[(&index.to_string(), &"x".repeat(700))])).unwrap();
        let (current, expected) = (read_bytes(&device), read_all_records(&store));
        let zeros = vec![0; current.len()];
        for (block_bytes, replacement) in
            [(512, &zeros), (PAGE_BYTES, &zeros), (PAGE_BYTES, &previous)]
        {
            let mut starts = list_changed_offsets(&previous, &current);
            starts.iter_mut().for_each(|offset| *offset -= *offset % block_bytes);
            starts.dedup();
            for start in starts {
                let (mut damaged, block) = (current.clone(), start..start + block_bytes);
                damaged[block.clone()].copy_from_slice(&replacement[block]);
                match RedbStore::open_backend(create_device(&damaged)) {
                    Ok(store) => assert!(read_all_records(&store) == expected, "byte {start}"),
                    Err(error) => assert!(matches!(error, DatabaseError::Corrupt(_)), "{error}"),
                }
            }
        }
    }
}

#[test]
fn any_set_of_erased_log_pages_that_includes_all_commits_is_reported() {
    let device = Device::default();
    // The previous generation is absent, then has a commit, and then is empty.
    for boot_count in [1, 1, 2] {
        (1..boot_count).for_each(|_| drop(RedbStore::open_backend(device.clone()).unwrap()));
        let store = RedbStore::open_backend(device.clone()).unwrap();
        store.commit(&create_batch(&[("sale", "paid")])).unwrap();
        for pages in [&[3][..], &[1, 3], &[2, 3], &[1, 2, 3]] {
            for filler in [0, 0xff] {
                let mut damaged = read_bytes(&device);
                for page in pages {
                    damaged[page * PAGE_BYTES..][..PAGE_BYTES].fill(filler);
                }
                let result = RedbStore::open_backend(create_device(&damaged));
                assert!(matches!(result, Err(DatabaseError::Corrupt(_))), "pages {pages:?}");
            }
        }
    }
}

#[test]
fn erased_marker_and_last_page_are_reported() {
    let device = Device::default();
    let store = RedbStore::open_backend(device.clone()).unwrap();
    for key in ["first page", "last page"] {
        store.commit(&create_batch(&[(key, &"x".repeat(PAGE_BYTES / 2))])).unwrap();
    }
    let mut damaged = read_bytes(&device);
    damaged[PAGE_BYTES..FIRST_ENTRY_OFFSET].fill(0);
    damaged[FIRST_ENTRY_OFFSET + PAGE_BYTES..][..PAGE_BYTES].fill(0);
    let result = RedbStore::open_backend(create_device(&damaged));
    assert!(matches!(result, Err(DatabaseError::Corrupt(_))), "{result:?}");
}

#[test]
fn file_of_an_open_store_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    // The first pass creates the file under another name, and the second opens it in place.
    for value in ["1", "2"] {
        let store = RedbStore::open_file(&path).unwrap();
        assert!(matches!(RedbStore::open_file(&path), Err(DatabaseError::Device(_))));
        store.commit(&create_batch(&[("a", value)])).unwrap();
    }
    assert_eq!(RedbStore::open_file(&path).unwrap().get(b"a"), Ok(Some(b"2".into())));
}

#[test]
fn commit_that_stops_at_any_write_around_a_checkpoint_is_whole_or_absent() {
    let value = "x".repeat(LARGE_VALUE_BYTES / 3);
    let batches =
        ["1", "2", "3", "4"].map(|it| create_batch(&[("a", it), (it, &value), ("b", it)]));
    for write_count in 0.. {
        let (device, mut model) = (Device::default(), MemoryStore::default());
        let store = RedbStore::open_backend(device.clone()).unwrap();
        device.write_budget.store(write_count, Ordering::Relaxed);
        let failed = batches
            .iter()
            .find(|batch| store.commit(batch).inspect(|()| model.apply(batch)).is_err());
        let store = RedbStore::open_backend(create_device(&read_bytes(&device))).unwrap();
        if let Some(batch) = failed.filter(|_| read_all_records(&store) != read_all_records(&model))
        {
            model.apply(batch);
        }
        assert!(read_all_records(&store) == read_all_records(&model), "after {write_count} writes");
        if failed.is_none() {
            break;
        }
    }
}

fn generate_key() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(0..3_u8, 0..3)
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn store_agrees_with_the_memory_store(
        batches in prop::collection::vec(
            (prop::collection::btree_map(generate_key(), any::<Option<Vec<u8>>>(), 0..8), any::<bool>()),
            0..6,
        ),
        mut bounds in [generate_key(), generate_key()],
        limit in 0..8_usize,
    ) {
        let device = Device::default();
        let mut store = RedbStore::open_backend(device.clone()).unwrap();
        let mut model = MemoryStore::default();
        for (records, is_reopened) in batches {
            if is_reopened {
                drop(store);
                store = RedbStore::open_backend(device.clone()).unwrap();
            }
            let batch = WriteBatch { records, ..WriteBatch::default() };
            store.commit(&batch).unwrap();
            model.apply(&batch);
        }
        bounds.sort();
        let [start, end] = &bounds;
        prop_assert_eq!(store.get(start), model.get(start));
        prop_assert_eq!(store.scan_backward(start, end, limit), model.scan_backward(start, end, limit));
    }
}
