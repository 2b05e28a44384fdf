//! Entries and snapshots that earlier builds encoded keep their meaning and their bytes.

use shapeshift_migration::ReleasedEntry;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::encoding::{DecodeError, decode_versioned, encode_versioned};
use shapeshift_simulator::{GOLDEN_FILE_PATH, Sample, SampleKind};

/// Returns `None` for an entry with a command that only the migration reads.
fn transcode_sample(sample: &Sample) -> Result<Option<Sample>, DecodeError> {
    let bytes = if sample.kind == SampleKind::Snapshot {
        decode_versioned::<Ledger>(&sample.bytes)?.to_bytes()
    } else {
        let ReleasedEntry { commands, activated_version: None } = ReleasedEntry::decode(&sample.bytes)? else {
            return Ok(None);
        };
        encode_versioned(&commands)
    };
    Ok(Some(Sample { kind: sample.kind, bytes }))
}

#[test]
fn golden_samples_decode_and_encode_to_the_same_records() {
    let text = std::fs::read_to_string(GOLDEN_FILE_PATH).unwrap();
    assert!(text.lines().count() > 50);
    for (line, line_number) in text.lines().zip(1..) {
        let sample: Sample = serde_json::from_str(line).unwrap();
        let transcoded = transcode_sample(&sample).unwrap_or_else(|error| panic!("line {line_number}: {error}"));
        let Some(transcoded) = transcoded else { continue };
        let [record, expected] = [transcoded, sample].map(|sample| sample.get_record().escape_ascii().to_string());
        assert_eq!(record, expected, "line {line_number} has changed; docs/formats.md says how to change a format");
    }
}
