//! A device that runs only the mesh, and passes each chain's message on to the chain's next node.

use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Instant, NodeKind};
use meshpay_emulator::model::LinkEventKind;
use meshpay_mesh::{Carry, Event, Mesh, MeshConfig, Message, Priority, PurgeToken};
use meshpay_protocol::Identity;
use meshpay_protocol::codec::{decode, encode};
use meshpay_scenario::NodeId;
use meshpay_sim::engine::{Context, Device, Input};

const PAYLOAD_BYTES: usize = 240;
const LOCATOR_BYTES: usize = 4;
/// The messages between payee and payer at the end of a chain.
pub const REPLY_COUNT: usize = 3;

/// The messages of one payment, each sent once when the previous one arrives.
pub struct Chain {
    /// Message `i` goes from `nodes[i]` to `nodes[i + 1]`.
    pub nodes: Vec<NodeId>,
    pub start_us: i64,
    pub deadline_us: i64,
    pub is_counter: bool,
}

/// Message `step` of chain `chain_index`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Step {
    pub chain_index: usize,
    pub step: usize,
}

pub enum Command {
    Send(Step),
    Announce,
}

pub struct Arrival {
    pub step: Step,
    pub hop_count: u64,
}

pub struct MeshDevice {
    pub config: MeshConfig,
    pub peers: Vec<(NodeId, NodeKind)>,
    pub chains: Arc<Vec<Chain>>,
    pub mesh: Option<Mesh>,
    pub arrived: Vec<Step>,
}

pub fn derive_identity(node: NodeId) -> Identity {
    Identity::from_seed(&meshpay_ledger::provision::derive_node_seed(0, node))
}

impl MeshDevice {
    fn boot(&mut self, context: &Context<'_, Command, Arrival>) {
        let mut seed = [0; 32];
        seed[..4].copy_from_slice(&context.get_node().to_le_bytes());
        seed[8..16].copy_from_slice(&context.get_time_us().to_le_bytes());
        let mesh =
            self.mesh.insert(Mesh::new(self.config.clone(), seed, context.get_now().monotonic));
        self.peers
            .iter()
            .for_each(|&(peer, kind)| mesh.add_peer(derive_identity(peer).key(), kind));
    }
}

fn build_message(
    chains: &[Chain],
    Step { chain_index, step }: Step,
    time_us: i64,
    payer_locator: &[u8],
) -> Option<Message> {
    let chain = &chains[chain_index];
    let mut payload = vec![0; PAYLOAD_BYTES];
    payload[..4].copy_from_slice(&(chain_index as u32).to_le_bytes());
    payload[4] = step as u8;
    payload[5..][..payer_locator.len()].copy_from_slice(payer_locator);
    let is_first_reply = step + 1 + REPLY_COUNT == chain.nodes.len();
    Some(Message {
        destination: derive_identity(*chain.nodes.get(step + 1)?).address(),
        locator: decode(payer_locator).ok().filter(|_| is_first_reply),
        priority: Priority::Lock,
        is_deferrable: false,
        lifetime: Duration::from_micros(u64::try_from(chain.deadline_us - time_us).ok()?),
        carry: Some(Carry::default()),
        topic: None,
        payload,
    })
}

impl Device for MeshDevice {
    type Command = Command;
    type Report = Arrival;

    fn handle_input(&mut self, context: &mut Context<'_, Command, Arrival>, input: Input<Command>) {
        match input {
            Input::PowerOn => return self.boot(context),
            Input::PowerLoss(_) => self.mesh = None,
            _ => {}
        }
        let Some(mesh) = &mut self.mesh else { return };
        let (now, time_us) = (context.get_now().monotonic, context.get_time_us());
        let earlier_hop_count = mesh.get_statistics().delivered_hop_count;
        match input {
            Input::Link(link, LinkEventKind::Up { kind, mtu_bytes }) => {
                mesh.handle_link_up(now, link, kind, mtu_bytes as usize);
            }
            Input::Link(link, LinkEventKind::Down) => mesh.handle_link_down(now, link),
            Input::Link(link, LinkEventKind::Frame(bytes)) => mesh.handle_frame(now, link, &bytes),
            Input::Link(link, LinkEventKind::Drained) => mesh.handle_link_drained(now, link, 1),
            Input::Timeout => mesh.handle_timeout(now),
            Input::Command(Command::Announce) => mesh.expect_payment(now),
            Input::Command(Command::Send(step)) => {
                let locator = mesh.get_locator().map_or(Vec::new(), |locator| encode(&locator));
                build_message(&self.chains, step, time_us, &locator)
                    .into_iter()
                    .for_each(|m| mesh.send(now, m));
            }
            Input::PowerOn | Input::PowerLoss(_) | Input::Suspend | Input::Resume => {}
        }
        while let Some(event) = mesh.poll_event() {
            let Event::Delivered { source, payload, arrival, .. } = event else { continue };
            mesh.confirm_delivery(now, arrival, source, Some(PurgeToken::from_payload(&payload)));
            let chain_index = u32::from_le_bytes([payload[0], payload[1], payload[2], payload[3]]);
            let step = Step { chain_index: chain_index as usize, step: payload[4].into() };
            if !self.arrived.contains(&step) {
                self.arrived.push(step);
                let hop_count = mesh.get_statistics().delivered_hop_count - earlier_hop_count;
                context.send_report(Arrival { step, hop_count });
                let next = build_message(
                    &self.chains,
                    Step { step: step.step + 1, ..step },
                    time_us,
                    &payload[5..][..LOCATOR_BYTES],
                );
                next.into_iter().for_each(|message| mesh.send(now, message));
            }
        }
        while let Some(frame) = mesh.poll_frame(now) {
            context.send_frame(frame.link, frame.bytes, frame.payment_byte_count);
        }
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        self.mesh.as_ref()?.get_next_deadline()
    }
}
