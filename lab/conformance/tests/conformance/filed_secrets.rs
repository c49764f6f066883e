//! What the secrets that a payer files at the ledger disclose, and which channels they close (M5).

use std::time::Duration;

use meshpay_conformance::{DAY, Status};
use meshpay_ledger::limits::{MAX_LISTED_PROOF_TAG_COUNT, MAX_LISTED_SECRET_COUNT};
use meshpay_protocol::codec::encode;
use meshpay_protocol::ledger::{Action, EncryptedRequest, EncryptedSecrets, SecretQuery};
use meshpay_protocol::message::PartSet;
use meshpay_protocol::{ChannelPhase, Condition, Identity, Proof, Receipt, Secret, Terms};

use crate::*;

/// The first part has saved the payment, and the second is open on both hops.
fn create_saved_with_open_part() -> World {
    let mut world = crate::split::create_half_settled();
    world.exchange(PAYER, RELAY_1);
    world.drop_packets();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world
}

fn sync_after(world: &mut World, duration: Duration, nodes: &[NodeIndex]) {
    world.advance_time(duration);
    nodes.iter().for_each(|node| world.sync_ledger(*node));
    world.drop_packets();
}

/// Whether the next sync of `node` contains the hash of the lock that `RELAY_2` forwards.
fn has_lock_hash_in_sync(world: &World, node: NodeIndex) -> bool {
    let hash = encode(&get_incoming_lock(world, RELAY_2, PAYER).condition.hash);
    let request = encode(&world.get_engine(node).clone().prepare_sync(Vec::new()));
    request.windows(hash.len()).any(|window| window == hash)
}

#[test]
fn payer_sync_does_not_name_an_open_part() {
    let mut world = create_saved_with_open_part();
    assert!(!has_lock_hash_in_sync(&world, PAYER));
    sync_after(&mut world, DAY, &[PAYER]);
    assert!(!has_lock_hash_in_sync(&world, PAYER), "the payer's visit names the lock");
}

