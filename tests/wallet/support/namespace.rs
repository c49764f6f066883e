//! Network namespaces, which need root and iproute2.

use std::process::Command;

use super::network::Node;
use super::process::Exit;

/// A network stack of its own, which is on no network at first.
pub struct Namespace {
    pub name: String,
}

fn run_ip(arguments: &str) {
    Exit::run(Command::new("ip").args(arguments.split(' '))).expect_code(0);
}

impl Namespace {
    pub fn create(name: &str) -> Self {
        let name = format!("meshpay-{}-{name}", std::process::id());
        run_ip(&format!("netns add {name}"));
        let namespace = Self { name };
        namespace.configure(&["link set lo up"]);
        namespace
    }

    /// Runs `ip` with each of `commands`.
    pub fn configure(&self, commands: &[&str]) {
        for command in commands {
            run_ip(&format!("-n {} {command}", self.name));
        }
    }

    /// Connects the interface `name` of this namespace to the interface `peer_name` of `peer`.
    pub fn connect(&self, name: &str, peer: &Self, peer_name: &str) {
        let add = format!("link add {name} type veth peer name {peer_name} netns {}", peer.name);
        self.configure(&[&add, &format!("link set {name} up")]);
        peer.configure(&[&format!("link set {peer_name} up")]);
    }

    /// Returns a `meshpay` command that runs in this namespace.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &self.name, env!("CARGO_BIN_EXE_meshpay")]).args(arguments);
        command
    }

    /// As [`create_command`](Self::create_command), with the home of `node`.
    pub fn create_node_command(&self, node: &Node, arguments: &[&str]) -> Command {
        let mut command = self.create_command(arguments);
        command.env("MESHPAY_HOME", node.home.get_directory());
        command
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        Command::new("ip").args(["netns", "delete", &self.name]).status().ok();
    }
}
