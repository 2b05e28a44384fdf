//! The control channel between commands and a running node.

mod client;
mod server;
mod socket;

use serde::{Deserialize, Serialize};
use shapeshift_network::LinkConditions;

pub use self::client::ControlClient;
pub(crate) use self::server::{serve_control, write_export, write_reply};
pub use self::socket::{Connection, Listener};

/// One connection carries one request. The node answers with frames of `Result<T, String>`.
#[derive(Debug, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Answered by a [`crate::NodeStatus`].
    GetStatus,
    /// Answered by a [`crate::NodeStatus`] without the list of stages, whose size grows with the run.
    GetBriefStatus,
    /// Answered by the saved version's position, followed by its `safetensors` file as raw bytes.
    ExportStage,
    /// Answered by the length of `Ledger::to_bytes`, followed by those bytes.
    GetLedger,
    /// Passes a founders' proposal, in its text form, toward the ledger. Answered by `()`.
    SubmitProposal(String),
    /// Reads the ledgers of the reachable members. Answered by `LedgerQueryResult`.
    QueryLedgers,
    /// Scores the fixed probe inputs. Answered by `Scores`.
    Probe,
    /// Scores validation sequences and records their loss in the ledger. Answered by `Scores`.
    Validate {
        /// The limit on the number of sequences.
        max_sequence_count: usize,
    },
    /// Answered by [`crate::AnswerPart`]s until one is final.
    Generate(crate::PromptRequest),
    /// Changes the emulated link, including its side of a partition. Answered by `()`.
    SetLinkConditions(LinkConditions),
    /// Answered by `()` once the charges for the answers that this node has delivered are committed.
    WaitForCharges,
    /// Answered by `true` once the node's ledger has every entry that was committed before the request, or by `false`
    /// after the timeout.
    SynchronizeLedger(std::time::Duration),
    /// Tells the dashboard after how long `local` will end training. Answered by `()`.
    SetTimeLimit(Option<std::time::Duration>),
    /// Ends the answers in progress with an error. Answered by `()` once the HTTP server has stopped and its charges
    /// are committed.
    StopHttp,
    /// Stores all changes or none. Answered by a [`crate::ControlState`].
    ChangeControls(Vec<crate::ControlChange>),
}

/// Bounds the wait for an export, and its transfer.
const EXPORT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

/// The reply to `ExportStage`, which `byte_count` bytes of a `safetensors` file follow.
#[derive(Serialize, Deserialize)]
struct ExportHeader {
    position: shapeshift_protocol::version::Position,
    byte_count: usize,
    /// The model and the stage index, if the receiver has yet to merge the file's bases into its weights.
    unmerged_stage: Option<(shapeshift_model::ModelConfig, usize)>,
}
