//! A quote gives the verdict of its payment.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_node::api::{Request, Response};
use meshpay_protocol::codec::hash;
use meshpay_protocol::{Amount, FailureReason, FeePolicy, PaymentStatus};
use meshpay_testnet::{DEPOSIT_CENTS, DiskState, FEE_CENTS, LinkOptions, Setup, TestNetwork};

const PAYER: usize = 0;

fn set_delay(network: &mut TestNetwork, ends: [usize; 2], delay_ms: u64) {
    network.set_link(
        ends,
        LinkOptions { delay: Duration::from_millis(delay_ms), ..LinkOptions::default() },
    );
}

/// Reserves 21.00 at node 3 through node 1, and 20.00 through node 2. Then restarts node 3 while
/// `stopped_kiosk` is off.
fn restart_vendor_without_kiosk(stopped_kiosk: usize) -> TestNetwork {
    let [kiosk_a, kiosk_b, vendor] = [1, 2, 3];
    let channels = [[PAYER, kiosk_a], [kiosk_a, vendor], [kiosk_a, kiosk_b], [kiosk_b, vendor]];
    let links = [&channels[..], &[[PAYER, vendor]]].concat();
    let mut network = Setup { links, ..Setup::create(4, &channels) }.start();
    // One payer gets a quarter of a relay's money, so the second reservation takes the longer path.
    for cents in [2100, 2000] {
        network.open_reservation(PAYER, vendor, cents);
    }
    network.advance_time(Duration::from_secs(10));
    network.stop_node(stopped_kiosk);
    network.restart_node(vendor, DiskState::Intact);
    network.advance_time(Duration::from_secs(10));
    network
}

#[test]
fn payment_takes_a_route_if_only_the_second_draw_of_its_voucher_is_suspended() {
    let (mut network, vendor) = (restart_vendor_without_kiosk(2), 3);
    let (_, invoice) = network.create_invoice(vendor, 3000);
    assert_eq!(quote_and_pay(&mut network, &invoice), [true, true]);
}

#[test]
fn restarted_vendor_and_its_customer_count_only_the_reservation_that_has_resumed() {
    let (mut network, vendor) = (restart_vendor_without_kiosk(1), 3);
    let funds = network.get_info(vendor).funds;
    assert_eq!([funds.reserved.receivable, funds.reserved.suspended], [4100, 2100].map(Amount));
    let (key, funds) = (network.get_info(vendor).key, network.probe_funds(PAYER));
    let peer = funds.peers.iter().find(|peer| peer.key == key).unwrap();
    assert_eq!((peer.reserved, peer.is_suspended), (Amount(2000), false));
    let (_, invoice) = network.create_invoice(vendor, 2050);
    assert!(network.request_quote(PAYER, &invoice, None, None).is_err());
    let (_, invoice) = network.create_invoice(vendor, 500);
    assert!(network.request_quote(PAYER, &invoice, None, None).is_ok());
    network.pay_invoice(PAYER, vendor, 500);
}

#[test]
fn quote_waits_for_slow_links_as_long_as_its_timeout_allows() {
    for (payee, timeout) in [(2, None), (3, Some(Duration::from_secs(60)))] {
        let mut network = Setup::create_line(payee + 1).boot();
        for node in 0..payee {
            set_delay(&mut network, [node, node + 1], 2400);
        }
        network.advance_time(Duration::from_secs(70));
        let address = network.get_address(payee);
        let result = network.request_quote(PAYER, &address, Some(100), timeout);
        assert_eq!(result.map(|quote| quote.fee), Ok(Amount((payee as u64 - 1) * FEE_CENTS)));
    }
}

#[test]
fn quote_to_a_silent_payee_fails_by_its_timeout() {
    let mut network = Setup::create_line(3).start();
    network.open_reservation(PAYER, 2, 1000);
    let address = network.get_address(2);
    network.set_overloaded(2, true);
    // A voucher covers the first amount, and the second needs a route.
    for cents in [100, 2000] {
        let (start, timeout) = (network.get_now().monotonic, Duration::from_secs(6));
        let result = network.request_quote(PAYER, &address, Some(cents), Some(timeout));
        assert_eq!(result.map_err(|reason| reason.as_str()), Err("timeout"));
        assert!(network.get_now().monotonic - start <= timeout);
    }
}

