//! Requests that were answered with `queued`, across restarts and restores.

use std::time::Duration;

use meshpay_ledger::Ledger;
use meshpay_ledger::provision::derive_ledger_seed;
use meshpay_node::api::{ApiError, CloseMode, Request, Response};
use meshpay_protocol::ledger::RefillRefusal;
use meshpay_protocol::{Amount, ChannelId, Identity, NodeKey};
use meshpay_testnet::{DEPOSIT_CENTS, DiskState, NodeIndex, Setup, TestNetwork, expect_response};

use crate::known_issues::get_channel;
use crate::uplink::{fund_account, open_window};

const PHONE: NodeIndex = 0;
const GATEWAY: NodeIndex = 1;
const FIRST_PEER: NodeIndex = 2;
const SECOND_PEER: NodeIndex = 3;
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Starts a line whose gateway has had one window. The phone has 50.00 in its account.
fn start_after_window() -> TestNetwork {
    let mut network = Setup::create_line(5).start();
    fund_account(&mut network, PHONE, 5000);
    run_window(&mut network);
    network
}

fn run_window(network: &mut TestNetwork) {
    open_window(network, GATEWAY);
    network.advance_time(10 * MINUTE);
    network.set_ledger_reachable(GATEWAY, false);
    network.advance_time(10 * MINUTE);
}

fn build_proposal(network: &mut TestNetwork, peer: NodeIndex, cents: [u64; 2]) -> Request {
    let [deposit, peer_deposit] = cents.map(Amount);
    Request::OpenChannel {
        peer: network.get_address(peer),
        deposit,
        peer_deposit,
        is_private: false,
    }
}

#[track_caller]
fn queue_request(network: &mut TestNetwork, request: Request) {
    assert_eq!(network.send_request(PHONE, request).unwrap_err(), ApiError::LedgerQueued);
}

#[track_caller]
fn queue_proposal(network: &mut TestNetwork, peer: NodeIndex, cents: u64) {
    let request = build_proposal(network, peer, [cents, 0]);
    queue_request(network, request);
}

fn list_proposal_ids(network: &mut TestNetwork) -> Vec<ChannelId> {
    let proposals = expect_response!(network, PHONE, Request::ListProposals, Response::Proposals);
    proposals.iter().map(|it| it.id).collect()
}

fn count_proposals(network: &mut TestNetwork) -> usize {
    list_proposal_ids(network).len()
}

#[test]
fn queued_proposal_survives_a_restart_and_a_second_proposal() {
    let [control, actual] = [false, true].map(|has_second_proposal| {
        let mut network = start_after_window();
        queue_proposal(&mut network, FIRST_PEER, 1000);
        // The gateway forgets its copy of the request.
        [GATEWAY, PHONE].into_iter().for_each(|it| network.restart_node(it, DiskState::Intact));
        network.advance_time(MINUTE);
        if has_second_proposal {
            queue_proposal(&mut network, SECOND_PEER, 1000);
        }
        run_window(&mut network);
        network.list_channels(FIRST_PEER).len()
    });
    assert_eq!(control, 3);
    assert_eq!(actual, 3, "the second proposal has dropped the first");
}

#[test]
fn queued_withdrawal_survives_a_restart_while_the_gateway_is_away() {
    let [control, actual] = [false, true].map(|has_restarted| {
        let mut network = start_after_window();
        open_window(&mut network, GATEWAY);
        let request = build_proposal(&mut network, FIRST_PEER, [3000, 100]);
        let id = expect_response!(network, PHONE, request, Response::Proposed);
        network.connect_nodes([PHONE, 4]);
        network.stop_node(GATEWAY);
        queue_request(&mut network, Request::SyncLedger);
        queue_request(&mut network, Request::CloseChannel { id, mode: CloseMode::Cooperative });
        if has_restarted {
            network.restart_node(PHONE, DiskState::Intact);
        }
        network.restart_node(GATEWAY, DiskState::Intact);
        run_window(&mut network);
        count_proposals(&mut network)
    });
    assert_eq!(control, 0);
    assert_eq!(actual, 0, "the queued withdrawal is lost");
}

