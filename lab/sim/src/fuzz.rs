//! The fault search: runs random small towns under heavy faults, heals them, and demands that every
//! promise is kept and that every channel converges. A seed replays its case exactly.

mod absences;
mod case;
mod disruptions;
mod hubs;
mod ledger_faults;
mod refills;
mod reservations;
mod splits;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use meshpay_checker::{Run, Verdict};
use meshpay_history::{Entry, PaymentStatus, Record};
use meshpay_report::{RunChecker, RunOptions};
use meshpay_runner::{Setting, SettingError};

pub use self::case::{
    ABSENCE_SEEDS, Case, GATEWAY_SEEDS, HUB_ABSENCE_SEEDS, HUB_SEEDS, INTERRUPTED_SEEDS,
    LEDGER_RESTORE_SEEDS, PHRASE_RESTORE_SEEDS, PRIVATE_CHANNEL_SEEDS, REFILL_SEEDS,
    SPLIT_ABSENCE_SEEDS, UNANSWERED_SEEDS, VOUCHER_ABSENCE_SEEDS, generate_case,
};
use crate::town::{CrashPoint, DiskOptions, Observer, TownResult, run_town};

/// Why a seed failed.
#[derive(Debug)]
pub enum Failure {
    /// The checker found a breach. One that it excuses counts too, unless the case may exceed the
    /// guarantee.
    Violation(Box<Verdict>),
    /// The town did not converge after it was healed.
    Wedged(String),
    /// A store was unusable, or the history was malformed.
    Error(String),
    /// A node or the simulator panicked.
    Panic(String),
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Violation(verdict) => {
                let count = verdict.violation_count + verdict.outside_guarantee_count;
                let mut findings = verdict.violations.iter().chain(&verdict.outside_guarantee);
                write!(formatter, "{count} violations")?;
                findings.next().map_or(Ok(()), |finding| write!(formatter, ", first {finding}"))
            }
            Self::Wedged(cause) => write!(formatter, "no convergence: {cause}"),
            Self::Error(cause) => write!(formatter, "error: {cause}"),
            Self::Panic(message) => write!(formatter, "panic: {message}"),
        }
    }
}

/// How often each thing happened, by name. It shows what a search exercised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<String, u64>);

impl Coverage {
    /// Returns the sum of the counters whose names start with `prefix`.
    pub fn sum_counts(&self, prefix: &str) -> u64 {
        self.0.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, count)| count).sum()
    }

    fn add_count(&mut self, name: String, count: u64) {
        *self.0.entry(name).or_default() += count;
    }
}

/// The result of one seed.
#[derive(Debug)]
pub struct Outcome {
    /// The seed.
    pub seed: u64,
    /// What the seed exercised.
    pub coverage: Coverage,
    /// `None` if the seed passed.
    pub failure: Option<Failure>,
}

/// The result of a search.
#[derive(Debug, Default)]
pub struct Summary {
    /// The seeds that ran.
    pub seed_count: u64,
    /// The sum over those seeds.
    pub coverage: Coverage,
    /// The seeds that failed.
    pub failures: BTreeMap<u64, Failure>,
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.coverage.0 {
            writeln!(formatter, "{count:>12}  {name}")?;
        }
        let (fault_count, failure_count) =
            (self.coverage.sum_counts("fault "), self.failures.len());
        write!(
            formatter,
            "{} seeds, {fault_count} faults, {failure_count} seeds failed",
            self.seed_count
        )
    }
}

struct CaseObserver<'a> {
    checker: RunChecker<'a>,
    coverage: Coverage,
    /// The last status of each payment.
    statuses: BTreeMap<u32, PaymentStatus>,
}

impl Observer for CaseObserver<'_> {
    fn handle_record(&mut self, record: Record) {
        use meshpay_history::NodeEvent::{Attempt, FundingLock, Lock, Voucher};
        let name = match &record.entry {
            Entry::Identity { is_dishonest: true, .. } => Some("dishonest node".into()),
            Entry::Invoice { status, .. } => Some(format!("invoice {status:?}")),
            Entry::ForcedClose { .. } => Some("forced close in the storm".into()),
            Entry::Payout { refill_a, refill_b, .. } => match (refill_a, refill_b) {
                (0, 0) => None,
                (0, _) | (_, 0) => Some("refilled channel, by one end".into()),
                _ => Some("refilled channel, by both ends".into()),
            },
            Entry::Fault { kind, .. } => Some(format!("fault {kind:?}")),
            Entry::Reply { index, status, .. } => {
                let is_new = self.statuses.insert(*index, *status) != Some(*status);
                is_new.then(|| format!("payment {status:?}"))
            }
            Entry::Node { event: Lock { cause: Some(cause), .. }, .. } => {
                Some(format!("lock Released: {cause}"))
            }
            Entry::Node { event: Lock { change, .. }, .. } => Some(format!("lock {change:?}")),
            Entry::Node { event: FundingLock { change, .. }, .. } => {
                Some(format!("funding lock {change:?}"))
            }
            Entry::Node { event: Voucher { .. }, .. } => Some("attempt with a voucher".into()),
            Entry::Node { event: Attempt { route, .. }, .. } => {
                Some(format!("attempt over {} hops", route.len()))
            }
            _ => None,
        };
        if let Some(name) = name {
            self.coverage.add_count(name, 1);
        }
        self.checker.push(&record);
    }
}

