//! Tokens with a scope.

use std::io::{Read, Write};
use std::num::NonZeroU32;
use std::time::Duration;

use serde_json::json;

use crate::api::http::{Response, exchange_text, format_request, open_connection, send_request};
use crate::support::network::{Node, get_text, start_single_node};
use crate::support::process::assert_contains;

pub fn create_token(node: &Node, scope: &str) -> String {
    get_text(&node.run_json(&["token", "create", scope, "--scope", scope])["token"])
}

fn format_scoped_request(node: &Node, token: &str, method: &str, path: &str) -> String {
    format_request(node, method, path, "").replace(&node.home.read_token().unwrap(), token)
}

pub fn get_info(node: &Node, token: &str) -> Response {
    exchange_text(node, &format_scoped_request(node, token, "GET", "/v1/info"))
}

#[test]
fn each_scope_admits_exactly_its_operations() {
    let (node, _directory) = start_single_node(|_| {});
    let document = send_request(&node, "GET", "/openapi.json", "").parse_json();
    let shared = "get_info get_funds list_invoices get_invoice get_takings verify_receipt";
    for (scope, own) in [
        ("till", "create_invoice cancel_invoice render_qr_code"),
        (
            "monitor",
            "list_active_payments get_payment list_reservations list_history list_payees \
             list_channels get_membership get_town_status get_metrics",
        ),
    ] {
        let (token, mut admitted) = (create_token(&node, scope), Vec::new());
        for (path, operations) in document["paths"].as_object().unwrap() {
            for (method, operation) in operations.as_object().unwrap() {
                let path = path.replace("{id}", "0").replace("{key}", "0");
                let request = format_scoped_request(&node, &token, &method.to_uppercase(), &path);
                let response = exchange_text(&node, &request);
                match response.status {
                    403 => assert_eq!(response.parse_json()["code"], "forbidden"),
                    200 | 400 => admitted.push(get_text(&operation["operationId"])),
                    _ => panic!("{method} {path}: {response:?}"),
                }
            }
        }
        let mut expected = Vec::from_iter(shared.split(' ').chain(own.split(' ')));
        expected.sort();
        admitted.sort();
        assert_eq!(admitted, expected, "{scope}");
    }
}

#[test]
fn revocation_ends_one_token_and_its_waiting_reads() {
    let (mut node, _directory) = start_single_node(|_| {});
    let [till, monitor] = ["till", "monitor"].map(|scope| create_token(&node, scope));
    node.run(&["token", "create", "till", "--scope", "monitor"]).expect_error(1, "already named");
    let (id, _) = node.create_invoice("1.00", "");
    let path = format!("/v1/invoices/{id}?wait=final");
    let mut stream = open_connection(&node);
    stream.write_all(format_scoped_request(&node, &till, "GET", &path).as_bytes()).unwrap();
    assert_eq!(get_info(&node, &till).status, 200);

    node.run_json(&["token", "revoke", "till"]);
    node.run(&["cancel", &id]);
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert_contains(&response, "the token has been revoked");
    assert_eq!(get_info(&node, &till).status, 401);
    node.kill();
    node.start();
    assert_eq!([&till, &monitor].map(|token| get_info(&node, token).status), [401, 200]);
    assert_eq!(
        node.run_json(&["token", "list"]),
        json!([{ "name": "monitor", "scope": "monitor" }])
    );

    let text = "[[tokens]]\nname = 'empty'\nscope = 'till'\nsecret = ''";
    std::fs::write(node.home.get_directory().join("tokens.toml"), text).unwrap();
    assert_eq!(["", &monitor].map(|token| get_info(&node, token).status), [401, 401]);
    node.run(&["token", "list"]).expect_error(1, "tokens.toml");
}

