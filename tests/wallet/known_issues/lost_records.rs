//! Records of which a lost disk had the only copy.

use std::fs;

use crate::recovery::disk_images::copy_as_image;
use crate::support::network::{Network, PAYMENT_ID};

#[test]
#[should_panic(expected = "a failed id has paid")]
fn failed_id_does_not_pay_on_an_image_that_lacks_only_its_failure() {
    let mut network = Network::start_line(2);
    let address = network.nodes[1].get_address();
    let arguments = ["pay", &address, "1.00", "--id", PAYMENT_ID];
    network.nodes.iter_mut().for_each(|node| node.kill());
    let home = network.nodes[0].home.get_directory().to_owned();
    let image = home.with_extension("image");
    copy_as_image(&home, &image);
    network.nodes[0].start();
    let request = serde_json::json!({
        "id": PAYMENT_ID, "target": address, "amount_cents": 100, "is_first": true, "wait": "none"
    });
    crate::api::http::send_request(&network.nodes[0], "POST", "/v1/payments", &request.to_string());
    network.nodes[0].run(&["cancel", PAYMENT_ID]).expect_code(0);
    network.nodes[0].kill();
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes.iter_mut().for_each(|node| node.start());
    network.wait_until_idle();
    assert_ne!(network.nodes[0].run(&arguments).code, Some(0), "a failed id has paid");
}
