//! The wallet's part of the roster, its user's consents, and the ledger actions that follow from them.
//!
//! The node signs a planned opening only if its user has accepted that channel id, or has set `accept_roster`.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::{AccountView, Action, Proposal, ProposalRefusal};
use meshpay_protocol::town::{Membership, PlannedChannel, Readiness, Role};
use meshpay_protocol::{Amount, ChannelId, Engine, NodeKey, ProposalView, ReservationPhase, Store};
use minicbor::{Decode, Encode};

use super::fill_level::ChannelFunds;
use crate::api::{ApiError, MembershipView, PlannedChannelState, PlannedChannelView};

const DAY_S: u64 = 24 * 60 * 60;
/// The reported expiry of the money in a private channel or a channel with a vendor, which has none.
/// It is a whole day, so that the report's rounding keeps it.
pub const NO_EXPIRY: Timestamp = Timestamp(u32::MAX as u64 / DAY_S * DAY_S);

#[derive(Debug, Default, Encode, Decode)]
struct TownRecord {
    #[n(0)]
    membership: Option<Membership>,
    /// The planned channels that the user has accepted.
    #[n(1)]
    accepted_ids: BTreeSet<ChannelId>,
    #[n(2)]
    is_fill_level_shared: bool,
}

#[derive(Debug)]
pub(crate) struct Enrollment {
    own_key: NodeKey,
    accepts_roster: bool,
    record: TownRecord,
    /// The planned channels for which the last view has called for an action.
    due_ids: BTreeSet<ChannelId>,
    /// The report in the last sync.
    reported: Option<Readiness>,
}

impl Enrollment {
    /// An unreadable record counts as absent: the ledger repeats the membership, and the user her consents.
    pub fn load(
        own_key: NodeKey,
        accepts_roster: bool,
        engine: &Engine,
        store: &dyn Store,
    ) -> Self {
        let record = engine.get_town_record(store).ok().flatten().unwrap_or_default();
        Self { own_key, accepts_roster, record, due_ids: BTreeSet::new(), reported: None }
    }

    pub fn get_membership(&self) -> Option<&Membership> {
        self.record.membership.as_ref()
    }

    /// Takes the membership from the verified `view`. Returns whether the node has news for the ledger.
    pub fn handle_view(&mut self, engine: &mut Engine, view: &AccountView) -> bool {
        // Any ledger may have signed the view of a wallet that has not pinned one.
        let membership = view.membership.as_deref().filter(|_| engine.get_ledger_key().is_some());
        if membership.is_some() && membership != self.get_membership() {
            self.record.membership = membership.cloned();
            let planned_ids = self.list_planned_ids();
            self.record.accepted_ids.retain(|id| planned_ids.contains(id));
            engine.put_town_record(&self.record);
        }
        let due_ids = BTreeSet::from_iter(self.list_due_channels(engine).into_keys());
        let has_new_action = !due_ids.is_subset(&self.due_ids);
        self.due_ids = due_ids;
        has_new_action || self.reported != self.build_readiness(engine)
    }

    /// Adds the consents and the readiness report to the `actions` of a sync.
    pub fn extend_actions(&mut self, engine: &Engine, actions: &mut Vec<Action>) {
        let due = self.list_due_channels(engine);
        // The engine refuses free proposals above its limit of automatic channels.
        actions.retain(|action| {
            !matches!(action, Action::Refuse { channel, refusal: ProposalRefusal::ChannelLimit }
                if due.contains_key(channel))
        });
        actions.extend(due.into_values().map(|(channel, is_incoming)| match is_incoming {
            true => engine.sign_acceptance(channel.opening.clone()),
            false => engine.sign_opening(channel.opening.clone()),
        }));
        self.reported = self.build_readiness(engine);
        actions.extend(self.reported.map(Action::ReportReadiness));
    }

