//! The bound and the roofline against a brute-force solver, and the liquidity replay.

mod common;

use std::collections::BTreeMap;

use meshpay_scenario::*;
use proptest::collection::vec;
use proptest::prelude::*;

const NODE_COUNT: NodeId = 7;
const TICK_COUNT: u64 = 400;

/// Enumerates every simple channel path, and finds each journey by relaxing all links until nothing
/// changes. It derives the links tick by tick from the format's definition.
struct BruteForce<'a> {
    scenario: &'a Scenario,
    /// Both ends, and the first and last microsecond of the link.
    links: Vec<(NodeId, NodeId, u64, u64)>,
}

impl<'a> BruteForce<'a> {
    fn new(scenario: &'a Scenario, tick_us: u64) -> Self {
        let mut solver = Self { scenario, links: Vec::new() };
        for contact in scenario.iter_contacts() {
            let Contact { node_a, node_b, .. } = contact;
            let is_connected = |tick: u64| {
                (contact.start_us..contact.end_us).contains(&(tick * tick_us))
                    && [node_a, node_b].iter().all(|node| !is_down(scenario, *node, tick * tick_us))
            };
            let setup_ticks =
                scenario.settings.list_radios()[select_radio(node_a, node_b)].setup_us / tick_us;
            let is_up = |tick: &u64| (tick.saturating_sub(setup_ticks)..=*tick).all(is_connected);
            let ticks: Vec<_> = (0..TICK_COUNT).filter(is_up).collect();
            for run in ticks.chunk_by(|left, right| left + 1 == *right) {
                let (first_us, last_us) =
                    (run[0] * tick_us, (run[run.len() - 1] + 1) * tick_us - 1);
                solver.links.extend([
                    (node_a, node_b, first_us, last_us),
                    (node_b, node_a, first_us, last_us),
                ]);
            }
        }
        solver
    }

    fn find_arrival_us(
        &self,
        from: NodeId,
        to: NodeId,
        time_us: u64,
        flights_us: [u64; 2],
    ) -> Option<u64> {
        let mut arrivals_us = BTreeMap::from([(from, time_us)]);
        for _ in 0..NODE_COUNT {
            for (sender, receiver, first_us, last_us) in &self.links {
                let flight_us = flights_us[select_radio(*sender, *receiver)];
                let arrival_us =
                    arrivals_us.get(sender).map(|time_us| time_us.max(first_us) + flight_us);
                if let Some(arrival_us) = arrival_us.filter(|arrival_us| arrival_us <= last_us) {
                    let earliest_us = arrivals_us.entry(*receiver).or_insert(arrival_us);
                    *earliest_us = arrival_us.min(*earliest_us);
                }
            }
        }
        arrivals_us.get(&to).copied()
    }

    fn list_paths(&self, payment: &Payment, path: Vec<NodeId>) -> Vec<Vec<NodeId>> {
        let last = path[path.len() - 1];
        if last == payment.payee {
            return vec![path];
        }
        let channels =
            self.scenario.channels.iter().filter(|c| c.get_total_cents() >= payment.amount_cents);
        let edges = channels.flat_map(|c| [(c.node_a, c.node_b), (c.node_b, c.node_a)]);
        let has_room = path.len() <= self.scenario.settings.max_hop_count.into();
        edges
            .filter(|(from, to)| has_room && *from == last && !path.contains(to))
            .flat_map(|(_, to)| self.list_paths(payment, [&path[..], &[to]].concat()))
            .collect()
    }

    /// `list_messages` maps a channel path to each message's recipient and time per radio link.
    fn find_duration_us(
        &self,
        payment: &Payment,
        commit_us: u64,
        list_messages: impl Fn(&[NodeId]) -> Vec<(NodeId, [u64; 2])>,
    ) -> Option<u64> {
        let is_payee_down = is_down(self.scenario, payment.payee, payment.time_us);
        if is_down(self.scenario, payment.payer, payment.time_us)
            || payment.method == Method::Invoice && is_payee_down
        {
            return None;
        }
        let finish_times_us =
            self.list_paths(payment, vec![payment.payer]).into_iter().filter_map(|path| {
                let start = (payment.payer, payment.time_us + commit_us);
                let end = list_messages(&path).into_iter().try_fold(
                    start,
                    |(from, time_us), (to, flight_us)| {
                        Some((to, self.find_arrival_us(from, to, time_us, flight_us)? + commit_us))
                    },
                );
                end.map(|(_, time_us)| time_us)
            });
        let limit_us = payment.get_deadline_us().min(self.scenario.settings.duration_us);
        finish_times_us
            .min()
            .filter(|time_us| *time_us <= limit_us)
            .map(|time_us| time_us - payment.time_us)
    }
}

