//! A user's request about a proposal that the ledger no longer holds in that form.

use crate::ledger::start_funded_pair;
use crate::ledger_proxy::{LedgerProxy, Verdict};

#[test]
fn proposal_that_is_delivered_twice_is_undecided() {
    let (mut network, addresses) = start_funded_pair();
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    proxy.set_filter(|_| Verdict::Duplicate);
    network.nodes[0].run(&["channel", "open", &addresses[1], "80.00"]).expect_code(4);
}
