//! The fee in a refusal for insufficient funds (`journal/bugs/refusal-with-another-fee.md`).

use meshpay_protocol::FeePolicy;

use crate::support::network::Network;

#[test]
#[should_panic(expected = "the refusal names the fee of another amount")]
fn refusal_names_the_proportional_fee_of_its_own_amount() {
    let mut network = Network::start_line(3);
    let relay = &mut network.nodes[1];
    relay.kill();
    relay.edit_config(|config| config.fees = FeePolicy { base_cents: 0, rate_ppm: 100_000 });
    relay.start();
    network.wait_until_idle();
    let address = network.nodes[2].get_address();
    // The channel holds 100.00, which covers each amount but not its fee.
    for (amount, fee) in [("95.00", "9.50"), ("97.00", "9.70"), ("99.00", "9.90")] {
        let output = network.nodes[0].run(&["pay", &address, amount, "--max-fee", "20.00"]).stdout;
        let has_other_fee = output.contains("fee of") && !output.contains(&format!("fee of {fee}"));
        assert!(!has_other_fee, "the refusal names the fee of another amount: {output}");
    }
}