#[test]
fn rejection_of_a_queued_request_is_reported_although_the_next_succeeds() {
    let [control, actual] = [false, true].map(|has_second_proposal| {
        let mut network = start_after_window();
        queue_proposal(&mut network, FIRST_PEER, 6000);
        if has_second_proposal {
            queue_proposal(&mut network, SECOND_PEER, 1000);
        }
        run_window(&mut network);
        network.get_info(PHONE).queued_rejection
    });
    assert!(control.is_some());
    assert!(actual.is_some(), "the later request has erased the warning");
}

#[test]
fn backup_does_not_repeat_a_refused_refill() {
    let mut network = Setup::create_line(3).start();
    let id = network.list_channels(PHONE)[0].id;
    let request = Request::RefillChannel { id, deposit: Amount(DEPOSIT_CENTS + 8000) };
    network.send_request(PHONE, request).unwrap();
    network.advance_time(MINUTE);
    let backup = network.copy_disk(PHONE);
    open_window(&mut network, PHONE);
    network.wait_until("the refill is refused", |network| {
        network.list_channels(PHONE)[0].deposits.refusal.is_some()
    });
    fund_account(&mut network, PHONE, 8000);
    network.restart_node(PHONE, DiskState::Image(backup));
    network.advance_time(HOUR);
    let deposit = network.list_channels(PHONE)[0].deposits.own;
    assert_eq!(deposit.0, DEPOSIT_CENTS, "the backup has repeated the refused refill");
}

#[test]
fn newcomer_with_a_wrong_ledger_key_gets_a_warning() {
    // A mistyped key can be a curve point or not.
    let results = [None, Some(true), Some(false)].map(|is_wrong_key_valid| {
        let mut network = Setup::create(4, &[[1, 2], [2, 3]]).start();
        fund_account(&mut network, PHONE, 5000);
        let mut disk = network.copy_disk(PHONE);
        if let Some(is_valid) = is_wrong_key_valid {
            let mut keys = (1..=u8::MAX).map(|byte| NodeKey([byte; 32]));
            disk.channel_list.ledger_key = keys.find(|key| key.is_valid() == is_valid);
            assert!(disk.channel_list.ledger_key.is_some());
        }
        disk.channel_list.credential = None;
        disk.store = Default::default();
        network.restart_node(PHONE, DiskState::Image(disk));
        open_window(&mut network, GATEWAY);
        let request = build_proposal(&mut network, GATEWAY, [4000, 0]);
        let is_queued = matches!(network.send_request(PHONE, request), Err(ApiError::LedgerQueued));
        network.advance_time(HOUR);
        let info = network.get_info(PHONE);
        let has_warning = info.queued_rejection.or(info.ledger_mismatch).is_some();
        is_queued && count_proposals(&mut network) == 1 && !has_warning
    });
    assert_eq!(results, [false; 3], "the request is queued without a warning");
}

#[test]
fn refill_policy_leaves_the_money_of_a_queued_proposal() {
    let [kiosk, vendor, peer] = [2, 3, 4];
    let [control, actual] = [false, true].map(|has_restarted| {
        let mut network = Setup::create(5, &[[0, 1], [1, 2], [2, 3]]).start();
        fund_account(&mut network, kiosk, 10_000);
        run_window(&mut network);
        network.pay_invoice(kiosk, vendor, DEPOSIT_CENTS);
        let request = build_proposal(&mut network, peer, [8000, 0]);
        assert_eq!(network.send_request(kiosk, request).unwrap_err(), ApiError::LedgerQueued);
        if has_restarted {
            [GATEWAY, kiosk].into_iter().for_each(|it| network.restart_node(it, DiskState::Intact));
        }
        network.advance_time(10 * MINUTE);
        run_window(&mut network);
        let is_refilled = get_channel(&mut network, [kiosk, vendor]).deposits.own.0 > DEPOSIT_CENTS;
        assert!(is_refilled);
        network.list_channels(peer).len()
    });
    assert_eq!(control, 1);
    assert_eq!(actual, 1, "the policy has spent the money of the queued proposal");
}

