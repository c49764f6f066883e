//! Quotes and refusals that disagree with what the channels can pay.

use super::*;

const PAYER: NodeIndex = 0;
const RELAY: NodeIndex = 1;
const HUB: NodeIndex = 2;
const VENDOR: NodeIndex = 3;

#[test]
#[should_panic(expected = "the quote disagrees with its payment")]
fn quote_predicts_a_payment_whose_deadline_follows_the_expiry_of_its_hub_channel() {
    let [control, actual] = [12 * HOUR, 20 * SECOND].map(|remaining_lifetime| {
        let channels = [([PAYER, RELAY], 5000), ([RELAY, HUB], 20_000), ([HUB, VENDOR], 20_000)];
        let mut network = create_setup(&channels, &[RELAY, HUB]).start();
        network.open_hub_channel(PAYER, HUB, 4000);
        let lifetime = network.list_reservations(PAYER)[0].expiry - network.get_now().wall;
        skip_time(&mut network, lifetime - remaining_lifetime - MINUTE);
        network.advance_time(MINUTE);
        let (_, invoice) = network.create_invoice(VENDOR, 3000);
        let is_quoted = network.request_quote(PAYER, &invoice, None, None).is_ok();
        [is_quoted, try_payment(&mut network, [PAYER, VENDOR], 3000)]
    });
    assert_eq!(control, [true, true]);
    assert_eq!(actual[0], actual[1], "the quote disagrees with its payment");
}

/// `journal/bugs/split-over-a-shared-kiosk-channel.md`
#[test]
#[should_panic(expected = "the split is refused although the channels suffice")]
fn split_takes_over_three_quarters_of_an_idle_kiosk_channel() {
    let [first_kiosk, second_kiosk, third_kiosk] = [1, 2, 4];
    let [control, actual] = [10_000, 7000].map(|shared_cents| {
        let channels = [
            ([PAYER, first_kiosk], 20_000),
            ([first_kiosk, second_kiosk], shared_cents),
            ([second_kiosk, VENDOR], 3000),
            ([second_kiosk, third_kiosk], 9000),
            ([third_kiosk, VENDOR], 3000),
        ];
        let mut network =
            create_setup(&channels, &[first_kiosk, second_kiosk, third_kiosk]).start();
        try_payment(&mut network, [PAYER, VENDOR], 6000)
    });
    assert!(control);
    assert!(actual, "the split is refused although the channels suffice");
}

/// `journal/bugs/funding-fee-of-an-unused-hub-channel.md`
#[test]
#[should_panic(expected = "the quote includes the fee of the unused hub channel")]
fn quote_over_a_ledger_channel_omits_the_funding_fee_of_a_hub_channel() {
    let channels = [
        ([PAYER, RELAY], 302),
        ([RELAY, HUB], 20_000),
        ([HUB, VENDOR], 20_000),
        ([PAYER, HUB], 5000),
    ];
    // The payer gets its money at the hub only later, so that the hub channel runs through the relay.
    let mut setup = create_setup(&channels, &[RELAY, HUB]);
    setup.channels[3].deposits.reverse();
    let mut network = setup.start();
    network.open_hub_channel(PAYER, HUB, 300);
    network.pay_invoice(HUB, PAYER, 5000);
    network.advance_time(MINUTE);
    let (_, invoice) = network.create_invoice(VENDOR, 1000);
    let quote = network.request_quote(PAYER, &invoice, None, None).unwrap();
    let status = network.pay_invoice(PAYER, VENDOR, 1000).status;
    let PaymentStatus::Saved { path: Some(path), .. } = status else { panic!("{status:?}") };
    assert_eq!(quote.fee, path.fee, "the quote includes the fee of the unused hub channel");
}
