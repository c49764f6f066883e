//! What starts a recovery of the ledger, and the money that it leaves to the operator (X1 to X7).

use meshpay_conformance::{DAY, DEPOSIT};
use meshpay_ledger::wire::recovery::{RecoveryStep, StatementEffect};
use meshpay_ledger::{RecoveryError, RequestError};
use meshpay_protocol::ledger::{Action, LedgerStatus, Submission};
use meshpay_protocol::state::SignedState;
use meshpay_protocol::{Amount, ChannelPhase};

use crate::*;

const PAIR: [NodeIndex; 2] = [0, 1];

/// A pair at a ledger with revisions, after node 0 has paid [`AMOUNT`].
fn create_paid_pair() -> World {
    let mut world = World::new(&Setup::build_line(2));
    world.enable_revisions(&[PAIR]);
    world.pay(&PAIR, AMOUNT);
    world.deliver_all();
    world.sync_with_honest_nodes();
    world
}

fn close_pair(world: &mut World) {
    world.close_channel(0, 1, false);
    world.deliver_all();
    (0..2).for_each(|_| world.sync_with_honest_nodes());
}

fn get_balances(world: &World) -> [u64; 2] {
    PAIR.map(|node| world.get_ledger().get_balance(&world.get_identity(node).key()).0)
}

const PAID_OUT: [u64; 2] = [DEPOSIT - AMOUNT, DEPOSIT + AMOUNT];

#[test]
fn missing_revision_starts_a_recovery_that_applies_no_action() {
    let mut world = create_paid_pair();
    let image = world.clone();
    world.fund_account(0, 5, 1);
    world.sync_ledger(0);
    world.replace_ledger(&image, 2);
    world.close_channel(0, 1, true);
    world.sync_ledger(0);
    assert!(world.get_ledger().is_recovering());
    let id = world.get_channel(0, 1).id;
    assert_eq!(world.get_ledger().get_status(id), Some(LedgerStatus::Open));
    let status = world.get_recovery_status();
    assert_eq!(status.unheard_accounts, [world.get_identity(1).key()]);
    let mismatch = status.balance_mismatches[0];
    assert_eq!((mismatch.reported, mismatch.computed), (Amount(5), Amount::ZERO));
    let result = world.apply_recovery_step(RecoveryStep::End { skips_unheard: false });
    assert_eq!(result, Err(RequestError::Recovery(RecoveryError::UnheardAccounts(1))));
    world.fund_account(0, 5, 1);
    world.sync_ledger(1);
    assert_eq!(world.get_recovery_status().balance_mismatches, []);
    world.apply_recovery_step(RecoveryStep::End { skips_unheard: false }).unwrap();
    close_pair(&mut world);
    assert!(!world.get_ledger().is_recovering(), "the known loss has started another recovery");
    assert_eq!(get_balances(&world), [PAID_OUT[0] + 5, PAID_OUT[1]]);
}

#[test]
fn statement_of_a_wiped_node_starts_a_recovery() {
    let mut world = create_paid_pair();
    let image = world.clone();
    close_pair(&mut world);
    world.wipe(1);
    world.make_dishonest(0);
    world.replace_ledger(&image, 2);
    world.sync_ledger(1);
    assert!(world.get_ledger().is_recovering());
    world.complete_recovery();
    assert_eq!(get_balances(&world), PAID_OUT);
}

#[test]
fn second_rollback_to_recovered_records_starts_another_recovery() {
    let mut world = create_paid_pair();
    world.restore_ledger(&world.clone());
    world.complete_recovery();
    let (image, epoch) = (world.clone(), world.get_ledger().get_epoch());
    world.fund_account(0, 5, 1);
    world.sync_ledger(0);
    world.replace_ledger(&image, 2);
    world.sync_ledger(0);
    assert!(world.get_ledger().is_recovering() && world.get_ledger().get_epoch() != epoch);
}

