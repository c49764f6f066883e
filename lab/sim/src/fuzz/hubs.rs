//! Hub channels: their reservations, bursts of payments through them while the relays under them are away, and a
//! hub that is cut off for months before it is paid.

use std::collections::BTreeMap;

use meshpay_history::{ChannelName, Entry, Fingerprint, LockChange, NodeEvent, Record};
use meshpay_scenario::{
    Contact, Contacts, Fault, FaultKind, Method, NodeId, Payment, SECOND_US, Scenario,
    merge_contacts,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::case::{Case, Generator, cut_between_sides};
use crate::town::{Observer, ReservationRequest};

/// A funder and its hub, with the payments that the funder makes near that hub.
pub(super) struct HubPair {
    pub funder: NodeId,
    pub hub: NodeId,
    payments: Vec<Payment>,
}

/// Collects the times at which the payee of a hub's lock gets its secret, or a hop settles it.
#[derive(Default)]
struct HubLockObserver {
    hub_channels: Vec<ChannelName>,
    /// The offerer of each lock on a hub channel.
    funders: BTreeMap<Fingerprint, NodeId>,
    /// Its receiver.
    hubs: BTreeMap<Fingerprint, NodeId>,
    /// The time, the funder and the hub.
    exposures: Vec<(u64, [NodeId; 2])>,
}

impl Observer for HubLockObserver {
    fn handle_record(&mut self, record: Record) {
        let Entry::Node { node, event } = record.entry else { return };
        let hash = match event {
            NodeEvent::HubChannel { channel, .. } if !self.hub_channels.contains(&channel) => {
                return self.hub_channels.push(channel);
            }
            NodeEvent::Lock { channel, hash, outgoing, change: LockChange::Added, .. }
                if self.hub_channels.contains(&channel) =>
            {
                let ends = if outgoing { &mut self.funders } else { &mut self.hubs };
                ends.insert(hash, node);
                return;
            }
            NodeEvent::SecretReceived { hash, .. }
            | NodeEvent::Lock { hash, change: LockChange::Settled, .. } => hash,
            _ => return,
        };
        if let (Some(&funder), Some(&hub)) = (self.funders.get(&hash), self.hubs.get(&hash)) {
            self.exposures.push((record.time.0.unsigned_abs(), [funder, hub]));
        }
    }
}

impl Generator {
    /// Draws a few pairs that open and close hub channels, and adds their payments and the funds for them to
    /// `scenario`. The guarantee excludes disk losses at both ends of one.
    pub(super) fn draw_hubs(
        &mut self,
        scenario: &mut Scenario,
        can_lose_disk: &[bool],
    ) -> (Vec<HubPair>, Vec<ReservationRequest>) {
        let (mut pairs, mut requests) = (Vec::<HubPair>::new(), Vec::new());
        for _ in 0..self.random.random_range(3..=6) {
            let (funder, mut hub) = self.draw_pair();
            if let Some(pair) = pairs.last().filter(|_| self.random.random_bool(0.4)) {
                hub = pair.hub;
            }
            let is_near_hub = |payee: &NodeId| (1..=2).contains(&payee.abs_diff(hub));
            let payees = (0..self.node_count)
                .filter(is_near_hub)
                .filter(|&payee| payee != funder && self.may_pay(funder, payee, can_lose_disk));
            let payees = Vec::from_iter(payees);
            if funder == hub || payees.is_empty() || !self.may_pay(funder, hub, can_lose_disk) {
                continue;
            }
            let capacity_cents = self.draw_scale(200..3000);
            add_chain_funds(scenario, [funder, hub], 2 * capacity_cents);
            for &payee in &payees {
                add_chain_funds(scenario, [hub, payee], capacity_cents);
            }
            let pre_storm_us = scenario.settings.pre_storm_us;
            let drawn = self.draw_requests([funder, hub], capacity_cents, pre_storm_us);
            requests
                .extend(drawn.into_iter().map(|it| ReservationRequest { is_routable: true, ..it }));
            let payments = self.draw_hub_payments(funder, &payees, capacity_cents);
            requests.extend(self.draw_interrupting_closes(
                [funder, hub],
                capacity_cents,
                &payments,
            ));
            scenario.payments.extend(&payments);
            pairs.push(HubPair { funder, hub, payments });
        }
        (pairs, requests)
    }

    /// Lets either end close the hub channel while one of `payments` is likely to have a lock on it, and the funder
    /// open another one.
    fn draw_interrupting_closes(
        &mut self,
        [funder, hub]: [NodeId; 2],
        capacity_cents: u64,
        payments: &[Payment],
    ) -> Vec<ReservationRequest> {
        let mut requests = Vec::new();
        for _ in 0..self.random.random_range(0..=3) {
            let time_us =
                self.choose_value(payments).time_us + self.draw_scale(20_000..2 * SECOND_US);
            let [node, peer] = self.choose_value(&[[funder, hub], [funder, hub], [hub, funder]]);
            let time_us = time_us.min(self.duration_us - 1).cast_signed();
            let close =
                ReservationRequest { time_us, node, peer, amount_cents: None, is_routable: true };
            let time_us =
                (time_us + 2 * SECOND_US.cast_signed()).min(self.duration_us.cast_signed() - 1);
            let amount_cents = Some(capacity_cents);
            requests.extend([
                close,
                ReservationRequest { time_us, node: funder, peer: hub, amount_cents, ..close },
            ]);
        }
        requests
    }

    /// Some bursts exceed the lock slots of a hub channel, and some amounts its capacity, so that they are split.
    fn draw_hub_payments(
        &mut self,
        payer: NodeId,
        payees: &[NodeId],
        capacity_cents: u64,
    ) -> Vec<Payment> {
        let mut payments = Vec::new();
        for _ in 0..self.random.random_range(4..=10) {
            let start_us = self.random.random_range(0..self.duration_us);
            let payment_count = self.choose_value(&[1, 1, 1, 2, 3, 11]);
            for _ in 0..payment_count {
                let amount_cents = match self.random.random_bool(0.1) {
                    true => self.random.random_range(capacity_cents / 2..3 * capacity_cents / 2),
                    false => self.draw_scale(1..capacity_cents / (4 * payment_count)),
                };
                payments.push(Payment {
                    time_us: (start_us + self.draw_scale(1..SECOND_US)).min(self.duration_us),
                    payer,
                    payee: self.choose_value(payees),
                    amount_cents,
                    timeout_us: self.draw_scale(2 * SECOND_US..60 * SECOND_US),
                    method: self.choose_value(&[Method::Invoice, Method::Invoice, Method::Address]),
                });
            }
        }
        payments
    }

    /// Lets each funder meet its hub as the storm starts, and at most of its payments. It may leave before the settlement returns.
    pub(super) fn draw_hub_contacts(
        &mut self,
        scenario: &Scenario,
        pairs: &[HubPair],
    ) -> Vec<Contact> {
        let mut contacts = Vec::new();
        let lead_us = scenario.settings.link.setup_us + 2 * SECOND_US;
        for pair in pairs {
            let end_us = self.draw_scale(SECOND_US..60 * SECOND_US);
            contacts.push(Contact { start_us: 0, end_us, node_a: pair.hub, node_b: pair.funder });
            for payment in &pair.payments {
                let start_us = payment.time_us.saturating_sub(lead_us);
                for node_b in [pair.funder, payment.payee] {
                    let end_us = payment.time_us + self.draw_scale(200_000..60 * SECOND_US);
                    let end_us = end_us.min(self.duration_us);
                    let contact = Contact { start_us, end_us, node_a: pair.hub, node_b };
                    contacts.extend(self.random.random_bool(0.9).then_some(contact));
                }
            }
        }
        contacts
    }

    /// Keeps only a share of the faults of `case`. At the full rates, most hub payments fail before their commit.
    pub(super) fn thin_faults(&mut self, case: &mut Case) {
        let share = self.choose_value(&[0.05, 0.15, 0.15, 0.4, 1.0]);
        case.scenario.faults.retain(|_| self.random.random_bool(share));
        for plan in &mut case.options.crash_plans {
            plan.rates = plan.rates.map(|rate| rate * share);
        }
    }

    /// Suspends a relay under some hub channels for a large part of the storm.
    pub(super) fn suspend_relays(&mut self, case: &mut Case, pairs: &[HubPair]) {
        let faults = &mut case.scenario.faults;
        for &HubPair { funder, hub, .. } in pairs {
            let relays = funder.min(hub) + 1..funder.max(hub);
            if !relays.is_empty() && self.random.random_bool(0.5) {
                let time_us = self.random.random_range(0..self.duration_us / 2);
                faults.push(Fault {
                    time_us,
                    node: self.random.random_range(relays),
                    kind: FaultKind::Suspend,
                    duration_us: self.random.random_range(SECOND_US..self.duration_us - time_us),
                });
            }
        }
        faults.sort_by_key(|fault| fault.time_us);
    }

    /// Cuts the `contacts` of a hub or its funder for the rest of the storm, while the hub's payee can claim a lock or
    /// has just settled it. Either may also lose its disk. Only filed vouchers and proofs then pay the hub (H9).
    pub(super) fn isolate_unpaid_hub(
        &mut self,
        case: &mut Case,
        contacts: Vec<Contact>,
        can_lose_disk: &[bool],
    ) {
        let exposures = case.observe_storm::<HubLockObserver>().exposures;
        let Some(&(time_us, [funder, hub])) = exposures.choose(&mut self.random) else { return };
        let node = self.choose_value(&[hub, hub, hub, funder]);
        let sides = Vec::from_iter((0..self.node_count).map(|other| other == node));
        let contacts = cut_between_sides(contacts, &sides, time_us..self.duration_us);
        case.scenario.contacts = Contacts::Stored(merge_contacts(contacts));
        let stale_disk = FaultKind::StaleDisk { age_us: self.draw_scale(10_000..self.duration_us) };
        let kind = match can_lose_disk[node as usize] {
            true => self.choose_value(&[FaultKind::Reboot, FaultKind::EmptyDisk, stale_disk]),
            false => FaultKind::Reboot,
        };
        case.insert_boot(time_us, node, kind);
    }
}

/// Adds `cents` to each sender's balance along the chain of channels from `first` to `last`.
fn add_chain_funds(scenario: &mut Scenario, [first, last]: [NodeId; 2], cents: u64) {
    let chain = first.min(last)..first.max(last);
    for channel in &mut scenario.channels {
        if chain.contains(&channel.node_a) && channel.node_b == channel.node_a + 1 {
            let balance_cents = if first < last {
                &mut channel.balance_a_cents
            } else {
                &mut channel.balance_b_cents
            };
            *balance_cents += cents;
        }
    }
}
