//! Commands that need no node, and input that the command line must not misread.

use std::fs::File;
use std::io::Write;

use rustix::process::Signal;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::support::network::{get_text, start_single_node};
use crate::support::process::{Exit, assert_contains, create_command};

#[test]
fn pasted_phrase_of_many_lines_restores_and_leaves_nothing_for_the_shell() {
    let directory = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| format!("--home={}/{it}", directory.path().display()));
    let wallet = Exit::run(&mut create_command(&["init", "--json", &old])).parse_json();
    let lines = get_text(&wallet["recovery_phrase"]).replace(' ', "\r\n");
    let paste_text = |text: String| {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut terminal = File::from(openpt(flags).unwrap());
        unlockpt(&terminal).unwrap();
        let input = ioctl_tiocgptpeer(&terminal, flags).unwrap();
        terminal.write_all(text.as_bytes()).unwrap();
        let mut command = create_command(&["restore", "--no-ledger", "--phone", "--json", &new]);
        let exit = Exit::run(command.stdin(input.try_clone().unwrap()));
        assert_eq!(rustix::io::ioctl_fionread(&input), Ok(0), "the terminal has unread input");
        exit
    };
    paste_text(format!("My phrase\n{lines}\n")).expect_code(1);
    assert_eq!(paste_text(format!("{lines}\n")).expect_code(0).parse_json()["key"], wallet["key"]);
}

#[test]
fn year_of_two_digits_is_refused() {
    let (node, _directory) = start_single_node(|_| {});
    for arguments in [["takings", "--until=27-01-09"], ["history", "--since=31-01-27"]] {
        node.run(&arguments).expect_error(2, "such as 2027-01-31");
    }
}

#[test]
fn usage_error_is_printed_as_json() {
    let run_command = |arguments: &[&str]| Exit::run(&mut create_command(arguments));
    for (arguments, expected) in [
        (["invoice", "abc", "--json"], "abc"),
        (["balance", "--json", "--all"], "--all"),
        (["channel", "close", "--json"], "required"),
    ] {
        let error = run_command(&arguments).expect_code(2).parse_json()["error"].take();
        assert_eq!(error["code"], "invalid_request");
        assert_contains(&get_text(&error["message"]), expected);
    }
    assert_eq!(run_command(&["invoice", "abc"]).expect_code(2).stdout, "");
    assert_contains(&run_command(&["invoice", "--json", "--help"]).expect_code(0).stdout, "Usage:");
}

#[test]
#[ignore = "slow"]
fn address_is_printed_while_the_node_is_paused() {
    let (node, _directory) = start_single_node(|_| {});
    let expected_key = node.run_json(&["address"])["key"].take();
    node.get_process().send_signal(Signal::STOP);
    assert_eq!(node.run_json(&["address"])["key"], expected_key);
}
