//! Passes the secrets of a split payment through the ledger to a payee that has lost them (M5).
//! No request names a lock to whoever records it, and a query for filings names none to the ledger.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Timestamp;

use crate::channel::Channel;
use crate::engine::channel_set::ChannelSet;
use crate::engine::roles::Roles;
use crate::engine::virtual_channel::MAX_QUERY_COUNT;
use crate::engine::{Effect, Scope, Services};
use crate::keys::NodeKey;
use crate::ledger::{AccountView, Action, EncryptedRequest, EncryptedSecrets, SecretQuery};
use crate::limits::OFF_LEDGER_MARGIN;
use crate::lock::{ChannelId, Lock};
use crate::message::CompactReceipt;
use crate::route::RoutedLock;
use crate::store::StoreError;
use crate::terms::{Condition, Receipt};

/// The most [`Action::FileSecrets`] of saved payments in one sync.
const MAX_FILING_COUNT: usize = 256;
/// The most of committed payments, which are larger.
const MAX_COMMITTED_FILING_COUNT: usize = 64;
/// What the prefixes of a query grow by when they match too many filings.
const PREFIX_STEP_BIT_COUNT: u16 = 4;

/// What this boot files as a payer, asks for as a relay or payee, and has received as a payee.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::engine) struct SecretFilings {
    outgoing: Vec<EncryptedSecrets>,
    query: SecretQuery,
    /// The filing keys behind the prefixes of `query`.
    queried_keys: BTreeSet<NodeKey>,
    /// The outgoing locks with filed secrets that are old enough for a close, each with the other parts of
    /// which one must have a filed proof. Secrets with a receipt need none.
    due_locks: BTreeMap<Condition, Vec<Condition>>,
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

/// Whether filed secrets close the channel of `lock` at `time`. Two margins leave room for a sync of this
/// node and one of its peer.
fn is_close_due(lock: &Lock, time: Timestamp) -> bool {
    lock.get_claim_expiry() <= time + 2 * OFF_LEDGER_MARGIN
}

impl SecretFilings {
    /// The filings and the query, encrypted for `ledger`. The query covers every lock that is overdue at the
    /// stored time, so that the first view after a boot or a long absence can decide a close.
    pub fn list_actions(
        &self,
        services: &Services,
        channels: &ChannelSet,
        roles: &Roles,
        ledger: &NodeKey,
    ) -> Vec<Action> {
        let (identity, time) = (&services.identity, services.clock.get_signed_time());
        let recovered = roles.payee.iter_recovered_parts().map(|(lock, _)| lock);
        let offered = iter_overdue_locks(channels, time)
            .filter(|(channel, _)| !channel.is_frozen())
            .map(|(_, lock)| lock);
        let locks = recovered.filter(|lock| lock.deadline < time).chain(offered);
        let mut query = self.query.clone();
        // All keys have the same prefix of 0 bits.
        let key_count = if query.prefix_bit_count == 0 { 1 } else { MAX_QUERY_COUNT };
        let keys = locks.filter_map(EncryptedSecrets::derive_key).take(key_count);
        query.prefixes.extend(keys.map(|key| self.query.truncate_key(key)));
        let filings =
            self.outgoing.iter().filter_map(|it| EncryptedRequest::encrypt(identity, ledger, it));
        let query = Some(&query)
            .filter(|query| !query.prefixes.is_empty() || !query.conditions.is_empty())
            .and_then(|query| EncryptedRequest::encrypt(identity, ledger, query));
        filings.map(Action::FileSecrets).chain(query.map(Action::QuerySecrets)).collect()
    }

    /// The channels that must close after `view`, since only that shows their lock to a payee that does not resume.
    /// Call [`Self::update_due_locks`] first.
    pub(super) fn find_due_channels(
        &self,
        channels: &ChannelSet,
        view: &AccountView,
    ) -> BTreeSet<ChannelId> {
        let is_proven = |condition| view.secrets.shows_proof(condition);
        let due = iter_overdue_locks(channels, view.time).filter(|(_, lock)| {
            let others = self.due_locks.get(&lock.condition);
            others.is_some_and(|others| others.is_empty() || others.iter().any(is_proven))
                && view.secrets.proof_tags.is_some()
                && !is_proven(&lock.condition)
                && is_close_due(lock, view.time)
        });
        due.map(|(channel, _)| channel.id).collect()
    }

    /// Lists `due_locks` anew. Returns the own filings, and the filing keys of the due forwarded locks.
    pub(super) fn update_due_locks(
        &mut self,
        scope: &Scope<'_>,
        roles: &Roles,
        view: &AccountView,
    ) -> Result<(Vec<EncryptedSecrets>, BTreeSet<NodeKey>), StoreError> {
        let filings = BTreeMap::from_iter(view.secrets.filings.iter().map(|it| (it.key, it)));
        self.due_locks.clear();
        let (mut outgoing, mut keys) = (Vec::new(), BTreeSet::new());
        for (channel, lock, payee, filing) in list_own_filings(scope, roles, view.time)? {
            if is_close_due(lock, view.time) && channel.peer().key == payee && !channel.is_closed()
            {
                self.insert_due_lock(lock, &filing);
            }
            outgoing.push(filing);
        }
        let forwarded = iter_overdue_locks(scope.channels, view.time).filter(|(channel, lock)| {
            is_close_due(lock, view.time) && !channel.is_frozen() && !lock.is_own(&channel.identity)
        });
        for (_, lock) in forwarded {
            let Some(key) = EncryptedSecrets::derive_key(lock) else { continue };
            keys.insert(key);
            filings.get(&key).inspect(|filing| self.insert_due_lock(lock, filing));
        }
        Ok((outgoing, keys))
    }

