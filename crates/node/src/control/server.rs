//! The node's end of the control channel.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use shapeshift_protocol::ledger::admission::Proposal;
use shapeshift_protocol::status::LedgerQueryResult;
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Input, Ledger};

use super::{Connection, ControlRequest, EXPORT_TIMEOUT, ExportHeader, Listener};
use crate::dataset::run_blocking;
use crate::driver::Driver;
use crate::error::NodeError;
use crate::handle::NodeHandle;
use crate::serving::Inference;

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Serves requests until the task is dropped.
pub(crate) async fn serve_control(listener: Listener, handle: NodeHandle, inference: Arc<Inference>) {
    loop {
        let (mut connection, handle, inference) = (listener.accept().await, handle.clone(), inference.clone());
        tokio::spawn(async move {
            if let Err(error) = serve_request(&mut connection, &handle, &inference).await {
                tracing::debug!(%error, "control connection failed");
            }
        });
    }
}

async fn serve_request(connection: &mut Connection, handle: &NodeHandle, inference: &Arc<Inference>) -> io::Result<()> {
    match connection.read_frame().await? {
        ControlRequest::GetStatus => write_reply(connection, handle.get_status().await).await,
        ControlRequest::GetBriefStatus => {
            let mut reply = handle.get_status().await;
            reply.iter_mut().for_each(|reply| reply.status.stages.clear());
            write_reply(connection, reply).await
        }
        ControlRequest::Probe => write_reply(connection, inference.probe_model().await).await,
        ControlRequest::Validate { max_sequence_count } => {
            write_reply(connection, inference.validate_model(max_sequence_count).await).await
        }
        ControlRequest::Generate(request) => inference.stream_answer(connection, request).await,
        ControlRequest::WaitForCharges => {
            inference.wait_for_charges().await;
            write_reply(connection, Ok(())).await
        }
        ControlRequest::SetTimeLimit(limit) => {
            let reply = handle.call_driver(move |driver| driver.state.overview.set_time_limit(limit));
            write_reply(connection, reply.await).await
        }
        ControlRequest::StopHttp => {
            inference.stop_http_and_settle().await;
            write_reply(connection, Ok(())).await
        }
        ControlRequest::SynchronizeLedger(timeout) => {
            let reply = tokio::time::timeout(timeout, synchronize_ledger(handle)).await;
            write_reply(connection, reply.unwrap_or(Ok(false))).await
        }
        ControlRequest::ChangeControls(changes) => {
            let reply =
                async { handle.call_driver(|driver| driver.controls.clone()).await?.apply_changes(changes).await };
            write_reply(connection, reply.await).await
        }
        ControlRequest::QueryLedgers => write_reply(connection, query_ledgers(handle).await).await,
        ControlRequest::ExportStage => send_saved_stage(connection, handle).await,
        ControlRequest::GetLedger => send_ledger(connection, handle).await,
        ControlRequest::SubmitProposal(text) => {
            let proposal = text.parse::<Proposal>().map_err(|error| NodeError::Refused(error.to_string()));
            write_reply(connection, proposal.map(|proposal| handle.send_input(Input::SubmitProposal(proposal.into()))))
                .await
        }
        ControlRequest::SetLinkConditions(conditions) => {
            let reply = handle.call_driver(move |driver| driver.transport.network.set_link_conditions(conditions));
            write_reply(connection, reply.await.and_then(|result| Ok(result?))).await
        }
    }
}

pub(crate) async fn write_reply<T: Serialize>(
    connection: &mut Connection,
    reply: Result<T, NodeError>,
) -> io::Result<()> {
    connection.write_frame(&reply.map_err(|error| error.to_string())).await
}

/// Returns false if the node has not joined its run.
async fn synchronize_ledger(handle: &NodeHandle) -> Result<bool, NodeError> {
    let Some(count) = handle.call_driver(|driver| driver.node.request_read_barrier()).await? else { return Ok(false) };
    let get_count = |driver: &mut Driver| {
        let ledger = driver.node.get_ledger()?;
        Some(ledger.members[&ledger.find_member_id(&driver.identity)?].registration_count)
    };
    while handle.call_driver(get_count).await? < Some(count) {
        tokio::time::sleep(BARRIER_POLL_INTERVAL).await;
    }
    Ok(true)
}

async fn query_ledgers(handle: &NodeHandle) -> Result<LedgerQueryResult, NodeError> {
    handle.send_input(Input::QueryLedgers);
    loop {
        tokio::time::sleep(BARRIER_POLL_INTERVAL).await;
        let get_result =
            |driver: &mut Driver| driver.node.get_ledger().map(|_| driver.node.get_ledger_query_result().cloned());
        match handle.call_driver(get_result).await? {
            None => return Err(NodeError::Refused("the node has not joined its run yet".into())),
            Some(Some(result)) => return Ok(result),
            Some(None) => {}
        }
    }
}

async fn send_ledger(connection: &mut Connection, handle: &NodeHandle) -> io::Result<()> {
    let bytes = handle.call_driver(|driver| driver.node.get_ledger().map(Ledger::to_bytes)).await;
    match bytes.and_then(|bytes| bytes.ok_or_else(|| NodeError::Refused("the node has not joined its run yet".into())))
    {
        Ok(bytes) => {
            write_reply(connection, Ok(bytes.len())).await?;
            connection.write_bytes(&bytes).await
        }
        Err(error) => write_reply::<()>(connection, Err(error)).await,
    }
}

/// Sends the saved version as the node holds it, without a copy. The command then expands it, in its own memory.
async fn send_saved_stage(connection: &mut Connection, handle: &NodeHandle) -> io::Result<()> {
    // An export keeps its version in memory after training has superseded it.
    static EXPORT_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _guard = EXPORT_LOCK.lock().await;
    let missing = || NodeError::Refused("the node does not hold the saved version of its stage yet".into());
    let saved = handle.call_driver(|driver| driver.get_saved_state()).await;
    let (position, state) = match saved.and_then(|saved| saved.ok_or_else(missing)) {
        Ok((version, state)) => (version.position, state),
        Err(error) => return write_reply::<()>(connection, Err(error)).await,
    };
    let unmerged_stage = Some((state.get_weights().get_config().clone(), state.get_weights().get_stage_index()));
    let parts = run_blocking(move || state.to_safetensors_parts(position.step, position.epoch, true)).await;
    let header = ExportHeader { position, byte_count: parts.iter().map(Bytes::len).sum(), unmerged_stage };
    let write_parts = async {
        write_reply(connection, Ok(header)).await?;
        for part in &parts {
            connection.write_bytes(part).await?;
        }
        Ok(())
    };
    tokio::time::timeout(EXPORT_TIMEOUT, write_parts).await?
}

/// Sends a finished file.
pub(crate) async fn write_export(
    connection: &mut Connection,
    export: Result<(Position, Vec<u8>), NodeError>,
) -> io::Result<()> {
    match export {
        Ok((position, bytes)) => {
            write_reply(connection, Ok(ExportHeader { position, byte_count: bytes.len(), unmerged_stage: None }))
                .await?;
            connection.write_bytes(&bytes).await
        }
        Err(error) => write_reply::<()>(connection, Err(error)).await,
    }
}
