//! Delivering, delaying, dropping and retransmitting messages.

use super::{NodeIndex, Violation, World};
use crate::node::Input;
use crate::{Kind, Packet};

/// More deliveries than this in one run mean that the nodes answer each other forever.
const MAX_DELIVERY_COUNT: usize = 20_000;
/// More rounds of retransmission than this mean that the nodes never stop changing.
const MAX_ROUND_COUNT: usize = 50;

impl World {
    /// The messages in flight, by link, and within a link in the order of sending.
    pub fn get_packets(&self) -> &[Packet] {
        &self.network
    }

    /// Puts `packet` in flight, behind the others on its link.
    pub fn send(&mut self, packet: Packet) {
        let index = self.network.partition_point(|other| other.get_link() <= packet.get_link());
        self.network.insert(index, packet);
    }

    /// Removes the message at `index` of [`get_packets`](Self::get_packets).
    pub fn remove_packet(&mut self, index: usize) -> Packet {
        self.network.remove(index)
    }

    /// Removes the messages that satisfy `filter`.
    pub fn take_packets(&mut self, filter: impl Fn(&Packet) -> bool) -> Vec<Packet> {
        self.network.extract_if(.., |packet| filter(packet)).collect()
    }

    /// Removes the first message of `kind` from `sender`. Panics if there is none.
    #[track_caller]
    pub fn take_packet(&mut self, sender: NodeIndex, kind: Kind) -> Packet {
        let is_expected = |packet: &Packet| packet.sender == sender && packet.get_kind() == kind;
        match self.network.iter().position(is_expected) {
            Some(index) => self.network.remove(index),
            None => panic!("no {kind:?} from node {sender} is in flight\n{self:?}"),
        }
    }

    /// Drops every message in flight.
    pub fn drop_packets(&mut self) {
        self.network.clear();
    }

    /// Gives `packet` to its receiver, whether or not it is in flight.
    pub fn deliver(&mut self, packet: &Packet) {
        self.apply_input(packet.receiver, self.convert_packet(packet));
    }

    pub(super) fn convert_packet(&self, packet: &Packet) -> Input {
        let sender = self.get_identity(packet.sender).key();
        Input::Message { sender, nonce: packet.nonce, message: packet.message.clone() }
    }

    /// Delivers the first message of `kind` from `sender`, and no answer to it.
    #[track_caller]
    pub fn deliver_one(&mut self, sender: NodeIndex, kind: Kind) {
        let packet = self.take_packet(sender, kind);
        self.deliver(&packet);
    }

    /// Delivers messages that satisfy `filter`, answers included, until none is in flight.
    #[track_caller]
    pub fn deliver_matching(&mut self, filter: impl Fn(&Packet) -> bool) {
        assert_eq!(self.try_deliver_matching(filter), Ok(()), "{self:?}");
    }

    fn try_deliver_matching(&mut self, filter: impl Fn(&Packet) -> bool) -> Result<(), Violation> {
        for _ in 0..MAX_DELIVERY_COUNT {
            let Some(index) = self.network.iter().position(&filter) else { return Ok(()) };
            let packet = self.network.remove(index);
            self.deliver(&packet);
        }
        Err(Violation::Livelock)
    }

    /// Delivers messages until none is in flight.
    pub fn deliver_all(&mut self) {
        self.deliver_matching(|_| true);
    }

    /// Delivers the messages between channel peers, and none between payer and payee.
    pub fn deliver_channel_messages(&mut self) {
        self.deliver_matching(Packet::is_channel_message);
    }

    /// Lets `first` and `second` retransmit and exchange the messages of their channel.
    pub fn exchange(&mut self, first: NodeIndex, second: NodeIndex) {
        self.retransmit(first);
        self.retransmit(second);
        self.deliver_matching(|packet| {
            packet.is_channel_message() && packet.involves(first) && packet.involves(second)
        });
    }

    /// Makes `node` send each of its unanswered messages again.
    pub fn retransmit(&mut self, node: NodeIndex) {
        self.apply_input(node, Input::Retransmit);
        self.query_neighbors(node);
    }

    /// Retransmits and delivers the messages that satisfy `filter`, and drops the others, until a
    /// round changes no node.
    pub fn run_until_stable(&mut self, filter: impl Fn(&Packet) -> bool) -> Result<(), Violation> {
        for _ in 0..MAX_ROUND_COUNT {
            let before = self.hosts.clone();
            for node in self.iter_nodes() {
                self.retransmit(node);
            }
            self.try_deliver_matching(&filter)?;
            self.drop_packets();
            if self.hosts == before {
                return Ok(());
            }
        }
        Err(Violation::Livelock)
    }
}