fn queue_refill(network: &mut TestNetwork, cents: u64) {
    let (id, deposit) = (network.list_channels(PHONE)[0].id, Amount(DEPOSIT_CENTS + cents));
    network.send_request(PHONE, Request::RefillChannel { id, deposit }).unwrap();
    network.advance_time(MINUTE);
}

fn get_account_cents(network: &mut TestNetwork, node: NodeIndex) -> u64 {
    let key = network.get_info(node).key;
    network.ledger.get_balance(&key).0
}

#[test]
fn proposal_refill_and_withdrawal_survive_a_restart_together() {
    let mut network = start_after_window();
    open_window(&mut network, GATEWAY);
    let request = build_proposal(&mut network, SECOND_PEER, [500, 100]);
    let id = expect_response!(network, PHONE, request, Response::Proposed);
    network.set_ledger_reachable(GATEWAY, false);
    queue_proposal(&mut network, FIRST_PEER, 1000);
    queue_refill(&mut network, 2000);
    network.restart_node(PHONE, DiskState::Intact);
    queue_request(&mut network, Request::CloseChannel { id, mode: CloseMode::Cooperative });
    network.advance_time(HOUR);
    // One sync does all, so the phone need not be in range during the window.
    network.stop_node(PHONE);
    run_window(&mut network);
    network.restart_node(PHONE, DiskState::Intact);
    assert_eq!(get_account_cents(&mut network, PHONE), 2000);
    run_window(&mut network);
    assert_eq!(count_proposals(&mut network), 0);
    assert_eq!(network.get_info(PHONE).queued_rejection, None);
}

/// The ledger has refused the very sync that the backup has signed last.
#[test]
fn backup_does_not_repeat_a_refill_that_its_last_sync_has_carried() {
    let mut network = start_after_window();
    queue_refill(&mut network, 8000);
    network.stop_node(PHONE);
    let backup = network.copy_disk(PHONE);
    run_window(&mut network);
    network.restart_node(PHONE, DiskState::Image(backup));
    let (id, account) = (meshpay_ledger::wire::DepositId([9; 16]), network.get_info(PHONE).key);
    let deposit = meshpay_ledger::wire::Deposit { id, account, amount: Amount(8000) };
    network.ledger.deposit(deposit).unwrap();
    run_window(&mut network);
    assert_eq!(get_account_cents(&mut network, PHONE), 13_000);
    let deposits = network.list_channels(PHONE)[0].deposits;
    assert_eq!((deposits.queued, deposits.refusal), (None, Some(RefillRefusal::Superseded)));
}

#[test]
fn rejection_survives_a_restart_until_a_request_about_its_peer_succeeds() {
    let mut network = start_after_window();
    queue_proposal(&mut network, FIRST_PEER, 6000);
    queue_proposal(&mut network, SECOND_PEER, 7000);
    run_window(&mut network);
    network.restart_node(PHONE, DiskState::Intact);
    let text = network.get_info(PHONE).queued_rejection.unwrap();
    assert!(text.contains("60.00") && text.contains("70.00"), "{text}");
    queue_proposal(&mut network, FIRST_PEER, 1000);
    run_window(&mut network);
    let text = network.get_info(PHONE).queued_rejection.unwrap();
    assert!(!text.contains("60.00") && text.contains("70.00"), "{text}");
    network.suspend_nodes(14 * DAY);
    open_window(&mut network, GATEWAY);
    network.send_request(PHONE, Request::SyncLedger).unwrap();
    assert_eq!(network.get_info(PHONE).queued_rejection, None);
}

#[test]
fn cancelled_refill_is_not_delivered_by_its_gateway() {
    let mut network = start_after_window();
    queue_refill(&mut network, 2000);
    queue_refill(&mut network, 0);
    run_window(&mut network);
    assert_eq!(get_account_cents(&mut network, PHONE), 5000);
}

