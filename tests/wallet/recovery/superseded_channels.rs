//! A channel that has a successor is closed at the ledger, whatever two restored ends hold of it.

use std::fs;

use crate::cli::owned::wait_for_open_channel;
use crate::ledger::closes::restore_from_phrase;
use crate::recovery::disk_images::copy_as_image;
use crate::support::network::Network;
use crate::support::process::wait_until;

#[test]
fn two_restored_ends_do_not_pay_on_a_channel_whose_successor_one_of_them_knows() {
    let mut network = Network::start_line(2);
    let [home, image] = ["0", "image"].map(|name| network.directory.path().join(name));
    let address = network.nodes[1].get_address();
    network.nodes[0].kill();
    copy_as_image(&home, &image);
    network.nodes[0].start();
    network.wait_until_idle();
    network.start_ledger();
    network.nodes[0].run(&["channel", "close", "--all"]);
    wait_until("both ends have the outcome", || {
        let lists = [0, 1].map(|index| network.nodes[index].run_json(&["channel", "sync"]));
        lists.iter().all(|channels| channels[0]["phase"] == "closed")
    });
    network.nodes[0].run_json(&["channel", "open", &address, "60.00"]);
    for index in [1, 0] {
        network.nodes[index].run_json(&["channel", "sync"]);
    }
    wait_for_open_channel(&network.nodes[0]);
    network.kill_ledger();
    restore_from_phrase(&mut network, 1);
    wait_for_open_channel(&network.nodes[1]);
    // An idle successor sends nothing that would tell the old image of it.
    network.wait_until_idle();

    // The payee sends the successor's certificate when it first hears of the old channel. The second
    // restore discards that, as a lost packet would.
    for _ in 0..2 {
        network.nodes[0].kill();
        fs::remove_dir_all(&home).unwrap();
        copy_as_image(&image, &home);
        network.nodes[0].start();
        wait_for_open_channel(&network.nodes[0]);
        wait_until("the payee knows both channels, and no open one is pending", || {
            let list = network.nodes[1].run_json(&["channel", "list"]);
            let channels = list.as_array().unwrap();
            channels.len() == 2
                && channels.iter().all(|it| it["phase"] != "open" || it["is_pending"] == false)
        });
    }
    network.nodes[0].run_json(&["pay", &address, "1.00"]);
    network.start_ledger();
    network.nodes[1].run_json(&["channel", "sync"]);
    assert_eq!(network.nodes[1].get_balance(), 100, "the saved payment is reversed");
}
