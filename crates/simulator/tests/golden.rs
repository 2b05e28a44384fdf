//! Entries and snapshots that earlier builds encoded keep their meaning and their bytes.

use shapeshift_protocol::Ledger;
use shapeshift_protocol::encoding::{DecodeError, decode_versioned, encode_versioned};
use shapeshift_protocol::ledger::Command;
use shapeshift_simulator::{GOLDEN_FILE_PATH, Sample, SampleKind};

fn transcode_sample(sample: &Sample) -> Result<Sample, DecodeError> {
    let bytes = match sample.kind {
        SampleKind::Message => unreachable!("no release stores a message, or receives that of another"),
        SampleKind::Entry => encode_versioned(&decode_versioned::<Vec<Command>>(&sample.get_record())?),
        SampleKind::Snapshot => decode_versioned::<Ledger>(&sample.bytes)?.to_bytes(),
    };
    Ok(Sample { kind: sample.kind, bytes })
}

#[test]
fn golden_samples_decode_and_encode_to_the_same_records() {
    let text = std::fs::read_to_string(GOLDEN_FILE_PATH).unwrap();
    assert!(text.lines().count() > 50);
    for (line, line_number) in text.lines().zip(1..) {
        let sample: Sample = serde_json::from_str(line).unwrap();
        let transcoded = transcode_sample(&sample).unwrap_or_else(|error| panic!("line {line_number}: {error}"));
        let [record, expected] = [transcoded, sample].map(|sample| sample.get_record().escape_ascii().to_string());
        assert_eq!(record, expected, "line {line_number} has changed; docs/formats.md says how to change a format");
    }
}
