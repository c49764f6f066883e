//! Measures the mesh alone: `mesh_benchmark SCENARIO [SECONDS [THREADS]]`.
//!
//! Each payment becomes a chain of messages with no end-to-end retransmission: one per hop of a
//! shortest channel path, then three between payee and payer. Deliveries are compared with the
//! shortest radio path that existed when the message was sent.

mod device;
mod oracle;

use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use meshpay_base::NodeKind;
use meshpay_mesh::{DropReason, MeshConfig, MeshStatistics};
use meshpay_scenario::{Method, NodeId, SECOND_US, Scenario};
use meshpay_sim::engine::{Engine, EngineOptions, EventKind};

use self::device::{Chain, Command, MeshDevice, REPLY_COUNT, Step, derive_identity};
use self::oracle::{Graph, RadioOracle};

const SECOND: i64 = SECOND_US.cast_signed();

/// How many messages are considered for a comparison with the earliest store-and-carry journey.
const MAX_JOURNEY_COUNT: usize = 2000;
const JOURNEY_LIMIT_US: i64 = 1200 * SECOND;

/// Per chain, the arrival time and the hop count of each message that arrived.
type Arrivals = Vec<Vec<(i64, u64)>>;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let directory =
        arguments.first().ok_or("usage: mesh_benchmark SCENARIO [SECONDS [THREADS]]")?;
    let scenario = Scenario::load(Path::new(directory))?;
    let limit_s: i64 = arguments.get(1).map_or(Ok(i32::MAX.into()), |text| text.parse())?;
    let thread_count = arguments.get(2).map_or(Ok(0), |text| text.parse())?;
    let end_us = scenario.settings.duration_us.cast_signed().min(limit_s * SECOND);

    let mut channels = Graph::new(scenario.nodes.len());
    scenario
        .channels
        .iter()
        .for_each(|channel| channels.set_edge(channel.node_a, channel.node_b, true));
    let chains = Arc::new(build_chains(&scenario, &channels, end_us));
    let devices =
        (0..).zip(&scenario.nodes).zip(&channels.0).map(|((id, node), peers)| MeshDevice {
            config: MeshConfig::new(derive_identity(id), node.kind),
            peers: peers.iter().map(|&peer| (peer, scenario.nodes[peer as usize].kind)).collect(),
            chains: chains.clone(),
            mesh: None,
            arrived: Vec::new(),
        });
    let options =
        EngineOptions { seed: scenario.settings.seed, thread_count, ..EngineOptions::default() };
    let mut engine = Engine::new(&scenario, options, devices.collect());
    let started_at = std::time::Instant::now();
    let arrivals = run_chains(&mut engine, &chains, end_us);
    println!("{} s simulated in {:.1?}", end_us / SECOND, started_at.elapsed());
    print_messages(&scenario, &chains, &arrivals, end_us);
    print_chains(&chains, &arrivals, end_us);
    print_costs(&scenario, &mut engine, end_us);
    Ok(())
}

fn build_chains(scenario: &Scenario, channels: &Graph, end_us: i64) -> Vec<Chain> {
    let payments = scenario
        .payments
        .iter()
        .filter(|payment| payment.time_us.cast_signed() + 10 * SECOND < end_us);
    let chains = payments.filter_map(|payment| {
        let mut nodes = channels.find_path(payment.payer, payment.payee)?;
        nodes.extend::<[NodeId; REPLY_COUNT]>([payment.payer, payment.payee, payment.payer]);
        let (start_us, deadline_us) =
            (payment.time_us.cast_signed(), payment.get_deadline_us().cast_signed());
        Some(Chain { nodes, start_us, deadline_us, is_counter: payment.method == Method::Invoice })
    });
    chains.collect()
}

fn run_chains(engine: &mut Engine<MeshDevice>, chains: &[Chain], end_us: i64) -> Arrivals {
    for (chain_index, chain) in chains.iter().enumerate() {
        if chain.is_counter {
            engine.schedule_command(
                chain.start_us,
                chain.nodes[chain.nodes.len() - 2],
                Command::Announce,
            );
        }
        engine.schedule_command(
            chain.start_us,
            chain.nodes[0],
            Command::Send(Step { chain_index, step: 0 }),
        );
    }
    let mut arrivals = vec![Vec::new(); chains.len()];
    while engine.run_until_event(end_us) {
        while let Some(event) = engine.poll_event() {
            if let EventKind::Report(arrival) = event.kind {
                arrivals[arrival.step.chain_index].push((event.time_us, arrival.hop_count));
            }
        }
    }
    arrivals
}

