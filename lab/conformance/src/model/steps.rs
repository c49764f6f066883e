//! The transitions of a search.

use meshpay_protocol::Message;
use meshpay_protocol::ledger::{Action, Consent};
use meshpay_protocol::state::Operation;

use super::forgeries::{list_forged_refills, list_forgeries};
use super::{Search, State};
use crate::{
    DAY, Forgery, GatewayStep, HOLD_DURATION, LEDGER_SYNC_INTERVAL, NodeIndex, PaymentIndex,
    TIMEOUT, World,
};

/// One line of a script.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Request {
    /// Pays along the path: the payee's newest invoice if it ever made one, else its address.
    Pay(&'static [NodeIndex], u64),
    /// Pays 10 cents along the path, with the id that a batch row has after this many failures.
    PayInSeries(&'static [NodeIndex], u16),
    /// Starts another attempt of the first payment.
    Attempt(&'static [NodeIndex]),
    /// Sends the id of the first payment again, with no mark and for these cents.
    Resend(u64),
    /// Sends the request of the first payment again with no mark, even if it was shown as failed.
    ResendUnmarked,
    /// Makes the first node of the path reserve the cents at the last one.
    Reserve(&'static [NodeIndex], u64),
    /// Pays as [`Request::Pay`] does, with a voucher if a reservation is open.
    PayByVoucher([NodeIndex; 2], u64),
    /// As [`Request::Reserve`], for a hub channel.
    ReserveAtHub(&'static [NodeIndex], u64),
    /// As [`Request::Pay`], over the hub channel between the first two nodes.
    PayThroughHub(&'static [NodeIndex], u64),
    /// Starts an attempt of the first payment over that hub channel, or a part of these cents.
    HubAttempt(&'static [NodeIndex], Option<u64>),
    /// Starts a voucher for the first payment.
    Voucher,
    /// Closes the first reservation at this end.
    CloseReservation(NodeIndex),
    PassExpiry,
    /// Starts a part of the first payment.
    Part(&'static [NodeIndex], u64),
    /// Gives up the open parts of the first payment.
    AbortParts,
    PassDeadline,
    /// Lets a payee's locks time out (P11).
    PassGracePeriod,
    /// Cancels the node's newest invoice.
    CancelInvoice(NodeIndex),
    /// Replaces the node's newest invoice, which is for the cents.
    ReplaceInvoice(NodeIndex, u64),
    BackUp(NodeIndex),
    /// Stops the node in order, and boots it.
    Restart(NodeIndex),
    /// Makes the first node queue a refill of its channel with the second, up to these cents beyond the opening.
    Refill([NodeIndex; 2], u64),
    /// Makes the operator add these cents to the node's account.
    Fund(NodeIndex, u64),
    Close {
        ends: [NodeIndex; 2],
        force: bool,
    },
    SyncLedger(NodeIndex),
    /// One request and its answer, where [`Request::SyncLedger`] repeats them until nothing changes.
    SyncOnce(NodeIndex),
    /// A sync that a gateway holds. It forwards the request, and later the answer, at any time or never.
    SendToGateway(NodeIndex),
    PassDay,
    /// The dishonest first node poses as the ledger, and reports that it has paid the second's invoice of these cents.
    ForgeOutcome([NodeIndex; 2], u64),
    /// The dishonest node sends the ledger this action.
    SubmitAction(NodeIndex, Box<Action>),
    /// Lets 29 days pass, after which this node gets one request and its answer through.
    SyncOnceAfterInterval(NodeIndex),
    /// Lets 29 days pass. Every honest node then has to sync with the ledger.
    PassSyncInterval,
}

/// A kind of fault that a model allows.
#[derive(Clone, Debug)]
pub(super) enum Fault {
    /// A message is dropped, duplicated, overtaken on its link or retransmitted.
    Network,
    /// The ledger applies a sync of any honest node, and the answer is lost.
    LostAnswer,
    /// A sync of one of these nodes reaches the ledger at any later time, and gets no answer.
    DelayedSync(&'static [NodeIndex]),
    /// The gateway repeats a request or an answer, swaps two answers, or forges one.
    Gateway,
    /// Any honest node loses power.
    Reboot,
    /// A commit of any node takes arbitrarily long, so that inputs share the next one.
    Stall,
    /// The wall clock of any node steps a week or a year forward or back, or is corrected.
    Clock,
    /// One of these nodes is wiped, or restored from its backup.
    DiskLoss(&'static [NodeIndex]),
    /// This node boots with its current store, and the current channel list or that of its backup.
    OldChannelList(NodeIndex),
    /// One of these nodes is restored from its key alone.
    KeyRestore(&'static [NodeIndex]),
    /// This node is restored from a backup that its host detects as a copy.
    FileRestore(NodeIndex),
    /// The ledger starts on its backup. Its operator ends the recovery at any time, also with unheard nodes.
    LedgerRestore,
    /// A dishonest node signs a list that its engine did not, or lies to the ledger.
    Forgery,
    /// The dishonest first node of the path offers, commits or aborts its own locks along it.
    ForgedPayment(&'static [NodeIndex]),
    /// The dishonest funder of the reservation along the path commits any total, or hides its claim.
    ForgedVouchers(&'static [NodeIndex]),
    /// The dishonest beneficiary of the reservation along the path refuses what it may have taken.
    ForgedAnswers(&'static [NodeIndex]),
    /// The dishonest payer of the set that is in flight at the start changes or aborts it.
    ForgedSet,
    /// A dishonest node adds a refill that the ledger has not certified for it.
    ForgedRefill,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum BootDisk {
    Current,
    Empty,
    Backup,
    /// The store of the backup, with the current channel list.
    BackupStore,
    /// The channel list of the backup, with the current store.
    BackupList,
    BackupFiles,
    /// No store and no channel list.
    Key,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Step {
    Request {
        script: usize,
        request: Request,
    },
    /// Delivers the first message of a link.
    Deliver(usize),
    Unstall(NodeIndex),
    Repeat(PaymentIndex),
    DueSync(NodeIndex),
    Overtake(usize),
    Drop(usize),
    Duplicate(usize),
    Retransmit(NodeIndex),
    LoseAnswer(NodeIndex),
    DelaySync(NodeIndex),
    /// Delivers the delayed sync at this index.
    DeliverSync(usize),
    Gateway(GatewayStep),
    /// With `loses_output`, the messages that the node had not transmitted yet are lost.
    Boot {
        node: NodeIndex,
        disk: BootDisk,
        loses_output: bool,
    },
    Stall(NodeIndex),
    SetClock(NodeIndex, i64),
    RestoreLedger,
    EndRecovery,

    ForgeList([NodeIndex; 2], Forgery, Vec<Operation>),
    ForgeMessage([NodeIndex; 2], Box<Message>),
    SubmitEvidence([NodeIndex; 2], usize, Consent),
    SubmitAction(NodeIndex, Box<Action>),
}

fn is_first_on_link(world: &World, index: usize) -> bool {
    let packets = world.get_packets();
    index == 0 || packets[index - 1].get_link() != packets[index].get_link()
}

impl Search {
    pub(super) fn list_free_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let world = &state.world;
        let indices = 0..world.get_packets().len();
        steps.extend(indices.filter(|index| is_first_on_link(world, *index)).map(Step::Deliver));
        for (script, requests) in self.model.scripts.iter().enumerate() {
            let request = requests.get(usize::from(state.positions[script]));
            let is_enabled = request.is_some_and(|request| match request {
                Request::PassSyncInterval => state.due_nodes.is_empty(),
                Request::SyncLedger(node)
                | Request::SyncOnce(node)
                | Request::SendToGateway(node) => !world.is_stalled(*node),
                _ => true,
            });
            steps.extend(
                request
                    .filter(|_| is_enabled)
                    .map(|request| Step::Request { script, request: request.clone() }),
            );
        }
        steps.extend(world.iter_nodes().filter(|node| world.is_stalled(*node)).map(Step::Unstall));
        steps.extend((0..world.count_delayed_syncs()).map(Step::DeliverSync));
        steps.extend(
            world.list_gateway_steps().into_iter().filter(|it| !it.is_fault()).map(Step::Gateway),
        );
        steps.extend(world.get_ledger().is_recovering().then_some(Step::EndRecovery));
        let requesters = state.due_nodes.iter().filter(|node| !world.is_stalled(**node));
        steps.extend(requesters.copied().map(Step::DueSync));
        // Each refused repeat returns a receipt, so the messages in flight would have no bound.
        let has_receipt =
            world.get_packets().iter().any(|it| it.get_kind() == crate::Kind::ReturnedReceipt);
        if state.damaged_node.is_some() && !has_receipt {
            steps.extend(world.iter_payments().map(Step::Repeat));
        }
    }

    pub(super) fn list_fault_steps(&self, state: &State, fault: &Fault, steps: &mut Vec<Step>) {
        let world = &state.world;
        let honest_nodes = world.iter_nodes().filter(|node| world.is_honest(*node));
        match fault {
            Fault::Network => {
                for index in 0..world.get_packets().len() {
                    if is_first_on_link(world, index) {
                        steps.extend([Step::Drop(index), Step::Duplicate(index)]);
                    } else {
                        steps.push(Step::Overtake(index));
                    }
                }
                steps.extend(world.iter_nodes().map(Step::Retransmit));
            }
            Fault::Reboot => {
                honest_nodes.for_each(|node| list_boots(world, node, BootDisk::Current, steps))
            }
            Fault::LostAnswer => steps
                .extend(honest_nodes.filter(|node| !world.is_stalled(*node)).map(Step::LoseAnswer)),
            Fault::DelayedSync(nodes) => {
                let running = nodes.iter().copied().filter(|node| !world.is_stalled(*node));
                steps.extend(running.map(Step::DelaySync));
            }
            Fault::Gateway => steps.extend(
                world
                    .list_gateway_steps()
                    .into_iter()
                    .filter(|it| it.is_fault())
                    .map(Step::Gateway),
            ),
            Fault::Stall => steps.extend(honest_nodes.map(Step::Stall)),
            Fault::Clock => {
                let offsets_s = [-365, -7, 0, 7, 365].map(|days| days * DAY.as_secs() as i64);
                let list_steps = |node| offsets_s.map(|offset_s| Step::SetClock(node, offset_s));
                steps.extend(honest_nodes.flat_map(list_steps));
            }
            Fault::DiskLoss(nodes) => {
                for &node in nodes.iter().filter(|node| {
                    self.model.allows_several_losses
                        || state.damaged_node.is_none_or(|other| other == **node)
                }) {
                    list_boots(world, node, BootDisk::Empty, steps);
                    if world.has_backup(node) {
                        list_boots(world, node, BootDisk::Backup, steps);
                        list_boots(world, node, BootDisk::BackupStore, steps);
                    }
                }
            }
            Fault::OldChannelList(node) => {
                list_boots(world, *node, BootDisk::Current, steps);
                if world.has_backup(*node) && state.damaged_node.is_none_or(|it| it == *node) {
                    list_boots(world, *node, BootDisk::BackupList, steps);
                }
            }
            Fault::KeyRestore(nodes) => {
                let nodes =
                    nodes.iter().filter(|node| state.damaged_node.is_none_or(|it| it == **node));
                nodes.for_each(|node| list_boots(world, *node, BootDisk::Key, steps));
            }
            Fault::FileRestore(node) => list_boots(world, *node, BootDisk::BackupFiles, steps),
            Fault::LedgerRestore => steps.push(Step::RestoreLedger),
            Fault::Forgery => {
                for node in world.iter_nodes().filter(|node| !world.is_honest(*node)) {
                    list_forgeries(world, node, steps);
                }
            }
            Fault::ForgedRefill => {
                for node in world.iter_nodes().filter(|node| !world.is_honest(*node)) {
                    list_forged_refills(world, node, steps);
                }
            }
            Fault::ForgedPayment(_) | Fault::ForgedVouchers(_) | Fault::ForgedSet => {
                steps.extend(self.forged.steps.iter().cloned())
            }
            Fault::ForgedAnswers(path) => {
                let ends = [path[path.len() - 1], path[0]];
                let answers = self.forged.condition.iter().flat_map(|it| world.forge_answers(it));
                steps.extend(answers.map(|answer| Step::ForgeMessage(ends, Box::new(answer))));
            }
        }
    }
}

fn list_boots(world: &World, node: NodeIndex, disk: BootDisk, steps: &mut Vec<Step>) {
    steps.push(Step::Boot { node, disk, loses_output: false });
    if world.get_packets().iter().any(|packet| packet.sender == node) {
        steps.push(Step::Boot { node, disk, loses_output: true });
    }
}

impl Step {
    pub fn is_fault(&self) -> bool {
        use Step::{Deliver, DeliverSync, DueSync, EndRecovery, Repeat, Request, Unstall};
        if let Self::Gateway(step) = self {
            return step.is_fault();
        }
        !matches!(
            self,
            Request { .. }
                | Deliver(_)
                | Unstall(_)
                | Repeat(_)
                | DueSync(_)
                | DeliverSync(_)
                | EndRecovery
        )
    }

    pub fn describe(&self, world: &World) -> String {
        match self {
            Self::Deliver(index)
            | Self::Overtake(index)
            | Self::Drop(index)
            | Self::Duplicate(index) => {
                format!("{self:?}: {:?}", world.get_packets()[*index])
            }
            Self::Request { request, .. } => format!("{request:?}"),
            _ => format!("{self:?}"),
        }
    }

    pub fn apply(self, state: &mut State) {
        let world = &mut state.world;
        match self {
            Self::Request { script, request } => {
                state.positions[script] += 1;
                request.apply(state);
            }
            Self::Deliver(index) | Self::Overtake(index) => {
                let packet = world.remove_packet(index);
                world.deliver(&packet);
            }
            Self::Drop(index) => drop(world.remove_packet(index)),
            Self::Duplicate(index) => {
                let packet = world.remove_packet(index);
                world.deliver(&packet);
                world.send(packet);
            }
            Self::Retransmit(node) => world.retransmit(node),
            Self::LoseAnswer(node) => world.send_one_sync(node, false),
            Self::DelaySync(node) => world.delay_sync(node),
            Self::DeliverSync(index) => world.deliver_sync(index),
            Self::Gateway(step) => world.apply_gateway_step(step),
            Self::Stall(node) => world.set_stalled(node, true),
            Self::Unstall(node) => world.set_stalled(node, false),
            Self::Repeat(payment) => world.request_payment(payment, true),
            Self::DueSync(node) => {
                state.due_nodes.retain(|other| *other != node);
                world.sync_ledger(node);
            }
            Self::Boot { node, disk, loses_output } => {
                world.take_packets(|packet| loses_output && packet.sender == node);
                match disk {
                    BootDisk::Current => return world.reboot(node),
                    BootDisk::Empty => world.wipe(node),
                    BootDisk::Backup => world.restore(node),
                    BootDisk::BackupStore => world.restore_store(node),
                    BootDisk::BackupList => world.restore_channel_list(node),
                    BootDisk::BackupFiles => world.restore_files(node),
                    BootDisk::Key => world.restore_key(node),
                }
                state.damaged_node = Some(node);
            }
            Self::RestoreLedger => {
                world.restore_ledger_backup();
                state.due_nodes =
                    world.iter_nodes().filter(|node| world.is_honest(*node)).collect();
            }
            Self::EndRecovery => world.end_recovery(),
            Self::SetClock(node, offset_s) => world.set_clock_offset(node, offset_s),

            Self::ForgeList(ends, forgery, list) => world.deliver_forged_list(ends, forgery, &list),
            Self::ForgeMessage([sender, receiver], message) => {
                world.deliver_forged(sender, receiver, *message)
            }
            Self::SubmitEvidence([node, peer], index, consent) => {
                world.submit_evidence(node, peer, index, consent)
            }
            Self::SubmitAction(node, action) => drop(world.submit_actions(node, vec![*action])),
        }
    }
}

impl Request {
    fn apply(self, state: &mut State) {
        let world = &mut state.world;
        match self {
            Self::Pay(path, cents) => {
                let invoice = world.get_newest_invoice(path[path.len() - 1]);
                world.pay_invoice(path, cents, invoice);
            }
            Self::PayInSeries(path, failure_count) => world.pay_in_series(path, failure_count),
            Self::Resend(cents) => world.resend_payment(0, cents),
            Self::ResendUnmarked => {
                world.request_payment_as(0, meshpay_protocol::IdUse::FirstOrRepeat)
            }
            Self::Attempt(path) => world.start_attempt(0, path),
            Self::Reserve(path, cents) => _ = world.reserve(path, cents),
            Self::PayByVoucher(ends, cents) => {
                world.pay_by_voucher(ends, cents, world.get_newest_invoice(ends[1]));
            }
            Self::ReserveAtHub(path, cents) => _ = world.reserve_at_hub(path, cents),
            Self::PayThroughHub(path, cents) => _ = world.pay_through_hub(path, cents),
            Self::HubAttempt(path, part_cents) => world.start_hub_attempt(0, path, part_cents),
            Self::Voucher => world.request_voucher(0),
            Self::CloseReservation(node) => world.close_reservation(node, 0),
            Self::PassExpiry => world.pass_expiry(),
            Self::Part(path, cents) => world.start_part(0, path, cents),
            Self::AbortParts => world.abort_parts(0),
            Self::PassDeadline => world.advance_time(TIMEOUT),
            Self::PassGracePeriod => world.advance_time(HOLD_DURATION),
            Self::CancelInvoice(node) => {
                let id = world.get_newest_invoice(node).expect("the model creates an invoice");
                world.cancel_invoice(node, id);
            }
            Self::ReplaceInvoice(node, cents) => {
                let id = world.get_newest_invoice(node).expect("the model creates an invoice");
                world.replace_invoice(node, id, cents);
            }
            Self::Refill(ends, cents) => world.request_refill(ends, cents),
            Self::Fund(node, cents) => world.add_later_funding(node, cents),
            Self::Restart(node) => world.restart(node),
            Self::BackUp(node) => world.back_up(node),
            Self::Close { ends: [node, peer], force } => world.close_channel(node, peer, force),
            Self::SyncLedger(node) => world.sync_ledger(node),
            Self::SubmitAction(node, action) => drop(world.submit_actions(node, vec![*action])),
            Self::SendToGateway(node) => _ = world.send_to_gateway(node),
            Self::ForgeOutcome(ends, cents) => {
                world.deliver_forged_outcome(ends, world.forge_paid_outcome(ends, cents))
            }
            Self::PassDay => world.advance_time(DAY),
            Self::SyncOnce(node) => world.send_one_sync(node, true),
            Self::SyncOnceAfterInterval(node) => {
                world.advance_time(LEDGER_SYNC_INTERVAL);
                world.send_one_sync(node, true);
            }
            Self::PassSyncInterval => {
                world.advance_time(LEDGER_SYNC_INTERVAL);
                state.due_nodes =
                    world.iter_nodes().filter(|node| world.is_honest(*node)).collect();
            }
        }
    }
}
