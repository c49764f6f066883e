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
const SEED_COUNT: u64 = 40;
const STEP_COUNT: usize = 14;
const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Workload {
    /// Proposals to three peers, their withdrawals, and refills of one channel.
    Mixed,
    /// Proposals to one peer that replace each other, and withdrawals of any listed one.
    Corrections,
    /// As `Corrections`, by a phone that has no account until a step funds it.
    Newcomer,
    /// Refills of two channels, and their cancellations.
    Refills,
}

/// The last acknowledged request about a peer.
#[derive(Debug)]
enum Intent {
    /// `is_covered` is whether the account held the deposit at the time of the request.
    Propose { id: ChannelId, is_covered: bool },
    /// `listed_ids` are the proposals that the user saw at the time of the request.
    Withdraw { id: ChannelId, listed_ids: Vec<ChannelId> },
}

struct Scenario {
    network: TestNetwork,
    workload: Workload,
    random: StdRng,
    intents: BTreeMap<NodeIndex, Intent>,
    /// The deposit of each channel's last acknowledged refill.
    requested_deposits: BTreeMap<ChannelId, Amount>,
    /// The seed and the steps so far, for the message of a failure.
    trace: String,
}

impl Scenario {
    fn start(workload: Workload, seed: u64) -> Self {
        let setup = match workload {
            Workload::Mixed | Workload::Corrections => Setup::create_line(5),
            Workload::Newcomer => Setup::create(5, &[[1, 2], [2, 3], [3, 4]]),
            Workload::Refills => Setup::create(5, &[[0, 1], [0, 2], [1, 2], [2, 3], [3, 4]]),
        };
        let mut network = setup.start();
        if workload != Workload::Newcomer {
            fund_account(&mut network, PHONE, ACCOUNT_CENTS);
        }
        let (random, trace) = (StdRng::seed_from_u64(seed), format!("seed {seed}:"));
        let (intents, requested_deposits) = Default::default();
        let mut scenario = Self { network, workload, random, intents, requested_deposits, trace };
        scenario.run_final_window();
        if workload == Workload::Corrections {
            scenario.propose_channel(PEERS[0]);
            scenario.run_final_window();
        } else if workload == Workload::Newcomer && seed.is_multiple_of(2) {
            // The phone's last view shows no account.
            fund_account(&mut scenario.network, PHONE, ACCOUNT_CENTS);
        }
        scenario
    }

