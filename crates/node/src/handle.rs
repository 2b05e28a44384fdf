//! In-process access to a running node.

use serde::{Deserialize, Serialize};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::io::Input;
use shapeshift_protocol::status::Status;
use tokio::sync::{mpsc, oneshot};

use crate::controls::ControlState;
use crate::driver::Driver;
use crate::error::NodeError;
use crate::work_summary::WorkSummary;

/// Work for the event loop. The queue is unbounded because each item answers one job, storage request or client.
#[allow(clippy::large_enum_variant, reason = "most commands are inputs, and a box would cost each an allocation")]
pub(crate) enum Command {
    Input(Input),
    Call(Box<dyn FnOnce(&mut Driver) + Send>),
}

/// A cheap, cloneable reference to a node's event loop.
#[derive(Clone)]
pub struct NodeHandle(pub(crate) mpsc::UnboundedSender<Command>);

/// The protocol's status, with the facts that only the process knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's public key.
    pub identity: PublicKey,
    /// Where peers can reach the node.
    pub addresses: Vec<String>,
    /// The run and the node's part in it.
    #[serde(flatten)]
    pub status: Status,
    /// The process's counters.
    #[serde(flatten)]
    pub metrics: NodeMetrics,
}

/// Counters since the start of the process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// The process ID.
    pub pid: u32,
    /// Bytes sent, including packet headers and retransmissions.
    pub uplink_bytes: u64,
    /// Bytes received, including packet headers and retransmissions.
    pub downlink_bytes: u64,
    /// Message bytes sent at control priority.
    pub control_uplink_bytes: u64,
    /// Open connections.
    pub connection_count: usize,
    /// The largest resident set size.
    pub peak_memory_bytes: u64,
    /// The budget for the resident set size, once the node has a stage.
    #[serde(default)]
    pub memory_budget_bytes: Option<u64>,
    /// The name and the API of the GPU that the node computes on.
    #[serde(default)]
    pub gpu: Option<String>,
    /// Whether the process is paused, and has left its run.
    #[serde(default)]
    pub is_standby: bool,
    #[serde(default)]
    pub controls: ControlState,
    /// Present once the node is a member.
    #[serde(default)]
    pub work: Option<WorkSummary>,
}

impl NodeHandle {
    /// Feeds `input` to the state machine. It is dropped if the node has stopped.
    pub fn send_input(&self, input: Input) {
        let _ = self.0.send(Command::Input(input));
    }

    /// Runs `function` on the event loop, without waiting for it.
    pub(crate) fn post_call(&self, function: impl FnOnce(&mut Driver) + Send + 'static) {
        let _ = self.0.send(Command::Call(Box::new(function)));
    }

    /// Runs `function` on the event loop and returns its result.
    pub(crate) async fn call_driver<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        let (sender, receiver) = oneshot::channel();
        self.post_call(move |driver| drop(sender.send(function(driver))));
        receiver.await.map_err(|_| NodeError::Stopped)
    }

    /// Returns the current status.
    pub async fn get_status(&self) -> Result<NodeStatus, NodeError> {
        self.call_driver(|driver| driver.get_status()).await
    }
}
