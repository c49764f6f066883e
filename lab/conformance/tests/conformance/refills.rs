//! Refills of an open channel (D1 to D5).

use std::sync::Arc;
use std::time::Duration;

use meshpay_conformance::{
    DEPOSIT, Forgery, GatewayStep, Packet, REFILL_FUNDS, Setup, Status, World,
};
use meshpay_ledger::wire::recovery::{RecoveryStep, StatementEffect};
use meshpay_protocol::ledger::{
    Action, Attestation, Claim, LedgerStatus, LockOutcome, Outcome, RefillRefusal, Signed,
    hash_statement,
};
use meshpay_protocol::limits::MAX_DAILY_REFILL_COUNT;
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Activity, Amount, ChannelPhase, DepositView, Lock, Message};

const KIOSK: usize = 0;
const VENDOR: usize = 1;
const ENDS: [usize; 2] = [KIOSK, VENDOR];
const REFILL: u64 = 500;
/// More than the opening's deposit.
const SALE: u64 = DEPOSIT + 200;
const SOLD: [i64; 2] = [-(SALE as i64), SALE as i64];

fn create_funded_line(node_count: usize) -> World {
    let mut world = World::new(&Setup::build_line(node_count));
    world.fund_refills();
    world.back_up_ledger();
    world
}

/// The kiosk has refilled the channel, and has spent a part of the refill.
fn create_spent() -> World {
    let mut world = create_funded_line(2);
    world.refill_channel(ENDS, REFILL);
    let payment = world.pay(&ENDS, SALE);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    world
}

fn get_account_cents(world: &World, node: usize) -> u64 {
    world.get_ledger().get_balance(&world.get_identity(node).key()).0
}

fn get_deposits(world: &World) -> DepositView {
    world.get_channel(KIOSK, VENDOR).deposits
}

fn get_ledger_status(world: &World) -> LedgerStatus {
    world.get_ledger().get_status(world.get_channel(VENDOR, KIOSK).id).unwrap()
}

#[test]
fn peer_learns_a_refill_without_the_ledger() {
    let mut world = create_spent();
    let deposits = world.get_channel(VENDOR, KIOSK).deposits;
    assert_eq!([deposits.own.0, deposits.peer.0], [DEPOSIT, DEPOSIT + REFILL]);
    assert_eq!(get_account_cents(&world, KIOSK), REFILL_FUNDS - REFILL);
    assert_eq!(world.get_ledger().audit().in_channels.0, 2 * DEPOSIT + REFILL);
    assert_eq!(world.assert_heals(), SOLD);
}

#[test]
fn owned_money_is_the_same_at_every_step_of_a_refill() {
    let mut world = create_funded_line(2);
    let assert_owned = |world: &World| {
        let owned = ENDS.map(|node| world.compute_holdings(node).sum_owned());
        assert_eq!(owned, [Some(Amount(DEPOSIT + REFILL_FUNDS)); 2]);
    };
    world.request_refill(ENDS, REFILL);
    assert_owned(&world);
    world.send_one_sync(KIOSK, false);
    assert_owned(&world);
    world.sync_ledger(VENDOR);
    assert_owned(&world);
    world.sync_ledger(KIOSK);
    assert_owned(&world);
    world.deliver_all();
    assert_owned(&world);
    assert_eq!(world.compute_holdings(KIOSK).balance.0, DEPOSIT + REFILL);
}

#[test]
fn own_refill_from_the_peer_makes_an_earlier_account_unconfirmed() {
    let mut world = create_funded_line(2);
    world.back_up(KIOSK);
    let before_refill = world.clone();
    world.refill_channel(ENDS, REFILL);
    world.deliver_all();
    let after_refill = world.clone();
    world.restore(KIOSK);
    // The view that the restored node gets was signed before a delayed request applied the refill.
    world.replace_ledger(&before_refill, 1);
    world.send_one_sync(KIOSK, true);
    world.replace_ledger(&after_refill, 2);
    world.deliver_all();
    assert_eq!(world.compute_holdings(KIOSK).sum_owned(), None);
    world.sync_ledger(KIOSK);
    assert_eq!(world.compute_holdings(KIOSK).sum_owned(), Some(Amount(DEPOSIT + REFILL_FUNDS)));
}

