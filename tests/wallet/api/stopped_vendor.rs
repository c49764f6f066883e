//! The invoices of a vendor that stops on a signal.

use rustix::process::Signal;

use crate::cli::owned::wait_for_open_channel;
use crate::support::network::Network;

#[test]
fn unpaid_invoice_is_final_after_a_stop_without_any_peer() {
    let mut network = Network::start_line(3);
    network.nodes[2].kill();
    let (paid_id, paid) = network.nodes[1].create_invoice("1.00", "");
    let (unpaid_id, unpaid) = network.nodes[1].create_invoice("2.00", "");
    network.nodes[0].run_json(&["pay", &paid]);
    network.nodes[1].wait_for_payment_status(&paid_id, "paid");
    network.nodes[0].kill();
    let vendor = &mut network.nodes[1];
    let mut process = vendor.process.take().unwrap();
    process.send_signal(Signal::TERM);
    assert_eq!(process.wait_for_exit(), Some(0));
    vendor.start();
    for (id, expected) in [(&paid_id, "paid"), (&unpaid_id, "expired")] {
        assert_eq!(vendor.run(&["status", id, "--json"]).parse_json()["status"], expected);
    }
    network.nodes[2].start();
    wait_for_open_channel(&network.nodes[2]);
    network.nodes[2].run(&["pay", &unpaid]).expect_code(3);
    network.pay_invoice(2, 1, "2.00");
}
