//! Predicts which share of the user's purchases needs each vendor, frequent contact and hub.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::{Address, Timestamp};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{FundingPriority, NodeKey, ReservationView};
use minicbor::{Decode, Encode};

use super::advert::{HubOffer, make_hub_contact};
use super::allocation::Demand;
use super::directory::Listing;
use super::vendor::PRIOR_REACH;
use super::{Coverage, Funds, ReservationPolicy};

/// As how many of the user's purchases the town's habits count: at least, for each known payee or
/// vendor, and at most.
const MIN_TOWN_WEIGHT: f32 = 1.0;
const TOWN_WEIGHT_PER_PAYEE: f32 = 3.0;
const MAX_TOWN_WEIGHT: f32 = 20.0;
/// Most first purchases at a payee that is no vendor are also the last, so they count this much less.
const UNLISTED_DISCOUNT: f32 = 0.6;
/// The share of the purchases that is expected at the phones that the user meets most.
const CONTACT_SHARE: f32 = 0.12;
/// The probability that a hub fails although it is in reach. This makes a second hub useful.
const HUB_FAILURE_PROBABILITY: f32 = 0.1;
/// The same for a wallet without a kiosk channel, outside a partition. Its hubs also serve distant
/// vendors, and so fail whenever they are cut off from the other kiosks.
const RELAYED_HUB_FAILURE_PROBABILITY: f32 = 0.4;
/// While the kiosks reach each other, any hub pays a vendor through that vendor's hubs with this
/// probability, and a payee without a listing with the second.
const RELAYED_REACH: f32 = 0.9;
const UNLISTED_REACH: f32 = 0.7;
/// A hub that has a reservation is preferred to another that would serve this many times as much.
const EXISTING_HUB_FACTOR: f32 = 3.0;
const MAX_HUB_COUNT: usize = 16;
/// A channel with this many typical amounts needs no reservation beside it.
const MIN_CHANNEL_STEP_COUNT: u64 = 3;

/// With fewer purchases and no preparation, a wallet knows only the first vendors that it has met.
pub(super) const MIN_INFORMED_PURCHASE_COUNT: u32 = 8;

/// A node at which the wallet may reserve, and for what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct CandidateKey {
    #[n(0)]
    pub address: Address,
    /// Whether the reservation pays the node's vendors, and not the node.
    #[n(1)]
    pub is_hub: bool,
}

impl CandidateKey {
    /// These stand for what holds for every hub, and for every payee.
    pub const ANY_HUB: Self = Self { address: Address([0; 6]), is_hub: true };
    pub const ANY_PAYEE: Self = Self { is_hub: false, ..Self::ANY_HUB };

    pub fn from_view(view: &ReservationView) -> Self {
        Self { address: view.peer.to_address(), is_hub: view.is_routable }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Candidate {
    pub contact: Contact,
    pub is_hub: bool,
    pub demand: Demand,
    /// The lowest priority that the node's channels admit, by its advert. `None` if they are full.
    pub min_priority: Option<FundingPriority>,
    /// Whether the user has paid neither the node nor, for a hub, any of its vendors.
    pub is_speculative: bool,
}

impl Candidate {
    pub fn get_key(&self) -> CandidateKey {
        CandidateKey { address: self.contact.key.to_address(), is_hub: self.is_hub }
    }

    /// As a comparison with [`Self::get_key`], without the hash of an address.
    pub fn is_at(&self, node: NodeKey, is_hub: bool) -> bool {
        (self.contact.key, self.is_hub) == (node, is_hub)
    }
}

/// A node that the user may pay.
struct Payee<'a> {
    contact: &'a Contact,
    listing: Option<&'a Listing>,
    has_paid: bool,
    /// Its share of all purchases.
    share: f32,
    /// The parts of its purchases that at least one, and at least two, of the chosen hubs can pay.
    served: f32,
    served_twice: f32,
    /// The part of `served` that a single hub fails to pay.
    hub_failure_probability: f32,
}

impl Payee<'_> {
    fn list_hubs(&self) -> &[HubOffer] {
        self.listing.map_or(&[], |listing| &listing.advert.hubs)
    }

    /// Returns the part of this payee's purchases that needs a further hub with `reach`. Hubs are in
    /// reach at the same times, so a second one mostly replaces a failed first.
    fn compute_needed_part(&self, reach: f32) -> f32 {
        (reach - self.served).max(0.0)
            + self.hub_failure_probability * (reach.min(self.served) - self.served_twice).max(0.0)
    }