#[test]
fn wallets_of_a_forked_copy_pause_the_ledger_once_and_then_follow_it() {
    let mut world = create_paid_pair();
    let real = world.clone();
    world.replace_ledger(&real, 2);
    close_pair(&mut world);
    world.open_channel(PAIR);
    world.replace_ledger(&real, 3);
    world.sync_ledger(0);
    assert!(world.get_ledger().is_recovering());
    world.apply_recovery_step(RecoveryStep::Dismiss).unwrap();
    world.sync_with_honest_nodes();
    let status = world.get_recovery_status();
    assert!(!status.is_recovering && status.unheard_accounts.is_empty());
    assert_eq!(world.get_ledger().audit().in_channels.0, 2 * DEPOSIT);
    assert_eq!(status.statements.len(), 2);
    for statement in status.statements {
        world.apply_recovery_step(RecoveryStep::RejectStatement(statement.id)).unwrap();
    }
    (0..2).for_each(|_| world.sync_with_honest_nodes());
    assert!(!world.get_ledger().is_recovering());
    assert_eq!(world.get_ledger().audit().supply.0, 2 * DEPOSIT);
    assert_eq!(get_balances(&world), PAID_OUT);
    world.reboot(0);
    world.open_channel(PAIR);
    world.deliver_all();
    assert_eq!(world.get_channel(0, 1).phase, ChannelPhase::Open);
}

#[test]
fn dismissed_recovery_does_not_excuse_a_later_missing_revision() {
    let mut world = create_paid_pair();
    let backup = world.clone();
    world.fund_account(0, 5, 1);
    world.sync_ledger(0);
    world.restore_ledger(&backup);
    world.apply_recovery_step(RecoveryStep::Dismiss).unwrap();
    world.sync_ledger(0);
    assert!(world.get_ledger().is_recovering());
}

#[test]
fn lost_channels_are_adopted_in_any_order_and_a_missing_deposit_is_a_debt() {
    let mut world = create_paid_pair();
    let backup = world.clone();
    for _ in 0..2 {
        world.reopen_channel(PAIR);
        world.pay(&PAIR, AMOUNT);
        world.deliver_all();
    }
    world.restore_ledger(&backup);
    world.sync_with_honest_nodes();
    // The first channel's payouts have funded the second. The books lack both later deposits of each node.
    let debts = world.get_recovery_status().debts;
    let owed = Vec::from_iter(debts.iter().map(|debt| (debt.account, debt.amount.0)));
    assert_eq!(owed, [(world.get_identity(0).key(), 2 * AMOUNT)]);
    world.complete_recovery();
    let audit = world.get_ledger().audit();
    assert!(audit.is_balanced() && audit.debts.0 == 2 * AMOUNT);
    PAIR.into_iter().for_each(|node| world.fund_account(node, 2 * DEPOSIT, 1));
    assert_eq!(world.get_recovery_status().debts, []);
    close_pair(&mut world);
    assert_eq!(get_balances(&world), [3 * (DEPOSIT - AMOUNT), 3 * (DEPOSIT + AMOUNT)]);
}

#[test]
fn late_statement_blocks_its_accounts_until_the_operator_adopts_it() {
    let mut world = create_paid_pair();
    let backup = world.clone();
    close_pair(&mut world);
    world.restore_ledger(&backup);
    world.end_recovery();
    world.fund_account(1, 5, 1);
    let address = world.get_identity(1).key().to_address();
    assert_eq!(world.withdraw(1, 5), Err(RequestError::UnheardAccount(address)));
    world.sync_ledger(1);
    let status = world.get_recovery_status();
    assert!(!status.is_recovering);
    assert_eq!(status.statements[0].effect, Some(StatementEffect::Pays));
    assert_eq!(world.withdraw(1, 5), Err(RequestError::UndecidedStatement(address)));
    assert!(matches!(world.get_channel(1, 0).phase, ChannelPhase::Closed { .. }));
    world.apply_recovery_step(RecoveryStep::AdoptStatement(status.statements[0].id)).unwrap();
    assert_eq!(world.withdraw(1, 5), Ok(()));
    assert_eq!(get_balances(&world), PAID_OUT);
}

#[test]
fn contradictory_close_is_held_and_its_adoption_takes_a_withdrawn_payout_back_as_a_debt() {
    let mut world = World::new(&Setup::build_line(2));
    world.back_up(0);
    let mut cheated = world.clone();
    world.pay(&PAIR, AMOUNT);
    world.deliver_all();
    close_pair(&mut world);
    // On the old records, node 0 closes with its old state while node 1 is away.
    cheated.close_channel(0, 1, true);
    cheated.sync_ledger(0);
    cheated.advance_time(32 * DAY);
    cheated.sync_ledger(0);
    cheated.withdraw(0, DEPOSIT).unwrap();
    world.advance_time(32 * DAY);
    world.restore_ledger(&cheated);
    world.sync_ledger(1);
    world.end_recovery();
    let statement = world.get_recovery_status().statements.remove(0);
    assert_eq!(statement.effect, Some(StatementEffect::Contradicts));
    assert_eq!(get_balances(&world), [0, DEPOSIT]);
    world.apply_recovery_step(RecoveryStep::AdoptStatement(statement.id)).unwrap();
    assert_eq!(get_balances(&world), [0, PAID_OUT[1]]);
    let audit = world.get_ledger().audit();
    assert!(audit.is_balanced() && audit.debts.0 == AMOUNT);
}

