//! The members that `town check` and the directory list.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, io, thread};

use super::fixture::{Town, read_address};
use crate::support::process::{Exit, Process, create_command, wait_until};

fn list_unsynced_names(town: &Town) -> Vec<String> {
    let findings = town.list_findings(&[]);
    findings.iter().filter_map(|it| it.strip_suffix(" no_recent_sync")).map(Into::into).collect()
}

fn create_setup_command(
    town: &Town,
    ledger: &str,
    rows: &str,
    total: &str,
) -> std::process::Command {
    let path = town.get_path("other.csv");
    fs::write(&path, format!("name,kind,address,peer,deposit\n{rows}\n")).unwrap();
    let mut command = create_command(&["ledger", "setup", "--ledger", ledger, "--total", total]);
    command.arg(path).arg("--data-dir").arg(town.get_path("ledger"));
    command.arg("--homes").arg(town.get_path("other-homes"));
    command
}

#[test]
fn unused_member_of_another_roster_is_listed_beside_its_namesake() {
    let town = Town::start_ledger();
    town.run_setup("market,kiosk\nbakery,vendor,market,10,10").expect_code(0);
    let rows = format!("bakery,vendor,{},,", read_address(&town.create_wallet("second", false)));
    let mut command = create_setup_command(&town, &town.get_ledger_address(), &rows, "0.00");
    Exit::run(command.arg("--additional")).expect_code(0);
    assert_eq!(list_unsynced_names(&town), ["market", "bakery", "bakery"]);
}

/// Forwards `max_count` requests to `ledger`, and drops the rest. Returns its address and the count of requests.
fn start_failing_proxy(ledger: String, max_count: usize) -> (String, Arc<AtomicUsize>) {
    let (listener, count) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
    let result = (listener.local_addr().unwrap().to_string(), count.clone());
    thread::spawn(move || {
        let mut dropped = Vec::new();
        for client in listener.incoming().flatten() {
            if count.fetch_add(1, Ordering::SeqCst) >= max_count {
                dropped.push(client);
                continue;
            }
            let ends = [client, TcpStream::connect(&ledger).unwrap()];
            for pair in [[0, 1], [1, 0]] {
                let [mut source, mut sink] = pair.map(|index| ends[index].try_clone().unwrap());
                thread::spawn(move || {
                    io::copy(&mut source, &mut sink).and(sink.shutdown(Shutdown::Write))
                });
            }
        }
    });
    result
}

#[test]
fn interrupted_setup_leaves_no_member_whatever_names_its_repeat_has() {
    // Three reads, and the names of the new wallets.
    const FORWARDED_REQUEST_COUNT: usize = 4;
    for name in ["market", "harbor"] {
        let town = Town::start_ledger();
        let address = read_address(&town.create_wallet("ana", false));
        let format_rows = |kiosk| format!("{kiosk},kiosk,,,\nana,,{address},{kiosk},10");
        let (proxy, count) =
            start_failing_proxy(town.get_ledger_address(), FORWARDED_REQUEST_COUNT);
        let setup =
            Process::spawn(create_setup_command(&town, &proxy, &format_rows("market"), "10.00"));
        wait_until("a request is dropped", || {
            count.load(Ordering::SeqCst) > FORWARDED_REQUEST_COUNT
        });
        drop(setup);
        let data = fs::read(town.get_path("other-homes/addresses.csv"));
        assert!(data.is_ok(), "the run has stopped before its first change");
        fs::remove_dir_all(town.get_path("other-homes")).unwrap();
        let ledger = town.get_ledger_address();
        Exit::run(&mut create_setup_command(&town, &ledger, &format_rows(name), "10.00"))
            .expect_code(0);
        assert_eq!(list_unsynced_names(&town), [name, "ana"]);
    }
}
