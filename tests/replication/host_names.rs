//! Replicas whose addresses are host names, while the name server is slow or silent.

use crate::cluster::Cluster;
use crate::name_server::NameServer;
use crate::process::{Exit, create_command, wait_until};

const HOSTS: [&str; 3] = ["a.test", "b.test", "c.test"];

/// Returns a cluster of three that is set up by host names, and those names with their ports.
fn start_named_cluster(name_server: &NameServer) -> (Cluster, String) {
    let (mut cluster, mut endpoints) = (Cluster::start_single(), Vec::new());
    for (index, host) in HOSTS.into_iter().enumerate() {
        let address = cluster.get_address(index);
        name_server.set_addresses(host, &[address.ip()]);
        endpoints.push(format!("{host}:{}", address.port()));
        let mut command = name_server.attach_command(cluster.create_serve_command(index));
        if index > 0 {
            command.arg("--join").arg(cluster.directory.path().join("operator/ledger.key"));
        }
        cluster.spawn(index, command);
    }
    let endpoints = endpoints.join(",");
    wait_until("the replicas are set", || {
        cluster.run_command(&["set-replicas", &endpoints]).code == Some(0)
    });
    (cluster, endpoints)
}

#[test]
fn cluster_elects_a_leader_without_its_name_server() {
    let name_server = NameServer::create();
    let (mut cluster, _) = start_named_cluster(&name_server);
    for process in cluster.processes.iter().flatten() {
        HOSTS.iter().for_each(|host| name_server.wait_for_answer(process, host));
    }
    name_server.stop_answering();
    cluster.kill(cluster.wait_until_healthy());
    wait_until("a new leader serves", || cluster.run_command(&["audit"]).code == Some(0));
}

#[test]
#[ignore = "slow"]
fn status_waits_for_a_lookup_that_is_slower_than_its_call() {
    let name_server = NameServer::create();
    let (cluster, endpoints) = start_named_cluster(&name_server);
    name_server.delay_answers();
    wait_until("the status is healthy", || {
        let command = create_command(&["ledger", "status", "--ledger", &endpoints, "--data-dir"]);
        let mut command = name_server.attach_command(command);
        Exit::run(command.arg(cluster.directory.path().join("operator"))).code == Some(0)
    });
}
