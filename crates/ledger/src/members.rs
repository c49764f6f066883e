//! The roster at the ledger: each member's name and planned channels, and its last report. It moves no money.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::{Action, ProposalRefusal, Signed, SyncRequest};
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_protocol::state::{Opening, Party, Side};
use meshpay_protocol::town::{DirectoryEntry, Membership, PlannedChannel, Readiness, Role};

use crate::error::RequestError;
use crate::limits::{MAX_DIRECTORY_SIZE, MAX_NAME_BYTES, MEMBER_PAGE_SIZE};
use crate::records::{Channel, RecordKey, Stage};
use crate::state::LedgerState;
use crate::wire::members::{
    Member, MemberSummary, PendingChannel, ReadinessReport, ReplacedChannel,
};

/// An unchanged report is stored this rarely, so that most syncs write nothing.
const REPORT_INTERVAL: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Members {
    pub by_key: BTreeMap<NodeKey, Member>,
    pub reports: BTreeMap<NodeKey, ReadinessReport>,
    /// Index: the kiosks and vendors.
    directory: BTreeSet<NodeKey>,
}

impl Members {
    pub fn insert_member(&mut self, member: Member) {
        match member.role {
            Role::Resident => self.directory.remove(&member.key),
            Role::Vendor | Role::Kiosk => self.directory.insert(member.key),
        };
        self.by_key.insert(member.key, member);
    }
}

impl LedgerState {
    /// Builds the membership of `key`, unless `actions` show that the wallet holds it.
    pub(crate) fn build_changed_membership(
        &self,
        key: NodeKey,
        actions: &[Action],
    ) -> Option<Membership> {
        let membership = self.build_membership(self.members.by_key.get(&key)?);
        let known_digest = find_readiness(actions).map(|readiness| readiness.membership_digest);
        (known_digest != Some(membership.to_digest())).then_some(membership)
    }

    fn build_membership(&self, member: &Member) -> Membership {
        let describe_channel = |opening: &Opening| {
            let peer = self.members.by_key.get(&find_peer(opening, member.key)?)?;
            let is_anonymous = (member.role, peer.role) == (Role::Kiosk, Role::Resident);
            let peer_name = (!is_anonymous).then(|| peer.name.clone());
            Some(PlannedChannel { opening: opening.clone(), peer_name, peer_role: peer.role })
        };
        let listed_keys = match member.role {
            Role::Resident => &self.list_unplanned_vendors(member),
            Role::Vendor | Role::Kiosk => &self.members.directory,
        };
        let listed = listed_keys.iter().map(|key| &self.members.by_key[key]);
        let is_abandoned = |it: &Member| {
            let has_report = self.members.reports.contains_key(&it.key);
            it.is_abandoned(self.accounts.contains_key(&it.key), has_report)
        };
        let directory = (listed.filter(|it| !is_abandoned(it)))
            .map(|it| DirectoryEntry { key: it.key, name: it.name.clone(), role: it.role })
            .collect();
        Membership {
            name: member.name.clone(),
            role: member.role,
            channels: member.openings.iter().filter_map(describe_channel).collect(),
            directory,
        }
    }

    /// The vendors with which `member` has a channel and no planned one. A closed channel counts, so that a
    /// close does not change the membership.
    fn list_unplanned_vendors(&self, member: &Member) -> BTreeSet<NodeKey> {
        let openings = self.iter_channels(&member.key).map(|channel| channel.get_opening());
        let peers = openings.filter_map(|opening| find_peer(opening, member.key));
        peers
            .filter(|peer| self.members.by_key.get(peer).is_some_and(|it| it.role == Role::Vendor))
            .filter(|peer| member.openings.iter().all(|it| it.find_side(peer).is_none()))
            .collect()
    }
}

fn find_peer(opening: &Opening, key: NodeKey) -> Option<NodeKey> {
    opening.find_side(&key).map(|side| opening.parties[side.opposite()].key)
}

/// The ends of `channel`, each with its refills in its deposit.
fn list_parties(channel: &Channel) -> [Party; 2] {
    let (parties, deposits) = (channel.get_opening().parties, channel.get_deposits());
    Side::BOTH.map(|side| Party { deposit: deposits[side], ..parties[side] })
}

fn find_readiness(actions: &[Action]) -> Option<Readiness> {
    actions.iter().find_map(|action| match action {
        Action::ReportReadiness(readiness) => Some(*readiness),
        _ => None,
    })
}

impl LedgerState {
    /// Stores each of `members` whose version is new, up to the first invalid one.
    pub(crate) fn set_members(&mut self, members: &[Member]) -> Result<(), RequestError> {
        for member in members {
            let key = member.key;
            if self.members.by_key.get(&key).is_some_and(|old| old.version >= member.version) {
                continue;
            }
            self.check_member(member)?;
            // A member whose peers make all deposits needs an account to propose, and a credential.
            if !member.openings.is_empty() {
                self.edit_account(key);
                self.enroll_key(key);
            }
            self.members.insert_member(member.clone());
            self.mark_changed(RecordKey::Member(key));
        }
        Ok(())
    }

