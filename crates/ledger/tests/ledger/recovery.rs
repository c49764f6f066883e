//! The records of a recovery, the statements that it accepts, and a repair that format 4 had begun.

use meshpay_ledger::wire::recovery::{LockResolution, RecoveryCommand, RecoveryStep};
use meshpay_ledger::wire::{Adjustment, AdjustmentKind, Command, DepositId};
use meshpay_ledger::{Ledger, LedgerState, Record, RequestError};
use meshpay_protocol::Amount;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::ledger::{
    AccountView, Action, ChannelList, ChannelStatement, LedgerStatus, Outcome, RecoveryReport,
    Signed, SyncNonce, SyncRequest,
};
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::state::Side::{A, B};

use crate::fixture::*;

/// A closed channel with a pending lock of 30 cents from side A.
fn close_with_pending_lock() -> Fixture {
    let mut fixture = Fixture::open();
    fixture.submit(B, &fixture.build_state(&[[&[Add(build_lock(1, 30).0)], &[]]]), None);
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture
}

fn get_statement(fixture: &mut Fixture) -> ChannelStatement {
    let mut view = fixture.sync(A, Vec::new());
    let listing = view.channels.remove(0);
    let attestation = view.attestations.pop_first().map(|(_, attestation)| attestation);
    let close = listing.status.get_outcome().cloned().zip(attestation);
    ChannelStatement { certificate: listing.certificate, close, refills: listing.refills }
}

/// Returns `statements` as side A, and reports that it has no other.
fn return_statements(fixture: &mut Fixture, statements: Vec<ChannelStatement>) -> AccountView {
    let report =
        fixture.ledger.get_epoch().map(|epoch| RecoveryReport { epoch, known_balance: None });
    let request =
        SyncRequest { statements, report, ..SyncRequest::new(SyncNonce([0; 16]), Vec::new()) };
    let request = Signed::sign(&fixture.parties[A], request);
    fixture.ledger.handle_sync_request(fixture.now, &request).unwrap().body
}

fn build_withdrawal(fixture: &Fixture, cents: u64) -> Adjustment {
    let (account, kind) = (fixture.parties[A].key(), AdjustmentKind::Withdrawal);
    Adjustment { id: DepositId([9; 16]), account, amount: Amount(cents), kind, note: String::new() }
}

/// Reloads the ledger of `fixture` from its stored records and `extra_records`, and starts a run.
fn reload_ledger(fixture: &mut Fixture, extra_records: Vec<Record>) {
    let records = fixture.ledger.take_changes().into_iter().map(|(_, record)| record);
    fixture.ledger = Ledger::restore(create_identity(0), records.chain(extra_records));
    fixture.ledger.start_run(1);
}

#[test]
fn every_step_of_a_recovery_is_stored() {
    let statement = get_statement(&mut close_with_pending_lock());
    let mut fixture = Fixture::fund();
    let mut follower = LedgerState::load(create_identity(0).key(), []);
    let mut assert_stored = |fixture: &mut Fixture| {
        let changes = fixture.ledger.take_changes().into_iter();
        follower
            .apply_changes(changes.map(|(_, record)| Record::decode(&record.encode()).unwrap()));
        assert_eq!(follower.build_recovery_status(), fixture.ledger.build_recovery_status());
        assert_eq!(follower.audit(), fixture.ledger.audit());
        assert!(follower.audit().is_balanced());
        follower.build_recovery_status().unwrap()
    };
    fixture.ledger.start_recovery(START, 1);
    assert_eq!(assert_stored(&mut fixture).unheard_accounts.len(), 2);
    return_statements(&mut fixture, vec![statement]);
    assert_eq!(assert_stored(&mut fixture).statements.len(), 1);
    let entry = RecoveryCommand::Enter(build_withdrawal(&fixture, FUNDING));
    fixture.ledger.apply_command(Command::Recovery(entry)).unwrap();
    fixture.ledger.apply_recovery_step(RecoveryStep::End { skips_unheard: true }).unwrap();
    let status = assert_stored(&mut fixture);
    assert_eq!((status.unheard_accounts.len(), status.debts[0].amount), (1, Amount(30)));
    let (ids, resolution) = (vec![status.held_locks[0].id], LockResolution::Resume);
    fixture.ledger.apply_recovery_step(RecoveryStep::ResolveLocks { ids, resolution }).unwrap();
    assert_eq!(assert_stored(&mut fixture).held_locks, []);
    fixture.set_time(START + 5 * DISPUTE_WINDOW);
    assert_eq!(assert_stored(&mut fixture).debts, [], "the refund repays the debt");
}

/// A ledger without the statement's channel, whose recovery has ended. Returns the id of the late statement.
fn collect_late_statement() -> (Fixture, Digest) {
    let statement = get_statement(&mut close_with_pending_lock());
    let mut fixture = Fixture::fund();
    fixture.ledger.start_recovery(START, 1);
    fixture.ledger.apply_recovery_step(RecoveryStep::End { skips_unheard: true }).unwrap();
    return_statements(&mut fixture, vec![statement.clone()]);
    (fixture, statement.to_id())
}

#[test]
fn repeated_decision_of_a_statement_succeeds_and_the_opposite_one_fails() {
    for index in 0..2 {
        let (mut fixture, id) = collect_late_statement();
        let steps = [RecoveryStep::AdoptStatement(id), RecoveryStep::RejectStatement(id)];
        fixture.ledger.apply_recovery_step(steps[index].clone()).unwrap();
        let state = (fixture.get_balances(), fixture.ledger.build_recovery_status());
        assert_eq!(fixture.ledger.apply_recovery_step(steps[index].clone()), Ok(()));
        assert!(fixture.ledger.apply_recovery_step(steps[1 - index].clone()).is_err());
        assert_eq!((fixture.get_balances(), fixture.ledger.build_recovery_status()), state);
    }
}

