//! An outcome that only the ledger can show (`journal/closed-channel-shown-as-closing.md`).

use crate::closes::find_channel;
use crate::frozen_channels::{VENDOR, start_restored_beside_closed_channel};
use crate::process::wait_until;

#[test]
#[should_panic(expected = "the channel is shown as closed")]
fn wallet_restored_in_an_outage_shows_a_closed_channel_as_closed() {
    let network = start_restored_beside_closed_channel();
    let get_phase = || find_channel(&network, VENDOR, 2)["phase"].take();
    wait_until("the peer has reported the close", || {
        matches!(get_phase().as_str(), Some("closing" | "closed"))
    });
    // The peer has time to pass an outcome on.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(get_phase(), "closed", "the channel is shown as closed");
}
