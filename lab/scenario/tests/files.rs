//! Loading and writing scenario directories, and the fault timeline.

mod common;

use std::fs;
use std::io::Write;

use meshpay_scenario::*;
use proptest::prelude::*;

const FILES: [(&str, &str); 9] = [
    ("scenario.toml", "name = \"test\"\nduration_s = 100\nunknown = 1\n[link]\nlatency_ms = 2.5\n"),
    ("nodes.csv", "id,kind,name\n1,phone,\"Ana, Jr\"\n0,kiosk,Well\n2,phone,\n"),
    ("channels.csv", "node_a,node_b,balance_a,balance_b\n0,1,500,0\n2,1,7,8\n"),
    (
        "contacts.csv",
        "start_s,end_s,node_a,node_b\n5,200,1,2\n10.5,20,1,0\n0,10.5,0,1\n30,30,0,2\n",
    ),
    (
        "payments.csv",
        "time_s,payer,payee,amount,timeout_s,method\n9,0,1,5,30,invoice\n1.25,2,0,6,600,address\n",
    ),
    (
        "faults.csv",
        "time_s,node,kind,duration_s,value\n12,1,stale_disk,4,3\n10,1,reboot,3,\n40,1,empty_disk,0,\n\
         1,2,clock_skew,9,-2.5\n5,2,clock_skew,9,60\n7,0,pause,1,\n",
    ),
    ("waypoints.csv", "time_s,node,x_m,y_m\n10,1,20,-4\n0,1,0,0\n"),
    ("uplinks.csv", "start_s,end_s,node\n20,30,0\n5,5,1\n10,20,0\n50,60.5,0\n"),
    ("accounts.csv", "node,balance\n2,700\n1,0\n"),
];

/// Loads [`FILES`] after `edit_file`, which maps a file's name and text to its bytes.
fn load_files(edit_file: impl Fn(&str, &str) -> Vec<u8>) -> Result<Scenario, Error> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in FILES {
        fs::write(directory.path().join(name), edit_file(name, text)).unwrap();
    }
    Scenario::load(directory.path())
}

fn load_example() -> Scenario {
    load_files(|_, text| text.into()).unwrap()
}

fn create_interval(start_s: u64, end_s: u64) -> Interval {
    Interval { start_us: start_s * SECOND_US, end_us: end_s * SECOND_US }
}

#[test]
fn loader_merges_clips_and_applies_defaults() {
    let scenario = load_example();
    assert_eq!(
        scenario.settings.link,
        LinkSettings { latency_us: 2500, ..LinkSettings::default() }
    );
    assert_eq!(
        (scenario.settings.max_hop_count, scenario.settings.pre_storm_us),
        (6, 60 * SECOND_US)
    );
    assert_eq!(
        (scenario.nodes[0].kind, scenario.nodes[1].name.as_str()),
        (NodeKind::Kiosk, "Ana, Jr")
    );
    assert_eq!(
        scenario.nodes[1].get_position(5 * SECOND_US),
        Some(Position { x_m: 10.0, y_m: -2.0 })
    );
    let contacts: Vec<_> =
        scenario.iter_contacts().map(|c| (c.start_us, c.end_us, c.node_a, c.node_b)).collect();
    assert_eq!(contacts, [(0, 20_000_000, 0, 1), (5_000_000, 100_000_000, 1, 2)]);
    assert_eq!(
        scenario.payments.iter().map(|p| p.time_us).collect::<Vec<_>>(),
        [9_000_000, 1_250_000]
    );
}

#[test]
fn uplink_windows_merge_and_empty_rows_are_dropped() {
    let scenario = load_example();
    assert_eq!(Vec::from_iter(scenario.uplinks.iter_nodes()), [0]);
    let states =
        [9, 10, 20, 30, 60, 61].map(|time_s| scenario.uplinks.is_up(0, time_s * SECOND_US));
    assert_eq!(states, [false, true, true, false, true, false]);
    assert_eq!(scenario.account_balances, [(2, 700)].into());
}

#[test]
fn whole_floats_and_late_payments_of_other_tools_load() {
    let edit = |text: &str| {
        let keys = "rate_bps = 2.5e5\ndevice_rate_bps = 1000.0";
        text.replace("latency_ms = 2.5", keys).replace("9,0,1", "100.5,0,1")
    };
    let scenario = load_files(|_, text| edit(text).into()).unwrap();
    let expected = LinkSettings { device_rate_bps: Some(1000), ..LinkSettings::default() };
    assert_eq!((scenario.settings.link, scenario.settings.duration_us), (expected, 100_500_000));
    assert_eq!(scenario.iter_contacts().map(|it| it.end_us).max(), Some(100 * SECOND_US));
}

