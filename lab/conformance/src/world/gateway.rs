//! A dishonest gateway, which holds the nodes' syncs and their answers for as long as it likes (U1 to U4).

use meshpay_protocol::SyncTicket;
use meshpay_protocol::ledger::{AccountView, Signed};

use super::ledger::PreparedSync;
use super::{NodeIndex, Violation, World};
use crate::cache::Shared;
use crate::node::Input;

/// A sync that a gateway holds.
#[derive(Clone, PartialEq, Hash)]
pub(super) struct HeldSync {
    node: NodeIndex,
    /// The boot of `node` that has signed the request.
    boot_count: u32,
    sync: PreparedSync,
    /// The ledger's answer to the last delivery of the request.
    answer: Option<Shared<Signed<AccountView>>>,
}

/// What a gateway can do with a held sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayStep {
    /// Delivers the request with this index to the ledger, and keeps the answer.
    Forward(usize),
    /// Delivers the answer with this index, and forgets the sync.
    Answer(usize),
    /// As [`Self::Forward`], for a request that the ledger has had.
    RepeatRequest(usize),
    /// As [`Self::Answer`], but the gateway keeps the sync.
    RepeatAnswer(usize),
    /// Answers the sync `request` with the answer to the sync `answer` of the same node, perhaps of an earlier boot.
    SwapAnswer { request: usize, answer: usize },
    /// Answers the sync with this index by the ledger's answer without its channels, under the ledger's old signature
    /// or, if `is_signed_again`, under that of the gateway.
    ForgeAnswer { index: usize, is_signed_again: bool },
}

impl GatewayStep {
    /// Whether no honest gateway takes this step.
    pub fn is_fault(self) -> bool {
        !matches!(self, Self::Forward(_) | Self::Answer(_))
    }
}

impl World {
    /// Makes `node` sign a sync that a gateway holds. Returns its index there.
    pub fn send_to_gateway(&mut self, node: NodeIndex) -> usize {
        let mut sync = self.prepare_sync(node, &[]);
        sync.ticket.is_forwarded = true;
        self.apply_input(node, Input::PrepareSync);
        let boot_count = self.hosts[node].node.boot_count;
        self.held_syncs.push(HeldSync { node, boot_count, sync, answer: None });
        self.held_syncs.len() - 1
    }

    /// Makes `node` send one sync through a gateway, which delivers the answer after `run_meanwhile`.
    pub fn sync_through_gateway(&mut self, node: NodeIndex, run_meanwhile: impl FnOnce(&mut Self)) {
        let index = self.send_to_gateway(node);
        self.apply_gateway_step(GatewayStep::Forward(index));
        run_meanwhile(self);
        if self.held_syncs[index].answer.is_some() {
            self.apply_gateway_step(GatewayStep::Answer(index));
        }
    }

    /// Makes `node` send one sync to the gateway `signer`, which applies `edit` to the ledger's answer and signs it.
    pub fn forge_view(
        &mut self,
        [signer, node]: [NodeIndex; 2],
        edit: impl FnOnce(&mut AccountView),
    ) {
        let index = self.send_to_gateway(node);
        self.apply_gateway_step(GatewayStep::Forward(index));
        let mut view = self.get_answer(index).body.clone();
        edit(&mut view);
        self.deliver_answer(index, Shared::new(Signed::sign(self.get_identity(signer), view)));
        self.held_syncs.remove(index);
    }

    /// Lists what the gateway can do now. It drops a sync by never taking a step with it.
    pub fn list_gateway_steps(&self) -> Vec<GatewayStep> {
        let mut steps = Vec::new();
        for (index, held) in self.held_syncs.iter().enumerate() {
            let is_answered = held.answer.is_some();
            steps.push(if is_answered {
                GatewayStep::RepeatRequest(index)
            } else {
                GatewayStep::Forward(index)
            });
            if self.find_ticket(index).is_none() {
                continue;
            }
            if is_answered {
                steps.extend([GatewayStep::Answer(index), GatewayStep::RepeatAnswer(index)]);
                steps.extend(
                    [false, true]
                        .map(|is_signed_again| GatewayStep::ForgeAnswer { index, is_signed_again }),
                );
            }
            let others = self.held_syncs.iter().enumerate().filter(|(other_index, other)| {
                *other_index != index && other.node == held.node && other.answer.is_some()
            });
            steps.extend(
                others.map(|(answer, _)| GatewayStep::SwapAnswer { request: index, answer }),
            );
        }
        steps
    }

    pub fn apply_gateway_step(&mut self, step: GatewayStep) {
        match step {
            GatewayStep::Forward(index) | GatewayStep::RepeatRequest(index) => {
                let request = self.held_syncs[index].sync.request.clone();
                let answer = self.send_sync(&request);
                let held = &mut self.held_syncs[index];
                held.answer = answer.or(held.answer.take());
            }
            GatewayStep::Answer(index) => {
                self.deliver_answer(index, self.get_answer(index));
                self.held_syncs.remove(index);
            }
            GatewayStep::RepeatAnswer(index) => self.deliver_answer(index, self.get_answer(index)),
            GatewayStep::SwapAnswer { request, answer } => {
                self.deliver_answer(request, self.get_answer(answer))
            }
            GatewayStep::ForgeAnswer { index, is_signed_again } => {
                let mut forged = Signed::clone(&self.get_answer(index));
                forged.body.channels.clear();
                if is_signed_again {
                    let gateway = (self.held_syncs[index].node + 1) % self.hosts.len();
                    forged = Signed::sign(self.get_identity(gateway), forged.body);
                }
                self.deliver_answer(index, Shared::new(forged));
            }
        }
    }

    fn get_answer(&self, index: usize) -> Shared<Signed<AccountView>> {
        self.held_syncs[index].answer.clone().expect("the ledger has answered the sync")
    }

    /// Returns the ticket of the sync with `index`, unless its node has booted since.
    fn find_ticket(&self, index: usize) -> Option<SyncTicket> {
        let held = &self.held_syncs[index];
        (self.hosts[held.node].node.boot_count == held.boot_count).then_some(held.sync.ticket)
    }

    /// Gives `view` to the sender of the sync with `index`, and checks what that node then says of the ledger.
    fn deliver_answer(&mut self, index: usize, view: Shared<Signed<AccountView>>) {
        let (node, Some(ticket)) = (self.held_syncs[index].node, self.find_ticket(index)) else {
            return;
        };
        let now = self.read_clocks(node);
        let has_clock_error = |world: &Self| world.get_engine(node).find_clock_error(now).is_some();
        let were_clocks_right = now.wall == self.get_time() && !has_clock_error(self);
        self.apply_input(node, Input::View { ticket, view, is_trusted: false });
        let pinned_key = self.get_engine(node).get_ledger_key();
        if self.iter_nodes().any(|it| pinned_key == Some(self.get_identity(it).key())) {
            self.gateway_violation.get_or_insert(Violation::WrongLedger(node));
        }
        if were_clocks_right && has_clock_error(self) {
            self.gateway_violation.get_or_insert(Violation::WrongTime(node));
        }
        if self.hosts[node].node.has_doubted_late_view && self.ledger.get_epoch().is_none() {
            self.gateway_violation.get_or_insert(Violation::LedgerTakenForOld(node));
        }
    }
}
