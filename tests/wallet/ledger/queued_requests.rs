//! Commands that meet another request, or a wrong ledger key.

use crate::ledger::closes::find_channel;
use crate::ledger::refills::start_funded_line;
use crate::support::browser::Browser;
use crate::support::network::{Network, Node, get_text};
use crate::support::process::{assert_contains, wait_until};

#[test]
fn concurrent_refills_each_add_their_amount() {
    let (network, id) = start_funded_line(2, 0);
    std::thread::scope(|scope| {
        for amount in ["1.00", "2.00", "2.00", "4.00", "8.00", "16.00"] {
            let (node, id) = (&network.nodes[0], &id);
            scope.spawn(move || node.run_json(&["channel", "refill", id, amount]));
        }
    });
    assert_eq!(find_channel(&network, 0, 1)["own_deposit_cents"], 13_300);
}

#[test]
fn refill_names_the_queued_one_that_it_replaces() {
    let (mut network, id) = start_funded_line(2, 0);
    network.kill_ledger();
    let run_refill = |amount| network.nodes[0].run(&["channel", "refill", &id, amount]);
    for _ in 0..2 {
        assert!(!run_refill("30.00").expect_code(4).stderr.contains("replaces"));
    }
    let text = run_refill("5.00").expect_code(4).stderr;
    assert_contains(&text, "This replaces the queued refill of 30.00");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn second_refill_adds_to_the_queued_one() {
    let (mut network, _) = start_funded_line(2, 0);
    network.kill_ledger();
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_label("Channels").await;
    for (amount, total) in [("30", "30.00"), ("7", "37.00")] {
        browser.click_label("Add money").await;
        browser.fill_field("amount", amount).await;
        browser.click_label("Refill").await;
        browser
            .find_element(&format!("//main[contains(., 'A refill of {total} is queued')]"))
            .await;
    }
}

#[test]
#[ignore = "slow"]
fn newcomer_is_warned_of_a_mistyped_ledger_key_and_corrects_it() {
    let mut network = Network::start_line(2);
    network.start_ledger();
    let kiosk = &network.nodes[0];
    kiosk.run_json(&["channel", "sync"]);
    let info = kiosk.run_json(&["status"]);
    let arguments = [
        format!("--neighbor={}", kiosk.home.read_config().unwrap().udp_listen.unwrap()),
        format!("--udp-listen={}:0", kiosk.get_ledger_address().ip()),
        format!("--ledger-key={}", get_text(&kiosk.run_json(&["address"])["key"])),
    ];
    let home = network.directory.path().join("visitor");
    let mut visitor = Node::initialize(&home, &arguments.each_ref().map(String::as_str));
    visitor.start();
    network.run_ledger_command(&["fund", &visitor.get_address(), "30.00"]);
    wait_until("the link is up", || visitor.is_idle());
    visitor.run(&["channel", "open", &kiosk.get_address(), "20.00"]).expect_code(4);
    wait_until("status warns", || visitor.run(&["status"]).stdout.contains("may be mistyped"));

    let key = get_text(&info["node"]["ledger_key"]);
    visitor.restart_with(|config| config.ledger_key = key.parse().ok());
    wait_until("the queued proposal has opened its channel", || {
        kiosk.run_json(&["channel", "sync"]);
        visitor.run_json(&["channel", "list"])[0]["phase"] == "open"
    });
}
