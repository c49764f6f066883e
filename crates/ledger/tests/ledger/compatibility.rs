//! Records of earlier formats stay readable.

use meshpay_ledger::{Ledger, Record};
use meshpay_protocol::codec::DecodeError;
use meshpay_protocol::ledger::Action;
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::state::Side::A;

use crate::fixture::*;

/// One record per line, in hexadecimal. The file is never regenerated.
const VERSION_1_RECORDS: &str = include_str!("records-v1.hex");
/// The same for format 4, with every variant.
const VERSION_4_RECORDS: &str = include_str!("records-v4.hex");

#[test]
fn every_kind_of_record_of_version_1_is_readable() {
    let decode = |line| Record::decode(&hex::decode(line).unwrap()).unwrap();
    let decoded = Vec::from_iter(VERSION_1_RECORDS.lines().map(decode));
    // A new lock has another sealed payload, so the syncs use the stored ones.
    let stored =
        Fixture { ledger: Ledger::restore(create_identity(0), decoded.clone()), ..Fixture::fund() };
    let locks = Vec::from_iter(stored.get_outcome().locks.into_iter().map(|entry| entry.lock));
    let (mut fixture, lock, proof) = (Fixture::fund(), locks[0].clone(), build_lock(1, 30).1);
    fixture.apply(A, sign_opening(&fixture.parties[A], &fixture.opening));
    let mut records = fixture.ledger.take_changes();
    fixture.open_generation(0);
    records.extend(fixture.ledger.take_changes());
    let state = fixture.build_state(&[[&[Add(lock.clone())], &[]]]);
    fixture.submit(A, &state, Some(vec![Add(locks[1].clone())]));
    records.extend(fixture.ledger.take_changes());
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.apply(A, Action::FileProof { condition: lock.condition, proof });
    records.extend(fixture.ledger.take_changes());
    // Version 1 kept no statements and no ranks.
    records.retain(|(_, record)| !matches!(record, Record::Entry(..) | Record::SubmittedRanks(..)));
    assert_eq!(decoded, Vec::from_iter(records.into_iter().map(|(_, record)| record)));
}

#[test]
fn every_kind_of_record_of_version_4_is_readable_and_rewritten_whole() {
    for line in VERSION_4_RECORDS.lines() {
        let record = Record::decode(&hex::decode(line).unwrap()).expect(line);
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }
}

#[test]
fn header_has_version_5_and_no_later_one_is_read() {
    let (_, header) = Fixture::fund().ledger.take_changes().remove(0);
    let mut bytes = header.encode();
    assert_eq!(bytes[0], 5);
    bytes[0] = 6;
    let expected = DecodeError::UnsupportedVersion { found: 6, supported: 5 };
    assert_eq!(Record::decode(&bytes), Err(expected));
}
