//! Dishonest nodes. One keeps running the real engine, and can also sign anything with its key. It
//! reads what its peers send it at once, and uses nothing that they would not tell it.

use std::sync::Arc;

use meshpay_protocol::funding::{HubVoucherBody, OpenedCondition};
use meshpay_protocol::ledger::{Action, Consent, Submission};
use meshpay_protocol::message::{Handshake, IssuedToken, Snapshot, Token, Update};
use meshpay_protocol::state::{
    ChannelState, LockEntry, Operation, OperationList, Side, SignedState, hash_signed_state,
};
use meshpay_protocol::{
    Amount, Blinding, ChannelId, Condition, End, Lock, LockDetails, LockSalt, Message, PaymentId,
    Proof, Receipt, Secret, Terms, TermsBlinding,
};

use super::{NodeIndex, TIMEOUT, World};
use crate::Packet;
use crate::cache::Shared;

/// What a dishonest node has collected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Knowledge {
    /// Every state that a peer signed for it, by peer and then oldest first.
    evidence: Vec<(NodeIndex, SignedState)>,
}

/// Where a forged list goes in the channel's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Forgery {
    /// It is for the version after the peer's committed state, and ignores the peer's pending list.
    Concurrent,
    /// The message countersigns the peer's pending list, and the forged list follows that.
    Countersigning,
    /// A resume claims that the evidence with this index is the peer's newest, and that the forged
    /// list was merged with it.
    Resume(usize),
}

/// The name of the hub channel over `condition` in messages.
fn get_hub_name(condition: &OpenedCondition) -> ChannelId {
    ChannelId(condition.to_digest().truncate())
}

impl World {
    /// Exempts `node` from the oracle, and gives it the first and the newest state of each peer. It
    /// takes no part in [`heal`](Self::heal).
    pub fn make_dishonest(&mut self, node: NodeIndex) {
        if !self.is_honest(node) {
            return;
        }
        self.hosts[node].knowledge = Some(Shared::new(Knowledge::default()));
        for peer in self.list_peers(node) {
            if self.find_hub_condition(node, peer).is_none() {
                let opening = &self.get_opening(peer, node);
                self.learn_evidence(node, peer, SignedState::new(opening));
            }
            let echo = self.probe_peer([node, peer], None).and_then(|challenge| challenge.token);
            let request = self.build_request([node, peer], echo.map(|echo| echo.token), None);
            let input = self.convert_packet(&self.build_packet(node, peer, request));
            self.share_evidence(&self.compute_transition(peer, input).1);
        }
    }

    /// Whether `node` follows the protocol.
    pub fn is_honest(&self, node: NodeIndex) -> bool {
        self.hosts[node].knowledge.is_none()
    }

    /// The nodes with which `node` knows a ledger channel, or shares a hub channel.
    pub fn list_peers(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let has_channel = |peer: &NodeIndex| {
            self.get_engine(node).get_peer_key(self.get_identity(*peer).address()).is_some()
                || self
                    .find_hub_condition(node, *peer)
                    .and(self.find_hub_condition(*peer, node))
                    .is_some()
        };
        self.iter_nodes().filter(has_channel).collect()
    }

    /// The committed state of the channel with `peer` at `node`, and the side of `node`.
    pub fn get_state(&self, node: NodeIndex, peer: NodeIndex) -> (&ChannelState, Side) {
        let engine = self.get_engine(node);
        let state = match self.find_hub_channel(node, peer) {
            Some((_, state)) => state,
            None => engine.get_channel_state(self.get_channel(node, peer).id).unwrap(),
        };
        (state, self.get_side(node, peer))
    }

    pub(super) fn get_side(&self, node: NodeIndex, peer: NodeIndex) -> Side {
        if self.get_identity(node).key() < self.get_identity(peer).key() {
            Side::A
        } else {
            Side::B
        }
    }

    /// The hub channel of `node` with `peer`. A pair with a ledger channel forges only on that.
    pub(super) fn find_hub_channel(
        &self,
        node: NodeIndex,
        peer: NodeIndex,
    ) -> Option<(&OpenedCondition, &ChannelState)> {
        let (engine, address) = (self.get_engine(node), self.get_identity(peer).address());
        engine.find_hub_channel_state(address).filter(|_| engine.get_peer_key(address).is_none())
    }

