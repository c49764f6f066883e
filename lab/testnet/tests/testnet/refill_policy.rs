//! What a kiosk deposits by itself.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::wire::{Adjustment, AdjustmentKind, Command, Deposit, DepositId};
use meshpay_node::RefillOptions;
use meshpay_node::api::{CloseMode, Request, Response};
use meshpay_protocol::Amount;
use meshpay_protocol::ledger::RefillRefusal;
use meshpay_protocol::limits::{MAX_AUTOMATIC_CHANNEL_COUNT, MAX_DAILY_REFILL_COUNT};
use meshpay_protocol::text::Contact;
use meshpay_testnet::{DEPOSIT_CENTS, DiskState, NodeIndex, Setup, TestNetwork};

use crate::uplink::{fund_account, open_window};

const CUSTOMER: NodeIndex = 0;
const GATEWAY: NodeIndex = 1;
const KIOSK: NodeIndex = 2;
const VENDOR: NodeIndex = 3;
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Starts a line in which only the kiosks' sides toward the vendor are scarce, after a first window.
fn start_market(options: RefillOptions, account_cents: u64) -> TestNetwork {
    let mut setup = Setup::create_line(4);
    setup.channels[0].deposits[0] = Amount(100 * DEPOSIT_CENTS);
    setup.configs.iter_mut().for_each(|config| config.refills = options);
    let mut network = setup.start();
    fund_account(&mut network, GATEWAY, account_cents);
    fund_account(&mut network, KIOSK, account_cents);
    run_window(&mut network);
    network
}

fn run_window(network: &mut TestNetwork) {
    open_window(network, GATEWAY);
    network.advance_time(Duration::from_secs(600));
    network.set_ledger_reachable(GATEWAY, false);
}

fn sell_for_a_day(network: &mut TestNetwork, cents: u64) {
    network.pay_invoice(CUSTOMER, VENDOR, cents);
    network.advance_time(DAY);
    run_window(network);
}

fn get_account_cents(network: &mut TestNetwork, node: NodeIndex) -> u64 {
    let key = network.get_info(node).key;
    network.ledger.get_balance(&key).0
}

#[test]
fn daily_window_lets_a_vendor_sell_four_times_its_channel_although_the_kiosks_reboot() {
    let mut network = start_market(RefillOptions::default(), 10 * DEPOSIT_CENTS);
    for _ in 0..5 {
        sell_for_a_day(&mut network, 8000);
        network.restart_node(KIOSK, DiskState::Intact);
        network.restart_node(GATEWAY, DiskState::Intact);
        network.advance_time(Duration::from_secs(60));
    }
    let balances = network.get_idle_balances();
    assert_eq!(balances[VENDOR], DEPOSIT_CENTS + 40_000);
    let account_cents = get_account_cents(&mut network, KIOSK);
    assert_eq!(balances[KIOSK] + account_cents, 12 * DEPOSIT_CENTS + 5 * 2);
    assert!(account_cents > 4 * DEPOSIT_CENTS, "{account_cents}");
}

#[test]
fn kiosk_with_a_connection_refills_only_if_its_operator_allows_it() {
    for (only_in_outage, expected_cents) in [(true, 10_000), (false, 5000)] {
        let mut network =
            start_market(RefillOptions { only_in_outage, ..RefillOptions::default() }, 10_000);
        network.set_ledger_reachable(KIOSK, true);
        network.advance_time(Duration::from_secs(3600));
        network.pay_invoice(CUSTOMER, VENDOR, 9000);
        network.advance_time(Duration::from_secs(3600));
        assert_eq!(get_account_cents(&mut network, KIOSK), expected_cents);
    }
}

#[test]
fn minute_without_the_ledger_causes_no_refill() {
    let mut network = start_market(RefillOptions::default(), 10_000);
    open_window(&mut network, KIOSK);
    open_window(&mut network, GATEWAY);
    network.pay_invoice(CUSTOMER, VENDOR, 9000);
    network.set_ledger_reachable(KIOSK, false);
    network.restart_node(KIOSK, DiskState::Intact);
    network.advance_time(Duration::from_secs(5));
    network.send_request(KIOSK, Request::SyncLedger).unwrap();
    network.advance_time(Duration::from_secs(55));
    network.set_ledger_reachable(KIOSK, true);
    network.advance_time(Duration::from_secs(600));
    [GATEWAY, KIOSK].into_iter().for_each(|node| network.set_ledger_reachable(node, false));
    assert_eq!(get_account_cents(&mut network, KIOSK), 10_000);
    network.advance_time(Duration::from_secs(3600));
    run_window(&mut network);
    assert_eq!(get_account_cents(&mut network, KIOSK), 5000);
}