/// Prints the fate of the messages that had a live path when they were sent, by destination kind.
fn print_messages(scenario: &Scenario, chains: &[Chain], arrivals: &Arrivals, end_us: i64) {
    let mut messages = Vec::new();
    for (chain, arrivals) in chains.iter().zip(arrivals) {
        let send_times =
            [chain.start_us].into_iter().chain(arrivals.iter().map(|arrival| arrival.0));
        for (step, (sent_us, ends)) in send_times.zip(chain.nodes.windows(2)).enumerate() {
            messages.push((
                sent_us,
                ends[0],
                ends[1],
                arrivals.get(step).copied(),
                chain.deadline_us,
            ));
        }
    }
    messages.retain(|message| message.0 + 5 * SECOND < end_us);
    messages.sort_unstable();
    let mut oracle = RadioOracle::new(scenario, end_us.cast_unsigned());
    let mut samples = [Vec::new(), Vec::new()];
    let mut carried = [Vec::new(), Vec::new()];
    let stride = (messages.len() / MAX_JOURNEY_COUNT).max(1);
    for (index, &(sent_us, source, destination, arrival, deadline_us)) in
        messages.iter().enumerate()
    {
        oracle.advance_to(sent_us.cast_unsigned());
        let delay = arrival.map(|(time_us, hop_count)| (time_us - sent_us, hop_count));
        let kind_index = usize::from(scenario.nodes[destination as usize].kind == NodeKind::Phone);
        let limit_us = sent_us + JOURNEY_LIMIT_US;
        match oracle.graph.find_path(source, destination) {
            Some(path) if path.len() > 2 => {
                samples[kind_index].push((delay, path.len() as u64 - 1))
            }
            None if index % stride == 0 && limit_us <= deadline_us.min(end_us) => {
                let earliest_us =
                    oracle.find_journey(source, destination, limit_us.cast_unsigned());
                let delay_us = delay.map_or(i64::MAX, |delay| delay.0);
                carried[kind_index]
                    .extend(earliest_us.map(|time_us| (delay_us, time_us.cast_signed() - sent_us)));
            }
            _ => {}
        }
    }
    for (name, samples) in ["kiosk", "phone"].iter().zip(carried) {
        let get_quartiles = |get: fn(&(i64, i64)) -> i64| {
            [0.25, 0.5, 0.75].map(|quantile| {
                get_quantile(samples.iter().map(get).collect(), quantile).min(9999 * SECOND)
                    / SECOND
            })
        };
        println!(
            "{} sampled messages to a {name} with only a journey: {:.1}% in 20 min; quartiles {:?} s, earliest {:?} s",
            samples.len(),
            get_percent(
                samples.iter().filter(|sample| sample.0 <= JOURNEY_LIMIT_US).count(),
                samples.len()
            ),
            get_quartiles(|sample| sample.0),
            get_quartiles(|sample| sample.1)
        );
    }
    for (name, samples) in ["kiosk", "phone"].iter().zip(samples) {
        let delivered: Vec<_> =
            samples.iter().filter_map(|(delay, shortest)| Some(((*delay)?, *shortest))).collect();
        let get_percent = |limit_us| {
            get_percent(delivered.iter().filter(|s| s.0.0 <= limit_us).count(), samples.len())
        };
        let get_mean = |sum: u64| sum as f64 / delivered.len() as f64;
        println!(
            "{} relayed messages to a {name} with a live path: {:.2}% in 1 s, {:.2}% in 3 s, {:.2}% ever; \
             median {} ms; {:.1} hops, shortest {:.1}",
            samples.len(),
            get_percent(SECOND),
            get_percent(3 * SECOND),
            get_percent(i64::MAX),
            get_quantile(delivered.iter().map(|sample| sample.0.0 / 1000).collect(), 0.5),
            get_mean(delivered.iter().map(|sample| sample.0.1).sum()),
            get_mean(delivered.iter().map(|sample| sample.1).sum()),
        );
    }
}

