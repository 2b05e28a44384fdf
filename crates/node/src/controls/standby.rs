//! A paused or applying node: it has no stage in memory, and answers only the control socket.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use shapeshift_protocol::status::Status;
use shapeshift_protocol::version::Position;

use super::Controls;
use super::handover_result::{NEW_LIMITS_REASON, read_handover_failure};
use crate::control::{Connection, ControlRequest, Listener, write_export, write_reply};
use crate::dataset::run_blocking;
use crate::error::NodeError;
use crate::handle::{NodeMetrics, NodeStatus};
use crate::stopped::StoppedNode;
use crate::work_summary::WorkSummary;

/// The process of a paused or applying node.
pub struct Standby {
    controls: Arc<Controls>,
    /// What the stored ledger says.
    stored_status: NodeStatus,
    /// Whether the node starts despite a pause, because its last process has neither handed over nor been able to pause.
    needs_handover: bool,
    /// What the node does apart from a pause.
    activity: Mutex<String>,
    /// An export locks the store, so the node must not start during one.
    export_lock: tokio::sync::Mutex<()>,
}

impl Standby {
    /// `is_restart` says that the previous process has started this one, which it does once it may pause or has new limits.
    pub fn new(controls: Arc<Controls>, is_restart: bool) -> Arc<Self> {
        let (mut status, identity) = (Status::default(), controls.identity);
        let mut metrics = NodeMetrics { pid: shapeshift_platform::process::get_process_id(), ..NodeMetrics::default() };
        let node = StoppedNode::read(&controls.directory).ok().flatten();
        let handover_failure = read_handover_failure(&controls.directory, node.as_ref(), &identity);
        let is_restart = is_restart && handover_failure.as_deref() != Some(NEW_LIMITS_REASON);
        let needs_handover = handover_failure.is_some() && (!is_restart || controls.get_state().is_cap_spent());
        if let Some(node) = node {
            status = Status { stage_index: node.get_stage_index(&identity), ..Status::from_ledger(&node.ledger) };
            metrics.work = WorkSummary::from_ledger(&node.ledger, identity).map(WorkSummary::without_assignment);
        }
        let status = Status {
            wait_reasons: Vec::new(),
            warnings: Vec::from_iter(
                handover_failure.iter().map(|reason| format!("the run may need this node: {reason}")),
            ),
            handover_wait_reason: handover_failure,
            is_availability_unknown: true,
            ..status
        };
        let stored_status = NodeStatus { identity, addresses: Vec::new(), status, metrics };
        Arc::new(Self {
            controls,
            stored_status,
            needs_handover,
            activity: Mutex::new("starting".into()),
            export_lock: Default::default(),
        })
    }

    pub fn get_status(&self) -> NodeStatus {
        let (mut reply, controls) = (self.stored_status.clone(), self.controls.get_state());
        reply.status.activity = controls.pause_reason.clone().unwrap_or_else(|| self.activity.lock().clone());
        reply.metrics.is_standby = self.is_paused();
        reply.metrics.peak_memory_bytes = crate::get_peak_memory_bytes().unwrap_or_default();
        reply.metrics.controls = controls;
        reply
    }

    pub fn set_activity(&self, activity: String) {
        *self.activity.lock() = activity;
    }

    fn is_paused(&self) -> bool {
        let state = self.controls.get_state();
        state.pause_reason.is_some() && (!self.needs_handover || state.is_cap_spent())
    }

    pub async fn wait_for_pause(&self) {
        while !self.is_paused() {
            self.controls.wait_for_poll().await;
        }
    }

    /// Returns once no reason for the pause remains, or the node must first hand over.
    pub async fn wait_for_resumption(&self) {
        while self.is_paused() {
            self.controls.wait_for_poll().await;
        }
        drop(self.export_lock.lock().await);
    }

    async fn export_stage(&self) -> Result<(Position, Vec<u8>), NodeError> {
        let (_guard, controls) = (self.export_lock.lock().await, self.controls.clone());
        run_blocking(move || {
            let node = controls.get_state().pause_reason.map(|_| StoppedNode::read(&controls.directory)).transpose()?;
            node.flatten()
                .ok_or_else(|| NodeError::NoSavedStage(controls.directory.0.clone()))?
                .export_stage(&controls.identity)
        })
        .await
    }

    /// Serves the control socket until the future is dropped. Returns only a failure.
    pub async fn serve_control(self: &Arc<Self>) -> NodeError {
        let directory = &self.controls.directory.0;
        match Listener::bind(directory) {
            Ok(listener) => loop {
                tokio::spawn(self.clone().serve_request(listener.accept().await));
            },
            Err(error) => NodeError::describe_io("create the control socket in", directory)(error),
        }
    }

    async fn serve_request(self: Arc<Self>, mut connection: Connection) -> io::Result<()> {
        match connection.read_frame().await? {
            ControlRequest::GetStatus | ControlRequest::GetBriefStatus => {
                write_reply(&mut connection, Ok(self.get_status())).await
            }
            ControlRequest::ChangeControls(changes) => {
                write_reply(&mut connection, self.controls.clone().apply_changes(changes).await).await
            }
            ControlRequest::ExportStage => write_export(&mut connection, self.export_stage().await).await,
            _ => {
                let error = NodeError::Refused(format!("the node is {}", self.get_status().status.activity));
                write_reply::<()>(&mut connection, Err(error)).await
            }
        }
    }
}
