//! Random sequences of ledger requests, restarts, windows and restores.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_node::api::{ApiError, CloseMode, Request, Response};
use meshpay_protocol::{Amount, ChannelId, ProposalView};
use meshpay_testnet::{DiskState, NodeIndex, Setup, TestNetwork, expect_response};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::uplink::{fund_account, open_window};

const PHONE: NodeIndex = 0;
const GATEWAY: NodeIndex = 1;
/// Each proposal asks its peer for a deposit, so it stays unanswered.
const PEERS: [NodeIndex; 3] = [2, 3, 4];
const ACCOUNT_CENTS: u64 = 100_000;
const STEP_COUNT: usize = 14;
const MINUTE: Duration = Duration::from_secs(60);

/// The last acknowledged request about a peer.
#[derive(Clone, Copy, Debug)]
enum Intent {
    Propose(ChannelId),
    Withdraw(ChannelId),
}

struct Scenario {
    network: TestNetwork,
    random: StdRng,
    intents: BTreeMap<NodeIndex, Intent>,
    /// The deposit of the last acknowledged refill.
    requested_deposit: Amount,
    /// The seed and the steps so far, for the message of a failure.
    trace: String,
}

impl Scenario {
    fn start(seed: u64) -> Self {
        let mut network = Setup::create_line(5).start();
        fund_account(&mut network, PHONE, ACCOUNT_CENTS);
        let requested_deposit = network.list_channels(PHONE)[0].deposits.own;
        let (random, trace) = (StdRng::seed_from_u64(seed), format!("seed {seed}:"));
        let mut scenario =
            Self { network, random, intents: BTreeMap::new(), requested_deposit, trace };
        scenario.run_final_window();
        scenario
    }

    fn list_proposals(&mut self) -> Vec<ProposalView> {
        expect_response!(self.network, PHONE, Request::ListProposals, Response::Proposals)
    }

    fn find_proposal(&mut self, peer: NodeIndex) -> Option<ChannelId> {
        let key = self.network.get_info(peer).key;
        self.list_proposals().iter().rfind(|it| it.peer.key == key).map(|it| it.id)
    }

    /// Draws an amount that no other request has. A third of them exceed the account.
    fn draw_cents(&mut self) -> u64 {
        let base_cents = if self.random.random_ratio(1, 3) { ACCOUNT_CENTS } else { 0 };
        base_cents + self.trace.len() as u64
    }

    /// Sends `request`, and returns whether the node has acknowledged it.
    fn send_request(&mut self, request: Request) -> bool {
        let result = self.network.send_request(PHONE, request);
        self.trace += if result.is_ok() { "(done)" } else { "(not done)" };
        matches!(result, Ok(_) | Err(ApiError::LedgerQueued))
    }

    fn run_step(&mut self) {
        let peer = PEERS[self.random.random_range(0..PEERS.len())];
        match (self.random.random_range(0..10), self.find_proposal(peer)) {
            (0..4, None) => {
                self.trace += &format!(" propose {peer}");
                let request = Request::OpenChannel {
                    peer: self.network.get_address(peer),
                    deposit: Amount(self.draw_cents()),
                    peer_deposit: Amount(1),
                    is_private: false,
                };
                if self.send_request(request) {
                    let id = self.find_proposal(peer).expect("the proposal is listed");
                    self.intents.insert(peer, Intent::Propose(id));
                }
            }
            (0..4, Some(id)) => {
                self.trace += &format!(" withdraw {peer}");
                if self.send_request(Request::CloseChannel { id, mode: CloseMode::Cooperative }) {
                    self.intents.insert(peer, Intent::Withdraw(id));
                }
            }
            (4, _) => {
                self.trace += " refill";
                let channel = self.network.list_channels(PHONE).remove(0);
                let deposit = channel.deposits.own.saturating_add(Amount(self.draw_cents()));
                assert!(self.send_request(Request::RefillChannel { id: channel.id, deposit }));
                self.requested_deposit = deposit;
            }
            (5 | 6, _) => {
                self.trace += " restart";
                self.network.restart_node(PHONE, DiskState::Intact);
            }
            (7, _) => {
                // The phone keeps a link, so it waits for the gateway.
                self.trace += " leave";
                self.network.connect_nodes([PHONE, PEERS[2]]);
                self.network.stop_node(GATEWAY);
                self.network.send_request(PHONE, Request::SyncLedger).ok();
                self.run_offline_request();
                self.network.restart_node(GATEWAY, DiskState::Intact);
            }
            (8, _) => {
                self.trace += " window while off";
                self.network.stop_node(PHONE);
                self.run_window(MINUTE);
                self.network.restart_node(PHONE, DiskState::Intact);
            }
            _ => {
                let duration = Duration::from_millis(self.random.random_range(0..20_000));
                self.trace += &format!(" window of {duration:?}");
                self.run_window(duration);
            }
        }
        self.network.advance_time(Duration::from_millis(self.random.random_range(100..30_000)));
    }