/// Returns 1 for a link between two kiosks, which are the nodes with an even id.
fn select_radio(first: NodeId, second: NodeId) -> usize {
    usize::from((first | second).is_multiple_of(2))
}

fn is_down(scenario: &Scenario, node: NodeId, time_us: u64) -> bool {
    let mut faults = scenario.faults.iter().filter(|fault| fault.node == node);
    faults.any(|fault| (fault.time_us..fault.time_us + fault.duration_us).contains(&time_us))
}

fn draw_pair() -> impl Strategy<Value = (NodeId, NodeId)> {
    (0..NODE_COUNT, 1..NODE_COUNT)
        .prop_map(|(first, offset)| (first, (first + offset) % NODE_COUNT))
}

fn create_scenario(duration_us: u64) -> Scenario {
    let nodes = vec![Node::new(NodeKind::Phone); NODE_COUNT as usize];
    Scenario::new(Settings::new("test", duration_us), nodes)
}

prop_compose! {
    /// Draws a scenario in which every time is a multiple of `tick_us`.
    fn draw_scenario(tick_us: u64)(
        channels in vec((draw_pair(), 0..6u64, 0..6u64), 4..16),
        contacts in vec((draw_pair(), 0..TICK_COUNT + 40, 1..120u64), 10..90),
        payments in vec((draw_pair(), 0..TICK_COUNT / 2, 1..6u64, 0..TICK_COUNT, any::<bool>()), 12),
        faults in vec((0..NODE_COUNT, 0..TICK_COUNT, 1..60u64), 0..5),
        (setup_ticks, latency_ticks, max_hop_count) in (0..4u64, 0..3u64, 1..6u8),
        backbone_ticks in prop::option::of((0..4u64, 0..3u64)),
    ) -> Scenario {
        let mut scenario = create_scenario(TICK_COUNT * tick_us);
        scenario.settings.max_hop_count = max_hop_count;
        scenario.settings.link.setup_us = setup_ticks * tick_us;
        scenario.settings.link.latency_us = latency_ticks * tick_us;
        scenario.nodes.iter_mut().step_by(2).for_each(|node| node.kind = NodeKind::Kiosk);
        scenario.settings.backbone_link = backbone_ticks.map(|(setup_ticks, latency_ticks)| {
            LinkSettings { setup_us: setup_ticks * tick_us, latency_us: latency_ticks * tick_us, ..LinkSettings::default() }
        });
        let channels = channels.into_iter().map(|((a, b), left, right)| ((a.min(b), a.max(b)), (left, right)));
        for ((node_a, node_b), (balance_a_cents, balance_b_cents)) in BTreeMap::from_iter(channels) {
            scenario.channels.push(Channel::new([node_a, node_b], [balance_a_cents, balance_b_cents]));
        }
        let contacts = contacts.into_iter().map(|((node_a, node_b), tick, length)| {
            let start = tick.saturating_sub(40);
            let end_us = (start + length).min(TICK_COUNT) * tick_us;
            Contact { start_us: start * tick_us, end_us, node_a, node_b }
        });
        scenario.contacts = Contacts::Stored(merge_contacts(contacts.collect()));
        for ((payer, payee), tick, amount_cents, timeout, is_counter) in payments {
            let (time_us, timeout_us) = (tick * tick_us, timeout * tick_us);
            let method = if is_counter { Method::Invoice } else { Method::Address };
            scenario.payments.push(Payment { time_us, payer, payee, amount_cents, timeout_us, method });
        }
        for (node, tick, length) in faults {
            let (time_us, duration_us) = (tick * tick_us, length * tick_us);
            scenario.faults.push(Fault { time_us, node, kind: FaultKind::Reboot, duration_us });
        }
        scenario
    }
}

/// Ticks of 1 s exercise the limits of the bound, and ticks of 60 s its windows of one hour.
fn draw_scenario_and_tick() -> impl Strategy<Value = (Scenario, u64)> {
    prop_oneof![Just(SECOND_US), Just(60 * SECOND_US)]
        .prop_flat_map(|tick_us| (draw_scenario(tick_us), Just(tick_us)))
}

fn list_indices(scenario: &Scenario) -> Vec<usize> {
    (0..scenario.payments.len()).collect()
}

