//! Records of format version 1 keep their encoding. A change needs a new version and a migration.

use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::Action;
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::state::Side::A;

use crate::fixture::*;

const VERSION_1_DIGEST: &str = "022b4a7b895d1436d86b9e3fd18687aeb5eb418976004a3e76623f0842df6970";

#[test]
fn every_kind_of_record_has_its_version_1_encoding() {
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
    assert_eq!(hash("test", &records).to_string(), VERSION_1_DIGEST);
}
