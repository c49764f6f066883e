//! The name on the wallet's address, and its printed QR code.

use std::io::{Read, Write};

use crate::api::http::open_connection;
use crate::api::storage::limit_file_size;
use crate::support::network::{Node, start_single_node};
use crate::support::process::wait_until;

const MODULE_PIXELS: usize = 8;
const DARK: u8 = 30;
const LIGHT: u8 = 225;

#[test]
fn name_change_during_a_storage_failure_exits_with_4() {
    let (node, _directory) = start_single_node(|_| {});
    limit_file_size(&node, Some(4096));
    node.run(&["invoice", "1.00"]);
    wait_until("the storage has failed", || node.run(&["status"]).code == Some(5));
    node.run(&["name", "Rosa"]).expect_code(4);
    limit_file_size(&node, None);
    wait_until("the storage works again", || node.run(&["status"]).code == Some(0));
    assert_eq!(node.run_json(&["name"])["name"], "Rosa");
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
fn saved_output_of_address_qr_is_scanned_as_dark_text_on_white() {
    let (node, _directory) = start_single_node(|_| {});
    let output = node.run(&["address", "--qr"]).expect_code(0).stdout;
    let mut lines = Vec::from_iter(output.lines());
    let address = lines.pop().unwrap().to_uppercase();
    let [on_black, on_white] =
        [[LIGHT, DARK], [DARK, LIGHT]].map(|it| scan_lines(&node, &lines, it).contains(&address));
    assert!(on_black, "the scanner misses the code on a terminal");
    assert!(on_white, "the scanner misses the printed code");
}
