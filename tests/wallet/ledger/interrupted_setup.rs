//! However `ledger setup` is interrupted and repeated, it creates no more than the roster's total.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};

use meshpay_base::NodeKind;
use meshpay_protocol::Identity;
use meshpay_protocol::text::Contact;

use crate::support::network::{Network, draw_loopback_address, get_text};
use crate::support::process::{Exit, Process, create_command, wait_until};

const TOTAL_CENTS: u64 = 2500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    None,
    DeleteHomes,
    RenameKiosks,
}

/// A resident with a wallet of her own has two channels. One kiosk deposits nothing, and so has no account.
fn format_roster(kiosk_name: &str) -> String {
    let (key, kind) = (Identity::from_seed(&[1; 32]).key(), NodeKind::Phone);
    let address = Contact { key, kind, locator: Vec::new(), hints: Vec::new() };
    format!(
        "name,kind,address,peer,deposit,peer_deposit\n{kiosk_name} 1,kiosk,,,,\n{kiosk_name} 2,kiosk,,,,\n\
         ana,,{address},{kiosk_name} 1,10.00,0.00\nana,,,{kiosk_name} 2,10.00,5.00\n"
    )
}

fn forward_request(mut client: TcpStream, ledger_address: &str) -> io::Result<()> {
    client.set_nonblocking(false)?;
    let mut server = TcpStream::connect(ledger_address)?;
    io::copy(&mut client, &mut server)?;
    server.shutdown(Shutdown::Write)?;
    io::copy(&mut server, &mut client).map(drop)
}

/// Kills a run after `request_count` requests, and repeats it with `change`. Returns the supply that it left, or
/// `None` if it ended by itself.
fn interrupt_and_repeat(request_count: usize, change: Change) -> Option<u64> {
    let ledger_address = format!("{}:7400", draw_loopback_address());
    let mut network = Network::load(tempfile::tempdir().unwrap(), ledger_address.clone(), 0);
    network.start_ledger();
    let [path, homes] = ["roster.csv", "homes"].map(|name| network.directory.path().join(name));
    fs::write(&path, format_roster("kiosk")).unwrap();
    let arguments =
        ["setup", path.to_str().unwrap(), "--homes", homes.to_str().unwrap(), "--total=25.00"];
    let get_supply =
        || network.run_ledger_command(&["audit"]).parse_json()["supply"].as_u64().unwrap();

    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let mut command = network.create_ledger_command(&arguments);
    command.arg(format!("--ledger={}", proxy.local_addr().unwrap()));
    let mut run = Process::spawn(command);
    for _ in 0..request_count {
        let mut client = None;
        wait_until("the run sends a request or ends", || {
            client = proxy.accept().ok();
            client.is_some() || !run.is_running()
        });
        forward_request(client?.0, &ledger_address).unwrap();
    }
    drop(run);

    let interrupted_cents = get_supply();
    match change {
        Change::None => {}
        Change::DeleteHomes => _ = fs::remove_dir_all(&homes),
        Change::RenameKiosks => fs::write(&path, format_roster("hall")).unwrap(),
    }
    let exit = network.try_ledger_command(&arguments);
    let expected_cents = match exit.code {
        Some(1) if change != Change::None && exit.stderr.contains("--additional") => {
            interrupted_cents
        }
        _ => TOTAL_CENTS,
    };
    assert_eq!(
        get_supply(),
        expected_cents,
        "{change:?} after {request_count} requests: {}",
        exit.stderr
    );
    if exit.code == Some(0) {
        assert_unique_names(&network, &ledger_address);
    }
    Some(interrupted_cents)
}

/// No member has synced, so `town check` has a finding for each.
fn assert_unique_names(network: &Network, ledger_address: &str) {
    let mut command = create_command(&["town", "check", "--json", "--ledger", ledger_address]);
    command.arg("--data-dir").arg(network.directory.path().join("ledger"));
    let mut keys = HashMap::new();
    for finding in Exit::run(&mut command).parse_json().as_array().unwrap() {
        let key = keys.entry(get_text(&finding["name"])).or_insert(finding["key"].clone());
        assert_eq!(*key, finding["key"], "two members are named {}", finding["name"]);
    }
    assert!(keys.len() >= 3, "`town check` names only {keys:?}");
}

fn check_every_interruption(change: Change) {
    let supplies = Vec::from_iter((1..).map_while(|count| interrupt_and_repeat(count, change)));
    assert!(
        supplies.iter().any(|it| (1..TOTAL_CENTS).contains(it)),
        "no run stopped between two credits"
    );
}

#[test]
fn repeat_completes_an_interrupted_setup() {
    check_every_interruption(Change::None);
}

#[test]
fn repeat_without_the_homes_funds_nobody_twice() {
    check_every_interruption(Change::DeleteHomes);
}

#[test]
fn repeat_with_other_kiosks_funds_nobody_twice() {
    check_every_interruption(Change::RenameKiosks);
}
