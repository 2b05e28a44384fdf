//! Why a device cannot be used.

use shapeshift_model::compute::JobError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum DeviceError {
    #[error("there is no GPU with index {index}, because {device_count} were found; see `shapeshift devices`")]
    NotFound { index: usize, device_count: usize },
    #[error("there is no GPU {0}; see `shapeshift devices`")]
    UnknownId(crate::DeviceSelection),
    #[error("no suitable GPU was found; see `shapeshift devices`")]
    NoCandidate,
    #[error("the device lacks {0}")]
    MissingFeature(&'static str),
    #[error("the device failed its self-test: {0}")]
    SelfTest(String),
    #[error("cannot allocate {byte_count} bytes of device memory: {reason}")]
    Allocation { byte_count: usize, reason: String },
    #[error("the driver failed: {0}")]
    Driver(String),
    #[error("the job's inputs were on a device that has failed")]
    LostTensor,
    #[error("the device is not in use")]
    Unavailable,
    #[error("an activation exceeded the range of f16")]
    ActivationOverflow,
    #[error("a gradient exceeded the range of f16")]
    GradientOverflow,
}

impl From<DeviceError> for JobError {
    fn from(error: DeviceError) -> Self {
        Self::DeviceFailed(error.to_string())
    }
}
