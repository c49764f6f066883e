//! Finds misspelled and misplaced keys in `scenario.toml`.

use toml::{Table, Value};

use crate::settings::BACKBONE_KEY;

const TOP_LEVEL_KEYS: &[&str] =
    &["name", "duration_s", "version", "seed", "max_hops", "pre_storm_s", "link", "disk", "fees"];

/// The tables that take no other keys than these.
const CLOSED_TABLES: [(&str, &[&str]); 3] = [
    (
        "link",
        &[
            "rate_bps",
            "device_rate_bps",
            "frame_overhead_bytes",
            "mtu_bytes",
            "latency_ms",
            "connection_interval_ms",
            "setup_ms",
            "loss_detect_ms",
            "loss_rate",
            BACKBONE_KEY,
        ],
    ),
    ("disk", &["fsync_ms"]),
    ("fees", &["base_cents", "rate_ppm"]),
];

/// Refuses any unknown key in a table of the model. At the top level, where other tools add their
/// own keys, it refuses only a key of such a table and a near miss of an absent key.
pub(crate) fn check_keys(document: &Table) -> Result<(), String> {
    for (key, value) in document {
        let name = key.escape_debug();
        if let Some((_, known_keys)) = CLOSED_TABLES.iter().find(|(table, _)| table == key) {
            check_table(key, value, known_keys)?;
            if let Some(backbone) = value.get(BACKBONE_KEY) {
                check_table("link.backbone", backbone, &known_keys[..known_keys.len() - 1])?;
            }
        } else if let Some(table) = find_table(key) {
            return Err(format!("{name} is at the top level; move it below [{table}]"));
        } else if let Some(known_key) = TOP_LEVEL_KEYS
            .iter()
            .find(|known_key| !document.contains_key(**known_key) && is_near_miss(key, known_key))
        {
            return Err(format!("unknown key {name}; did you mean {known_key}?"));
        }
    }
    Ok(())
}

fn find_table(key: &str) -> Option<&'static str> {
    CLOSED_TABLES.iter().find(|(_, keys)| keys.contains(&key)).map(|(table, _)| *table)
}

fn is_near_miss(key: &str, known_key: &str) -> bool {
    let key = key.to_lowercase();
    key.starts_with(&known_key[..2])
        && (strsim::damerau_levenshtein(&key, known_key) <= known_key.len() / 4
            || known_key.strip_suffix("_s") == Some(&key))
}

fn check_table(path: &str, value: &Value, known_keys: &[&str]) -> Result<(), String> {
    let keys = value.as_table().into_iter().flat_map(Table::keys);
    let Some(key) = keys.into_iter().find(|key| !known_keys.contains(&key.as_str())) else {
        return Ok(());
    };
    let advice = if TOP_LEVEL_KEYS.contains(&key.as_str()) {
        "move it above the first table".to_owned()
    } else if let Some(table) = find_table(key).filter(|table| !path.starts_with(table)) {
        format!("move it below [{table}]")
    } else {
        let compute_similarity = |known_key: &str| strsim::jaro_winkler(key, known_key);
        let nearest = known_keys
            .iter()
            .max_by(|left, right| compute_similarity(left).total_cmp(&compute_similarity(right)));
        format!("the nearest known key is {}", nearest.copied().unwrap_or_default())
    };
    Err(format!("unknown key {} in [{path}]; {advice}", key.escape_debug()))
}