#[test]
fn timeline_joins_faults_and_restarts_links() {
    let scenario = load_example();
    let timeline = scenario.build_fault_timeline();
    assert_eq!(
        timeline.get_down_intervals(1),
        [create_interval(10, 16), Interval { start_us: 40_000_000, end_us: 40_000_001 }]
    );
    assert_eq!(
        [9, 10, 15, 16].map(|time_s| timeline.is_down(1, time_s * SECOND_US)),
        [false, true, true, false]
    );
    assert!(timeline.is_paused(0, 7 * SECOND_US) && !timeline.is_down(0, 7 * SECOND_US));
    let skews_us = [0, 1, 5, 10, 14].map(|time_s| timeline.get_skew_us(2, time_s * SECOND_US));
    assert_eq!(skews_us, [0, -2_500_000, 57_500_000, 60_000_000, 0]);
    let links = timeline.iter_link_intervals(scenario.iter_contacts().next().unwrap(), SECOND_US);
    assert_eq!(links.collect::<Vec<_>>(), [create_interval(0, 10), create_interval(17, 20)]);
}

#[test]
fn written_scenario_loads_unchanged_and_names_stay_text() {
    let (mut scenario, directory) = (load_example(), tempfile::tempdir().unwrap());
    scenario.write(directory.path()).unwrap();
    assert_eq!(Scenario::load(directory.path()).unwrap(), scenario);
    scenario.nodes[0].name = "=1+1".into();
    scenario.write(directory.path()).unwrap();
    assert_eq!(Scenario::load(directory.path()).unwrap().nodes[0].name, "'=1+1");
}

#[test]
fn compressed_table_loads_unless_truncated_or_duplicated() {
    let (scenario, directory) = (load_example(), tempfile::tempdir().unwrap());
    let (plain_path, path) =
        (directory.path().join("contacts.csv"), directory.path().join("contacts.csv.gz"));
    scenario.write(directory.path()).unwrap();
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(&fs::read(&plain_path).unwrap()).unwrap();
    let bytes = encoder.finish().unwrap();
    fs::write(&path, &bytes).unwrap();
    assert!(
        Scenario::load(directory.path())
            .unwrap_err()
            .to_string()
            .contains("has both contacts.csv and")
    );
    fs::remove_file(plain_path).unwrap();
    assert_eq!(Scenario::load(directory.path()).unwrap(), scenario);
    fs::write(&path, &bytes[..bytes.len() - 9]).unwrap();
    assert!(matches!(Scenario::load(directory.path()), Err(Error::Io { .. })));
}

#[test]
fn spreadsheet_and_windows_files_load_like_clean_ones() {
    let edits: [fn(&str) -> String; 12] = [
        |text| format!("Town plan; draft 2, March\n# exported: 2024-01-31\nYear,2024\n\n{text}"),
        |text| {
            format!("sep=;\n{}", text.replace(',', ";").replace('.', ",").replace("Ana;", "Ana,"))
        },
        |text| text.replace("10.5", "\"10,50\"").replace("-2.5", "\u{2212}2.5"),
        |text| {
            text.replace(',', ";")
                .replace("Ana;", "Ana,")
                .replace("10.5;20", "10,500;20,0")
                .replace("10.5", "10,5")
        },
        |text| text.replace("_s,", " (s),").replace("node_", "Node "),
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")),
        |text| text.replace(',', ";").replace("Ana;", "Ana,"),
        |text| text.replace(',', "\t").replace("Ana\t", "Ana,"),
        |text| format!(",,\n{}", text.replace('\n', ",,\n,,\n\n")),
        |text| {
            text.replace("time_s", " Time_S ")
                .replace("invoice", "Invoice")
                .replace("500", " 500.00 ")
        },
        |text| text.replace("500", "5E+02"),
        |text| text.trim_end().replace('\n', "\r"),
    ];
    for edit in edits {
        let scenario =
            load_files(
                |name, text| if name.ends_with("csv") { edit(text).into() } else { text.into() },
            );
        assert_eq!(scenario.unwrap(), load_example());
    }
}

