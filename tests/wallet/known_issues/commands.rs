//! Exit codes that deny an effect, and output that the wallet cannot read back.

use std::io::{Read, Write};

use meshpay_daemon::ClientError;
use meshpay_runtime::client::CallError;
use meshpay_runtime::model::ErrorCode;

use crate::api::http::open_connection;
use crate::api::storage::limit_file_size;
use crate::support::network::{Node, start_single_node};
use crate::support::process::wait_until;

const MODULE_PIXELS: usize = 8;
const DARK: u8 = 30;
const LIGHT: u8 = 225;

/// A running node of 0.4 gives such an answer to a close that it has carried out.
#[test]
#[should_panic(expected = "the error claims that the request had no effect")]
fn undecodable_answer_leaves_the_effect_of_its_request_open() {
    let code = ClientError::InvalidResponse("missing field".to_owned()).to_body().code;
    assert_ne!(code, ErrorCode::InvalidRequest, "the error claims that the request had no effect");
}

/// `journal/bugs/refused-name-change-takes-effect.md`
#[test]
#[should_panic(expected = "the refused change has taken effect")]
fn name_change_that_exits_with_5_has_no_effect() {
    let (node, _directory) = start_single_node(|_| {});
    limit_file_size(&node, Some(4096));
    node.run(&["invoice", "1.00"]);
    wait_until("the storage has failed", || node.run(&["status"]).code == Some(5));
    let is_refused = node.run(&["name", "Rosa"]).code == Some(5);
    limit_file_size(&node, None);
    wait_until("the storage works again", || node.run(&["status"]).code == Some(0));
    let has_name = node.run_json(&["name"])["name"] == "Rosa";
    assert!(!(is_refused && has_name), "the refused change has taken effect");
}

/// Draws `lines`, whose characters are two modules high, and returns the scanner's response.
fn scan_lines(node: &Node, lines: &[&str], [ink, background]: [u8; 2]) -> String {
    let mut pixels = Vec::new();
    for (line, blocks) in lines.iter().flat_map(|line| ["█▀", "█▄"].map(|it| (line, it))) {
        let modules = line.chars().map(|it| if blocks.contains(it) { ink } else { background });
        let row = Vec::from_iter(modules.flat_map(|luminance| [luminance; MODULE_PIXELS]));
        pixels.extend(row.repeat(MODULE_PIXELS));
    }
    let head = format!(
        "POST /v1/scans?width={} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\
         Content-Type: application/octet-stream\r\nContent-Length: {}\r\n\r\n",
        lines[0].chars().count() * MODULE_PIXELS,
        node.home.read_token().unwrap(),
        pixels.len()
    );
    let (mut stream, mut response) = (open_connection(node), String::new());
    stream.write_all(&[head.as_bytes(), &pixels].concat()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
#[should_panic(expected = "the scanner misses the printed code")]
fn saved_output_of_address_qr_is_scanned_as_dark_text_on_white() {
    let (node, _directory) = start_single_node(|_| {});
    let output = node.run(&["address", "--qr"]).expect_code(0).stdout;
    let mut lines = Vec::from_iter(output.lines());
    let address = lines.pop().unwrap().to_uppercase();
    let [on_black, on_white] =
        [[LIGHT, DARK], [DARK, LIGHT]].map(|it| scan_lines(&node, &lines, it).contains(&address));
    assert!(on_black || on_white);
    assert!(on_white, "the scanner misses the printed code");
}
