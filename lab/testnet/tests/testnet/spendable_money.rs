//! Quotes, payments and the balance agree on what each kind of channel can spend.

mod random_wallets;

use std::time::Duration;

use meshpay_ledger::provision::ChannelPlan;
use meshpay_node::api::{Request, Response};
use meshpay_protocol::{Amount, FailureReason, HistoryState, Party, PaymentStatus, ReleaseCause};
use meshpay_testnet::{FEE_CENTS, NodeIndex, Setup, TestNetwork, expect_response};

use crate::known_issues::{create_setup, skip_time, try_payment};

const PAYER: NodeIndex = 0;
const RELAY: NodeIndex = 1;
const HUB: NodeIndex = 2;
const VENDOR: NodeIndex = 3;
const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Starts a line in which the payer has 50.00, and also hears the hub.
fn start_line() -> TestNetwork {
    let channels = [([PAYER, RELAY], 5000), ([RELAY, HUB], 40_000), ([HUB, VENDOR], 20_000)];
    let mut setup = create_setup(&channels, &[RELAY, HUB]);
    setup.links.push([PAYER, HUB]);
    setup.start()
}

/// Lets time pass until the payer's first reservation has `remaining_lifetime`. All nodes reboot a minute earlier.
fn age_reservations(network: &mut TestNetwork, remaining_lifetime: Duration) {
    let Some(expiry) = network.list_reservations(PAYER).iter().map(|it| it.expiry).min() else {
        return;
    };
    skip_time(network, (expiry - network.get_now().wall) - remaining_lifetime - MINUTE);
    network.advance_time(MINUTE);
}

/// Pays `invoice` within `timeout`. Returns the fee, or the reason of the failure.
fn pay_within(
    network: &mut TestNetwork,
    invoice: &str,
    timeout: Duration,
) -> Result<Amount, FailureReason> {
    let mut request = network.build_pay_request(invoice, None);
    request.timeout = timeout;
    match network.send_payment(PAYER, request).status {
        PaymentStatus::Saved { path, .. } => Ok(path.unwrap().fee),
        PaymentStatus::Failed(reason, _) => Err(reason),
        status => panic!("the payment is {status:?}"),
    }
}

/// Returns the result of the quote of a new invoice of the vendor, and that of its payment.
fn quote_and_pay(network: &mut TestNetwork, cents: u64) -> [Result<Amount, FailureReason>; 2] {
    let (_, invoice) = network.create_invoice(VENDOR, cents);
    let quote = network.request_quote(PAYER, &invoice, None, None);
    [quote.map(|quote| quote.fee), pay_within(network, &invoice, 30 * SECOND)]
}

#[test]
fn quote_predicts_a_payment_whose_deadline_follows_the_expiry_of_its_hub_channel() {
    for (remaining_lifetime, expected) in [(12 * HOUR, None), (20 * SECOND, Some("no_liquidity"))] {
        let mut network = start_line();
        network.open_hub_channel(PAYER, HUB, 4000);
        age_reservations(&mut network, remaining_lifetime);
        assert_eq!(network.probe_funds(PAYER).max_payable >= Amount(3000), expected.is_none());
        let reasons = quote_and_pay(&mut network, 3000).map(|it| it.err().map(|it| it.as_str()));
        assert_eq!(reasons, [expected; 2]);
    }
}

#[test]
fn payment_with_the_timeout_of_a_day_spends_a_hub_channel_on_its_last_day() {
    // The second amount also needs the ledger channel, whose part shares the date.
    for cents in [3000, 4500] {
        let mut network = start_line();
        network.open_hub_channel(PAYER, HUB, 4000);
        age_reservations(&mut network, 12 * HOUR);
        let (_, invoice) = network.create_invoice(VENDOR, cents);
        let start = network.get_now().monotonic;
        pay_within(&mut network, &invoice, DAY).unwrap();
        assert!(network.get_now().monotonic - start < 5 * SECOND);
    }
}

#[test]
fn wall_clock_that_is_ahead_leaves_both_hub_channels_of_a_hub_spendable() {
    let mut network = start_line();
    for _ in 0..2 {
        network.open_hub_channel(PAYER, HUB, 1000);
    }
    network.set_ledger_reachable(PAYER, true);
    age_reservations(&mut network, 5 * DAY);
    network.set_clock_offset(PAYER, 6 * DAY.as_secs() as i64);
    network.stop_node(RELAY);
    for _ in 0..2 {
        network.pay_invoice(PAYER, VENDOR, 800);
    }
}

#[test]
fn quote_counts_the_slots_of_a_hub_channel() {
    for (cents, expected) in
        [(7500, None), (8500, Some(FailureReason::TooManyParts { part_count: 8 }))]
    {
        let last_relays = Vec::from_iter(4..14);
        let mut channels = vec![([PAYER, RELAY], 10_002), ([RELAY, HUB], 50_000)];
        channels
            .extend(last_relays.iter().flat_map(|&it| [([HUB, it], 2000), ([it, VENDOR], 1000)]));
        let mut network =
            create_setup(&channels, &[&last_relays[..], &[RELAY, HUB]].concat()).start();
        network.open_hub_channel(PAYER, HUB, 10_000);
        assert_eq!(quote_and_pay(&mut network, cents).map(Result::err), [expected; 2]);
    }
}

/// Starts a town in which both routes to the vendor, of 30.00 each, pass one channel with `shared_cents`.
fn start_with_shared_channel(shared_cents: u64) -> TestNetwork {
    let last_relay = 4;
    let channels = [
        ([PAYER, RELAY], 20_000),
        ([RELAY, HUB], shared_cents),
        ([HUB, VENDOR], 3000),
        ([HUB, last_relay], 9000),
        ([last_relay, VENDOR], 3000),
    ];
    create_setup(&channels, &[RELAY, HUB, last_relay]).start()
}

