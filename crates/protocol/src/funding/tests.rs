use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;
use crate::codec::{decode, encode};

fn create_entry(cents: u64, is_ended: bool) -> FundingEntry {
    let condition = FundingCondition {
        id: FundingId([1; 16]),
        funder: NodeKey([2; 32]),
        beneficiary: NodeKey([3; 32]),
        capacity: Amount(cents),
        expiry: Timestamp(cents),
    };
    let (route, payload) = (Vec::new(), Vec::new());
    let lock = FundingLock {
        condition,
        amount: Amount(cents),
        route: crate::Route::Clear { hops: route, reference: None },
        payload,
    };
    FundingEntry { lock: Arc::new(lock), claim: None, is_ended }
}

type Edit = (u64, Option<FundingEntry>);

fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    let index = prop_oneof![8 => 0..100u64, 1 => any::<u64>(), 1 => u64::MAX - 3..];
    let entry =
        (1..4u64, any::<bool>()).prop_map(|(cents, is_ended)| create_entry(cents, is_ended));
    prop::collection::vec((index, prop::option::weighted(0.7, entry)), 0..120)
}

/// A set, and the map that it must equal.
#[derive(Clone, Default)]
struct Pair {
    set: FundingSet,
    map: BTreeMap<u64, FundingEntry>,
}

impl Pair {
    fn apply_edits(mut self, edits: Vec<Edit>) -> Self {
        for (index, entry) in edits {
            match entry {
                Some(entry) => {
                    self.set.insert(index, entry.clone());
                    self.map.insert(index, entry);
                }
                None => {
                    self.set.remove(index);
                    self.map.remove(&index);
                }
            }
        }
        self
    }
}

proptest! {
    #[test]
    fn set_behaves_like_a_map_and_hashes_by_content(edits in generate_edits()) {
        let Pair { set, map } = Pair::default().apply_edits(edits.clone());
        prop_assert!(set.iter().eq(map.iter().map(|(index, entry)| (*index, entry))));
        for (index, _) in edits {
            prop_assert_eq!(set.get(index), map.get(&index));
            let ended = map.range(index..).filter(|(_, entry)| entry.is_ended);
            prop_assert!(set.iter_ended(index).eq(ended.map(|(index, entry)| (*index, entry))));
        }
        for time in (0..4).map(Timestamp) {
            let due = map.iter().filter(|(_, entry)| entry.lock.condition.expiry <= time);
            prop_assert!(set.iter_due(|expiry| expiry <= time).eq(due.map(|(index, entry)| (*index, entry))));
        }
        let open_count = map.values().filter(|entry| !entry.is_ended).count();
        let locked = map.values().map(FundingEntry::get_locked_amount).sum();
        prop_assert_eq!((set.len(), set.count_open(), set.sum_locked()), (map.len(), open_count, locked));
        prop_assert_eq!(&FundingSet::from_iter(map.into_iter().rev()), &set);
        prop_assert_eq!(decode(&encode(&set)), Ok(set));
    }

    #[test]
    fn changes_are_the_difference_of_the_maps(first in generate_edits(), second in generate_edits()) {
        let old = Pair::default().apply_edits(first);
        let new = old.clone().apply_edits(second);
        let indices = std::collections::BTreeSet::from_iter(old.map.keys().chain(new.map.keys()));
        let changes = indices.into_iter().map(|index| {
            FundingChange { index: *index, old: old.map.get(index), new: new.map.get(index) }
        });
        let expected = Vec::from_iter(changes.filter(|change| change.old != change.new));
        prop_assert_eq!(old.set.get_digest() == new.set.get_digest(), expected.is_empty());
        prop_assert_eq!(old.set.list_changes(&new.set), expected);
    }

    #[test]
    fn pages_and_an_old_copy_restore_a_pruned_set(
        first in generate_edits(),
        second in generate_edits(),
        page_size in 1..9usize,
    ) {
        let old = Pair::default().apply_edits(first);
        let new = old.clone().apply_edits(second).set;
        let (mut download, mut page_count) = (new.to_pruned(), 0);
        while let Some(start_index) = download.find_first_pruned() {
            let mut page: FundingSet = decode(&encode(&new.to_page(start_index, page_size))).unwrap();
            prop_assert!(page.len() <= page_size && page.get_digest() == new.get_digest());
            page.fill_from(&download);
            page.fill_from(&old.set);
            (download, page_count) = (page, page_count + 1);
            prop_assert!(page_count <= new.len().div_ceil(page_size));
            prop_assert!(page_count == 1 || old.set != new);
        }
        prop_assert_eq!(download, new);
    }

    #[test]
    fn upstream_lock_pays_at_least_as_much(
        capacity in prop_oneof![1..1000u64, Amount::MAX.0 - 2000..Amount::MAX.0 - 1000],
        fee in 0..1000u64,
        total in any::<prop::sample::Index>(),
    ) {
        let condition = create_entry(capacity, false).lock.condition;
        let total = Amount(total.index(capacity as usize + 1) as u64);
        let upstream = condition.compute_payout(Amount(capacity + fee), total);
        prop_assert_eq!(condition.compute_payout(Amount(capacity), total), total);
        prop_assert!(total <= upstream && upstream.0 <= total.0 + fee);
        prop_assert_eq!(condition.compute_payout(Amount(capacity + fee), Amount(capacity)).0, capacity + fee);
    }
}

#[test]
fn encoding_with_repeated_or_descending_indices_is_rejected() {
    for indices in [[5u64, 5], [5, 4]] {
        let items = indices.map(|index| (0u8, index, create_entry(1, false)));
        assert!(decode::<FundingSet>(&encode(&items[..])).is_err());
    }
    let items = [4u64, 5].map(|index| (0u8, index, create_entry(1, false)));
    assert_eq!(decode::<FundingSet>(&encode(&items[..])).map(|set| set.len()), Ok(2));
}
