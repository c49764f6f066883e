//! Passes the secrets of a saved split payment through the ledger to a payee that has lost them (M5).

use std::collections::BTreeSet;

use meshpay_base::Timestamp;

use crate::channel::Channel;
use crate::engine::channel_set::{ChannelSet, MAX_QUERY_COUNT};
use crate::engine::roles::Roles;
use crate::engine::{Effect, Scope};
use crate::ledger::{AccountView, Action, EncryptedSecrets};
use crate::limits::OFF_LEDGER_MARGIN;
use crate::lock::{ChannelId, Lock};
use crate::route::RoutedLock;
use crate::store::StoreError;
use crate::terms::Condition;

/// The most [`Action::FileSecrets`] in one visit.
const MAX_FILING_COUNT: usize = 256;

/// What this boot files as a payer, and has received as a payee.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::engine) struct SecretFilings {
    outgoing: Vec<EncryptedSecrets>,
    /// The payee has used or stored the secrets of these conditions (P12).
    received: BTreeSet<Condition>,
}

/// The open outgoing locks whose deadline has passed at `time`.
fn iter_overdue_locks(
    channels: &ChannelSet,
    time: Timestamp,
) -> impl Iterator<Item = (&Channel, &Lock)> {
    let locks =
        channels.iter().flat_map(|it| it.iter_unresolved_locks().map(move |lock| (it, &**lock)));
    locks.filter(move |(_, lock)| lock.deadline < time)
}

impl SecretFilings {
    /// The payer's filings, and the queries for the payee's recovered parts and a relay's oldest overdue locks.
    pub fn list_actions(
        &self,
        roles: &Roles,
        channels: &ChannelSet,
        time: Timestamp,
    ) -> Vec<Action> {
        let forwarded = iter_overdue_locks(channels, time)
            .filter(|(channel, lock)| !channel.is_frozen() && !lock.is_own(&channel.identity));
        let forwarded = BTreeSet::from_iter(forwarded.map(|(_, it)| (it.deadline, it.condition)));
        let conditions = roles
            .payee
            .iter_recovered_parts()
            .map(|it| it.0)
            .chain(forwarded.into_iter().map(|it| it.1));
        let queries =
            conditions.take(MAX_QUERY_COUNT).map(|condition| Action::QuerySecrets { condition });
        self.outgoing
            .iter()
            .cloned()
            .map(Box::new)
            .map(Action::FileSecrets)
            .chain(queries)
            .collect()
    }

    /// Lists the payer's filings anew. Returns the channels that must close, since only that shows their lock
    /// to a payee that does not resume. Two margins leave room for a visit of this node and one of its peer.
    pub(super) fn update_outgoing(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &Roles,
        view: &AccountView,
    ) -> Result<BTreeSet<ChannelId>, StoreError> {
        let filed = BTreeSet::from_iter(view.filed_secrets.iter().map(|it| it.condition));
        let (mut outgoing, mut due_ids) = (Vec::new(), BTreeSet::new());
        for (channel, lock) in iter_overdue_locks(scope.channels, view.time) {
            let mut may_be_last_hop = filed.contains(&lock.condition);
            if outgoing.len() < MAX_FILING_COUNT
                && lock.is_own(&channel.identity)
                && let Some((payee, set)) = roles.payer.load_set_of_unproven_part(scope, lock)?
            {
                outgoing.extend(EncryptedSecrets::encrypt(
                    &channel.identity,
                    &payee,
                    lock.condition,
                    &set,
                ));
                may_be_last_hop = channel.peer().key == payee;
            }
            if may_be_last_hop && lock.get_claim_expiry() <= view.time + 2 * OFF_LEDGER_MARGIN {
                due_ids.insert(channel.id);
            }
        }
        if outgoing.iter().any(|it| !self.outgoing.contains(it)) {
            scope.services.outbox.push(Effect::LedgerVisitNeeded);
        }
        self.outgoing = outgoing;
        Ok(due_ids)
    }

    /// Gives the payee the new secrets in `view`, as if their payer had sent them.
    pub(super) fn deliver_secrets(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        view: &AccountView,
    ) -> Result<(), StoreError> {
        let previous = std::mem::take(&mut self.received);
        for secrets in &view.filed_secrets {
            let part = roles.payee.iter_recovered_parts().find(|it| it.0 == secrets.condition);
            let Some((condition, key)) = part else { continue };
            self.received.insert(condition);
            if !previous.contains(&condition)
                && let Some(set) = secrets.decrypt(&scope.services.identity, &key.0)
            {
                roles.payee.handle_secrets(scope, key, set)?;
            }
        }
        Ok(())
    }
}
