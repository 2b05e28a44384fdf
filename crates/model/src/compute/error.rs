//! Why a job fails.

use super::TensorKind;
use crate::ModelError;

/// Only `InvalidTensor` and `InvalidContribution` are the fault of a peer.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum JobError {
    #[error("invalid {0:?} tensor: {1}")]
    InvalidTensor(TensorKind, String),
    /// `index` refers to [`super::ReduceJob::contributions`].
    #[error("{reason}")]
    InvalidContribution { index: usize, reason: String },
    #[error("cannot read the corpus: {0}")]
    Corpus(String),
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error("the backend does not hold the {0} that the job names")]
    MissingResource(&'static str),
    /// The job could not run, for example for lack of memory. Resources that it does not name are intact.
    #[error("the device failed to run a job: {0}")]
    DeviceFailed(String),
    /// Every transient resource is gone.
    #[error("the device was lost: {0}")]
    DeviceLost(String),
}
