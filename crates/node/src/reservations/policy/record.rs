//! What the policy stores.

use std::collections::{BTreeMap, VecDeque};

use meshpay_base::{Address, Timestamp};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, Engine, ReservationId, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::PurchaseHistory;
use super::restoration::Restoration;

const MAX_CONTACT_COUNT: usize = 48;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PolicyRecord {
    /// Store format 2 has only this field.
    pub history: PurchaseHistory,
    /// The user's switch, which overrides the configuration.
    pub is_enabled: Option<bool>,
    /// The payees at which either user has closed a reservation, and until when that counts.
    blocked_payees: BTreeMap<Address, Timestamp>,
    /// The addresses of the latest payees, with their routing hints, the latest first.
    contacts: VecDeque<Contact>,
    /// Stored after the other fields, since release 0.3 lacks it.
    #[serde(skip)]
    pub release: ReleaseRecord,
}

/// What the wallet needs to take reserved money back for a payment, and to undo that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReleaseRecord {
    pub restorations: Vec<Restoration>,
    /// The fee of each relay of the automatic reservations that have several relays.
    pub relay_fees: BTreeMap<ReservationId, Vec<Amount>>,
}

impl PolicyRecord {
    /// A record that does not decode is learned anew.
    pub fn load(engine: &Engine, store: &dyn Store) -> Result<Self, StoreError> {
        let current = engine.get_wallet_record::<(Self, ReleaseRecord)>(store);
        let current = current.map(|it| it.map(|(record, release)| Self { release, ..record }));
        let result = current.or_else(|_| engine.get_wallet_record(store)).or_else(|_| {
            let history = engine.get_wallet_record(store)?;
            Ok(history.map(|history| Self { history, ..Self::default() }))
        });
        match result {
            Err(StoreError::Corrupt { .. }) => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    pub fn store_record(&self, engine: &mut Engine) {
        engine.put_wallet_record(&(self, &self.release));
    }

    pub fn is_blocked(&self, payee: Address, time: Timestamp) -> bool {
        self.blocked_payees.get(&payee).is_some_and(|end_time| time < *end_time)
    }

    /// Keeps the policy from reserving at `payee` from `time` until at least `end_time`.
    pub fn block_payee(&mut self, payee: Address, time: Timestamp, end_time: Timestamp) {
        self.blocked_payees.retain(|_, end_time| time < *end_time);
        let entry = self.blocked_payees.entry(payee).or_insert(end_time);
        *entry = end_time.max(*entry);
    }

    pub fn unblock_payee(&mut self, payee: Address) {
        self.blocked_payees.remove(&payee);
    }

    pub fn find_contact(&self, payee: Address) -> Option<&Contact> {
        self.contacts.iter().find(|contact| contact.key.to_address() == payee)
    }

    pub fn iter_contacts(&self) -> impl Iterator<Item = &Contact> {
        self.contacts.iter()
    }

    pub fn save_contact(&mut self, contact: &Contact) {
        self.contacts.retain(|other| other.key != contact.key);
        self.contacts.push_front(contact.clone());
        self.contacts.truncate(MAX_CONTACT_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use meshpay_base::{Instant, Now};
    use meshpay_protocol::{Amount, Identity, MemoryStore};

    use super::*;
    use crate::{Node, NodeConfig};

    #[test]
    fn records_of_formats_2_and_3_are_loaded_whole() {
        let (store, identity) = (MemoryStore::default(), Identity::from_seed(&[1; 32]));
        let now = Now { monotonic: Instant(0), wall: Timestamp(1000) };
        let node =
            Node::boot(NodeConfig::default(), identity, Default::default(), &store, [2; 32], now);
        let (mut engine, payee) = (node.unwrap().engine, Address([3; 6]));
        let (mean, count) = ((500f32.ln(), 2f32), (1f32, 1000u64));
        let payees = BTreeMap::from([(payee, (mean, 900u64, 0u8, 0u64))]);
        engine.put_wallet_record(&(mean, count, count, payees, mean, count));
        let mut record = PolicyRecord::load(&engine, &store).unwrap();
        assert_eq!(record.history.get_rank(payee), (2, Timestamp(900)));
        assert_eq!(record.history.get_sales(now.wall), (1.0, Some(Amount(500))));

        record.is_enabled = Some(false);
        record.block_payee(payee, now.wall, Timestamp(u64::MAX));
        engine.put_wallet_record(&record);
        assert_eq!(PolicyRecord::load(&engine, &store).unwrap(), record);

        record.release.relay_fees.insert(ReservationId([4; 8]), vec![Amount(5), Amount(6)]);
        record.store_record(&mut engine);
        assert_eq!(PolicyRecord::load(&engine, &store).unwrap(), record);
    }
}
