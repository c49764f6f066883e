//! Keeps a node's signature on its ledger's key at each channel peer, which returns it after a restore (S9f).

use super::ChannelSet;
use crate::channel::{Channel, Transmission};
use crate::engine::{Defect, Services};
use crate::keys::{NodeKey, Signature};
use crate::ledger::Endorsement;
use crate::lock::ChannelId;

impl ChannelSet {
    /// Returns the key that must sign the refills of `channel`: the pinned one, or else its certifier if this node has
    /// endorsed that. A hub channel has none.
    pub(super) fn find_refill_signer(
        &self,
        services: &Services,
        channel: &Channel,
    ) -> Option<NodeKey> {
        let certifier = channel.get_certifier()?;
        let is_trusted = self.endorsed_keys.contains(&certifier)
            || services.config.has_defect(Defect::TrustCertifier);
        self.ledger_key.or(is_trusted.then_some(certifier))
    }

    /// Returns the pinned key, or else the endorsed one. A node that has endorsed several ledgers cannot tell which
    /// one is current.
    pub fn find_gateway_ledger_key(&self) -> Option<NodeKey> {
        let endorsed_key = self.endorsed_keys.first().filter(|_| self.endorsed_keys.len() == 1);
        self.ledger_key.or(endorsed_key.copied())
    }

    /// Signs the certifier of channel `id`, if that is this node's ledger and the peer lacks the signature.
    pub(super) fn sign_endorsement(&self, services: &Services, id: ChannelId) -> Option<Signature> {
        let channel = Some(&self[id]).filter(|channel| channel.peer_needs_endorsement)?;
        let ledger_key = self.find_refill_signer(services, channel)?;
        (channel.get_certifier() == Some(ledger_key))
            .then(|| Endorsement::sign(&services.identity, ledger_key).signature)
    }

    /// Stores `signature` if it is the peer's endorsement of the certifier of channel `id`.
    pub(super) fn store_peer_endorsement(
        &mut self,
        services: &mut Services,
        id: ChannelId,
        signature: Signature,
    ) {
        let channel = &self[id];
        let Some(ledger_key) = channel.get_certifier().filter(|_| channel.needs_endorsement())
        else {
            return;
        };
        let endorsement = Endorsement { ledger_key, signature };
        if endorsement.verify(&channel.peer().key) {
            services.edit_channel_metadata(id, |it| it.peer_endorsement = Some(endorsement));
            self.touch(id).peer_endorsed_key = Some(ledger_key);
        } else {
            services.reject_message("the endorsement is not the peer's signature of the certifier");
        }
    }

    /// Records the key in a returned `endorsement` if this node has signed it and has not pinned a ledger. Returns
    /// whether the key is new.
    pub fn record_own_endorsement(&mut self, own_key: &NodeKey, endorsement: &Endorsement) -> bool {
        self.ledger_key.is_none()
            && endorsement.verify(own_key)
            && self.endorsed_keys.insert(endorsement.ledger_key)
    }

    /// Pins `ledger_key` after a view, and repeats the handshake of each channel that waits for an endorsement.
    pub fn pin_ledger_key(&mut self, ledger_key: NodeKey) {
        let is_new = self.ledger_key.replace(ledger_key).is_none();
        self.endorsed_keys.clear();
        let waiting = self.iter().filter(|channel| {
            is_new && channel.peer_needs_endorsement || channel.has_withheld_refill()
        });
        for id in Vec::from_iter(waiting.map(|channel| channel.id)) {
            self.touch(id).request_transmission(Transmission::Comparison);
        }
    }
}
