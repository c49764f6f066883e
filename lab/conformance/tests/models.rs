//! Two tests for each model. `partial::NAME` checks its first states in about a second.
//! `complete::NAME` checks all of them, which can take minutes, so only `--ignored` runs it.

use std::num::NonZero;
use std::process::ExitCode;

use libtest_mimic::{Arguments, Failed, Trial};
use meshpay_conformance::model::{Model, Report, list_models};

const PARTIAL_STEP_COUNT: usize = 20_000;
/// How many complete searches share the cores. Small models cannot use many threads each.
const PARALLEL_MODEL_COUNT: usize = 4;

fn expect_no_counterexample(report: &Report) -> Result<(), Failed> {
    match &report.counterexample {
        Some(counterexample) => Err(format!("{counterexample:#?}").into()),
        None => Ok(()),
    }
}

fn check_completely(model: &Model) -> Result<(), Failed> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let report = model.check_depth_first(core_count.div_ceil(PARALLEL_MODEL_COUNT));
    expect_no_counterexample(&report)?;
    if report.has_paid_execution { Ok(()) } else { Err("no execution pays".into()) }
}

fn create_trials(model: Model) -> [Trial; 2] {
    let (name, complete_model) = (model.name, model.clone());
    let partial = Trial::test(format!("partial::{name}"), move || {
        expect_no_counterexample(&model.check_first_steps(PARTIAL_STEP_COUNT))
    });
    let complete =
        Trial::test(format!("complete::{name}"), move || check_completely(&complete_model));
    [partial, complete.with_ignored_flag(true)]
}

fn main() -> ExitCode {
    let mut arguments = Arguments::from_args();
    if arguments.ignored || arguments.include_ignored {
        arguments.test_threads.get_or_insert(PARALLEL_MODEL_COUNT);
    }
    let trials = list_models().into_iter().flat_map(create_trials).collect();
    libtest_mimic::run(&arguments, trials).exit_code()
}
