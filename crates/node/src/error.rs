//! Why a node cannot start or continue.

use std::io;
use std::path::{Path, PathBuf};

use shapeshift_migration::MigrationError;
use shapeshift_protocol::StartError;
use shapeshift_protocol::encoding::DecodeError;
use shapeshift_protocol::io::ExitReason;

/// A failure of the node as a whole.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot {operation} {}: {error}", path.display())]
    Io { operation: &'static str, path: PathBuf, error: io::Error },
    #[error("{} is invalid: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error("cannot listen on --http {address}: {error}")]
    Http { address: std::net::SocketAddr, error: io::Error },
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error(
        "the dataset in {} has digest {}, but the genesis names {}",
        directory.display(), hex::encode(digest), hex::encode(expected_digest)
    )]
    WrongDataset { directory: PathBuf, digest: [u8; 32], expected_digest: [u8; 32] },
    #[error("a stage of this run needs about {} MB of {resource}, but {source_name} is {} MB",
        required_bytes.div_ceil(1_000_000), available_bytes / 1_000_000)]
    InsufficientResource {
        resource: &'static str,
        source_name: &'static str,
        required_bytes: u64,
        available_bytes: u64,
    },
    #[error(
        "this machine is far too slow for this run: its CPU trains about {tokens_per_second:.0} tokens/s and needs \
         {step_seconds:.0} s for an equal share of a step, while a link of 100 Mbit/s carries \
         {link_tokens_per_second:.0} tokens/s. It would hold a stage for life and get little or no work. Use a GPU or \
         more --threads, or pass --allow-slow"
    )]
    SlowMachine { tokens_per_second: f64, link_tokens_per_second: f64, step_seconds: f64 },
    #[error("the run has refused the application: {0}")]
    ApplicationRefused(String),
    #[error("{} belongs to no run; pass --invite, or --genesis for a first voter", .0.display())]
    NoRun(PathBuf),
    #[error("{} holds no saved version of a stage", .0.display())]
    NoSavedStage(PathBuf),
    #[error("no node is running in {}: {error}", directory.display())]
    NotRunning { directory: PathBuf, error: io::Error },
    #[error("the node has stopped")]
    Stopped,
    /// The text of an error in another process or of a request that the protocol refused.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    SelfTest(#[from] shapeshift_model::SelfTestError),
    #[error(transparent)]
    Exited(#[from] ExitReason),
    #[error(transparent)]
    Start(#[from] StartError),
    #[error(transparent)]
    Serving(#[from] shapeshift_protocol::inference::ServingError),
    #[error(transparent)]
    Data(#[from] shapeshift_data::DataError),
    #[error(transparent)]
    Storage(#[from] shapeshift_storage::StorageError),
    #[error(transparent)]
    Network(#[from] shapeshift_network::NetworkError),
}

impl NodeError {
    /// Returns the process's exit code. It is 1 unless a restart cannot help; `packaging/shapeshift.service` lists
    /// those codes.
    pub fn get_exit_code(&self) -> u8 {
        match self {
            Self::SlowMachine { .. } => 2,
            Self::Exited(ExitReason::Fenced) => 10,
            Self::Exited(ExitReason::Removed | ExitReason::RemovedByVerdict(_) | ExitReason::AdmissionLost) => 11,
            Self::Exited(ExitReason::Refused(_)) | Self::ApplicationRefused(_) => 12,
            Self::Exited(ExitReason::Outdated(_)) => 13,
            Self::Start(StartError::StoredLedger(
                DecodeError::UnsupportedProtocolVersion(_) | DecodeError::UnsupportedVersion(_),
            )) => 13,
            _ => 1,
        }
    }

    /// Returns a function that adds the operation and the path to an I/O error.
    pub fn describe_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self + use<> {
        let path = path.to_owned();
        move |error| Self::Io { operation, path, error }
    }
}

impl From<MigrationError> for NodeError {
    fn from(error: MigrationError) -> Self {
        match error {
            MigrationError::Decode(error) => Self::Start(error.into()),
            error => Self::Refused(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::error::Error;

    use super::*;

    #[test]
    fn error_chain_names_the_cause_of_an_unreadable_ledger_once() {
        let error = NodeError::from(StartError::from(DecodeError::from(io::Error::other("root cause"))));
        let chain = std::iter::successors(Some(&error as &dyn Error), |error| (*error).source());
        let text = Vec::from_iter(chain.map(ToString::to_string)).join(": ");
        assert_eq!(text, "the stored ledger is unreadable: the data is malformed: root cause");
    }
}