#[test]
fn wallet_without_the_ledger_key_keeps_its_refill_until_it_has_that_key() {
    let mut network = start_after_window();
    let mut disk = network.copy_disk(PHONE);
    let ledger_key = disk.channel_list.ledger_key.take();
    network.restart_node(PHONE, DiskState::Image(disk));
    queue_refill(&mut network, 2000);
    run_window(&mut network);
    assert_eq!(get_account_cents(&mut network, PHONE), 5000);
    let mut disk = network.copy_disk(PHONE);
    disk.channel_list.ledger_key = ledger_key;
    network.restart_node(PHONE, DiskState::Image(disk));
    run_window(&mut network);
    assert_eq!(get_account_cents(&mut network, PHONE), 3000);
}

#[test]
fn channel_to_the_gateway_opens_in_the_window_that_delivers_its_proposal() {
    let mut network = Setup::create(4, &[[1, 2], [2, 3]]).start();
    fund_account(&mut network, PHONE, 5000);
    run_window(&mut network);
    open_window(&mut network, GATEWAY);
    let request = build_proposal(&mut network, GATEWAY, [4000, 0]);
    network.send_request(PHONE, request).unwrap();
    // The gateway's next regular sync is 115 s away.
    network.advance_time(MINUTE);
    assert_eq!(network.list_channels(PHONE).len(), 1);
}

#[test]
fn refill_that_the_policy_has_queued_counts_on_the_day_of_its_delivery() {
    let [kiosk, vendor] = [2, 3];
    let mut network = Setup::create_line(4).start();
    fund_account(&mut network, kiosk, 1000);
    network.advance_time(HOUR);
    network.pay_invoice(kiosk, vendor, DEPOSIT_CENTS);
    network.set_ledger_reachable(kiosk, true);
    network.wait_until("the policy has queued a refill", |network| {
        get_channel(network, [kiosk, vendor]).deposits.queued.is_some()
    });
    network.set_ledger_reachable(kiosk, false);
    network.advance_time(DAY);
    assert_eq!(get_account_cents(&mut network, kiosk), 1000);
    open_window(&mut network, kiosk);
    network.advance_time(MINUTE);
    assert_eq!(get_account_cents(&mut network, kiosk), 500);
}

#[track_caller]
fn queue_withdrawal(network: &mut TestNetwork, id: ChannelId) {
    queue_request(network, Request::CloseChannel { id, mode: CloseMode::Cooperative });
}

/// Returns a network with a proposal at the ledger and a queued one of `cents` to the same peer, and both ids.
fn start_with_correction(cents: u64) -> (TestNetwork, [ChannelId; 2]) {
    let mut network = start_after_window();
    open_window(&mut network, GATEWAY);
    let request = build_proposal(&mut network, FIRST_PEER, [3000, 100]);
    expect_response!(network, PHONE, request, Response::Proposed);
    network.set_ledger_reachable(GATEWAY, false);
    let request = build_proposal(&mut network, FIRST_PEER, [cents, 100]);
    queue_request(&mut network, request);
    let ids = list_proposal_ids(&mut network).try_into().unwrap();
    (network, ids)
}

#[test]
fn withdrawal_of_one_of_two_proposals_to_a_peer_leaves_the_other_without_a_warning() {
    for (index, has_restarted) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut network, ids) = start_with_correction(300);
        queue_withdrawal(&mut network, ids[index]);
        network.advance_time(MINUTE);
        if has_restarted {
            network.restart_node(PHONE, DiskState::Intact);
        }
        run_window(&mut network);
        assert_eq!(list_proposal_ids(&mut network), [ids[1 - index]]);
        assert_eq!(network.get_info(PHONE).queued_rejection, None);
    }
}

#[test]
fn withdrawal_of_an_old_proposal_keeps_the_rejection_of_its_correction() {
    let (mut network, [old_id, new_id]) = start_with_correction(6000);
    queue_withdrawal(&mut network, old_id);
    run_window(&mut network);
    assert_eq!(count_proposals(&mut network), 0);
    assert!(network.get_info(PHONE).queued_rejection.unwrap().contains(&new_id.to_string()));
}

