//! The steps of dishonest nodes.

use std::sync::Arc;

use meshpay_protocol::funding::OpenedCondition;
use meshpay_protocol::ledger::{Action, Consent};
use meshpay_protocol::message::{FunderRequest, PartSet};
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Identity, Lock, Message, ReleaseCause, ReleaseReason, RoutedLock};

use super::steps::{Fault, Step};
use crate::{DAY, Forgery, NodeIndex, World};

/// What the faults that name a path need, computed once.
pub(super) struct Forged {
    /// Of [`Fault::ForgedPayment`] and [`Fault::ForgedVouchers`].
    pub steps: Vec<Step>,
    /// Of the reservation that [`Fault::ForgedAnswers`] names.
    pub condition: Option<OpenedCondition>,
}

/// Two vouchers with one total, the next one, and totals below the amount and above the capacity.
fn forge_vouchers(world: &World, path: &[NodeIndex]) -> impl Iterator<Item = Step> {
    let (condition, last_hop) = (world.get_condition(path), path[path.len() - 2]);
    let capacity = condition.capacity.0;
    let amounts = [[3, 3], [3, 3], [capacity - 3, capacity], [4, 3], [capacity - 2, capacity + 1]];
    let commits = amounts.into_iter().zip(1..).map(move |(amounts, seed)| {
        FunderRequest::Commit(world.forge_commit(&condition, amounts, seed))
    });
    let ends = [path[0], path[path.len() - 1]];
    commits.chain([FunderRequest::Close(None)]).map(move |request| {
        Step::ForgeMessage(ends, Box::new(world.forge_request(&condition, last_hop, request)))
    })
}

impl Forged {
    pub fn new(world: &World, faults: &[Fault]) -> Self {
        let (mut steps, mut condition) = (Vec::new(), None);
        for fault in faults {
            match fault {
                Fault::ForgedVouchers(path) => steps.extend(forge_vouchers(world, path)),
                Fault::ForgedAnswers(path) => condition = Some(world.get_condition(path)),
                Fault::ForgedSet => steps.extend(list_forged_sets(world)),
                _ => {}
            }
            let Fault::ForgedPayment(path) = fault else { continue };
            let (lock, terms, proof) = world.forge_lock(path, 10, 1);
            let (first_hop, ends) = ([path[0], path[1]], [path[0], path[path.len() - 1]]);
            for lock_count in [1, 2] {
                let list = vec![Operation::Add(lock.clone()); lock_count];
                steps.push(Step::ForgeList(first_hop, Forgery::Concurrent, list));
            }
            let (payment_id, last_hop) =
                (terms.payment_id, world.get_identity(path[path.len() - 2]).address());
            let messages = [
                Message::Secret { payment_id, secret: proof.secret, last_hop },
                Message::Abort { payment_id, attempt: terms.hash.into() },
                Message::ClosePayment { payment_id, payer_locator: Vec::new() },
            ];
            steps.extend(messages.map(|message| Step::ForgeMessage(ends, Box::new(message))));
        }
        Self { steps, condition }
    }
}

/// Each part of the set in flight alone, twice and aborted.
fn list_forged_sets(world: &World) -> Vec<Step> {
    let mut steps = Vec::new();
    for packet in world.get_packets() {
        let &Message::Secrets { payment_id, ref set } = packet.get_message() else { continue };
        for &part in &set.parts {
            let build_set = |count| {
                let set = PartSet { parts: vec![part; count], receipt: None };
                Message::Secrets { payment_id, set: Box::new(set) }
            };
            let messages = [
                build_set(1),
                build_set(2),
                Message::Secret { payment_id, secret: part.secret, last_hop: part.last_hop },
                Message::Abort { payment_id, attempt: part.to_id() },
            ];
            let ends = [packet.sender, packet.receiver];
            steps.extend(messages.map(|message| Step::ForgeMessage(ends, Box::new(message))));
        }
    }
    steps
}