    /// The condition of that hub channel.
    pub fn find_hub_condition(&self, node: NodeIndex, peer: NodeIndex) -> Option<OpenedCondition> {
        self.find_hub_channel(node, peer).map(|(condition, _)| *condition)
    }

    /// Every state that `peer` signed for the dishonest `node`, oldest first.
    pub fn list_evidence(&self, node: NodeIndex, peer: NodeIndex) -> Vec<&SignedState> {
        let known = self.hosts[node].knowledge.iter().flat_map(|knowledge| &knowledge.evidence);
        known.filter(|(signer, _)| *signer == peer).map(|(_, evidence)| evidence).collect()
    }

    /// Every proof in the states and lists that the dishonest `node` was sent.
    pub fn list_known_proofs(&self, node: NodeIndex) -> Vec<(Condition, Proof)> {
        let entries = self.list_known_entries(node).into_iter();
        entries.filter_map(|entry| Some((entry.lock.condition, entry.proof?))).collect()
    }

    /// The filing of the proof that `payer` and `payee` can make together for the open set of the first payment.
    /// The set has the first lock of their channel, and lacks `missing_cents`.
    pub fn forge_set_filing(&self, [payer, payee]: [NodeIndex; 2], missing_cents: u64) -> Action {
        let mut world = self.clone();
        world.start_part(0, &[payer, payee], missing_cents);
        world.deliver_matching(|packet| packet.get_kind() != crate::Kind::Secret);
        world.deliver_one(payer, crate::Kind::Secret);
        world.deliver_one(payee, crate::Kind::Update);
        let (state, side) = world.get_state(payer, payee);
        let LockEntry { lock, proof, .. } = state.sides[side].locks[&0].clone();
        Action::FileProof { condition: lock.condition, proof: proof.expect("the part is settled") }
    }

    /// Every lock that was open in a state or list that the dishonest `node` was sent.
    pub fn list_known_locks(&self, node: NodeIndex) -> Vec<Arc<Lock>> {
        let entries = self.list_known_entries(node).into_iter();
        entries.filter(|entry| entry.proof.is_none()).map(|entry| entry.lock).collect()
    }

    fn list_known_entries(&self, node: NodeIndex) -> Vec<LockEntry> {
        let mut entries = Vec::new();
        for (peer, evidence) in self.hosts[node].knowledge.iter().flat_map(|each| &each.evidence) {
            let list = evidence.list.as_deref().unwrap_or_default();
            let next = evidence.state.advance(self.get_side(*peer, node), list, &[]).unwrap();
            let sides = evidence.state.sides.iter().chain(&next.sides);
            for entry in sides.flat_map(|side| side.locks.values()) {
                if !entries.contains(entry) {
                    entries.push(entry.clone());
                }
            }
        }
        entries
    }

    /// Makes `node` submit the evidence with `index` from `peer` to the ledger.
    pub fn submit_evidence(
        &mut self,
        node: NodeIndex,
        peer: NodeIndex,
        index: usize,
        consent: Consent,
    ) {
        let evidence = self.list_evidence(node, peer)[index].clone();
        let channel = self.get_channel(node, peer).id;
        self.submit_actions(
            node,
            vec![Action::Submit {
                channel,
                submission: Box::new(Submission { consent, ..Submission::new(evidence) }),
            }],
        );
    }

    /// A lock of the dishonest payer `path[0]` to the last node of `path`, with its terms and the
    /// proof that the payee would give. Equal values of `seed` give equal secrets and payment ids.
    pub fn forge_lock(
        &self,
        path: &[NodeIndex],
        cents: u64,
        seed: u8,
    ) -> (Arc<Lock>, Terms, Proof) {
        self.forge_lock_with(path, cents, seed, |_| {})
    }

