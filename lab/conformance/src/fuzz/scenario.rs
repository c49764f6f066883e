//! Targets for scenario files and imported traces. The first byte selects the file or the format.

use std::sync::LazyLock;

use meshpay_scenario::{
    GeneratorOptions, ImportOptions, Preset, Scenario, TraceFormat, generate_scenario, import_trace,
};

use super::Target;

/// The lines of each table that a seed keeps.
const SEED_LINE_COUNT: usize = 8;

/// The names and contents of the files of a small scenario.
static FILES: LazyLock<Vec<(std::ffi::OsString, Vec<u8>)>> = LazyLock::new(|| {
    let options =
        GeneratorOptions { node_count: Some(40), ..GeneratorOptions::new(Preset::Village, 1) };
    let directory = tempfile::tempdir().unwrap();
    generate_scenario(&options).unwrap().write(directory.path()).unwrap();
    let read_file = |entry: std::io::Result<std::fs::DirEntry>| {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path())).unwrap();
        let is_complete = name == "nodes.csv" || name == "scenario.toml";
        let text = std::fs::read_to_string(path).unwrap();
        let lines =
            text.split_inclusive('\n').take(if is_complete { usize::MAX } else { SEED_LINE_COUNT });
        (name, String::from_iter(lines).into_bytes())
    };
    let mut files = Vec::from_iter(std::fs::read_dir(directory.path()).unwrap().map(read_file));
    files.sort();
    files
});

/// One file of a scenario. What loads can be written and loaded again.
pub(super) const SCENARIO: Target = Target {
    name: "scenario",
    run: |input| {
        let Some((selector, content)) = input.split_first() else { return false };
        let directory = tempfile::tempdir().unwrap();
        for (index, (name, original)) in FILES.iter().enumerate() {
            let is_selected = index == usize::from(*selector) % FILES.len();
            std::fs::write(
                directory.path().join(name),
                if is_selected { content } else { original },
            )
            .unwrap();
        }
        let Ok(scenario) = Scenario::load(directory.path()) else { return false };
        scenario.build_fault_timeline();
        let copy = directory.path().join("copy");
        scenario.write(&copy).unwrap();
        assert_eq!(Scenario::load(&copy).unwrap().payments, scenario.payments);
        true
    },
    list_seeds: || {
        (0..)
            .zip(&*FILES)
            .map(|(selector, (_, content))| [&[selector][..], content].concat())
            .collect()
    },
};

const TRACES: [(TraceFormat, &str); 6] = [
    (TraceFormat::OneConn, "1 CONN 0 1 up\n2 CONN 1 2 up\n90 CONN 0 1 down\n"),
    (TraceFormat::OneMovement, "0 90 0 100 0 100\n0 0 1 1\n0 1 5 5\n90 0 90 90\n90 1 5 9\n"),
    (TraceFormat::Bonnmotion, "0 1 1 90 80 80\n0 5 5 90 5 9\n"),
    (
        TraceFormat::Ns2,
        "$node_(0) set X_ 1\n$node_(0) set Y_ 1\n$node_(1) set X_ 5\n$node_(1) set Y_ 5\n\
         $ns_ at 10 \"$node_(0) setdest 80 80 1.5\"\n",
    ),
    (TraceFormat::Sociopatterns, "20 1 2\n40 1 2\n100 2 3\n"),
    (TraceFormat::Csv, "start_s,end_s,node_a,node_b\n0,50,0,1\n20,90,1,2\n"),
];

/// A contact or movement trace.
pub(super) const TRACE: Target = Target {
    name: "trace",
    run: |input| {
        let Some((selector, content)) = input.split_first() else { return false };
        let format = TRACES[usize::from(*selector) % TRACES.len()].0;
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), content).unwrap();
        let options = ImportOptions {
            range_m: Some(30.0),
            duration_s: Some(100.0),
            ..ImportOptions::new(format)
        };
        import_trace(file.path(), &options).is_ok()
    },
    list_seeds: || {
        (0..)
            .zip(TRACES)
            .map(|(selector, (_, text))| [&[selector], text.as_bytes()].concat())
            .collect()
    },
};