    fn build_readiness(&self, engine: &Engine) -> Option<Readiness> {
        let membership = self.get_membership()?;
        let with_vendors = membership.channels.iter().filter(|it| it.peer_role == Role::Vendor);
        let parties = with_vendors.flat_map(|it| it.opening.parties);
        let unplanned = membership.directory.iter().filter(|_| membership.role == Role::Resident);
        let keys = parties.map(|party| party.key).chain(unplanned.map(|entry| entry.key));
        let vendor_channels = (keys.filter(|key| *key != self.own_key))
            .filter_map(|key| engine.get_channel_with(key.to_address()));
        let open = engine.iter_reservations().filter(|it| it.phase == ReservationPhase::Open);
        let expiries = open.filter(|it| it.paid < it.capacity).map(|it| it.expiry);
        let mut direct = engine.iter_channels().filter(|it| it.is_private).chain(vendor_channels);
        let has_direct_money = direct.any(|it| it.is_usable() && it.own_balance > Amount::ZERO);
        let expiry = expiries.chain(has_direct_money.then_some(NO_EXPIRY)).max();
        Some(Readiness {
            membership_digest: membership.to_digest(),
            reserved_until: expiry.map(|time| Timestamp(time.0 - time.0 % DAY_S)),
            can_receive: (engine.iter_channels())
                .any(|it| it.is_routable() && it.peer_balance > Amount::ZERO),
            fill_percent: self.measure_shared_funds(engine).map(|it| it.compute_deposit_percent()),
        })
    }

    /// Lists the planned channels that the node agrees to now, each with whether its peer has proposed it.
    /// Only `accept_roster` proposes here, so that a restored disk cannot repeat a withdrawn proposal.
    fn list_due_channels(&self, engine: &Engine) -> BTreeMap<ChannelId, (&PlannedChannel, bool)> {
        let Some(membership) = self.get_membership() else { return BTreeMap::new() };
        let proposals = Proposals::load(engine);
        let pending = membership.channels.iter().filter(|it| !self.is_opened(engine, it));
        let due = pending.filter_map(|channel| {
            let id = channel.opening.to_channel_id();
            let is_due = match proposals.incoming.get(&id) {
                // The peer's decline has ended the consent that the user gave with her own proposal.
                Some(None | Some(ProposalRefusal::ChannelLimit)) => {
                    self.accepts_roster || self.is_accepted(id) && !proposals.is_declined(id)
                }
                Some(Some(_)) => false,
                None => {
                    self.accepts_roster
                        && membership.role <= channel.peer_role
                        && !proposals.outgoing.contains_key(&id)
                }
            };
            is_due.then(|| (id, (channel, proposals.incoming.contains_key(&id))))
        });
        due.collect()
    }

    fn is_accepted(&self, id: ChannelId) -> bool {
        self.accepts_roster || self.record.accepted_ids.contains(&id)
    }

    fn is_opened(&self, engine: &Engine, channel: &PlannedChannel) -> bool {
        let mut peers = channel.opening.parties.iter().filter(|party| party.key != self.own_key);
        peers.any(|peer| engine.get_peer_key(peer.key.to_address()).is_some())
    }

    pub fn list_planned_ids(&self) -> BTreeSet<ChannelId> {
        let channels = self.get_membership().into_iter().flat_map(|it| &it.channels);
        channels.map(|channel| channel.opening.to_channel_id()).collect()
    }

    /// Stores the consent to all of `ids`, or to none if one is not planned.
    pub fn accept_channels(
        &mut self,
        engine: &mut Engine,
        ids: &[ChannelId],
    ) -> Result<(), ApiError> {
        self.get_membership().ok_or(ApiError::NoMembership)?;
        let planned_ids = self.list_planned_ids();
        if let Some(id) = ids.iter().find(|id| !planned_ids.contains(id)) {
            return Err(ApiError::UnplannedChannel(*id));
        }
        self.record.accepted_ids.extend(ids);
        engine.put_town_record(&self.record);
        Ok(())
    }

    /// Describes the unopened planned channel `id` as the proposal that its lower role would make.
    pub fn find_planned_proposal(&self, engine: &Engine, id: ChannelId) -> Option<ProposalView> {
        let membership = self.get_membership()?;
        let channel = (membership.channels.iter())
            .find(|it| it.opening.to_channel_id() == id && !self.is_opened(engine, it))?;
        let side = channel.opening.find_side(&self.own_key)?;
        let proposer = if membership.role <= channel.peer_role { side } else { side.opposite() };
        let proposal = Proposal { opening: channel.opening.clone(), proposer, refusal: None };
        ProposalView::describe(&proposal, self.own_key)
    }

