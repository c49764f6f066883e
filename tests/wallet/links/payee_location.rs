//! A quote finds its payee wherever its payment would.

use crate::support::network::Network;

#[test]
fn quote_reaches_a_payee_whose_location_is_not_published_yet() {
    // Whether the first publication reaches the resolver depends on the random keys.
    for _ in 0..3 {
        let network = Network::start(6, &[[1, 2], [2, 5]]);
        let (payer, payee) = (&network.nodes[1], network.nodes[5].get_address());
        let quote = payer.run(&["pay", &payee, "1.00", "--quote"]).stdout;
        payer.run_json(&["pay", &payee, "1.00"]);
        assert!(!quote.contains("the payee did not answer"), "the quote missed its payee: {quote}");
    }
}