pub(super) fn list_forgeries(world: &World, node: NodeIndex, steps: &mut Vec<Step>) {
    let proofs = world.list_known_proofs(node);
    for (condition, proof) in proofs.iter().cloned() {
        steps.push(Step::SubmitAction(node, Box::new(Action::FileProof { condition, proof })));
    }
    let claims = world.list_known_claims(node).into_iter();
    let filings = claims.map(|(condition, claim)| Action::FileClaim { condition, claim });
    steps.extend(filings.map(|action| Step::SubmitAction(node, Box::new(action))));
    for peer in world.list_peers(node) {
        let ends = [node, peer];
        let evidence_indices = 0..world.list_evidence(node, peer).len();
        let has_listing = world.find_hub_condition(peer, node).is_none();
        for consent in [Consent::Withheld, Consent::Full].into_iter().filter(|_| has_listing) {
            steps.extend(
                evidence_indices.clone().map(|index| Step::SubmitEvidence(ends, index, consent)),
            );
        }
        let mut operations = vec![Operation::Close];
        let (state, peer_side) = world.get_state(peer, node);
        // The next index is that of a lock in the peer's pending list.
        let offerer = &state.sides[peer_side];
        for index in
            offerer.iter_open_locks().map(|(index, _)| index).chain([offerer.next_lock_index])
        {
            let reason = ReleaseReason::Clear { cause: ReleaseCause::Aborted, hop_count: 0 };
            operations.push(Operation::Release { index, reason });
            operations.extend(
                proofs.iter().map(|(_, proof)| Operation::Settle { index, proof: proof.clone() }),
            );
            if has_listing {
                let channel = world.get_channel(peer, node).id;
                let boot_nonce = world.get_engine(node).boot_nonce();
                let release = Action::Release { channel, index, boot_nonce };
                steps.push(Step::SubmitAction(node, Box::new(release)));
            }
        }
        let variants = world
            .list_known_locks(node)
            .into_iter()
            .flat_map(|lock| list_variants(world.get_identity(node), &lock));
        operations.extend(variants.map(|lock| Operation::Add(Arc::new(lock))));
        for (index, _) in offerer.funding.iter() {
            let channel = world.get_channel(peer, node).id;
            let end = Action::End { channel, index, claim: None };
            steps.push(Step::SubmitAction(node, Box::new(end)));
        }
        operations.extend(world.list_funding_forgeries(ends));
        let forgeries = [Forgery::Concurrent, Forgery::Countersigning];
        for forgery in forgeries.into_iter().chain(evidence_indices.map(Forgery::Resume)) {
            let lists =
                operations.iter().map(|operation| vec![operation.clone()]).chain([Vec::new()]);
            steps.extend(lists.map(|list| Step::ForgeList(ends, forgery, list)));
        }
    }
}

pub(super) fn list_forged_refills(world: &World, node: NodeIndex, steps: &mut Vec<Step>) {
    for peer in world.list_peers(node) {
        let resumes = (0..world.list_evidence(node, peer).len()).map(Forgery::Resume);
        let operations = world.list_refill_forgeries([node, peer]);
        for forgery in [Forgery::Concurrent, Forgery::Countersigning].into_iter().chain(resumes) {
            let lists = operations.iter().map(|operation| vec![operation.clone()]);
            steps.extend(lists.map(|list| Step::ForgeList([node, peer], forgery, list)));
        }
    }
}

/// What a dishonest relay may offer any peer for `incoming`: the lock with its whole route, the
/// correct forward, and that with a smaller amount or a later deadline.
fn list_variants(relay: &Identity, incoming: &Lock) -> Vec<Lock> {
    let Some((hop, forward)) = incoming.to_forward(relay, None) else { return Vec::new() };
    let smaller = Lock { amount: forward.amount.saturating_sub(hop.fee), ..forward.clone() };
    let later = Lock { deadline: forward.deadline + DAY, ..forward.clone() };
    vec![incoming.clone(), forward, smaller, later]
}
