//! What strangers learn of a payment (`docs/internals/threat-model.md`).
//!
//! ```text
//! radio:     payer - responder - relay - relay - relay - payee
//! channels:  payer ============= relay = relay = relay = payee
//! ```
//!
//! Every datagram is recorded. The amounts have five bytes, so that none occurs in ciphertext by chance.
//! `MESHPAY_TEST_BINARY` runs the test against another release.

mod capture;

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};

use capture::{Recording, View, open_probes};
use meshpay_protocol::codec::encode;
use meshpay_protocol::onion::Layer;
use meshpay_protocol::state::Operation;
use meshpay_protocol::text::Invoice;
use meshpay_protocol::{
    Amount, ChannelId, Hop, Identity, Receipt, ReleaseReason, RoutedLock, Terms, hash_receipt,
};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::network::{Node, draw_loopback_address, get_text};
use crate::support::process::{Exit, Process, create_command, wait_until};

const PAYER: usize = 0;
const RESPONDER: usize = 1;
const PAYEE: usize = 5;
const PATH: [usize; 5] = [PAYER, 2, 3, 4, PAYEE];
const DEPOSIT_CENTS: u64 = 23_456_789_012;
const FEE_CENTS: u64 = 3;
const INVOICE_CENTS: u64 = 1_234_567_891;
const TRANSFER_CENTS: u64 = 987_654_321;
const CAPACITY_CENTS: u64 = 876_543_210;
/// The relays' first claim shows the first voucher's amount, as their own payout does.
const VOUCHER_CENTS: u64 = 765_432_109;
/// The first bytes of a routing message: in the clear up to format 2, and in an envelope since.
const CLEAR_QUERY_PREFIXES: [[u8; 3]; 2] = [[0x81, 1, 4], [0x81, 2, 4]];
const ROUTING_PREFIX: [u8; 2] = [0xb3, 0];
const PROBE_PREFIX: [u8; 2] = [0xb3, 1];
const KEY_REQUEST_PREFIX: [u8; 2] = [0xb3, 3];
const TABLE_KEY_USE: u8 = 0;
const TUNNEL_PREFIX: [u8; 2] = [0xb3, 2];

struct Town {
    nodes: Vec<Node>,
    identities: Vec<Identity>,
    /// With the index of the receiver.
    recordings: Vec<(usize, Recording)>,
    /// Along [`PATH`].
    channel_ids: Vec<ChannelId>,
    _directory: TempDir,
}

impl Town {
    fn start() -> Self {
        let town = Self::start_with(|_| {});
        town.wait_until_idle();
        town
    }

    /// Calls `edit_payer` once the payer's channel is open, and no other.
    fn start_with(edit_payer: impl Fn(&mut Node)) -> Self {
        let (directory, ip) = (tempfile::tempdir().unwrap(), draw_loopback_address());
        let ledger_address = format!("{ip}:7400");
        let create_ledger_command = |arguments: &[&str]| {
            let mut command =
                create_command(&[&["ledger"], arguments, &[&ledger_address]].concat());
            command.arg("--data-dir").arg(directory.path().join("ledger"));
            command
        };
        let ledger = Process::spawn(create_ledger_command(&["serve", "--listen"]));
        ledger.wait_for_log("\"key\"");

        let get_address = |index: usize| SocketAddr::from((ip, 7500 + index as u16));
        let (mut recordings, mut neighbors) = (Vec::new(), Vec::new());
        for first in 0..PAYEE {
            let sockets = [(); 2].map(|()| UdpSocket::bind((ip, 0)).unwrap());
            for (own, other) in [(0, 1), (1, 0)] {
                neighbors.push((first + own, sockets[own].local_addr().unwrap()));
                let receiver = get_address(first + other);
                recordings.push((
                    first + other,
                    Recording::start(&sockets[own], &sockets[other], receiver),
                ));
            }
        }
        let mut nodes = Vec::from_iter((0..=PAYEE).map(|index| {
            let mut arguments = vec![
                format!("--ledger={ledger_address}"),
                format!("--udp-listen={}", get_address(index)),
                format!("--api-listen={}", get_address(index)),
            ];
            let own_neighbors = neighbors.iter().filter(|(node, _)| *node == index);
            arguments.extend(own_neighbors.map(|(_, address)| format!("--neighbor={address}")));
            arguments.extend((![PAYER, PAYEE].contains(&index)).then(|| "--kiosk".to_owned()));
            let arguments = Vec::from_iter(arguments.iter().map(String::as_str));
            let mut node = Node::initialize(&directory.path().join(index.to_string()), &arguments);
            let path = node.home.get_config_path();
            let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
            let fees: toml::Table = format!("base_cents = {FEE_CENTS}").parse().unwrap();
            config.insert("fees".to_owned(), fees.into());
            std::fs::write(path, config.to_string()).unwrap();
            node.start();
            node
        }));

        let (deposit, mut channel_ids) = (format!("{DEPOSIT_CENTS}c"), Vec::new());
        for &[first, second] in PATH.array_windows() {
            for (own, peer) in [(first, second), (second, first)] {
                let arguments = ["fund", &nodes[own].get_address(), &deposit, "--ledger"];
                Exit::run(&mut create_ledger_command(&arguments)).expect_code(0);
                let peer = nodes[peer].get_address();
                nodes[own].run_json(&[
                    "channel",
                    "open",
                    &peer,
                    &deposit,
                    "--peer-deposit",
                    &deposit,
                ]);
            }
            nodes[first].run_json(&["channel", "sync"]);
            let list = nodes[second].run_json(&["channel", "list"]);
            channel_ids.push(get_text(&list[0]["id"]).parse().unwrap());
            if first == PAYER {
                edit_payer(&mut nodes[PAYER]);
            }
        }
        let arguments = ["fund", &nodes[RESPONDER].get_address(), &deposit, "--ledger"];
        Exit::run(&mut create_ledger_command(&arguments)).expect_code(0);
        nodes[RESPONDER].run_json(&["channel", "sync"]);
        let seeds = nodes.iter().map(|node| node.home.read_seed().unwrap());
        let identities = seeds.map(|seed| Identity::from_seed(&seed)).collect();
        Self { nodes, identities, recordings, channel_ids, _directory: directory }
    }

