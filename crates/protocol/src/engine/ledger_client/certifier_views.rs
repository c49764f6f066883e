//! Lets a node without a pinned key finish its closes through a gateway (S9f).
//!
//! Such a node has its channels on its peers' word, so their certifier may be a peer, or a ledger that the node has
//! left. Its view therefore decides nothing that outlasts those channels: no key, time, account, refill or filing.

use std::collections::BTreeSet;

use super::statements::is_ahead;
use super::{LedgerClient, ViewError, complete_listings, update_listing};
use crate::engine::roles::Roles;
use crate::engine::{Effect, Scope};
use crate::ledger::{AccountView, LedgerStatus, ListedChannel};

impl LedgerClient {
    /// Takes over the dispute, outcome and fences of each known channel in `view`, which their certifier has signed.
    pub(super) fn handle_certifier_view(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        view: &AccountView,
    ) -> Result<(), ViewError> {
        if view.is_recovering {
            return Err(ViewError::Recovering);
        }
        let mut changed = Vec::new();
        for ListedChannel { certificate, status, .. } in complete_listings(scope.channels, view)? {
            let id = certificate.body.opening.to_channel_id();
            let channel = (scope.channels.get(id)).filter(|channel| {
                status.get_outcome().is_none_or(|it| self.is_outcome_backed(channel, it))
            });
            let Some(channel) = channel.filter(|it| !is_ahead(it.get_status(), Some(&status)))
            else {
                continue;
            };
            let known = channel.share_listing();
            match (status, view.attestations.get(&id)) {
                (LedgerStatus::Closed(outcome), Some(attestation)) => {
                    self.adopt_outcome(scope, id, outcome, attestation)?;
                    scope.verify_store_by_close(id, attestation.body.submitted_ranks);
                }
                // The view omits the attestation of an outcome that the node has.
                (LedgerStatus::Closed(_), None) => {}
                (status, _) => {
                    _ = update_listing(scope, ListedChannel { status, ..(*known).clone() })?
                }
            }
            let fences = view.fences.get(&id).copied().unwrap_or_default();
            let is_fenced = scope.channels.set_ledger_fence(scope.services, id, fences);
            let channel = scope.channels.touch(id);
            let is_first_view = !std::mem::replace(&mut channel.has_certifier_view, true);
            if is_first_view || is_fenced || *channel.get_listing() != *known {
                changed.push(id);
            }
        }
        scope.channels.advance_closes(scope.services, view.time, &BTreeSet::new(), true);
        self.store_channel_list(scope);
        if !changed.is_empty() {
            roles.reconcile_channels(scope, &changed)?;
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
        Ok(())
    }
}
