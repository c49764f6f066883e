//! Golden bytes. The data files hold values that format 4 wrote in the conformance tests, in hexadecimal,
//! each followed by a digest of its conversion. The values never change. A digest that differs means
//! that a frozen or signed type has changed, and that stored data would be misread.

use meshpay_base::Address;

use super::*;
use crate::channel::{ChannelCopyRecord, CloseIntent};
use crate::codec::{Stored, decode_stored, hash_encoding};
use crate::engine::IncomingRecord;
use crate::engine::metadata::{
    ChannelMetadata, InvoiceMetadata, PaymentMetadata, ReservationMetadata,
};
use crate::ledger::ChannelList;
use crate::store::Key;
use crate::{HistoryEntry, InvoiceRecord, MemoryStore, Payment, WriteBatch};

/// One key, value and digest per line.
const RECORDS: &str = include_str!("records-v4.hex");
/// One file and digest per line.
const CHANNEL_LISTS: &str = include_str!("channel-lists-v4.hex");

fn parse_lines<const N: usize>(text: &str) -> impl Iterator<Item = [Vec<u8>; N]> {
    text.lines().map(|line| {
        let fields = line.split(' ').map(|field| hex::decode(field).unwrap());
        Vec::from_iter(fields).try_into().unwrap()
    })
}

fn compute_digest(bytes: &[u8]) -> [u8; 8] {
    hash_encoding("golden", bytes).truncate()
}

fn migrate_entries(entries: impl IntoIterator<Item = Entry>) -> Result<Vec<Entry>, StoreError> {
    let records = entries.into_iter().map(|(key, value)| (key, Some(value))).collect();
    let mut store = MemoryStore::default();
    store.apply(&WriteBatch { records, ..WriteBatch::default() });
    migrate_store(&store).collect()
}

#[test]
fn every_kind_of_record_of_format_4_converts_to_its_golden_bytes() {
    for (line_index, [key, value, expected]) in parse_lines(RECORDS).enumerate() {
        let entries = migrate_entries([(key, value)]).unwrap();
        assert_eq!(compute_digest(&encode(&entries)), *expected, "line {}", line_index + 1);
    }
}

#[test]
fn extra_keys_are_merged_into_one_record_for_each_id() {
    let (channel, other_channel, invoice) =
        (ChannelId([1; 8]), ChannelId([2; 8]), InvoiceId([3; 8]));
    let (payment, hash) = (PaymentId([6; 16]), crate::SecretHash([7; 20]));
    let reservation = v4::ReservationKey { peer: Address([4; 6]), digest: Digest([5; 32]) };
    let entries = [
        (encode(&(41u8, channel)), vec![4]),
        (encode(&(32u8, channel)), vec![4, 11]),
        (encode(&(46u8, channel)), vec![4, 12]),
        (encode(&(52u8, channel)), vec![4, 13]),
        (encode(&(7u8, channel)), vec![2, 14, 15]),
        (encode(&(12u8, other_channel)), vec![3]),
        (encode(&(31u8, &reservation)), vec![4, 16]),
        (encode(&(45u8, &reservation)), vec![4, 17]),
        (encode(&(50u8, &reservation)), vec![4, 18]),
        (encode(&(8u8, invoice)), encode(&(4u8, invoice))),
        (encode(&(29u8, invoice)), vec![4, 19]),
        (encode(&(24u8, payment)), vec![4, 20, 1, 8]),
        (encode(&(40u8, payment)), encode(&(4u8, vec![(hash, channel)]))),
        (encode(&(11u8, payment)), vec![2, 1]),
    ];
    let migrated = BTreeMap::from_iter(migrate_entries(entries).unwrap());
    assert_eq!(migrated.len(), 5);
    let get_value = |key: Key| &migrated[&encode(&key)][..];
    let to_boot = |index: u64| Some(decode_stored(&encode_stored(&index)).unwrap());
    let expected = ChannelMetadata {
        is_known_since_opening: true,
        is_end_verified: false,
        resumed_boot: to_boot(11),
        superseded_boot: to_boot(12),
        recorded_payout: Some((Amount(14), Amount(15))),
        ..ChannelMetadata::default()
    };
    assert_eq!(decode_stored(get_value(Key::ChannelMetadata(channel))), Ok(expected));
    let expected = ChannelMetadata { is_end_verified: true, ..Default::default() };
    assert_eq!(decode_stored(get_value(Key::ChannelMetadata(other_channel))), Ok(expected));
    let key = Key::ReservationMetadata(decode(&encode(&reservation)).unwrap());
    let expected = ReservationMetadata {
        arrival_boot: to_boot(16),
        recovery_boot: to_boot(17),
        queried_total: Some(Amount(18)),
    };
    assert_eq!(decode_stored(get_value(key)), Ok(expected));
    let metadata: InvoiceMetadata =
        decode_stored(get_value(Key::UnfinishedInvoice(invoice))).unwrap();
    assert_eq!((metadata.id, metadata.boot), (invoice, to_boot(19)));
    let metadata: PaymentMetadata =
        decode_stored(get_value(Key::PaymentMetadata(payment))).unwrap();
    let provenance = metadata.provenance.unwrap();
    assert_eq!(Some(provenance.since), to_boot(20));
    assert_eq!(provenance.failure, Some(crate::FailureReason::Interrupted));
    assert_eq!(metadata.committed_channels, [(hash.into(), channel)].into());
    assert_eq!(metadata.had_lock_in_format_2, Some(true));
}

