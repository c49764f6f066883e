//! The store's format and its behaviour on a failing device.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use meshpay_protocol::{MemoryStore, Store, WriteBatch};
use meshpay_runtime::{DatabaseError, RedbStore};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend, TableDefinition};

fn create_batch(records: &[(&str, &str)]) -> WriteBatch {
    let records = records.iter().map(|&(key, value)| (key.into(), Some(value.into()))).collect();
    WriteBatch { records, channel_list: None }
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
}

impl Default for Device {
    fn default() -> Self {
        let write_budget = Arc::new(AtomicI64::new(i64::MAX));
        Self { memory: Arc::default(), sync_countdown: Arc::default(), write_budget }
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
            _ => Ok(()),
        }
    }
}

#[test]
fn failed_sync_is_a_device_error_and_leaves_a_whole_batch() {
    let (old, new) =
        (create_batch(&[("a", "1"), ("b", "1")]), create_batch(&[("a", "2"), ("b", "2")]));
    for failing_sync in [1, 2] {
        let device = Device::default();
        let store = RedbStore::open_backend(device.clone()).unwrap();
        store.commit(&old).unwrap();
        device.sync_countdown.store(failing_sync, Ordering::Relaxed);
        assert!(matches!(store.commit(&new), Err(DatabaseError::Device(_))));
        assert!(store.commit(&new).is_err(), "a failed store must not report a later success");
        drop(store);
        let store = RedbStore::open_backend(device).unwrap();
        assert_eq!(store.get(b"a").unwrap().unwrap(), store.get(b"b").unwrap().unwrap());
        store.commit(&new).unwrap();
    }
}

/// A device with the store of a payee that format version 1 wrote. The file is never regenerated.
fn load_version_1_device() -> Device {
    let mut content = Vec::new();
    let compressed = &include_bytes!("data/store-v1.redb.gz")[..];
    flate2::read::GzDecoder::new(compressed).read_to_end(&mut content).unwrap();
    let device = Device::default();
    device.set_len(content.len() as u64).unwrap();
    device.write(0, &content).unwrap();
    device
}

#[test]
fn migration_that_is_interrupted_at_any_write_is_repeated() {
    let expected = read_all_records(&RedbStore::open_backend(load_version_1_device()).unwrap());
    assert!(expected.len() >= 13, "version 1 stored 13 records; {} are left", expected.len());
    for write_count in 0.. {
        let device = load_version_1_device();
        device.write_budget.store(write_count, Ordering::Relaxed);
        let is_complete = RedbStore::open_backend(device.clone()).is_ok();
        device.write_budget.store(i64::MAX, Ordering::Relaxed);
        assert_eq!(read_all_records(&RedbStore::open_backend(device).unwrap()), expected);
        if is_complete {
            assert!(write_count > 2, "the migration made {write_count} writes");
            break;
        }
    }
}

#[test]
fn store_of_a_later_version_is_refused_and_keeps_its_version() {
    let device = Device::default();
    let database = redb::Database::builder().create_with_backend(device.clone()).unwrap();
    let transaction = database.begin_write().unwrap();
    let metadata = TableDefinition::<&str, u64>::new("metadata");
    transaction.open_table(metadata).unwrap().insert("version", 3).unwrap();
    transaction.commit().unwrap();
    drop(database);
    for _ in 0..2 {
        let result = RedbStore::open_backend(device.clone());
        assert!(matches!(result, Err(DatabaseError::UnsupportedVersion(3))), "{result:?}");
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
            prop::collection::btree_map(generate_key(), any::<Option<Vec<u8>>>(), 0..8),
            0..4,
        ),
        mut bounds in [generate_key(), generate_key()],
        limit in 0..8_usize,
    ) {
        let store = RedbStore::open_backend(Device::default()).unwrap();
        let mut model = MemoryStore::default();
        for records in batches {
            let batch = WriteBatch { records, channel_list: None };
            store.commit(&batch).unwrap();
            model.apply(&batch);
        }
        bounds.sort();
        let [start, end] = &bounds;
        prop_assert_eq!(store.get(start), model.get(start));
        prop_assert_eq!(store.scan_backward(start, end, limit), model.scan_backward(start, end, limit));
    }
}
