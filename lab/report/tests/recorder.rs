//! The result files of small runs whose figures are worked out by hand.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshpay_base::{Address, Timestamp};
use meshpay_history::PaymentStatus::{self, Committed, Failed, Saved};
use meshpay_history::{
    ChannelName, Entry, Fingerprint, FundingLockChange, LockChange, NodeEvent, NodeTraffic,
    OpenLock, PaymentName, PublicKey, Record, StateCause, Time, Traffic,
};
use meshpay_report::{
    Cause, Error, Recorder, Report, RunMeasurements, RunOptions, check_directory, format_timeline,
};
use meshpay_scenario::{
    Channel, Contact, Contacts, Fault, FaultKind, Method, Node, NodeKind, Payment, Position,
    SECOND_US, Scenario, Settings, merge_contacts,
};
use tempfile::TempDir;

const AMOUNT: u64 = 100;

/// A phone 0 that pays kiosk 1 over their channel during 600 s. Kiosk 2 has no channel.
struct Fixture {
    scenario: Scenario,
    records: Vec<Record>,
    traffic: Traffic,
    directory: TempDir,
}

impl Fixture {
    /// Each contact is `[node_a, node_b, start_s, end_s]`.
    fn new(contacts: &[[u32; 4]]) -> Self {
        let nodes = [NodeKind::Phone, NodeKind::Kiosk, NodeKind::Kiosk].map(Node::new);
        let mut scenario = Scenario::new(Settings::new("test", 600 * SECOND_US), nodes.to_vec());
        scenario.channels.push(Channel::new([0, 1], [100_000, 0]));
        let contacts = contacts.iter().map(|&[node_a, node_b, start_s, end_s]| {
            let [start_us, end_us] = [start_s, end_s].map(|seconds| u64::from(seconds) * SECOND_US);
            Contact { start_us, end_us, node_a, node_b }
        });
        scenario.contacts = Contacts::Stored(merge_contacts(contacts.collect()));
        let directory = TempDir::new().unwrap();
        let mut fixture =
            Self { scenario, records: Vec::new(), traffic: Traffic::default(), directory };
        for node in 0..3 {
            let (address, public_key) = (Address([node as u8; 6]), PublicKey([0; 32]));
            fixture.push(-1.0, Entry::Identity { node, address, public_key, is_dishonest: false });
        }
        fixture
    }

    fn push(&mut self, time_s: f64, entry: Entry) {
        self.records.push(Record { time: Time((time_s * 1e6).round() as i64), entry });
    }

    /// Offers a payment with a timeout of 30 s, and returns its index.
    fn offer_payment(&mut self, time_s: f64, method: Method) -> u32 {
        let index = self.scenario.payments.len() as u32;
        let (time_us, timeout_us) = ((time_s * 1e6) as u64, 30 * SECOND_US);
        let offer =
            Payment { time_us, payer: 0, payee: 1, amount_cents: AMOUNT, timeout_us, method };
        self.scenario.payments.push(offer);
        let (payment, deadline) = (build_payment_name(index), Time::from_us(time_us + timeout_us));
        self.push(
            time_s,
            Entry::Request {
                index,
                payment,
                payer: 0,
                payee: 1,
                amount: AMOUNT,
                deadline,
                is_repeat: false,
            },
        );
        index
    }

    fn push_reply(&mut self, time_s: f64, index: u32, status: PaymentStatus, reason: Option<&str>) {
        let reason = reason.map(str::to_owned);
        self.push(
            time_s,
            Entry::Reply {
                index,
                status,
                reason,
                fee: (status == Saved).then_some(0),
                receipt: None,
            },
        );
    }

    fn save_payment(&mut self, index: u32, paid_s: f64, saved_s: f64) {
        self.push(paid_s, Entry::Paid { index, amount: AMOUNT });
        self.push_reply(saved_s, index, Saved, None);
    }

