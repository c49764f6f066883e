//! Tells whether a lock that no known channel shows can exist, and asks the peer if only it or the
//! ledger can know (P8, S5, S9).

use std::collections::BTreeSet;

use meshpay_base::Address;

use super::ChannelSet;
use crate::channel::Channel;
use crate::engine::{Services, Topic};
use crate::keys::NodeKey;
use crate::message::{ChannelSummary, LockFingerprint, Message};
use crate::state::BootNonce;

/// Generations and fingerprints in one [`ChannelSummary`], so that it crosses a short contact.
const MAX_SUMMARY_ENTRY_COUNT: usize = 1024;

/// Whether a lock that this node does not see on its channels with a peer can still exist.
#[derive(PartialEq, Eq)]
enum Absence {
    /// It cannot.
    Proven,
    /// The channel list may lack a channel with the peer, or its close (S9).
    NeedsChannel,
    /// A resume, its fence (S5) or the ledger's outcome will tell.
    Undecided,
}

impl ChannelSet {
    /// Whether no boot can have offered `peer` the lock with `fingerprint`, which no known channel
    /// shows. Asks `peer` if its answer can decide that.
    pub fn prove_absence(
        &mut self,
        services: &mut Services,
        peer: Address,
        fingerprint: LockFingerprint,
    ) -> bool {
        match self.classify_absence(peer, Some(fingerprint)) {
            Absence::Proven => true,
            Absence::NeedsChannel => {
                if self.queried_peers.insert(peer) {
                    self.send_channel_query(services, peer);
                }
                false
            }
            Absence::Undecided => false,
        }
    }

    /// As [`prove_absence`](Self::prove_absence), but asks nobody.
    pub fn is_absence_proven(&self, peer: Address, fingerprint: LockFingerprint) -> bool {
        self.classify_absence(peer, Some(fingerprint)) == Absence::Proven
    }

    /// Without a `fingerprint`, the answer is for a lock that no summary lists.
    fn classify_absence(&self, peer: Address, fingerprint: Option<LockFingerprint>) -> Absence {
        let newest = self.get_newest(peer);
        let is_fenced = |channel: &Channel| channel.is_resumed && !channel.needs_fence;
        let is_decided = |generation: &u32| {
            let id = self.generations.get(&peer).and_then(|ids| ids.get(generation));
            // A pair skips a generation that the operator has rejected (X5).
            id.map_or(self.is_complete, |id| {
                self[*id].is_closed() || newest.is_some_and(|it| it.id == *id && is_fenced(it))
            })
        };
        let mut undecided = (0..self.count_generations(peer)).filter(|it| !is_decided(it));
        let is_newest_known =
            self.knows_channels_with(peer) || newest.is_some_and(|it| !it.is_closed());
        let first_undecided = undecided.next();
        let lacks_lock = |locks: &BTreeSet<_>| fingerprint.is_none_or(|it| !locks.contains(&it));
        // Whether the summary rules the lock out, if it covers every undecided channel.
        let verdict = self.summaries.get(&peer).and_then(|summary| {
            let generations = 0..self.count_generations(peer).max(summary.count_generations());
            generations.filter(|it| !is_decided(it)).try_fold(true, |is_absent, generation| {
                Some(is_absent & lacks_lock(summary.closed.get(&generation)?))
            })
        });
        let awaits_resume = newest.is_some_and(|it| {
            it.accepts_locks() && first_undecided == Some(it.copy.opening.generation)
        });
        if first_undecided.is_none() && is_newest_known || verdict == Some(true) {
            Absence::Proven
        } else if awaits_resume || verdict.is_some() || self.knows_channels_with(peer) {
            Absence::Undecided
        } else {
            Absence::NeedsChannel
        }
    }

    fn count_generations(&self, peer: Address) -> u32 {
        self.get_newest(peer).map_or(0, |it| it.copy.opening.generation.saturating_add(1))
    }

    /// Whether a lock waits to learn of a further channel with `peer`, or of a close (S9).
    fn is_queried(&self, peer: Address) -> bool {
        self.queried_peers.contains(&peer)
    }

    /// Asks `peer` for its channels with this node, until it or the ledger has told them.
    pub fn send_channel_query(&self, services: &mut Services, peer: Address) -> bool {
        let is_needed = self.is_queried(peer);
        if is_needed {
            services.send_channel_query(peer, Some(Topic::ChannelQuery(peer)));
        }
        is_needed
    }

