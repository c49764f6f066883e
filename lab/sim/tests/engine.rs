//! The engine's clocks, faults and determinism, with a device that reports every input.

use std::time::Duration;

use meshpay_base::{Instant, LinkId, NodeKind};
use meshpay_emulator::model::LinkEventKind;
use meshpay_scenario::{
    Contact, Contacts, Fault, FaultKind, GeneratorOptions, Node, NodeId, Preset, Scenario,
    Settings, generate_scenario,
};
use meshpay_sim::engine::{
    Context, Device, Engine, EngineOptions, EventKind, Input, get_wall_time,
};

const MS: i64 = 1000;

#[derive(Debug)]
enum Command {
    SetTimer(Duration),
    ScheduleClockRead(u64),
    ReadClock,
    CountLinks,
    /// Sends frames of 500 bytes, one after the other.
    SendFrames(u32),
    Crash,
    SetRadio(bool),
    Panic,
}

/// Reports its inputs. With `is_relay` it also greets each neighbor and passes frames on, so that
/// every report depends on the order of earlier ones.
#[derive(Default)]
struct Probe {
    is_relay: bool,
    links: Vec<LinkId>,
    deadline: Option<Instant>,
    unsent_count: u32,
    received_count: usize,
}

impl Probe {
    fn send_next_frame(&mut self, context: &mut Context<'_, Command, String>) {
        if self.unsent_count > 0 {
            self.unsent_count -= 1;
            context.send_frame(self.links[0], vec![0; 500], 0);
        }
    }
}

impl Device for Probe {
    type Command = Command;
    type Report = String;

    fn handle_input(&mut self, context: &mut Context<'_, Command, String>, input: Input<Command>) {
        let now = context.get_now();
        match input {
            Input::Command(Command::CountLinks) => {
                context.send_report(format!("{} links", self.links.len()));
            }
            Input::Suspend | Input::Resume => {}
            Input::PowerOn => context.send_report("on".into()),
            Input::PowerLoss(_) => *self = Self { is_relay: self.is_relay, ..Self::default() },
            Input::Link(link, LinkEventKind::Up { .. }) => {
                self.links.push(link);
                if self.is_relay {
                    context.send_frame(link, vec![5], 0);
                }
            }
            Input::Link(link, LinkEventKind::Down) => self.links.retain(|other| *other != link),
            Input::Link(link, LinkEventKind::Frame(bytes)) => {
                assert!(self.links.contains(&link), "a frame came on a link that is not up");
                self.received_count += 1;
                context.send_report(format!("frame {}", bytes[0]));
                if bytes[0] > 0 {
                    context.send_frame(
                        self.links[self.received_count % self.links.len()],
                        vec![bytes[0] - 1],
                        0,
                    );
                    self.deadline = Some(now.monotonic + Duration::from_millis(bytes[0].into()));
                }
            }
            Input::Link(_, LinkEventKind::Drained) => self.send_next_frame(context),
            Input::Timeout => {
                self.deadline = None;
                context.send_report("timeout".into());
            }
            Input::Command(Command::SetTimer(delay)) => self.deadline = Some(now.monotonic + delay),
            Input::Command(Command::ScheduleClockRead(delay_us)) => {
                context.schedule_command(delay_us, Command::ReadClock)
            }
            Input::Command(Command::ReadClock) => {
                let wall_s = now.wall.0.cast_signed() - get_wall_time(0).0.cast_signed();
                context.send_report(format!(
                    "monotonic {} ms, wall {wall_s} s",
                    now.monotonic.0 / 1000
                ));
            }
            Input::Command(Command::SendFrames(count)) => {
                self.unsent_count = count;
                self.send_next_frame(context);
            }
            Input::Command(Command::Panic) => panic!("the probe was told to panic"),
            Input::Command(Command::SetRadio(is_enabled)) => context.set_radio_enabled(is_enabled),
            Input::Command(Command::Crash) => context.inject_fault(FaultKind::Reboot, 0),
        }
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        self.deadline
    }
}

fn collect_reports(engine: &mut Engine<Probe>, until_us: i64) -> Vec<(i64, NodeId, String)> {
    let mut reports = Vec::new();
    while engine.run_until_event(until_us) {
        while let Some(event) = engine.poll_event() {
            if let EventKind::Report(text) = event.kind {
                reports.push((event.time_us, event.node, text));
            }
        }
    }
    reports
}