    /// Returns the part of this payee's purchases that each hub of the sorted `keys` can pay.
    fn estimate_reaches(&self, keys: &[NodeKey], backbone_share: f32) -> Vec<f32> {
        let get_reach = |hub: &HubOffer| match self.listing {
            Some(listing) if listing.advert.is_reach_measured => hub.get_reach(),
            _ => hub.get_reach() * (backbone_share / PRIOR_REACH).max(1.0),
        };
        let other_reach = match self.listing {
            None => backbone_share * UNLISTED_REACH,
            Some(_) => {
                backbone_share * RELAYED_REACH * self.list_hubs().first().map_or(0.0, get_reach)
            }
        };
        let mut reaches = vec![other_reach; keys.len()];
        // Of two offers of one hub, the first counts.
        for hub in self.list_hubs().iter().rev() {
            if let Ok(index) = keys.binary_search(&hub.key) {
                reaches[index] = get_reach(hub);
            }
        }
        reaches
    }
}

impl ReservationPolicy {
    /// Whether the forecast rests on a few adverts and purchases in a partition. It then overrates each
    /// vendor and the reach of each hub, and a carried lock corrects that only slowly.
    pub(super) fn is_forecast_uncertain(&self, time: Timestamp) -> bool {
        self.coverage == Coverage::Partitioned
            && !self.record.is_prepared(time)
            && self.record.history.count_all_purchases() < MIN_INFORMED_PURCHASE_COUNT
    }

    /// Lists the nodes at which a reservation may pay purchases.
    pub(super) fn forecast_purchases(&self, funds: &Funds) -> Vec<Candidate> {
        let history = &self.record.history;
        let min_balance = history.get_typical_amount().0.saturating_mul(MIN_CHANNEL_STEP_COUNT);
        let has_channel = |key: NodeKey| funds.get_channel_balance(key).0 >= min_balance;
        let mut payees = self.list_payees(funds);
        payees.retain(|payee| payee.contact.key != self.own_key && !has_channel(payee.contact.key));
        let mut candidates = match self.options.use_hubs {
            true => self.choose_hubs(funds, &mut payees, has_channel),
            false => Vec::new(),
        };
        candidates.extend(payees.iter().map(|payee| {
            let advert = payee.listing.map(|listing| &listing.advert);
            let typical_amount = history.estimate_amount(
                payee.contact.key.to_address(),
                advert.and_then(|advert| advert.typical_amount),
            );
            Candidate {
                contact: payee.contact.clone(),
                is_hub: false,
                demand: Demand {
                    share: payee.share * payee.compute_needed_part(1.0),
                    typical_amount,
                },
                min_priority: advert.map_or(Some(FundingPriority::Low), |it| it.min_priority),
                is_speculative: !payee.has_paid,
            }
        }));
        candidates
    }

