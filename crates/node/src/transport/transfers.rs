//! Transfers a large message between channel peers in fragments, so that each contact adds to it.
//!
//! The sender sends only a manifest of the fragments' hashes, and the receiver requests those that it
//! lacks, a few at a time. There is no timer: to the protocol an interrupted transfer is one lost
//! message. Its repeat differs at most in the first and the last fragments, so the transfer continues.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_mesh::{MAX_PAYLOAD_BYTES, MAX_SHORT_PAYLOAD_BYTES};
use meshpay_protocol::codec::hash;
use meshpay_protocol::state::BootNonce;
use serde::{Deserialize, Serialize};

use crate::fifo_map::FifoMap;
use crate::transport::envelope::PAYMENT_MESSAGE_LIFETIME;

pub(crate) const FRAGMENT_BYTES: usize = 4096;
/// The fragments of one request, which fit into the queue of any link.
const WINDOW_FRAGMENT_COUNT: usize = MAX_SHORT_PAYLOAD_BYTES / FRAGMENT_BYTES;
/// A larger message always travels in fragments, since it does not fit a mesh payload with its envelope.
pub(super) const MAX_WHOLE_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES - FRAGMENT_BYTES;
/// 12 MiB, which the close of a channel with every funding slot in use does not reach.
const MAX_MESSAGE_FRAGMENT_COUNT: usize = 3072;
/// The fragments of all transfers in one direction: 16 MiB.
const MAX_TOTAL_FRAGMENT_COUNT: usize = 4096;
/// A path that has lasted this long gets whole messages, which wait in its queues only once.
const MIN_STABLE_PATH_AGE: Duration = Duration::from_secs(30);
/// The repeats after which a whole message counts as interrupted, since a relay may not report that.
const MAX_WHOLE_RETRY_COUNT: u32 = 7;

/// The truncated hash of a fragment.
pub(crate) type FragmentId = [u8; 16];

/// A message replaces the transfer of an earlier one of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TransferKind {
    Update,
    Handshake,
    ClosedChannel,
    /// A sealed request for the ledger, or its answer. The other end need not be a channel peer.
    Uplink,
}

/// The channel peer at the other end of a transfer, and the kind of its message.
pub(crate) type TransferKey = (Address, TransferKind);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TransferMessage {
    /// The fragments of a message, in order.
    Manifest(Vec<FragmentId>),
    Request(Vec<FragmentId>),
    Fragment(Vec<u8>),
}

/// What follows from a [`TransferMessage`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum TransferOutput {
    Replies(Vec<TransferMessage>),
    /// The whole message, and the boot that sent its manifest.
    Complete(BootNonce, Vec<u8>),
}

#[derive(Debug)]
struct Transfer {
    started_at: Instant,
    manifest: Vec<FragmentId>,
    /// They outlast the transfer, so that a repeat of its message costs little.
    fragments: BTreeMap<FragmentId, Vec<u8>>,
    /// The sender's boot, while a received message is incomplete.
    boot_nonce: Option<BootNonce>,
    /// The fragments of the last request that have not arrived.
    requested_ids: Vec<FragmentId>,
}

impl Transfer {
    fn new(
        now: Instant,
        manifest: Vec<FragmentId>,
        fragments: BTreeMap<FragmentId, Vec<u8>>,
    ) -> Self {
        Self { started_at: now, manifest, fragments, boot_nonce: None, requested_ids: Vec::new() }
    }

