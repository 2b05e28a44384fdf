//! openraft's outgoing requests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{BoxStream, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};

use crate::config::WRITE_TIMEOUT_FACTOR;
use crate::message::{CHUNK_BYTE_COUNT, Request, Response, SnapshotChunk};
use crate::transport::Transport;
use crate::types::{RaftId, RaftSnapshot, SnapshotData, Types, Vote, lock_mutex};

/// Unacknowledged appends per follower. Later entries are batched into the next request.
const MAX_PIPELINED_APPEND_COUNT: usize = 16;

type RpcResult<T> = Result<T, RPCError<Types>>;

/// Creates the clients of one session.
#[derive(Clone)]
pub(crate) struct ClientFactory {
    pub transport: Arc<Transport>,
    pub request_timeout: Duration,
    /// While set, the responses to this member's pre-vote requests are discarded.
    pub is_campaign_cancelled: Arc<AtomicBool>,
    /// The round trip of the latest granted pre-vote, until the session takes it.
    pub pre_vote_round_trip: Arc<Mutex<Option<Duration>>>,
}

impl RaftNetworkFactory<Types> for ClientFactory {
    type Network = Client;

    async fn new_client(&mut self, target: RaftId, _node: &EmptyNode) -> Client {
        Client { factory: self.clone(), target, sends_heartbeats: false }
    }

    async fn new_heartbeat_client(&mut self, target: RaftId, _node: &EmptyNode) -> Client {
        Client { factory: self.clone(), target, sends_heartbeats: true }
    }
}

/// Sends requests to one Raft ID.
#[derive(Clone)]
pub(crate) struct Client {
    factory: ClientFactory,
    target: RaftId,
    sends_heartbeats: bool,
}

fn create_unreachable_error(target: RaftId) -> Unreachable<Types> {
    Unreachable::from_string(format!("no valid response from {target}"))
}

impl Client {
    fn send_request(&self, request: Request, timeout: Duration) -> impl Future<Output = Option<Response>> + use<> {
        self.factory.transport.send_request(self.target, request, timeout)
    }

    fn get_write_timeout(&self) -> Duration {
        self.factory.request_timeout * WRITE_TIMEOUT_FACTOR
    }

    /// Repeats `request` until any copy is answered or times out. openraft sends one heartbeat at a time, so a lost or
    /// slow one would otherwise let the follower's election timer expire.
    async fn repeat_heartbeat(self, request: AppendEntriesRequest<Types>) -> Option<Response> {
        let mut responses = FuturesUnordered::new();
        loop {
            responses.push(self.send_request(Request::Append(request.clone()), self.get_write_timeout()));
            if let Ok(response) = tokio::time::timeout(self.factory.request_timeout, responses.next()).await {
                return response.flatten();
            }
        }
    }

    fn send_append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> impl Future<Output = RpcResult<AppendResult<Types>>> + use<> {
        let (target, previous_log_id) = (self.target, request.prev_log_id);
        let last_log_id = request.entries.last().map(|entry| entry.log_id).or(previous_log_id);
        let response = match self.sends_heartbeats {
            true => self.clone().repeat_heartbeat(request).left_future(),
            false => self.send_request(Request::Append(request), self.get_write_timeout()).right_future(),
        };
        response.map(move |response| match response {
            Some(Response::Appended(log_id)) if log_id == last_log_id => Ok(Ok(log_id)),
            Some(Response::Conflict { log_id, hint }) if Some(log_id) == previous_log_id => {
                Ok(Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) }))
            }
            Some(Response::HigherVote(vote)) => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(create_unreachable_error(target).into()),
        })
    }

    async fn request_vote(&self, is_pre_vote: bool, request: VoteRequest<Types>) -> RpcResult<VoteResponse<Types>> {
        let start_time = tokio::time::Instant::now();
        let response = self.send_request(Request::Vote { is_pre_vote, request }, self.get_write_timeout()).await;
        if is_pre_vote && matches!(&response, Some(Response::Vote(response)) if response.vote_granted) {
            *lock_mutex(&self.factory.pre_vote_round_trip) = Some(start_time.elapsed());
        }
        let is_cancelled = is_pre_vote && self.factory.is_campaign_cancelled.load(Ordering::Relaxed);
        match response {
            Some(Response::Vote(response)) if !is_cancelled => Ok(response),
            _ => Err(create_unreachable_error(self.target).into()),
        }
    }

    /// Sends one chunk per round trip, so that a large snapshot does not delay other control messages.
    async fn send_snapshot(&self, vote: Vote, snapshot: RaftSnapshot) -> Option<Vote> {
        let SnapshotData { command_index, mut bytes } = snapshot.snapshot;
        let mut offset = 0;
        loop {
            let chunk_bytes = bytes.split_to(bytes.len().min(CHUNK_BYTE_COUNT));
            let (meta, is_last) = (snapshot.meta.clone(), bytes.is_empty());
            let chunk = SnapshotChunk { vote, meta, command_index, offset, is_last, bytes: chunk_bytes };
            offset += chunk.bytes.len() as u64;
            match self.send_request(Request::Snapshot(chunk), self.get_write_timeout()).await? {
                Response::Accepted if !is_last => {}
                Response::SnapshotInstalled(vote) if is_last => return Some(vote),
                _ => return None,
            }
        }
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        self.send_append(request).await
    }

    /// Pipelines the requests, so that a commit takes one round trip even while earlier entries are in flight.
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _option: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let responses = requests.map(|request| self.send_append(request)).buffered(MAX_PIPELINED_APPEND_COUNT);
        std::future::ready(Ok(responses.boxed())).boxed()
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _option: RPCOption) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(false, request).await
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _option: RPCOption) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(true, request).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancellation => Err(closed.into()),
            vote = self.send_snapshot(vote, snapshot) => {
                vote.map(SnapshotResponse::new).ok_or_else(|| create_unreachable_error(self.target).into())
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        match self.send_request(Request::TransferLeader(request), self.factory.request_timeout).await {
            Some(Response::Accepted) => Ok(Ok(())),
            _ => Err(create_unreachable_error(self.target).into()),
        }
    }
}