#[test]
fn close_without_a_statement_is_decided_by_the_operator_and_by_no_window() {
    let mut world = create_paid_pair();
    let (backup, first_id) = (world.clone(), world.get_channel(0, 1).id);
    world.reopen_channel(PAIR);
    world.make_dishonest(0);
    // Node 1 learns only of the second channel, from its peer.
    world.restore_key(1);
    world.restore_ledger(&backup);
    world.retransmit(1);
    world.retransmit(0);
    world.deliver_all();
    world.complete_recovery();
    let close = world.get_recovery_status().lost_closes.remove(0);
    assert_eq!(close.channel, first_id);
    let evidence = SignedState::new(
        &world.get_ledger().list_channels(&world.get_identity(0).key())[0].certificate.body.opening,
    );
    let submission = Box::new(Submission::new(evidence));
    let view = world.submit_actions(0, vec![Action::Submit { channel: first_id, submission }]);
    assert_eq!(view.rejections, []);
    world.advance_ledger_time(100 * DAY);
    assert!(matches!(world.get_ledger().get_status(first_id), Some(LedgerStatus::Disputed(_))));
    let assign = |payouts: [u64; 2]| RecoveryStep::AssignPayouts {
        channel: first_id,
        payouts: payouts.map(Amount),
    };
    let wrong_total = RecoveryError::WrongTotal(Amount(2 * DEPOSIT));
    assert_eq!(world.apply_recovery_step(assign([1, 2])), Err(RequestError::Recovery(wrong_total)));
    let payouts = close
        .parties
        .map(|party| PAID_OUT[usize::from(party.account != world.get_identity(0).key())]);
    (0..2).for_each(|_| world.apply_recovery_step(assign(payouts)).unwrap());
    assert!(world.apply_recovery_step(assign([0, 2 * DEPOSIT])).is_err());
    PAIR.into_iter().for_each(|node| world.fund_account(node, DEPOSIT, 1));
    assert_eq!(get_balances(&world), PAID_OUT);
}

#[test]
fn recovery_pauses_a_dispute_window_and_its_end_restarts_it() {
    let mut world = create_paid_pair();
    world.close_channel(0, 1, true);
    world.sync_ledger(0);
    world.advance_time(29 * DAY);
    world.sync_ledger(0);
    world.restore_ledger(&world.clone());
    world.advance_time(10 * DAY);
    world.sync_ledger(0);
    world.end_recovery();
    let id = world.get_channel(0, 1).id;
    let Some(LedgerStatus::Disputed(dispute)) = world.get_ledger().get_status(id) else {
        panic!("the window has ended during the recovery")
    };
    assert_eq!(dispute.ends_at, Some(world.get_time() + 30 * DAY));
}

#[test]
fn status_names_the_last_change_before_a_rollback_that_is_exposed_later() {
    for is_lost_run_new in [false, true] {
        let mut world = create_paid_pair();
        world.advance_time(DAY);
        world.sync_ledger(1);
        world.fund_account(0, 50, 1);
        let (image, image_time) = (world.clone(), world.get_time());
        if is_lost_run_new {
            world.replace_ledger(&image, 2);
        }
        world.advance_time(DAY);
        world.sync_ledger(1);
        world.withdraw(0, 30).unwrap();
        world.sync_ledger(0);
        world.advance_time(DAY);
        world.replace_ledger(&image, 3);
        world.advance_ledger_time(DAY);
        world.fund_account(1, 5, 1);
        world.sync_ledger(0);
        assert_eq!(world.get_recovery_status().records_time, image_time);
    }
}

#[test]
fn revision_of_an_ended_recovery_does_not_move_the_time_of_the_next_one_back() {
    let mut world = create_paid_pair();
    let backup = world.clone();
    world.advance_time(DAY);
    world.fund_account(0, 5, 1);
    world.sync_ledger(0);
    world.restore_ledger(&backup);
    world.advance_time(DAY);
    world.end_recovery();
    let end_time = world.get_time();
    world.advance_time(DAY);
    world.restore_ledger(&world.clone());
    world.sync_ledger(0);
    let status = world.get_recovery_status();
    assert_eq!((status.lost_run_count, status.records_time), (1, end_time));
}