    fn wait_until_idle(&self) {
        wait_until("all nodes are idle", || self.nodes.iter().all(Node::is_idle));
    }

    fn pay_target(&self, arguments: &[&str]) -> Receipt {
        let payment = self.nodes[PAYER].run_json(&[&["pay"], arguments].concat());
        get_text(&payment["receipt"]).parse().unwrap()
    }

    fn pay_invoice(&self, cents: u64) -> Receipt {
        self.pay_target(&[&self.nodes[PAYEE].create_invoice(&format!("{cents}c"), "").1])
    }

    fn create_view(&self, node: usize) -> View {
        let own_recordings = self.recordings.iter().filter(|(receiver, _)| *receiver == node);
        let messages = own_recordings.flat_map(|(_, recording)| recording.list_messages());
        let keys = Vec::from_iter(self.identities.iter().map(Identity::key));
        View::new(&self.identities[node], &keys, messages.collect())
    }

    /// Whether `bytes` hold the address or the key of `node`.
    fn names_node(&self, bytes: &[u8], node: usize) -> bool {
        let identity = &self.identities[node];
        contains_bytes(bytes, &identity.address().0) || contains_bytes(bytes, &identity.key().0)
    }

    /// What the nodes between payer and payee have learned of the payments of `receipts`, and must not.
    fn find_leaks(&self, receipts: &[Receipt], is_voucher: bool) -> BTreeSet<&'static str> {
        let mut leaks = BTreeSet::new();
        for node in RESPONDER..PAYEE {
            let view = self.create_view(node);
            let mut findings = self.inspect_carrier(&view, receipts);
            findings.extend(self.inspect_responder(&view, receipts));
            if let Some(position) = PATH.iter().position(|other| *other == node) {
                findings.extend(self.inspect_relay(&view, position, receipts, is_voucher));
            }
            leaks.extend(findings.into_iter().filter(|(_, is_found)| *is_found).map(|it| it.0));
        }
        leaks
    }

    fn inspect_carrier(&self, view: &View, receipts: &[Receipt]) -> Vec<(&'static str, bool)> {
        let find = |is_match: &dyn Fn(&[u8]) -> bool| view.messages.iter().any(|it| is_match(it));
        assert!(find(&|it| self.names_node(it, PAYER)) && find(&|it| self.names_node(it, PAYEE)));
        vec![
            (
                "carrier: both ends",
                find(&|it| self.names_node(it, PAYER) && self.names_node(it, PAYEE)),
            ),
            ("carrier: amount", find(&|it| contains_amount(it, receipts))),
            ("carrier: balance", find(&|it| contains_bytes(it, &encode(&DEPOSIT_CENTS)))),
        ]
    }

    fn inspect_responder(&self, view: &View, receipts: &[Receipt]) -> Vec<(&'static str, bool)> {
        let find = |is_match: &dyn Fn(&[u8]) -> bool| iter_queries(view).any(|it| is_match(it));
        vec![
            ("responder: payer", find(&|it| self.names_node(it, PAYER))),
            ("responder: payee", find(&|it| self.names_node(it, PAYEE))),
            ("responder: amount", find(&|it| contains_amount(it, receipts))),
        ]
    }

    fn inspect_relay(
        &self,
        view: &View,
        position: usize,
        receipts: &[Receipt],
        is_voucher: bool,
    ) -> Vec<(&'static str, bool)> {
        let (identity, next) = (&self.identities[PATH[position]], PATH[position + 1]);
        // Tables and resumes name channels, and say nothing of a payment.
        let probes = view.plaintexts.iter().filter(|it| it.starts_with(&PROBE_PREFIX));
        let tunneled = view.plaintexts.iter().filter(|it| it.starts_with(&TUNNEL_PREFIX));
        let mut texts = Vec::from_iter(probes.clone().chain(tunneled).cloned());
        texts.extend(view.operations.iter().map(encode));
        let find = |is_match: &dyn Fn(&[u8]) -> bool| texts.iter().any(|text| is_match(text));

        let (mut hops, mut proofs, mut reasons) = (Vec::new(), Vec::new(), Vec::new());
        for operation in &view.operations {
            match operation {
                Operation::Add(lock) => hops.push(lock.get_next_hop(identity)),
                Operation::AddFunding(lock) => hops.push(lock.get_next_hop(identity)),
                Operation::Settle { proof, .. } => proofs.push(proof),
                Operation::Release { reason, .. } => reasons.push(reason),
                _ => proofs.extend(
                    operation
                        .get_redeemed_claim()
                        .and_then(|(_, claim)| Some(&claim.as_direct()?.proof)),
                ),
            }
        }
        let own_hop = Hop { node: self.identities[next].address(), fee: Amount(FEE_CENTS) };
        assert!(
            hops.contains(&Some(own_hop)) && !proofs.is_empty(),
            "relay {position} decrypts too little"
        );
        let mut layers = probes.flat_map(|probe| open_probes(identity, probe));
        assert!(layers.all(|it| matches!(it, Layer::Forward(hop, _) if hop.node == own_hop.node)));

        let is_signed_by_payee = |Receipt { terms, .. }: &Receipt| {
            let digest = hash_receipt(&terms.hash, &terms.to_condition().unwrap().terms_hash);
            proofs.iter().any(|proof| terms.payee.verify(&digest, &proof.receipt))
        };
        let confirms_guess = |receipt: &Receipt| {
            let guess = Terms { blinding: None, ..receipt.terms.clone() };
            find(&|it| contains_bytes(it, &guess.to_digest().0))
        };
        // The last relay forwards the payee's amount, but receives its own fee on top.
        let shows_amount = !is_voucher && find(&|it| contains_amount(it, receipts));
        let mut other_channels = self.channel_ids[..position - 1].iter();
        vec![
            ("relay: payer", find(&|it| self.names_node(it, PAYER))),
            ("relay: payee", find(&|it| self.names_node(it, PAYEE))),
            ("relay: route", PATH[1..4].iter().any(|node| find(&|it| self.names_node(it, *node)))),
            (
                "relay: earlier channel",
                other_channels.any(|id| find(&|it| contains_bytes(it, &id.0))),
            ),
            ("relay: payee's amount", shows_amount),
            ("relay: payee's signature", receipts.iter().any(is_signed_by_payee)),
            ("relay: guessable terms", receipts.iter().any(confirms_guess)),
            ("relay: failure", reasons.iter().any(|it| matches!(it, ReleaseReason::Clear { .. }))),
        ]
    }

    /// Whether the locks that `encode_lock` selects have one length at every relay.
    fn has_one_length(&self, encode_lock: impl Fn(&Operation) -> Option<Vec<u8>>) -> bool {
        let operations = PATH[1..4].iter().flat_map(|relay| self.create_view(*relay).operations);
        BTreeSet::from_iter(operations.filter_map(|it| Some(encode_lock(&it)?.len()))).len() == 1
    }
}