    /// Starts an attempt of payment 0, and signs its lock.
    fn sign_lock(&mut self, time_s: f64) {
        let (hash, peer) = (Fingerprint([1; 8]), Address([1; 6]));
        let attempt = NodeEvent::Attempt {
            part: None,
            payment: build_payment_name(0),
            hash,
            route: vec![peer],
            fee: 0,
        };
        let lock = NodeEvent::Lock {
            channel: ChannelName([0; 8]),
            peer,
            outgoing: true,
            index: 0,
            hash,
            amount: AMOUNT,
            deadline: Timestamp(0),
            reference: None,
            change: LockChange::Signed,
            cause: None,
        };
        for event in [attempt, lock] {
            self.push(time_s, Entry::Node { node: 0, event });
        }
    }

    /// Reports at both ends a state with or without the lock of `sign_lock`.
    fn push_states(&mut self, time_s: f64, is_locked: bool) {
        for node in 0..2 {
            let lock = OpenLock {
                outgoing: node == 0,
                index: 0,
                hash: Fingerprint([1; 8]),
                amount: AMOUNT,
            };
            let event = NodeEvent::State {
                channel: ChannelName([0; 8]),
                peer: Address([1 - node as u8; 6]),
                cause: StateCause::Updated,
                version: 1 + u64::from(!is_locked),
                state_hash: Fingerprint([0; 8]),
                own_balance: 0,
                peer_balance: 0,
                own_refill: 0,
                peer_refill: 0,
                open_locks: is_locked.then_some(lock).into_iter().collect(),
                reserved_cents: 0,
                pending_list: None,
                countersigned_version: 0,
            };
            self.push(time_s, Entry::Node { node, event });
        }
    }

    fn record_run(&mut self) -> Result<Report, Error> {
        let options = RunOptions { cache_directory: None, ..RunOptions::default() };
        let mut recorder =
            Recorder::start(Arc::new(self.scenario.clone()), options, self.directory.path())?;
        self.records.sort_by_key(|record| record.time);
        self.records.iter().for_each(|record| recorder.push(record.clone()));
        recorder.finish(RunMeasurements { traffic: self.traffic.clone(), ..Default::default() })
    }

    fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.path().join(name)).unwrap()
    }
}

fn build_payment_name(index: u32) -> PaymentName {
    PaymentName(u128::from(index).to_be_bytes())
}

const ALWAYS_LINKED: [[u32; 4]; 1] = [[0, 1, 0, 600]];

#[test]
fn on_time_share_needs_both_clients_and_excludes_the_drain() {
    let mut fixture = Fixture::new(&ALWAYS_LINKED);
    for (time_s, paid_s, saved_s) in [(10.0, 11.0, 15.0), (20.0, 25.1, 21.0), (30.0, 31.0, 35.5)] {
        let index = fixture.offer_payment(time_s, Method::Invoice);
        fixture.save_payment(index, paid_s, saved_s);
    }
    let index = fixture.offer_payment(70.0, Method::Invoice);
    fixture.push_reply(70.25, index, Failed, Some("no_liquidity"));
    for (time_s, saved_s) in [(100.0, 130.0), (590.0, 601.0)] {
        let index = fixture.offer_payment(time_s, Method::Address);
        fixture.push_reply(time_s + 1.0, index, Committed, None);
        fixture.save_payment(index, time_s + 2.0, saved_s);
    }
    let report = fixture.record_run().unwrap();

    let (counter, remote) = (&report.payments.counter, &report.payments.remote);
    assert_eq!(
        (counter.shares.on_time, counter.shares.within_15_s, counter.ceiling.on_time),
        (0.25, 0.75, 1.0)
    );
    assert_eq!((remote.shares.on_time, remote.committed_by_deadline), (0.5, 1.0));
    assert_eq!((counter.receipt_time_s.p50, counter.receipt_time_s.max), (Some(5.0), None));
    assert_eq!(counter.decision_time_s.max, Some(5.5));
    let (paid_s, receipt_s) = (counter.phases.paid_s, counter.phases.receipt_s);
    assert_eq!((paid_s.p50, paid_s.max, receipt_s.max), (Some(1.0), Some(5.1), Some(5.5)));
    let minutes = report.series.minutes.iter().map(|period| period.counter.offered_count);
    assert_eq!(minutes.take(3).collect::<Vec<_>>(), [3, 1, 0]);
    let results = fixture.read_file("results.csv");
    let lines: Vec<_> = results.lines().collect();
    assert!(lines[0].starts_with(
        "index,status,reason,decided_s,finished_s,payee_confirmed_s,hop_count,fee,path,"
    ));
    assert_eq!(lines[4], "3,failed,no_liquidity,70.25,70.25,,,,,false,liquidity,search,0,1,0");
    assert_eq!(lines[5], "4,saved,,101,130,102,,0,,true,,,0,1,0");
}