fn assert_records_decode<T: Stored>(key_numbers: &[u8]) {
    let lines = parse_lines(RECORDS).filter(|[key, _, _]| key_numbers.contains(&key[0]));
    let entries =
        Vec::from_iter(lines.flat_map(|[key, value, _]| migrate_entries([(key, value)]).unwrap()));
    assert!(!entries.is_empty(), "no record has a key number of {key_numbers:?}");
    for (key, value) in entries {
        assert_eq!(decode_stored::<T>(&value).map(drop), Ok(()), "key {key:02x?}");
    }
}

#[test]
fn converted_records_decode_to_the_current_types() {
    assert_records_decode::<(ChannelCopyRecord, CloseIntent)>(&[1]);
    assert_records_decode::<Payment>(&[2, 3]);
    assert_records_decode::<InvoiceRecord>(&[4]);
    assert_records_decode::<IncomingRecord>(&[5]);
    assert_records_decode::<HistoryEntry>(&[6]);
}

#[test]
fn channel_lists_of_format_4_convert_to_their_golden_bytes() {
    for [file, expected] in parse_lines(CHANNEL_LISTS) {
        let converted = convert_channel_list(&file[..file.len() - 32]).unwrap().unwrap();
        assert_eq!(compute_digest(&converted), *expected);
        let (list, copy_marker) = ChannelList::decode_with_copy_marker(&file).unwrap();
        assert_eq!(copy_marker.map(|id| id.digest), Some(Digest([9; 32])));
        assert_eq!(ChannelList::decode(&list.encode()), Ok(list));
    }
}

#[test]
fn store_of_several_pages_keeps_every_record() {
    let keys = (0..=2 * PAGE_ENTRY_COUNT as u64).map(|index| encode(&(28u8, index)));
    let entries = BTreeMap::from_iter(keys.map(|key| (key, vec![4, 7])));
    let migrated = migrate_entries(entries.clone()).unwrap();
    assert!(migrated.iter().rev().map(|(key, _)| key).eq(entries.keys()));
}

#[test]
fn undecodable_record_fails_the_migration_with_its_key() {
    for (key, value) in [(vec![0], vec![4, 1]), (vec![0], vec![5]), (vec![200], vec![4])] {
        let error = migrate_entries([(key.clone(), value)]).unwrap_err();
        assert!(
            matches!(&error, StoreError::Corrupt { key: found, .. } if *found == key),
            "{error}"
        );
    }
}