fn contains_bytes(bytes: &[u8], pattern: &[u8]) -> bool {
    bytes.windows(pattern.len()).any(|window| window == pattern)
}

fn contains_amount(bytes: &[u8], receipts: &[Receipt]) -> bool {
    receipts.iter().any(|receipt| contains_bytes(bytes, &encode(&receipt.terms.amount)))
}

/// The route queries that the node of `view` can read.
fn iter_queries(view: &View) -> impl Iterator<Item = &Vec<u8>> {
    let is_clear = |message: &&Vec<u8>| {
        let payload_starts = message.get(17..28).unwrap_or_default();
        view.anonymous_plaintexts.is_empty()
            && CLEAR_QUERY_PREFIXES.iter().any(|prefix| contains_bytes(payload_starts, prefix))
            && std::env::var_os("MESHPAY_TEST_BINARY").is_some()
    };
    view.anonymous_plaintexts.iter().chain(view.messages.iter().filter(is_clear))
}

#[test]
fn strangers_learn_nothing_of_payments_along_channels() {
    let town = Town::start();
    let (payer, payee) = (&town.nodes[PAYER], &town.nodes[PAYEE]);
    // A survey reports the relays' balances, and a payment to a phone's address is probed.
    payer.run(&["pay", &payee.get_address(), "--all", "--quote"]);
    // A payer whose table is complete sends queries only while it lacks a route, here for the fees.
    let transfer = format!("{TRANSFER_CENTS}c");
    payer.run(&["pay", &payee.get_address(), &transfer, "--max-fee=0"]);
    let receipts =
        [town.pay_target(&[&payee.get_address(), &transfer]), town.pay_invoice(INVOICE_CENTS)];
    let (id, invoice) = payee.create_invoice("1.00", "");
    payee.run(&["cancel", &id]);
    payer.run(&["pay", &invoice]);
    town.wait_until_idle();

    assert_eq!(town.find_leaks(&receipts, false), BTreeSet::new());
    assert!(
        receipts.iter().all(|it| it.verify() && it.terms.payee == town.identities[PAYEE].key())
    );
    assert!(town.has_one_length(|operation| match operation {
        Operation::Add(lock) => Some(encode(&(&lock.route, &lock.payload))),
        _ => None,
    }));
    // The recordings hold each kind of message that could leak.
    let (responder, relay) = (town.create_view(RESPONDER), town.create_view(PATH[2]));
    assert!(iter_queries(&responder).any(|query| contains_bytes(&query[..5], &ROUTING_PREFIX)));
    assert!(relay.operations.iter().any(|it| matches!(it, Operation::Release { .. })));
    let identity = &town.identities[PATH[2]];
    let probes = relay.plaintexts.iter().filter(|it| !open_probes(identity, it).is_empty());
    let survey_flags = BTreeSet::from_iter(probes.filter_map(|probe| probe.last()));
    assert_eq!(survey_flags, BTreeSet::from([&0, &1]));
}