#[test]
fn payment_is_affordable_unless_earlier_saved_payments_have_spent_the_money() {
    let mut fixture = Fixture::new(&ALWAYS_LINKED);
    fixture.scenario.channels[0].balance_a_cents = 2 * AMOUNT;
    for (time_s, is_saved) in [(10.0, true), (20.0, false), (30.0, true), (40.0, false)] {
        let index = fixture.offer_payment(time_s, Method::Invoice);
        if is_saved {
            fixture.save_payment(index, time_s + 1.0, time_s + 1.0);
        } else {
            fixture.push_reply(time_s + 1.0, index, Failed, Some("no_liquidity"));
        }
    }
    let counter = fixture.record_run().unwrap().payments.counter;

    assert_eq!((counter.shares.on_time, counter.affordable_count), (0.5, 3));
    assert_eq!(counter.on_time_of_affordable, Some(2.0 / 3.0));
    let results = fixture.read_file("results.csv");
    let flags: Vec<_> = results.lines().filter_map(|line| line.rsplit(',').nth(1)).collect();
    assert_eq!(flags, ["is_affordable", "1", "1", "1", "0"]);
}

#[test]
fn cause_follows_the_radio_during_the_longest_wait() {
    let cases = [
        (&[[0, 1, 0, 50]][..], None, Cause::OutsideBound),
        (&[[0, 1, 0, 101]], None, Cause::NoRadioRoute),
        (&[[0, 1, 0, 600], [0, 2, 0, 90]], None, Cause::StaleAddress),
        (&[[0, 1, 0, 600], [0, 2, 0, 60]], None, Cause::Timeout),
        (&ALWAYS_LINKED, Some(110.0), Cause::Queueing),
    ];
    for (contacts, arrival_s, expected) in cases {
        let mut fixture = Fixture::new(contacts);
        fixture.offer_payment(100.0, Method::Invoice);
        fixture.sign_lock(100.1);
        arrival_s.into_iter().for_each(|time_s| fixture.push_states(time_s, true));
        fixture.push_reply(130.0, 0, Failed, Some("timeout"));
        let report = fixture.record_run().unwrap();
        assert_eq!(report.payments.counter.not_on_time_by_cause, BTreeMap::from([(expected, 1)]));
        assert!(fixture.read_file("results.csv").ends_with(&format!("{expected},lock,0,1,0\n")));
    }
}

#[test]
fn payment_without_a_large_enough_path_is_not_blamed_on_the_radio() {
    for (payee, amount_cents, expected) in
        [(1, 100_001, Cause::Liquidity), (2, AMOUNT, Cause::NoChannelPath)]
    {
        let mut fixture = Fixture::new(&[[0, 1, 0, 600], [0, 2, 0, 600]]);
        let index = fixture.offer_payment(100.0, Method::Invoice);
        let offer = &mut fixture.scenario.payments[0];
        (offer.payee, offer.amount_cents) = (payee, amount_cents);
        fixture.push_reply(130.0, index, Failed, Some("no_route"));
        let report = fixture.record_run().unwrap();
        assert_eq!(report.payments.counter.not_on_time_by_cause, BTreeMap::from([(expected, 1)]));
    }
}

