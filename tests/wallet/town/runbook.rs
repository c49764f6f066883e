//! Runs the commands of `docs/guide/storm-runbook.md`. The first line of each block says on which devices.

use std::path::Path;
use std::process::Command;

use meshpay_runtime::Home;

use super::fixture::Town;
use crate::support::network::Node;
use crate::support::process::{Exit, assert_contains, wait_until};

const RUNBOOK: &str = include_str!("../../../docs/guide/storm-runbook.md");

fn iter_blocks<'a>(text: &'a str, fence: &'a str) -> impl Iterator<Item = &'a str> {
    text.split(fence).skip(1).map(|rest| rest.split_once("```").unwrap().0)
}

/// Runs `block` on each of its devices, and returns what they print.
fn run_block(town: &Town, block: &str) -> String {
    let names: &[&str] = match block.lines().next().unwrap() {
        "# On the ledger's machine" => &[""],
        "# On each resident's phone" => &["ana"],
        "# On each vendor's phone" => &["bakery"],
        "# On each phone" => &["ana", "bakery"],
        "# On each kiosk" => &["market", "hall"],
        "# At any kiosk" => &["hall"],
        "# On each device" => &["ana", "bakery", "market", "hall"],
        line => panic!("{line:?} names no devices"),
    };
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_meshpay")).parent().unwrap();
    let path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let script = block.replace("ledger.example:7400", &town.get_ledger_address());
    let outputs = names.iter().map(|name| {
        let mut command = Command::new("bash");
        command.args(["-euxc", &script]).current_dir(town.get_path("")).env("PATH", &path);
        command.envs(town.nodes.get(*name).map(|node| ("MESHPAY_HOME", node.home.get_directory())));
        Exit::run(&mut command).expect_code(0).stdout
    });
    outputs.collect()
}

#[test]
#[ignore = "slow"]
fn runbook_runs_as_written() {
    let mut town = Town::start_ledger();
    ["ana", "bakery"].iter().for_each(|name| town.add_phone(name, &[]));
    for (name, sample) in
        ["members.csv", "purchases.csv"].into_iter().zip(iter_blocks(RUNBOOK, "```csv\n"))
    {
        let fill_address = |text: String, (name, node): (_, &Node)| {
            text.replace(&format!("mpa1{name}..."), &node.get_address())
        };
        std::fs::write(
            town.get_path(name),
            town.nodes.iter().fold(sample.to_owned(), fill_address),
        )
        .unwrap();
    }
    let mut output = String::new();
    for section in RUNBOOK.split("\n## ") {
        if section.starts_with("During") {
            town.network.kill_ledger();
        } else if section.starts_with("After") {
            town.network.start_ledger();
        }
        for block in iter_blocks(section, "```sh\n") {
            output += &run_block(&town, block);
            if block.contains("ledger setup") {
                for (name, neighbors) in [("market", &["ana", "bakery"][..]), ("hall", &["market"])]
                {
                    let home = Home::new(town.get_path("homes").join(name));
                    town.start_node(name, Node { home, process: None }, neighbors);
                }
            }
        }
    }
    for expected in [
        "4 of 4 wallets are ready.",
        "2 of 2 kiosks and 1 of 1 vendors have answered.",
        "battery 85%",
    ] {
        assert_contains(&output, expected);
    }
    wait_until("the channels are closed", || town.get_audit()["in_channels"] == 0);
}
