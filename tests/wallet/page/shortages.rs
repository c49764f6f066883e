//! The page shows what can be paid, and a refusal names the money that would cover the payment.

use crate::payments::reservations::start_town_of;
use crate::support::browser::Browser;
use crate::support::network::Network;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn refusal_names_the_reservation_or_the_account_that_covers_the_payment() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    network.start_ledger();
    network.run_ledger_command(&["fund", &network.nodes[0].get_address(), "150.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.click_label("Pay").await;
    for (amount, remedy) in
        [("90.00", "or close a reservation first"), ("120.00", "or add money from your account")]
    {
        resident.enter_target(&network.nodes[2].create_invoice(amount, "").1).await;
        resident.wait_for_text(&format!("Pay a smaller amount, {remedy}")).await;
        resident.wait_for_text("Only 84.96 can be paid now.").await;
        resident.click_label("Cancel").await;
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn payable_amount_omits_a_peer_that_has_no_other_channel() {
    let network = Network::start(4, &[[0, 1], [1, 2], [2, 3]]);
    let resident = Browser::open_wallet(&network.nodes[1]).await;
    resident.wait_for_row("You can pay anyone now", "99.98").await;
    network.pay_invoice(1, 3, "99.98");
}
