//! The write-ahead log in the first part of the store's file.
//!
//! ```text
//! page 0   magic, version, salt, checksum
//! page 1   the end marker of an even generation: an empty entry, with the end of the synced ones;
//!          then two slots for copies of the last entries
//! page 2   the same for an odd generation
//! page 3-  entries: salt, generation, body length, next offset, checksum, body
//! ```
//!
//! An entry is written only once all before it are synced, and each sync is followed by a write of the
//! end marker, which shares no page with an entry. So a missing entry is damage if the marker or a valid
//! entry lies beyond it, and otherwise a torn write. The salt is secret, so no record can pass for an entry.
//!
//! The marker is durable only after the next sync. Until then, the entry's copy replaces a damaged entry.
//! An entry that is too large for a copy syncs its marker before the commit returns.

use std::sync::Arc;

use meshpay_protocol::codec::{decode, encode};
use redb::StorageBackend;
use sha2::{Digest, Sha256};

use super::{Changes, DatabaseError, STORE_VERSION, convert_backend_error};

pub(super) const MAGIC: &[u8; 8] = b"meshpay\n";
const PAGE_BYTES: usize = 4096;
const FIRST_OFFSET: usize = 3 * PAGE_BYTES;
/// It also bounds the records that the store keeps in memory.
pub(super) const LOG_BYTES: usize = 512 << 10;
const ALIGNMENT: usize = 8;
const FIELD_BYTES: usize = 24;
const HEADER_BYTES: usize = FIELD_BYTES + 16;
const COPY_SLOT_BYTES: usize = (PAGE_BYTES - HEADER_BYTES) / 2;

#[derive(Debug)]
pub(super) struct Log {
    backend: Arc<dyn StorageBackend>,
    salt: [u8; 8],
    /// The number of checkpoints so far.
    generation: u64,
    /// Where the next entry goes.
    offset: usize,
    /// The end of the last entry whose sync succeeded.
    synced_offset: usize,
    /// The slot for the next copy. The other one holds the last entry, which a torn write must not affect.
    copy_slot_index: usize,
}

struct LogEntry<'a> {
    offset: usize,
    generation: u64,
    next_offset: usize,
    body: &'a [u8],
}

fn report_damage(cause: &str) -> DatabaseError {
    DatabaseError::Corrupt(cause.into())
}

fn encode_file_header(version: u64, salt: [u8; 8]) -> Vec<u8> {
    let fields = [*MAGIC, version.to_le_bytes(), salt].concat();
    [&fields[..], &Sha256::digest(&fields)].concat()
}

fn compute_checksum(offset: usize, fields: &[u8], body: &[u8]) -> impl AsRef<[u8]> + use<> {
    let hasher = Sha256::new().chain_update((offset as u64).to_le_bytes());
    let digest: [u8; 32] = hasher.chain_update(fields).chain_update(body).finalize().into();
    *digest.first_chunk::<{ HEADER_BYTES - FIELD_BYTES }>().expect("the digest is longer")
}