    fn check_member(&self, member: &Member) -> Result<(), RequestError> {
        let Member { key, name, role, openings, .. } = member;
        if !key.is_valid() || self.is_address_taken(key) {
            return Err(RequestError::InvalidAccount);
        }
        let directory = &self.members.directory;
        let cause = if name.len() > MAX_NAME_BYTES {
            format!("its name exceeds {MAX_NAME_BYTES} bytes")
        } else if openings.len() > MAX_CHANNEL_COUNT {
            format!("it has more than {MAX_CHANNEL_COUNT} planned channels")
        } else if openings.iter().any(|it| !it.is_valid() || it.find_side(key).is_none()) {
            "one of its openings is invalid, or is that of other wallets".to_owned()
        } else if *role != Role::Resident
            && directory.len() >= MAX_DIRECTORY_SIZE
            && !directory.contains(key)
        {
            format!("the town already has {MAX_DIRECTORY_SIZE} kiosks and vendors")
        } else {
            return Ok(());
        };
        Err(RequestError::InvalidMember { account: key.to_address(), cause })
    }

    /// Stores the report in a member's `request` with the present time, unless it repeats a recent one.
    /// Storing a report raises the revision, so a replayed request has none above the stored one.
    pub(crate) fn record_readiness(&mut self, request: &Signed<SyncRequest>) {
        let (key, time) = (request.signer, self.time);
        let Some(readiness) = find_readiness(&request.body.actions) else { return };
        // The number of a lost revision can exceed those of all later ones, so it counts as the recovery's start.
        let revision_number = match request.body.revision.as_ref().map(|it| &it.body) {
            Some(revision) if self.has_revision(revision) => revision.number,
            Some(_) => self.get_recovery().map_or(0, |it| it.last_revision_number + 1),
            None => 0,
        };
        // Release 0.5 stored the numbers of lost revisions, which can exceed the current one.
        let stored = self.members.reports.get(&key);
        let stored = stored.filter(|it| it.revision_number <= self.get_revision_number());
        let is_new = stored.is_none_or(|old| {
            old.revision_number < revision_number
                && (old.readiness != readiness || old.time + REPORT_INTERVAL <= time)
        });
        if is_new && self.members.by_key.contains_key(&key) {
            self.members.reports.insert(key, ReadinessReport { time, readiness, revision_number });
            self.mark_changed(RecordKey::Readiness(key));
        }
    }

    /// Up to [`MEMBER_PAGE_SIZE`] members with a key above `after`, by ascending key.
    pub(crate) fn list_members(&self, after: Option<NodeKey>) -> Vec<MemberSummary> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let members = self.members.by_key.range(range).take(MEMBER_PAGE_SIZE);
        members.map(|(_, member)| self.summarize_member(member)).collect()
    }

    fn summarize_member(&self, member: &Member) -> MemberSummary {
        let key = member.key;
        let peers = self.iter_channels(&key).filter_map(|it| find_peer(it.get_opening(), key));
        let peers = BTreeSet::from_iter(peers);
        let pending_channels = member.openings.iter().filter_map(|opening| {
            let peer = find_peer(opening, key).filter(|peer| !peers.contains(peer))?;
            let is_proposed_by = |proposer, recipient| {
                self.find_proposal(proposer, recipient).is_some_and(|it| {
                    it.opening == *opening && it.refusal != Some(ProposalRefusal::Declined)
                })
            };
            let is_proposer = member.role <= self.members.by_key.get(&peer)?.role;
            let is_awaiting_member =
                is_proposed_by(&peer, &key) || is_proposer && !is_proposed_by(&key, &peer);
            let own_deposit = opening.parties[opening.find_side(&key)?].deposit;
            Some(PendingChannel { peer, is_awaiting_member, own_deposit })
        });
        let open = self.iter_channels(&key).filter(|channel| channel.stage == Stage::Open);
        let open = BTreeMap::from_iter(
            open.filter_map(|channel| Some((find_peer(channel.get_opening(), key)?, channel))),
        );
        let replaced_channels = member.openings.iter().filter_map(|planned| {
            let (peer, side) = (find_peer(planned, key)?, planned.find_side(&key)?);
            let channel = open.get(&peer)?;
            let opening = channel.get_opening();
            (opening != planned && opening.generation == planned.generation).then(|| {
                let planned_deposit = planned.parties[side].deposit;
                ReplacedChannel { peer, planned_deposit, own_deposit: channel.get_deposits()[side] }
            })
        });
        let public = self
            .iter_channels(&key)
            .filter(|channel| channel.stage == Stage::Open && !channel.get_opening().is_private);
        let has_direct_channel = open.iter().any(|(peer, channel)| {
            channel.get_opening().is_private
                || self.members.by_key.get(peer).is_some_and(|it| it.role == Role::Vendor)
        });
        let last_report = self.members.reports.get(&key).copied();
        MemberSummary {
            member: member.clone(),
            open_channels: public.map(list_parties).collect(),
            has_direct_channel,
            pending_channels: pending_channels.collect(),
            replaced_channels: replaced_channels.collect(),
            account_balance: self.get_balance(&key),
            last_report,
            has_current_membership: last_report.is_some_and(|report| {
                report.readiness.membership_digest == self.build_membership(member).to_digest()
            }),
        }
    }
}
