//! Records of format version 1 decode to what the same visits store now.

use meshpay_ledger::Record;
use meshpay_protocol::ledger::Action;
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::state::Side::A;

use crate::fixture::*;

/// One record per line, in hexadecimal. The file is never regenerated.
const VERSION_1_RECORDS: &str = include_str!("records-v1.hex");

#[test]
fn every_kind_of_record_of_version_1_is_readable() {
    let (mut fixture, (lock, proof)) = (Fixture::fund(), build_lock(1, 30));
    fixture.apply(A, sign_opening(&fixture.parties[A], &fixture.opening));
    let mut records = fixture.ledger.take_changes();
    fixture.open_generation(0);
    records.extend(fixture.ledger.take_changes());
    let state = fixture.build_state(&[[&[Add(lock.clone())], &[]]]);
    fixture.submit(A, &state, Some(vec![Add(build_lock(2, 20).0)]));
    records.extend(fixture.ledger.take_changes());
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.apply(A, Action::FileProof { condition: lock.condition, proof });
    records.extend(fixture.ledger.take_changes());
    let decoded = VERSION_1_RECORDS.lines().map(|line| Record::decode(&hex::decode(line).unwrap()));
    let expected = records.into_iter().map(|(_, record)| Ok(record));
    assert_eq!(Vec::from_iter(decoded), Vec::from_iter(expected));
}