#[test]
fn strangers_learn_neither_end_of_a_reservation() {
    let town = Town::start();
    let (payer, payee) = (&town.nodes[PAYER], &town.nodes[PAYEE]);
    let capacity = format!("{CAPACITY_CENTS}c");
    let reservation = payer.run_json(&["reservation", "open", &payee.get_address(), &capacity]);
    let receipt = town.pay_invoice(VOUCHER_CENTS);
    payer.run_json(&["reservation", "close", &get_text(&reservation["id"])]);
    town.wait_until_idle();

    assert_eq!(town.find_leaks(std::slice::from_ref(&receipt), true), BTreeSet::new());
    assert!(receipt.verify() && receipt.terms.payee == town.identities[PAYEE].key());
    assert!(town.has_one_length(|operation| match operation {
        Operation::AddFunding(lock) => Some(encode(lock)),
        _ => None,
    }));
    let operations = town.create_view(PATH[2]).operations;
    assert!(operations.iter().any(|operation| operation.get_redeemed_claim().is_some()));
}

#[test]
#[ignore = "slow"]
fn key_request_shows_the_payee_only_its_own_hints() {
    // A payer that gets a table before it pays has the keys, and requests none.
    wait_until("a payer requests keys from its payee", || {
        let mut town = Town::start_with(Node::kill);
        let (mut invoice, mut hints) = (String::new(), Vec::new());
        wait_until("the hints name every relay", || {
            invoice = town.nodes[PAYEE].create_invoice("1.00", "").1;
            hints = invoice.parse::<Invoice>().unwrap().payee.hints;
            PATH[1..4].iter().all(|relay| town.names_node(&hints, *relay))
        });
        town.nodes[RESPONDER].get_process().send_signal(Signal::STOP);
        town.nodes[PAYER].start();
        let mut payment = Process::spawn(town.nodes[PAYER].create_command(&["pay", &invoice]));
        std::thread::sleep(std::time::Duration::from_millis(500));
        town.nodes[RESPONDER].get_process().send_signal(Signal::CONT);
        payment.wait_for_exit();
        let list_nodes =
            |bytes: &[u8]| Vec::from_iter((PAYER..PAYEE).filter(|it| town.names_node(bytes, *it)));
        let mut requests = town.create_view(PAYEE).plaintexts;
        requests.retain(|it| it.starts_with(&KEY_REQUEST_PREFIX) && it[2] != TABLE_KEY_USE);
        requests.iter().for_each(|request| assert_eq!(list_nodes(request), list_nodes(&hints)));
        !requests.is_empty()
    });
}
