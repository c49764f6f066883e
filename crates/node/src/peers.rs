//! What this node knows of other nodes, and its requests to them that await a response.

mod admission;
mod channel_queries;
pub(crate) mod control_sender;
pub(crate) mod echo;
pub(crate) mod key_directory;
pub(crate) mod own_address;
pub(crate) mod paid_ids;
pub(crate) mod reachability;
mod request_table;
mod view;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Engine, NodeKey, ReservationId};

use self::channel_queries::ChannelQueries;
use self::control_sender::ControlSender;
use self::echo::EchoRequest;
use self::key_directory::KeyDirectory;
use self::paid_ids::PaidIdQueries;
use self::reachability::{ECHO_TIMEOUT, EchoState, EchoTarget, Reachability};
pub(crate) use self::view::PeerView;
use crate::api::io::RequestId;
use crate::transport::control::OutgoingControlMessage;
use crate::transport::{Locator, Transport};

/// What [`Peers`] asks of the node.
pub(crate) enum PeerAction {
    Send(OutgoingControlMessage),
    /// Like [`Self::Send`], with the receiver's key.
    SendTo(NodeKey, OutgoingControlMessage),
    SendPathEcho(ReservationId),
    QueryChannel(Address),
    /// The payee has not answered the query of this client in time.
    ExpirePaidIdQuery(RequestId),
}

/// `Task` is anything that waits for keys.
pub(crate) struct Peers<Task> {
    pub reachability: Reachability,
    pub paid_id_queries: PaidIdQueries,
    pub control_sender: ControlSender<Task>,
    channel_queries: ChannelQueries,
    last_nonce: u32,
}

impl<Task: From<OutgoingControlMessage>> Peers<Task> {
    /// `first_nonce` must be random.
    pub fn new(own_address: Address, keys: KeyDirectory, first_nonce: u64) -> Self {
        Self {
            reachability: Reachability::default(),
            paid_id_queries: PaidIdQueries::new(first_nonce),
            control_sender: ControlSender::new(own_address, keys),
            channel_queries: ChannelQueries::new(),
            last_nonce: first_nonce as u32,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.reachability.get_next_deadline(),
            self.paid_id_queries.get_next_deadline(),
            self.control_sender.get_next_deadline(),
            self.channel_queries.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns a value that tells the reply to an invoice query from those to earlier ones.
    pub fn draw_nonce(&mut self) -> u32 {
        self.last_nonce = self.last_nonce.wrapping_add(1);
        self.last_nonce
    }

    /// Tests `target`, unless it has been tested since `since`.
    pub fn request_echo(
        &mut self,
        transport: &Transport,
        now: Instant,
        target: EchoTarget,
        since: Instant,
    ) {
        if self.reachability.get_echo_state(now, target, since) == EchoState::Untested {
            self.start_echo_round(transport, now, target, None, now + ECHO_TIMEOUT);
        }
    }

    /// Sends echo requests to `target`, which was last at `locator`, until it answers or until `deadline`.
    pub fn start_echo_round(
        &mut self,
        transport: &Transport,
        now: Instant,
        target: EchoTarget,
        locator: Option<Locator>,
        deadline: Instant,
    ) {
        self.reachability.start_round(transport.get_mesh(), now, target, locator, deadline);
    }

    /// Handles a new link to `neighbor`.
    pub fn handle_new_neighbor(&mut self, now: Instant, neighbor: Address) {
        self.reachability.record_live_contact(now, neighbor);
        self.channel_queries.add_neighbor(now, neighbor);
    }

    /// Returns the next transmission or expiry that is due.
    pub fn poll_action(
        &mut self,
        engine: &Engine,
        transport: &Transport,
        now: Instant,
    ) -> Option<PeerAction> {
        if let Some((target, locator)) = self.reachability.poll_request(now) {
            return Some(match target {
                EchoTarget::Node(peer) => {
                    PeerAction::Send(EchoRequest(None).address_to(peer, locator))
                }
                EchoTarget::Invoice(payee, query) => {
                    PeerAction::Send(EchoRequest(Some(query)).address_to(payee, locator))
                }
                EchoTarget::Path(id) => PeerAction::SendPathEcho(id),
            });
        }
        let view = PeerView::new(now, transport, &self.reachability);
        let receiver = self.channel_queries.poll_receiver(engine, view);
        receiver.map(PeerAction::QueryChannel).or_else(|| self.paid_id_queries.poll_action(now))
    }
}
