//! Quotes, which lock nothing.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_protocol::Amount;
use meshpay_routing::{Output, QuoteOptions, RouterOptions, SearchId, SearchRequest};

use crate::network::{Network, NodeRadio, get_address};

#[test]
fn event_before_the_poll_of_a_quote_adds_no_second_load_to_its_batch() {
    let channels = [([0, 1], [200, 0])];
    let mut network = Network::new(vec![NodeKind::Kiosk; 2], &channels, RouterOptions::default());
    let (router, radio, now) = (&mut network.routers[0], NodeRadio(&network.mesh, 0), network.now);
    for id in [1, 2].map(SearchId) {
        let request = SearchRequest {
            payee: get_address(1),
            hints: &[],
            amount: Amount(100),
            max_fee: Amount::ZERO,
            deadline: now + Duration::from_secs(8),
            is_invoice: true,
            max_open_attempt_count: 8,
            uses_reservations: true,
        };
        let options = QuoteOptions { batch_id: Some(1), ..QuoteOptions::default() };
        router.start_quote(now, id, request, options, &radio);
        // Any event advances a search, as the reply to a repeated probe does.
        let failure = (0, meshpay_protocol::ReleaseCause::Aborted);
        router.handle_part_failed(now, id, (&[get_address(1)], Amount(1)), failure, &radio);
    }
    let outputs = std::iter::from_fn(|| router.poll_output());
    let quoted_ids = outputs.filter_map(|output| match output {
        Output::Quote { search, .. } => Some(search),
        _ => None,
    });
    assert_eq!(Vec::from_iter(quoted_ids), [1, 2].map(SearchId));
}