    /// Withdraws a proposal, if there is one, and restarts the phone.
    fn run_offline_request(&mut self) {
        if let Some((peer, id)) =
            PEERS.into_iter().find_map(|peer| Some((peer, self.find_proposal(peer)?)))
            && self.send_request(Request::CloseChannel { id, mode: CloseMode::Cooperative })
        {
            self.intents.insert(peer, Intent::Withdraw(id));
        }
        self.network.restart_node(PHONE, DiskState::Intact);
    }

    fn run_window(&mut self, duration: Duration) {
        self.network.set_ledger_reachable(GATEWAY, true);
        self.network.send_request(GATEWAY, Request::SyncLedger).unwrap();
        self.network.advance_time(duration);
        self.network.set_ledger_reachable(GATEWAY, false);
    }

    /// Runs a window after which no request may be undecided.
    fn run_final_window(&mut self) {
        open_window(&mut self.network, GATEWAY);
        self.network.send_request(PHONE, Request::SyncLedger).ok();
        self.network.advance_time(5 * MINUTE);
        self.network.send_request(PHONE, Request::SyncLedger).unwrap();
        self.network.set_ledger_reachable(GATEWAY, false);
        let has_queued_refill = self.network.list_channels(PHONE)[0].deposits.queued.is_some();
        let has_queued_proposal = self.list_proposals().iter().any(|it| it.is_queued);
        assert!(!has_queued_refill && !has_queued_proposal, "{}", self.trace);
    }

    /// Returns the phone's proposals and its deposit at the ledger, after a final window.
    fn get_ledger_state(&mut self) -> (Vec<ChannelId>, Amount) {
        let ids = self.list_proposals().iter().map(|it| it.id).collect();
        (ids, self.network.list_channels(PHONE)[0].deposits.own)
    }

    fn check_acknowledged_requests(&mut self) {
        let (ids, deposit) = self.get_ledger_state();
        let rejections = self.network.get_info(PHONE).queued_rejection.unwrap_or_default();
        for intent in self.intents.values() {
            let (id, is_applied) = match intent {
                Intent::Propose(id) => (id, ids.contains(id)),
                Intent::Withdraw(id) => (id, !ids.contains(id)),
            };
            let is_reported = rejections.contains(&id.to_string());
            assert!(is_applied != is_reported, "{intent:?}, {rejections:?}, {}", self.trace);
        }
        let refusal = self.network.list_channels(PHONE)[0].deposits.refusal;
        let is_applied = deposit >= self.requested_deposit;
        assert!(is_applied != refusal.is_some(), "the refill has {refusal:?}, {}", self.trace);
    }
}

#[test]
fn acknowledged_request_is_applied_or_reported_across_restarts() {
    for seed in 0..40 {
        let mut scenario = Scenario::start(seed);
        (0..STEP_COUNT).for_each(|_| scenario.run_step());
        scenario.run_final_window();
        scenario.check_acknowledged_requests();
    }
}

#[test]
fn restored_backup_repeats_no_decided_request() {
    for seed in 0..40 {
        let mut scenario = Scenario::start(seed);
        let backups = Vec::from_iter((0..STEP_COUNT).map(|_| {
            scenario.run_step();
            scenario.network.copy_disk(PHONE)
        }));
        scenario.run_final_window();
        let expected = scenario.get_ledger_state();
        // The account now covers every request that the ledger has refused.
        let (id, account) = (DepositId([9; 16]), scenario.network.get_info(PHONE).key);
        let amount = Amount(10 * ACCOUNT_CENTS);
        scenario.network.ledger.deposit(Deposit { id, account, amount }).unwrap();
        let index = scenario.random.random_range(0..STEP_COUNT);
        scenario.trace += &format!(" restore {index}");
        scenario.network.restart_node(PHONE, DiskState::Image(backups[index].clone()));
        scenario.network.advance_time(30 * MINUTE);
        scenario.run_final_window();
        assert_eq!(scenario.get_ledger_state(), expected, "{}", scenario.trace);
    }
}