/// Starts a phone that has no account, and knows a gateway whose window has ended.
fn start_newcomer() -> TestNetwork {
    let mut network = Setup::create(4, &[[1, 2], [2, 3]]).start();
    open_window(&mut network, GATEWAY);
    network.send_request(PHONE, Request::SyncLedger).unwrap();
    network.set_ledger_reachable(GATEWAY, false);
    network.advance_time(10 * MINUTE);
    network
}

#[test]
fn proposal_of_a_newcomer_survives_a_restart_beside_a_withdrawal() {
    for is_off_in_window in [false, true] {
        let mut network = start_newcomer();
        fund_account(&mut network, PHONE, 5000);
        queue_proposal(&mut network, GATEWAY, 400);
        let id = list_proposal_ids(&mut network)[0];
        queue_withdrawal(&mut network, id);
        queue_proposal(&mut network, GATEWAY, 4000);
        network.advance_time(MINUTE);
        if is_off_in_window {
            network.stop_node(PHONE);
            run_window(&mut network);
        }
        network.restart_node(PHONE, DiskState::Intact);
        run_window(&mut network);
        assert_eq!(get_account_cents(&mut network, PHONE), 1000);
    }
}

/// Restores a newcomer's backup with a proposal that has failed since, and returns the cents that this has spent.
fn restore_refused_proposal(has_ledger_restarted: bool, has_synced_again: bool) -> u64 {
    let mut network = start_newcomer();
    queue_proposal(&mut network, GATEWAY, 4000);
    let backup = network.copy_disk(PHONE);
    run_window(&mut network);
    assert!(network.get_info(PHONE).queued_rejection.unwrap().contains("no account"));
    if has_ledger_restarted {
        let records = network.ledger.take_changes().into_iter().map(|(_, record)| record);
        network.ledger = Ledger::restore(Identity::from_seed(&derive_ledger_seed(0)), records);
        network.ledger.start_run(1);
    }
    fund_account(&mut network, PHONE, 5000);
    if has_synced_again {
        open_window(&mut network, GATEWAY);
        network.send_request(PHONE, Request::SyncLedger).unwrap();
    }
    network.restart_node(PHONE, DiskState::Image(backup));
    run_window(&mut network);
    assert_eq!(count_proposals(&mut network), 0);
    5000 - get_account_cents(&mut network, PHONE)
}

#[test]
fn backup_does_not_repeat_a_proposal_that_failed_without_an_account() {
    assert_eq!(restore_refused_proposal(false, false), 0);
    assert_eq!(restore_refused_proposal(true, true), 0);
}

/// An open bug of `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the backup has repeated the refused proposal")]
fn backup_of_a_newcomer_repeats_no_refused_proposal_after_a_restart_of_the_ledger() {
    let spent_cents = restore_refused_proposal(true, false);
    assert_eq!(spent_cents, 0, "the backup has repeated the refused proposal");
}

#[test]
fn backup_does_not_repeat_a_refill_that_was_made_and_cancelled_after_a_restart() {
    let mut network = Setup::create(4, &[[0, 1], [0, 2], [1, 2], [2, 3]]).start();
    fund_account(&mut network, PHONE, 5000);
    run_window(&mut network);
    let request_refill = |network: &mut TestNetwork, index: usize, cents: u64| {
        let (id, deposit) = (network.list_channels(PHONE)[index].id, Amount(DEPOSIT_CENTS + cents));
        network.send_request(PHONE, Request::RefillChannel { id, deposit }).unwrap();
        network.advance_time(MINUTE);
    };
    request_refill(&mut network, 0, 1000);
    network.restart_node(PHONE, DiskState::Intact);
    request_refill(&mut network, 1, 3000);
    let backup = network.copy_disk(PHONE);
    [1, 0].into_iter().for_each(|index| request_refill(&mut network, index, 0));
    run_window(&mut network);
    network.restart_node(PHONE, DiskState::Image(backup));
    run_window(&mut network);
    assert_eq!(get_account_cents(&mut network, PHONE), 5000);
}
