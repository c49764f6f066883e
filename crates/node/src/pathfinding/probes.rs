//! Carries the router's probes in onions, so that a relay learns from a probe no more than from a lock.
//!
//! The payee confirms a probe directly. A refusal, and the reports of a survey, return along the route,
//! and only the payer can read them.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::MAX_HOP_COUNT;
use meshpay_protocol::onion::{
    Layer, Onion, add_route_fees, derive_hop_secret, read_report, wrap_report, write_report,
};
use meshpay_protocol::{
    Blinding, End, Identity, MAC_BYTES, NodeKey, ReleaseCause, RouteHop, SharedSecret,
};
use meshpay_routing::{ProbeRequest, ProbeResult, ProbeTerms, RelayReport};
use serde::{Deserialize, Serialize};

use crate::fifo_map::FifoMap;
use crate::transport::control::{ControlBody, ControlKind};

/// The probes of which a payer, and a relay, await the result.
const OPEN_PROBE_COUNT: usize = 1024;
/// How long a relay awaits the reports of a probe. One that arrives at its payee returns none.
const FORWARDED_PROBE_LIFETIME: Duration = Duration::from_secs(120);
/// A MAC and the longest [`Slot`], whose [`RelayReport`] has three integers.
const SLOT_BYTES: usize = MAC_BYTES + 1 + 3 * 10;

/// What a relay finds on its channel to the next node.
pub(crate) type HopReport = Result<RelayReport, ReleaseCause>;

/// A relay's [`HopReport`] as the payer reads it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Slot {
    Open(RelayReport),
    Refused(ReleaseCause),
    /// The next node is unreachable, but the relay would keep a long lock until it wakes.
    Asleep,
}

/// Names a probe on every hop: the address of its onion's one-time key.
type ProbeId = Address;

/// A message about a probe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ProbeMessage {
    /// From a node to the next one of the route, with the payer's one-time key.
    Probe((NodeKey, Onion), ProbeTerms),
    /// From a node to the previous one: slots that each node has encrypted once more.
    Reports(ProbeId, Vec<u8>),
    /// From the payee to the payer.
    Arrival(ProbeId),
}

impl ControlBody for ProbeMessage {
    const KIND: ControlKind = ControlKind::Probe;
}

/// What the node must do for a [`ProbeMessage`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ProbeStep {
    SendToPeer(Address, ProbeMessage),
    SendToPayer(NodeKey, ProbeMessage),
    Finish(ProbeResult),
}

#[derive(Debug)]
pub(crate) struct Probes {
    identity: Identity,
    seed: [u8; 32],
    sent_count: u64,
    /// With the secret of each hop.
    sent: FifoMap<ProbeId, (ProbeRequest, Vec<SharedSecret>), OPEN_PROBE_COUNT>,
    forwarded: FifoMap<ProbeId, ForwardedProbe, OPEN_PROBE_COUNT>,
}

#[derive(Debug)]
struct ForwardedProbe {
    /// The previous and the next node.
    peers: [Address; 2],
    secret: SharedSecret,
    terms: ProbeTerms,
    report: RelayReport,
    forwarded_at: Instant,
}

impl Probes {
    /// `seed` must be secret and differ between boots.
    pub fn new(identity: Identity, seed: [u8; 32]) -> Self {
        Self {
            identity,
            seed,
            sent_count: 0,
            sent: FifoMap::default(),
            forwarded: FifoMap::default(),
        }
    }

    /// Builds the probe of `request`, whose hops are `route`.
    pub fn start_probe(&mut self, request: ProbeRequest, route: &[RouteHop]) -> Option<ProbeStep> {
        self.sent_count += 1;
        let blinding = Blinding::derive(&self.identity, &(self.seed, self.sent_count));
        let key = blinding.blind_key(End::Payer, &self.identity.key())?;
        let (onion, secrets) = Onion::build(&self.identity, (blinding, key), route, b"probe")?;
        // A relay that knew the payee's amount could tell from a lock's how many fees remain.
        let amount =
            add_route_fees(request.terms.amount, route).filter(|_| !request.terms.is_survey);
        let (first_hop, terms) = (
            request.route[0].node,
            ProbeTerms { amount: amount.unwrap_or_default(), ..request.terms },
        );
        self.sent.insert(key.to_address(), (request, secrets));
        Some(ProbeStep::SendToPeer(first_hop, ProbeMessage::Probe((key, onion), terms)))
    }

