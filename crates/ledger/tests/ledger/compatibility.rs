//! Records of format version 1 decode to what the same syncs store now.

use meshpay_ledger::{Ledger, Record};
use meshpay_protocol::ledger::Action;
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::state::Side::A;

use crate::fixture::*;

/// One record per line, in hexadecimal. The file is never regenerated.
const VERSION_1_RECORDS: &str = include_str!("records-v1.hex");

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
fn header_has_version_4_and_no_later_one_is_read() {
    let (_, header) = Fixture::fund().ledger.take_changes().remove(0);
    let mut bytes = header.encode();
    assert_eq!(bytes[0], 4);
    for (version, expected) in [(2, true), (3, true), (4, true), (5, false)] {
        bytes[0] = version;
        assert_eq!(Record::decode(&bytes).is_ok_and(|it| it == header), expected, "{version}");
    }
}
