//! The crate's error type.

/// An invalid configuration, input or stored state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ModelError {
    /// A configuration parameter is out of range.
    #[error("invalid {parameter} = {value}: {requirement}")]
    InvalidConfig { parameter: &'static str, value: String, requirement: String },
    /// A buffer's length does not match the model's shape.
    #[error("{name} has length {actual}, expected {expected}")]
    LengthMismatch { name: &'static str, actual: usize, expected: usize },
    /// A token is not in the vocabulary.
    #[error("token {token} is not below vocabulary_size {vocabulary_size}")]
    TokenOutOfRange { token: u32, vocabulary_size: usize },
    /// An input or operation does not apply to this stage.
    #[error("invalid input for stage {stage_index}: {reason}")]
    InvalidInput { stage_index: usize, reason: String },
    /// A received or stored tensor has an infinite or NaN value.
    #[error("{name} has a non-finite value")]
    NonFinite { name: String },
    /// An encoded weight gradient is malformed.
    #[error("invalid encoded gradient: {reason}")]
    InvalidGradient { reason: String },
    /// A stage file is malformed or belongs to another stage or model shape.
    #[error("invalid stage file: {reason}")]
    InvalidSnapshot { reason: String },
    /// An entropy-coded tensor that cannot be decompressed.
    #[error("invalid encoding of {row_count} rows of width {row_width}: {reason}")]
    InvalidEncoding { row_count: usize, row_width: usize, reason: String },
}

impl ModelError {
    /// Returns [`ModelError::InvalidConfig`] unless `is_valid`.
    pub(crate) fn check_config(
        is_valid: bool,
        parameter: &'static str,
        value: impl std::fmt::Display,
        requirement: impl Into<String>,
    ) -> Result<(), Self> {
        if is_valid {
            return Ok(());
        }
        Err(Self::InvalidConfig { parameter, value: value.to_string(), requirement: requirement.into() })
    }

    /// Returns [`ModelError::LengthMismatch`] unless `actual == expected`.
    pub(crate) fn check_length(name: &'static str, actual: usize, expected: usize) -> Result<(), Self> {
        if actual == expected { Ok(()) } else { Err(Self::LengthMismatch { name, actual, expected }) }
    }
}