/// Runs two linked nodes for a storm of 100 s. Faults are `(start_ms, duration_ms, kind)` of node 0,
/// commands are `(time_ms, node, command)`. Returns what node 0 reports from time 0 on.
fn run_pair(
    faults: &[(u64, u64, FaultKind)],
    commands: Vec<(i64, NodeId, Command)>,
) -> Vec<String> {
    let mut settings = Settings::new("test", 100_000_000);
    settings.link.loss_rate = 0.0;
    settings.link.setup_us = 0;
    let mut scenario = Scenario::new(settings, vec![Node::new(NodeKind::Phone); 2]);
    scenario.contacts =
        Contacts::Stored(vec![Contact { start_us: 0, end_us: 100_000_000, node_a: 0, node_b: 1 }]);
    for &(start_ms, duration_ms, kind) in faults {
        scenario.faults.push(Fault {
            time_us: start_ms * 1000,
            node: 0,
            kind,
            duration_us: duration_ms * 1000,
        });
    }
    let mut engine =
        Engine::new(&scenario, EngineOptions::default(), vec![Probe::default(), Probe::default()]);
    for (time_ms, node, command) in commands {
        engine.schedule_command(time_ms * MS, node, command);
    }
    let reports = collect_reports(&mut engine, 200_000 * MS).into_iter();
    let reports = reports.filter(|(time_us, node, _)| *time_us >= 0 && *node == 0);
    reports.map(|(time_us, _, text)| format!("{}: {text}", time_us / MS)).collect()
}

#[test]
fn only_the_latest_deadline_fires() {
    let set_timer =
        |time_ms, delay_ms| (time_ms, 0, Command::SetTimer(Duration::from_millis(delay_ms)));
    let commands =
        vec![set_timer(0, 500), set_timer(100, 900), set_timer(2000, 900), set_timer(2100, 3)];
    assert_eq!(run_pair(&[], commands), ["1000: timeout", "2103: timeout"]);
}

#[test]
fn node_is_down_while_any_fault_holds_and_at_most_until_the_storm_ends() {
    let faults = [
        (1000, 3000, FaultKind::Reboot),
        (2000, 5000, FaultKind::EmptyDisk),
        (90_000, 50_000, FaultKind::Reboot),
    ];
    let commands = vec![(5000, 0, Command::ReadClock), (8000, 0, Command::ReadClock)];
    assert_eq!(
        run_pair(&faults, commands),
        ["7000: on", "8000: monotonic 1000 ms, wall 8 s", "100000: on"]
    );
}

#[test]
fn power_loss_cancels_the_commands_that_the_device_scheduled() {
    let commands = vec![(0, 0, Command::ScheduleClockRead(5_000_000)), (1000, 0, Command::Crash)];
    assert_eq!(run_pair(&[], commands), ["1000: on"]);
}

#[test]
fn link_returns_after_a_restart_within_one_window() {
    let commands = vec![(1000, 0, Command::Crash), (2000, 1, Command::SendFrames(1))];
    assert_eq!(run_pair(&[], commands), ["1000: on", "2026: frame 0"]);
}

#[test]
fn skews_add_up_and_move_only_the_wall_clock() {
    let skew = |offset_us| FaultKind::ClockSkew { offset_us };
    let faults = [(1000, 9000, skew(100_000_000)), (2000, 2000, skew(-30_000_000))];
    let commands = [3000, 5000, 11_000].map(|time_ms| (time_ms, 0, Command::ReadClock));
    let expected = [
        "3000: monotonic 63000 ms, wall 73 s",
        "5000: monotonic 65000 ms, wall 105 s",
        "11000: monotonic 71000 ms, wall 11 s",
    ];
    assert_eq!(run_pair(&faults, commands.into()), expected);
}

#[test]
fn pause_delays_commands_timers_and_at_most_64_kib_of_frames() {
    let commands = vec![
        (0, 0, Command::SetTimer(Duration::from_secs(2))),
        (1500, 0, Command::ReadClock),
        (2000, 1, Command::SendFrames(200)),
    ];
    let mut expected = vec!["21000: monotonic 81000 ms, wall 21 s"];
    expected.extend(["21000: frame 0"; 64 * 1024 / 500]);
    expected.push("21000: timeout");
    assert_eq!(run_pair(&[(1000, 20_000, FaultKind::Pause)], commands), expected);
}

#[test]
fn suspend_ends_the_links_while_the_boot_time_and_wall_clocks_run() {
    let commands = vec![
        (0, 0, Command::SetTimer(Duration::from_secs(2))),
        (1500, 0, Command::ReadClock),
        (2000, 1, Command::SendFrames(1)),
        (5000, 0, Command::CountLinks),
        (22_500, 0, Command::CountLinks),
    ];
    let expected = [
        "21000: monotonic 81000 ms, wall 21 s",
        "21000: 0 links",
        "21000: timeout",
        "22500: 1 links",
    ];
    assert_eq!(run_pair(&[(1000, 20_000, FaultKind::Suspend)], commands), expected);
}

