//! The fuzz targets. The tests run them on seeded mutations, and `lab/fuzz` runs them under libFuzzer.

mod network;
mod protocol;
mod scenario;

/// A function that must not panic on any input.
#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    /// Returns whether the input was accepted.
    pub run: fn(&[u8]) -> bool,
    /// Inputs that `run` accepts.
    pub list_seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: [Target; 10] = [
    protocol::MESSAGE,
    protocol::SIGNED_LIST,
    protocol::ENVELOPE,
    protocol::TEXT,
    protocol::CHANNEL_LIST,
    protocol::LEDGER_REQUEST,
    network::MESH,
    network::ROUTING,
    scenario::SCENARIO,
    scenario::TRACE,
];

/// The target called `name`.
pub fn find_target(name: &str) -> Option<Target> {
    TARGETS.into_iter().find(|target| target.name == name)
}

/// Splits `input` into records: a tag byte, a 16-bit length and that many bytes, or what is left.
fn iter_records(mut input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let ([tag, low, high], rest) = input.split_first_chunk()?;
        let record;
        (record, input) =
            rest.split_at(usize::from(u16::from_le_bytes([*low, *high])).min(rest.len()));
        Some((*tag, record))
    })
}

/// The inverse of [`iter_records`] for one record.
fn encode_record(tag: u8, record: &[u8]) -> Vec<u8> {
    [&[tag][..], &u16::try_from(record.len()).unwrap().to_le_bytes(), record].concat()
}
