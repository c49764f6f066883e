//! An exchange on a radio that several new links share (`journal/bugs/exchange-on-a-shared-radio.md`).
//!
//! In `shared-radio/`, node 0 signs a lock toward node 1 as their contact ends, and node 1 reboots.
//! The two then meet again, and each meets eight other kiosks at that moment.

use std::path::Path;

use meshpay_runner::build_node_config;
use meshpay_scenario::{Contacts, Scenario};
use meshpay_sim::fuzz::{Case, run_case};
use meshpay_sim::town::TownOptions;

/// Runs the scenario with only the contacts among the first `node_count` nodes, and returns its failure.
fn run_scenario(node_count: u32) -> Option<String> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/shared-radio");
    let mut scenario = Scenario::load(&directory).unwrap();
    let Contacts::Stored(contacts) = &mut scenario.contacts else { panic!("no contacts.csv") };
    contacts.retain(|contact| contact.node_b < node_count);
    let config = build_node_config(&scenario, &[]).unwrap();
    let options = TownOptions { config, ..TownOptions::default() };
    let case = Case { scenario, options, partition_count: 0, may_exceed_guarantee: false };
    run_case(&case).failure.map(|failure| failure.to_string())
}

#[test]
fn ends_agree_within_one_exchange_on_a_slow_radio() {
    assert_eq!(run_scenario(2), None);
}

#[test]
fn ends_agree_within_one_exchange_on_a_slow_radio_with_eight_other_new_links() {
    assert_eq!(run_scenario(10), None);
}
