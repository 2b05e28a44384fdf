//! Entries and snapshots that earlier builds encoded keep their meaning and their bytes.

use rmpv::Value;
use shapeshift_migration::{ReleasedEntry, replace_removed_fields};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::encoding::{DecodeError, decode_versioned, encode_versioned};
use shapeshift_simulator::{GOLDEN_FILE_PATH, Sample, SampleKind};

const LAST_RAFT_PROTOCOL_VERSION: u32 = 37;

/// Sorts the fields of each struct.
fn sort_fields(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(sort_fields),
        Value::Map(entries) => {
            entries.sort_by(|(left, _), (right, _)| left.as_str().cmp(&right.as_str()));
            entries.iter_mut().for_each(|(_, value)| sort_fields(value));
        }
        _ => {}
    }
}

fn sort_record(record: &[u8]) -> Vec<u8> {
    let (mut value, mut sorted) = (rmpv::decode::read_value(&mut &record[1..]).unwrap(), record[..1].to_vec());
    sort_fields(&mut value);
    rmpv::encode::write_value(&mut sorted, &value).unwrap();
    sorted
}

/// Returns the sample's record after a decoding and an encoding, and the expected one. Returns `None` for an entry with a
/// command that only the migration reads.
fn transcode_sample(sample: &Sample) -> Result<Option<[Vec<u8>; 2]>, DecodeError> {
    if sample.kind == SampleKind::Snapshot {
        // A certificate covers the bytes of a later snapshot, so the order of its fields must not change.
        if Ledger::read_protocol_version(&sample.bytes)? > LAST_RAFT_PROTOCOL_VERSION {
            return Ok(Some([decode_versioned::<Ledger>(&sample.bytes)?.to_bytes(), sample.get_record()]));
        }
        let expected = replace_removed_fields(&sample.bytes)?;
        return Ok(Some([decode_versioned::<Ledger>(&expected)?.to_bytes(), expected].map(|it| sort_record(&it))));
    }
    let entry = ReleasedEntry::decode(&sample.bytes)?;
    Ok((!entry.has_removed_command).then(|| [encode_versioned(&entry.commands), sample.get_record()]))
}

#[test]
fn golden_samples_decode_and_encode_to_the_same_records() {
    let text = std::fs::read_to_string(GOLDEN_FILE_PATH).unwrap();
    assert!(text.lines().count() > 50);
    for (line, line_number) in text.lines().zip(1..) {
        let sample: Sample = serde_json::from_str(line).unwrap();
        let transcoded = transcode_sample(&sample).unwrap_or_else(|error| panic!("line {line_number}: {error}"));
        let Some(transcoded) = transcoded else { continue };
        let [record, expected] = transcoded.map(|record| record.escape_ascii().to_string());
        assert_eq!(record, expected, "line {line_number} has changed; see docs/reference/formats.md");
    }
}