#[test]
fn write_whose_body_arrives_after_the_revocation_has_no_effect() {
    let (node, _directory) = start_single_node(|_| {});
    let (till, (id, _)) = (create_token(&node, "till"), node.create_invoice("1.00", ""));
    let head = format_scoped_request(&node, &till, "POST", &format!("/v1/invoices/{id}/cancel"))
        .replace("HTTP/1.0", "HTTP/1.1\r\nHost: node\r\nConnection: close\r\nExpect: 100-continue")
        .replace("Content-Length: 0", "Content-Length: 2");
    let mut stream = open_connection(&node);
    stream.write_all(head.as_bytes()).unwrap();
    // The interim response shows that the node has accepted the token.
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    node.run_json(&["token", "revoke", "till"]);
    stream.write_all(b"{}").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert_contains(&response, "the token has been revoked");
    let invoice = send_request(&node, "GET", &format!("/v1/invoices/{id}"), "").parse_json();
    assert_eq!(invoice["status"], "open");
}

#[test]
fn connections_of_a_revoked_token_do_not_exclude_the_owner() {
    const CONNECTION_COUNT: u32 = 4;
    let (node, _directory) = start_single_node(|config| {
        config.api_limits.max_connection_count = CONNECTION_COUNT.try_into().unwrap();
    });
    let (till, (id, _)) = (create_token(&node, "till"), node.create_invoice("1.00", ""));
    let requests = ["/v1/info", &format!("/v1/invoices/{id}?wait=final")].map(|path| {
        format_scoped_request(&node, &till, "GET", path)
            .replace("HTTP/1.0", "HTTP/1.1\r\nHost: node")
    });
    let _streams = Vec::from_iter((0..CONNECTION_COUNT).map(|_| {
        let mut stream = open_connection(&node);
        stream.write_all(requests.concat().as_bytes()).unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    }));
    node.run_json(&["token", "revoke", "till"]);
    let response = send_request(&node, "GET", "/v1/info", "");
    assert_eq!(response.status, 200, "{response:?}");
}

#[test]
fn scoped_token_does_not_consume_the_owners_request_rate() {
    let (node, _directory) =
        start_single_node(|it| it.api_limits.max_requests_per_s = NonZeroU32::MIN);
    let till = create_token(&node, "till");
    // Refills the owner's bucket after the requests of the node's start.
    std::thread::sleep(Duration::from_secs(1));
    assert!((0..100).any(|_| get_info(&node, &till).status == 429));
    let response = send_request(&node, "GET", "/v1/info", "");
    assert_eq!(response.status, 200, "{response:?}");
}

#[test]
fn revoked_token_stays_invalid_after_an_old_token_file_is_restored() {
    let (node, _directory) = start_single_node(|_| {});
    let (till, path) = (create_token(&node, "till"), node.home.get_directory().join("tokens.toml"));
    let backup = std::fs::read(&path).unwrap();
    node.run_json(&["token", "revoke", "till"]);
    assert_eq!(get_info(&node, &till).status, 401);
    std::fs::write(&path, backup).unwrap();
    assert_eq!(get_info(&node, &till).status, 401, "the revoked token is valid again");
}

#[test]
fn copied_token_file_holds_no_valid_token_until_one_is_created_again() {
    let (node, _directory) = start_single_node(|_| {});
    let till = create_token(&node, "till");
    // A copy of the directory has a copy of the file's marker.
    let path = node.home.get_directory().join("tokens.witness-1");
    let [moved_path, copy_path] = ["moved", "copy"].map(|name| path.with_file_name(name));
    std::fs::copy(&path, &copy_path).unwrap();
    std::fs::rename(&path, &moved_path).unwrap();
    std::fs::rename(&moved_path, &path).unwrap();
    assert_eq!(get_info(&node, &till).status, 200);

    std::fs::rename(&copy_path, &path).unwrap();
    assert_eq!(get_info(&node, &till).status, 401);
    assert_contains(&node.run(&["token", "list"]).expect_code(0).stderr, "create them again");
    let new_till = create_token(&node, "till");
    assert_eq!([&till, &new_till].map(|token| get_info(&node, token).status), [401, 200]);
}