    /// The same as [`forge_lock`](Self::forge_lock), with `change` applied to the terms.
    pub fn forge_lock_with(
        &self,
        path: &[NodeIndex],
        cents: u64,
        seed: u8,
        change: impl FnOnce(&mut Terms),
    ) -> (Arc<Lock>, Terms, Proof) {
        let (payer, payee) = (self.get_identity(path[0]), self.get_identity(path[path.len() - 1]));
        let secret = Secret([seed; 20]);
        let mut payment_id = PaymentId([0xff; 16]);
        payment_id.0[15] = seed;
        let mut terms = Terms {
            payer: payer.key(),
            payee: payee.key(),
            payment_id,
            invoice_id: None,
            hash: secret.to_hash(),
            amount: Amount(cents),
            deadline: self.get_time() + TIMEOUT,
            blinding: Some(TermsBlinding::Attempt(Blinding::derive(payer, &secret.to_hash()))),
            refund_token: None,
        };
        change(&mut terms);
        let (lock, _) = Lock::new(
            payer,
            &terms,
            &self.build_route(&path[1..]),
            &LockDetails { salt: LockSalt([1; 4]), ..LockDetails::new(Vec::new(), TIMEOUT, None) },
        )
        .unwrap();
        let receipt = Receipt::sign(payee, terms.clone()).signature;
        (Arc::new(lock), terms, Proof { secret, receipt })
    }

    /// Makes the dishonest `sender` deliver `message` to `receiver`.
    pub fn deliver_forged(&mut self, sender: NodeIndex, receiver: NodeIndex, message: Message) {
        self.make_dishonest(sender);
        self.deliver(&self.build_packet(sender, receiver, message));
    }

    /// Makes the dishonest `node` sign `list` and deliver it to `peer`. Nothing happens if the peer
    /// has stopped using the channel.
    pub fn deliver_forged_list(
        &mut self,
        [node, peer]: [NodeIndex; 2],
        forgery: Forgery,
        list: &[Operation],
    ) {
        self.make_dishonest(node);
        if !self.list_peers(peer).contains(&node) {
            return;
        }
        let evidence = match forgery {
            Forgery::Resume(index) => Some(self.list_evidence(node, peer)[index]),
            _ => None,
        };
        let arguments =
            (&self.hosts[peer].node, self.get_engine(node).boot_nonce(), forgery, evidence, list);
        let forge = || self.forge_packet([node, peer], forgery, list.to_vec());
        if let Some(packet) = self.environment.0.forgeries.get_or_compute(&arguments, forge) {
            self.deliver(&packet);
        }
    }

    fn forge_packet(
        &self,
        [node, peer]: [NodeIndex; 2],
        forgery: Forgery,
        list: OperationList,
    ) -> Option<Packet> {
        let echo = self.probe_peer([node, peer], None)?.token?.token;
        let hub_condition = self.find_hub_condition(peer, node);
        let (state, peer_side) = self.get_state(peer, node);
        let sign = |state: &ChannelState, last_list, pending_list: Option<OperationList>| {
            let opening_hash = hub_condition
                .map_or_else(|| self.get_opening(peer, node).to_digest(), |it| it.to_digest());
            let digest = hash_signed_state(
                &opening_hash,
                peer_side.opposite(),
                &state.to_digest(),
                pending_list.as_ref(),
            );
            let identity = self.get_identity(node);
            let signature = Some(match hub_condition.filter(|it| it.funder == identity.key()) {
                Some(condition) => {
                    let body = HubVoucherBody::new(
                        peer_side.opposite(),
                        state,
                        pending_list.as_ref(),
                        digest,
                    );
                    condition.sign(End::Payer, identity, &body.to_digest(&condition))
                }
                None => identity.sign(&digest),
            });
            Update { version: state.version, last_list, pending_list, signature, timing: None }
        };
        let next_list = Some(list.clone()).filter(|list| !list.is_empty());
        let wrap_update = |update| match hub_condition {
            Some(condition) => {
                Message::HubUpdate { channel: get_hub_name(&condition), echo, update }
            }
            None => Message::Update { echo, update },
        };
        let message = match forgery {
            Forgery::Concurrent => wrap_update(sign(state, None, next_list)),
            Forgery::Countersigning => {
                let pending =
                    self.probe_peer([node, peer], Some(echo))?.snapshot?.update.pending_list?;
                let next = state.advance(peer_side, &pending, &[]).ok()?;
                wrap_update(sign(&next, Some(Vec::new()), next_list))
            }
            Forgery::Resume(index) => {
                let evidence = self.list_evidence(node, peer)[index].clone();
                let update = match &evidence.list {
                    Some(peer_list) => sign(
                        &evidence.state.advance(peer_side, peer_list, &list).ok()?,
                        Some(list),
                        None,
                    ),
                    None => sign(&evidence.state, None, next_list),
                };
                let snapshot =
                    Some(Box::new(Snapshot { evidence, update, missing_indices: [None; 2] }));
                self.build_request([node, peer], Some(echo), snapshot)
            }
        };
        Some(self.build_packet(node, peer, message))
    }