    /// Weighs the user's purchases, the vendors' listings and the frequent contacts.
    fn list_payees(&self, funds: &Funds) -> Vec<Payee<'_>> {
        let (record, time) = (&self.record, funds.time);
        let is_relayed = funds.kiosk_peers.is_empty() && self.coverage != Coverage::Partitioned;
        let hub_failure_probability = match is_relayed {
            true => RELAYED_HUB_FAILURE_PROBABILITY,
            false => HUB_FAILURE_PROBABILITY,
        };
        let listings = Vec::from_iter(record.directory.iter_others());
        let mut payees = BTreeMap::new();
        // A saved address has the newer routing hints, since the user has scanned it.
        let listed = listings.iter().map(|listing| &listing.advert.vendor);
        for contact in listed.chain(record.iter_contacts()) {
            let listing = listings.iter().find(|it| it.advert.vendor.key == contact.key).copied();
            let contact = match listing {
                Some(listing) if contact.hints.is_empty() => &listing.advert.vendor,
                _ => contact,
            };
            let has_paid = record.history.has_paid(contact.key.to_address());
            payees.insert(
                contact.key,
                Payee {
                    contact,
                    listing,
                    has_paid,
                    share: 0.0,
                    served: 0.0,
                    served_twice: 0.0,
                    hub_failure_probability,
                },
            );
        }
        let reserves_ahead = self.options.reserve_ahead && record.history.is_buyer(self.kind);
        let town_weight =
            MAX_TOWN_WEIGHT.min(MIN_TOWN_WEIGHT + TOWN_WEIGHT_PER_PAYEE * payees.len() as f32);
        let total_weight = town_weight + record.history.sum_visit_weights(time);
        let total_score: f32 = listings.iter().map(|listing| listing.get_score(time)).sum();
        let contact_shares = record.encounters.list_shares(time);
        for payee in payees.values_mut().filter(|payee| payee.has_paid || reserves_ahead) {
            let address = payee.contact.key.to_address();
            let visit_weight = record.history.get_visit_weight(time, address);
            let weight = match payee.listing {
                Some(listing) => {
                    visit_weight + town_weight * listing.get_score(time) / total_score.max(1e-6)
                }
                None if listings.is_empty() => visit_weight,
                None => (visit_weight - UNLISTED_DISCOUNT).max(0.0),
            };
            let contact_share = contact_shares.iter().find(|it| it.0 == address).map(|it| it.1);
            payee.share = weight / total_weight + CONTACT_SHARE * contact_share.unwrap_or(0.0);
        }
        payees.into_values().filter(|payee| payee.share > 0.0).collect()
    }

    /// Repeatedly takes the hub that serves the most purchases of `payees`, and marks those as served.
    /// A hub for which `has_channel` is taken first, and needs no reservation.
    fn choose_hubs(
        &self,
        funds: &Funds,
        payees: &mut [Payee],
        has_channel: impl Fn(NodeKey) -> bool,
    ) -> Vec<Candidate> {
        let backbone_share =
            self.record.coverage.estimate_backbone_share(funds.time, !funds.kiosk_peers.is_empty());
        let offered_keys = payees.iter().flat_map(Payee::list_hubs).map(|hub| hub.key);
        let mut keys = BTreeSet::from_iter(
            offered_keys.chain(funds.kiosk_peers.iter().copied().filter(|key| has_channel(*key))),
        );
        let to_candidate_key =
            |key: NodeKey| CandidateKey { address: key.to_address(), is_hub: true };
        let has_reservation = |key| funds.iter_usable(key, true).next().is_some();
        // A hub that no listing names any more still pays through the other kiosks.
        keys.extend(
            funds.reservations.iter().filter(|view| view.is_routable).map(|view| view.peer),
        );
        let is_uncertain = self.is_forecast_uncertain(funds.time);
        let get_preference = |key: NodeKey| match key {
            _ if key == self.own_key => None,
            _ if has_channel(key) => Some(f32::MAX),
            _ if has_reservation(key) => Some(EXISTING_HUB_FACTOR),
            _ if is_uncertain => None,
            _ => self.may_reserve(funds.time, to_candidate_key(key)).then_some(1.0),
        };
        let (mut keys, mut preferences): (Vec<NodeKey>, Vec<f32>) =
            keys.into_iter().filter_map(|key| Some((key, get_preference(key)?))).unzip();
        // By payee and then by hub, so that the shares of several hubs are summed at once.
        let mut reaches =
            Vec::from_iter(payees.iter().map(|it| it.estimate_reaches(&keys, backbone_share)));
        let mut candidates = Vec::new();
        while candidates.len() < MAX_HUB_COUNT {
            let mut shares = vec![0.0; keys.len()];
            for (payee, reaches) in payees.iter().zip(&reaches) {
                for (share, &reach) in shares.iter_mut().zip(reaches) {
                    *share += payee.share * payee.compute_needed_part(reach);
                }
            }
            let scores = preferences.iter().zip(&shares).map(|(factor, share)| factor * share);
            let Some((index, _)) = scores.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)) else {
                break;
            };
            let (key, share) = (keys.swap_remove(index), shares[index]);
            preferences.swap_remove(index);
            let (mut contact, mut is_speculative) = (None, true);
            for (payee, reaches) in payees.iter_mut().zip(&mut reaches) {
                let reach = reaches.swap_remove(index);
                payee.served_twice = payee.served_twice.max(reach.min(payee.served));
                payee.served = payee.served.max(reach);
                if payee.list_hubs().iter().any(|hub| hub.key == key) {
                    is_speculative &= !payee.has_paid;
                    // The channels that lead to a vendor also lead to its peers.
                    contact
                        .get_or_insert_with(|| make_hub_contact(key, payee.contact.hints.clone()));
                }
            }
            let demand = Demand { share, typical_amount: self.record.history.get_typical_amount() };
            candidates.extend((!has_channel(key)).then(|| Candidate {
                contact: contact.unwrap_or_else(|| make_hub_contact(key, Vec::new())),
                is_hub: true,
                demand,
                min_priority: Some(FundingPriority::Low),
                is_speculative,
            }));
        }
        candidates
    }
}
