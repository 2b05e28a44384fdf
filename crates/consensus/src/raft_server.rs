//! openraft's incoming requests.

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use openraft::raft::AppendError;

use crate::message::{Request, Response, SnapshotChunk};
use crate::types::{LogId, Raft, RaftSnapshot, SnapshotData, Vote};

const MAX_SNAPSHOT_BYTE_COUNT: usize = 1 << 30;

/// Passes requests to openraft and reassembles snapshots.
pub(crate) struct RaftServer {
    raft: Raft,
    /// The sender's vote and the last log ID of the snapshot in `snapshot_bytes`.
    snapshot_key: Option<(Vote, Option<LogId>)>,
    snapshot_bytes: Vec<u8>,
}

impl RaftServer {
    pub fn new(raft: Raft) -> Self {
        Self { raft, snapshot_key: None, snapshot_bytes: Vec::new() }
    }

    /// Returns a future of the response. Futures must first be polled in the order of their requests.
    pub fn handle_request(&mut self, request: Request) -> BoxFuture<'static, Option<Response>> {
        let raft = self.raft.clone();
        match request {
            Request::Append(request) => Box::pin(async move {
                Some(match raft.append_entries(request).await.ok()? {
                    Ok(log_id) => Response::Appended(log_id),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        Response::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
                    }
                    Err(AppendError::HigherVote(vote)) => Response::HigherVote(vote),
                })
            }),
            Request::Vote { is_pre_vote, request } => Box::pin(async move {
                let response = if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await };
                response.ok().map(Response::Vote)
            }),
            Request::TransferLeader(request) => {
                Box::pin(
                    async move { raft.handle_transfer_leader(request).await.ok()?.ok().map(|()| Response::Accepted) },
                )
            }
            Request::Snapshot(chunk) => self.handle_snapshot_chunk(chunk),
        }
    }

    fn handle_snapshot_chunk(&mut self, chunk: SnapshotChunk) -> BoxFuture<'static, Option<Response>> {
        let key = Some((chunk.vote, chunk.meta.last_log_id));
        if chunk.offset == 0 {
            (self.snapshot_key, self.snapshot_bytes) = (key, Vec::new());
        }
        let byte_count = self.snapshot_bytes.len();
        let is_next_chunk = key == self.snapshot_key && chunk.offset == byte_count as u64;
        if !is_next_chunk || byte_count + chunk.bytes.len() > MAX_SNAPSHOT_BYTE_COUNT {
            return std::future::ready(None).boxed();
        }
        self.snapshot_bytes.extend_from_slice(&chunk.bytes);
        if !chunk.is_last {
            return std::future::ready(Some(Response::Accepted)).boxed();
        }
        let bytes = std::mem::take(&mut self.snapshot_bytes).into();
        let snapshot =
            RaftSnapshot { meta: chunk.meta, snapshot: SnapshotData { command_index: chunk.command_index, bytes } };
        let raft = self.raft.clone();
        Box::pin(async move {
            let response = raft.install_full_snapshot(chunk.vote, snapshot).await.ok()?;
            Some(Response::SnapshotInstalled(response.vote))
        })
    }
}
