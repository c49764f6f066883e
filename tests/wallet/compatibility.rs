//! A home directory of format version 1 stays readable.
//!
//! After a release, a change of any stored record needs a new version and a migration. Only before
//! one may the fixture be replaced: `MESHPAY_REPLACE_FIXTURE=1 cargo test --test wallet version_1`.

use std::collections::BTreeMap;
use std::fs::{self, File};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;

use crate::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, get_text};

/// The files of a test wallet by name, as compressed JSON.
const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wallet/home-v1.json.gz");

/// Records the home of a node that has paid, been paid, relayed and failed to pay.
fn replace_fixture() {
    let mut network = Network::start_line(3);
    for (payer, payee, amount) in [(1, 0, "3.00"), (2, 1, "5.00"), (0, 2, "1.00")] {
        network.pay_invoice(payer, payee, amount);
        network.wait_until_idle();
    }
    let address = network.nodes[0].get_address();
    network.nodes[1].run(&["pay", &address, "900.00", "--timeout", "2"]).expect_code(3);
    network.nodes[1].kill();
    let directory = network.nodes[1].home.get_directory();
    let names = ["identity.key", "channels.bin", "data/store.redb"];
    let files = BTreeMap::from(names.map(|name| (name, fs::read(directory.join(name)).unwrap())));
    let mut encoder = GzEncoder::new(File::create(FIXTURE_PATH).unwrap(), Compression::best());
    serde_json::to_writer(&mut encoder, &files).unwrap();
    encoder.finish().unwrap();
}

#[test]
fn node_starts_on_a_home_of_version_1() {
    if std::env::var_os("MESHPAY_REPLACE_FIXTURE").is_some() {
        replace_fixture();
    }
    let directory = tempfile::tempdir().unwrap();
    let mut node = Node::initialize(directory.path(), &[]);
    fs::create_dir(node.home.get_data_directory()).unwrap();
    let text = std::io::read_to_string(GzDecoder::new(File::open(FIXTURE_PATH).unwrap())).unwrap();
    for (name, content) in serde_json::from_str::<BTreeMap<String, Vec<u8>>>(&text).unwrap() {
        fs::write(directory.path().join(name), content).unwrap();
    }
    node.start();

    assert_eq!(node.get_balance(), 2 * DEPOSIT_CENTS - 300 + 500 + FEE_CENTS);
    let kinds = ["deposit", "deposit", "sent", "received", "relay_fee", "failed", "balance"];
    assert_eq!(node.list_history_kinds(), kinds);
    let payment = node.run_json(&["status", &node.export_history()[2]["id"]]);
    let verdict = node.run_json(&["receipt", "verify", &get_text(&payment["receipt"])]);
    assert_eq!(verdict["receipt"]["amount_cents"], 300);
    let invoice = node.run_json(&["receipt", "verify", &node.export_history()[3]["receipt"]]);
    assert_eq!(
        node.run_json(&["status", &get_text(&invoice["receipt"]["invoice_id"])])["status"],
        "paid"
    );
}