    /// Removes the consent to channel `id`, if there is one.
    pub fn revoke_consent(&mut self, engine: &mut Engine, id: ChannelId) {
        if self.record.accepted_ids.remove(&id) {
            engine.put_town_record(&self.record);
        }
    }

    pub fn set_fill_level_sharing(
        &mut self,
        engine: &mut Engine,
        is_enabled: bool,
    ) -> Result<(), ApiError> {
        self.get_membership().ok_or(ApiError::NoMembership)?;
        self.record.is_fill_level_shared = is_enabled;
        engine.put_town_record(&self.record);
        Ok(())
    }

    /// How full the channels are for a customer without a reservation, if the node's user shares it.
    pub fn get_shared_fill_percent(&self, engine: &Engine) -> Option<u8> {
        self.measure_shared_funds(engine).map(|funds| funds.compute_sales_percent())
    }

    fn measure_shared_funds(&self, engine: &Engine) -> Option<ChannelFunds> {
        self.record.is_fill_level_shared.then(|| ChannelFunds::measure(engine))
    }

    /// What the planned channels that have not opened will take from the account.
    pub fn sum_unopened_deposits(&self, engine: &Engine) -> Amount {
        let channels = self.describe_membership(engine).into_iter().flat_map(|it| it.channels);
        let unopened = channels.filter(|channel| {
            matches!(
                channel.state,
                PlannedChannelState::Offered { .. } | PlannedChannelState::Accepted
            )
        });
        unopened.map(|channel| channel.own_deposit).sum()
    }

    pub fn describe_membership(&self, engine: &Engine) -> Option<MembershipView> {
        let (membership, proposals) = (self.get_membership()?, Proposals::load(engine));
        let describe_channel = |channel: &PlannedChannel| {
            let (id, side) =
                (channel.opening.to_channel_id(), channel.opening.find_side(&self.own_key)?);
            let is_proposer = membership.role <= channel.peer_role;
            let has_agreed = match is_proposer {
                // The ledger hides a declined proposal from its recipient, so only a new one can open.
                true => proposals.outgoing.contains_key(&id) && !proposals.is_declined(id),
                false => self.is_accepted(id),
            };
            let peer = channel.opening.parties[side.opposite()];
            let state = match engine.get_channel_with(peer.key.to_address()) {
                Some(newest) if !newest.is_usable() => PlannedChannelState::Closed,
                Some(newest) if newest.id != id => PlannedChannelState::Replaced,
                Some(_) => PlannedChannelState::Opened,
                None if has_agreed => PlannedChannelState::Accepted,
                None => PlannedChannelState::Offered { is_proposer },
            };
            Some(PlannedChannelView {
                id,
                own_deposit: channel.opening.parties[side].deposit,
                peer,
                is_private: channel.opening.is_private,
                peer_name: channel.peer_name.clone(),
                peer_role: channel.peer_role,
                state,
            })
        };
        Some(MembershipView {
            name: membership.name.clone(),
            role: membership.role,
            account_balance: engine.get_account().1,
            channels: membership.channels.iter().filter_map(describe_channel).collect(),
            is_fill_level_shared: self.record.is_fill_level_shared,
        })
    }
}

/// The proposals of the last view, by their channel ids.
#[derive(Default)]
struct Proposals {
    incoming: BTreeMap<ChannelId, Option<ProposalRefusal>>,
    outgoing: BTreeMap<ChannelId, Option<ProposalRefusal>>,
}

impl Proposals {
    /// Whether the peer has declined this node's proposal `id`.
    fn is_declined(&self, id: ChannelId) -> bool {
        self.outgoing.get(&id) == Some(&Some(ProposalRefusal::Declined))
    }

    fn load(engine: &Engine) -> Self {
        let mut proposals = Self::default();
        for ProposalView { id, is_outgoing, refusal, .. } in engine.iter_proposals() {
            if is_outgoing {
                proposals.outgoing.insert(id, refusal);
            } else {
                proposals.incoming.insert(id, refusal);
            }
        }
        proposals
    }
}