#[test]
fn errors_name_the_file_line_and_value() {
    let cases = [
        ("scenario.toml", "= 100", "= -1", "line 2"),
        (
            "scenario.toml",
            "latency_ms = 2.5",
            "loss = 0.5",
            "unknown key loss in [link]; the nearest known key is loss_rate",
        ),
        ("scenario.toml", "latency_ms = 2.5", "rate_kbps = 1", "the nearest known key is rate_bps"),
        (
            "scenario.toml",
            "latency_ms = 2.5",
            "[fees]\nbase = 1",
            "the nearest known key is base_cents",
        ),
        ("scenario.toml", "latency_ms = 2.5", "max_hops = 1", "move it above the first table"),
        ("scenario.toml", "unknown = 1", "loss_rate = 0.5", "move it below [link]"),
        ("scenario.toml", "unknown = 1", "prestorm_s = 0", "did you mean pre_storm_s?"),
        ("scenario.toml", "[link]", "[links]", "did you mean link?"),
        ("scenario.toml", "unknown = 1", "pre_storm_s = 1e9", "expected at most 86400"),
        (
            "scenario.toml",
            "[link]",
            "[link.backbone]\nmtu = 9",
            "unknown key mtu in [link.backbone]; the nearest known key is mtu_bytes",
        ),
        ("scenario.toml", "[link]", "[link.backbone]\nrate_bps = 0", "link.backbone.rate_bps is 0"),
        ("scenario.toml", "latency_ms = 2.5", "backbone = 1", "in [link.backbone]"),
        ("scenario.toml", "unknown = 1", "version = 2", "version is 2"),
        ("scenario.toml", "latency_ms = 2.5", "loss_rate = 1.5", "link.loss_rate is 1.5"),
        ("scenario.toml", "latency_ms", "mtu_bytes", "2.5 is not an unsigned integer"),
        ("scenario.toml", "unknown = 1", "max_hops = 300", "300 is too large"),
        ("payments.csv", "9,0,1", "9000,0,1", "line 2: time_s is \"9000\""),
        ("nodes.csv", "2,phone", "3,phone", "id 2 is missing"),
        ("nodes.csv", "2,phone", "0,phone", "line 4: id 0 appears twice"),
        ("nodes.csv", "kiosk", "tower", "line 3: kind is \"tower\""),
        ("channels.csv", "2,1,7", "1,0,7", "line 3: a second channel"),
        ("channels.csv", "500", "1.000", "line 2: balance_a is \"1.000\""),
        ("channels.csv", "500", "1,000", "line 2: 5 cells"),
        ("contacts.csv", "5,200", "5,4", "line 2: end_s is \"4\""),
        ("channels.csv", "500", "42.475", "line 2: balance_a is \"42.475\"; expected an integer"),
        ("channels.csv", "node_a,", "0,2,1,1\nnode_a,", "line 1: a data row above the header"),
        (
            "waypoints.csv",
            "20",
            "\"1,250\"",
            "line 2: x_m is \"1,250\", which could be 1.25 or 1250",
        ),
        ("contacts.csv", "end_s", "stop", "has no column end_s"),
        ("uplinks.csv", "20,30", "20,3", "line 2: end_s is \"3\""),
        ("accounts.csv", "1,0", "2,0", "line 3: node 2 appears twice"),
        ("payments.csv", "9,0,1", "9,0,3", "line 2: payee is \"3\""),
        ("payments.csv", "9,0,1", "9,1,1", "line 2: payer and payee are both 1"),
        ("payments.csv", "1.25", "NaN", "line 3: time_s is \"NaN\""),
        ("faults.csv", "4,3", "4,", "line 2: value is \"\""),
    ];
    for (file_name, old, new, expected) in cases {
        for line_end in ["\n", "\r\n"] {
            let edit = |text: &str| text.replace(old, new).replace('\n', line_end);
            let result =
                load_files(
                    |name, text| if name == file_name { edit(text).into() } else { text.into() },
                );
            let message = result.unwrap_err().to_string();
            assert!(message.contains(file_name) && message.contains(expected), "{message}");
        }
    }
}

proptest! {
    #![proptest_config(common::get_proptest_config())]

    #[test]
    fn edited_file_gives_an_error_or_a_usable_scenario(
        file_index in 0..FILES.len(),
        position in any::<prop::sample::Index>(),
        removed_count in 0..4usize,
        inserted in "[-0-9.e,;\"\n\r =a-z\u{e9}]{0,4}|9{5,25}",
    ) {
        let result = load_files(|name, text| {
            let mut bytes = Vec::from(text);
            if name == FILES[file_index].0 {
                let start = position.index(bytes.len());
                bytes.splice(start..text.len().min(start + removed_count), inserted.bytes());
            }
            bytes
        });
        match result {
            Ok(scenario) => prop_assert_eq!(compute_bound(&scenario).payments.len(), scenario.payments.len()),
            Err(error) => prop_assert!(matches!(error, Error::InvalidFile { .. } | Error::InvalidLine { .. }), "{}", error),
        }
    }

    #[test]
    fn seconds_survive_formatting(time_us in 0..=MAX_TIME_US) {
        prop_assert_eq!(convert_seconds(format_seconds(time_us).parse().unwrap()), Some(time_us));
    }
}

#[test]
fn staged_output_replaces_only_its_own_names_and_only_on_commit() {
    let directory = tempfile::tempdir().unwrap();
    let list_files = || {
        let paths = std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let mut texts: Vec<_> = paths.map(|path| std::fs::read_to_string(path).unwrap()).collect();
        texts.sort();
        texts
    };
    for name in ["first", "second", "foreign"] {
        std::fs::write(directory.path().join(name), format!("old {name}")).unwrap();
    }
    let stage_first = || {
        let output = StagedOutput::create(directory.path()).unwrap();
        std::fs::write(output.get_path().join("first"), "new first").unwrap();
        output
    };
    drop(stage_first());
    assert_eq!(list_files(), ["old first", "old foreign", "old second"]);

    std::fs::write(stage_first().keep_files().join("second"), "abandoned second").unwrap();
    let output = stage_first();
    let error = StagedOutput::create(directory.path()).err().unwrap();
    assert!(error.to_string().ends_with("is in use by another run"), "{error}");
    output.commit(&["first", "second"]).unwrap();
    assert_eq!(list_files(), ["new first", "old foreign"]);
}