    /// A later request hides some bugs of an earlier one, so the other workloads also have short runs.
    fn draw_step_count(&mut self) -> usize {
        match self.workload {
            Workload::Mixed => STEP_COUNT,
            Workload::Corrections | Workload::Newcomer => self.random.random_range(2..=7),
            Workload::Refills => self.random.random_range(3..=STEP_COUNT),
        }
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

    fn propose_channel(&mut self, peer: NodeIndex) {
        self.trace += &format!(" propose {peer}");
        let (deposit, key) = (Amount(self.draw_cents()), self.network.get_info(PHONE).key);
        let is_covered = deposit <= self.network.ledger.get_balance(&key);
        let request = Request::OpenChannel {
            peer: self.network.get_address(peer),
            deposit,
            peer_deposit: Amount(1),
            is_private: false,
        };
        if self.find_proposal(peer).is_some() {
            // The request replaces a queued one even if it fails.
            self.intents.remove(&peer);
        }
        if self.send_request(request) {
            let id = self.find_proposal(peer).expect("the proposal is listed");
            self.intents.insert(peer, Intent::Propose { id, is_covered });
        }
    }

    fn withdraw_proposal(&mut self, peer: NodeIndex, id: ChannelId) {
        self.trace += &format!(" withdraw {peer}");
        let listed_ids = self.list_proposals().iter().map(|it| it.id).collect();
        let is_corrected = self.find_proposal(peer) != Some(id);
        if self.send_request(Request::CloseChannel { id, mode: CloseMode::Cooperative })
            && !is_corrected
        {
            self.intents.insert(peer, Intent::Withdraw { id, listed_ids });
        }
    }

    /// Asks for `cents` above the certified deposit of the channel at `index`. With 0, that cancels its queued refill.
    fn refill_channel(&mut self, index: usize, cents: u64) {
        let channel = self.network.list_channels(PHONE).remove(index);
        let deposit = channel.deposits.own.saturating_add(Amount(cents));
        assert!(self.send_request(Request::RefillChannel { id: channel.id, deposit }));
        self.requested_deposits.insert(channel.id, deposit);
    }

    fn cancel_refills(&mut self) {
        let index = self.random.random_range(0..2);
        self.trace += &format!(" cancel {index} and the other");
        [index, 1 - index].into_iter().for_each(|index| self.refill_channel(index, 0));
    }

    fn run_step(&mut self) {
        match self.workload {
            Workload::Mixed => self.run_mixed_step(),
            Workload::Corrections | Workload::Newcomer => self.run_correction_step(),
            Workload::Refills => self.run_refill_step(),
        }
        self.network.advance_time(Duration::from_millis(self.random.random_range(100..30_000)));
    }

    fn run_mixed_step(&mut self) {
        let peer = PEERS[self.random.random_range(0..PEERS.len())];
        match (self.random.random_range(0..10), self.find_proposal(peer)) {
            (0..4, None) => self.propose_channel(peer),
            (0..4, Some(id)) => self.withdraw_proposal(peer, id),
            (4, _) => {
                self.trace += " refill";
                let cents = self.draw_cents();
                self.refill_channel(0, cents);
            }
            (event, _) => self.run_event(event),
        }
    }

    fn run_correction_step(&mut self) {
        let proposals = self.list_proposals();
        match self.random.random_range(0..20) {
            10..17 if !proposals.is_empty() => {
                let index = self.random.random_range(0..proposals.len());
                self.withdraw_proposal(PEERS[0], proposals[index].id);
            }
            4 if self.workload == Workload::Newcomer => {
                // The ledger ignores a repeat of this deposit.
                self.trace += " fund";
                fund_account(&mut self.network, PHONE, ACCOUNT_CENTS);
            }
            event @ 5..10 => self.run_event(event),
            _ => self.propose_channel(PEERS[0]),
        }
    }

    fn run_refill_step(&mut self) {
        match self.random.random_range(0..9) {
            0..4 => {
                let index = self.random.random_range(0..2);
                self.trace += &format!(" refill {index}");
                let cents = self.draw_cents();
                self.refill_channel(index, cents);
            }
            4 => self.cancel_refills(),
            7 => self.run_event(9),
            event => self.run_event(event),
        }
    }

    /// Runs the restart or the window with the number `event`, from 5 to 9.
    fn run_event(&mut self, event: i32) {
        match event {
            5 | 6 => {
                self.trace += " restart";
                self.network.restart_node(PHONE, DiskState::Intact);
            }
            7 => {
                // The phone keeps a link, so it waits for the gateway.
                self.trace += " leave";
                self.network.connect_nodes([PHONE, PEERS[2]]);
                self.network.stop_node(GATEWAY);
                self.network.send_request(PHONE, Request::SyncLedger).ok();
                self.run_offline_request();
                self.network.restart_node(GATEWAY, DiskState::Intact);
            }
            8 => {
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
    }

    /// Withdraws a proposal, if there is one, and restarts the phone.
    fn run_offline_request(&mut self) {
        if let Some((peer, id)) =
            PEERS.into_iter().find_map(|peer| Some((peer, self.find_proposal(peer)?)))
        {
            self.withdraw_proposal(peer, id);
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
        assert!(!self.has_queued_request(), "{}", self.trace);
    }

    fn has_queued_request(&mut self) -> bool {
        let channels = self.network.list_channels(PHONE);
        channels.iter().any(|it| it.deposits.queued.is_some())
            || self.list_proposals().iter().any(|it| it.is_queued)
    }

    /// Returns the phone's proposals and its deposits at the ledger, after a final window.
    fn get_ledger_state(&mut self) -> (Vec<ChannelId>, Vec<Amount>) {
        let ids = self.list_proposals().iter().map(|it| it.id).collect();
        (ids, self.network.list_channels(PHONE).iter().map(|it| it.deposits.own).collect())
    }

    fn check_acknowledged_requests(&mut self) {
        let (ids, _) = self.get_ledger_state();
        let rejections = self.network.get_info(PHONE).queued_rejection.unwrap_or_default();
        for intent in self.intents.values() {
            let (id, is_applied, must_apply) = match *intent {
                Intent::Propose { id, is_covered } => (id, ids.contains(&id), is_covered),
                Intent::Withdraw { id, ref listed_ids } => {
                    // The withdrawal fails only for a remaining proposal that the user could not see.
                    let mut unseen = ids.iter().filter(|it| !listed_ids.contains(it));
                    let has_unseen = unseen.any(|it| rejections.contains(&it.to_string()));
                    (id, !ids.contains(&id) && !has_unseen, !has_unseen)
                }
            };
            let is_reported = rejections.contains(&format!("channel {id}:"));
            let is_correct = is_applied != is_reported && (is_applied || !must_apply);
            assert!(is_correct, "{intent:?}, {rejections:?}, {}", self.trace);
        }
        for channel in self.network.list_channels(PHONE) {
            let requested = self.requested_deposits.get(&channel.id);
            let is_applied = requested.is_none_or(|deposit| channel.deposits.own >= *deposit);
            let refusal = channel.deposits.refusal;
            assert!(is_applied != refusal.is_some(), "the refill has {refusal:?}, {}", self.trace);
        }
    }
}

fn check_requests_across_restarts(workload: Workload) {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::start(workload, seed);
        (0..scenario.draw_step_count()).for_each(|_| scenario.run_step());
        if workload != Workload::Mixed && scenario.random.random_ratio(2, 3) {
            scenario.run_event(5);
        }
        scenario.run_final_window();
        scenario.check_acknowledged_requests();
    }
}

fn check_restored_backups(workload: Workload) {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::start(workload, seed);
        let mut last_queued_index = 0;
        let backups = Vec::from_iter((0..scenario.draw_step_count()).map(|index| {
            scenario.run_step();
            if scenario.has_queued_request() {
                last_queued_index = index;
            }
            scenario.network.copy_disk(PHONE)
        }));
        if workload == Workload::Refills && scenario.random.random_ratio(2, 3) {
            scenario.cancel_refills();
        }
        scenario.run_final_window();
        let expected = scenario.get_ledger_state();
        // The account now covers every request that the ledger has refused.
        let (id, account) = (DepositId([9; 16]), scenario.network.get_info(PHONE).key);
        let amount = Amount(10 * ACCOUNT_CENTS);
        scenario.network.ledger.deposit(Deposit { id, account, amount }).unwrap();
        // No later request has raised the ledger's sequence above that of the last queued one.
        let index = if workload == Workload::Mixed || scenario.random.random_ratio(1, 3) {
            scenario.random.random_range(0..backups.len())
        } else {
            last_queued_index
        };
        scenario.trace += &format!(" restore {index}");
        scenario.network.restart_node(PHONE, DiskState::Image(backups[index].clone()));
        scenario.network.advance_time(30 * MINUTE);
        scenario.run_final_window();
        assert_eq!(scenario.get_ledger_state(), expected, "{}", scenario.trace);
    }
}

#[test]
fn acknowledged_request_is_applied_or_reported_across_restarts() {
    check_requests_across_restarts(Workload::Mixed);
}

#[test]
fn corrected_proposal_is_applied_or_reported_across_restarts() {
    check_requests_across_restarts(Workload::Corrections);
}

#[test]
fn request_of_a_newcomer_is_applied_or_reported_across_restarts() {
    check_requests_across_restarts(Workload::Newcomer);
}

#[test]
fn refill_beside_cancellations_is_applied_or_reported_across_restarts() {
    check_requests_across_restarts(Workload::Refills);
}

#[test]
fn restored_backup_repeats_no_decided_request() {
    check_restored_backups(Workload::Mixed);
}

#[test]
fn restored_backup_repeats_no_corrected_proposal() {
    check_restored_backups(Workload::Corrections);
}

#[test]
fn restored_backup_of_a_newcomer_repeats_no_decided_request() {
    check_restored_backups(Workload::Newcomer);
}

#[test]
fn restored_backup_repeats_no_cancelled_refill() {
    check_restored_backups(Workload::Refills);
}