#[test]
fn live_mesh_path_is_a_contact_for_the_mesh_share_only() {
    for (path_end_s, expected) in [(210, 1.0), (230, 0.0)] {
        let mut fixture = Fixture::new(&[[0, 2, 200, path_end_s], [1, 2, 0, 600]]);
        fixture.offer_payment(100.0, Method::Address);
        fixture.sign_lock(105.0);
        fixture.push_states(106.0, true);
        fixture.push_states(305.0, false);
        let report = fixture.record_run().unwrap();
        let shares = report.lock_bound;
        assert_eq!((shares.any_order_direct, shares.any_order_mesh), (Some(1.0), Some(expected)));
        assert_eq!(report.load.locked_cent_seconds, 200.0 * AMOUNT as f64);
        let [first, middle] = [10, 20].map(|index| report.load.series[index]);
        assert_eq!((first.open_lock_count, first.overdue_lock_count), (0.5, 0.0));
        assert_eq!((middle.locked_cents, middle.overdue_lock_count), (AMOUNT as f64, 1.0));
    }
}

#[test]
fn locks_that_end_within_30_minutes_after_the_deadline_are_counted() {
    for (duration_s, end_s, expected) in
        [(2000, 1930.0, Some(1.0)), (2000, 1931.0, Some(0.0)), (1929, 200.0, None)]
    {
        let mut fixture = Fixture::new(&ALWAYS_LINKED);
        fixture.scenario.settings.duration_us = duration_s * SECOND_US;
        fixture.offer_payment(100.0, Method::Address);
        fixture.sign_lock(105.0);
        fixture.push_states(106.0, true);
        fixture.push_states(end_s, false);
        assert_eq!(fixture.record_run().unwrap().load.locks_ended_within_30_minutes, expected);
    }
}

#[test]
fn every_share_is_also_given_per_day() {
    let mut fixture = Fixture::new(&[[0, 1, 0, 100_000]]);
    fixture.scenario.settings.duration_us = 100_000 * SECOND_US;
    for (time_s, delay_s) in [(10.0, 1.0), (90_000.0, 1.0), (91_000.0, 10.0)] {
        let index = fixture.offer_payment(time_s, Method::Invoice);
        fixture.save_payment(index, time_s + delay_s, time_s + delay_s);
    }
    let report = fixture.record_run().unwrap();
    let shares = report.series.days.iter().map(|day| day.payments.counter.shares);
    let shares: Vec<_> = shares.map(|shares| (shares.on_time, shares.within_15_s)).collect();
    assert_eq!(shares, [(1.0, 1.0), (0.5, 1.0)]);
    assert!(report.to_string().contains("\n  2        2         50.00% (100.00%)"), "{report}");
}

#[test]
fn voucher_payment_has_its_funding_path_and_frees_what_is_redeemed() {
    let mut fixture = Fixture::new(&ALWAYS_LINKED);
    let (reservation, hash, capacity) = (Fingerprint([2; 8]), Fingerprint([1; 8]), 1000);
    let push_event = |fixture: &mut Fixture, time_s, node, event| {
        fixture.push(time_s, Entry::Node { node, event })
    };
    let route = vec![Address([1; 6])];
    push_event(
        &mut fixture,
        100.0,
        0,
        NodeEvent::Reservation { reservation, route, capacity, fee: 0 },
    );
    for (time_s, total, change) in [
        (100.0, 0, FundingLockChange::Added),
        (300.0, AMOUNT, FundingLockChange::Redeemed),
        (400.0, AMOUNT, FundingLockChange::Ended),
    ] {
        for node in 0..2 {
            let event = NodeEvent::FundingLock {
                channel: ChannelName([0; 8]),
                peer: Address([1 - node as u8; 6]),
                outgoing: node == 0,
                index: 0,
                reservation,
                amount: capacity,
                capacity,
                total,
                reference: None,
                change,
            };
            push_event(&mut fixture, time_s, node, event);
        }
    }
    let index = fixture.offer_payment(200.0, Method::Invoice);
    let payment = build_payment_name(index);
    push_event(
        &mut fixture,
        200.0,
        0,
        NodeEvent::Voucher { payment, hash, reservation, total: AMOUNT, part: None },
    );
    push_event(
        &mut fixture,
        200.05,
        1,
        NodeEvent::SecretReceived { payer: Address([0; 6]), payment, hash },
    );
    fixture.save_payment(index, 200.06, 200.1);
    fixture.offer_payment(500.0, Method::Invoice);
    let report = fixture.record_run().unwrap();

    let figures = &report.payments.counter.virtual_channels;
    assert_eq!((figures.on_time, figures.counter_receipt_time_s.p50), (0.5, Some(0.1)));
    // Four flights of 10 ms, 832 bytes at 250 kbit/s, and three commits of 5 ms.
    assert_eq!(figures.roofline_s, 0.081_624);
    let funds_cents = [5, 15, 35, 45].map(|index| report.load.series[index].funding_cents);
    assert_eq!(funds_cents, [0.0, 1000.0, 900.0, 0.0]);
    assert_eq!(
        (report.load.peak_funding_share, report.load.locked_cent_seconds),
        (Some(0.01), 0.0)
    );
    assert!(fixture.read_file("results.csv").contains(",1,0,0-1,true,,,1,1,0\n"));
}

