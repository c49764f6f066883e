//! Known issues of a wallet inside another program.

use crate::start_and_stop::run_python_check;

#[test]
#[ignore = "builds the bindings, and needs python3"]
#[should_panic(expected = "cannot bind udp_listen")]
fn wallet_with_a_fixed_port_restarts_beside_a_forked_worker() {
    run_python_check("restart_with_port_beside_worker");
}
