//! Verifies each page that redb reads from the device. redb checks its own checksums only when it opens
//! a file, and gives a page that was damaged later a valid checksum when it copies it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

use redb::{BackendError, Database, DatabaseError, StorageBackend};

const PAGE_BYTES: u64 = 4096;

/// Opens the database that occupies `device` from `start_offset` on, or creates it if that part is
/// empty. It verifies every page, and a later read of a damaged one fails with
/// [`InvalidData`](io::ErrorKind::InvalidData).
pub fn open_verified_database(
    device: Arc<dyn StorageBackend>,
    start_offset: u64,
    cache_bytes: usize,
) -> Result<Database, DatabaseError> {
    let backend = VerifiedBackend { device, start_offset, checksums: Mutex::default() };
    let mut builder = Database::builder();
    builder
        .set_cache_size(cache_bytes)
        .set_check_integrity_on_open(true)
        .create_with_backend(backend)
}

/// Its locks cover the whole device, so their ranges are not shifted by `start_offset`.
#[derive(Debug)]
struct VerifiedBackend {
    device: Arc<dyn StorageBackend>,
    start_offset: u64,
    /// By page offset: the checksum of the last write, or else of the first read, which redb verifies.
    checksums: Mutex<BTreeMap<u64, u32>>,
}

impl VerifiedBackend {
    fn lock_checksums(&self) -> MutexGuard<'_, BTreeMap<u64, u32>> {
        self.checksums.lock().expect("no holder of the lock panics")
    }
}

/// The offset and checksum of each page in `bytes`. Page 0 is redb's header, which it keeps in memory
/// and writes in parts. It transfers all other pages whole.
fn iter_checksums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, u32)> {
    let pages = (offset..).step_by(PAGE_BYTES as usize).zip(bytes.chunks(PAGE_BYTES as usize));
    let pages = pages.filter(|(offset, _)| *offset >= PAGE_BYTES);
    pages.map(|(offset, page)| (offset, crc32fast::hash(page)))
}

impl StorageBackend for VerifiedBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.device.len()?.saturating_sub(self.start_offset))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.device.read(offset + self.start_offset, out)?;
        for (offset, checksum) in iter_checksums(offset, out) {
            if *self.lock_checksums().entry(offset).or_insert(checksum) != checksum {
                let message = format!("the page at byte {} is damaged", offset + self.start_offset);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.lock_checksums().retain(|offset, _| *offset < length);
        self.device.set_len(length + self.start_offset)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.device.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.lock_checksums().extend(iter_checksums(offset, data));
        self.device.write(offset + self.start_offset, data)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.device.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.device.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.device.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.device.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.device.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.device.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.device.query_lock_range(start, end)
    }
}