    /// Completes a received message, or requests its next fragments once the last ones have arrived.
    fn continue_download(&mut self) -> Option<TransferOutput> {
        let boot_nonce = self.boot_nonce.filter(|_| self.requested_ids.is_empty())?;
        let missing_ids = self.manifest.iter().filter(|id| !self.fragments.contains_key(*id));
        self.requested_ids.extend(missing_ids.take(WINDOW_FRAGMENT_COUNT));
        if !self.requested_ids.is_empty() {
            let request = TransferMessage::Request(self.requested_ids.clone());
            return Some(TransferOutput::Replies(vec![request]));
        }
        self.boot_nonce = None;
        let bytes = self.manifest.iter().flat_map(|id| &self.fragments[id]);
        Some(TransferOutput::Complete(boot_nonce, bytes.copied().collect()))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Transfers {
    uploads: BTreeMap<TransferKey, Transfer>,
    downloads: BTreeMap<TransferKey, Transfer>,
    /// When the path to each peer last failed or returned.
    path_change_times: FifoMap<Address, Instant, 1024>,
}

impl Transfers {
    pub fn record_path_change(&mut self, now: Instant, peer: Address) {
        self.path_change_times.insert(peer, now);
    }

    /// Whether a large message to `peer`, which was sent `retry_count` times before, may not arrive whole.
    pub fn is_path_unstable(&self, now: Instant, peer: Address, retry_count: u32) -> bool {
        retry_count > MAX_WHOLE_RETRY_COUNT
            || self.path_change_times.get(&peer).is_some_and(|at| now - *at < MIN_STABLE_PATH_AGE)
    }

    /// Keeps the fragments of `plaintext` for the peer's requests, and returns their manifest.
    pub fn start_upload(
        &mut self,
        now: Instant,
        key: TransferKey,
        plaintext: &[u8],
    ) -> TransferMessage {
        let chunks = plaintext.chunks(FRAGMENT_BYTES);
        let manifest = Vec::from_iter(chunks.clone().map(hash_fragment));
        let fragments = manifest.iter().copied().zip(chunks.map(Vec::from)).collect();
        insert_transfer(&mut self.uploads, key, Transfer::new(now, manifest.clone(), fragments));
        TransferMessage::Manifest(manifest)
    }

    /// Handles an authenticated `message`. Returns `None` if nothing follows from it.
    pub fn handle_message(
        &mut self,
        now: Instant,
        key: TransferKey,
        boot_nonce: BootNonce,
        message: TransferMessage,
    ) -> Option<TransferOutput> {
        match message {
            TransferMessage::Manifest(manifest) => {
                (1..=MAX_MESSAGE_FRAGMENT_COUNT).contains(&manifest.len()).then_some(())?;
                let previous = self.downloads.remove(&key);
                let mut fragments = previous.map(|it| it.fragments).unwrap_or_default();
                fragments.retain(|id, _| manifest.contains(id));
                let download = Transfer::new(now, manifest, fragments);
                let download = Transfer { boot_nonce: Some(boot_nonce), ..download };
                insert_transfer(&mut self.downloads, key, download);
            }
            TransferMessage::Request(ids) => {
                let fragments = &self.uploads.get(&key)?.fragments;
                let requested =
                    ids.iter().take(WINDOW_FRAGMENT_COUNT).filter_map(|id| fragments.get(id));
                let replies = requested.cloned().map(TransferMessage::Fragment);
                return Some(TransferOutput::Replies(replies.collect()));
            }
            TransferMessage::Fragment(bytes) => {
                let (download, id) = (self.downloads.get_mut(&key)?, hash_fragment(&bytes));
                (bytes.len() <= FRAGMENT_BYTES && download.manifest.contains(&id)).then_some(())?;
                download.fragments.insert(id, bytes);
                download.requested_ids.retain(|other| *other != id);
            }
        }
        self.downloads.get_mut(&key)?.continue_download()
    }
}

pub(crate) fn hash_fragment(bytes: &[u8]) -> FragmentId {
    hash("message-fragment", bytes).truncate()
}

/// Adds `transfer`. It evicts the expired ones, then the largest beyond [`MAX_TOTAL_FRAGMENT_COUNT`], so
/// that one peer cannot displace the small transfers of others.
fn insert_transfer(
    transfers: &mut BTreeMap<TransferKey, Transfer>,
    key: TransferKey,
    transfer: Transfer,
) {
    transfers.retain(|_, old| transfer.started_at - old.started_at < PAYMENT_MESSAGE_LIFETIME);
    transfers.insert(key, transfer);
    while transfers.values().map(|it| it.manifest.len()).sum::<usize>() > MAX_TOTAL_FRAGMENT_COUNT
        && let Some((&largest, _)) =
            transfers.iter().min_by_key(|(_, it)| (Reverse(it.manifest.len()), it.started_at))
    {
        transfers.remove(&largest);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const KEY: TransferKey = (Address([1; 6]), TransferKind::Handshake);
    const NONCE: BootNonce = BootNonce([7; 8]);

    /// Sends `plaintext` in a contact that ends after `fragment_count` fragments. Returns what has arrived whole.
    fn run_contact(
        ends: &mut [Transfers; 2],
        plaintext: &[u8],
        mut fragment_count: usize,
    ) -> Option<Vec<u8>> {
        let mut queue = VecDeque::from([(1, ends[0].start_upload(Instant(0), KEY, plaintext))]);
        loop {
            let (index, message) = queue.pop_front()?;
            let is_fragment = matches!(message, TransferMessage::Fragment(_));
            fragment_count = fragment_count.checked_sub(is_fragment.into())?;
            match ends[index].handle_message(Instant(0), KEY, NONCE, message) {
                Some(TransferOutput::Complete(_, bytes)) => return Some(bytes),
                Some(TransferOutput::Replies(replies)) => {
                    queue.extend(replies.into_iter().map(|reply| (1 - index, reply)))
                }
                None => {}
            }
        }
    }

    #[test]
    fn repeat_with_another_ending_continues_the_transfer() {
        let mut ends = Default::default();
        let mut plaintext = Vec::from_iter((0..10 * FRAGMENT_BYTES).map(|it| (it % 251) as u8));
        for _ in 0..3 {
            assert_eq!(run_contact(&mut ends, &plaintext, 3), None);
            plaintext.push(0);
        }
        assert_eq!(run_contact(&mut ends, &plaintext, 2).as_ref(), Some(&plaintext));
        assert_eq!(run_contact(&mut ends, &plaintext, 0), Some(plaintext));
    }

    #[test]
    fn unlisted_or_oversized_fragment_is_not_stored() {
        let (mut transfers, oversized) = (Transfers::default(), vec![0; FRAGMENT_BYTES + 1]);
        let manifest = TransferMessage::Manifest(vec![hash_fragment(&oversized)]);
        let fragments = [oversized, vec![1]].map(TransferMessage::Fragment);
        for message in [manifest].into_iter().chain(fragments) {
            transfers.handle_message(Instant(0), KEY, NONCE, message);
        }
        assert!(transfers.downloads[&KEY].fragments.is_empty());
    }

    #[test]
    fn large_downloads_do_not_displace_a_small_one() {
        let mut transfers = Transfers::default();
        for (index, count) in
            [(1, 8), (2, MAX_MESSAGE_FRAGMENT_COUNT), (3, MAX_MESSAGE_FRAGMENT_COUNT)]
        {
            let (key, manifest) = ((Address([index; 6]), KEY.1), vec![[0; 16]; count]);
            transfers.handle_message(
                Instant(index.into()),
                key,
                NONCE,
                TransferMessage::Manifest(manifest),
            );
        }
        assert!(transfers.downloads.contains_key(&KEY));
    }

    #[test]
    fn downloads_are_bounded() {
        let mut transfers = Transfers::default();
        for index in 0..100 {
            let manifest = vec![[0; 16]; MAX_MESSAGE_FRAGMENT_COUNT + usize::from(index % 2)];
            let key = (Address([index; 6]), TransferKind::Update);
            let output = transfers.handle_message(
                Instant(index.into()),
                key,
                NONCE,
                TransferMessage::Manifest(manifest),
            );
            assert_eq!(output.is_some(), index % 2 == 0);
        }
        assert_eq!(
            transfers.downloads.len(),
            MAX_TOTAL_FRAGMENT_COUNT / MAX_MESSAGE_FRAGMENT_COUNT
        );
    }
}