/// Runs `case` and judges it.
pub fn run_case(case: &Case) -> Outcome {
    let seed = case.options.engine.seed;
    let grace_period_s = case.options.config.grace_period_s;
    let run_options = RunOptions { seed, grace_period_s, ..RunOptions::default() };
    let mut observer = CaseObserver {
        checker: RunChecker::new(&case.scenario, &run_options),
        coverage: Coverage::default(),
        statuses: BTreeMap::new(),
    };
    let result =
        catch_unwind(AssertUnwindSafe(|| run_town(&case.scenario, &case.options, &mut observer)));
    let CaseObserver { checker, mut coverage, .. } = observer;
    coverage.add_count("partition".into(), case.partition_count);
    let departure_count = case.options.disruptions.departure_times_us.len();
    coverage.add_count("node that never returns".into(), departure_count as u64);
    coverage.add_count("seed on redb".into(), (case.options.disk == DiskOptions::Redb).into());
    let failure = match result {
        Ok(Ok(result)) => {
            for (point, count) in CrashPoint::ALL.into_iter().zip(result.crash_counts.0) {
                coverage.add_count(format!("crash aimed {point:?}"), count);
            }
            coverage.add_count("replay of a link".into(), result.replay_count);
            coverage.add_count("ledger recovery".into(), result.has_ledger_recovered.into());
            for (fault, count) in &result.sync_fault_counts {
                coverage.add_count(format!("fault {fault:?} of a sync"), *count);
            }
            match checker.finish_run() {
                Ok((verdict, run)) => {
                    let vouchers = run.payments.values().filter_map(|it| run.find_paid_voucher(it));
                    coverage.add_count("voucher that was paid".into(), vouchers.count() as u64);
                    let parts =
                        run.payments.values().map(|it| run.iter_committed_parts(it).count());
                    let split_count = parts.filter(|count| *count > 0).count();
                    coverage
                        .add_count("split payment that was committed".into(), split_count as u64);
                    count_hub_coverage(&run, &mut coverage);
                    let is_excused = verdict.outside_guarantee_count > 0;
                    coverage.add_count(
                        "seed with a breach outside the guarantee".into(),
                        is_excused.into(),
                    );
                    find_failure(case, &result, verdict)
                }
                Err(error) => Some(Failure::Error(error.to_string())),
            }
        }
        Ok(Err(error)) => Some(Failure::Error(error.to_string())),
        Err(payload) => {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            let text = text.or_else(|| payload.downcast_ref::<&str>().copied());
            Some(Failure::Panic(text.unwrap_or("no message").into()))
        }
    };
    Outcome { seed, coverage, failure }
}

fn count_hub_coverage(run: &Run, coverage: &mut Coverage) {
    for payment in run.payments.values().filter(|payment| run.is_paid_by_hub(payment)) {
        let is_split = run.iter_committed_parts(payment).next().is_some();
        let name =
            if is_split { "hub payment that was split" } else { "hub payment that was whole" };
        coverage.add_count(name.into(), 1);
    }
    for lock in run.locks.iter().filter(|lock| run.find_hub_reservation(lock).is_some()) {
        coverage.add_count(format!("hub lock {:?}", lock.outcome), 1);
    }
}

/// Judges a finished run of `case`.
pub fn find_failure(case: &Case, result: &TownResult, verdict: Verdict) -> Option<Failure> {
    let is_excused = verdict.outside_guarantee_count > 0;
    // If both ends of a first hop forget it, no node can tell the hub. The payouts must still be complete.
    let needs_ledger = |node| is_excused && verdict.abandoned_nodes.contains(node);
    if verdict.has_violation() || (is_excused && !case.may_exceed_guarantee) {
        Some(Failure::Violation(Box::new(verdict)))
    } else if !result.busy_nodes.iter().all(needs_ledger)
        && case.options.disruptions.allows_full_drain()
    {
        Some(Failure::Wedged(format!(
            "nodes {:?} have a busy channel after the drain",
            result.busy_nodes
        )))
    } else if !result.stuck_channels.is_empty() && !case.options.forces_closes {
        Some(Failure::Wedged(format!(
            "the cooperative closes of the channels {:?} did not complete",
            result.stuck_channels
        )))
    } else {
        None
    }
}

/// Runs the case of each of `seeds` on `thread_count` threads, and calls `handle_outcome` as each
/// ends.
pub fn search_seeds(
    seeds: Range<u64>,
    settings: &[Setting],
    thread_count: usize,
    handle_outcome: impl Fn(&Outcome) + Sync,
) -> Result<Summary, SettingError> {
    let state = Mutex::new((seeds, Summary::default()));
    let lock_state = || state.lock().expect("the search state is only counted into");
    let run_worker = || loop {
        let Some(seed) = lock_state().0.next() else { return Ok(()) };
        let outcome = run_case(&generate_case(seed, settings)?);
        handle_outcome(&outcome);
        let summary = &mut lock_state().1;
        summary.seed_count += 1;
        summary.failures.extend(outcome.failure.map(|failure| (seed, failure)));
        for (name, count) in outcome.coverage.0 {
            summary.coverage.add_count(name, count);
        }
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count.max(1)).map(|_| scope.spawn(run_worker)).collect();
        let join_worker = |worker: std::thread::ScopedJoinHandle<'_, Result<(), SettingError>>| {
            worker.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
        };
        workers.into_iter().try_for_each(join_worker)
    })?;
    Ok(std::mem::take(&mut lock_state().1))
}
