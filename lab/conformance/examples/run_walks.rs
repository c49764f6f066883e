//! Runs seeded random executions of the combined models, and prints one line per model.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use meshpay_conformance::model::list_walk_models;

#[derive(Parser)]
struct Args {
    /// Runs only the models whose name contains this
    #[arg(default_value = "")]
    filter: String,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Executions per model
    #[arg(long, default_value_t = 10_000)]
    seed_count: u64,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let seeds = args.first_seed..args.first_seed.saturating_add(args.seed_count);
    let mut exit_code = ExitCode::SUCCESS;
    for model in list_walk_models().into_iter().filter(|model| model.name.contains(&args.filter)) {
        let started_at = Instant::now();
        match model.run_walks(seeds.clone()) {
            None => {
                println!("{:22} seeds {seeds:?} pass, {:.1?}", model.name, started_at.elapsed())
            }
            Some((seed, counterexample)) => {
                println!("{:22} seed {seed} fails: {counterexample:#?}", model.name);
                exit_code = ExitCode::FAILURE;
            }
        }
    }
    exit_code
}