#[test]
fn busy_vendor_answers_the_quotes_of_all_its_customers() {
    const CUSTOMER_COUNT: usize = 30;
    let [kiosk, vendor] = [CUSTOMER_COUNT, CUSTOMER_COUNT + 1];
    let channels = Vec::from_iter((0..CUSTOMER_COUNT).chain([vendor]).map(|phone| [phone, kiosk]));
    let mut setup = Setup { links: channels.clone(), ..Setup::create(vendor + 1, &channels) };
    setup.configs[..CUSTOMER_COUNT].iter_mut().for_each(|config| config.kind = NodeKind::Phone);
    let mut network = setup.start();
    for customer in 0..CUSTOMER_COUNT {
        network.open_reservation(customer, vendor, 100);
    }
    let (_, target) = network.create_invoice(vendor, 1);
    // The timeout is too short for a repeat of the echo request.
    let timeout = Some(Duration::from_millis(700));
    let request = Request::Quote { target, amount: None, max_fee: None, batch_id: None, timeout };
    for _ in 0..10 {
        let ids = Vec::from_iter(
            (0..CUSTOMER_COUNT).map(|it| network.start_request(it, request.clone())),
        );
        network.advance_time(Duration::from_millis(500));
        for id in ids {
            let reply = network.wait_for_reply(id);
            assert!(matches!(reply, Ok(Response::Quote(Ok(_)))), "{reply:?}");
        }
    }
}

#[test]
fn quote_of_all_funds_tells_a_full_payee_from_a_slow_route() {
    let mut setup = Setup::create_line(3);
    setup.channels[1].deposits = [Amount(2000); 2];
    let mut network = setup.start();
    let address = network.get_address(2);
    let quote = network.request_quote(PAYER, &address, None, None).unwrap();
    assert_eq!((quote.amount, quote.has_untested_routes), (Amount(2000), false));

    let channels = [[0, 1], [1, 3], [0, 2], [2, 3]];
    let mut network = Setup { links: channels.to_vec(), ..Setup::create(4, &channels) }.start();
    let address = network.get_address(3);
    for ends in [[0, 2], [2, 3]] {
        set_delay(&mut network, ends, 2400);
    }
    for (timeout_s, route_count) in [(14, 1), (60, 2)] {
        let timeout = Some(Duration::from_secs(timeout_s));
        let quote = network.request_quote(PAYER, &address, None, timeout).unwrap();
        assert_eq!(quote.amount, Amount(route_count * (DEPOSIT_CENTS - FEE_CENTS)));
        assert_eq!(quote.has_untested_routes, route_count == 1);
    }
}

#[test]
fn refusal_names_the_proportional_fee_of_its_own_amount() {
    let mut setup = Setup::create_line(3);
    setup.configs[1].fees = FeePolicy { base_cents: 0, rate_ppm: 100_000 };
    let mut network = setup.start();
    let address = network.get_address(2);
    // The channel covers each amount, but not its fee.
    for cents in [9500, 9700, 9900] {
        let mut request = network.build_pay_request(&address, Some(cents));
        request.max_fee = Some(Amount(2000));
        let status = network.send_payment(PAYER, request).status;
        let PaymentStatus::Failed(reason, _) = status else { panic!("{status:?}") };
        for reason in
            [reason, network.request_quote(PAYER, &address, Some(cents), None).unwrap_err()]
        {
            assert!(
                matches!(reason, FailureReason::InsufficientFunds { fee, .. } if fee == Amount(cents / 10)),
                "{reason:?} for {cents} cents"
            );
        }
    }
}

/// Returns whether the quote of a new invoice succeeds, and whether its payment then does.
fn quote_and_pay(network: &mut TestNetwork, invoice: &str) -> [bool; 2] {
    let is_quoted = network.request_quote(PAYER, invoice, None, None).is_ok();
    let request = network.build_pay_request(invoice, None);
    [is_quoted, matches!(network.send_payment(PAYER, request).status, PaymentStatus::Saved { .. })]
}

#[test]
fn payment_reclaims_money_for_its_fee_beside_a_channel_without_a_route() {
    let (vendor, channels) = (3, [[PAYER, 1], [1, 2], [2, 3], [PAYER, 4]]);
    let mut setup = Setup { links: channels.to_vec(), ..Setup::create(5, &channels) };
    setup.channels[1..3].iter_mut().for_each(|it| it.deposits = [Amount(4 * DEPOSIT_CENTS); 2]);
    let mut network = setup.start();
    let free_cents = DEPOSIT_CENTS - network.prepare_reservation(PAYER, vendor) - 2 * FEE_CENTS;
    let (_, invoice) = network.create_invoice(vendor, free_cents - FEE_CENTS);
    assert_eq!(quote_and_pay(&mut network, &invoice), [true; 2]);
}

