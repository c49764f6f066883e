//! Open bugs of `docs/known-issues.md` that need the simulator. Each test passes only while its bug exists.

use super::*;

/// Node 1 has six channels, and nobody has asked for it in nine minutes.
#[test]
#[should_panic(expected = "the payment to the hub phone has made it unreachable")]
fn phone_with_six_channels_relays_after_a_payment_to_it_in_a_mesh_without_a_kiosk() {
    let [control, actual] = ["", "568,5,1,100,30,invoice\n"].map(|payment_to_hub| {
        let channels = ["0,1", "1,2", "1,3", "1,4", "0,5", "1,6", "1,7"];
        // The links start outward from node 1, so that each passes on the age of its report.
        let contacts = "20,618,0,1\n20,618,1,2\n20,618,0,2\n22,618,0,6\n22,618,0,7\n\
                        22,618,2,3\n22,618,2,5\n24,618,3,4\n";
        let payments =
            ["610,7", "610.5,4", "611,6", "611.5,3"].map(|it| format!("{it},2,100,30,invoice\n"));
        let tables = [
            channels.map(|ends| format!("{ends},1000000,1000000\n")).concat(),
            contacts.to_owned(),
            payment_to_hub.to_owned() + &payments.concat(),
        ];
        let statuses = simulate_town(&write_town(618, &["phone"; 8], tables), &["status"]);
        statuses.iter().all(|status| status == "saved")
    });
    assert!(control);
    assert!(actual, "the payment to the hub phone has made it unreachable");
}