#[test]
fn repeated_decision_of_a_held_lock_succeeds_and_the_opposite_one_fails() {
    for index in 0..2 {
        let (mut fixture, id) = collect_late_statement();
        fixture.ledger.apply_recovery_step(RecoveryStep::AdoptStatement(id)).unwrap();
        let id = fixture.ledger.build_recovery_status().unwrap().held_locks[0].id;
        let steps = [LockResolution::End, LockResolution::Resume]
            .map(|resolution| RecoveryStep::ResolveLocks { ids: vec![id], resolution });
        fixture.ledger.apply_recovery_step(steps[index].clone()).unwrap();
        let state = (fixture.get_balances(), fixture.ledger.build_recovery_status());
        assert_eq!(fixture.ledger.apply_recovery_step(steps[index].clone()), Ok(()));
        assert!(fixture.ledger.apply_recovery_step(steps[1 - index].clone()).is_err());
        assert_eq!((fixture.get_balances(), fixture.ledger.build_recovery_status()), state);
    }
}

#[test]
fn recovery_without_any_account_or_statement_ends_only_without_the_unheard() {
    let mut ledger = Ledger::restore(create_identity(0), []);
    ledger.start_recovery(START, 1);
    let result = ledger.apply_recovery_step(RecoveryStep::End { skips_unheard: false });
    assert!(result.unwrap_err().to_string().contains("no wallet has returned a statement"));
    assert!(ledger.is_recovering());
    ledger.apply_recovery_step(RecoveryStep::End { skips_unheard: true }).unwrap();
}

#[test]
fn statement_that_the_ledger_has_not_signed_starts_no_recovery() {
    let genuine = get_statement(&mut close_with_pending_lock());
    let (outcome, attestation) = genuine.close.clone().unwrap();
    let forger = create_identity(1);
    let swapped = Outcome { payouts: [outcome.payouts[B], outcome.payouts[A]], ..outcome.clone() };
    let forgeries = [
        ChannelStatement {
            refills: genuine.refills,
            certificate: Signed::sign(&forger, genuine.certificate.body.clone()),
            close: None,
        },
        ChannelStatement { close: Some((swapped, attestation.clone())), ..genuine.clone() },
        ChannelStatement {
            close: Some((outcome, Signed::sign(&forger, attestation.body))),
            ..genuine.clone()
        },
    ];
    let mut fixture = Fixture::fund();
    assert_eq!(return_statements(&mut fixture, forgeries.to_vec()).epoch, None);
    assert!(return_statements(&mut fixture, vec![genuine]).is_recovering);
}

#[test]
fn copy_of_format_4_that_was_not_accepted_starts_a_recovery() {
    let mut fixture = Fixture::open();
    reload_ledger(&mut fixture, vec![Record::CopyMarker { digest: None, copy_time: Some(START) }]);
    let withdrawal = Command::Adjust(build_withdrawal(&fixture, 1));
    assert_eq!(fixture.ledger.apply_command(withdrawal), Err(RequestError::Recovering));
}

#[test]
fn accepted_loss_of_format_4_holds_its_locks() {
    let mut fixture = close_with_pending_lock();
    reload_ledger(&mut fixture, vec![Record::AcceptedLoss(Some(START))]);
    let (lock, proof) = build_lock(1, 30);
    fixture.apply(B, Action::FileProof { condition: lock.condition, proof });
    let status = fixture.ledger.build_recovery_status().unwrap();
    assert!(!status.is_recovering && status.held_locks[0].is_filed);
    fixture.assert_payouts([DEPOSIT - 30, DEPOSIT]);
}

#[test]
fn void_channel_of_format_4_is_open_again_and_is_listed_for_the_operator() {
    let certificate = get_statement(&mut Fixture::open()).certificate;
    let void = LedgerStatus::Closed(Outcome::default());
    // The ledger's key, time and balance, the channels, and six empty fields and an absent copy marker.
    // In format 4, a void status is the variant 2 with two payouts, no lock and two funding sets.
    let listing = (&certificate, 2u8, [Amount::ZERO; 2], 0u8, Outcome::default().funding);
    let content = (Some(certificate.signer), START, Amount::ZERO, vec![listing], [0u8; 7]);
    let checksum = meshpay_protocol::codec::hash("channel-list", &content);
    let mut list =
        ChannelList::decode(&meshpay_protocol::codec::encode_versioned(4, &(content, checksum)))
            .unwrap();
    assert_eq!(list.channels[0].status, LedgerStatus::Open);
    list.channels[0].status = void;
    assert_eq!(
        ChannelList::decode(&list.encode()),
        Ok(list),
        "a void channel of format 5 is final"
    );

    let mut fixture = Fixture::fund();
    reload_ledger(&mut fixture, vec![Record::AcceptedLoss(Some(START))]);
    return_statements(
        &mut fixture,
        vec![ChannelStatement { certificate, close: None, refills: Default::default() }],
    );
    let id = fixture.ledger.build_recovery_status().unwrap().statements[0].id;
    fixture.ledger.apply_recovery_step(RecoveryStep::AdoptStatement(id)).unwrap();
    assert_eq!(
        (fixture.get_status(), fixture.get_balances()),
        (LedgerStatus::Open, [FUNDING - DEPOSIT; 2])
    );
}
