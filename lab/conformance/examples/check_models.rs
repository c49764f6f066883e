//! Runs the model checks with more faults than the tests do, and prints one line per model.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use meshpay_conformance::model::list_models;

#[derive(Parser)]
struct Args {
    /// The models to check [default: all]
    #[arg(value_parser = Vec::from_iter(list_models().iter().map(|model| model.name)))]
    names: Vec<String>,
    /// Faults per execution on top of those in the tests
    #[arg(long, default_value_t = 1)]
    extra_faults: u8,
    /// After a disk loss, also keeps the nodes apart until all claims have expired
    #[arg(long)]
    absences: bool,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let mut exit_code = ExitCode::SUCCESS;
    for mut model in list_models() {
        if !args.names.is_empty() && !args.names.iter().any(|name| name == model.name) {
            continue;
        }
        model.fault_count = model.fault_count.saturating_add(args.extra_faults);
        if args.absences {
            model = model.with_absences();
        }
        let started_at = Instant::now();
        let report = model.check(args.threads.max(1));
        println!(
            "{:24} {} faults {:>11} states, depth {:>3}, {:.1?}",
            model.name,
            model.fault_count,
            report.state_count,
            report.max_depth,
            started_at.elapsed(),
        );
        if let Some(counterexample) = report.counterexample {
            println!("{counterexample:#?}");
            exit_code = ExitCode::FAILURE;
        }
    }
    exit_code
}
