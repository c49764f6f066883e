//! Batches whose rows compete for a channel (`journal/bugs/dry-run-in-another-order.md`).

use crate::cli::batch_order::run_competing_rows;

#[test]
#[ignore = "slow"]
#[should_panic(expected = "the dry run failed, and the batch was paid")]
fn dry_run_agrees_with_a_smaller_batch_whose_recipients_answer_in_another_order() {
    // On a loaded machine a pause may end before the quotes start.
    for _ in 0..5 {
        assert_ne!(
            run_competing_rows(2),
            [Some(3), Some(0)],
            "the dry run failed, and the batch was paid"
        );
    }
}
