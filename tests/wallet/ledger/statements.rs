//! The statement of an account whose first entry leaves a debt.

use crate::ledger::old_ledger::{back_up_ledger, restore_old_database};
use crate::ledger::recovery::end_recovery;
use crate::support::network::Network;

#[test]
fn statement_of_an_account_in_debt_adds_up() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.open_channel([0, 1]);
    network.wait_until_idle();
    restore_old_database(&mut network, &old);
    end_recovery(&network);
    let address = network.nodes[0].get_address();
    // The kind, the change and the balance of each row.
    let list_rows = || {
        let text = network.run_ledger_command(&["statement", &address, "--csv"]).stdout;
        Vec::from_iter(
            text.lines().skip(1).map(|line| Vec::from_iter(line.split(','))[1..4].join(" ")),
        )
    };
    let expected = ["channel_deposit -10000 -10000", "deposit 4000 -6000", "deposit 9000 3000"];
    assert_eq!(list_rows(), expected[..1]);
    for (amount, row_count) in [("40.00", 2), ("90.00", 3)] {
        network.run_ledger_command(&["fund", &address, amount]);
        assert_eq!(list_rows(), expected[..row_count]);
    }
}