    /// Handles an authenticated `message` of `sender`. `check_hop` tests the channel to a next node,
    /// and `is_asleep` tells whether that node sleeps.
    pub fn handle_message(
        &mut self,
        now: Instant,
        sender: Address,
        message: ProbeMessage,
        check_hop: impl FnOnce(Address, ProbeTerms) -> HopReport,
        is_asleep: impl FnOnce(Address) -> bool,
    ) -> Option<ProbeStep> {
        self.forwarded.remove_expired(|probe| now - probe.forwarded_at > FORWARDED_PROBE_LIFETIME);
        match message {
            ProbeMessage::Probe(onion, terms) => {
                self.forward_probe(now, sender, &onion, terms, check_hop, is_asleep)
            }
            ProbeMessage::Reports(_, bytes) if bytes.len() < SLOT_BYTES => None,
            ProbeMessage::Reports(_, bytes) if bytes.len() > MAX_HOP_COUNT * SLOT_BYTES => None,
            ProbeMessage::Reports(id, bytes) if self.sent.get(&id).is_some() => {
                self.sent.get(&id).filter(|(request, _)| request.route[0].node == sender)?;
                let (request, secrets) = self.sent.remove(&id)?;
                read_reports(request, &secrets, bytes).map(ProbeStep::Finish)
            }
            ProbeMessage::Reports(id, bytes) => {
                self.forwarded.get(&id).filter(|probe| probe.peers[1] == sender)?;
                let ForwardedProbe { peers, secret, terms, report, .. } =
                    self.forwarded.remove(&id)?;
                let bytes =
                    add_layer(&secret, terms.is_survey.then_some(Slot::Open(report)), bytes);
                Some(ProbeStep::SendToPeer(peers[0], ProbeMessage::Reports(id, bytes)))
            }
            ProbeMessage::Arrival(id) => {
                let (request, _) = self.sent.get(&id)?;
                (request.route.last()?.node == sender && !request.terms.is_survey).then_some(())?;
                let (request, _) = self.sent.remove(&id)?;
                Some(ProbeStep::Finish(ProbeResult {
                    request,
                    failed_hop: None,
                    is_hop_asleep: false,
                    reports: Vec::new(),
                }))
            }
        }
    }

    fn forward_probe(
        &mut self,
        now: Instant,
        sender: Address,
        (key, onion): &(NodeKey, Onion),
        terms: ProbeTerms,
        check_hop: impl FnOnce(Address, ProbeTerms) -> HopReport,
        is_asleep: impl FnOnce(Address) -> bool,
    ) -> Option<ProbeStep> {
        let (id, secret) = (key.to_address(), derive_hop_secret(&self.identity, key, b"probe")?);
        let own_report = match onion.open_layer(&secret)? {
            Layer::Final(_) if terms.is_survey => None,
            Layer::Final(blinding) => {
                let payer = blinding.unblind_key(End::Payer, key)?;
                return Some(ProbeStep::SendToPayer(payer, ProbeMessage::Arrival(id)));
            }
            Layer::Forward(hop, next_onion) => {
                let terms = ProbeTerms { amount: terms.amount.saturating_sub(hop.fee), ..terms };
                match check_hop(hop.node, terms) {
                    Ok(report) => {
                        let probe = ForwardedProbe {
                            peers: [sender, hop.node],
                            secret,
                            terms,
                            report,
                            forwarded_at: now,
                        };
                        // A probe that arrives again is on a route with a cycle.
                        self.forwarded
                            .get(&id)
                            .is_none()
                            .then(|| self.forwarded.insert(id, probe))?;
                        let message = ProbeMessage::Probe((*key, next_onion), terms);
                        return Some(ProbeStep::SendToPeer(hop.node, message));
                    }
                    Err(ReleaseCause::Unreachable)
                        if !terms.is_interactive && !terms.is_survey && is_asleep(hop.node) =>
                    {
                        Some(Slot::Asleep)
                    }
                    Err(cause) => Some(Slot::Refused(cause)),
                }
            }
        };
        // The length does not depend on where the probe has ended.
        let slot_count = if terms.is_survey { onion.get_max_hop_count() - 1 } else { 1 };
        let bytes = add_layer(&secret, own_report, vec![0; slot_count * SLOT_BYTES]);
        Some(ProbeStep::SendToPeer(sender, ProbeMessage::Reports(id, bytes)))
    }
}

/// Puts `report`, if any, in front of the slots in `bytes`, drops the last one, and encrypts them.
fn add_layer(secret: &SharedSecret, report: Option<Slot>, mut bytes: Vec<u8>) -> Vec<u8> {
    if let Some(report) = report {
        bytes.rotate_right(SLOT_BYTES);
        write_report(secret, &report, &mut bytes[..SLOT_BYTES]);
    }
    wrap_report(secret, &mut bytes);
    bytes
}