#[test]
fn channel_that_lasts_gets_no_refill() {
    let mut network = start_market(RefillOptions::default(), 10 * DEPOSIT_CENTS);
    sell_for_a_day(&mut network, 2000);
    assert_eq!(get_account_cents(&mut network, KIOSK), 10 * DEPOSIT_CENTS);
}

#[test]
fn sales_before_a_disk_loss_are_no_outflow() {
    let mut network = start_market(RefillOptions::default(), 10 * DEPOSIT_CENTS);
    (0..4).for_each(|_| sell_for_a_day(&mut network, 1500));
    network.disconnect_nodes([KIOSK, VENDOR]);
    network.restart_node(KIOSK, DiskState::Empty);
    run_window(&mut network);
    network.connect_nodes([KIOSK, VENDOR]);
    sell_for_a_day(&mut network, 1500);
    assert_eq!(get_account_cents(&mut network, KIOSK), 10 * DEPOSIT_CENTS);
}

#[test]
fn refills_stay_within_the_operators_limits_across_a_reboot() {
    let default = RefillOptions::default();
    for (options, expected_cents) in [
        (RefillOptions { max_daily_percent: 0, ..default }, 10_000),
        (RefillOptions { max_daily_percent: 20, ..default }, 8000),
        (RefillOptions { min_account_cents: 9000, ..default }, 9000),
    ] {
        let mut network = start_market(options, 10_000);
        sell_for_a_day(&mut network, 9000);
        network.restart_node(KIOSK, DiskState::Intact);
        network.advance_time(Duration::from_secs(300));
        run_window(&mut network);
        assert_eq!(get_account_cents(&mut network, KIOSK), expected_cents, "{options:?}");
    }
}

#[test]
fn kiosk_matches_a_newcomers_deposit_up_to_its_limit() {
    for (deposit_cents, kiosk_cents, is_opened) in
        [(3000, 2000, true), (3000, 2001, false), (1000, 1001, false)]
    {
        let mut setup = Setup::create(4, &[[0, 1], [1, 2]]);
        setup.configs[KIOSK].refills.max_newcomer_cents = 2000;
        let mut network = setup.start();
        fund_account(&mut network, KIOSK, 10_000);
        fund_account(&mut network, VENDOR, 10_000);
        open_window(&mut network, GATEWAY);
        let (peer, deposit) = (network.get_address(KIOSK), Amount(deposit_cents));
        let request = Request::OpenChannel {
            peer,
            deposit,
            peer_deposit: Amount(kiosk_cents),
            is_private: false,
        };
        network.send_request(VENDOR, request).unwrap();
        network.advance_time(Duration::from_secs(300));
        assert_eq!(network.list_channels(VENDOR).len(), usize::from(is_opened), "{kiosk_cents}");
        if is_opened {
            network.pay_invoice(CUSTOMER, VENDOR, kiosk_cents);
        }
    }
}

/// Lets the vendor ask for one cent of the kiosk, which it names as of `kind`. Returns whether the channel opens.
fn propose_matched_channel(mut setup: Setup, kind: NodeKind) -> bool {
    setup.configs[KIOSK].refills.max_newcomer_cents = 2000;
    let mut network = start_without_gateways(setup);
    [KIOSK, VENDOR].into_iter().for_each(|node| network.set_ledger_reachable(node, true));
    let key = network.get_info(KIOSK).key;
    let peer = Contact { key, kind, locator: Vec::new(), hints: Vec::new() }.to_string();
    let (deposit, peer_deposit) = (Amount(1), Amount(1));
    let request = Request::OpenChannel { peer, deposit, peer_deposit, is_private: false };
    network.send_request(VENDOR, request).unwrap();
    network.send_request(KIOSK, Request::SyncLedger).unwrap();
    network.advance_time(Duration::from_secs(5));
    get_account_cents(&mut network, KIOSK) < 10_000
}

#[test]
fn kiosk_matches_no_proposal_that_names_it_as_a_phone() {
    for (kind, is_opened) in [(NodeKind::Kiosk, true), (NodeKind::Phone, false)] {
        assert_eq!(propose_matched_channel(Setup::create(4, &[]), kind), is_opened, "{kind:?}");
    }
}

#[test]
fn kiosk_matches_no_newcomer_beyond_the_limit_of_automatic_channels() {
    for (channel_count, is_opened) in
        [(MAX_AUTOMATIC_CHANNEL_COUNT - 1, true), (MAX_AUTOMATIC_CHANNEL_COUNT, false)]
    {
        let peers = VENDOR + 1..VENDOR + 1 + channel_count;
        let mut setup = Setup::create(peers.end, &Vec::from_iter(peers.map(|it| [KIOSK, it])));
        setup.links.clear();
        assert_eq!(propose_matched_channel(setup, NodeKind::Kiosk), is_opened, "{channel_count}");
    }
}

