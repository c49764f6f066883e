//! A storage device for redb that keeps unsynced writes apart, and drops or tears them at a power
//! loss.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::{Rng, RngExt};
use redb::{BackendError, StorageBackend};

/// The device writes a sector completely or not at all.
const SECTOR_BYTES: usize = 512;

/// A handle to the device. Clones share it.
#[derive(Clone, Debug)]
pub(super) struct FaultyBackend(Arc<Mutex<Device>>);

#[derive(Debug)]
struct Device {
    /// What reads see.
    cached_bytes: Vec<u8>,
    /// What a power loss is sure to leave.
    durable_bytes: Vec<u8>,
    unsynced_changes: Vec<Change>,
    /// The changes and syncs that still succeed. `None` means all.
    remaining_operation_count: Option<u32>,
}

#[derive(Debug)]
enum Change {
    SetLength(usize),
    Write { offset: usize, bytes: Vec<u8> },
}

impl Change {
    fn apply_to(&self, file: &mut Vec<u8>) {
        match self {
            Self::SetLength(length) => file.resize(*length, 0),
            Self::Write { offset, bytes } => write_bytes(file, *offset, bytes),
        }
    }
}

fn write_bytes(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}

impl FaultyBackend {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self(Arc::new(Mutex::new(Device {
            cached_bytes: bytes.clone(),
            durable_bytes: bytes,
            unsynced_changes: Vec::new(),
            remaining_operation_count: None,
        })))
    }

    /// Makes every change and sync fail after `operation_count` more.
    pub fn fail_after(&self, operation_count: u32) {
        self.lock_device().remaining_operation_count = Some(operation_count);
    }

    pub fn copy_durable_bytes(&self) -> Vec<u8> {
        self.lock_device().durable_bytes.clone()
    }

    /// Stops the device and returns what it holds at the next boot.
    pub fn lose_power(&self, random: &mut impl Rng) -> Vec<u8> {
        let mut device = self.lock_device();
        device.remaining_operation_count = Some(0);
        let mut file = std::mem::take(&mut device.durable_bytes);
        for change in std::mem::take(&mut device.unsynced_changes) {
            match (random.random_range(0..3), &change) {
                (0, _) => {}
                (1, Change::Write { offset, bytes }) => {
                    for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                        if random.random() {
                            write_bytes(&mut file, offset + index * SECTOR_BYTES, sector);
                        }
                    }
                }
                _ => change.apply_to(&mut file),
            }
        }
        file
    }

    fn lock_device(&self) -> MutexGuard<'_, Device> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, Device>> {
        let mut device = self.lock_device();
        if let Some(count) = &mut device.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("the power is off"))?;
        }
        Ok(device)
    }

    fn push_change(&self, change: Change) -> Result<(), BackendError> {
        let mut device = self.start_operation()?;
        change.apply_to(&mut device.cached_bytes);
        device.unsynced_changes.push(change);
        Ok(())
    }
}

impl StorageBackend for FaultyBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_device().cached_bytes.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let device = self.lock_device();
        let bytes =
            device.cached_bytes.get(offset as usize..).and_then(|rest| rest.get(..out.len()));
        out.copy_from_slice(bytes.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.push_change(Change::SetLength(length as usize))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut device = self.start_operation()?;
        for change in std::mem::take(&mut device.unsynced_changes) {
            change.apply_to(&mut device.durable_bytes);
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.push_change(Change::Write { offset: offset as usize, bytes: bytes.to_vec() })
    }
}
