//! A route of which each node can read only its own step, and the reports that return along it.
//!
//! The construction is Sphinx with frames of variable length, as in Lightning's BOLT 4. It differs in
//! two ways: a MAC has 4 bytes, and every hop sees the same one-time key of the sender, since the
//! locks of one attempt share their hash anyway (`journal/decisions/onion.md`).

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::blinding::{Blinding, End};
use crate::codec::{decode_padded, encode};
use crate::keys::{Identity, MAC_BYTES, NodeKey, SharedSecret};
use crate::limits::MAX_HOP_COUNT;
use crate::lock::Hop;

/// The lengths of an onion's body. The first holds 6 hops with fees below 163.83 each, and the
/// second any valid route.
const BODY_LENGTHS: [usize; 2] = [77, 193];

/// A forged layer could only mark or divert a lock. Each attempt costs a signed lock or a probe.
type Mac = [u8; 4];

/// One hop of a route, as its sender knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RouteHop {
    /// The node to forward to.
    pub key: NodeKey,
    /// What the node before it keeps. That of the first hop is ignored.
    pub fee: Amount,
}

impl RouteHop {
    /// The hop as a relay learns it.
    pub fn to_hop(&self) -> Hop {
        Hop { node: self.key.to_address(), fee: self.fee }
    }
}

/// What the first hop of `route` gets if the last node gets `amount`. `None` above [`Amount::MAX`].
pub fn add_route_fees(amount: Amount, route: &[RouteHop]) -> Option<Amount> {
    route.iter().skip(1).try_fold(amount, |sum, hop| sum.checked_add(hop.fee))
}

/// A route, encrypted in one layer per node. Its length is equal on every hop.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Onion {
    mac: Mac,
    body: Vec<u8>,
}

/// The frame of a relay: one more than its fee, the next node, and the MAC of the next layer. That of
/// the last node is a zero and the blinding.
fn encode_frame(hop: &Hop, mac: Mac) -> Vec<u8> {
    encode(&(hop.fee.0.saturating_add(1), hop.node, mac))
}

/// What a node finds in its layer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Layer {
    /// It is a relay, and passes this onion to this hop.
    Forward(Hop, Onion),
    /// It is the last node. The blinding turns the sender's one-time key into its identity key.
    Final(Blinding),
}

impl Onion {
    /// Builds the onion for `route`, from the first hop to the last node, and returns it with the secret
    /// of each hop. `key` is the sender's one-time key for `blinding`, and must travel with it. No other
    /// onion may have the same `blinding` and `context`.
    /// Returns `None` if `route` is empty or too long, or has an invalid key.
    pub fn build(
        sender: &Identity,
        (blinding, key): (Blinding, NodeKey),
        route: &[RouteHop],
        context: &impl Serialize,
    ) -> Option<(Self, Vec<SharedSecret>)> {
        (route.len() <= MAX_HOP_COUNT).then_some(())?;
        let one_time_key = blinding.to_offset(End::Payer).restore_key_pair(sender, &key)?;
        let secrets = route.iter().map(|hop| {
            let agree = || one_time_key.agree_secret(&hop.key);
            Some(sender.get_or_agree_secret([key, hop.key], agree)?.bind_to(context))
        });
        let secrets = secrets.collect::<Option<Vec<_>>>()?;
        let (last_secret, relay_secrets) = secrets.split_last()?;
        let hops = route[1..].iter().map(RouteHop::to_hop);
        let relays = Vec::from_iter(relay_secrets.iter().zip(hops));
        let measure_frame = |hop: &Hop| encode_frame(hop, Mac::default()).len();

        let mut body = encode(&(0u8, blinding));
        let filler_length: usize = relays.iter().map(|(_, hop)| measure_frame(hop)).sum();
        let length = BODY_LENGTHS.into_iter().find(|it| *it >= body.len() + filler_length)?;
        // Zero padding would tell the last node the length of the route.
        let mut padding = vec![0; length - filler_length - body.len()];
        SharedSecret(sender.derive_private_digest("onion-padding", &(blinding, context)).0)
            .apply_stream("padding", &mut padding);
        body.extend(padding);
        last_secret.apply_stream("onion", &mut body);
        // The filler is what the relays append as they remove their frames.
        let mut filler = vec![0; length];
        for (secret, hop) in &relays {
            let frame_length = measure_frame(hop);
            filler.resize(length + frame_length, 0);
            secret.apply_stream("onion", &mut filler);
            filler.drain(..frame_length);
        }
        body.extend(&filler[length - filler_length..]);

        let mut mac = last_secret.compute_mac("onion", &body);
        for (secret, hop) in relays.into_iter().rev() {
            body.splice(..0, encode_frame(&hop, mac));
            body.truncate(length);
            secret.apply_stream("onion", &mut body);
            mac = secret.compute_mac("onion", &body);
        }
        body.shrink_to_fit();
        Some((Self { mac, body }, secrets))
    }

    /// The most hops that an onion of this length holds.
    pub fn get_max_hop_count(&self) -> usize {
        if self.body.len() == BODY_LENGTHS[0] { 6 } else { MAX_HOP_COUNT }
    }

    /// Whether the body has one of the lengths that a sender gives it.
    pub fn is_well_formed(&self) -> bool {
        BODY_LENGTHS.contains(&self.body.len())
    }

