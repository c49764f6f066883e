//! Episodes of a customer and a vendor who use the command line as people do: they repeat requests,
//! rerun batches and refunds, restore backups, and read every status again later.
//!
//! Under load, every restart signs a newer state, so an old disk is exposed at its first resume. These
//! episodes are sequential and take their backups from running nodes, so that it may stay hidden.

mod episode;
mod plan;
mod town;
mod verdict;

use futures_util::{StreamExt, stream};

use self::episode::run_episode;
use self::plan::{Disk, Ending, Plan, Step};
use self::town::{CUSTOMER, KIOSK, VENDOR};
use crate::read_variable;

async fn assert_no_violation(plans: impl IntoIterator<Item = Plan>, concurrency: usize) {
    let reports = stream::iter(plans).map(|plan| tokio::spawn(run_episode(plan)));
    let reports: Vec<_> = reports.buffer_unordered(concurrency).map(Result::unwrap).collect().await;
    let answer_count: usize = reports.iter().map(|it| it.answer_count).sum();
    let failure_count = reports.iter().filter(|it| it.has_violation).count();
    println!(
        "{} episodes, {answer_count} answers, {failure_count} with a violation",
        reports.len()
    );
    assert_eq!(failure_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn hidden_old_disks_give_no_wrong_answer() {
    use Step::*;
    let build_plan = |seed, victims: &[usize], steps: &[Step]| Plan {
        seed,
        victims: victims.into(),
        steps: steps.into(),
        has_direct_channel: false,
        ending: Ending::AllMeet,
    };
    let restore = Restore(Disk::OldStore);
    let batch = [BackUp, Stop(KIOSK), Stop(VENDOR), PayBatch, Start(VENDOR), RepeatAll];
    let dispute =
        [Stop(VENDOR), ForceClose(CUSTOMER), restore, Start(KIOSK), Start(VENDOR), RepeatAll];
    let unconfirmed_lock = [CreateInvoice, BackUp, ReserveAsKioskDies, PayInvoice, restore];
    let voucher = [Reserve, BackUp, Stop(KIOSK), PayInvoice, restore, Start(KIOSK)];
    let absent_funder = [Reserve, BackUp, Stop(KIOSK), PayInvoice, Stop(CUSTOMER), restore];
    let closed_reservation = [Reserve, BackUp, CloseReservations, Stop(KIOSK), restore, PayInvoice];
    let lost_failure = [Stop(VENDOR), PayAddress, Start(VENDOR), Restore(Disk::Empty), RepeatAll];
    let plans = [
        build_plan(
            1,
            &[CUSTOMER],
            &[BackUp, PayAddress, Stop(KIOSK), Stop(VENDOR), restore, RepeatAll],
        ),
        Plan { has_direct_channel: true, ..build_plan(2, &[CUSTOMER], &[batch, dispute].concat()) },
        build_plan(3, &[VENDOR], &unconfirmed_lock),
        build_plan(4, &[VENDOR], &voucher),
        Plan { ending: Ending::OnlyLedger, ..build_plan(5, &[VENDOR], &absent_funder) },
        build_plan(6, &[CUSTOMER, VENDOR], &closed_reservation),
        build_plan(7, &[CUSTOMER], &lost_failure),
    ];
    assert_no_violation(plans, 7).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes about a minute per episode; see docs/promises.md"]
async fn random_episodes_give_no_wrong_answer() {
    let [first, count] = read_variable("AUDIT_EPISODES", "1000,100")[..] else {
        panic!("AUDIT_EPISODES: expected the first seed and the count");
    };
    let concurrency = 6 * std::thread::available_parallelism().unwrap().get();
    assert_no_violation((first..first + count).map(Plan::draw), concurrency).await;
}
