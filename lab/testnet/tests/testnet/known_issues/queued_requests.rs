//! Requests that were answered with `queued`, and then lost, kept for ever or carried out unasked.

use meshpay_node::api::{ApiError, CloseMode, Request, Response};
use meshpay_testnet::{DEPOSIT_CENTS, expect_response};

use super::*;
use crate::uplink::{fund_account, open_window};

const PHONE: NodeIndex = 0;
const GATEWAY: NodeIndex = 1;
const FIRST_PEER: NodeIndex = 2;
const SECOND_PEER: NodeIndex = 3;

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

fn count_proposals(network: &mut TestNetwork) -> usize {
    expect_response!(network, PHONE, Request::ListProposals, Response::Proposals).len()
}

#[test]
#[should_panic(expected = "the second proposal has dropped the first")]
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
#[should_panic(expected = "the queued withdrawal is lost")]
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
#[should_panic(expected = "the later request has erased the warning")]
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
#[should_panic(expected = "the backup has repeated the refused refill")]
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
#[should_panic(expected = "the request is queued without a warning")]
fn newcomer_with_a_wrong_ledger_key_gets_a_warning() {
    let [control, actual] = [false, true].map(|is_key_wrong| {
        let mut network = Setup::create(4, &[[1, 2], [2, 3]]).start();
        fund_account(&mut network, PHONE, 5000);
        let mut disk = network.copy_disk(PHONE);
        if is_key_wrong {
            disk.channel_list.ledger_key = Some(network.get_info(GATEWAY).key);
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
    assert!(!control);
    assert!(!actual, "the request is queued without a warning");
}

#[test]
#[should_panic(expected = "the policy has spent the money of the queued proposal")]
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