    /// Removes the queried peers whose answer is no longer needed.
    pub fn take_answered_peers(&mut self) -> Vec<Address> {
        let mut peers = Vec::from_iter(self.queried_peers.iter().copied());
        peers.retain(|peer| self.classify_absence(*peer, None) != Absence::NeedsChannel);
        self.queried_peers.retain(|peer| peers.binary_search(peer).is_err());
        peers
    }

    /// Whether every lock that `peer` ever offered this node shows in a channel's state. Asks `peer`
    /// if a channel may be missing (S9).
    pub fn check_up_to_date(&self, services: &mut Services, peer: Address) -> bool {
        let has_no_later_channel =
            |summary: &ChannelSummary| summary.count_generations() <= self.count_generations(peer);
        match self.get_newest(peer).filter(|channel| !channel.is_closed()) {
            Some(channel) => channel.is_resumed,
            None if self.knows_channels_with(peer) => true,
            None if self.summaries.get(&peer).is_some_and(has_no_later_channel) => true,
            None => {
                services.send_channel_query(peer, None);
                false
            }
        }
    }

    /// As [`check_up_to_date`](Self::check_up_to_date), but only for the locks that are still open.
    pub fn check_open_locks_known(&self, services: &mut Services, peer: Address) -> bool {
        let are_later_channels_resolved = (self.summaries.get(&peer))
            .is_some_and(|it| it.first_resolved_generation <= self.count_generations(peer));
        are_later_channels_resolved && self.iter_with(peer).all(|it| it.is_closed())
            || self.check_up_to_date(services, peer)
    }

    /// Answers the query of the boot `nonce` of `sender`, unless a resume tells it everything.
    pub fn send_summary(
        &self,
        services: &mut Services,
        (sender, nonce): (NodeKey, BootNonce),
        is_restored: bool,
    ) {
        let channels = self.iter_with(sender.to_address()).filter(|it| it.peer().key == sender);
        let channels = Vec::from_iter(channels);
        if channels.iter().all(|it| it.accepts_locks()) && !(channels.is_empty() && is_restored) {
            return;
        }
        let closed = channels.iter().filter(|it| it.is_closed());
        let closed = closed.map(|channel| {
            let ordinary = channel.iter_locks(channel.peer_side());
            let funding = channel.get_funding_set(channel.peer_side()).iter();
            let locks = (ordinary.map(|known| LockFingerprint::new(known.lock)))
                .chain(funding.map(|(_, entry)| LockFingerprint::from(&entry.lock.condition)));
            (channel.copy.opening.generation, locks.collect())
        });
        let unresolved = (channels.iter()).rfind(|it| !it.is_closed() || it.awaits_ledger());
        let summary = ChannelSummary {
            first_resolved_generation: unresolved
                .map_or(0, |it| it.copy.opening.generation.saturating_add(1)),
            nonce,
            is_restored,
            newest: channels.last().map(|channel| channel.get_listing().certificate.clone()),
            closed: closed.collect(),
        };
        if summary.count_entries() <= MAX_SUMMARY_ENTRY_COUNT {
            services.send_to(sender, &[], Message::ChannelSummary(Box::new(summary)), None);
        }
    }

    /// Keeps the `summary` of `sender` if it answers this boot, and returns whether it does. With an
    /// intact store every signed lock shows anyway, so a false summary can harm only an old one.
    pub fn handle_summary(
        &mut self,
        services: &Services,
        sender: NodeKey,
        summary: ChannelSummary,
        is_restored: bool,
    ) -> bool {
        let (peer, own_key) = (sender.to_address(), services.identity.key());
        // Another key may have the same address.
        let is_peer = match self.get_newest(peer) {
            Some(channel) => channel.peer().key == sender,
            None => summary.newest.is_some(),
        };
        let is_genuine = summary.newest.as_ref().is_none_or(|certificate| {
            let (opening, signatures) = (&certificate.body.opening, &certificate.body.signatures);
            opening.find_side(&sender).is_some()
                && (opening.find_side(&own_key))
                    .is_some_and(|side| own_key.verify(&opening.to_digest(), &signatures[side]))
        });
        let is_valid = is_peer
            && is_genuine
            && summary.nonce == services.boot_nonce
            && summary.count_entries() <= MAX_SUMMARY_ENTRY_COUNT
            && !(is_restored && summary.is_restored);
        if is_valid {
            self.summaries.insert(peer, summary);
        }
        is_valid
    }
}
