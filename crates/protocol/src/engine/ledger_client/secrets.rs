//! Passes the secrets of a saved split payment through the ledger to a payee that has lost them (M5).
//! No request names a lock to whoever records it, and a query for filings names none to the ledger.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Timestamp;

use crate::channel::Channel;
use crate::engine::channel_set::{ChannelSet, MAX_QUERY_COUNT};
use crate::engine::roles::Roles;
use crate::engine::{Effect, Scope};
use crate::keys::{Identity, NodeKey};
use crate::ledger::{AccountView, Action, EncryptedRequest, EncryptedSecrets, SecretQuery};
use crate::limits::OFF_LEDGER_MARGIN;
use crate::lock::{ChannelId, Lock};
use crate::route::RoutedLock;
use crate::store::StoreError;

/// The most [`Action::FileSecrets`] in one visit.
const MAX_FILING_COUNT: usize = 256;
/// What the prefixes of a query grow by when they match too many filings.
const PREFIX_STEP_BIT_COUNT: u16 = 4;

/// What this boot files as a payer, asks for as a relay or payee, and has received as a payee.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::engine) struct SecretFilings {
    outgoing: Vec<EncryptedSecrets>,
    query: SecretQuery,
    /// The filing keys behind the prefixes of `query`.
    queried_keys: BTreeSet<NodeKey>,
    /// The payee has used or stored the secrets of these filing keys (P12).
    received: BTreeSet<NodeKey>,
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

/// Whether filed secrets close the channel of `lock` at `time`. Two margins leave room for a visit of this
/// node and one of its peer.
fn is_close_due(lock: &Lock, time: Timestamp) -> bool {
    lock.get_claim_expiry() <= time + 2 * OFF_LEDGER_MARGIN
}

/// The channels that must close after `view`, since only that shows their lock to a payee that does not resume.
pub(super) fn find_due_channels(channels: &ChannelSet, view: &AccountView) -> BTreeSet<ChannelId> {
    let due = iter_overdue_locks(channels, view.time).filter(|(_, lock)| {
        view.secrets.unproven_conditions.contains(&lock.condition) && is_close_due(lock, view.time)
    });
    due.map(|(channel, _)| channel.id).collect()
}

impl SecretFilings {
    /// The filings and the query, encrypted for `ledger`.
    pub fn list_actions(&self, identity: &Identity, ledger: &NodeKey) -> Vec<Action> {
        let filings =
            self.outgoing.iter().filter_map(|it| EncryptedRequest::encrypt(identity, ledger, it));
        let query = Some(&self.query)
            .filter(|query| !query.prefixes.is_empty() || !query.conditions.is_empty())
            .and_then(|query| EncryptedRequest::encrypt(identity, ledger, query));
        filings.map(Action::FileSecrets).chain(query.map(Action::QuerySecrets)).collect()
    }

    /// Uses the filings in `view`, and lists the next visit's filings and query anew.
    pub(super) fn handle_view(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        view: &AccountView,
    ) -> Result<(), StoreError> {
        let filings = BTreeMap::from_iter(view.secrets.filings.iter().map(|it| (it.key, it)));
        let mut keys = self.deliver_secrets(scope, roles, view.time, &filings)?;
        let (mut outgoing, mut conditions, mut forwarded) =
            (Vec::new(), BTreeSet::new(), Vec::new());
        for (channel, lock) in iter_overdue_locks(scope.channels, view.time) {
            let is_due = is_close_due(lock, view.time);
            if !lock.is_own(&channel.identity) {
                forwarded.extend((is_due && !channel.is_frozen()).then_some(lock));
            } else if outgoing.len() < MAX_FILING_COUNT
                && let Some((payee, set)) = roles.payer.load_set_of_unproven_part(scope, lock)?
            {
                outgoing.extend(EncryptedSecrets::encrypt(&channel.identity, &payee, lock, &set));
                if is_due && channel.peer().key == payee && !channel.is_closed() {
                    conditions.insert(lock.condition);
                }
            }
        }
        forwarded.sort_by_key(|lock| lock.deadline);
        for lock in forwarded.into_iter().take(MAX_QUERY_COUNT - keys.len()) {
            let Some(key) = EncryptedSecrets::derive_key(lock) else { continue };
            keys.insert(key);
            conditions.extend(filings.contains_key(&key).then_some(lock.condition));
        }
        let prefix_bit_count = (self.query.prefix_bit_count
            + u16::from(view.secrets.is_overflow) * PREFIX_STEP_BIT_COUNT)
            .min(SecretQuery::MAX_PREFIX_BIT_COUNT);
        if outgoing.iter().any(|it| !self.outgoing.contains(it))
            || !keys.is_subset(&self.queried_keys)
            || !conditions.is_subset(&self.query.conditions)
            || prefix_bit_count > self.query.prefix_bit_count
        {
            scope.services.outbox.push(Effect::LedgerVisitNeeded);
        }
        self.query = SecretQuery { prefix_bit_count, prefixes: BTreeSet::new(), conditions };
        self.query.prefixes = keys.iter().map(|key| self.query.truncate_key(*key)).collect();
        (self.outgoing, self.queried_keys) = (outgoing, keys);
        Ok(())
    }

    /// Gives the payee the new secrets in `filings`, as if their payer had sent them. Returns the filing keys
    /// of the recovered parts that are overdue at `time`.
    fn deliver_secrets(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        time: Timestamp,
        filings: &BTreeMap<NodeKey, &EncryptedSecrets>,
    ) -> Result<BTreeSet<NodeKey>, StoreError> {
        let overdue = roles.payee.iter_recovered_parts().filter(|(lock, _)| lock.deadline < time);
        let parts = (overdue.take(MAX_QUERY_COUNT))
            .filter_map(|(lock, payment)| Some((EncryptedSecrets::derive_key(lock)?, payment)));
        let parts = BTreeMap::from_iter(parts);
        let previous = std::mem::take(&mut self.received);
        for (key, payment) in &parts {
            let Some(secrets) = filings.get(key) else { continue };
            self.received.insert(*key);
            if !previous.contains(key)
                && let Some(set) = secrets.decrypt(&scope.services.identity, &payment.0)
            {
                roles.payee.handle_secrets(scope, *payment, set)?;
            }
        }
        Ok(parts.into_keys().collect())
    }
}
