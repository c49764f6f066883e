//! The records by which a host tells the store that it wrote last from a copy (S9).

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Key, Store, StoreError, WriteBatch, read_record};
use crate::codec::{Digest, encode, encode_stored};

/// Identifies a copy marker: an empty file that the host replaces, and that no copy reproduces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct CopyMarkerId {
    /// The number in the marker's name.
    #[n(0)]
    pub number: u64,
    /// The hash of the marker's inode number and birth time.
    #[n(1)]
    pub digest: Digest,
}

impl CopyMarkerId {
    /// Stands for the number of a channel list's marker of formats 3 to 5, whose name has none.
    pub const UNNUMBERED: u64 = 1;

    /// Reads the id that `store` records. A store of format 5 or earlier has none.
    pub fn read_from_store(store: &dyn Store) -> Result<Option<Self>, StoreError> {
        read_record(store, Key::CopyMarker)
    }
}

impl WriteBatch {
    /// Records the store's new copy marker.
    pub fn put_copy_marker(&mut self, id: CopyMarkerId) {
        self.records.insert(encode(&Key::CopyMarker), Some(encode_stored(&id)));
    }

    /// Tells the next boot that the store is a copy, which may lack any later change.
    pub fn mark_store_as_copy(&mut self) {
        self.records.insert(encode(&Key::CopiedStore), Some(encode_stored(&())));
    }
}