fn print_chains(chains: &[Chain], arrivals: &Arrivals, end_us: i64) {
    for (name, is_counter) in [("counter chains in 5 s", true), ("chains by the deadline", false)] {
        let limit = |chain: &Chain| {
            if is_counter { chain.start_us + 5 * SECOND } else { chain.deadline_us }
        };
        let selected = chains
            .iter()
            .zip(arrivals)
            .filter(|(c, _)| (c.is_counter || !is_counter) && limit(c) <= end_us);
        let get_durations = |omitted_count: usize| -> Vec<i64> {
            let finished = selected.clone().filter_map(|(chain, arrivals)| {
                let (time_us, _) = *arrivals.get(chain.nodes.len() - 2 - omitted_count)?;
                (time_us <= limit(chain)).then_some((time_us - chain.start_us) / 1000)
            });
            finished.collect()
        };
        let count = selected.clone().count();
        println!(
            "{count} {name}: {:.2}% up to the first reply, {:.2}% complete, median {} ms",
            get_percent(get_durations(REPLY_COUNT - 1).len(), count),
            get_percent(get_durations(0).len(), count),
            get_quantile(get_durations(0), 0.5),
        );
    }
}

fn print_costs(scenario: &Scenario, engine: &mut Engine<MeshDevice>, end_us: i64) {
    let traffic = engine.summarize_traffic(end_us);
    let window_counts = &traffic.overhead_permille_counts;
    let within_count = window_counts[..=50].iter().sum::<u64>() as usize;
    println!(
        "{:?}; {:.3}% of link windows have at most 5% overhead",
        engine.get_frame_counts(),
        get_percent(within_count, window_counts.iter().sum::<u64>() as usize),
    );
    for kind in [NodeKind::Kiosk, NodeKind::Phone] {
        let ids: Vec<usize> =
            (0..scenario.nodes.len()).filter(|id| scenario.nodes[*id].kind == kind).collect();
        let hourly = |id: &usize| {
            traffic.nodes[*id].sent_bytes.cast_signed() * 3600 / (end_us / SECOND) / 1000
        };
        let read = |device: &mut MeshDevice| {
            device.mesh.as_ref().map(|m| (m.get_state_size_bytes(), m.get_statistics()))
        };
        let states: Vec<_> =
            ids.iter().filter_map(|id| engine.visit_device(*id as NodeId, read)).collect();
        let sum =
            |get: fn(&MeshStatistics) -> u64| states.iter().map(|state| get(&state.1)).sum::<u64>();
        println!(
            "{kind:?}: sends {} kB/h (p99 {}), state {} B; forwarded {}, held {}, stalls {}, rate-limited {}, \
             invalid {}; dropped: no route {}, queue {}, hop limit {}; \
             replicas {}, transfers {}, evictions {}",
            get_quantile(ids.iter().map(hourly).collect(), 0.5),
            get_quantile(ids.iter().map(hourly).collect(), 0.99),
            get_quantile(states.iter().map(|state| state.0 as i64).collect(), 0.5),
            sum(|s| s.forwarded_count),
            sum(|s| s.held_count),
            sum(|s| s.link_stall_count),
            sum(|s| s.drop_counts.get_count(DropReason::RateLimit)),
            sum(|s| s.drop_counts.get_count(DropReason::Invalid)),
            sum(|s| s.drop_counts.get_count(DropReason::NoRoute)),
            sum(|s| s.drop_counts.get_count(DropReason::QueueLimit)),
            sum(|s| s.drop_counts.get_count(DropReason::HopLimit)),
            sum(|s| s.bundle_count),
            sum(|s| s.bundle_transfer_count),
            sum(|s| s.bundle_eviction_count),
        );
    }
}

fn get_percent(count: usize, total_count: usize) -> f64 {
    100.0 * count as f64 / total_count.max(1) as f64
}

fn get_quantile(mut values: Vec<i64>, quantile: f64) -> i64 {
    values.sort_unstable();
    values.get((values.len() as f64 * quantile) as usize).copied().unwrap_or(0)
}