#[test]
fn burst_is_found_and_an_even_load_has_none() {
    for (gap_s, expected) in [(0.05, Some(200)), (2.0, None)] {
        let mut fixture = Fixture::new(&ALWAYS_LINKED);
        for position in 0..200 {
            let time_s = 100.0 + gap_s * f64::from(position);
            let index = fixture.offer_payment(time_s, Method::Address);
            fixture.save_payment(index, time_s, time_s + if position < 50 { 121.0 } else { 1.0 });
        }
        let burst = fixture.record_run().unwrap().burst;
        assert_eq!(burst.as_ref().map(|burst| burst.payments.offered_count), expected);
        assert_eq!(burst.and_then(|burst| burst.within_120_s_of_ceiling), expected.and(Some(0.75)));
    }
}

#[test]
fn outage_splits_the_payments_at_the_power_loss_and_a_minute_after_the_restart() {
    let mut fixture = Fixture::new(&ALWAYS_LINKED);
    for node in 3..8 {
        fixture.scenario.nodes.push(Node::new(NodeKind::Kiosk));
        let (time_us, duration_us) = (100 * SECOND_US, 30 * SECOND_US);
        fixture.scenario.faults.push(Fault { time_us, node, kind: FaultKind::Reboot, duration_us });
    }
    for time_s in [99.0, 100.0, 189.0, 190.0] {
        fixture.offer_payment(time_s, Method::Invoice);
    }
    let outage = fixture.record_run().unwrap().outage.unwrap();
    let periods = [outage.before, outage.during, outage.after];
    assert_eq!(periods.map(|period| period.counter.offered_count), [1, 2, 1]);
    fixture.scenario.faults.pop();
    assert!(fixture.record_run().unwrap().outage.is_none());
}

#[test]
fn traffic_and_state_figures_follow_the_counters() {
    let mut fixture = Fixture::new(&ALWAYS_LINKED);
    let phone =
        NodeTraffic { sent_bytes: 1000, sent_payment_bytes: 400, originated_payment_bytes: 0 };
    fixture.traffic.nodes = vec![phone, NodeTraffic::default(), NodeTraffic::default()];
    fixture.traffic.overhead_permille_counts = [vec![0; 50], vec![98, 2]].concat();
    for (node, known_channel_count) in [(0, 7), (1, 9)] {
        let (channel_state_bytes, memory_bytes) = (None, None);
        let routing_state_bytes = 100 * known_channel_count;
        fixture.push(
            5.0,
            Entry::Sample {
                node,
                routing_state_bytes,
                known_channel_count,
                resolve_wait_frame_count: Some(node),
                channel_state_bytes,
                memory_bytes,
            },
        );
    }
    let Report { traffic, state, .. } = fixture.record_run().unwrap();
    assert_eq!((traffic.overhead_bytes, traffic.phone_bytes_per_hour.p50), (600, Some(6000.0)));
    assert_eq!(
        (traffic.windows_within_5_percent, traffic.window_overhead_share.p99),
        (Some(0.98), Some(0.051))
    );
    assert_eq!(
        (state.max_known_channel_count, state.phone_routing_state_bytes.max),
        (Some(9), Some(700.0))
    );
    assert_eq!(state.series[0].mean_routing_state_bytes, 800.0);
    assert_eq!(state.max_resolve_wait_frame_count, Some(1));
}

