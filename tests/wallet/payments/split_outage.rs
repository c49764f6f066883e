//! A payment that needs parts waits for a live path if its table cannot show that they fit.

use std::time::Duration;

use crate::support::link::Link;
use crate::support::network::{Network, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

#[test]
#[ignore = "slow"]
fn split_that_exceeds_a_rounded_balance_outlasts_a_short_outage() {
    /// Above the 2 s for which a split waits for other routes.
    const OUTAGE_DURATION: Duration = Duration::from_secs(6);
    let mut network = Network::start(5, &[[0, 1], [0, 2], [1, 3], [2, 3], [3, 4]]);
    let link = Link::insert(&mut network, [2, 3]);
    for kiosk in [1, 2] {
        network.pay_invoice(0, kiosk, "40.00");
    }
    let (payer, address) = (&network.nodes[0], network.nodes[4].get_address());
    // The address rounds the 100.00 of the last hop down to 81.92.
    let has_quote = || payer.run(&["pay", &address, "1.00", "--quote"]).code == Some(0);
    wait_until("a route exists", has_quote);
    link.cut();
    wait_until("the payee is out of reach", || !has_quote());
    let arguments = ["pay", &address, "90.00", "--id", PAYMENT_ID, "--first", "--timeout=120"];
    let _payment = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    std::thread::sleep(OUTAGE_DURATION);
    link.set_delay(Duration::ZERO);
    payer.wait_for_payment_status(PAYMENT_ID, "saved");
}