#[test]
fn quote_agrees_with_its_payment_in_random_networks() {
    let mut paid_count = 0;
    for seed in 0..120 {
        let mut draw_count = 0;
        let mut draw_below = |limit: u64| {
            draw_count += 1;
            u64::from_le_bytes(hash("test-draw", &(seed, draw_count)).truncate()) % limit
        };
        let mut channels = vec![[PAYER, 1], [1, 2], [2, 5], [1, 4]];
        let optional_channels = [[PAYER, 2], [PAYER, 3], [1, 5], [2, 3], [3, 4], [3, 5]];
        channels.extend(optional_channels.into_iter().filter(|_| draw_below(3) == 0));
        let mut setup = Setup { seed, links: channels.clone(), ..Setup::create(6, &channels) };
        setup.links.extend((draw_below(2) == 0).then_some([PAYER, 5]));
        for channel in &mut setup.channels[1..] {
            channel.deposits = [Amount(DEPOSIT_CENTS << draw_below(3)); 2];
        }
        let mut network = setup.start();
        for vendor in [4, 5].into_iter().filter(|_| draw_below(3) > 0) {
            network.prepare_reservation(PAYER, vendor);
        }
        let funds = network.get_info(PAYER).funds;
        let cents = match draw_below(3) {
            0 => 100 + draw_below(1500),
            1 => funds.max_sendable.0 - draw_below(300),
            _ => funds.max_sendable.0 + draw_below(funds.releasable.0 + 100),
        };
        let (_, invoice) = network.create_invoice([2, 4, 5][draw_below(3) as usize], cents);
        if draw_below(3) > 0 {
            let node = 1 + draw_below(5) as usize;
            network.stop_node(node);
            network.probe_funds(PAYER);
            if draw_below(2) == 0 {
                network.restart_node(node, DiskState::Intact);
            }
        }
        // The mesh has settled, so the network is the same for both.
        network.advance_time(Duration::from_secs(20));
        let [is_quoted, is_paid] = quote_and_pay(&mut network, &invoice);
        assert_eq!(is_quoted, is_paid, "seed is {seed}");
        paid_count += usize::from(is_paid);
    }
    assert!((30..=90).contains(&paid_count), "paid_count is {paid_count}");
}

#[test]
fn quote_passes_a_relay_that_drops_packets_where_its_payment_does() {
    let (vendor, channels) = (3, [[PAYER, 1], [PAYER, 2], [1, 3], [2, 3]]);
    for relay in [1, 2] {
        let mut network = Setup { links: channels.to_vec(), ..Setup::create(4, &channels) }.start();
        network.open_reservation(PAYER, vendor, 1000);
        let (_, invoice) = network.create_invoice(vendor, 100);
        network.set_overloaded(relay, true);
        assert_eq!(quote_and_pay(&mut network, &invoice), [true; 2], "relay {relay} drops packets");
    }
}

#[test]
fn quote_finds_a_kiosk_that_the_address_omits_while_the_other_is_silent() {
    let (seller, channels) = (3, [[PAYER, 1], [1, 3], [PAYER, 2], [2, 3]]);
    for silent_kiosk in [1, 2] {
        let start_network = || {
            let links = [&channels[..], &[[PAYER, seller]]].concat();
            let mut setup = Setup { links, ..Setup::create(4, &channels) };
            setup.channels.iter_mut().for_each(|plan| plan.deposits[1] = Amount::ZERO);
            let mut network = setup.start();
            // Only one channel can receive when the address is made.
            network.pay_invoice(PAYER, seller, 9900);
            let address = network.get_address(PAYER);
            network.pay_invoice(PAYER, seller, 7500);
            network.advance_time(Duration::from_secs(3));
            network.set_overloaded(silent_kiosk, true);
            (network, address)
        };
        let (mut network, address) = start_network();
        let request = network.build_pay_request(&address, Some(1000));
        let status = network.send_payment(seller, request).status;
        assert!(matches!(status, PaymentStatus::Saved { .. }), "{status:?}");
        let (mut network, address) = start_network();
        let result = network.request_quote(seller, &address, Some(1000), None);
        assert!(result.is_ok(), "the quote refuses a payment that succeeds");
    }
}