    /// The answer that `peer` would give to a request for its snapshot with `echo`.
    fn probe_peer(&self, [node, peer]: [NodeIndex; 2], echo: Option<Token>) -> Option<Handshake> {
        let request = self.build_request([node, peer], echo, None);
        let input = self.convert_packet(&self.build_packet(node, peer, request));
        self.compute_transition(peer, input).1.iter().find_map(|packet| {
            packet.get_message().get_handshake().filter(|_| packet.receiver == node).cloned()
        })
    }

    /// A handshake that asks `peer` for its snapshot.
    fn build_request(
        &self,
        [node, peer]: [NodeIndex; 2],
        echo: Option<Token>,
        snapshot: Option<Box<Snapshot>>,
    ) -> Message {
        let token = Some(IssuedToken { epoch: 0, token: Token([0; 8]) });
        let build = |channel| Handshake {
            channel,
            token,
            echo,
            snapshot,
            pages: None,
            needs_snapshot: true,
            offered_refill: None,
            refill_answer: None,
            clock: None,
        };
        match self.find_hub_condition(peer, node) {
            Some(condition) => Message::HubHandshake(build(get_hub_name(&condition))),
            None => Message::Handshake(build(self.get_channel(peer, node).id)),
        }
    }

    fn build_packet(&self, sender: NodeIndex, receiver: NodeIndex, message: Message) -> Packet {
        let nonce = self.get_engine(sender).boot_nonce();
        Packet { sender, receiver, nonce, message: Shared::new(message) }
    }

    pub(super) fn get_opening(
        &self,
        node: NodeIndex,
        peer: NodeIndex,
    ) -> meshpay_protocol::state::Opening {
        let id = self.get_channel(node, peer).id;
        let listings = self.ledger.list_channels(&self.get_identity(node).key());
        let mut openings = listings.into_iter().map(|listing| listing.certificate.body.opening);
        openings.find(|opening| opening.to_channel_id() == id).unwrap()
    }

    /// Records the signed states in `packets` that go to dishonest nodes.
    pub(super) fn share_evidence(&mut self, packets: &[Packet]) {
        for packet in packets {
            let message = packet.get_message();
            let in_snapshot = || Some(&message.get_handshake()?.snapshot.as_ref()?.update);
            let Some(update) = message.get_update().or_else(in_snapshot) else { continue };
            let is_hub_pair = self.find_hub_channel(packet.sender, packet.receiver).is_some();
            if self.is_honest(packet.receiver) || message.get_hub_channel().is_some() != is_hub_pair
            {
                continue;
            }
            let state = self.get_state(packet.sender, packet.receiver).0.clone();
            if state.version == update.version {
                let (list, signature) = (update.pending_list.clone(), update.signature);
                self.learn_evidence(
                    packet.receiver,
                    packet.sender,
                    SignedState { state, list, signature },
                );
            }
        }
    }

    fn learn_evidence(&mut self, node: NodeIndex, peer: NodeIndex, evidence: SignedState) {
        let (knowledge, entry) = (self.hosts[node].knowledge.as_mut().unwrap(), (peer, evidence));
        if !knowledge.evidence.contains(&entry) {
            let index = knowledge.evidence.partition_point(|(signer, _)| *signer <= peer);
            knowledge.edit(|knowledge| knowledge.evidence.insert(index, entry));
        }
    }
}
