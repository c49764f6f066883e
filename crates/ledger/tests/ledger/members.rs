//! The roster at the ledger, and the members' reports.

use std::time::Duration;

use meshpay_ledger::wire::members::{Member, ReadinessReport};
use meshpay_ledger::wire::recovery::RecoveryStep;
use meshpay_ledger::wire::{Command, Reply};
use meshpay_ledger::{Ledger, Record, RequestError};
use meshpay_protocol::ledger::{AccountView, Action, Signed, SyncNonce, SyncRequest};
use meshpay_protocol::town::{Readiness, Role};
use meshpay_protocol::{Amount, Identity};

use crate::fixture::{START, build_deposit, build_opening, create_identity, sign_sync_request};

fn build_member(identity: &Identity) -> Member {
    let (key, name, daily_takings) = (identity.key(), "ana".to_owned(), Amount::ZERO);
    Member {
        key,
        version: 1,
        name,
        role: Role::Resident,
        daily_takings,
        openings: Vec::new(),
        max_takings: None,
    }
}

fn create_ledger() -> Ledger {
    let mut ledger = Ledger::restore(create_identity(0), []);
    ledger.start_run(1);
    ledger
}

fn get_report(ledger: &mut Ledger) -> ReadinessReport {
    let Ok(Reply::Members(members)) = ledger.apply_command(Command::ListMembers(None)) else {
        panic!("expected the members");
    };
    members[0].last_report.unwrap()
}

#[test]
fn replayed_sync_neither_renews_a_report_nor_undoes_a_later_one() {
    let (mut ledger, ana) = (create_ledger(), create_identity(1));
    ledger.apply_command(Command::SetMembers(vec![build_member(&ana)])).unwrap();
    let view =
        ledger.handle_sync_request(START, &sign_sync_request(&ana, Vec::new())).unwrap().body;
    let membership_digest = view.membership.as_ref().unwrap().to_digest();
    let sign_report = |last_view: AccountView, can_receive| {
        let readiness =
            Readiness { membership_digest, reserved_until: None, can_receive, fill_percent: None };
        let request =
            SyncRequest::new(SyncNonce([0; 16]), vec![Action::ReportReadiness(readiness)]);
        Signed::sign(&ana, SyncRequest { revision: last_view.revision, ..request })
    };
    let first = sign_report(view, true);
    let view = ledger.handle_sync_request(START, &first).unwrap().body;
    assert_eq!(view.membership, None, "the wallet holds the membership");
    let second = sign_report(view, false);
    ledger.handle_sync_request(START, &second).unwrap();
    for replay in [first, second] {
        ledger.handle_sync_request(START + Duration::from_secs(3600), &replay).unwrap();
        let report = get_report(&mut ledger);
        assert_eq!((report.time, report.readiness.can_receive), (START, false));
    }
}

#[test]
fn every_report_after_a_recovery_is_stored_however_many_changes_were_lost() {
    for lost_change_count in [0, 1, 2, 50] {
        let (mut ledger, ana) = (create_ledger(), create_identity(1));
        ledger.apply_command(Command::SetMembers(vec![build_member(&ana)])).unwrap();
        let mut view =
            ledger.handle_sync_request(START, &sign_sync_request(&ana, Vec::new())).unwrap().body;
        let membership_digest = view.membership.as_ref().unwrap().to_digest();
        let mut assert_stored = |ledger: &mut Ledger, percent| {
            let fill_percent = Some(percent);
            let readiness = Readiness {
                membership_digest,
                reserved_until: None,
                can_receive: true,
                fill_percent,
            };
            let request =
                SyncRequest::new(SyncNonce([0; 16]), vec![Action::ReportReadiness(readiness)]);
            let request = SyncRequest { revision: view.revision.take(), ..request };
            view = ledger.handle_sync_request(START, &Signed::sign(&ana, request)).unwrap().body;
            assert_eq!(get_report(ledger).readiness, readiness, "{lost_change_count} are lost");
        };
        assert_stored(&mut ledger, 0);
        let mut backup = ledger.clone();
        for id in 0..lost_change_count {
            ledger.deposit(build_deposit(id, &ana, 1)).unwrap();
        }
        assert_stored(&mut ledger, 10);
        backup.start_recovery(START, 2);
        backup.apply_recovery_step(RecoveryStep::End { skips_unheard: true }).unwrap();
        [20, 30, 40].into_iter().for_each(|percent| assert_stored(&mut backup, percent));
    }
}

/// Release 0.5 stored the number of a lost revision with a report.
#[test]
fn stored_report_with_a_number_above_the_current_revision_is_replaced() {
    let (mut ledger, ana) = (create_ledger(), create_identity(1));
    ledger.apply_command(Command::SetMembers(vec![build_member(&ana)])).unwrap();
    let view =
        ledger.handle_sync_request(START, &sign_sync_request(&ana, Vec::new())).unwrap().body;
    let membership_digest = view.membership.unwrap().to_digest();
    let readiness = Readiness {
        membership_digest,
        reserved_until: None,
        can_receive: true,
        fill_percent: None,
    };
    let report = ReadinessReport { time: START, readiness, revision_number: 1000 };
    let records = ledger.take_changes().into_iter().map(|(_, record)| record);
    let records = records.chain([Record::Readiness(ana.key(), report)]);
    let mut ledger = Ledger::restore(create_identity(0), records);
    ledger.start_run(2);

    let readiness = Readiness { can_receive: false, ..readiness };
    let request = SyncRequest::new(SyncNonce([0; 16]), vec![Action::ReportReadiness(readiness)]);
    let request = SyncRequest { revision: view.revision, ..request };
    ledger.handle_sync_request(START, &Signed::sign(&ana, request)).unwrap();
    assert_eq!(get_report(&mut ledger).readiness, readiness);
}

#[test]
fn member_with_a_long_name_or_a_foreign_opening_is_rejected() {
    let [ana, ben, carla] = [1, 2, 3].map(create_identity);
    for member in [
        Member { name: "a".repeat(101), ..build_member(&ana) },
        Member { openings: vec![build_opening([&ben, &carla], [1, 1], 0)], ..build_member(&ana) },
    ] {
        let result = create_ledger().apply_command(Command::SetMembers(vec![member]));
        assert!(matches!(result, Err(RequestError::InvalidMember { .. })), "{result:?}");
    }
}
