//! Generated contacts that one background thread computes for any number of passes.
//!
//! A pass over ten days of 6,300 nodes takes half an hour, and a run makes five. The cache needs
//! about 10 bytes per contact.

use std::sync::{Arc, OnceLock, Weak};

use crate::generator::stream_contacts;
use crate::{Contact, GeneratorOptions, NodeId, SECOND_US};

/// The contacts that start within this time form one chunk.
const CHUNK_US: u64 = 10 * SECOND_US;

/// Each is an encoded vector of [`PackedContact`], or `None` if the generator panicked.
type Chunks = [OnceLock<Option<Box<[u8]>>>];

/// The time since the previous contact's start, the duration, and the two nodes.
type PackedContact = (u64, u64, NodeId, NodeId);

/// The contacts of [`Contacts::Generated`](crate::Contacts::Generated), as far as they are computed.
#[derive(Clone)]
pub struct ContactCache {
    pub(crate) options: GeneratorOptions,
    chunks: Arc<Chunks>,
}

impl ContactCache {
    /// Starts to compute the contacts of `options` until `end_us`.
    pub(crate) fn start(options: GeneratorOptions, end_us: u64) -> Self {
        let chunks: Arc<Chunks> = (0..end_us.div_ceil(CHUNK_US)).map(|_| OnceLock::new()).collect();
        let (writer, thread_options) = (ChunkWriter(Arc::downgrade(&chunks)), options.clone());
        std::thread::spawn(move || writer.write_contacts(stream_contacts(&thread_options, end_us)));
        Self { options, chunks }
    }

    /// Iterates over the contacts in order of start, and waits for those that are not computed yet.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Contact> + Send {
        (0..).zip(self.chunks.iter()).flat_map(|(index, chunk)| {
            let bytes = chunk.wait().as_ref().expect("the generator of contacts panicked");
            let contacts: Vec<PackedContact> =
                postcard::from_bytes(bytes).expect("the chunk was encoded in this process");
            let mut start_us = index * CHUNK_US;
            contacts.into_iter().map(move |(gap_us, duration_us, node_a, node_b)| {
                start_us += gap_us;
                Contact { start_us, end_us: start_us + duration_us, node_a, node_b }
            })
        })
    }
}

impl std::fmt::Debug for ContactCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.options.fmt(formatter)
    }
}

impl PartialEq for ContactCache {
    fn eq(&self, other: &Self) -> bool {
        self.options == other.options
    }
}

/// It stops when the cache is dropped.
struct ChunkWriter(Weak<Chunks>);

impl ChunkWriter {
    fn write_contacts(&self, contacts: impl Iterator<Item = Contact>) -> Option<()> {
        let mut contacts = contacts.peekable();
        for index in 0.. {
            let chunks = self.0.upgrade()?;
            let chunk = chunks.get(index as usize)?;
            let (mut previous_us, end_us) = (index * CHUNK_US, (index + 1) * CHUNK_US);
            let mut packed: Vec<PackedContact> = Vec::new();
            while let Some(contact) = contacts.next_if(|contact| contact.start_us < end_us) {
                let Contact { start_us, end_us, node_a, node_b } = contact;
                packed.push((start_us - previous_us, end_us - start_us, node_a, node_b));
                previous_us = start_us;
            }
            chunk.set(Some(postcard::to_vec(&packed).ok()?.into())).ok()?;
        }
        None
    }
}

impl Drop for ChunkWriter {
    /// Keeps a reader from waiting forever after a panic.
    fn drop(&mut self) {
        self.0.upgrade().iter().flat_map(|chunks| chunks.iter()).for_each(|it| _ = it.set(None));
    }
}

#[cfg(test)]
mod tests {
    use crate::{Contacts, GeneratorOptions, Preset, generate_scenario};

    #[test]
    fn every_pass_over_the_cache_gives_the_generated_contacts() {
        let options = GeneratorOptions {
            node_count: Some(105),
            duration_s: Some(905.0),
            ..GeneratorOptions::new(Preset::TenDays, 1)
        };
        let mut scenario = generate_scenario(&options).unwrap();
        let expected = Vec::from_iter(scenario.iter_contacts());
        scenario.cache_contacts();
        assert!(matches!(scenario.contacts, Contacts::Cached(_)) && expected.len() > 1000);
        (0..2).for_each(|_| assert!(scenario.iter_contacts().eq(expected.iter().copied())));
    }
}
