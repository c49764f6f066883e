//! The part in a close of a party whose channel peer syncs for it (L9).

use std::collections::BTreeMap;

use meshpay_protocol::codec::decode;
use meshpay_protocol::ledger::{Action, CloseActions, CloseResult, Signed};
use meshpay_protocol::{Identity, NodeKey};

use crate::error::ActionError;
use crate::limits::MAX_ACTION_COUNT;
use crate::records::Stage;
use crate::state::LedgerState;

impl LedgerState {
    /// Applies the actions in `signed` as their signer's, up to the first that fails.
    pub(crate) fn apply_forwarded(
        &mut self,
        requester: NodeKey,
        signed: &Signed<CloseActions>,
        identity: &Identity,
    ) -> Result<(), ActionError> {
        let id = signed.body.channel;
        let (channel, side) = self.find_own_channel(&requester, id)?;
        let is_part_of_close = |action: &Action| match action {
            Action::Submit { channel, .. }
            | Action::Settle { channel, .. }
            | Action::Release { channel, .. }
            | Action::Fence { channel, .. }
            | Action::End { channel, .. } => *channel == id,
            _ => action.to_filing_digest().is_some(),
        };
        let actions = decode::<Vec<Action>>(&signed.body.encoded_actions).ok().filter(|actions| {
            channel.get_opening().parties[side.opposite()].key == signed.signer
                && actions.len() <= MAX_ACTION_COUNT
                && actions.iter().all(is_part_of_close)
                && signed.verify()
        });
        let actions = actions.ok_or(ActionError::InvalidForward(id))?;
        actions.iter().try_for_each(|action| {
            match self.apply_action(signed.signer, action, identity) {
                // The later actions may file proofs, which must not wait for the operator.
                Err(ActionError::LockHeld(_)) => Ok(()),
                result => result,
            }
        })
    }

    /// The result of each closed channel of `requester` for which `actions` hold its peer's, without its attestation.
    pub(crate) fn list_close_results(
        &self,
        requester: &NodeKey,
        actions: &[Action],
    ) -> Vec<CloseResult> {
        let nonces = BTreeMap::from_iter(actions.iter().filter_map(|action| match action {
            Action::Forward(signed) => Some((signed.body.channel, signed.body.boot_nonce)),
            _ => None,
        }));
        let results = nonces.into_iter().filter_map(|(id, boot_nonce)| {
            let (channel, side) = self.find_own_channel(requester, id).ok()?;
            let Stage::Closed(outcome) = &channel.stage else { return None };
            let submitted_ranks = self.submitted_ranks.get(&id).copied();
            let opening = channel.get_opening();
            let peer = opening.parties[side.opposite()].key;
            let is_newest =
                self.iter_channels(requester).map(|it| it.get_opening()).all(|other| {
                    other.generation <= opening.generation || other.find_side(&peer).is_none()
                }) && self.list_complete_peers(&peer).is_none_or(|it| it.contains(requester));
            let (outcome, fences) = (outcome.clone(), self.get_fences(id));
            Some(CloseResult {
                channel: id,
                outcome,
                submitted_ranks,
                is_newest,
                boot_nonce,
                fences,
                attestation: None,
            })
        });
        results.collect()
    }
}