/// Starts `setup` without gateways, with 100.00 in the accounts of the kiosk and the vendor.
fn start_without_gateways(mut setup: Setup) -> TestNetwork {
    setup.configs.iter_mut().for_each(|config| config.is_gateway = false);
    let mut network = setup.start();
    [KIOSK, VENDOR].into_iter().for_each(|node| fund_account(&mut network, node, 10_000));
    network
}

/// Gives the kiosk one view, and disconnects it before the ledger gets what the policy has queued.
fn deliver_one_view(network: &mut TestNetwork) {
    network.set_ledger_reachable(KIOSK, true);
    network.send_request(KIOSK, Request::SyncLedger).unwrap();
    network.set_ledger_reachable(KIOSK, false);
}

#[test]
fn refused_refill_does_not_count_against_the_daily_budget() {
    let mut setup = Setup::create_line(4);
    setup.configs[KIOSK].refills.only_in_outage = false;
    let mut network = start_without_gateways(setup);
    network.pay_invoice(KIOSK, VENDOR, DEPOSIT_CENTS);
    deliver_one_view(&mut network);
    let (account, amount) = (network.get_info(KIOSK).key, Amount(10_000));
    let (id, kind, note) = (DepositId([8; 16]), AdjustmentKind::Withdrawal, String::new());
    let withdrawal = Adjustment { id, account, amount, kind, note };
    network.ledger.apply_command(Command::Adjust(withdrawal)).unwrap();
    let channels = network.list_channels(KIOSK);
    let queued: Amount = channels.iter().map(|it| it.deposits.get_queued_amount()).sum();
    network.set_ledger_reachable(KIOSK, true);
    network.wait_until("the refill is refused", |network| {
        network.list_channels(KIOSK).iter().any(|it| it.deposits.refusal.is_some())
    });

    // Half of this account covers the same refill again.
    let amount = Amount(2 * queued.0 + 200);
    network.ledger.deposit(Deposit { id: DepositId([9; 16]), account, amount }).unwrap();
    network.advance_time(Duration::from_secs(3600));
    let refilled_cents = amount.0 - get_account_cents(&mut network, KIOSK);
    assert!(
        refilled_cents >= queued.0,
        "the refused refill has reduced the daily budget: refilled_cents = {refilled_cents}, queued = {queued:?}"
    );
}

#[test]
fn refill_beyond_the_ledgers_quota_is_not_repeated_at_once() {
    let mut setup = Setup::create(4, &[[KIOSK, VENDOR]]);
    setup.configs[KIOSK].refills.only_in_outage = false;
    let mut network = start_without_gateways(setup);
    network.set_ledger_reachable(KIOSK, true);
    let id = network.list_channels(KIOSK)[0].id;
    for cents in 1..=MAX_DAILY_REFILL_COUNT {
        let deposit = Amount(DEPOSIT_CENTS + cents);
        network.send_request(KIOSK, Request::RefillChannel { id, deposit }).unwrap();
        network.send_request(KIOSK, Request::SyncLedger).unwrap();
    }
    network.pay_invoice(KIOSK, VENDOR, DEPOSIT_CENTS);
    network.advance_time(Duration::from_secs(600));
    let deposits = network.list_channels(KIOSK)[0].deposits;
    assert_eq!((deposits.queued, deposits.refusal), (None, Some(RefillRefusal::QuotaReached)));
}

#[test]
fn withdrawn_proposal_does_not_count_against_the_daily_budget() {
    let mut setup = Setup::create(4, &[[0, 1], [1, 2]]);
    setup.configs[KIOSK].refills.max_newcomer_cents = 5000;
    let mut network = start_without_gateways(setup);
    network.set_ledger_reachable(VENDOR, true);
    let (peer, peer_deposit) = (network.get_address(KIOSK), Amount(5000));
    let build_request = |deposit| Request::OpenChannel {
        peer: peer.clone(),
        deposit,
        peer_deposit,
        is_private: false,
    };
    let Ok(Response::Proposed(id)) = network.send_request(VENDOR, build_request(Amount(5000)))
    else {
        panic!("expected a proposal");
    };
    deliver_one_view(&mut network);
    network
        .send_request(VENDOR, Request::CloseChannel { id, mode: CloseMode::Cooperative })
        .unwrap();
    network.set_ledger_reachable(KIOSK, true);
    network.advance_time(Duration::from_secs(600));
    assert_eq!(get_account_cents(&mut network, KIOSK), 10_000);

    network.send_request(VENDOR, build_request(Amount(6000))).unwrap();
    network.advance_time(Duration::from_secs(3600));
    let channel_count = network.list_channels(VENDOR).len();
    assert_eq!(channel_count, 1, "the withdrawn proposal has reduced the daily budget");
}
