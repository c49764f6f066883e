//! Sends and handles [`ControlMessage`].

use meshpay_base::{Address, Instant, Now};
use meshpay_mesh::Priority;
use meshpay_protocol::{NodeKey, Store, StoreError};

use super::Node;
use crate::control::{ControlMessage, Disclosure, OutgoingControlMessage};
use crate::layers::borrow_layers;
use crate::payments::pathfinding::MeshRadio;
use crate::payments::probes::{ProbeMessage, ProbeStep};
use crate::scope::borrow_scope;

impl Node {
    /// Sends `outgoing` once its receiver's key is known.
    pub(crate) fn send_control_message(&mut self, now: Instant, outgoing: OutgoingControlMessage) {
        self.control_sender.send_control_message(&mut borrow_layers!(self), now, outgoing);
    }

    pub(crate) fn learn_keys(&mut self, keys: impl IntoIterator<Item = NodeKey>) {
        self.control_sender.learn_keys(&self.pathfinder.router, keys);
    }

    /// Handles `control` from the authenticated `sender`. Returns whether it is valid.
    pub(super) fn handle_control_message(
        &mut self,
        now: Now,
        store: &dyn Store,
        sender: NodeKey,
        control: ControlMessage,
    ) -> Result<bool, StoreError> {
        let (instant, source) = (now.monotonic, sender.to_address());
        // A reply needs the sender's key.
        self.learn_keys([sender]);
        match control {
            ControlMessage::Routing(body, _) => {
                return Ok(self.handle_routing(instant, source, &body));
            }
            ControlMessage::Probe(message) => self.handle_probe(instant, source, message),
            ControlMessage::Reservation(message) => {
                if let Some(payload) =
                    self.handle_reservation_message(now, store, source, message)?
                {
                    self.handle_tunneled_payload(now, store, source, &payload)?;
                }
            }
            ControlMessage::KeyRequest(key_use, addresses) => {
                self.control_sender.answer_key_request(
                    &mut borrow_layers!(self),
                    instant,
                    source,
                    key_use,
                    &addresses,
                )
            }
            ControlMessage::Keys(keys) => self.learn_keys(keys),
            ControlMessage::PaidIdQuery(query) => {
                let scope = &mut borrow_scope!(self);
                self.paid_id_queries.answer_query(scope, instant, store, (sender, query))?
            }
            ControlMessage::PaidIds(nonce, page) => {
                self.paid_id_queries.record_reply(sender, nonce, page)
            }
        }
        Ok(true)
    }

    /// Handles `control` from a sender that only `alias` names. Returns whether it is valid.
    pub(super) fn handle_anonymous_control_message(
        &mut self,
        now: Instant,
        alias: Address,
        control: ControlMessage,
    ) -> bool {
        let ControlMessage::Routing(body, _) = control else { return false };
        let radio = MeshRadio { mesh: &self.mesh, now };
        self.pathfinder.router.handle_anonymous_message(now, alias, &body, &radio).is_ok()
    }

    /// Handles the reply of `source` to an anonymous message. Returns whether it is valid.
    pub(super) fn handle_reply(&mut self, now: Instant, source: Address, payload: &[u8]) -> bool {
        match self.transport.unpack_reply(source, payload) {
            Some(ControlMessage::Routing(body, keys)) => {
                self.learn_keys(keys);
                self.handle_routing(now, source, &body)
            }
            Some(ControlMessage::Keys(keys)) => {
                self.learn_keys(keys);
                true
            }
            _ => false,
        }
    }

    fn handle_routing(&mut self, now: Instant, source: Address, body: &[u8]) -> bool {
        let radio = MeshRadio { mesh: &self.mesh, now };
        self.pathfinder.router.handle_message(now, source, body, &radio).is_ok()
    }

    fn handle_probe(&mut self, now: Instant, source: Address, message: ProbeMessage) {
        let router = &mut self.pathfinder.router;
        if matches!(message, ProbeMessage::Probe(..)) && !router.admit_probe(now, source) {
            return;
        }
        let radio = MeshRadio { mesh: &self.mesh, now };
        let check_hop = |next, terms| router.check_probe(next, terms, &radio);
        if let Some(step) = self.probes.handle_message(source, message, check_hop) {
            self.take_probe_step(now, step);
        }
    }

    pub(super) fn take_probe_step(&mut self, now: Instant, step: ProbeStep) {
        let (receiver, disclosure, message) = match step {
            ProbeStep::SendToPeer(peer, message) => (peer, Disclosure::Public, message),
            ProbeStep::SendToPayer(payer, message) => {
                self.learn_keys([payer]);
                (payer.to_address(), Disclosure::Private, message)
            }
            ProbeStep::Finish(result) => {
                let radio = MeshRadio { mesh: &self.mesh, now };
                return self.pathfinder.router.handle_probe_result(now, &result, &radio);
            }
        };
        let priority = match message {
            ProbeMessage::Probe(_, terms) if !terms.is_interactive => Priority::Background,
            _ => Priority::Discovery,
        };
        self.send_control_message(
            now,
            OutgoingControlMessage::new(
                receiver,
                priority,
                disclosure,
                ControlMessage::Probe(message),
            ),
        );
    }
}
