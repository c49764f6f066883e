//! The smallest amount to which a preparation halves a reservation.

use std::time::Duration;

use meshpay_node::api::{PastPurchase, Request};
use meshpay_protocol::{Amount, ReservationPhase};
use meshpay_testnet::Setup;

#[test]
fn preparation_halves_down_to_half_a_typical_purchase() {
    let list_capacities = |relay_cents| {
        let mut setup = Setup::create_line(3);
        setup.channels[0].deposits[0] = Amount(3000);
        setup.channels[1].deposits[0] = Amount(relay_cents);
        let mut network = setup.start();
        let purchase = PastPurchase { payee: network.get_address(2), amount: Amount(400) };
        let request = Request::Prepare { purchases: vec![purchase], is_dry_run: false };
        network.send_request(0, request).unwrap();
        network.advance_time(Duration::from_secs(60));
        let views = network.list_reservations(0).into_iter();
        let open = views.filter(|view| view.phase == ReservationPhase::Open);
        Vec::from_iter(open.map(|view| view.capacity.0))
    };
    // A relay grants one funder a quarter of its funds.
    assert_eq!([840, 780].map(list_capacities), [vec![200], vec![]]);
}
