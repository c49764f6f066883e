//! Counts the long radio contacts with other phones. People pay those whom they meet most.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Timestamp};
use minicbor::{Decode, Encode};

use super::statistics::DecayingCount;

/// A shorter contact is one with a passer-by.
const MIN_CONTACT_DURATION: Duration = Duration::from_secs(25);
const HALF_LIFE: Duration = Duration::from_secs(3 * 86_400);
const MAX_COUNTED_PHONE_COUNT: usize = 64;
const MAX_OPEN_CONTACT_COUNT: usize = 32;
/// A frequent contact is one of this many phones with the highest counts, and has at least the weight.
const FREQUENT_CONTACT_COUNT: usize = 6;
const MIN_FREQUENT_WEIGHT: f32 = 1.5;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Encounters {
    #[n(0)]
    counts: BTreeMap<Address, DecayingCount>,
    /// The contacts that are not counted yet, with their starts.
    #[cbor(skip)]
    open_contacts: Vec<(Address, Instant)>,
}

impl Encounters {
    pub fn start_contact(&mut self, now: Instant, phone: Address) {
        if self.open_contacts.len() < MAX_OPEN_CONTACT_COUNT
            && self.open_contacts.iter().all(|(other, _)| *other != phone)
        {
            self.open_contacts.push((phone, now));
        }
    }

    pub fn has_open_contact(&self) -> bool {
        !self.open_contacts.is_empty()
    }

    /// Counts the contacts that have lasted long enough, and drops those that have ended. It needs no
    /// timer if it is called before any link ends.
    pub fn count_contacts(&mut self, now: Instant, time: Timestamp, neighbors: &[Address]) {
        self.open_contacts.retain(|(phone, _)| neighbors.contains(phone));
        let long = self.open_contacts.extract_if(.., |it| now - it.1 >= MIN_CONTACT_DURATION);
        for (phone, _) in long {
            let get_rank = |count: &DecayingCount| count.get_weight(time, HALF_LIFE).to_bits();
            if self.counts.len() >= MAX_COUNTED_PHONE_COUNT
                && !self.counts.contains_key(&phone)
                && let Some((&evicted, _)) = self.counts.iter().min_by_key(|it| get_rank(it.1))
            {
                self.counts.remove(&evicted);
            }
            self.counts.entry(phone).or_default().add_weight(time, HALF_LIFE, 1.0);
        }
    }

    pub fn has_met_repeatedly(&self, time: Timestamp, phone: Address) -> bool {
        let count = self.counts.get(&phone);
        count.is_some_and(|count| count.get_weight(time, HALF_LIFE) >= MIN_FREQUENT_WEIGHT)
    }

    /// Lists the frequent contacts, each with its share of their counts.
    pub fn list_shares(&self, time: Timestamp) -> Vec<(Address, f32)> {
        let weights =
            self.counts.iter().map(|(it, count)| (*it, count.get_weight(time, HALF_LIFE)));
        let mut weights = Vec::from_iter(weights.filter(|it| it.1 >= MIN_FREQUENT_WEIGHT));
        weights.sort_by(|first, second| second.1.total_cmp(&first.1));
        weights.truncate(FREQUENT_CONTACT_COUNT);
        let total: f32 = weights.iter().map(|(_, weight)| weight).sum();
        weights.into_iter().map(|(phone, weight)| (phone, weight / total)).collect()
    }
}
