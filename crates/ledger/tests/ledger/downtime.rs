//! Dispute windows and claim expiries across a downtime of the ledger.

use std::time::Duration;

use meshpay_ledger::Ledger;
use meshpay_protocol::ledger::{Action, LedgerStatus};
use meshpay_protocol::state::Operation::{Add, AddFunding};
use meshpay_protocol::state::Side::{A, B};

use crate::fixture::*;
use crate::funding::{build_filing, build_funding_lock};

const DAY: Duration = Duration::from_hours(24);

fn pass_downtime(fixture: &mut Fixture, [start_day, end_day]: [u32; 2]) {
    fixture.set_time(START + start_day * DAY);
    fixture.ledger.resume_at(START + end_day * DAY);
}

#[test]
fn dispute_window_excludes_each_downtime() {
    for (downtimes, end_day) in [
        (&[[1, 1]][..], 30),
        (&[[1, 2]], 31),
        (&[[1, 8]], 37),
        (&[[1, 61]], 90),
        (&[[1, 61], [80, 90]], 100),
    ] {
        let (mut fixture, ends_at) = (Fixture::open(), START + end_day * DAY);
        fixture.submit(A, &fixture.build_state(&[]), None);
        downtimes.iter().for_each(|days| pass_downtime(&mut fixture, *days));
        let records = fixture.ledger.take_changes().into_iter().map(|(_, record)| record);
        fixture.ledger = Ledger::restore(create_identity(0), records);
        assert_eq!(fixture.ledger.get_next_deadline(), Some(ends_at));
        fixture.set_time(START + (end_day - 1) * DAY);
        let status = fixture.sync(A, Vec::new()).channels.remove(0).status;
        assert!(matches!(status, LedgerStatus::Disputed(it) if it.ends_at == Some(ends_at)));
        fixture.set_time(ends_at);
        fixture.assert_payouts([DEPOSIT; 2]);
    }
}

#[test]
fn gap_is_a_downtime_only_above_two_hours() {
    for (gap_s, delay_s) in [(7200, 0), (7201, 7201)] {
        let mut fixture = Fixture::open();
        fixture.submit(A, &fixture.build_state(&[]), None);
        fixture.ledger.resume_at(START + Duration::from_secs(gap_s));
        let expected = START + 30 * DAY + Duration::from_secs(delay_s);
        assert_eq!(fixture.ledger.get_next_deadline(), Some(expected));
    }
}

#[test]
fn downtime_postpones_a_running_claim_period_whenever_the_channel_closes() {
    // The claims expire on day 90.
    for (downtime, filing_day, paid_cents) in
        [([50, 100], 140, 37), ([50, 100], 141, 0), ([85, 100], 105, 37), ([91, 100], 100, 0)]
    {
        for is_closed_earlier in [false, true] {
            let (mut fixture, (lock, proof), funding_lock) =
                (Fixture::open(), build_lock(1, 30), build_funding_lock(0, 20));
            let list = [Add(lock.clone()), AddFunding(funding_lock.clone())];
            let state = fixture.build_state(&[[&list, &[]]]);
            if is_closed_earlier {
                fixture.submit(B, &state, None);
            }
            pass_downtime(&mut fixture, downtime);
            fixture.set_time(START + filing_day * DAY);
            fixture.apply(B, Action::FileProof { condition: lock.condition, proof });
            fixture.apply(B, build_filing(&funding_lock, 7));
            fixture.submit(B, &state, None);
            fixture.set_time(START + 200 * DAY);
            fixture.assert_payouts([DEPOSIT - paid_cents, DEPOSIT + paid_cents]);
        }
    }
}

#[test]
fn extension_counts_from_the_postponed_window_and_survives_a_restart() {
    let mut fixture = Fixture::open();
    fixture.submit(A, &fixture.build_state(&[]), None);
    pass_downtime(&mut fixture, [1, 61]);
    for (sync_day, end_day) in [(70, 100), (89, 119), (110, 120)] {
        fixture.set_time(START + sync_day * DAY);
        fixture.sync(B, Vec::new());
        let expected = START + (end_day * DAY - Duration::from_secs(1));
        assert_eq!(fixture.ledger.get_next_deadline(), Some(expected));
    }
    let records = fixture.ledger.take_changes().into_iter().map(|(_, record)| record);
    fixture.ledger = Ledger::restore(create_identity(0), records);
    fixture.set_time(START + 119 * DAY);
    assert!(matches!(fixture.get_status(), LedgerStatus::Disputed(_)));
    fixture.set_time(START + 120 * DAY);
    fixture.assert_payouts([DEPOSIT; 2]);
}
