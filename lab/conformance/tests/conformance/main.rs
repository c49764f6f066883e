//! The regression cases, dishonest peers, the model checks and the fuzz targets.

mod absence;
mod boot_events;
mod channel;
mod clock;
mod closes;
mod closure_quota;
mod dishonest;
mod dispute_window;
mod exhaustion;
mod filed_commits;
mod filings;
mod final_ranks;
mod forged_outcomes;
mod forwarded_proofs;
mod funder_records;
mod funding;
mod funding_priority;
mod fuzz;
mod gateway;
mod hidden_channels;
mod history;
mod holdings;
mod hub_backup_waits;
mod hub_backups;
mod hub_channels;
mod hub_filings;
mod indistinguishable;
mod invoice;
mod invoice_paging;
mod known_issues;
mod late_commit;
mod ledger;
mod ledger_copy;
mod ledger_downtime;
mod ledger_fence;
mod ledger_recovery;
mod lost_channels;
mod lost_decisions;
mod lost_draws;
mod lost_filings;
mod lost_part;
mod models;
mod old_states;
mod part_proofs;
mod payment;
mod pruning;
mod receipts;
mod recovered_locks;
mod recovered_reservation;
mod refills;
mod released_parts;
mod replacement;
mod restart;
mod reverted_settlement;
mod secrets;
mod split;
mod stored_answers;
mod superseded_channels;
mod timeout;
mod top_up;
mod unknown_invoices;
mod upgrade;
mod voucher;
mod voucher_choice;
mod voucher_recovery;

use std::sync::Arc;

use meshpay_conformance::{Kind, NodeIndex, PaymentIndex, Setup, World};
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Lock, ReleaseCause, ReleaseReason, RoutedLock};

const PAYER: NodeIndex = 0;
const RELAY_1: NodeIndex = 1;
const RELAY_2: NodeIndex = 2;
const PAYEE: NodeIndex = 3;
const PATH: [NodeIndex; 4] = [PAYER, RELAY_1, RELAY_2, PAYEE];
const AMOUNT: u64 = 10;
/// Each node's gain when one payment of [`AMOUNT`] along [`PATH`] is paid.
const PAID: [i64; 4] = [-12, 1, 1, 10];
const REFUNDED: [i64; 4] = [0; 4];
/// The first payment of a world.
const PAYMENT: PaymentIndex = 0;

fn create_line() -> World {
    World::new(&Setup::build_line(PATH.len()))
}

/// The payer has signed its lock, and nothing is delivered.
fn create_started() -> World {
    let mut world = create_line();
    world.pay(&PATH, AMOUNT);
    world
}

/// The lock is open on all three channels, and the accept is in flight.
fn create_locked() -> World {
    let mut world = create_started();
    world.deliver_channel_messages();
    world
}

/// The payer has committed, and the secret is in flight.
fn create_committed() -> World {
    let mut world = create_locked();
    world.deliver_one(PAYEE, Kind::Accept);
    world
}

/// The payee has signed its settlement, which is in flight.
fn create_settling() -> World {
    let mut world = create_committed();
    world.deliver_one(PAYER, Kind::Secret);
    world
}

fn count_locks(world: &World, node: NodeIndex, peer: NodeIndex) -> usize {
    world.get_channel(node, peer).locks.len()
}

/// The number of locks that `offerer` ever added to its channel with `peer`.
fn count_added_locks(world: &World, offerer: NodeIndex, peer: NodeIndex) -> u64 {
    let (state, side) = world.get_state(offerer, peer);
    state.sides[side].next_lock_index
}

/// A line of `node_count` nodes that all have `defect`.
fn create_defective_line(node_count: usize, defect: meshpay_protocol::Defect) -> World {
    let mut setup = Setup::build_line(node_count);
    setup.experiments.defect = Some(defect);
    World::new(&setup)
}

/// The lock with index 0 that `offerer` offered `node`.
fn get_incoming_lock(world: &World, node: NodeIndex, offerer: NodeIndex) -> Arc<Lock> {
    let (state, side) = world.get_state(node, offerer);
    state.sides[side.opposite()].locks[&0].lock.clone()
}

/// What an honest `relay` would forward for the first lock of `offerer`, without its reference.
fn build_forward(world: &World, relay: NodeIndex, offerer: NodeIndex) -> Lock {
    get_incoming_lock(world, relay, offerer).to_forward(world.get_identity(relay), None).unwrap().1
}

fn build_release(index: u64) -> Operation {
    let reason = ReleaseReason::Clear { cause: ReleaseCause::Aborted, hop_count: 0 };
    Operation::Release { index, reason }
}