impl Log {
    /// Reads the log and the changes in it, or creates it if `backend` is empty. The caller starts the
    /// next generation before it appends.
    pub fn open(
        backend: Arc<dyn StorageBackend>,
        expected_version: u64,
    ) -> Result<(Self, Changes), DatabaseError> {
        let mut bytes = vec![0; LOG_BYTES];
        match backend.len().map_err(convert_backend_error)? {
            0 => {
                let header = encode_file_header(expected_version, rand::random());
                bytes[..header.len()].copy_from_slice(&header);
                backend.set_len(LOG_BYTES as u64).map_err(convert_backend_error)?;
                // The kernel may cache one large write as a unit, and then write it back as one.
                for (offset, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES)) {
                    backend.write(offset, page).map_err(convert_backend_error)?;
                }
            }
            length if length <= LOG_BYTES as u64 => {
                return Err(report_damage("the file is truncated"));
            }
            _ => backend.read(0, &mut bytes).map_err(convert_backend_error)?,
        }
        let [magic, version, salt] =
            *bytes.as_chunks::<8>().0.first_chunk().expect("the log is longer");
        let version = u64::from_le_bytes(version);
        if magic == *MAGIC && version > STORE_VERSION {
            return Err(DatabaseError::UnsupportedVersion(version));
        } else if !bytes.starts_with(&encode_file_header(expected_version, salt)) {
            return Err(report_damage("the file's header is invalid"));
        }
        let mut log = Self {
            backend,
            salt,
            generation: 0,
            offset: FIRST_OFFSET,
            synced_offset: 0,
            copy_slot_index: 0,
        };
        let changes = log.replay_entries(&bytes)?;
        // A marker is synced before its generation's first entry, and no rewrite changes these bytes.
        let marker_prefix = [salt, log.generation.to_le_bytes()].concat();
        if log.generation > 0 && !bytes[log.get_marker_offset()..].starts_with(&marker_prefix) {
            return Err(report_damage("the log's end marker is missing"));
        }
        Ok((log, changes))
    }

    fn replay_entries(&mut self, bytes: &[u8]) -> Result<Changes, DatabaseError> {
        let offsets = (PAGE_BYTES..LOG_BYTES).step_by(ALIGNMENT);
        let entries =
            Vec::from_iter(offsets.filter_map(|offset| self.parse_entry(&bytes[offset..], offset)));
        self.generation = entries.iter().map(|entry| entry.generation).max().unwrap_or(0);
        let mut changes = Changes::new();
        let current = entries.iter().filter(|entry| entry.generation == self.generation);
        let (markers, commits) =
            current.partition::<Vec<_>, _>(|entry| entry.offset < FIRST_OFFSET);
        let report_gap = |offset| report_damage(&format!("the commit at byte {offset} is damaged"));
        for entry in commits {
            if entry.offset != self.offset {
                return Err(report_gap(self.offset));
            }
            self.apply_entry(entry, &mut changes)?;
        }
        self.synced_offset = markers.first().map_or(FIRST_OFFSET, |marker| marker.next_offset);
        if self.synced_offset > self.offset {
            return Err(report_gap(self.offset));
        }
        while let Some(entry) = self.find_copy(bytes) {
            self.apply_entry(&entry, &mut changes)?;
        }
        Ok(changes)
    }

    fn apply_entry(
        &mut self,
        entry: &LogEntry<'_>,
        changes: &mut Changes,
    ) -> Result<(), DatabaseError> {
        if !entry.body.is_empty() {
            changes.extend(
                decode::<Changes>(entry.body).map_err(|it| report_damage(&it.to_string()))?,
            );
        }
        self.offset = entry.next_offset;
        Ok(())
    }

    /// The copy of the entry that belongs at `self.offset`.
    fn find_copy<'a>(&self, bytes: &'a [u8]) -> Option<LogEntry<'a>> {
        let slots = (0..2).map(|slot_index| &bytes[self.get_copy_offset(slot_index)..]);
        let mut copies = slots.filter_map(|slot| self.parse_entry(slot, self.offset));
        copies.find(|entry| entry.generation == self.generation)
    }

    /// The entry at the start of `bytes`, if it was written for `offset`.
    fn parse_entry<'a>(&self, bytes: &'a [u8], offset: usize) -> Option<LogEntry<'a>> {
        let (fields, rest) = bytes.split_first_chunk::<FIELD_BYTES>()?;
        let (generation, lengths) = fields.strip_prefix(&self.salt)?.split_first_chunk()?;
        let [length, next_offset] = lengths.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
        let (checksum, rest) = rest.split_at_checked(HEADER_BYTES - FIELD_BYTES)?;
        let (generation, body) = (u64::from_le_bytes(*generation), rest.get(..length as usize)?);
        let entry = LogEntry { offset, generation, next_offset: next_offset as usize, body };
        (checksum == compute_checksum(offset, fields, body).as_ref()).then_some(entry)
    }

    fn encode_entry(&self, offset: usize, next_offset: usize, body: &[u8]) -> Vec<u8> {
        let lengths = [body.len(), next_offset].map(|value| (value as u32).to_le_bytes()).concat();
        let fields = [&self.salt[..], &self.generation.to_le_bytes(), &lengths].concat();
        let checksum = compute_checksum(offset, &fields, body);
        [&fields, checksum.as_ref(), body].concat()
    }

    fn write_bytes(&self, offset: usize, bytes: &[u8]) -> Result<(), DatabaseError> {
        self.backend.write(offset as u64, bytes).map_err(convert_backend_error)
    }

    fn sync_writes(&self) -> Result<(), DatabaseError> {
        self.backend.sync_data().map_err(convert_backend_error)
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset as u64
    }

    /// Gives an empty generation one entry, so that it differs from an erased log. Returns the end of
    /// the entries that are known to be durable.
    pub fn seal_generation(&mut self) -> Result<u64, DatabaseError> {
        if self.offset == FIRST_OFFSET {
            self.try_append(&Changes::new())?;
        }
        Ok(self.synced_offset as u64)
    }

    /// Makes `changes` durable. Returns `false`, and writes nothing, if they do not fit.
    pub fn try_append(&mut self, changes: &Changes) -> Result<bool, DatabaseError> {
        let body = encode(changes);
        let end = (self.offset + HEADER_BYTES + body.len()).next_multiple_of(ALIGNMENT);
        // A device writes whole pages, so the next entry starts a new one if it would likely cross into it.
        let page_end = end.next_multiple_of(PAGE_BYTES);
        let next_offset = if page_end - end < 2 * (end - self.offset) { page_end } else { end };
        if next_offset > LOG_BYTES {
            return Ok(false);
        }
        let entry = self.encode_entry(self.offset, next_offset, &body);
        let has_copy = entry.len() <= COPY_SLOT_BYTES;
        self.write_bytes(self.offset, &entry)?;
        if has_copy {
            self.write_bytes(self.get_copy_offset(self.copy_slot_index), &entry)?;
            self.copy_slot_index ^= 1;
        }
        self.sync_writes()?;
        (self.offset, self.synced_offset) = (next_offset, next_offset);
        self.write_marker()?;
        if !has_copy {
            self.sync_writes()?;
        }
        Ok(true)
    }

    /// Discards all entries. The new generation is durable before any of them is overwritten.
    pub fn start_next_generation(&mut self) -> Result<(), DatabaseError> {
        self.generation += 1;
        (self.offset, self.synced_offset) = (FIRST_OFFSET, FIRST_OFFSET);
        self.write_marker()?;
        self.sync_writes()
    }

    fn write_marker(&self) -> Result<(), DatabaseError> {
        let offset = self.get_marker_offset();
        self.write_bytes(offset, &self.encode_entry(offset, self.synced_offset, &[]))
    }

    fn get_copy_offset(&self, slot_index: usize) -> usize {
        self.get_marker_offset() + HEADER_BYTES + slot_index * COPY_SLOT_BYTES
    }

    fn get_marker_offset(&self) -> usize {
        PAGE_BYTES * (1 + (self.generation % 2) as usize)
    }
}
