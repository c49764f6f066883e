//! The radio of the Python example, on a connection that fails.

use std::process::Command;

use crate::api::embedding::generate_bindings;
use crate::support::process::Exit;

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn embedding_example_reports_a_reset_connection_as_a_lost_link() {
    let root = env!("CARGO_MANIFEST_DIR");
    let search_path = format!("{}:{root}/crates/bindings/examples", generate_bindings().display());
    let mut command = Command::new("python3");
    command.env("PYTHONPATH", search_path).arg("-B");
    Exit::run(command.arg(format!("{root}/tests/wallet/api/example_radio.py"))).expect_code(0);
}
