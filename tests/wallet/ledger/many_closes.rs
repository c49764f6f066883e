//! The work of a ledger sync stays linear in the number of closing channels.

use meshpay_base::NodeKind;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_protocol::{Amount, Identity};

use crate::ledger::old_ledger::get_path;
use crate::support::committed_payment::visit_ledger;
use crate::support::network::Network;

const CHANNEL_COUNT: usize = 2048;

/// Returns a network whose node 0 has `channel_count` channels at the ledger.
fn start_hub(channel_count: usize) -> Network {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let node = &network.nodes[0];
    let peers = (0..channel_count).map(|_| Identity::from_seed(&rand::random()));
    let identities =
        [Identity::from_seed(&node.home.read_seed().unwrap())].into_iter().chain(peers);
    let plan_channel = |index| ChannelPlan::new([0, index as _], [Amount(100); 2]);
    let town = Town {
        nodes: identities.map(|identity| (identity, NodeKind::Phone)).collect(),
        channels: (1..=channel_count).map(plan_channel).collect(),
    };
    let operator = meshpay_ledger_server::key_file::load(&get_path(&network, "")).unwrap();
    let client = meshpay_ledger::Client::new(node.get_ledger_address());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(town.provision_remotely(&client, &operator)).unwrap();
    network
}

#[test]
#[ignore = "slow"]
fn sync_with_closing_channels_costs_about_as_much_as_one_with_open_channels() {
    let network = start_hub(CHANNEL_COUNT);
    let node = &network.nodes[0];
    // A ratio of CPU times depends neither on the machine's speed nor on its load.
    let measure_syncs = || {
        let cpu_times = (0..3).map(|_| {
            let start = node.get_process().get_cpu_time();
            (0..3).for_each(|_| visit_ledger(node));
            node.get_process().get_cpu_time() - start
        });
        cpu_times.min().unwrap()
    };
    let open_time = measure_syncs();
    node.run_json(&["channel", "close", "--all"]);
    let closing_time = measure_syncs();
    assert!(closing_time < 3 * open_time, "closing: {closing_time:?}; open: {open_time:?}");
}

#[test]
#[ignore = "slow"]
fn open_invoices_do_not_multiply_the_cost_of_closing_all_channels() {
    let [base_time, invoice_time] = [0, 500].map(|invoice_count| {
        let network = start_hub(1024);
        let node = &network.nodes[0];
        visit_ledger(node);
        for _ in 0..invoice_count {
            node.create_invoice("0.10", "");
        }
        let start = node.get_process().get_cpu_time();
        node.run_json(&["channel", "close", "--all"]);
        visit_ledger(node);
        node.get_process().get_cpu_time() - start
    });
    assert!(
        invoice_time < 5 * base_time,
        "with invoices: {invoice_time:?}; without: {base_time:?}"
    );
}
