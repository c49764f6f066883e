//! The resume of a replica (S3, C3).
//!
//! A snapshot holds only the root hashes of the funding locks, which is enough when both ends
//! agree. An end that must adopt the peer's copy fills it from its own, and asks for the rest page
//! by page. Its own signature covers the roots, so the pages need no further authentication.

use super::copy::{ChannelCopy, ChannelCopyRecord, Merge, UpdateError};
use crate::funding::FundingSet;
use crate::message::Snapshot;
use crate::state::{OperationList, Side, SignedState};

/// The funding locks per direction in one message: under 8 kB without claims.
const PAGE_LOCK_COUNT: usize = 30;

/// The result of merging a peer's snapshot.
pub(crate) enum SnapshotMerge {
    Complete(Merge),
    /// The peer's copy is newer, and some of its funding locks are still missing.
    Incomplete {
        has_progress: bool,
    },
}

impl ChannelCopy {
    /// This end's copy, and what it still lacks of the peer's.
    pub fn to_snapshot(&self) -> Snapshot {
        let mut evidence = self.record.evidence.clone();
        evidence.state.sides.iter_mut().for_each(|side| side.funding = side.funding.to_pruned());
        let is_downloading = self.incomplete_snapshot.is_some();
        let missing_indices =
            self.download.each_ref().map(|set| set.find_first_pruned().filter(|_| is_downloading));
        Snapshot { evidence, update: self.to_update(), missing_indices }
    }

    /// A page of each side's funding locks from `start_indices` on, if any is requested.
    pub fn to_pages(&self, start_indices: [Option<u64>; 2]) -> Option<[FundingSet; 2]> {
        let make_page = |side: Side| {
            let funding = &self.record.evidence.state.sides[side].funding;
            start_indices[side]
                .map_or_else(|| funding.to_pruned(), |it| funding.to_page(it, PAGE_LOCK_COUNT))
        };
        (start_indices != [None; 2]).then(|| Side::BOTH.map(make_page))
    }

    /// Takes the peer's incomplete snapshot, with `pages` in it. `None` if they are of another state.
    pub fn take_paged_snapshot(&mut self, pages: [FundingSet; 2]) -> Option<Box<Snapshot>> {
        let mut snapshot = self.incomplete_snapshot.take()?;
        for (side, page) in snapshot.evidence.state.sides.iter_mut().zip(pages) {
            (side.funding.get_digest() == page.get_digest()).then_some(())?;
            side.funding = page;
        }
        Some(snapshot)
    }

    /// Merges the peer's whole copy, and adopts it where this end's copy is old or forked (C3).
    pub fn merge_snapshot(&mut self, snapshot: &Snapshot) -> Result<SnapshotMerge, UpdateError> {
        let Snapshot { evidence, update, .. } = snapshot;
        self.incomplete_snapshot = None;
        if let Ok(merge) = self.merge_update(update) {
            self.download = Default::default();
            return Ok(SnapshotMerge::Complete(merge));
        }
        let is_own = match &evidence.signature {
            Some(signature) => {
                let state = (&evidence.state, &evidence.state.to_digest());
                self.verify_signature(self.side, state, evidence.list.as_ref(), signature)
            }
            None => *evidence == SignedState::new(&self.opening),
        };
        if !is_own {
            return Err(UpdateError::InvalidSignature);
        }
        if update.version != evidence.state.version + u64::from(evidence.list.is_some()) {
            let (received, held) = (update.version, evidence.state.version);
            return Err(UpdateError::UnexpectedVersion { received, held });
        }
        let must_adopt = update.version > self.state.version || self.loses_fork(snapshot);
        let mut state = evidence.state.clone();
        for side in Side::BOTH {
            state.sides[side].funding.fill_from(&self.download[side]);
            state.sides[side].funding.fill_from(&self.state.sides[side].funding);
            state.sides[side].funding.fill_from(&self.record.evidence.state.sides[side].funding);
        }
        if state.is_complete() {
            // This end's earlier self held `evidence`. Continuing from there checks the peer's
            // lists and signature like any other update.
            let mut record = ChannelCopyRecord::new(&self.opening);
            record.pending_list.clone_from(&evidence.list);
            let mut adopted = self.with_state(record, state);
            adopted.merge_update(update)?;
            if must_adopt {
                *self = adopted;
                self.skipped_locks.clone_from(&evidence.state.sides[self.side.opposite()].locks);
                let merge = Merge { is_changed: true, is_adopted: true, ..Merge::default() };
                return Ok(SnapshotMerge::Complete(merge));
            }
        } else if must_adopt {
            let download = state.sides.map(|side| side.funding);
            let has_progress = download != self.download;
            self.download = download;
            self.incomplete_snapshot = Some(Box::new(snapshot.clone()));
            return Ok(SnapshotMerge::Incomplete { has_progress });
        }
        // The peer loses the fork, so it adopts this end's copy.
        Ok(SnapshotMerge::Complete(Merge::default()))
    }

    /// Whether this end gives way to `snapshot`, a different copy of the committed version (C3). The
    /// end that signed twice does. If both did, after both lost their disks, side B does.
    fn loses_fork(&self, snapshot: &Snapshot) -> bool {
        let own = (&self.record.evidence, self.record.last_list.as_ref());
        let peer = (&snapshot.evidence, snapshot.update.last_list.as_ref());
        has_signed_twice(own, peer.0) && (self.side == Side::B || !has_signed_twice(peer, own.0))
    }
}

/// Whether an end whose copy follows from `evidence` and its own `last_list` contradicted that copy
/// with `signed`, which bears its signature and leads to the same version.
fn has_signed_twice(
    (evidence, last_list): (&SignedState, Option<&OperationList>),
    signed: &SignedState,
) -> bool {
    let has_other_state = signed.state.to_digest() != evidence.state.to_digest();
    match last_list {
        Some(_) => has_other_state || signed.list.as_ref() != last_list,
        None => has_other_state && signed.list.is_none(),
    }
}
