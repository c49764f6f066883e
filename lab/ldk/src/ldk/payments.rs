//! Sends payments and handles LDK's events.

use std::cell::RefCell;

use anyhow::{Context, anyhow, bail};
use bitcoin::Txid;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::PublicKey;
use lightning::chain::transaction::OutPoint;
use lightning::events::{Event, EventsProvider};
use lightning::ln::channelmanager::{InterceptId, PaymentId, TrustedChannelFeatures};
use lightning::ln::outbound_payment::{RecipientOnionFields, Retry};
use lightning::routing::router::{Path, PaymentParameters, RouteHop, RouteParameters};
use lightning::sign::EntropySource;
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::types::payment::{PaymentHash, PaymentSecret};
use lightning::util::errors::APIError;
use meshpay_scenario::NodeId;

use super::{MSAT_PER_CENT, Node, lock_mutex};

/// LDK's default, in blocks.
const CLTV_DELTA: u32 = 72;
/// The final expiry of an HTLC that may wait for a carrier. Relays recognize it by its height.
const CARRIED_FINAL_CLTV_DELTA: u32 = 1000;

/// Names one attempt of one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttemptId {
    pub payment_index: u32,
    pub attempt_index: u32,
}

impl From<AttemptId> for PaymentId {
    fn from(id: AttemptId) -> Self {
        let mut bytes = [0; 32];
        bytes[..4].copy_from_slice(&id.payment_index.to_le_bytes());
        bytes[4..8].copy_from_slice(&id.attempt_index.to_le_bytes());
        PaymentId(bytes)
    }
}

impl From<PaymentId> for AttemptId {
    fn from(id: PaymentId) -> Self {
        let (words, _) = id.0.as_chunks();
        let [payment_index, attempt_index] = [words[0], words[1]].map(u32::from_le_bytes);
        AttemptId { payment_index, attempt_index }
    }
}

/// What a payer scans at a counter.
#[derive(Clone, Copy)]
pub struct Invoice {
    pub hash: PaymentHash,
    secret: PaymentSecret,
}

/// One channel of a route.
#[derive(Clone, Copy)]
pub struct Hop {
    /// The node at the far end.
    pub key: PublicKey,
    /// The short id under which the near end knows the channel.
    pub short_id: u64,
    /// What the far end keeps: a relay's fee, or the payee's amount.
    pub kept_cents: u64,
}

/// One try of a payment.
pub struct Attempt<'a> {
    pub id: AttemptId,
    pub hops: &'a [Hop],
    /// Absent for a keysend payment, which needs no round trip to fetch an invoice.
    pub invoice: Option<Invoice>,
    /// Whether relays forward the HTLC to a peer that has no live path.
    pub may_be_carried: bool,
}

/// What became of a payment.
pub enum Outcome {
    /// The payer has the preimage.
    Sent(AttemptId),
    /// An HTLC came back from the channel `short_id`. `Failed` follows.
    Refused { id: AttemptId, short_id: u64 },
    /// The attempt is over, and the payer may start another.
    Failed(AttemptId),
    /// The payee's claim is durable.
    Claimed { hash: PaymentHash, amount_cents: u64 },
}

fn convert_error(error: APIError) -> anyhow::Error {
    anyhow!("LDK refused a call: {error:?}")
}

impl Node {
    /// Creates an invoice that does not expire.
    pub fn create_invoice(&self, amount_cents: u64) -> anyhow::Result<Invoice> {
        let amount_msat = Some(amount_cents * MSAT_PER_CENT);
        let result = self.manager.create_inbound_payment(amount_msat, u32::MAX, None, None);
        let (hash, secret, _) =
            result.map_err(|()| anyhow!("LDK refused an invoice of {amount_cents} cents"))?;
        Ok(Invoice { hash, secret })
    }

    /// Starts `attempt` and returns its payment hash.
    pub fn start_attempt(&self, attempt: &Attempt) -> anyhow::Result<PaymentHash> {
        let payee = attempt.hops.last().context("the route has no hops")?;
        let final_delta =
            if attempt.may_be_carried { CARRIED_FINAL_CLTV_DELTA } else { CLTV_DELTA };
        let build_hop = |hop: &Hop| RouteHop {
            pubkey: hop.key,
            node_features: NodeFeatures::empty(),
            short_channel_id: hop.short_id,
            channel_features: ChannelFeatures::empty(),
            fee_msat: hop.kept_cents * MSAT_PER_CENT,
            cltv_expiry_delta: if hop.key == payee.key { final_delta } else { CLTV_DELTA },
            maybe_announced_channel: false,
        };
        let hops = attempt.hops.iter().map(build_hop).collect();
        *lock_mutex(&self.router.0) = Some(Path { hops, blinded_tail: None });
        let amount_msat = payee.kept_cents * MSAT_PER_CENT;
        let parameters = RouteParameters {
            payment_params: PaymentParameters::from_node_id(payee.key, final_delta)
                .with_max_total_cltv_expiry_delta(u32::MAX),
            final_value_msat: amount_msat,
            max_total_routing_fee_msat: None,
        };
        let (id, retry) = (attempt.id.into(), Retry::Attempts(0));
        let result = match attempt.invoice {
            Some(Invoice { hash, secret }) => {
                let onion = RecipientOnionFields::secret_only(secret, amount_msat);
                self.manager.send_payment(hash, onion, id, parameters, retry).map(|()| hash)
            }
            None => {
                let onion = RecipientOnionFields::spontaneous_empty(amount_msat);
                self.manager.send_spontaneous_payment(None, onion, id, parameters, retry)
            }
        };
        result.map_err(|error| anyhow!("LDK refused attempt {:?}: {error:?}", attempt.id))
    }

