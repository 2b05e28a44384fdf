//! TensorBoard's file format: `Event` protocol buffers in TFRecord frames.

use prost::Message;

const FILE_VERSION: &str = "brain.Event:2";
const SESSION_START_STATUS: i32 = 1;
const CHECKSUM_MASK_DELTA: u32 = 0xa282_ead8;

#[derive(Message)]
struct Event {
    #[prost(double, tag = "1")]
    wall_time: f64,
    #[prost(uint64, tag = "2")]
    step: u64,
    #[prost(string, optional, tag = "3")]
    file_version: Option<String>,
    #[prost(message, optional, tag = "5")]
    summary: Option<Summary>,
    #[prost(message, optional, tag = "7")]
    session_log: Option<SessionLog>,
}

#[derive(Message)]
struct Summary {
    #[prost(message, repeated, tag = "1")]
    values: Vec<Scalar>,
}

#[derive(Message)]
struct Scalar {
    #[prost(string, tag = "1")]
    tag: String,
    /// Optional, so that zero is encoded too.
    #[prost(float, optional, tag = "2")]
    value: Option<f32>,
}

#[derive(Message)]
struct SessionLog {
    #[prost(int32, tag = "1")]
    status: i32,
}

/// Returns the first record of a file.
pub(super) fn encode_header(wall_time: f64) -> Vec<u8> {
    encode_record(&Event { wall_time, file_version: Some(FILE_VERSION.into()), ..Event::default() })
}

/// Returns a record that makes a reader discard the earlier values of `step` and all later steps.
pub(super) fn encode_restart(wall_time: f64, step: u64) -> Vec<u8> {
    let session_log = Some(SessionLog { status: SESSION_START_STATUS });
    encode_record(&Event { wall_time, step, session_log, ..Event::default() })
}

pub(super) fn encode_scalar(wall_time: f64, step: u64, tag: &str, value: f32) -> Vec<u8> {
    let summary = Some(Summary { values: vec![Scalar { tag: tag.into(), value: Some(value) }] });
    encode_record(&Event { wall_time, step, summary, ..Event::default() })
}

fn encode_record(event: &Event) -> Vec<u8> {
    let compute_checksum =
        |bytes: &[u8]| crc32c::crc32c(bytes).rotate_right(15).wrapping_add(CHECKSUM_MASK_DELTA).to_le_bytes();
    let payload = event.encode_to_vec();
    let length = (payload.len() as u64).to_le_bytes();
    [&length[..], &compute_checksum(&length), &payload, &compute_checksum(&payload)].concat()
}