#[test]
fn queued_refill_survives_a_boot_and_enters_the_history_once() {
    let mut world = create_funded_line(2);
    world.request_refill(ENDS, REFILL);
    world.reboot(KIOSK);
    assert_eq!(get_deposits(&world).queued, Some(Amount(DEPOSIT + REFILL)));
    world.sync_ledger(KIOSK);
    world.reboot(KIOSK);
    world.refill_channel(ENDS, REFILL + 30);
    let refills = world.list_activities(KIOSK).into_iter().filter_map(|activity| match activity {
        Activity::ChannelRefilled { amount, .. } => Some(amount.0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(refills), [30, REFILL]);
    assert_eq!(get_deposits(&world).queued, None);
}

#[test]
fn refused_refill_does_not_apply_when_its_request_is_repeated_after_a_deposit() {
    let mut world = create_funded_line(2);
    world.request_refill(ENDS, REFILL_FUNDS + 1);
    world.delay_sync(KIOSK);
    world.sync_ledger(KIOSK);
    let deposits = get_deposits(&world);
    assert_eq!(
        (deposits.queued, deposits.refusal),
        (None, Some(RefillRefusal::InsufficientBalance))
    );
    world.fund_account(KIOSK, 1, 0);
    world.deliver_sync(0);
    world.sync_ledger(KIOSK);
    assert_eq!(get_account_cents(&world, KIOSK), REFILL_FUNDS + 1);
    world.refill_channel(ENDS, REFILL_FUNDS + 1);
    assert_eq!((get_account_cents(&world, KIOSK), get_deposits(&world).refusal), (0, None));
}

#[test]
fn refused_refill_stays_queued_while_a_later_sync_can_apply_it() {
    let mut world = create_funded_line(2);
    world.request_refill(ENDS, REFILL_FUNDS + 1);
    let first_index = world.send_to_gateway(KIOSK);
    world.delay_sync(KIOSK);
    world.apply_gateway_step(GatewayStep::Forward(first_index));
    let mut steps = world.list_gateway_steps().into_iter();
    world.apply_gateway_step(steps.find(|step| !step.is_fault()).unwrap());
    let deposits = get_deposits(&world);
    assert_eq!(
        (deposits.queued, deposits.refusal),
        (Some(Amount(DEPOSIT + REFILL_FUNDS + 1)), None)
    );
    world.fund_account(KIOSK, 1, 0);
    world.deliver_sync(0);
    world.sync_ledger(KIOSK);
    let deposits = get_deposits(&world);
    assert_eq!((deposits.own.0, deposits.refusal), (DEPOSIT + REFILL_FUNDS + 1, None));
}

#[test]
fn disputed_channel_takes_no_refill() {
    let mut world = create_funded_line(2);
    world.close_channel(VENDOR, KIOSK, true);
    world.sync_ledger(VENDOR);
    world.refill_channel(ENDS, REFILL);
    assert_eq!(get_deposits(&world).refusal, Some(RefillRefusal::ChannelClosing));
    assert_eq!(get_deposits(&world).own.0, DEPOSIT);
    assert_eq!(world.assert_heals(), [0, 0]);
}

#[test]
fn only_a_party_refills_and_only_within_the_limits() {
    let mut world = create_funded_line(3);
    let channel = world.get_channel(KIOSK, VENDOR).id;
    let build_refill = |cents| Action::Refill { channel, deposit: Amount(cents) };
    assert_eq!(world.submit_actions(2, vec![build_refill(DEPOSIT + 1)]).rejections.len(), 1);
    let view = world.submit_actions(KIOSK, vec![build_refill(u64::MAX), build_refill(1)]);
    assert_eq!(
        Vec::from_iter(view.refused_refills.iter().map(|it| it.refusal)),
        [RefillRefusal::TotalTooLarge]
    );
    let refills = (1..=MAX_DAILY_REFILL_COUNT + 1).map(|cents| build_refill(DEPOSIT + cents));
    let view = world.submit_actions(KIOSK, refills.collect());
    assert_eq!(
        Vec::from_iter(view.refused_refills.iter().map(|it| it.refusal)),
        [RefillRefusal::QuotaReached]
    );
    assert_eq!(get_account_cents(&world, KIOSK), REFILL_FUNDS - MAX_DAILY_REFILL_COUNT);
    assert_eq!(get_account_cents(&world, 2), REFILL_FUNDS);
}

#[test]
fn close_returns_a_refill_that_the_peer_never_saw() {
    let mut world = create_funded_line(2);
    world.refill_channel(ENDS, REFILL);
    world.drop_packets();
    world.close_channel(VENDOR, KIOSK, true);
    [VENDOR, KIOSK, VENDOR].into_iter().for_each(|node| world.sync_ledger(node));
    let ChannelPhase::Closed { own_payout, peer_payout } = world.get_channel(KIOSK, VENDOR).phase
    else {
        panic!("{world:?}");
    };
    assert_eq!([own_payout.0, peer_payout.0], [DEPOSIT + REFILL, DEPOSIT]);
}

#[test]
fn reboot_after_a_close_with_an_unapplied_refill_loses_no_history() {
    let mut world = create_funded_line(2);
    world.request_refill(ENDS, REFILL);
    world.send_one_sync(KIOSK, false);
    world.close_channel(VENDOR, KIOSK, true);
    world.drop_packets();
    world.reboot(KIOSK);
    world.drop_packets();
    [VENDOR, KIOSK, VENDOR].into_iter().for_each(|node| world.sync_ledger(node));
    assert_eq!(world.assert_heals(), [0, 0]);
}

#[test]
fn hub_channel_takes_no_refill() {
    let mut world = create_funded_line(3);
    world.refill_channel(ENDS, REFILL);
    world.reserve_at_hub(&[0, 1, 2], 10);
    world.deliver_all();
    let (state, side) = world.get_state(KIOSK, VENDOR);
    let refill = *state.sides[side].refill.clone().unwrap();
    let refill = Operation::Refill { refill, endorsement: Box::new(refill.signature) };
    let version = world.get_state(2, KIOSK).0.version;
    world.deliver_forged_list([KIOSK, 2], Forgery::Concurrent, &[refill]);
    assert_eq!(world.get_state(2, KIOSK).0.version, version);
    world.deliver_forged_list([KIOSK, 2], Forgery::Concurrent, &[Operation::Close]);
    assert_eq!(world.get_state(2, KIOSK).0.version, version + 1);
}

#[test]
fn node_that_has_only_its_key_takes_a_pending_refill_that_it_has_endorsed() {
    for path in [&ENDS[..], &[KIOSK, VENDOR, 2]] {
        let mut world = create_funded_line(3);
        world.refill_channel([VENDOR, 2], REFILL);
        world.deliver_all();
        world.refill_channel(ENDS, REFILL);
        world.deliver_matching(is_without_refill);
        world.drop_packets();
        assert_eq!(world.get_channel(VENDOR, KIOSK).peer_balance.0, DEPOSIT);
        world.restore_key(VENDOR);
        world.deliver_all();
        let payment = world.pay(path, SALE);
        world.deliver_all();
        assert_eq!(world.get_status(payment), Some(Status::Saved), "{path:?}");
        assert_eq!(world.get_engine(VENDOR).get_ledger_key(), None);
        world.assert_heals();
    }
}

/// Returns whether the kiosk can pay the vendor `cents`.
fn try_payment(world: &mut World, cents: u64) -> bool {
    let payment = world.pay(&ENDS, cents);
    world.deliver_all();
    world.get_status(payment) == Some(Status::Saved)
}

/// The vendor has only its key, and has refused the kiosk's refill.
fn create_refused_refill() -> World {
    let mut world = create_funded_line(2);
    world.back_up(VENDOR);
    world.restore_key(VENDOR);
    world.deliver_all();
    world.refill_channel(ENDS, REFILL);
    assert!(try_payment(&mut world, DEPOSIT - 100));
    assert!(!try_payment(&mut world, 200));
    assert_eq!(world.get_channel(VENDOR, KIOSK).peer_balance.0, 100);
    assert_eq!(world.get_channel(KIOSK, VENDOR).get_spendable_balance().0, 100);
    world
}

#[test]
fn depositor_withholds_a_new_refill_until_its_restored_peer_has_pinned_a_ledger() {
    let pinning_steps: [fn(&mut World); 3] = [
        |world| world.sync_ledger(VENDOR),
        |world| world.restore(VENDOR),
        |world| {
            world.sync_ledger(VENDOR);
            world.drop_packets();
            world.sync_ledger(KIOSK);
        },
    ];
    for pin_ledger in pinning_steps {
        let mut world = create_refused_refill();
        pin_ledger(&mut world);
        world.deliver_all();
        assert!(try_payment(&mut world, 201));
        world.assert_heals();
    }
}

#[test]
fn close_returns_a_refused_refill() {
    let mut world = create_refused_refill();
    world.close_channel(KIOSK, VENDOR, false);
    world.deliver_all();
    world.sync_with_honest_nodes();
    assert_eq!(get_account_cents(&world, KIOSK), REFILL_FUNDS + 100);
}

#[test]
fn node_that_has_only_its_key_settles_a_recovered_lock_that_a_refill_funds() {
    let mut world = create_funded_line(2);
    world.refill_channel(ENDS, REFILL);
    let payment = world.pay(&ENDS, SALE);
    world.deliver_matching(|packet| !matches!(packet.get_message(), Message::Secret { .. }));
    assert_eq!(world.get_status(payment), Some(Status::Committed));
    world.restore_key(VENDOR);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(world.assert_heals(), SOLD);
}

/// The vendor has only its key, and has taken its channel from a certificate that the kiosk has signed. That key may
/// be the one of an earlier ledger.
fn create_forged_certifier() -> World {
    let mut world = create_funded_line(2);
    world.forge_certifier(ENDS);
    world
}

#[test]
fn restored_node_rejects_the_refill_of_an_earlier_ledger() {
    let mut world = create_forged_certifier();
    let refill = world.forge_refill(ENDS, REFILL, REFILL - 1);
    world.deliver_forged_list(ENDS, Forgery::Concurrent, &[refill]);
    let peer_balance = world.get_channel(VENDOR, KIOSK).peer_balance;
    assert_eq!(peer_balance.0, DEPOSIT, "the vendor has taken the refill");
}

#[test]
fn pinned_node_rejects_a_refill_that_it_has_endorsed_at_an_earlier_ledger() {
    let mut world = create_funded_line(2);
    let refill = world.forge_refill(ENDS, REFILL, REFILL);
    world.deliver_forged_list(ENDS, Forgery::Concurrent, &[refill]);
    assert_eq!(world.get_channel(VENDOR, KIOSK).peer_balance.0, DEPOSIT);
}

#[test]
fn view_of_a_certifier_sets_no_key_account_or_refill() {
    let mut world = create_forged_certifier();
    let refill = *world.forge_refill(ENDS, REFILL, REFILL).get_refill().unwrap();
    let (side, holdings) = (world.get_state(KIOSK, VENDOR).1, world.compute_holdings(VENDOR));
    world.forge_view(ENDS, |view| {
        view.balance = Some(Amount(1_000_000));
        view.channels[0].refills.insert(side.opposite(), &refill);
    });
    assert_eq!(world.get_engine(VENDOR).get_ledger_key(), None);
    assert!(world.get_engine(VENDOR).is_restored());
    assert_eq!(world.compute_holdings(VENDOR), holdings);
    world.sync_ledger(VENDOR);
    assert_eq!(world.compute_holdings(VENDOR).sum_owned(), Some(Amount(DEPOSIT + REFILL_FUNDS)));
}

#[test]
fn certifier_adds_no_lock_beyond_the_total_or_to_a_known_outcome() {
    let mut world = create_forged_certifier();
    world.close_channel(KIOSK, VENDOR, true);
    world.drop_packets();
    world.sync_ledger(KIOSK);
    let offerer = world.get_state(KIOSK, VENDOR).1;
    let signer = world.get_identity(KIOSK).clone();
    let mut deliver_outcome = |index, cents| {
        let lock = world.forge_lock(&ENDS, cents, 1).0;
        let locks = vec![LockOutcome { offerer, index, lock, claim: Claim::Pending }];
        let outcome = Outcome { payouts: [Amount(1 + index); 2], locks, ..Outcome::default() };
        world.forge_view(ENDS, |view| {
            let opening = &view.channels[0].certificate.body.opening;
            let statement_id = hash_statement(opening, Some(&outcome));
            let attestation = Attestation { statement_id, submitted_ranks: None };
            view.attestations.insert(opening.to_channel_id(), Signed::sign(&signer, attestation));
            view.channels[0].status = LedgerStatus::Closed(outcome);
        });
        Vec::from_iter(world.get_channel(VENDOR, KIOSK).locks.iter().map(|lock| lock.amount.0))
    };
    assert_eq!(deliver_outcome(0, 2 * DEPOSIT + 1), [0; 0]);
    assert_eq!(deliver_outcome(0, 10), [10]);
    assert_eq!(deliver_outcome(1, 20), [10]);
}

#[test]
fn certifier_of_one_channel_decides_no_other() {
    let mut world = create_funded_line(3);
    world.forge_certifier(ENDS);
    world.reboot(2);
    world.deliver_all();
    assert_eq!(world.get_engine(VENDOR).find_gateway_ledger_key(), None);
    world.close_channel(2, VENDOR, true);
    world.sync_ledger(2);
    world.forge_view(ENDS, |_| {});
    assert_eq!(world.get_channel(VENDOR, 2).phase, ChannelPhase::Open);
}

#[test]
fn restored_node_takes_a_channel_only_from_its_peer() {
    let mut world = create_funded_line(3);
    let kiosk = world.get_identity(KIOSK).clone();
    let genuine = world.get_ledger().list_channels(&world.get_identity(2).key()).remove(0);
    let certificate = Box::new(Signed::sign(&kiosk, genuine.certificate.body));
    world.make_dishonest(KIOSK);
    world.restore_key(VENDOR);
    world.deliver_forged(KIOSK, VENDOR, Message::Certificate(certificate));
    assert_eq!(world.get_engine(VENDOR).iter_channels().count(), 0);
}

#[test]
fn release_merges_with_a_forged_refill_that_raises_the_balance_to_the_maximum() {
    const LOCK: u64 = 10;
    const TOTAL: u64 = Amount::MAX.0 - DEPOSIT + LOCK;
    let mut world = create_forged_certifier();
    let refill = world.forge_refill(ENDS, TOTAL, TOTAL);
    // The vendor releases a lock whose terms it cannot read.
    let (lock, ..) = world.forge_lock(&ENDS, LOCK, 1);
    let lock =
        Arc::new(Lock { deadline: lock.deadline + Duration::from_secs(1), ..(*lock).clone() });
    world.deliver_forged_list(ENDS, Forgery::Concurrent, &[Operation::Add(lock)]);
    world.deliver_forged_list(ENDS, Forgery::Concurrent, &[refill]);
    assert_eq!(world.get_channel(VENDOR, KIOSK).peer_balance.0, Amount::MAX.0 + LOCK);
}

#[test]
fn first_sync_after_a_restore_closes_a_channel_with_a_refill_that_was_endorsed_at_an_earlier_ledger()
 {
    let mut world = create_forged_certifier();
    let refill = world.forge_refill(ENDS, REFILL, REFILL);
    world.deliver_forged_list(ENDS, Forgery::Concurrent, &[refill]);
    assert_eq!(world.get_channel(VENDOR, KIOSK).peer_balance.0, DEPOSIT + REFILL);
    world.sync_ledger(VENDOR);
    assert!(!world.get_channel(VENDOR, KIOSK).is_usable());
    assert_eq!(world.get_ledger().get_epoch(), None);
    world.pass_sync_interval();
    world.pass_sync_interval();
    assert_eq!(get_account_cents(&world, VENDOR), REFILL_FUNDS + DEPOSIT);
}

#[test]
fn recovery_books_a_refill_that_only_the_peer_returns() {
    let mut world = create_spent();
    world.restore_ledger_backup();
    world.sync_ledger(VENDOR);
    let status = world.get_recovery_status();
    assert_eq!(status.statements[0].effect, Some(StatementEffect::Refills));
    world.end_recovery();
    assert_eq!(get_account_cents(&world, KIOSK), REFILL_FUNDS - REFILL);
    assert_eq!(world.assert_heals(), SOLD);
}

#[test]
fn recovery_books_the_refills_in_a_lost_outcome() {
    let mut world = create_spent();
    world.close_channel(KIOSK, VENDOR, false);
    world.deliver_all();
    world.sync_with_honest_nodes();
    let balances = ENDS.map(|node| get_account_cents(&world, node));
    assert_eq!(balances, [REFILL_FUNDS + DEPOSIT - SALE, REFILL_FUNDS + DEPOSIT + SALE]);
    world.restore_ledger_backup();
    world.complete_recovery();
    assert_eq!(ENDS.map(|node| get_account_cents(&world, node)), balances);
    assert!(world.get_ledger().audit().is_balanced());
}

/// The recovery has ended without the refill. The kiosk has withdrawn its account, and both have agreed to a close.
fn create_close_of_lost_refill() -> World {
    let mut world = create_spent();
    world.close_channel(KIOSK, VENDOR, false);
    world.deliver_all();
    world.restore_ledger_backup();
    world.end_recovery();
    world.apply_recovery_step(RecoveryStep::SkipAccount(world.get_identity(KIOSK).key())).unwrap();
    world.withdraw(KIOSK, REFILL_FUNDS).unwrap();
    world.send_one_sync(VENDOR, false);
    assert!(matches!(get_ledger_status(&world), LedgerStatus::Disputed(_)));
    world
}

#[test]
fn close_with_a_lost_refill_waits_for_the_operator_who_adopts_it_as_a_debt() {
    let mut world = create_close_of_lost_refill();
    let status = world.get_recovery_status();
    assert!(status.lost_closes.is_empty());
    world.apply_recovery_step(RecoveryStep::AdoptStatement(status.statements[0].id)).unwrap();
    assert_eq!(get_account_cents(&world, VENDOR), REFILL_FUNDS + DEPOSIT + SALE);
    let debt = world.get_ledger().get_debt(&world.get_identity(KIOSK).key());
    assert_eq!(debt.0, SALE - DEPOSIT);
    assert!(world.get_ledger().audit().is_balanced());
}

#[test]
fn operator_assigns_the_payouts_of_a_close_whose_refill_it_has_rejected() {
    let mut world = create_close_of_lost_refill();
    let statement = world.get_recovery_status().statements.remove(0);
    world.apply_recovery_step(RecoveryStep::RejectStatement(statement.id)).unwrap();
    assert_eq!(world.get_recovery_status().lost_closes[0].channel, statement.channel);
    let payouts = [Amount(DEPOSIT); 2];
    let step = RecoveryStep::AssignPayouts { channel: statement.channel, payouts };
    world.apply_recovery_step(step).unwrap();
    assert_eq!(get_ledger_status(&world).get_outcome().unwrap().payouts, payouts);
    assert!(world.get_ledger().audit().is_balanced());
}

#[test]
fn declared_lock_that_spends_a_lost_refill_becomes_pending_after_the_adoption() {
    let mut world = create_funded_line(2);
    world.reboot(KIOSK);
    world.refill_channel(ENDS, REFILL);
    world.pay(&ENDS, SALE);
    // The list that holds the refill and the lock never arrives.
    world.deliver_matching(|packet| packet.sender == VENDOR || is_without_refill(packet));
    world.drop_packets();
    assert_eq!(world.get_channel(KIOSK, VENDOR).locks.len(), 1);
    assert_eq!(world.get_channel(VENDOR, KIOSK).deposits.peer.0, DEPOSIT);
    world.restore_ledger_backup();
    world.end_recovery();
    world.close_channel(KIOSK, VENDOR, true);
    [KIOSK, KIOSK, VENDOR, KIOSK, VENDOR].into_iter().for_each(|node| world.sync_ledger(node));
    assert!(matches!(get_ledger_status(&world), LedgerStatus::Disputed(_)));
    let id = world.get_recovery_status().statements[0].id;
    world.apply_recovery_step(RecoveryStep::AdoptStatement(id)).unwrap();
    assert_eq!(get_ledger_status(&world).get_outcome().unwrap().locks[0].lock.amount.0, SALE);
}

/// Whether `packet` carries no pending list with a refill.
fn is_without_refill(packet: &Packet) -> bool {
    let snapshot = packet.get_message().get_handshake().and_then(|it| it.snapshot.as_ref());
    let update = packet.get_message().get_update().or(snapshot.map(|it| &it.update));
    update.is_none_or(|update| {
        !update.pending_list.iter().flatten().any(|it| matches!(it, Operation::Refill { .. }))
    })
}
