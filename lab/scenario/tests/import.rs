//! The trace importers, on small traces whose contacts are known.

mod common;

use std::fmt::Write;

use meshpay_scenario::TraceFormat::*;
use meshpay_scenario::*;
use proptest::collection::vec;
use proptest::prelude::*;

/// A node walks 200 m in 100 s past one that stands still; the range is 20 m.
const PASSING: &[&str] = &["0-1 40..60"];

const EXAMPLES: [(TraceFormat, &str, &[&str]); 16] = [
    (
        OneConn,
        "# comment\n\n1 CONN p12 c3 up\n2\tCONN 3 12 UP\n3 C M1 p12 c3 100\n5 CONN p12 c3 Down\n\
         6 CONN 3 4 up\n6 CONN 3 4 down\n7 CONN 4 12 up wifi\n7.5 CONN 4 12 up bt\n8 CONN 4 12 down wifi\n\
         8.5 CONN 3 4 down\n9 C M2 3 4 1\n",
        &["3-12 1..5", "4-12 7..9"],
    ),
    (OneMovement, "1000 1100 0 200 0 9\n1000 a 0 0\n1000 b 100 0\n1100 a 200 0\n", &["a-b 40..60"]),
    (Bonnmotion, "0 0 0 100 200 0\n0 100 0\n", PASSING),
    (Bonnmotion, "#3D\n0 0 0 0 100 200 0 0\n0 100 0 12\n", &["0-1 42..58"]),
    (
        Ns2,
        "$ns_ at 0 \"$node_(0) setdest 200 0 2\"\n$node_(1) set X_ 100\n$node_(1) set Z_ 0\n\
         $god_ set-dist 0 1 2\n$ns_ at 5 \"$god_ set-dist 0 1 1\"\n# $ns_ at 1 \"$node_(0) setdest 0 0 0\"\n",
        PASSING,
    ),
    (
        Ns2,
        "$node_(1) set X_ 100\n$ns_ at 50 \"$node_(0) setdest 0 0 2\"\n$ns_ at 0 \"$node_(0) setdest 200 0 2\"\n\
         $ns_ at 70 \"$node_(1) set X_ 50\"\n",
        &["0-1 40..60", "0-1 70..85"],
    ),
    (
        Sociopatterns,
        "1300000020 90 7\n1300000040 7 90\n1300000080\t7\t90\tA\tB\n",
        &["7-90 0..40", "7-90 60..80"],
    ),
    (Sociopatterns, "t,i,j\r\n40,1,2\r\n", &["1-2 0..20"]),
    (Csv, "node_a,node_b,start_s,end_s\nann,bob,5,8\nbob,ann,8,9.5\n", &["ann-bob 5..9.5"]),
    (Sociopatterns, "Badges, day 1\nJ;I;T\n2;1;40,5\n# pause\n1.0;02;60,5\n", &["1-2 0..40"]),
    (Sociopatterns, "Badges, by hall, day 1\n\ni j t\n1 2 40\n", &["1-2 0..20"]),
    (OneConn, "0,5 CONN 1 2 up\n2,25 CONN 1 2 down\n", &["1-2 0.5..2.25"]),
    (Csv, "Contacts;;;\nStart;End;A;B\n5,5;1.200;Zo\u{eb};Bo\n", &["Bo-Zo\u{eb} 5.5..1200"]),
    (Csv, "start,end,a,b\n5,8,Zo\u{eb},Bo\n8,9,BO,zoe\u{308}\n", &["Bo-Zo\u{eb} 5..9"]),
    (Csv, "Time;ID;X;Y\n100;0;200;0\n0;0;0;0\n0;1;100;0\n", PASSING),
    (
        Csv,
        "time_step,user1_id,user2_id,distance_m\n192,1,2,20\n193,1,2,3\n194,1,2,21",
        &["1-2 57300..57600", "1-2 86400..86700"],
    ),
];

fn create_options(format: TraceFormat) -> ImportOptions {
    ImportOptions { range_m: Some(20.0), ..ImportOptions::new(format) }
}

fn import_text(text: impl AsRef<[u8]>, options: &ImportOptions) -> Result<Scenario, Error> {
    import_with_notes(text, options).map(|import| import.scenario)
}

fn import_with_notes(text: impl AsRef<[u8]>, options: &ImportOptions) -> Result<Import, Error> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("trace.txt");
    std::fs::write(&path, text).unwrap();
    import_trace(&path, options)
}

fn format_contacts(scenario: &Scenario) -> Vec<String> {
    let contacts = scenario.iter_contacts().map(|contact| {
        let [first, second] =
            [contact.node_a, contact.node_b].map(|id| &scenario.nodes[id as usize].name);
        format!(
            "{first}-{second} {}..{}",
            format_seconds(contact.start_us),
            format_seconds(contact.end_us)
        )
    });
    contacts.collect()
}