    /// Uses the filings in `view`, and lists the next sync's filings and query anew.
    pub(super) fn handle_view(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        view: &AccountView,
    ) -> Result<(), StoreError> {
        let filings = BTreeMap::from_iter(view.secrets.filings.iter().map(|it| (it.key, it)));
        let (mut keys, mut conditions) = self.deliver_secrets(scope, roles, view, &filings)?;
        let (outgoing, forwarded_keys) = self.update_due_locks(scope, roles, view)?;
        keys.extend(forwarded_keys);
        for (condition, others) in &self.due_locks {
            // The view may lack a tag. A named condition stays in the query, which then keeps showing its proof.
            if self.query.conditions.contains(condition) || !view.secrets.shows_proof(condition) {
                conditions.extend(others.iter().chain([condition]));
            }
        }
        // A longer prefix tells the ledger more of a key, so it waits for a lock that needs the answer.
        let is_overflow = view.secrets.is_overflow && !keys.is_empty();
        let prefix_bit_count = (self.query.prefix_bit_count
            + u16::from(is_overflow) * PREFIX_STEP_BIT_COUNT)
            .min(SecretQuery::MAX_PREFIX_BIT_COUNT);
        if outgoing.iter().any(|it| !self.outgoing.contains(it))
            || !keys.is_subset(&self.queried_keys)
            || !conditions.is_subset(&self.query.conditions)
            || prefix_bit_count > self.query.prefix_bit_count
            // A filing has gained its receipt, which this view's close has not seen.
            || !self.find_due_channels(scope.channels, view).iter().all(|id| scope.channels[*id].is_closing())
        {
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
        self.query = SecretQuery { prefix_bit_count, prefixes: BTreeSet::new(), conditions };
        self.query.prefixes = keys.iter().map(|key| self.query.truncate_key(*key)).collect();
        (self.outgoing, self.queried_keys) = (outgoing, keys);
        Ok(())
    }

    fn insert_due_lock(&mut self, lock: &Lock, filing: &EncryptedSecrets) {
        let others = filing.decrypt_other_conditions(lock);
        if filing.has_receipt() || !others.is_empty() {
            self.due_locks.insert(lock.condition, others);
        }
    }

    /// Gives the payee the new secrets in `filings` that have a receipt, as if their payer had sent them. Returns
    /// the filing keys of the overdue recovered parts, and the conditions whose proofs would be such a receipt.
    fn deliver_secrets(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        view: &AccountView,
        filings: &BTreeMap<NodeKey, &EncryptedSecrets>,
    ) -> Result<(BTreeSet<NodeKey>, BTreeSet<Condition>), StoreError> {
        let overdue =
            roles.payee.iter_recovered_parts().filter(|(lock, _)| lock.deadline < view.time);
        let parts = overdue.filter_map(|(lock, payment)| {
            Some((EncryptedSecrets::derive_key(lock)?, (payment, is_close_due(lock, view.time))))
        });
        let parts = BTreeMap::from_iter(parts);
        let (previous, mut conditions) = (std::mem::take(&mut self.received), BTreeSet::new());
        for (key, &(payment, is_due)) in &parts {
            let Some(filing) = filings.get(key) else { continue };
            if previous.contains(key) {
                self.received.insert(*key);
                continue;
            }
            let Some((mut set, other_parts)) = filing.decrypt(&scope.services.identity, &payment.0)
            else {
                continue;
            };
            // A query names these locks to the ledger, so it waits as long as a filed proof does (L3).
            for terms in other_parts.into_iter().filter(|_| is_due) {
                let Some(condition) = terms.to_condition() else { continue };
                conditions.insert(condition);
                if let Some(Some(proof)) = view.secrets.proofs.get(&condition) {
                    set.receipt =
                        Some(CompactReceipt::new(&Receipt { terms, signature: proof.receipt }));
                }
            }
            if set.receipt.is_some() {
                self.received.insert(*key);
                roles.payee.handle_secrets(scope, payment, set)?;
            }
        }
        Ok((parts.into_keys().collect(), conditions))
    }
}

/// The filings of the own overdue parts at `time`, with their channels, locks and payees.
fn list_own_filings<'a>(
    scope: &'a Scope<'_>,
    roles: &Roles,
    time: Timestamp,
) -> Result<Vec<(&'a Channel, &'a Lock, NodeKey, EncryptedSecrets)>, StoreError> {
    let (identity, mut filings, mut committed) = (&scope.services.identity, Vec::new(), Vec::new());
    let own = iter_overdue_locks(scope.channels, time).filter(|(_, lock)| lock.is_own(identity));
    for (channel, lock) in own {
        if filings.len() == MAX_FILING_COUNT {
            break;
        } else if let Some((payee, set)) = roles.payer.load_set_of_unproven_part(scope, lock)? {
            let filing = EncryptedSecrets::encrypt(identity, &payee, lock, &set, &[]);
            filings.extend(filing.map(|filing| (channel, lock, payee, filing)));
        } else if let Some((terms, set)) =
            roles.payer.find_set_of_committed_part(scope.services, lock)
        {
            committed.push((channel, lock, terms, set));
        }
    }
    let committed_filings = committed.iter().filter_map(|(channel, lock, terms, set)| {
        let others = committed.iter().map(|(_, _, terms, _)| terms);
        let others = others.filter(|it| it.payment_id == terms.payment_id && it.hash != terms.hash);
        let others = Some(Vec::from_iter(others.cloned())).filter(|it| !it.is_empty())?;
        let filing = EncryptedSecrets::encrypt(identity, &terms.payee, lock, set, &others)?;
        Some((*channel, *lock, terms.payee, filing))
    });
    filings.extend(committed_filings.take(MAX_COMMITTED_FILING_COUNT));
    Ok(filings)
}
