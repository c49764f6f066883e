//! Every subset of a ledger's files, put back by each copy method, is detected or harmless.

use std::process::Command;

use crate::support::network::{Network, start_single_node};
use crate::support::process::{Exit, Process, wait_until};

const ENTRIES: [&str; 3] = ["ledger.redb", "ledger.revision", "ledger.witness-*"];
/// The option with which `cp` makes the backup, and the command that puts back its entries `$1`.
const COPY_METHODS: [(&str, &str); 4] = [
    ("-a", "cd backup && cp -a $1 ../ledger"),
    ("-a", "(cd ledger && rm $1) && cd backup && cp -a $1 ../ledger"),
    ("-a", "(cd backup && tar -cf - $1) | tar -xf - -C ledger"),
    ("-al", "(cd ledger && rm $1) && cd backup && mv $1 ../ledger"),
];

fn run_script(network: &Network, script: &str, argument: &str) {
    let mut command = Command::new("sh");
    Exit::run(command.args(["-c", script, "sh", argument]).current_dir(&network.directory))
        .expect_code(0);
}

#[test]
#[ignore = "slow"]
fn no_restore_of_ledger_files_pays_a_withdrawal_twice() {
    let account = start_single_node(|_| {}).0.get_address();
    let withdrawal = ["withdraw", &account, "60.00"];
    for mask in 1..1 << ENTRIES.len() {
        let entries = ENTRIES.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        let subset = Vec::from_iter(entries.map(|(_, name)| *name)).join(" ");
        for (option, script) in COPY_METHODS {
            let mut network = Network::start(0, &[]);
            network.start_ledger();
            network.run_ledger_command(&["fund", &account, "100.00"]);
            run_script(&network, "cp $1 ledger backup", option);
            network.run_ledger_command(&withdrawal);
            network.kill_ledger();
            run_script(&network, script, &subset);

            let arguments = ["serve", "--listen", &network.ledger_address];
            let mut ledger = Process::spawn(network.create_ledger_command(&arguments));
            wait_until("the ledger serves or has exited", || {
                !ledger.is_running() || ledger.get_log().contains("\"key\"")
            });
            if ledger.is_running() {
                let exit = network.try_ledger_command(&withdrawal);
                let is_refused =
                    ["is recovering", "holds 40.00"].iter().any(|it| exit.stderr.contains(it));
                assert!(is_refused, "{subset} by `{script}`: {}{}", exit.stdout, exit.stderr);
            } else {
                assert!(ledger.get_log().contains("is an old copy"), "{}", ledger.get_log());
            }
        }
    }
}
