//! The bound and the roofline of a scenario, cached by its content.

use std::fmt::Write as _;
use std::path::Path;
use std::time::{Duration, Instant};

use meshpay_scenario::{
    Bound, Method, PaymentBound, Scenario, Settings, compute_bound, compute_roofline,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Part of every cache key. Raise it when the bound, the roofline or the generator changes.
const CACHE_VERSION: u32 = 4;
/// A quicker computation is not worth a file.
const MIN_CACHED_DURATION: Duration = Duration::from_secs(1);
/// The most payments of each method whose roofline is computed.
const ROOFLINE_SAMPLE_COUNT: usize = 301;

/// What is possible in a scenario.
pub(crate) struct Limits {
    pub bound: Bound,
    pub roofline: Vec<RooflineSample>,
}

/// The fastest possible run of one payment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RooflineSample {
    pub payment_index: usize,
    /// The time to the receipt and the radio links crossed; absent if it misses the deadline.
    pub optimum: Option<(u64, u32)>,
}

#[derive(Serialize, Deserialize)]
struct CacheEntry {
    bounds: Vec<(Option<u64>, Option<u8>, bool, bool)>,
    roofline: Vec<RooflineSample>,
}

/// Reads the limits of `scenario` from `cache_directory`, or computes and stores them. The cache
/// holds recomputable data only, so a failure to use it costs time and is not reported.
pub(crate) fn load_limits(scenario: &Scenario, cache_directory: Option<&Path>) -> Limits {
    let path = cache_directory.map(|directory| directory.join(compute_cache_name(scenario)));
    let cached = path.as_ref().and_then(|path| read_entry(path, scenario.payments.len()));
    let entry = cached.unwrap_or_else(|| {
        let start = Instant::now();
        let entry = compute_entry(scenario);
        if let Some(path) = path.filter(|_| start.elapsed() >= MIN_CACHED_DURATION) {
            write_entry(&path, &entry).ok();
        }
        entry
    });
    let payments =
        (entry.bounds.into_iter()).map(|(finish_us, hop_count, has_channel_path, is_funded)| {
            PaymentBound { finish_us, hop_count, has_channel_path, is_funded }
        });
    Limits { bound: Bound { payments: payments.collect() }, roofline: entry.roofline }
}

fn compute_entry(scenario: &Scenario) -> CacheEntry {
    let sample_payments = |method| {
        let indices = 0..scenario.payments.len();
        let indices: Vec<_> = indices.filter(|&i| scenario.payments[i].method == method).collect();
        let step = indices.len().div_ceil(ROOFLINE_SAMPLE_COUNT).max(1);
        indices.into_iter().step_by(step)
    };
    let indices: Vec<_> =
        [Method::Invoice, Method::Address].into_iter().flat_map(sample_payments).collect();
    let roofline = indices.iter().zip(compute_roofline(scenario, &indices)).map(
        |(&payment_index, optimum)| RooflineSample {
            payment_index,
            optimum: optimum.map(|o| (o.duration_us, o.link_count)),
        },
    );
    let bounds = compute_bound(scenario).payments.into_iter();
    CacheEntry {
        bounds: bounds
            .map(|bound| {
                (bound.finish_us, bound.hop_count, bound.has_channel_path, bound.is_funded)
            })
            .collect(),
        roofline: roofline.collect(),
    }
}

struct TextHasher(Sha256);

impl std::fmt::Write for TextHasher {
    fn write_str(&mut self, text: &str) -> std::fmt::Result {
        self.0.update(text);
        Ok(())
    }
}

fn compute_cache_name(scenario: &Scenario) -> String {
    let Scenario { channels, contacts, payments, faults, .. } = scenario;
    let settings = Settings { seed: 0, ..scenario.settings.clone() };
    let content = (settings, scenario.nodes.len(), channels, contacts, payments, faults);
    let mut hasher = TextHasher(Sha256::new());
    write!(hasher, "{} {CACHE_VERSION} {content:?}", env!("CARGO_PKG_VERSION"))
        .expect("hashing is infallible");
    format!("bound-{}.json", hex::encode(&hasher.0.finalize()[..16]))
}

fn read_entry(path: &Path, payment_count: usize) -> Option<CacheEntry> {
    let entry: CacheEntry = serde_json::from_slice(&std::fs::read(path).ok()?).ok()?;
    let is_valid = entry.bounds.len() == payment_count
        && entry.roofline.iter().all(|sample| sample.payment_index < payment_count);
    is_valid.then_some(entry)
}

fn write_entry(path: &Path, entry: &CacheEntry) -> std::io::Result<()> {
    let directory = path.parent().unwrap_or(path);
    std::fs::create_dir_all(directory)?;
    let file = tempfile::NamedTempFile::new_in(directory)?;
    std::fs::write(&file, serde_json::to_vec(entry)?)?;
    file.persist(path)?;
    Ok(())
}