#[test]
fn thread_count_and_lag_change_nothing_and_the_seed_does() {
    let options =
        GeneratorOptions { duration_s: Some(120.0), ..GeneratorOptions::new(Preset::Village, 1) };
    let mut scenario = generate_scenario(&options).unwrap();
    let build_fault = |node: NodeId| Fault {
        time_us: u64::from(node) * 300_000,
        node,
        kind: [FaultKind::Reboot, FaultKind::Pause][node as usize % 2],
        duration_us: u64::from(node % 5) * 700_000,
    };
    scenario.faults = (0..scenario.nodes.len() as NodeId).map(build_fault).collect();
    let run_village = |seed, thread_count, lag_us| {
        let devices = scenario.nodes.iter().map(|_| Probe { is_relay: true, ..Probe::default() });
        let options = EngineOptions { seed, thread_count, ..EngineOptions::default() };
        let mut engine = Engine::new(&scenario, options, devices.collect());
        engine.set_max_lag_us(lag_us);
        let reports = collect_reports(&mut engine, 130_000 * MS);
        (reports, engine.get_frame_counts(), engine.summarize_traffic(130_000 * MS))
    };
    let expected = run_village(1, 1, 0);
    assert!(expected.0.len() > 10_000 && expected.0.is_sorted_by_key(|(time_us, ..)| *time_us));
    for (thread_count, lag_us) in
        [(2, 0), (1, 1_000_000), (2, 100_000), (5, 1_000_000), (16, 1_000_000)]
    {
        let result = run_village(1, thread_count, lag_us);
        assert!(
            result == expected,
            "{thread_count} threads and a lag of {lag_us} us change the run"
        );
    }
    assert!(run_village(2, 1, 0) != expected);
}

/// Returns the reports of a village of relays, after `prepare` has scheduled its commands.
fn run_relays(
    thread_count: usize,
    device_rate_bps: Option<u64>,
    prepare: impl Fn(&mut Engine<Probe>, NodeId),
) -> Vec<(i64, NodeId, String)> {
    let options =
        GeneratorOptions { duration_s: Some(60.0), ..GeneratorOptions::new(Preset::Village, 2) };
    let mut scenario = generate_scenario(&options).unwrap();
    scenario.settings.link.device_rate_bps = device_rate_bps;
    let devices = scenario.nodes.iter().map(|_| Probe { is_relay: true, ..Probe::default() });
    let options = EngineOptions { thread_count, ..EngineOptions::default() };
    let mut engine = Engine::new(&scenario, options, devices.collect());
    engine.set_max_lag_us(1_000_000);
    (0..scenario.nodes.len() as NodeId).for_each(|node| prepare(&mut engine, node));
    collect_reports(&mut engine, 60_000 * MS)
}

#[test]
fn thread_count_changes_nothing_with_switched_radios_or_device_caps() {
    let switch_radio = |engine: &mut Engine<Probe>, node: NodeId| {
        for index in 0..20 {
            let time_us = i64::from(node) * 7919 + index * (300 + i64::from(node % 9) * 300) * MS;
            engine.schedule_command(time_us, node, Command::SetRadio(index % 2 == 1));
        }
    };
    for device_rate_bps in [None, Some(20_000)] {
        let expected = run_relays(1, device_rate_bps, switch_radio);
        assert!(expected.len() > 10_000);
        assert!(run_relays(6, device_rate_bps, switch_radio) == expected);
    }
}

#[test]
#[should_panic(expected = "the probe was told to panic")]
fn panic_of_a_device_on_any_thread_ends_the_run() {
    run_relays(4, None, |engine, node| {
        if node == 17 {
            engine.schedule_command(5000 * MS, node, Command::Panic);
        }
    });
}

#[test]
fn radio_that_is_switched_within_an_epoch_keeps_the_times_of_its_links() {
    let mut settings = Settings::new("test", 100_000_000);
    settings.link.loss_rate = 0.0;
    let mut scenario = Scenario::new(settings, vec![Node::new(NodeKind::Phone); 2]);
    scenario.contacts =
        Contacts::Stored(vec![Contact { start_us: 0, end_us: 100_000_000, node_a: 0, node_b: 1 }]);
    let devices = vec![Probe::default(), Probe::default()];
    let mut engine = Engine::new(&scenario, EngineOptions::default(), devices);
    engine.set_max_lag_us(1_000_000);
    engine.schedule_command(1100 * MS, 0, Command::SetRadio(false));
    engine.schedule_command(1200 * MS, 1, Command::SendFrames(1));
    engine.schedule_command(5100 * MS, 0, Command::SetRadio(true));
    for time_ms in [3099, 3101, 6099, 6101] {
        engine.schedule_command(time_ms * MS, 1, Command::CountLinks);
    }
    let reports = collect_reports(&mut engine, 9000 * MS).into_iter().skip(2);
    let texts = Vec::from_iter(reports.map(|(_, _, text)| text));
    assert_eq!(texts, ["1 links", "0 links", "0 links", "1 links"]);
}
