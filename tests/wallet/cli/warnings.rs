//! The wallet warns before a limit costs money or a sale.

use crate::support::network::{Network, Node};

fn has_warning(node: &Node, text: &str) -> bool {
    node.run_json(&["balance"])["warnings"].to_string().contains(text)
}

#[test]
fn overdue_ledger_sync_has_a_warning_until_the_next_one() {
    let mut network = Network::start_line(2);
    for (day_count, expected) in [(19, None), (28, Some("within 2 days")), (31, Some("ledger now"))]
    {
        for node in &mut network.nodes {
            node.kill();
            node.home.write_clock_offset(day_count * 86_400).unwrap();
        }
        network.nodes.iter_mut().for_each(Node::start);
        let text = expected.unwrap_or("last ledger sync");
        assert_eq!(has_warning(&network.nodes[0], text), expected.is_some(), "day {day_count}");
    }
    // The ledger's time then shows that the wall clock is wrong.
    network.sync_ledger_once(0);
    assert!(!has_warning(&network.nodes[0], "last ledger sync"));
}