    /// Forwards, claims and sends all that it can, without LDK's usual privacy delay. A node that
    /// intercepts forwards refuses an HTLC that may not be carried unless `is_reachable` holds for
    /// its next peer. A closed channel is an error, since it would weaken LDK unnoticed.
    pub fn process_events(
        &self,
        is_reachable: impl Fn(NodeId) -> bool,
    ) -> anyhow::Result<Vec<Outcome>> {
        let mut outcomes = Vec::new();
        loop {
            if self.manager.needs_pending_htlc_processing() {
                self.manager.process_pending_htlc_forwards();
            }
            let events = RefCell::new(Vec::new());
            self.manager.process_pending_events(&|event| {
                events.borrow_mut().push(event);
                Ok(())
            });
            let events = events.into_inner();
            if events.is_empty() && !self.manager.needs_pending_htlc_processing() {
                self.peers.process_events();
                return Ok(outcomes);
            }
            for event in events {
                outcomes.extend(self.handle_event(event, &is_reachable)?);
            }
        }
    }

    fn handle_event(
        &self,
        event: Event,
        is_reachable: &impl Fn(NodeId) -> bool,
    ) -> anyhow::Result<Option<Outcome>> {
        match event {
            Event::OpenChannelRequest {
                temporary_channel_id: id,
                counterparty_node_id: key,
                ..
            } => {
                let user_id = self.find_peer(&key)?.into();
                let features = TrustedChannelFeatures::ZeroConfZeroReserve;
                self.manager
                    .accept_inbound_channel_from_trusted_peer(&id, &key, user_id, features, None)
                    .map_err(convert_error)?;
            }
            Event::FundingGenerationReady {
                temporary_channel_id, counterparty_node_id, ..
            } => {
                let txid = Txid::from_byte_array(self.keys.get_secure_random_bytes());
                self.manager
                    .unsafe_manual_funding_transaction_generated(
                        temporary_channel_id,
                        counterparty_node_id,
                        OutPoint { txid, index: 0 },
                    )
                    .map_err(convert_error)?;
            }
            Event::HTLCIntercepted {
                intercept_id,
                requested_next_hop_scid: short_id,
                expected_outbound_amount_msat: amount_msat,
                outgoing_htlc_expiry_block_height: expiry_height,
                ..
            } => {
                let may_be_carried = expiry_height >= Some(CARRIED_FINAL_CLTV_DELTA);
                let is_admitted = |peer| may_be_carried || is_reachable(peer);
                self.resolve_intercept(intercept_id, short_id, amount_msat, is_admitted);
            }
            Event::PaymentClaimable { purpose, .. } => {
                self.manager.claim_funds(purpose.preimage().context("a payment has no preimage")?);
            }
            Event::PaymentClaimed { payment_hash: hash, amount_msat, .. } => {
                let amount_cents = amount_msat / MSAT_PER_CENT;
                return Ok(Some(Outcome::Claimed { hash, amount_cents }));
            }
            Event::PaymentSent { payment_id: Some(id), .. } => {
                return Ok(Some(Outcome::Sent(id.into())));
            }
            Event::PaymentPathFailed {
                payment_id: Some(id),
                short_channel_id: Some(short_id),
                ..
            } => return Ok(Some(Outcome::Refused { id: id.into(), short_id })),
            Event::PaymentFailed { payment_id, .. } => {
                return Ok(Some(Outcome::Failed(payment_id.into())));
            }
            Event::ChannelClosed { user_channel_id: peer, reason, .. } => {
                bail!("LDK closed the channel to node {peer}: {reason}")
            }
            _ => {}
        }
        Ok(None)
    }

    fn resolve_intercept(
        &self,
        id: InterceptId,
        short_id: u64,
        amount_msat: u64,
        is_admitted: impl Fn(NodeId) -> bool,
    ) {
        let is_forwarded = self.list_channels().iter().any(|(peer, channel)| {
            let (channel_id, key) = (&channel.channel_id, channel.counterparty.node_id);
            channel.outbound_scid_alias == Some(short_id)
                && is_admitted(*peer)
                && self.manager.forward_intercepted_htlc(id, channel_id, key, amount_msat).is_ok()
        });
        if !is_forwarded {
            // After a restart LDK may repeat the event of an HTLC that is already resolved.
            self.manager.fail_intercepted_htlc(id).ok();
        }
    }
}
