//! What a gateway can and cannot do with a node's syncs (U1 to U4).

use std::time::Duration;

use meshpay_conformance::{DAY, GatewayStep, LEDGER_SYNC_INTERVAL, Packet, Status, World};
use meshpay_protocol::Amount;
use meshpay_protocol::codec::{decode, encode};
use meshpay_protocol::ledger::{SealedAnswer, Signed};

use crate::*;

/// The payee's peer has submitted an unforced close, and the payee has deferred its consent (L9c).
fn create_deferred_consent() -> World {
    let mut world = create_committed();
    world.close_channel(RELAY_2, PAYEE, false);
    world.deliver_matching(Packet::is_channel_message);
    world.sync_ledger(RELAY_2);
    world.sync_through_gateway(PAYEE, |_| {});
    assert!(!world.get_channel(PAYEE, RELAY_2).is_frozen);
    world
}

#[test]
fn lock_settles_without_the_ledger_while_the_consent_is_deferred() {
    let mut world = create_deferred_consent();
    world.advance_time(Duration::from_secs(10));
    world.sync_through_gateway(PAYEE, |_| {});
    assert!(!world.get_channel(PAYEE, RELAY_2).is_frozen);
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn deferred_consent_ends_with_a_forced_close_a_reboot_or_the_grace_period() {
    let events: [fn(&mut World); 3] = [
        |world| {
            world.close_channel(RELAY_2, PAYEE, true);
            world.sync_ledger(RELAY_2);
        },
        |world| world.reboot(PAYEE),
        |world| world.advance_time(DAY),
    ];
    for (index, apply_event) in events.into_iter().enumerate() {
        let mut world = create_deferred_consent();
        world.drop_packets();
        apply_event(&mut world);
        for _ in 0..2 {
            world.sync_through_gateway(PAYEE, |_| {});
            world.advance_time(Duration::from_secs(10));
        }
        world.sync_through_gateway(PAYEE, |_| {});
        assert!(world.get_channel(PAYEE, RELAY_2).is_frozen, "event {index}");
        world.assert_heals();
    }
}

/// The first view of a dispute skips the filed commits of that channel (V14d), so the consent must not wait for the next.
#[test]
fn offerer_of_an_expired_funding_lock_defers_no_consent() {
    let mut world = create_line();
    world.reserve(&[RELAY_2, PAYEE], 20);
    world.deliver_all();
    world.advance_time(LEDGER_SYNC_INTERVAL);
    (PAYER..=PAYEE).for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    world.pay(&PATH, AMOUNT);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.close_channel(PAYEE, RELAY_2, false);
    world.deliver_matching(Packet::is_channel_message);
    world.sync_ledger(PAYEE);
    assert_eq!(world.get_channel(RELAY_2, PAYEE).funding.lock_count, 1);
    for _ in 0..2 {
        world.sync_through_gateway(RELAY_2, |_| {});
        world.advance_time(Duration::from_secs(10));
    }
    assert!(world.get_channel(RELAY_2, PAYEE).is_frozen);
    world.assert_heals();
}

#[test]
fn older_answer_does_not_replace_a_newer_account_balance() {
    let mut world = create_line();
    let older = world.send_to_gateway(PAYER);
    let newer = world.send_to_gateway(PAYER);
    world.apply_gateway_step(GatewayStep::Forward(older));
    world.add_funding(PAYER, 7);
    world.apply_gateway_step(GatewayStep::Forward(newer));
    world.apply_gateway_step(GatewayStep::Answer(newer));
    world.apply_gateway_step(GatewayStep::Answer(older));
    assert_eq!(world.get_engine(PAYER).get_account().1, Amount(7));
}

#[test]
fn answer_that_is_a_month_late_dates_no_lock() {
    let mut world = create_line();
    world.sync_through_gateway(PAYER, |world| world.advance_time(LEDGER_SYNC_INTERVAL));
    world.pay(&PATH, AMOUNT);
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn last_sync_is_as_old_as_the_time_in_its_answer() {
    let mut world = create_line();
    let time = world.get_time();
    world.sync_through_gateway(PAYER, |world| world.advance_time(20 * DAY));
    assert_eq!(world.get_engine(PAYER).get_account().0, time);
}

#[test]
fn sealed_sync_shows_a_gateway_nothing_and_restores_the_signed_view() {
    let mut world = create_line();
    world.close_channel(RELAY_2, RELAY_1, true);
    world.sync_ledger(RELAY_2);
    let (mut engine, mut ledger) = (world.get_engine(RELAY_1).clone(), world.get_ledger().clone());
    let (request, _) =
        engine.prepare_sync(Default::default(), Vec::new(), meshpay_protocol::SyncMode::Normal);
    let (sealed, listings) = engine.seal_request(&request).unwrap();
    let answer = ledger.handle_sealed_request(world.get_time(), &sealed).unwrap();
    let view = ledger.handle_sync_request(world.get_time(), &request).unwrap();
    assert_eq!(engine.open_answer(&answer, &listings).as_ref(), Some(&view));
    assert!(answer.count_bytes() < encode(&view).len(), "the unchanged listing is omitted");
    let key_bytes = encode(&request.signer);
    for bytes in [encode(&sealed), encode(&answer)] {
        assert!(!bytes.windows(key_bytes.len()).any(|window| window == key_bytes));
    }
    let gateway = world.get_identity(RELAY_2);
    assert_eq!(sealed.open(gateway), None);
    assert_eq!(world.get_engine(RELAY_2).open_answer(&answer, &listings), None);

    let (_, known_ids) = ledger.open_request(&sealed).unwrap();
    let forged = SealedAnswer::seal(gateway, Signed::sign(gateway, view.body), &known_ids).unwrap();
    assert_eq!(engine.open_answer(&forged, &listings), None);
    let bytes = encode(&answer);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert_eq!(decode(&altered).ok().and_then(|it| engine.open_answer(&it, &listings)), None);
    }
}