/// Decrypts the reports of the relays. Returns `None` if one of them has damaged `bytes`.
fn read_reports(
    request: ProbeRequest,
    secrets: &[SharedSecret],
    mut bytes: Vec<u8>,
) -> Option<ProbeResult> {
    let mut result =
        ProbeResult { request, failed_hop: None, is_hop_asleep: false, reports: Vec::new() };
    let is_survey = result.request.terms.is_survey;
    for (index, secret) in secrets.split_last()?.1.iter().enumerate() {
        wrap_report(secret, &mut bytes);
        match read_report::<Slot>(secret, bytes.get(..SLOT_BYTES)?) {
            Some(Slot::Asleep) => {
                let failed_hop = Some((index + 1, ReleaseCause::Unreachable));
                return Some(ProbeResult { failed_hop, is_hop_asleep: true, ..result });
            }
            Some(Slot::Refused(cause)) => {
                return Some(ProbeResult { failed_hop: Some((index + 1, cause)), ..result });
            }
            Some(Slot::Open(report)) if is_survey => {
                result.reports.push(report);
                bytes.drain(..SLOT_BYTES);
            }
            None if !is_survey => {}
            _ => return None,
        }
    }
    is_survey.then_some(result)
}

#[cfg(test)]
mod tests {
    use meshpay_protocol::{Amount, FeePolicy};
    use meshpay_routing::SearchId;

    use super::*;

    fn create_report(index: usize) -> RelayReport {
        let fees = FeePolicy { base_cents: u64::MAX, rate_ppm: u64::MAX };
        RelayReport { outbound: Amount(u64::MAX - index as u64), fees }
    }

    /// Probes a line of `hop_count` hops, on which the node at `refusing_index` has no liquidity.
    fn run_probe(hop_count: usize, is_survey: bool, refusing_index: usize) -> ProbeResult {
        let identities = (0..=hop_count).map(|index| Identity::from_seed(&[index as u8; 32]));
        let mut nodes = Vec::from_iter(identities.map(|identity| Probes::new(identity, [1; 32])));
        let keys = Vec::from_iter(nodes.iter().map(|node| node.identity.key()));
        let terms = ProbeTerms { amount: Amount(5), is_interactive: true, is_survey };
        let hops = Vec::from_iter(keys[1..].iter().map(|&key| RouteHop { key, fee: Amount(1) }));
        let route = hops.iter().map(RouteHop::to_hop).collect();
        let request = ProbeRequest { search: SearchId(1), route, terms };
        let (mut step, mut index) = (nodes[0].start_probe(request, &hops), 0);
        loop {
            let (receiver, message) = match step.unwrap() {
                ProbeStep::SendToPeer(peer, message) => (peer, message),
                ProbeStep::SendToPayer(payer, message) => (payer.to_address(), message),
                ProbeStep::Finish(result) => return result,
            };
            let sender = keys[index].to_address();
            index = keys.iter().position(|key| key.to_address() == receiver).unwrap();
            let report = (index != refusing_index).then(|| create_report(index));
            step = nodes[index].handle_message(
                Instant(0),
                sender,
                message,
                |_, _| report.ok_or(ReleaseCause::NoLiquidity),
                |_| false,
            );
        }
    }

    #[test]
    fn relay_forgets_the_probes_that_have_arrived() {
        let identities = [0, 1, 2].map(|index| Identity::from_seed(&[index; 32]));
        let hops = [1, 2].map(|index| RouteHop { key: identities[index].key(), fee: Amount(1) });
        let [mut payer, mut relay, _] = identities.map(|identity| Probes::new(identity, [1; 32]));
        let terms = ProbeTerms { amount: Amount(5), is_interactive: true, is_survey: false };
        let mut ids = Vec::new();
        for time_s in [0, 100, 200] {
            let route = hops.iter().map(RouteHop::to_hop).collect();
            let request = ProbeRequest { search: SearchId(1), route, terms };
            let Some(ProbeStep::SendToPeer(_, message @ ProbeMessage::Probe((key, _), _))) =
                payer.start_probe(request, &hops)
            else {
                panic!("the payer sent no probe");
            };
            let (now, sender) = (Instant(time_s * 1_000_000), payer.identity.address());
            relay.handle_message(now, sender, message, |_, _| Ok(create_report(1)), |_| false);
            ids.push(key.to_address());
        }
        let is_known = ids.iter().map(|id| relay.forwarded.get(id).is_some());
        assert_eq!(Vec::from_iter(is_known), [false, true, true]);
    }

    #[test]
    fn payer_reads_the_refusal_and_the_reports_of_every_relay() {
        for (hop_count, is_survey) in (1..=MAX_HOP_COUNT).flat_map(|it| [(it, false), (it, true)]) {
            for refusing_index in 1..=hop_count {
                let result = run_probe(hop_count, is_survey, refusing_index);
                let expected_failure = (refusing_index < hop_count)
                    .then_some((refusing_index, ReleaseCause::NoLiquidity));
                let expected_reports = (1..refusing_index).filter(|_| is_survey).map(create_report);
                assert_eq!(result.failed_hop, expected_failure);
                assert_eq!(result.reports, Vec::from_iter(expected_reports));
            }
        }
    }
}
