//! A split payment whose part is released starts another set (M1b).

use std::time::Duration;

use meshpay_protocol::{Amount, PaymentStatus};
use meshpay_testnet::{DEPOSIT_CENTS, LinkOptions, Setup};

const PAYER: usize = 0;
const PART_CENTS: u64 = 1_000;

/// A relay spends its balance after the quote. The other relays have no balance for a second lock.
#[test]
fn split_payment_is_saved_although_one_of_its_channels_is_full() {
    let cases = [(2, 5), (2, 200), (4, 5), (4, 200), (12, 5), (12, 200)];
    for (part_count, delay_ms) in cases {
        let payee = part_count + 2;
        let channels = (1..payee).flat_map(|relay| [[PAYER, relay], [relay, payee]]);
        let links = Vec::from_iter(channels);
        let mut setup = Setup { links: Vec::new(), ..Setup::create(payee + 1, &links) };
        for channel in setup.channels.iter_mut().filter(|it| it.nodes[1] == payee) {
            channel.deposits[0] = Amount(PART_CENTS);
        }
        let mut network = setup.boot();
        let options = LinkOptions { delay: Duration::from_millis(delay_ms), ..Default::default() };
        links.into_iter().for_each(|ends| network.set_link(ends, options));
        network.advance_time(Duration::from_secs(60));

        let (_, invoice) = network.create_invoice(payee, PART_CENTS * part_count as u64);
        network.request_quote(PAYER, &invoice, None, None).unwrap();
        network.pay_invoice(2, payee, PART_CENTS);
        let request = network.build_pay_request(&invoice, None);
        let payment = network.send_payment(PAYER, request);
        assert!(matches!(payment.status, PaymentStatus::Saved { .. }), "{payment:?}");
        let payee_cents =
            DEPOSIT_CENTS * (part_count as u64 + 1) + PART_CENTS * (part_count as u64 + 1);
        assert_eq!(network.get_idle_balances()[payee], payee_cents);
    }
}
