//! Appends to the golden file each simulated entry or snapshot that has a field or variant which no earlier sample has.

use std::collections::BTreeSet;

use rmpv::Value;
use shapeshift_simulator::{GOLDEN_FILE_PATH, Sample, SampleKind, collect_samples};

/// Returns each field or variant name in `value`, with the name that contains it.
fn list_names(parent_name: &str, value: &Value) -> Vec<String> {
    match value {
        Value::Array(items) => items.iter().flat_map(|item| list_names(parent_name, item)).collect(),
        Value::Map(entries) => {
            let entries = entries.iter().map(|(key, value)| (key.as_str().unwrap_or(parent_name), value));
            entries
                .flat_map(|(name, value)| [vec![format!("{parent_name}.{name}")], list_names(name, value)].concat())
                .collect()
        }
        Value::String(name) if name.as_bytes().first().is_some_and(u8::is_ascii_uppercase) => vec![name.to_string()],
        _ => Vec::new(),
    }
}

/// Returns whether `sample` has a name that was not in `known_names`.
fn insert_names(known_names: &mut BTreeSet<String>, sample: &Sample) -> bool {
    let value = rmpv::decode::read_value(&mut &sample.get_record()[1..]).expect("a sample is MessagePack");
    let known_count = known_names.len();
    known_names.extend(list_names(&format!("{:?}", sample.kind), &value));
    known_names.len() > known_count
}

fn main() -> std::io::Result<()> {
    let (mut text, mut known_names) = (std::fs::read_to_string(GOLDEN_FILE_PATH)?, BTreeSet::new());
    for line in text.lines() {
        insert_names(&mut known_names, &serde_json::from_str(line)?);
    }
    let mut samples: Vec<_> =
        (0..24).flat_map(collect_samples).filter(|sample| sample.kind != SampleKind::Message).collect();
    samples.sort_by_key(|sample| sample.bytes.len());
    for sample in samples.iter().filter(|sample| insert_names(&mut known_names, sample)) {
        text += &(serde_json::to_string(sample)? + "\n");
    }
    std::fs::write(GOLDEN_FILE_PATH, text)
}
