//! The operator's limit on the protocol version.

use shapeshift_protocol::feature::{BASE_PROTOCOL_VERSION, PROTOCOL_VERSION};

use crate::error::NodeError;

const VARIABLE_NAME: &str = "SHAPESHIFT_MAX_PROTOCOL_VERSION";

/// Returns the newest protocol version that this process supports. A lower limit than the build's lets an operator try
/// a new binary without letting the run activate features that the previous binary lacks.
pub fn get_max_protocol_version() -> Result<u32, NodeError> {
    let Some(value) = std::env::var_os(VARIABLE_NAME) else { return Ok(PROTOCOL_VERSION) };
    let version = value.to_str().and_then(|text| text.parse().ok());
    version.filter(|version| (BASE_PROTOCOL_VERSION..=PROTOCOL_VERSION).contains(version)).ok_or_else(|| {
        let range = format!("between {BASE_PROTOCOL_VERSION} and {PROTOCOL_VERSION}");
        NodeError::Refused(format!("{VARIABLE_NAME} is {value:?}, but must be {range}"))
    })
}