#[test]
fn stored_history_gives_the_same_verdict_and_a_timeline() {
    let mut fixture = Fixture::new(&ALWAYS_LINKED);
    fixture.offer_payment(100.0, Method::Invoice);
    fixture.sign_lock(100.5);
    fixture.push(600.0, Entry::Drain);
    fixture.push(
        601.0,
        Entry::FinalView { node: 1, peer: 0, own_balance: 1, peer_balance: 2, open_lock_count: 3 },
    );
    let report = fixture.record_run().unwrap();
    let (verdict, run) = check_directory(fixture.directory.path()).unwrap();
    assert!(verdict.has_violation());
    assert_eq!(verdict, report.verdict);
    let timeline = format_timeline(&run, 0).unwrap();
    assert!(timeline.contains("+0.500 s  attempt 1: lock 0 -> 1 never ended"), "{timeline}");
    assert_eq!(format_timeline(&run, 1), None);
    assert!(fixture.read_file("final_channels.csv").ends_with("\n0,1,,,2,1,3,,\n"));
    assert!(fixture.read_file("results.csv").contains("\n0,failed,unfinished,"));
}

#[test]
fn invalid_record_fails_the_run_and_leaves_the_earlier_results() {
    let mut fixture = Fixture::new(&[]);
    fixture.record_run().unwrap();
    let old_files = ["report.json", "history.jsonl"].map(|name| fixture.read_file(name));
    fixture.push(1.0, Entry::Restart { node: 9 });
    let Err(Error::InvalidRun { directory, .. }) = fixture.record_run() else { panic!("no error") };
    assert_eq!(["report.json", "history.jsonl"].map(|name| fixture.read_file(name)), old_files);
    assert!(!directory.join("report.json").exists());
    let message = check_directory(&directory).err().unwrap().to_string();
    assert!(
        message.ends_with("history.jsonl, line 6: node 9 is not below node_count"),
        "{message}"
    );
}

#[test]
fn names_stay_text_in_the_page() {
    let name = "</script></title><img src=x>";
    let mut fixture = Fixture::new(&ALWAYS_LINKED);
    fixture.scenario.settings.name = name.to_owned();
    fixture.scenario.nodes[0].name = name.to_owned();
    fixture.scenario.nodes[0].position = Some(Position::default());
    fixture.offer_payment(1.0, Method::Invoice);
    fixture.record_run().unwrap();
    let page = fixture.read_file("report.html");
    assert!(!page.contains("<img"));
    assert!(page.contains("&lt;img src=x&gt;") && page.contains("\\u003cimg src=x>"));
}

#[test]
fn report_has_one_median_and_no_sentence_about_an_undefined_figure() {
    let mut fixture = Fixture::new(&[[0, 1, 0, 600]]);
    for (time_s, duration_s) in [(10.0, 1.0), (20.0, 3.0)] {
        let index = fixture.offer_payment(time_s, Method::Invoice);
        fixture.save_payment(index, time_s + 0.5, time_s + duration_s);
    }
    let index = fixture.offer_payment(30.0, Method::Invoice);
    fixture.push_reply(31.0, index, Failed, Some("no_route"));
    let summary = fixture.record_run().unwrap().to_string();
    assert!(summary.contains("3.00 / - / -"), "{summary}");
    for fragment in ["- of the locks", "-% in path order"] {
        assert!(!summary.contains(fragment), "{summary}");
    }
    assert!(
        fixture
            .read_file("report.html")
            .contains("Median time to the receipt</span><strong>3.00 s")
    );
}