proptest! {
    #![proptest_config(common::get_proptest_config())]

    #[test]
    fn bound_matches_brute_force((scenario, tick_us) in draw_scenario_and_tick()) {
        let solver = BruteForce::new(&scenario, tick_us);
        let bound = compute_bound(&scenario);
        let optima = compute_exact_bound(&scenario, &list_indices(&scenario));
        let latency_us = scenario.settings.list_radios().map(|link| link.latency_us);
        for ((payment, bound), optimum) in scenario.payments.iter().zip(bound.payments).zip(optima) {
            let expected_us = solver.find_duration_us(payment, 0, |path| {
                path[1..].iter().chain(&path[..1]).map(|node| (*node, latency_us)).collect()
            });
            prop_assert_eq!(optimum.map(|optimum| optimum.duration_us), expected_us);
            let actual_us = bound.finish_us.map(|finish_us| finish_us - payment.time_us);
            for limit_us in BOUND_LIMITS_US.into_iter().chain([u64::MAX]) {
                let [actual, expected] = [actual_us, expected_us].map(|us| us.is_some_and(|us| us <= limit_us));
                prop_assert_eq!(actual, expected);
            }
            let paths = solver.list_paths(payment, vec![payment.payer]);
            prop_assert_eq!(bound.hop_count, paths.iter().map(|path| path.len() as u8 - 1).min());
        }
    }

    #[test]
    fn roofline_matches_brute_force(mut scenario in draw_scenario(10_000)) {
        for link in [&mut scenario.settings.link].into_iter().chain(&mut scenario.settings.backbone_link) {
            (link.rate_bps, link.mtu_bytes, link.frame_overhead_bytes) = (80_000, 200, 10);
            link.connection_interval_us = 30_000;
        }
        let radios = scenario.settings.list_radios();
        let [lock_us, short_us, settlement_us] = [42_000, 14_000, 24_000].map(|us| radios.map(|link| us + link.latency_us + 15_000));
        let solver = BruteForce::new(&scenario, 10_000);
        let optima = compute_roofline(&scenario, &list_indices(&scenario));
        for (payment, optimum) in scenario.payments.iter().zip(optima) {
            let expected_us = solver.find_duration_us(payment, 5000, |path| {
                let (payer, last_sender, payee) = (path[0], path[path.len() - 2], payment.payee);
                let reply_count = if last_sender == payer { 3 } else { 5 };
                let replies = [(payer, short_us), (payee, short_us), (last_sender, settlement_us), (payee, short_us), (payer, short_us)];
                path[1..].iter().map(|node| (*node, lock_us)).chain(replies.into_iter().take(reply_count)).collect()
            });
            prop_assert_eq!(optimum.map(|optimum| optimum.duration_us), expected_us);
        }
    }
}

#[test]
fn liquidity_replay_detours_depletes_and_refills_in_time_order() {
    let mut scenario = create_scenario(100 * SECOND_US);
    for (node_a, node_b) in [(0, 1), (0, 2), (2, 1)] {
        scenario.channels.push(Channel::new([node_a, node_b], [10, 0]));
    }
    let contact = |node_b| Contact { start_us: 0, end_us: 100 * SECOND_US, node_a: 0, node_b };
    scenario.contacts = Contacts::Stored(vec![contact(1), contact(2)]);
    // The last row is the earliest payment, and node 3 has no channel.
    for (time_us, payer, payee) in
        [(2, 0, 1), (3, 0, 1), (4, 1, 0), (5, 0, 1), (6, 0, 3), (1, 0, 1)]
    {
        let (timeout_us, method) = (SECOND_US, Method::Address);
        scenario.payments.push(Payment {
            time_us,
            payer,
            payee,
            amount_cents: 10,
            timeout_us,
            method,
        });
    }
    let bound = compute_bound(&scenario);
    let funded: Vec<_> = bound.payments.iter().map(|payment| payment.is_funded).collect();
    assert_eq!(funded, [true, false, true, true, false, true]);
    let summary = bound.summarize(&scenario, |_, _| true);
    assert_eq!((summary.payment_count, summary.liquidity_replay), (6, 0.8));
    assert_eq!(summary.bound.on_time, 5.0 / 6.0);
    assert!((summary.ceiling.on_time - 4.0 / 6.0).abs() < 1e-12);
    assert_eq!(bound.summarize(&scenario, |_, _| false), BoundSummary::default());
}
