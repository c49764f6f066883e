//! What the node's components share.

use meshpay_base::{Address, Instant, Now, Timestamp};
use meshpay_mesh::{Locator, Mesh, Priority};
use meshpay_protocol::{ChannelPhase, Context, Engine, NodeKey, PaymentId, ReleaseCause, Store};

use crate::api::output_queue::OutputQueue;
use crate::config::NodeConfig;
use crate::control::{ControlMessage, Disclosure, OutgoingControlMessage};
use crate::layers::{borrow_layers, has_internet_link};
use crate::payments::pathfinding::{MeshRadio, Pathfinder, RouteRequest, SearchSubject};
use crate::peers::admission::Policy;
use crate::peers::control_sender::ControlSender;
use crate::reservations::ReservationMessage;
use crate::transport::Transport;
use crate::transport::message_sender::MessageSender;

/// All that a component can reach during one call, besides its own state and its arguments.
pub(crate) struct Scope<'a> {
    pub config: &'a NodeConfig,
    pub key: NodeKey,
    pub engine: &'a mut Engine,
    pub mesh: &'a mut Mesh,
    pub pathfinder: &'a mut Pathfinder,
    pub transport: &'a mut Transport,
    pub control_sender: &'a mut ControlSender,
    pub message_sender: &'a mut MessageSender,
    pub outputs: &'a mut OutputQueue,
}

/// Borrows a [`Scope`] from the fields of `$node`. Unlike a method, it leaves the components free.
macro_rules! borrow_scope {
    ($node:expr) => {
        $crate::scope::Scope {
            config: &$node.config,
            key: $node.key,
            engine: &mut $node.engine,
            mesh: &mut $node.mesh,
            pathfinder: &mut $node.pathfinder,
            transport: &mut $node.transport,
            control_sender: &mut $node.control_sender,
            message_sender: &mut $node.message_sender,
            outputs: &mut $node.outputs,
        }
    };
}
pub(crate) use borrow_scope;

impl Scope<'_> {
    pub fn call_engine<T>(
        &mut self,
        now: Now,
        store: &dyn Store,
        call: impl FnOnce(&mut Engine, Context<'_>) -> T,
    ) -> T {
        let admission = &Policy::new(self.mesh, now.monotonic);
        let result = call(self.engine, Context { now, store, admission });
        for offer in admission.offers.take() {
            self.message_sender.expedite_exchange(&mut borrow_layers!(self), now.monotonic, offer);
        }
        result
    }

    /// Whether any channel peer has an internet link.
    pub fn is_online(&self, now: Instant) -> bool {
        self.engine
            .iter_channels()
            .any(|it| has_internet_link(self.mesh, now, it.peer.to_address()))
    }

    pub fn send_reservation_message(
        &mut self,
        now: Instant,
        receiver: Address,
        message: &ReservationMessage,
    ) {
        self.send_located_message(now, receiver, None, message)
    }

    /// As [`Self::send_reservation_message`], with the `locator` of the receiver's address.
    pub fn send_located_message(
        &mut self,
        now: Instant,
        receiver: Address,
        locator: Option<Locator>,
        message: &ReservationMessage,
    ) {
        let (priority, disclosure) = match message {
            ReservationMessage::Advert(_) => (Priority::Upkeep, Disclosure::Public),
            ReservationMessage::Vendors(_) | ReservationMessage::Tunnel(_) => {
                (Priority::Discovery, Disclosure::Public)
            }
            _ => (Priority::Discovery, Disclosure::Private),
        };
        let control = ControlMessage::Reservation(message.clone());
        self.control_sender.send_control_message(
            &mut borrow_layers!(self),
            now,
            OutgoingControlMessage {
                locator,
                ..OutgoingControlMessage::new(receiver, priority, disclosure, control)
            },
        );
    }

    pub fn start_payment_search(&mut self, now: Instant, id: PaymentId, request: &RouteRequest) {
        let radio = MeshRadio { mesh: self.mesh, now };
        self.pathfinder.start_search(&radio, SearchSubject::Payment(id), request);
    }

    /// The monotonic time and the engine's time.
    pub fn get_times(&self, now: Now) -> (Instant, Timestamp) {
        (now.monotonic, self.engine.get_time(now))
    }

    /// Tells the router that the node before `route[hop_index]` released a lock of `subject`.
    pub fn report_failed_route(
        &mut self,
        now: Instant,
        subject: SearchSubject,
        (route, hop_index): (&[Address], usize),
        cause: ReleaseCause,
    ) {
        // The retry needs the refunded balance, whose own effect comes later.
        self.announce_channel(now, route[0]);
        let radio = MeshRadio { mesh: self.mesh, now };
        self.pathfinder.handle_attempt_failed(&radio, subject, (route, hop_index), cause);
    }

    pub fn announce_channel(&mut self, now: Instant, peer: Address) {
        let Some(channel) = self.engine.get_channel_with(peer) else { return };
        match channel.phase {
            ChannelPhase::Closed { .. } => self.mesh.remove_peer(peer),
            _ => self.mesh.add_peer(channel.peer, channel.peer_kind),
        }
        self.pathfinder.update_channel(now, peer, &channel);
    }
}