    /// Decrypts the outer layer. Returns `None` unless the sender made it for `secret`.
    pub fn open_layer(&self, secret: &SharedSecret) -> Option<Layer> {
        if !self.is_well_formed() || !secret.verify_mac("onion", &self.body, &self.mac) {
            return None;
        }
        let length = self.body.len();
        let mut bytes = self.body.clone();
        bytes.resize(2 * length, 0);
        secret.apply_stream("onion", &mut bytes);
        let (fee_number, rest) = postcard::take_from_bytes::<u64>(&bytes).ok()?;
        let Some(fee) = fee_number.checked_sub(1).map(Amount) else {
            return decode_padded(rest).map(Layer::Final);
        };
        let ((node, mac), rest) = postcard::take_from_bytes(rest).ok()?;
        Some(Layer::Forward(Hop { node, fee }, Self { mac, body: rest[..length].to_vec() }))
    }
}

/// The secret of `node` in the onion that was built for `context` under the one-time `key`. `None` if
/// `key` is invalid.
pub fn derive_hop_secret(
    node: &Identity,
    key: &NodeKey,
    context: &impl Serialize,
) -> Option<SharedSecret> {
    Some(node.get_or_agree_secret([*key, node.key()], || node.agree_secret(key))?.bind_to(context))
}

/// Writes `value` and its MAC under `secret` into `slot`. Its author then calls [`wrap_report`].
///
/// # Panics
/// If `slot` is shorter than the encoding of `value` plus [`MAC_BYTES`].
pub fn write_report(secret: &SharedSecret, value: &impl Serialize, slot: &mut [u8]) {
    let (mac, content) = slot.split_at_mut(MAC_BYTES);
    content.fill(0);
    postcard::to_slice(value, content).expect("the slot holds the longest report");
    mac.copy_from_slice(&secret.compute_mac::<MAC_BYTES>("report", content));
}

/// Adds the layer of `secret` to a returning report. The onion's sender removes a layer likewise.
pub fn wrap_report(secret: &SharedSecret, report: &mut [u8]) {
    secret.apply_stream("report", report);
}

/// The value in the decrypted `slot`, if the node with `secret` wrote it.
pub fn read_report<T: DeserializeOwned>(secret: &SharedSecret, slot: &[u8]) -> Option<T> {
    let (mac, content) = slot.split_first_chunk::<MAC_BYTES>()?;
    secret.verify_mac("report", content, mac).then_some(())?;
    decode_padded(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLINDING: Blinding = Blinding([7; 16]);

    fn create_node(index: usize) -> Identity {
        Identity::from_seed(&[index as u8; 32])
    }

    fn get_sender_key() -> NodeKey {
        BLINDING.blind_key(End::Payer, &create_node(0).key()).unwrap()
    }

    fn build_onion(hop_count: usize, fee: Amount) -> Option<(Onion, Vec<SharedSecret>)> {
        let hops = (1..=hop_count).map(|index| RouteHop { key: create_node(index).key(), fee });
        Onion::build(&create_node(0), (BLINDING, get_sender_key()), &Vec::from_iter(hops), b"data")
    }

    #[test]
    fn each_node_reads_only_its_own_step() {
        for (hop_count, fee) in
            (1..=MAX_HOP_COUNT).flat_map(|it| [(it, Amount(1)), (it, Amount::MAX)])
        {
            let (mut onion, secrets) = build_onion(hop_count, fee).unwrap();
            let length = encode(&onion).len();
            for index in 1..=hop_count {
                assert_eq!(
                    derive_hop_secret(&create_node(index), &get_sender_key(), b"data"),
                    Some(secrets[index - 1])
                );
                let layers = secrets.iter().map(|secret| onion.open_layer(secret));
                assert_eq!(layers.flatten().count(), 1);
                match onion.open_layer(&secrets[index - 1]).unwrap() {
                    Layer::Forward(hop, next) => {
                        assert_eq!(hop, Hop { node: create_node(index + 1).address(), fee });
                        assert!(index < hop_count && encode(&next).len() == length);
                        onion = next;
                    }
                    Layer::Final(blinding) => {
                        let sender = blinding.unblind_key(End::Payer, &get_sender_key());
                        assert_eq!((index, sender), (hop_count, Some(create_node(0).key())));
                    }
                }
            }
        }
    }

    #[test]
    fn routes_of_up_to_six_hops_have_one_length() {
        for hop_count in 1..=6 {
            assert_eq!(
                build_onion(hop_count, Amount(16_382)).unwrap().0.body.len(),
                BODY_LENGTHS[0]
            );
        }
        assert_eq!(build_onion(0, Amount(1)), None);
        assert_eq!(build_onion(MAX_HOP_COUNT + 1, Amount::MAX), None);
    }

    #[test]
    fn altered_onion_does_not_open() {
        let (onion, secrets) = build_onion(3, Amount(1)).unwrap();
        let other_secret = derive_hop_secret(&create_node(1), &get_sender_key(), b"other").unwrap();
        assert_eq!(onion.open_layer(&other_secret), None);
        let bytes = encode(&onion);
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            let layer = crate::codec::decode::<Onion>(&altered)
                .ok()
                .and_then(|it| it.open_layer(&secrets[0]));
            assert_eq!(layer, None);
        }
    }
}