#[test]
fn split_takes_over_three_quarters_of_an_idle_kiosk_channel() {
    for shared_cents in [10_000, 7000, 6000 + 3 * FEE_CENTS] {
        let mut network = start_with_shared_channel(shared_cents);
        assert!(try_payment(&mut network, [PAYER, VENDOR], 6000), "{shared_cents} are shared");
    }
}

#[test]
fn refusal_of_a_split_names_the_channel_that_its_parts_share() {
    let mut network = start_with_shared_channel(5000);
    let [sender, receiver] = [RELAY, HUB].map(|it| Party::Relay(network.get_info(it).address));
    let expected = FailureReason::HopFailed { sender, receiver, cause: ReleaseCause::NoLiquidity };
    assert_eq!(quote_and_pay(&mut network, 6000), [Err(expected); 2]);
}

/// Starts a payer with 50.00 in a ledger channel with the hub, and `hub_cents` in a hub channel there.
fn start_with_both_channels(hub_cents: u64) -> TestNetwork {
    let last_relay = 4;
    let channels = [
        ([PAYER, RELAY], hub_cents + FEE_CENTS),
        ([RELAY, HUB], 40_000),
        ([HUB, VENDOR], 3000),
        ([HUB, last_relay], 9000),
        ([last_relay, VENDOR], 3000),
        ([HUB, PAYER], 5000),
    ];
    // The payer gets its money at the hub only later, so that the hub channel runs through the relay.
    let mut network = create_setup(&channels, &[RELAY, HUB, last_relay]).start();
    network.open_hub_channel(PAYER, HUB, hub_cents);
    network.pay_invoice(HUB, PAYER, 5000);
    network.advance_time(MINUTE);
    network
}

#[test]
fn quote_over_a_ledger_channel_omits_the_funding_fee_of_a_hub_channel() {
    let mut network = start_with_both_channels(300);
    assert_eq!(quote_and_pay(&mut network, 1000), [Ok(Amount(FEE_CENTS)); 2]);
}

#[test]
fn second_part_takes_the_hub_channel_while_the_first_is_queued_on_the_ledger_channel() {
    let mut network = start_with_both_channels(6000);
    let start = network.get_now().monotonic;
    let [quoted, paid] = quote_and_pay(&mut network, 6000);
    assert_eq!(paid, Ok(quoted.unwrap()));
    assert!(network.get_now().monotonic - start < SECOND, "a part was offered again");
}

#[test]
fn private_channel_with_a_hub_takes_no_lock_of_its_hub_channel() {
    let channels = [([PAYER, RELAY], 2002), ([RELAY, HUB], 20_000), ([HUB, VENDOR], 20_000)];
    let mut setup = create_setup(&channels, &[RELAY, HUB]);
    let deposits = [1500, 0].map(Amount);
    setup.channels.push(ChannelPlan { nodes: [PAYER, HUB], deposits, is_private: true });
    setup.links.push([PAYER, HUB]);
    let mut network = setup.start();
    network.open_hub_channel(PAYER, HUB, 2000);
    network.pay_invoice(PAYER, VENDOR, 1000);
}

#[test]
fn payable_amount_omits_a_channel_whose_peer_can_forward_nothing() {
    let friend = 2;
    let channels = [([PAYER, RELAY], 4400), ([RELAY, VENDOR], 20_000), ([PAYER, friend], 400)];
    let mut network = create_setup(&channels, &[RELAY]).start();
    let (funds, key) = (network.probe_funds(PAYER), network.get_info(friend).key);
    assert_eq!(funds.max_payable, Amount(4400 - FEE_CENTS));
    let peer = funds.peers.iter().find(|peer| peer.key == key).unwrap();
    assert_eq!(peer.compute_payable(), Amount(400));
    network.pay_invoice(PAYER, VENDOR, funds.max_payable.0);
}

#[test]
fn quote_names_an_absent_channel_peer_although_other_channels_hold_the_amount() {
    let mut network = create_setup(&[([PAYER, RELAY], 5000), ([PAYER, HUB], 5000)], &[]).start();
    let address = network.get_address(HUB);
    network.stop_node(HUB);
    network.probe_funds(PAYER);
    network.advance_time(20 * SECOND);
    let (sender, receiver, cause) = (Party::Payer, Party::Payee, ReleaseCause::Unreachable);
    let reason = network.request_quote(PAYER, &address, Some(1000), None).err();
    assert_eq!(reason, Some(FailureReason::HopFailed { sender, receiver, cause }));
}

#[test]
fn question_about_a_private_peer_resumes_that_channel_before_the_others() {
    let (vendor, kiosk, customers) = (0, 1, 2..14);
    let mut setup = Setup::create(customers.end, &[[vendor, kiosk]]);
    setup.links = customers.clone().chain([vendor]).map(|phone| [phone, kiosk]).collect();
    for customer in customers.clone() {
        setup.configs[customer].kind = meshpay_base::NodeKind::Phone;
        let deposits = [Amount(1000); 2];
        setup.channels.push(ChannelPlan { nodes: [vendor, customer], deposits, is_private: true });
    }
    let mut network = setup.start();
    let mut payees = Vec::from_iter(customers.map(|customer| network.get_info(customer).key));
    // A round over all peers would reach this one last.
    payees.sort_by_key(|key| key.to_address());
    let request = Request::GetKnownChannelHistory { payee: payees.pop().unwrap() };
    let states = [(); 2].map(|()| {
        let state = expect_response!(network, vendor, request.clone(), Response::HistoryState);
        network.advance_time(3 * SECOND);
        state
    });
    assert_eq!(states, [HistoryState::Unverified, HistoryState::Complete]);
}
