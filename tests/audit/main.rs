//! A black-box audit: real processes under load and faults, judged only by what their clients sent
//! and received. It uses neither the checker nor the nodes' history logs (`docs/promises.md`).

mod checks;
mod clients;
mod drills;
mod faults;
mod hubs;
mod links;
mod money;
mod mutations;
mod network;
mod process;
mod receipt;
mod record;
mod recovery;
mod reservations;
mod run;

use std::collections::BTreeMap;

use checks::Check;
use record::Record;
use run::{Options, run_audit};

/// Runs one seed, prints its figures and violations, and returns the checks that failed. Keeps the
/// run's directory after an unexpected failure.
async fn audit_seed(options: Options) -> (Record, Vec<Check>) {
    let mut directory = tempfile::Builder::new().prefix("meshpay-audit-").tempdir().unwrap();
    directory.disable_cleanup(true);
    println!("seed {}: logs and record.json are in {}", options.seed, directory.path().display());
    let record = run_audit(options, directory.path()).await;
    println!("seed {}: {}", options.seed, record.summarize());
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (check, message) in checks::check_record(&record) {
        groups.entry(check).or_default().push(message);
    }
    for (check, messages) in &groups {
        println!("VIOLATION {check:?}, {} times", messages.len());
        messages.iter().take(5).for_each(|message| println!("  {message}"));
    }
    if groups.is_empty() || options.loses_all_copies {
        directory.disable_cleanup(false);
    } else {
        let json = serde_json::to_vec(&record).unwrap();
        std::fs::write(directory.path().join("record.json"), json).unwrap();
    }
    (record, groups.into_keys().collect())
}

// One worker thread polls all clients, so the scheduler cannot delay one client and not the others.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn short_run_keeps_every_promise_and_every_check_can_fail() {
    let options = Options { seed: 2, round_count: 1, clients_per_node: 2, loses_all_copies: false };
    let (record, failed_checks) = audit_seed(options).await;
    assert_eq!(failed_checks, []);
    assert!(record.count_hub_payments_under_faults() > 0, "no hub payment overlapped a fault");
    mutations::assert_mutations_are_detected(&record);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn loss_of_every_copy_of_the_channels_is_detected() {
    let options = Options { seed: 0, round_count: 0, clients_per_node: 2, loses_all_copies: true };
    let expected = [Check::Events, Check::Agreement, Check::Conservation, Check::Statement];
    assert_eq!(audit_seed(options).await.1, expected);
}

fn read_variable(name: &str, default: &str) -> Vec<u64> {
    let text = std::env::var(name).unwrap_or_else(|_| default.into());
    let parse_number =
        |part: &str| part.parse().unwrap_or_else(|_| panic!("{name}: {part:?} is not a number"));
    text.split(',').map(parse_number).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "takes over a minute per round and seed; see docs/promises.md"]
async fn long_run_keeps_every_promise() {
    let round_count = read_variable("AUDIT_ROUNDS", "4")[0];
    let mut failed_seeds = Vec::new();
    for seed in read_variable("AUDIT_SEEDS", "101,102,103") {
        let options = Options { seed, round_count, clients_per_node: 8, loses_all_copies: false };
        if !audit_seed(options).await.1.is_empty() {
            failed_seeds.push(seed);
        }
    }
    assert!(failed_seeds.is_empty(), "violations with seeds {failed_seeds:?}");
}
