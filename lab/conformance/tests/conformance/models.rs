//! Random walks through the large models, and the proof that the model checks can fail.

use meshpay_conformance::Violation;
use meshpay_conformance::model::{Model, list_models, list_walk_models};
use meshpay_protocol::Experiments;

#[test]
#[ignore = "slow"]
fn random_executions_keep_the_promises() {
    for model in list_walk_models() {
        let failure = model.run_walks(0..30);
        assert!(failure.is_none(), "{}: {failure:#?}", model.name);
    }
}

fn find_model(name: &str) -> Model {
    list_models().into_iter().find(|model| model.name == name).unwrap()
}

mod defects {
    use meshpay_protocol::Defect;

    use super::*;

    #[track_caller]
    fn find_violation(name: &str, defect: Defect) -> Violation {
        let experiments = Experiments { defect: Some(defect) };
        // One thread always finds the same counterexample.
        let report = find_model(name).with_experiments(experiments).check(1);
        let counterexample = report.counterexample.expect("the model finds the defect");
        println!(
            "{defect:?} in {name}: {:?} after {:#?}",
            counterexample.violation, counterexample.steps
        );
        counterexample.violation
    }

    #[test]
    fn random_executions_find_a_defect() {
        let experiments = Experiments { defect: Some(Defect::RefundOnClock) };
        let model = list_walk_models().remove(0).with_experiments(experiments);
        assert!(model.run_walks(0..100).is_some());
    }

    macro_rules! test_defects {
        ($($test:ident: $defect:ident, $model:literal, $violation:pat,)*) => {$(
            #[test]
            fn $test() {
                let violation = find_violation($model, Defect::$defect);
                assert!(matches!(violation, $violation), "{violation:?}");
            }
        )*};
    }

