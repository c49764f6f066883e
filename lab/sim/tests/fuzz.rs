//! A fixed slice of the fault search, and proof that it can fail.

use meshpay_scenario::{Contacts, Fault, FaultKind};
use meshpay_sim::fuzz::{Failure, generate_case, run_case, search_seeds};

/// `FUZZ_SEED_COUNT` lengthens the slice.
const DEFAULT_SEED_COUNT: u64 = 60;

#[test]
fn promises_hold_and_towns_converge_under_every_fault_kind() {
    let seed_count =
        std::env::var("FUZZ_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let summary = search_seeds(0..seed_count, &[], 2, |_| {}).unwrap();
    let failures: Vec<_> =
        summary.failures.iter().map(|(seed, failure)| format!("seed {seed}: {failure}")).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let expected_names = [
        "fault Reboot",
        "fault Pause",
        "fault Suspend",
        "fault StaleDisk",
        "fault EmptyDisk",
        "fault ClockSkew",
        "fault LostRequest",
        "fault LostAnswer",
        "fault DelayedRequest",
        "crash aimed DuringWrite",
        "crash aimed AfterWrite",
        "crash aimed BeforeSend",
        "crash aimed AfterSend",
        "crash aimed BeforeReply",
        "dishonest node",
        "node that never returns",
        "invoice Checking",
        "invoice Cancelled",
        "invoice Expired",
        "forced close",
        "funding lock Recovered",
        "funding lock Redeemed",
        "voucher that was paid",
        "split payment",
        "partition",
        "replay",
        "seed on redb",
        "attempt over 4 hops",
        "lock Recovered",
        "payment Recovering",
        "payment Saved",
        "payment Failed",
    ];
    for name in expected_names {
        assert!(summary.coverage.sum_counts(name) > 0, "the slice has no {name:?}");
    }
}

#[test]
#[ignore = "slow"]
fn promises_hold_if_a_split_payment_is_interrupted_at_its_commit() {
    let start = meshpay_sim::fuzz::INTERRUPTED_SEEDS.start;
    let summary = search_seeds(start..start + 10, &[], 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    assert!(summary.coverage.sum_counts("forced close") > 0, "no payment was interrupted");
}

#[test]
fn promises_hold_if_the_ledger_is_restored() {
    let start = meshpay_sim::fuzz::LEDGER_RESTORE_SEEDS.start;
    let summary = search_seeds(start..start + 20, &[], 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    assert!(summary.coverage.sum_counts("ledger recovery") >= 10, "the ledger was rarely restored");
}

#[test]
fn promises_hold_in_towns_with_refills() {
    let start = meshpay_sim::fuzz::REFILL_SEEDS.start;
    let summary = search_seeds(start..start + 16, &[], 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    for name in ["refilled channel, by both ends", "fault LostAnswer", "ledger recovery"] {
        assert!(summary.coverage.sum_counts(name) > 0, "the slice has no {name:?}");
    }
}

#[test]
fn promises_hold_if_only_gateways_reach_the_ledger() {
    let start = meshpay_sim::fuzz::GATEWAY_SEEDS.start;
    let summary = search_seeds(start..start + 16, &[], 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    for name in ["fault DelayedAnswer", "fault ReplacedAnswer", "forced close", "refilled channel"]
    {
        assert!(summary.coverage.sum_counts(name) > 0, "the slice has no {name:?}");
    }
}

#[test]
fn promises_hold_after_restores_from_the_phrase_alone() {
    let start = meshpay_sim::fuzz::PHRASE_RESTORE_SEEDS.start;
    let summary = search_seeds(start..start + 16, &[], 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    for name in ["fault EmptyDisk", "forced close", "refilled channel"] {
        assert!(summary.coverage.sum_counts(name) > 0, "the slice has no {name:?}");
    }
}

#[test]
#[ignore = "slow"]
fn promises_hold_if_phones_pool_their_funds() {
    let start = meshpay_sim::fuzz::GATEWAY_SEEDS.start;
    let [default_count, pooling_count] = [false, true].map(|is_enabled| {
        let setting = format!("refills.pool_funds={is_enabled}").parse().unwrap();
        let summary = search_seeds(start..start + 16, &[setting], 2, |_| {}).unwrap();
        assert!(summary.failures.is_empty(), "{:?}", summary.failures);
        summary.coverage.sum_counts("forced close")
    });
    // The history records a pooling close as a forced one.
    assert!(pooling_count > default_count, "{pooling_count} closes, {default_count} by default");
}

#[test]
fn promises_hold_in_towns_with_private_channels() {
    let start = meshpay_sim::fuzz::PRIVATE_CHANNEL_SEEDS.start;
    let summary = search_seeds(start..start + 16, &[], 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    for name in ["payment Saved", "fault EmptyDisk", "fault StaleDisk"] {
        assert!(summary.coverage.sum_counts(name) > 0, "the slice has no {name:?}");
    }
}

#[test]
fn promises_hold_in_towns_with_hubs() {
    let start = meshpay_sim::fuzz::HUB_SEEDS.start;
    let summary = search_seeds(start..start + 16, &[], 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    for name in ["hub payment that was whole", "hub lock Released", "ledger recovery"] {
        assert!(summary.coverage.sum_counts(name) > 0, "the slice has no {name:?}");
    }
}

#[test]
#[ignore = "slow"]
fn promises_hold_if_an_unpaid_hub_or_beneficiary_is_absent_for_months() {
    use meshpay_sim::fuzz::{HUB_ABSENCE_SEEDS, VOUCHER_ABSENCE_SEEDS};
    for start in [HUB_ABSENCE_SEEDS.start, VOUCHER_ABSENCE_SEEDS.start] {
        let summary = search_seeds(start..start + 10, &[], 2, |_| {}).unwrap();
        assert!(summary.failures.is_empty(), "{:?}", summary.failures);
        assert!(summary.coverage.sum_counts("forced close") > 0, "no lock outlasted the absence");
    }
}

/// Every node opens and draws on reservations as release 0.4 did, and resolves them by V16f.
#[test]
#[ignore = "slow"]
fn promises_hold_if_the_absent_beneficiary_has_reservations_of_release_0_4() {
    let start = meshpay_sim::fuzz::VOUCHER_ABSENCE_SEEDS.start;
    let settings = ["experiments.defect=legacy_reservations".parse().unwrap()];
    let summary = search_seeds(start..start + 10, &settings, 2, |_| {}).unwrap();
    assert!(summary.failures.is_empty(), "{:?}", summary.failures);
    assert!(summary.coverage.sum_counts("forced close") > 0, "no lock outlasted the absence");
}

/// The seeds cut the payee's links 1 µs after the arrival of the last accept. This cut drops that accept.
#[test]
#[ignore = "slow"]
fn promises_hold_if_a_split_payment_is_interrupted_at_its_last_accept() {
    let (start, mut cut_count) = (meshpay_sim::fuzz::INTERRUPTED_SEEDS.start, 0);
    for seed in start..start + 10 {
        let mut case = generate_case(seed, &[]).unwrap();
        let cut_us = case.options.disruptions.ledger_return_us;
        if let Contacts::Stored(contacts) = &mut case.scenario.contacts {
            for contact in contacts.iter_mut().filter(|it| Some(it.end_us) == cut_us) {
                contact.end_us -= 1;
                cut_count += 1;
            }
        }
        let failure = run_case(&case).failure.map(|failure| failure.to_string());
        assert_eq!(failure, None, "seed {seed}");
    }
    assert!(cut_count > 0, "no payment was interrupted");
}

/// Each of these failed once (`journal/decisions/fault-search.md`).
#[test]
fn direct_exchanges_finish_in_time_on_links_full_of_replays() {
    for seed in [11_308, 41_996, 200_616, 201_185] {
        let mut case = generate_case(seed, &[]).unwrap();
        case.options.replay_rate = 0.6;
        let failure = run_case(&case).failure.map(|failure| failure.to_string());
        assert_eq!(failure, None, "seed {seed}");
    }
}

#[test]
fn payments_succeed_with_every_clock_off_by_a_week_or_at_1970() {
    const WEEK_US: i64 = 7 * 86_400 * 1_000_000;
    let count_saved = |seed, offsets_us: [i64; 3]| {
        let mut case = generate_case(seed, &[]).unwrap();
        (case.options.crash_plans, case.options.disruptions) = Default::default();
        let duration_us = case.scenario.settings.duration_us;
        // Each node boots with its wrong clock, and then meets no ledger.
        let build_faults = |(node, offset_us)| {
            let kind = FaultKind::ClockSkew { offset_us };
            let skew = Fault { time_us: 0, node, kind, duration_us };
            [skew, Fault { time_us: 1, node, kind: FaultKind::Reboot, duration_us: 1 }]
        };
        let nodes = (0..case.scenario.nodes.len() as u32).zip(offsets_us.into_iter().cycle());
        case.scenario.faults = nodes.flat_map(build_faults).collect();
        let outcome = run_case(&case);
        assert!(outcome.failure.is_none(), "seed {seed}: {:?}", outcome.failure);
        outcome.coverage.sum_counts("payment Saved")
    };
    let sum_saved = |offsets_us| (0..8).map(|seed| count_saved(seed, offsets_us)).sum::<u64>();
    let (expected, actual) = (sum_saved([0; 3]), sum_saved([WEEK_US, -WEEK_US, -3200 * WEEK_US]));
    assert!(expected > 100 && 100 * actual >= 97 * expected, "{actual} of {expected} are saved");
}

#[test]
fn seed_replays_exactly() {
    let run_seed = |seed| run_case(&generate_case(seed, &[]).unwrap()).coverage;
    assert_eq!(run_seed(3), run_seed(3));
    assert_ne!(run_seed(3), run_seed(4));
}

#[test]
fn timeout_that_ignores_a_suspend_breaks_promise_4() {
    let breaks_promise = |seed| {
        let mut case = generate_case(seed, &[]).unwrap();
        case.options.ignores_suspend = true;
        matches!(run_case(&case).failure, Some(Failure::Violation(it)) if !it.promises[3].is_kept)
    };
    assert!((0..DEFAULT_SEED_COUNT).any(breaks_promise));
}

/// Each test gives every node one deliberate bug, and expects the checker to name the promise.
mod defects {
    use meshpay_sim::fuzz::{
        ABSENCE_SEEDS, Failure, HUB_ABSENCE_SEEDS, HUB_SEEDS, LEDGER_RESTORE_SEEDS, REFILL_SEEDS,
        SPLIT_ABSENCE_SEEDS, UNANSWERED_SEEDS, VOUCHER_ABSENCE_SEEDS,
    };
    use meshpay_sim::town::Misbehavior;

    use super::{generate_case, run_case};

    const MAX_SEED_COUNT: u64 = 300;

    fn assert_caught(defect: &str, promise_number: usize) {
        assert_caught_from(0, defect, promise_number);
    }

    fn assert_caught_from(first_seed: u64, defect: &str, promise_number: usize) {
        let settings = [format!("experiments.defect={defect}").parse().unwrap()];
        let breaks_promise =
            |seed: &u64| match run_case(&generate_case(*seed, &settings).unwrap()).failure {
                Some(Failure::Violation(verdict)) => !verdict.promises[promise_number - 1].is_kept,
                _ => false,
            };
        let seed = (first_seed..first_seed + MAX_SEED_COUNT).find(breaks_promise);
        let seed = seed.unwrap_or_else(|| {
            panic!("no seed shows that {defect} breaks promise {promise_number}")
        });
        let control = run_case(&generate_case(seed, &[]).unwrap());
        assert!(control.failure.is_none(), "seed {seed} also fails without {defect}");
    }

    /// Each defect costs only the node that has it.
    #[test]
    #[ignore = "slow"]
    fn honest_nodes_keep_every_promise_beside_a_broken_one() {
        let defects = [
            "save_without_receipt",
            "refund_on_clock",
            "early_drop",
            "no_resume",
            "no_fsync",
            "no_countersignature",
            "end_on_redeem",
            "end_without_claim",
        ];
        let cases = (0..).map(|seed| generate_case(seed, &[]).unwrap()).filter(|case| {
            let mut plans = case.options.crash_plans.iter();
            case.options.disruptions.allows_full_drain()
                && plans.all(|plan| plan.disk_loss_share == 0.0)
        });
        for (defect, mut case) in defects.repeat(2).into_iter().zip(cases) {
            let seed = case.options.engine.seed;
            let settings = [format!("experiments.defect={defect}").parse().unwrap()];
            let config = Box::new(generate_case(seed, &settings).unwrap().options.config);
            case.options.disruptions.dishonest_nodes.insert(1, Misbehavior::UsesConfig(config));
            let failure = run_case(&case).failure.map(|failure| failure.to_string());
            assert_eq!(failure, None, "seed {seed} with {defect} at node 1");
        }
    }

    #[test]
    fn saving_without_a_receipt_breaks_promise_1() {
        assert_caught("save_without_receipt", 1);
    }

    #[test]
    fn refunding_on_the_clock_breaks_promise_2() {
        assert_caught("refund_on_clock", 2);
    }

    #[test]
    fn dropping_a_settled_lock_early_breaks_promise_2() {
        assert_caught("early_drop", 2);
    }

    #[test]
    #[ignore = "slow"]
    fn failing_a_payment_after_a_boot_breaks_promise_2() {
        assert_caught("fail_after_boot", 2);
    }

    #[test]
    fn ending_a_funding_lock_at_its_first_claim_breaks_promise_2() {
        assert_caught("end_on_redeem", 2);
    }

    #[test]
    #[ignore = "slow"]
    fn ending_a_funding_lock_without_its_claim_breaks_promise_2() {
        assert_caught("end_without_claim", 2);
    }

    #[test]
    #[ignore = "slow"]
    fn signing_a_receipt_without_the_ledger_fence_breaks_promise_1() {
        assert_caught_from(UNANSWERED_SEEDS.start, "no_ledger_fence", 1);
    }

    #[test]
    fn filing_no_proof_for_a_wiped_relay_breaks_promise_2() {
        assert_caught_from(ABSENCE_SEEDS.start, "no_backup_filing", 2);
    }

    #[test]
    fn returning_no_statement_to_a_restored_ledger_breaks_promise_3() {
        assert_caught_from(LEDGER_RESTORE_SEEDS.start, "no_statements", 3);
    }

    #[test]
    fn filing_no_proof_for_the_wiped_payee_of_a_split_payment_breaks_promise_2() {
        assert_caught_from(SPLIT_ABSENCE_SEEDS.start, "no_backup_filing", 2);
    }

    #[test]
    #[ignore = "slow"]
    fn ending_a_hub_reservation_with_an_open_lock_breaks_promise_2() {
        assert_caught_from(HUB_SEEDS.start, "hub_end_with_open_lock", 2);
    }

    #[test]
    #[ignore = "slow"]
    fn filing_no_hub_voucher_breaks_promise_2() {
        assert_caught_from(HUB_ABSENCE_SEEDS.start, "no_hub_filing", 2);
    }

    #[test]
    #[ignore = "slow"]
    fn ignoring_a_filed_lock_or_leaving_no_held_claim_breaks_promise_1() {
        for defect in ["ignore_filed_locks", "no_conditional_claim"] {
            assert_caught_from(VOUCHER_ABSENCE_SEEDS.start, defect, 1);
        }
    }

    #[test]
    fn paying_an_unapplied_refill_to_both_ends_breaks_promise_2() {
        assert_caught_from(REFILL_SEEDS.start, "share_unapplied_refill", 2);
    }

    #[test]
    fn rejecting_a_state_before_a_refill_breaks_promise_3() {
        assert_caught_from(REFILL_SEEDS.start, "reject_state_before_refill", 3);
    }

    #[test]
    fn returning_no_refill_to_a_restored_ledger_breaks_promise_3() {
        assert_caught_from(REFILL_SEEDS.start, "no_refill_statement", 3);
    }

    #[test]
    fn never_countersigning_breaks_promise_3() {
        assert_caught("no_countersignature", 3);
    }

    #[test]
    fn ignoring_the_deadline_breaks_promise_4() {
        assert_caught("ignore_deadline", 4);
    }

    #[test]
    fn sending_before_the_fsync_breaks_promise_5() {
        assert_caught("no_fsync", 5);
    }

    #[test]
    fn skipping_the_resume_breaks_promise_5() {
        assert_caught("no_resume", 5);
    }
}
