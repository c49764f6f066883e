//! What the policy stores.

use std::collections::{BTreeMap, VecDeque};

use meshpay_base::{Address, Timestamp};
use meshpay_protocol::limits::MAX_EXPIRY_DISTANCE;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, Engine, ReservationId, Store, StoreError};
use minicbor::{Decode, Encode};

use super::attempts::Attempts;
use super::coverage::CoverageHistory;
use super::directory::VendorDirectory;
use super::encounters::Encounters;
use super::history::PurchaseHistory;
use super::restoration::Restoration;
use super::vendor::HubReach;

const MAX_CONTACT_COUNT: usize = 48;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct PolicyRecord {
    #[n(0)]
    pub history: PurchaseHistory,
    /// The user's switch, which overrides the configuration.
    #[n(1)]
    pub is_enabled: Option<bool>,
    /// The payees at which either user has closed a reservation, and until when that counts.
    #[n(2)]
    blocked_payees: BTreeMap<Address, Timestamp>,
    /// The addresses of the latest payees, with their routing hints, the latest first.
    #[n(3)]
    contacts: VecDeque<Contact>,
    #[n(4)]
    pub release: ReleaseRecord,
    #[cbor(n(5), default)]
    pub directory: VendorDirectory,
    #[cbor(n(6), default)]
    pub attempts: Attempts,
    #[cbor(n(7), default)]
    pub encounters: Encounters,
    #[cbor(n(8), default)]
    pub coverage: CoverageHistory,
    #[cbor(n(9), default)]
    pub hub_reach: HubReach,
    /// The time of the user's latest preparation for an outage.
    #[n(10)]
    pub prepared_at: Option<Timestamp>,
}

/// What the wallet needs to take reserved money back for a payment, and to undo that.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct ReleaseRecord {
    #[n(0)]
    pub restorations: Vec<Restoration>,
    /// The fee of each relay of the automatic reservations that have several relays.
    #[n(1)]
    pub relay_fees: BTreeMap<ReservationId, Vec<Amount>>,
}

impl PolicyRecord {
    /// A record that does not decode is learned anew.
    pub fn load(engine: &Engine, store: &dyn Store) -> Result<Self, StoreError> {
        match engine.get_wallet_record(store) {
            Err(StoreError::Corrupt { .. }) => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    pub fn store_record(&self, engine: &mut Engine) {
        engine.put_wallet_record(self);
    }

    /// Whether the reservations of a preparation may still be open.
    pub fn is_prepared(&self, time: Timestamp) -> bool {
        self.prepared_at.is_some_and(|prepared_at| time < prepared_at + MAX_EXPIRY_DISTANCE)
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
    use meshpay_base::NodeKind;
    use meshpay_protocol::codec::{decode_stored, encode_versioned};
    use meshpay_protocol::migration::migrate_store;
    use meshpay_protocol::{MemoryStore, NodeKey, PaymentId, WriteBatch};

    use super::*;

    const WALLET_KEY: u8 = 20;

    fn migrate_record(version: u8, fields: impl serde::Serialize) -> PolicyRecord {
        let records = [(vec![WALLET_KEY], Some(encode_versioned(version, &fields)))].into();
        let mut store = MemoryStore::default();
        store.apply(&WriteBatch { records, ..WriteBatch::default() });
        decode_stored(&migrate_store(&store).next().unwrap().unwrap().1).unwrap()
    }

    #[test]
    fn records_of_formats_2_to_4_are_loaded_whole() {
        let (payee, time) = (Address([3; 6]), Timestamp(1000));
        let (mean, count) = ((500f32.ln(), 2f32), (1f32, 1000u64));
        let payees = BTreeMap::from([(payee, (mean, 900u64, 0u8, 0u64))]);
        let history = (mean, count, count, payees, mean, count);
        let mut record = migrate_record(2, &history);
        assert_eq!(record.history.count_purchases(payee), 2);
        assert_eq!(record.history.get_visit_weight(Timestamp(900), payee), 2.0);
        assert_eq!(record.history.get_sales(time), (1.0, Some(Amount(500))));

        let contact = Contact {
            key: NodeKey([7; 32]),
            kind: NodeKind::Kiosk,
            locator: vec![1],
            hints: vec![2],
        };
        record.is_enabled = Some(false);
        record.block_payee(payee, time, Timestamp(u64::MAX));
        record.save_contact(&contact);
        let fields = (history, Some(false), vec![(payee, u64::MAX)], vec![&contact]);
        assert_eq!(migrate_record(3, &fields), record);

        let (id, fees) = (ReservationId([4; 8]), vec![Amount(5), Amount(6)]);
        let restoration = (PaymentId([8; 16]), id, &contact, Amount(9), true, 2u32);
        let migrated = migrate_record(4, (fields, vec![restoration], vec![(id, &fees)]));
        assert_eq!(migrated.release.relay_fees, [(id, fees)].into());
        assert_eq!(migrated.release.restorations.len(), 1);
        assert_eq!(PolicyRecord { release: ReleaseRecord::default(), ..migrated }, record);
    }
}
