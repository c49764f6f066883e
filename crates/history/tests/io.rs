//! The reader and the writer of `history.jsonl`.

use meshpay_history::{Entry, Error, MAX_LINE_BYTES, Reader, Record, Time, Writer};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// Lines of format version 1, which every later release must still read.
const STORED_LINES: [&str; 4] = [
    r#"{"time_s":-60.0,"type":"header","version":1,"scenario":"a","runner":"sim","seed":1,"node_count":2,"duration_s":9.0,"time_tolerance_us":0,"reply_tolerance_us":1,"exchange_us":2,"exchange_us_per_lock":3,"signing_us":4}"#,
    r#"{"time_s":0.250001,"type":"node","node":1,"event":"committed","payment":"00000000000000000000000000000007","hash":"0102030405060708"}"#,
    r#"{"time_s":1.5,"type":"reply","index":7,"status":"failed","reason":"no_route"}"#,
    r#"{"time_s":9.0,"type":"drain"}"#,
];

fn read_bytes(bytes: &[u8]) -> Result<Vec<Record>, Error> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("history.jsonl"), bytes).unwrap();
    Reader::open(directory.path())?.collect()
}

fn write_records(records: &[Record], directory: &std::path::Path, is_compressed: bool) {
    let mut writer = Writer::create(directory, is_compressed).unwrap();
    records.iter().for_each(|record| writer.write_record(record).unwrap());
    writer.finish().unwrap();
}

#[test]
fn stored_lines_are_read_and_written_unchanged() {
    let records = read_bytes(STORED_LINES.join("\r\n").as_bytes()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    write_records(&records, directory.path(), false);
    let text = std::fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    assert_eq!(text.lines().collect::<Vec<_>>(), STORED_LINES);
}

#[test]
fn compressed_history_replaces_a_plain_one() {
    let records = read_bytes(STORED_LINES.join("\n").as_bytes()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    write_records(&records[..1], directory.path(), false);
    write_records(&records, directory.path(), true);
    let read: Result<Vec<_>, _> = Reader::open(directory.path()).unwrap().collect();
    assert_eq!(read.unwrap(), records);
}

#[test]
fn invalid_line_is_named_with_its_cause() {
    let cases = [
        (STORED_LINES[0].replace("\"version\":1", "\"version\":2"), "version is 2"),
        (STORED_LINES[2][..30].to_owned(), "EOF"),
        (STORED_LINES[2].replace("failed", "lost"), "lost"),
        (STORED_LINES[3].replace("9.0", "1e300"), "is not within"),
        ("[".repeat(MAX_LINE_BYTES + 1), "longer than"),
        (format!("{{\"a\":{}", "[".repeat(100_000)), "recursion limit"),
    ];
    for (line, expected) in cases {
        let message = read_bytes(format!("{}\n{line}\n", STORED_LINES[0]).as_bytes())
            .unwrap_err()
            .to_string();
        assert!(
            message.contains("history.jsonl, line 2: ") && message.contains(expected),
            "{message}"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn times_survive_to_the_microsecond(time_us in -1_000_000_000_000_000i64..1_000_000_000_000_000) {
        let records = [Record { time: Time(time_us), entry: Entry::Drain }];
        let directory = tempfile::tempdir().unwrap();
        write_records(&records, directory.path(), false);
        prop_assert_eq!(&Reader::open(directory.path()).unwrap().next().unwrap().unwrap(), &records[0]);
    }

    #[test]
    fn corrupted_byte_gives_records_or_a_line_error(index: prop::sample::Index, byte: u8) {
        let mut bytes = STORED_LINES.join("\n").into_bytes();
        *index.get_mut(&mut bytes) = byte;
        match read_bytes(&bytes) {
            Ok(records) => prop_assert_eq!(records.len(), STORED_LINES.len()),
            Err(error) => prop_assert!(matches!(error, Error::InvalidLine { .. }), "{}", error),
        }
    }
}
