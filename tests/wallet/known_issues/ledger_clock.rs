//! The ledger and the payer both boot with their last saved time (`journal/ledger-clock-step-ages-a-payment.md`).

use crate::ledger_clock::repeat_batch_after_correction;

#[test]
#[should_panic(expected = "the batch is paid twice")]
fn correcting_two_saved_clocks_does_not_end_the_repeat_check() {
    assert_ne!(repeat_batch_after_correction(0, 0).code, Some(0), "the batch is paid twice");
}