#[test]
fn rebooted_payee_sync_does_not_name_an_open_part() {
    let (mut world, _) = crate::split::create_committed_parts();
    assert!(!has_lock_hash_in_sync(&world, PAYEE));
    world.reboot(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    assert!(!has_lock_hash_in_sync(&world, PAYEE), "the payee's visit names the lock");
}

#[test]
fn relay_keeps_its_channel_with_a_payee_that_holds_the_proof() {
    for has_filing in [false, true] {
        let mut world = create_saved_with_open_part();
        let nodes = if has_filing { &[PAYER, PAYEE, RELAY_2][..] } else { &[PAYEE, RELAY_2] };
        for day_count in [20, 11] {
            sync_after(&mut world, day_count * DAY, nodes);
        }
        let is_open = world.get_channel(RELAY_2, PAYEE).phase == ChannelPhase::Open;
        assert!(is_open, "the channel is open on day 31, has_filing: {has_filing}");
    }
}

fn create_ledger_identity() -> Identity {
    Identity::from_seed(&[255; 32])
}

fn list_actions(world: &World, node: NodeIndex) -> Vec<Action> {
    world.get_engine(node).clone().prepare_sync(Vec::new()).body.actions
}

/// What the ledger reads in the query of the next sync of `node`.
fn decrypt_query(world: &World, node: NodeIndex) -> Option<SecretQuery> {
    list_actions(world, node).into_iter().find_map(|action| match action {
        Action::QuerySecrets(it) => {
            it.decrypt(&create_ledger_identity(), &world.get_identity(node).key())
        }
        _ => None,
    })
}

/// What the ledger reads in the first filing of the payer's next sync.
fn decrypt_filing(world: &World) -> EncryptedSecrets {
    let filing = list_actions(world, PAYER).into_iter().find_map(|action| match action {
        Action::FileSecrets(it) => {
            it.decrypt(&create_ledger_identity(), &world.get_identity(PAYER).key())
        }
        _ => None,
    });
    filing.expect("the payer files secrets")
}

fn contains_bytes(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[test]
fn ledger_reads_no_condition_in_a_filing_or_in_a_query_for_it() {
    let mut world = create_saved_with_open_part();
    let lock = get_incoming_lock(&world, RELAY_2, PAYER);
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    sync_after(&mut world, DAY, &[PAYEE, RELAY_2, PAYER]);
    for node in [PAYEE, RELAY_2, PAYER] {
        let query = decrypt_query(&world, node).unwrap();
        assert!(query.prefix_bit_count == 0 && query.conditions.is_empty());
        assert!(query.prefixes.iter().all(|prefix| prefix.0 == [0; 32]));
    }
    assert_eq!(list_actions(&world, RELAY_2).len(), 1);
    let (filing, condition) = (decrypt_filing(&world), lock.condition);
    for field in [&condition.hash.0[..], &condition.terms_hash.0, &condition.payee.0] {
        assert!(!contains_bytes(&encode(&filing), field));
    }
    // A relay can derive the filing's key.
    assert!(!contains_bytes(&encode(&list_actions(&world, PAYER)), &filing.key.0));
}

#[test]
fn recorded_query_has_no_answer_in_the_sync_of_another_account() {
    let mut world = create_saved_with_open_part();
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    sync_after(&mut world, DAY, &[PAYEE, PAYER]);
    let actions = list_actions(&world, PAYEE);
    let counts = [PAYEE, RELAY_2]
        .map(|node| world.submit_actions(node, actions.clone()).secrets.filings.len());
    assert_eq!(counts, [1, 0]);
}

/// The payer files more secrets of other locks than one answer holds.
fn file_other_secrets(world: &mut World) {
    let lock = get_incoming_lock(world, RELAY_2, PAYER);
    let (payer, payee) = (world.get_identity(PAYER), world.get_identity(PAYEE).key());
    let actions = (0..2 * MAX_LISTED_SECRET_COUNT).map(|index| {
        let other = Lock { payload: encode(&index), ..Lock::clone(&lock) };
        let set = PartSet { secrets: Vec::new(), receipt: None };
        let filing = EncryptedSecrets::encrypt(payer, &payee, &other, &set, &[]).unwrap();
        let ledger = create_ledger_identity().key();
        Action::FileSecrets(EncryptedRequest::encrypt(payer, &ledger, &filing).unwrap())
    });
    assert_eq!(world.submit_actions(PAYER, actions.collect()).rejections, []);
}

#[test]
fn wiped_payee_finds_its_secrets_among_more_filings_than_one_answer_holds() {
    let mut world = create_saved_with_open_part();
    file_other_secrets(&mut world);
    world.wipe(PAYEE);
    sync_after(&mut world, 29 * DAY, &[PAYER, PAYEE, RELAY_2]);
    sync_after(&mut world, 29 * DAY, &[PAYER, PAYEE, RELAY_2]);
    sync_after(&mut world, 29 * DAY, &[PAYEE]);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn payee_files_the_proof_of_a_part_a_day_before_its_relay_would_close() {
    let mut world = create_saved_with_open_part();
    sync_after(&mut world, 29 * DAY + DAY / 2, &[PAYER, PAYEE, RELAY_2]);
    sync_after(&mut world, DAY, &[RELAY_2]);
    assert_eq!(world.get_channel(RELAY_2, PAYEE).phase, ChannelPhase::Open);
}

/// A known issue (`journal/bugs/early-close-for-an-intact-payee.md`).
#[test]
#[should_panic(expected = "the channel is open on day 31")]
fn relay_keeps_its_channel_although_it_syncs_before_the_payee_files() {
    let mut world = create_saved_with_open_part();
    sync_after(&mut world, 20 * DAY, &[PAYER, PAYEE, RELAY_2]);
    sync_after(&mut world, 11 * DAY, &[RELAY_2]);
    let is_open = world.get_channel(RELAY_2, PAYEE).phase == ChannelPhase::Open;
    assert!(is_open, "the channel is open on day 31");
}

/// A known issue (`journal/bugs/visits-name-the-ends-of-a-part.md`).
#[test]
#[should_panic(expected = "a submitted lock leads to the payer's filing")]
fn ledger_cannot_match_a_filing_to_a_submitted_lock() {
    let mut world = create_saved_with_open_part();
    sync_after(&mut world, DAY, &[PAYER]);
    let key = EncryptedSecrets::derive_key(&get_incoming_lock(&world, PAYEE, RELAY_2));
    assert_ne!(
        key,
        Some(decrypt_filing(&world).key),
        "a submitted lock leads to the payer's filing"
    );
}

#[test]
fn secrets_of_a_committed_payer_close_and_settle_nothing_without_a_filed_proof() {
    let (mut world, _) = crate::split::create_committed_parts();
    world.reboot(PAYEE);
    world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
    sync_after(&mut world, 29 * DAY, &PATH);
    assert!(!decrypt_filing(&world).has_receipt());
    assert!(decrypt_query(&world, PAYEE).unwrap().conditions.is_empty());
    sync_after(&mut world, 29 * DAY, &PATH);
    world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
    for relay in [RELAY_1, RELAY_2] {
        assert_eq!(world.get_channel(relay, PAYEE).phase, ChannelPhase::Open);
        assert_eq!(count_locks(&world, relay, PAYEE), 1);
    }
    assert_eq!(world.assert_heals(), PAID);
}

/// `node` boots if `is_rebooted`, and reaches the ledger for two exchanges.
fn make_short_contact(world: &mut World, node: NodeIndex, is_rebooted: bool) {
    if is_rebooted {
        world.reboot(node);
    }
    (0..2).for_each(|_| world.send_one_sync(node, true));
    world.drop_packets();
}

fn assert_paid_whole_with_short_contacts(mut world: World, is_rebooted: bool) {
    world.wipe(PAYEE);
    for _ in 0..5 {
        sync_after(&mut world, 24 * DAY, &[PAYER, RELAY_1, PAYEE]);
        make_short_contact(&mut world, RELAY_2, is_rebooted);
    }
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE], "the payee has the whole amount");
}

#[test]
fn wiped_payee_is_paid_whole_although_its_relay_has_two_exchanges_per_contact() {
    for is_rebooted in [false, true] {
        assert_paid_whole_with_short_contacts(create_saved_with_open_part(), is_rebooted);
    }
}

/// A known issue (`journal/bugs/close-for-secrets-in-a-short-contact.md`).
#[test]
#[should_panic(expected = "the payee has the whole amount")]
fn two_exchanges_per_contact_suffice_among_more_filings_than_one_answer_holds() {
    let mut world = create_saved_with_open_part();
    file_other_secrets(&mut world);
    assert_paid_whole_with_short_contacts(world, true);
}

/// A known issue (`journal/bugs/close-for-secrets-in-a-short-contact.md`).
#[test]
#[should_panic(expected = "the channel is open on day 31")]
fn relay_keeps_its_channel_among_more_proofs_than_one_answer_holds() {
    let mut world = create_saved_with_open_part();
    let (lock, payee) = (get_incoming_lock(&world, RELAY_2, PAYER), world.get_identity(PAYEE));
    let actions = (0_u32..).filter_map(|index| {
        let secret = Secret(std::array::from_fn(|byte_index| index.to_be_bytes()[byte_index % 4]));
        let terms = Terms {
            payer: payee.key(),
            payee: payee.key(),
            payment_id: crate::split::PAYMENT_ID,
            invoice_id: None,
            // The ledger lists the tags in the order of the hashes.
            hash: Some(secret.to_hash()).filter(|hash| *hash < lock.condition.hash)?,
            amount: lock.amount,
            deadline: lock.deadline,
            blinding: None,
        };
        let condition =
            Condition { hash: terms.hash, terms_hash: terms.to_digest(), payee: terms.payee };
        let proof = Proof { secret, receipt: Receipt::sign(payee, terms).signature };
        Some(Action::FileProof { condition, proof })
    });
    let actions = actions.take(MAX_LISTED_PROOF_TAG_COUNT).collect();
    assert_eq!(world.submit_actions(PAYER, actions).rejections, []);
    sync_after(&mut world, 20 * DAY, &[PAYER, PAYEE, RELAY_2]);
    sync_after(&mut world, 11 * DAY, &[PAYEE, RELAY_2]);
    let is_open = world.get_channel(RELAY_2, PAYEE).phase == ChannelPhase::Open;
    assert!(is_open, "the channel is open on day 31");
}

#[test]
fn rebooted_relay_sees_the_filed_proof_without_naming_the_lock() {
    let mut world = create_saved_with_open_part();
    sync_after(&mut world, 20 * DAY, &[PAYER, PAYEE, RELAY_2]);
    sync_after(&mut world, 11 * DAY, &[PAYEE]);
    make_short_contact(&mut world, RELAY_2, true);
    assert_eq!(world.get_channel(RELAY_2, PAYEE).phase, ChannelPhase::Resuming);
    assert!(decrypt_query(&world, RELAY_2).unwrap().conditions.is_empty());
}

#[test]
fn rebooted_payee_asks_for_the_secrets_in_its_first_exchange() {
    let mut world = create_saved_with_open_part();
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    sync_after(&mut world, DAY, &[PAYEE, PAYER]);
    world.reboot(PAYEE);
    assert!(decrypt_query(&world, PAYEE).is_some());
}

#[test]
fn relay_closes_for_filed_secrets_behind_1024_older_locks() {
    let other_paths = [4, 6, 8, 10, 12, 14].map(|payer| [payer, RELAY_2, payer + 1]);
    let paths = [[PAYER, RELAY_1, PAYEE], [PAYER, RELAY_2, PAYEE]];
    let hops = paths.iter().chain(&other_paths).flat_map(|path| path.windows(2));
    let mut world = World::new(&Setup::build_graph(&Vec::from_iter(hops.map(|it| [it[0], it[1]]))));
    for path in other_paths {
        for _ in 0..6 {
            (0..32).for_each(|_| _ = world.pay(&path, 1));
            world.deliver_channel_messages();
            world.drop_packets();
        }
        assert_eq!(count_locks(&world, RELAY_2, path[2]), 192);
    }
    world.advance_time(Duration::from_secs(1));
    let payment = world.start_payment([PAYER, PAYEE], AMOUNT, None);
    for (path, cents) in paths.iter().zip([4, 6]) {
        world.start_part(payment, path, cents);
        world
            .deliver_matching(|it| it.sender.max(it.receiver) < 4 && it.get_kind() != Kind::Secret);
    }
    let secrets = world.take_packet(PAYER, Kind::Secret);
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    world.wipe(PAYEE);
    sync_after(&mut world, 31 * DAY, &[PAYER, RELAY_2]);
    assert_ne!(world.get_channel(RELAY_2, PAYEE).phase, ChannelPhase::Open);
    assert_eq!(world.get_channel(RELAY_2, 5).phase, ChannelPhase::Open);
}

/// A known issue (`journal/bugs/visits-name-the-ends-of-a-part.md`).
#[test]
#[should_panic(expected = "the payee's visit names the lock on day 31")]
fn payee_sync_does_not_name_a_lock_that_is_open_for_31_days() {
    let mut world = create_saved_with_open_part();
    sync_after(&mut world, 20 * DAY, &[PAYEE]);
    assert!(!has_lock_hash_in_sync(&world, PAYEE));
    world.advance_time(11 * DAY);
    let is_named = (0..3).any(|_| {
        let is_named = has_lock_hash_in_sync(&world, PAYEE);
        world.send_one_sync(PAYEE, true);
        is_named
    });
    assert!(!is_named, "the payee's visit names the lock on day 31");
}

/// Whether a query of `RELAY_2` names `condition` in one of its syncs on day 31.
fn has_condition_in_relay_query(world: &mut World, condition: &Condition) -> bool {
    sync_after(world, 20 * DAY, &[PAYER, RELAY_2]);
    world.advance_time(11 * DAY);
    (0..3).any(|_| {
        world.send_one_sync(RELAY_2, true);
        decrypt_query(world, RELAY_2).is_some_and(|query| query.conditions.contains(condition))
    })
}

/// A known issue (`journal/bugs/part-of-a-payment-saved-late.md`).
#[test]
#[should_panic(expected = "the relay knows the condition of another part")]
fn relay_of_a_committed_part_learns_no_condition_of_another_part() {
    let (mut world, _) = crate::split::create_committed_parts();
    let other_lock = get_incoming_lock(&world, RELAY_1, PAYER);
    assert_ne!(other_lock.condition, get_incoming_lock(&world, RELAY_2, PAYER).condition);
    let is_named = has_condition_in_relay_query(&mut world, &other_lock.condition);
    assert!(!is_named, "the relay knows the condition of another part");
}