fn reload_scenario(scenario: &Scenario) -> Scenario {
    let directory = tempfile::tempdir().unwrap();
    scenario.write(directory.path()).unwrap();
    Scenario::load(directory.path()).unwrap()
}

#[test]
fn every_format_gives_its_contacts_and_a_loadable_scenario() {
    for (format, text, expected) in EXAMPLES {
        let scenario = import_text(text, &create_options(format)).unwrap();
        assert_eq!(format_contacts(&scenario), expected, "{text}");
        assert_eq!(scenario.payments.len(), 3 * scenario.nodes.len());
        assert_eq!(reload_scenario(&scenario), scenario);
    }
}

#[test]
fn ids_differ_in_letter_case_only_on_request() {
    let text = "start,end,a,b\n0,9,x,0e1\n0,9,X,0e2\n";
    for (has_case_sensitive_ids, node_count) in [(false, 3), (true, 4)] {
        let options = ImportOptions { has_case_sensitive_ids, ..create_options(Csv) };
        assert_eq!(import_text(text, &options).unwrap().nodes.len(), node_count);
    }
}

#[test]
fn ids_that_differ_only_in_final_punctuation_are_ambiguous() {
    for [first, second] in [["Ana", "ana."], ["Ana.", "Ana"]] {
        let text = format!("start,end,a,b\n0,9,{first},1.1.11\n0,9,{second},1.11.1\n");
        let error = import_text(&text, &create_options(Csv)).err().map(|it| it.to_string());
        let expected = format!("{first:?} and {second:?} differ only in their final punctuation");
        assert!(error.as_ref().is_some_and(|it| it.contains(&expected)), "{error:?}");
        let options = ImportOptions { has_case_sensitive_ids: true, ..create_options(Csv) };
        assert_eq!(import_text(&text, &options).unwrap().nodes.len(), 4);
    }
}