    test_defects! {
        sending_before_the_fsync_is_found: NoFsync, "power-loss", Violation::Diverged(_) | Violation::CommittedButUnpaid(_),
        refund_on_the_clock_is_found: RefundOnClock, "three-hops", Violation::WrongBalance { .. },
        signing_without_a_resume_is_found: NoResume, "forked-channel", Violation::Livelock,
        release_without_a_fence_is_found: NoFence, "fence", Violation::WrongBalance { .. },
        forgotten_release_is_found: ForgetRefundable, "stored-release", Violation::HeldUp([0, 1]),
        answer_beside_an_open_lock_is_found: AnswerBesideOpenLock, "stored-answer", Violation::WrongInvoiceStatus(1),
        early_drop_is_found: EarlyDrop, "dropped-lock", Violation::WrongBalance { .. },
        failing_after_a_boot_is_found: FailAfterBoot, "payer-disk", Violation::FailedButPaid(_),
        failing_a_recovering_payment_at_a_stop_is_found: FailRecoveringAtStop, "orderly-stop", Violation::FailedButPaid(_),
        window_with_an_old_state_is_found: ForceOldState, "old-lock-at-payee", Violation::WrongBalance { .. },
        old_state_without_a_freeze_is_found: NoOldStateFreeze, "withheld-settlement", Violation::WrongBalance { node: 1, .. },
        paying_a_failed_id_on_a_copy_is_found: RetryOnCopiedStore, "failed-id-on-copy", Violation::FailedButPaid(_),
        ignored_deadline_is_found: IgnoreDeadline, "power-loss", Violation::PastDeadline(_),
        commit_on_a_recovered_accept_is_found: CommitOnRecoveredAccept, "invoice", Violation::PaidTwice(_) | Violation::CommittedButUnpaid(_),
        saving_without_a_receipt_is_found: SaveWithoutReceipt, "payer-disk", Violation::WrongBalance { .. },
        end_on_the_first_redeem_is_found: EndOnRedeem, "redeems", Violation::WrongBalance { .. },
        end_without_the_claim_is_found: EndWithoutClaim, "vouchers", Violation::WrongBalance { .. },
        early_drop_of_a_funding_lock_is_found: EarlyDrop, "dropped-funding-lock", Violation::WrongBalance { .. },
        end_without_a_fence_is_found: NoFence, "funding-fence", Violation::WrongBalance { .. },
        failing_on_a_refusal_alone_is_found: FailOnRefusal, "dishonest-beneficiary", Violation::WrongBalance { node: 0, .. },
        any_voucher_total_is_found: AnyVoucherTotal, "dishonest-funder", Violation::WrongBalance { node: 2, .. },
        showing_paid_before_the_countersignature_is_found: ConfirmBeforeCountersignature, "abort-after-wipe", Violation::WrongBalance { node: 2, gain: 0 },
        replayed_answer_is_found: IgnoreFunderEcho, "replayed-answer", Violation::WrongInvoiceStatus(2),
        trusting_a_funder_without_a_record_is_found: TrustFunderWithoutRecord, "voucher-lost-at-both-ends", Violation::WrongInvoiceStatus(2),
        missing_filing_is_found: NoFunderFiling, "filed-by-funder", Violation::WrongBalance { .. } | Violation::FailedButPaid(_),
        unfiled_proof_of_a_relay_is_found: NoBackupFiling, "absence-after-payment", Violation::WrongBalance { .. } | Violation::FailedButPaid(_),
        end_without_the_funder_is_found: EndWithoutFunder, "absence-after-voucher", Violation::WrongBalance { .. } | Violation::FailedButPaid(_),
        missing_conditional_claim_is_found: NoConditionalClaim, "lost-commit", Violation::FailedButPaid(_),
        missing_conditional_claim_on_a_direct_channel_is_found: NoConditionalClaim, "lost-commit-direct", Violation::FailedButPaid(_),
        ignoring_a_filed_lock_is_found: IgnoreFiledLocks, "late-lost-commit", Violation::FailedButPaid(_) | Violation::CommittedButUnpaid(_),
        voucher_beside_a_held_claim_is_found: VoucherBesideHeldClaim, "held-claim-two-draws", Violation::WrongBalance { node: 2, .. } | Violation::WrongHistoryState(2),
        failing_on_the_first_draw_is_found: FailOnFirstDraw, "top-up-dishonest-beneficiary", Violation::WrongBalance { node: 0, .. },
        trusting_an_unmarked_id_is_found: TrustUnmarkedId, "resent-id", Violation::FailedButPaid(_),
        trusting_a_closed_channel_is_found: TrustClosedChannel, "resent-id-after-close", Violation::FailedButPaid(_),
        route_over_a_private_channel_is_found: RouteOverPrivateChannel, "private-channel", Violation::FailedButPaid(_),
        dropping_an_earlier_receipt_is_found: DropEarlierReceipt, "reused-id", Violation::Livelock,
        closing_a_series_late_is_found: CloseSeriesWhenPaid, "series-after-restore", Violation::PaidTwice(_),
        window_without_an_extension_is_found: NoWindowExtension, "single-syncs", Violation::WrongBalance { node: 1, .. },
        filing_after_a_release_is_found: FileAfterRelease, "gateway-release", Violation::WrongBalance { .. },
        receipt_before_the_ledger_fence_is_found: NoLedgerFence, "split-ledger-release", Violation::PartlyPaid(_) | Violation::WrongBalance { .. },
        receipt_before_a_forwarded_release_is_found: NoLedgerFence, "split-forwarded-release", Violation::PartlyPaid(_) | Violation::WrongBalance { .. },
        keeping_the_secret_of_an_aborted_set_is_found: KeepAbortedSecret, "split-dishonest-first-hop", Violation::WrongBalance { node: 0, .. },
        replacing_a_released_part_is_found: ReplaceReleasedPart, "split-released-after-submission", Violation::WrongBalance { node: 1, .. },
        undeclared_release_of_a_proved_part_is_found: NoDeclaredRelease, "split-released-by-relay", Violation::WrongBalance { node: 1, .. },
        dropping_the_proof_of_an_open_part_is_found: DropSetProof, "split-absence", Violation::WrongBalance { .. },
        unfiled_proof_of_a_forwarded_part_is_found: NoForwardedProofFiling, "split-proof-on-last-hop", Violation::WrongBalance { node: 2, gain: 5 },
        dropping_a_displaced_signature_is_found: DropDisplacedProof, "split-displaced-signature", Violation::WrongBalance { node: 2, gain: 10 },
        deciding_a_lock_of_lost_records_is_found: NoLockHold, "late-statement-of-a-paid-hop", Violation::WrongBalance { .. },
        voided_lost_channel_is_found: NoStatements, "ledger-loses-opening", Violation::WrongBalance { .. } | Violation::WrongHoldings { .. },
        repeated_lost_release_is_found: NoStatements, "ledger-loses-release-of-dishonest-payee", Violation::WrongBalance { .. },
        end_with_an_open_hub_lock_is_found: HubEndWithOpenLock, "hub-close", Violation::WrongBalance { .. },
        hub_claim_without_proofs_is_found: HubClaimWithoutProofs, "hub-unsigned-settlement", Violation::WrongBalance { node: 2, .. },
        forward_after_the_end_is_found: HubForwardAfterClose, "hub-lock-after-end", Violation::WrongBalance { node: 2, .. },
        forward_on_an_old_disk_is_found: HubTrustsOldDisk, "hub-spent-twice", Violation::WrongBalance { node: 2, .. },
        inferred_refund_of_a_restored_hub_is_found: HubInfersRefund, "hub-disk-after-end", Violation::FailedButPaid(0),
        missing_voucher_backup_is_found: NoVoucherBackup, "hub-backup", Violation::WrongBalance { node: 2, .. },
        dropping_a_listed_proof_is_found: DropListedProof, "hub-backup-of-two-locks", Violation::WrongBalance { node: 2, .. },
        trusting_a_funder_before_the_backups_is_found: NoBackupWait, "hub-backup-against-old-state", Violation::WrongBalance { node: 2, .. },
        ending_on_an_unexposed_image_is_found: NoBootWait, "hub-backup-on-image", Violation::WrongBalance { node: 2, .. },
        ending_before_an_unknown_channel_is_found: NoWaitForUnknownChannel, "hub-backup-on-unknown-channel", Violation::WrongBalance { node: 2, .. },
        dropping_an_unknown_backup_is_found: DropUnknownBackup, "hub-backup-before-last-hop", Violation::WrongBalance { node: 2, .. },
        early_drop_at_a_hub_is_found: EarlyDrop, "hub-dropped-lock", Violation::WrongBalance { .. },
        hub_release_without_a_fence_is_found: NoFence, "hub-fence", Violation::WrongBalance { .. },
        failing_on_a_hub_release_is_found: FailOnHubRelease, "hub-false-refusal", Violation::WrongBalance { node: 0, .. },
        trusting_a_store_without_its_hub_is_found: TrustStoreWithoutHub, "hub-resent-id", Violation::FailedButPaid(_),
        replacing_a_part_that_a_hub_has_released_is_found: ReplaceReleasedPart, "hub-dishonest-split", Violation::WrongBalance { node: 0, .. },
        missing_hub_filing_is_found: NoHubFiling, "hub-absence-after-payment", Violation::WrongBalance { .. },
        trusting_a_recovered_ledgers_list_is_found: TrustRecoveredList, "recovery-ends-without-payee", Violation::WrongBalance { .. } | Violation::WrongHoldings { .. } | Violation::FailedButPaid(_),
        forged_outcome_is_found: TrustCertifiedOutcome, "forged-outcome", Violation::WrongBalance { node: 1, .. },
        voucher_with_unrelated_draws_is_found: UnrelatedDraws, "lost-draws", Violation::FailedButPaid(_) | Violation::CommittedButUnpaid(_),
        late_close_by_the_offerer_of_a_legacy_draw_is_found: NoDrawLead, "legacy-filed-draws", Violation::FailedButPaid(_) | Violation::CommittedButUnpaid(_),
        late_close_by_the_beneficiary_of_a_legacy_draw_is_found: NoHeldDrawClose, "legacy-draws", Violation::FailedButPaid(_) | Violation::CommittedButUnpaid(_),
        repeated_debit_of_a_refill_is_found: RepeatRefill, "refill", Violation::UnrequestedRefill(0),
        refusal_before_the_syncs_of_a_lost_store_is_found: RefuseOnFirstView, "refused-refill", Violation::RefusedButRefilled(0),
        repeated_refill_of_a_backup_is_found: RepeatRestoredRefill, "restored-refill", Violation::UnrequestedRefill(0),
        unverified_refill_is_found: TrustRefill, "dishonest-depositor", Violation::TotalChanged,
        pinning_through_a_gateway_is_found: PinThroughGateway, "gateway-restored-key", Violation::WrongLedger(2),
        refill_without_an_endorsement_is_found: NoRefillOffer, "refill-toward-restored-key", Violation::Wedged(_) | Violation::Livelock,
        unendorsed_refill_of_a_certifier_is_found: TrustCertifier, "dishonest-peer-of-restored-key", Violation::TotalChanged,
        rejecting_a_state_before_a_refill_is_found: RejectStateBeforeRefill, "dishonest-depositor", Violation::Wedged(_) | Violation::WrongBalance { node: 1, .. },
        sharing_an_unapplied_refill_is_found: ShareUnappliedRefill, "dishonest-peer-of-depositor", Violation::WrongBalance { node: 0, .. },
        unreturned_refill_is_found: NoRefillStatement, "ledger-loses-dishonest-refill", Violation::Wedged(_) | Violation::WrongBalance { node: 1, .. },
        missing_draw_completion_is_found: NoDrawCompletion, "one-redeemed-draw", Violation::WrongBalance { .. } | Violation::FailedButPaid(_),
        omitted_commit_of_a_claim_is_found: NoClaimedCommit, "held-claim-sale", Violation::SavedButUnpaid(_),
        expiry_of_a_returned_receipt_is_found: ExpireReturnedReceipt, "held-claim-receipt", Violation::SavedButUnpaid(_),
        missing_hub_lock_limit_is_found: AnyHubLockCount, "hub-too-many-locks", Violation::WrongBalance { node: 2, .. },
        unchecked_hub_voucher_is_found: AnyHubVoucher, "hub-false-voucher", Violation::WrongBalance { node: 2, .. },
        answer_to_another_sync_is_found: AnyViewNonce, "gateway-restored-list", Violation::WrongBalance { .. } | Violation::FailedButPaid(_),
        reordered_answer_is_found: AnyViewOrder, "gateway-order", Violation::LedgerTakenForOld(1),
        exact_time_from_a_delayed_answer_is_found: ExactDelayedTime, "gateway-order", Violation::WrongTime(1),
        consent_within_the_grace_period_is_found: NoDeferredConsent, "gateway-draining-lock", Violation::HeldUp(_),
        missing_countersignature_is_found: NoCountersignature, "crossing-payments", Violation::Wedged(_),
    }
}