#[test]
fn options_select_the_window_and_the_workload() {
    let workload = WorkloadOptions {
        kiosk_count: Some(0),
        payment_count: Some(50),
        counter_share: 1.0,
        timeout_s: Some(7.0),
        ..WorkloadOptions::default()
    };
    let options = ImportOptions {
        start_s: Some(30.0),
        duration_s: Some(25.0),
        workload,
        ..create_options(Bonnmotion)
    };
    let scenario = import_text(EXAMPLES[2].1, &options).unwrap();
    assert_eq!(format_contacts(&scenario), ["0-1 10..25"]);
    assert_eq!(scenario.nodes[0].get_position(0), Some(Position { x_m: 60.0, y_m: 0.0 }));
    assert!(scenario.nodes.iter().all(|node| node.kind == NodeKind::Phone));
    assert_eq!((scenario.channels.len(), scenario.payments.len()), (1, 50));
    for payment in &scenario.payments {
        assert_eq!((payment.method, payment.timeout_us), (Method::Invoice, 7 * SECOND_US));
        assert!((11..25).contains(&(payment.time_us / SECOND_US)));
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let cases = [
        (OneConn, "1 CONN 1 2 up\n2 CONN 1 2 sideways", "line 2: state is \"sideways\""),
        (OneConn, "1 CONN p1 c1 up", "has 1 nodes"),
        (OneMovement, "0 a 0 0\n", "line 1: 4 fields"),
        (Bonnmotion, "0 0 0\r\n0 0 0 5 1\r\n", "line 2: 5 numbers"),
        (Bonnmotion, "9 0 0 8 0 0", "expected ascending times"),
        (Bonnmotion, "0 0 0 9 0 0\n0 1 1", "--range-m is required"),
        (Ns2, "$node_(0) setdest 1 1 -1", "line 1: speed is \"-1\""),
        (Sociopatterns, "20 1 2\n4O 1 2", "line 2: t is \"4O\""),
        (Sociopatterns, "#DIV/0!,1,2\n20,1,2", "line 1: t is \"#DIV/0!\""),
        (Sociopatterns, "20,,2,A,B", "line 1: i is \"\""),
        (Sociopatterns, "32.520;1;2", "could be 32.52 or 32520"),
        (Sociopatterns, "0 10.5 20 9 0 0", "line 1: i is \"10.5\"; expected a node id"),
        (Sociopatterns, "time_step,user1_id,user2_id\n1,2,3", "use --format csv"),
        (Bonnmotion, "20 1 2\n40 1 2", "as in a SocioPatterns file"),
        (
            Sociopatterns,
            "row,when,day,who,whom\n0,20,1,7,9",
            "does not say which columns are t, i and j",
        ),
        (Sociopatterns, "who,whom,time\n7,9,20", "does not say which columns are t, i and j"),
        (Sociopatterns, "", "has 0 nodes"),
        (Csv, "from,to\n1,2", "must name the columns start_s,end_s,node_a,node_b or"),
        (Csv, "start,end,a,b\n1700000000,1700000005,1,2", "pass --start-s"),
    ];
    for (format, text, expected) in cases {
        let message = import_text(text, &ImportOptions::new(format)).unwrap_err().to_string();
        assert!(message.contains("trace.txt") && message.contains(expected), "{message}");
    }
}

#[test]
fn sociopatterns_columns_are_found_by_name() {
    for text in [
        ",contact_time,day,id1,id2\n0,20,1,7,9\n1,40,1,9,7\n",
        "\"t\" \"i\" \"j\"\n\"1\" 20 7 9\n\"2\" 40 9 7\n",
        "\tid1\tid2\ttime\n0\t7\t9\t20\n1\t9\t7\t40\n",
        "# timestamp,user_a,user_b,rssi\n20,7,9,-80\n20,7,-1,0\n40,9,7,-71\n",
        "when who whom\n20 7 9\n40 9 7\n",
    ] {
        let scenario = import_text(text, &ImportOptions::new(Sociopatterns)).unwrap();
        assert_eq!(format_contacts(&scenario), ["7-9 0..40"], "{text}");
        assert_eq!(scenario.nodes.len(), 2, "{text}");
    }
    let numbered: String = (0..20).map(|index| format!("{index},{},7,9\n", 20 * index)).collect();
    let error = import_text(numbered, &ImportOptions::new(Sociopatterns)).unwrap_err();
    assert!(error.to_string().contains("counts the rows"), "{error}");
}

#[test]
fn few_odd_rows_are_skipped_and_counted() {
    let cases = [
        (Sociopatterns, "", "20 1 2\n", "x 8 9\n40 1\n", "20 1 1\n", "1-2 0..20"),
        (
            Csv,
            "start,end,a,b\n",
            "0,20,1,2\n",
            "9,3,8,9\n0,5,8,9,extra\n",
            "0,9,1,NA\n",
            "1-2 0..20",
        ),
        (
            OneConn,
            "20 CONN 1 2 down\n",
            "0 CONN 1 2 up\n",
            "99 CONN 8 9 u\n99\n",
            "1 CONN 2 2 up\n",
            "1-2 0..20",
        ),
        (Csv, "t,id,x,y\n20,2,0,0\n", "0,1,5,0\n", "NA,8,0,0\n9,9,,0\n", "3,,,\n", "1-2 0..20"),
    ];
    for (format, header, good_row, malformed_rows, vacant_row, expected) in cases {
        let build_text = |good_count| {
            [header, &good_row.repeat(good_count), malformed_rows, vacant_row].concat()
        };
        let import = import_with_notes(build_text(20), &create_options(format)).unwrap();
        assert_eq!(format_contacts(&import.scenario), [expected]);
        assert_eq!(
            (import.scenario.nodes.len(), import.scenario.settings.duration_us),
            (2, 20 * SECOND_US)
        );
        let [malformed, vacant] = &import.notes[..] else { panic!("{:?}", import.notes) };
        assert!(
            malformed.starts_with("Skipped 2 of 2") && malformed.contains(", line 2"),
            "{malformed}"
        );
        assert!(vacant.starts_with("Skipped 1 of 2"), "{vacant}");
        assert!(import_text(build_text(10), &create_options(format)).is_err());
    }
    let ambiguous = ["20;1;2\n".repeat(20), "32.520;1;2\n".into()].concat();
    let error = import_text(ambiguous, &create_options(Sociopatterns)).unwrap_err();
    assert!(error.to_string().contains("line 21: t is \"32.520\", which could be"), "{error}");
}

#[test]
fn detections_last_one_scan_interval() {
    let cases = [
        (
            "0,240,1,2\n600,600,1,2\n900,1260,1,2",
            None,
            &["1-2 0..360", "1-2 600..720", "1-2 900..1380"][..],
            "interval of 120 s",
        ),
        (
            "0,241,1,2\n600,600,1,2\n900,1260,1,2",
            None,
            &["1-2 0..241", "1-2 900..1260"],
            "Skipped 1 of 3",
        ),
        ("0,241,1,2\n600,600,1,2", Some(100.0), &["1-2 0..341", "1-2 600..700"], ""),
        ("0,240,1,2\n600,600,1,2", Some(0.0), &["1-2 0..240"], "Skipped 1 of 2"),
    ];
    for (rows, step_s, expected, expected_note) in cases {
        let options = ImportOptions { step_s, ..ImportOptions::new(Csv) };
        let import = import_with_notes(format!("start,end,a,b\n{rows}"), &options).unwrap();
        assert_eq!(format_contacts(&import.scenario), expected);
        assert!(import.notes.concat().contains(expected_note), "{:?}", import.notes);
    }
}

#[test]
fn sampled_vehicles_exist_only_between_their_first_and_last_record() {
    // Vehicles 1 and 2 are recorded each second beside node 0, which is only placed.
    let mut ns2 = "$node_(0) set X_ 0\n".to_owned();
    let mut csv = "timestep_time;vehicle_id;vehicle_x;vehicle_y\n0;0;0;0\n".to_owned();
    for (id, times_s) in [(1, 0..=10), (2, 30..=40)] {
        for time_s in times_s {
            writeln!(ns2, "$ns_ at {time_s} \"$node_({id}) setdest 0 0 0.00\"").unwrap();
            writeln!(csv, "{time_s};{id};0;0").unwrap();
        }
    }
    for (format, text) in [(Ns2, ns2), (Csv, csv)] {
        let import = import_with_notes(&text, &create_options(format)).unwrap();
        assert_eq!(format_contacts(&import.scenario), ["0-1 0..10", "0-2 30..40"]);
        assert!(import.notes[0].starts_with("2 of 3 nodes have no contacts before"));
        let options = ImportOptions { presence: Presence::Always, ..create_options(format) };
        let contacts = format_contacts(&import_text(&text, &options).unwrap());
        assert_eq!(contacts, ["0-1 0..40", "0-2 0..40", "1-2 0..40"]);
    }
}

#[test]
fn huge_inputs_are_refused_before_they_are_parsed() {
    use std::io::Write as _;

    let options = ImportOptions::new(Csv);
    let error = import_text(",".repeat(1 << 20), &options).unwrap_err();
    assert!(error.to_string().contains("line 1: a row of more than 262144 bytes"), "{error}");
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
    encoder.write_all(&vec![b','; 1 << 20]).unwrap();
    let file = tempfile::Builder::new().suffix(".csv.gz").tempfile().unwrap();
    std::fs::write(&file, encoder.finish().unwrap().repeat(200)).unwrap();
    let error = import_trace(file.path(), &options).unwrap_err();
    assert!(error.to_string().contains("expands more than 100 times"), "{error}");
}

proptest! {
    #![proptest_config(common::get_proptest_config())]

    #[test]
    fn movement_contacts_match_sampled_distances(nodes in vec(vec((1..30u64, 0..90u8, 0..90u8), 1..6), 2..6)) {
        let mut text = String::new();
        for legs in nodes {
            let mut time_s = 0;
            for (length_s, x_m, y_m) in legs {
                time_s += length_s;
                write!(text, "{time_s} {x_m} {y_m} ").unwrap();
            }
            text.push('\n');
        }
        let mut options = create_options(Bonnmotion);
        options.workload.payment_count = Some(0);
        let scenario = import_text(text, &options).unwrap();
        for time_us in (0..scenario.settings.duration_us).step_by(333_333) {
            let get_position = |node: NodeId| scenario.nodes[node as usize].get_position(time_us).unwrap();
            for pair in (0..scenario.nodes.len() as NodeId).flat_map(|second| (0..second).map(move |first| (first, second))) {
                let distance_m = get_position(pair.0).get_distance_m(get_position(pair.1));
                let has_contact = scenario.iter_contacts().any(|c| (c.node_a, c.node_b) == pair && (c.start_us..c.end_us).contains(&time_us));
                prop_assert!(has_contact == (distance_m <= 20.0) || (distance_m - 20.0).abs() < 1e-3);
            }
        }
    }

    #[test]
    fn edited_trace_gives_an_error_or_a_loadable_scenario(
        (format, text, _) in prop::sample::select(&EXAMPLES[..]),
        position in any::<prop::sample::Index>(),
        removed_count in 0..4usize,
        inserted in "[-0-9.e,;#\"\n\r ()a-z\u{e9}]{0,4}|9{5,25}",
    ) {
        let (mut bytes, start) = (Vec::from(text), position.index(text.len()));
        bytes.splice(start..text.len().min(start + removed_count), inserted.bytes());
        match import_text(bytes, &create_options(format)) {
            Ok(scenario) => prop_assert_eq!(reload_scenario(&scenario).contacts, scenario.contacts),
            Err(error) => prop_assert!(!matches!(error, Error::Io { .. }), "{}", error),
        }
    }
}
