//! Copies checkpoints to the vetted members that lack them. A node uploads one and downloads one at a time.
//!
//! Open members get none: all stages of a checkpoint are from one epoch, however long ago that was. Any recorded
//! holder is a source, because the digest verifies what it sends.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::IteratorRandom;

use super::backlog::get_max_blob_byte_count;
use crate::blob::{Blob, BlobId};
use crate::context::Context;
use crate::download::{Downloader, MAX_REQUEST_COUNT};
use crate::io::{JobLane, JobOutput, JobPriority};
use crate::ledger::MemberId;
use crate::ledger::checkpoints::Checkpoint;
use crate::message::{CheckpointMessage, Message, TransferMessage};
use crate::replica::ReplicaJobResult;
use crate::replica::archive::Archive;
use crate::version::Version;

const REQUEST_INTERVAL: Duration = Duration::from_millis(300);
/// A source that does not answer a request for this long is replaced.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// A download to which no source answers for this long yields to those of other checkpoints.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(9);
/// A source that has prepared its offer for this long, plus the time to read the checkpoint, is replaced.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_READ_BYTES_PER_SECOND: u64 = 5_000_000;
/// A source frees an encoded checkpoint this long after its last request.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) enum CheckpointJobResult {
    Encoded(Option<Blob>),
    ReadChunk(MemberId, Option<CheckpointMessage>),
    /// `bytes` is `None` if the chunk's proof has failed.
    VerifiedChunk {
        sender: MemberId,
        blob_id: BlobId,
        chunk_index: usize,
        bytes: Option<Bytes>,
    },
}

impl From<CheckpointJobResult> for JobOutput {
    fn from(result: CheckpointJobResult) -> Self {
        Box::new(ReplicaJobResult::Checkpoint(Box::new(result)))
    }
}

struct Upload {
    version: Version,
    /// `None` until the checkpoint is verified and encoded.
    blob: Option<Blob>,
    last_request: (MemberId, Instant),
}

struct Download {
    version: Version,
    blob_id: Option<BlobId>,
    /// The holder that is asked for an offer, and when it was chosen or last answered.
    source: Option<(MemberId, Instant)>,
    /// Until when that holder may answer that it is preparing.
    preparation_deadline: Instant,
    next_request_time: Instant,
    /// When the download began or last had a source that answered.
    contact_time: Instant,
}

#[derive(Default)]
pub(in crate::replica) struct CheckpointTransfer {
    upload: Option<Upload>,
    is_encoding: bool,
    chunk_job_count: usize,
    download: Option<Download>,
    downloader: Downloader<MemberId, BlobId>,
    /// When the download of each retained checkpoint last reached `DOWNLOAD_TIMEOUT`.
    failure_times: BTreeMap<Version, Instant>,
}

fn send_message(context: &mut Context, recipient: MemberId, message: CheckpointMessage) {
    context.send(recipient, Message::Transfer(TransferMessage::Checkpoint(message)));
}

impl CheckpointTransfer {
    pub fn get_failure_time(&self, version: Version) -> Option<Instant> {
        self.failure_times.get(&version).copied()
    }

    /// `sender` is an active member of this node's stage.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        archive: &mut Archive,
        sender: MemberId,
        message: CheckpointMessage,
    ) {
        match message {
            CheckpointMessage::Request { .. } | CheckpointMessage::ChunkRequest { .. }
                if !context.ledger.is_quorum_member(sender) =>
            {
                context.reject_message(sender, "only vetted members receive checkpoints")
            }
            CheckpointMessage::Request { version } => self.answer_request(context, archive, sender, version),
            CheckpointMessage::Preparing => {
                if let Some(Download { source: Some((source, time)), contact_time, preparation_deadline, .. }) =
                    &mut self.download
                    && *source == sender
                    && context.now < *preparation_deadline
                {
                    (*time, *contact_time) = (context.now, context.now);
                }
            }
            CheckpointMessage::Offer { blob_id, byte_count } => self.accept_offer(context, sender, blob_id, byte_count),
            CheckpointMessage::ChunkRequest { blob_id, chunk_index } => {
                self.send_chunk(context, sender, blob_id, chunk_index)
            }
            CheckpointMessage::Chunk { blob_id, chunk_index, bytes } => {
                if self.downloader.receive_chunk(sender, blob_id, chunk_index, context.now) {
                    context.submit_task(JobLane::Chunk, JobPriority::Deferred, move || {
                        let bytes = bytes.verify_bytes(blob_id, chunk_index);
                        CheckpointJobResult::VerifiedChunk { sender, blob_id, chunk_index, bytes }.into()
                    });
                }
            }
        }
    }

    /// A source that lacks `version`, or is uploading another checkpoint to another member, stays silent.
    fn answer_request(&mut self, context: &mut Context, archive: &mut Archive, requester: MemberId, version: Version) {
        let (ledger, now) = (context.ledger, context.now);
        let checkpoint = ledger.checkpoints.find_checkpoint(version.position);
        if checkpoint.is_none_or(|checkpoint| checkpoint.get_version(context.stage_index) != version)
            || archive.find_file(version.digest).is_none()
        {
            return;
        }
        self.release_upload(context, |upload| {
            let (member_id, time) = upload.last_request;
            upload.version != version && (member_id == requester || now - time > REPLY_TIMEOUT)
        });
        let upload = self.upload.get_or_insert(Upload { version, blob: None, last_request: (requester, now) });
        if upload.version != version {
            return;
        }
        upload.last_request = (requester, now);
        if let Some(Blob { id: blob_id, byte_count, .. }) = upload.blob {
            return send_message(context, requester, CheckpointMessage::Offer { blob_id, byte_count });
        }
        send_message(context, requester, CheckpointMessage::Preparing);
        if !self.is_encoding
            && let Some(state) = archive.acquire_state(context, version.digest)
        {
            self.is_encoding = true;
            let job = state.into_version(version).create_snapshot_job();
            context.submit_job(JobLane::Transfer, JobPriority::Deferred, job, move |result| {
                CheckpointJobResult::Encoded(result.ok().map(|parts| Blob::from_parts(version, parts))).into()
            });
        }
    }

    fn release_upload(&mut self, context: &mut Context, is_unused: impl FnOnce(&mut Upload) -> bool) {
        self.upload.take_if(is_unused).into_iter().for_each(|upload| context.free_buffers(upload));
    }

    fn send_chunk(&mut self, context: &mut Context, recipient: MemberId, blob_id: BlobId, chunk_index: usize) {
        if let Some(upload) = self.upload.as_mut().filter(|_| self.chunk_job_count < 4 * MAX_REQUEST_COUNT)
            && let Some(blob) = upload.blob.clone().filter(|blob| blob.id == blob_id)
        {
            (upload.last_request, self.chunk_job_count) = ((recipient, context.now), self.chunk_job_count + 1);
            context.submit_task(JobLane::Chunk, JobPriority::Deferred, move || {
                let create_message = |chunk| CheckpointMessage::Chunk { blob_id, chunk_index, bytes: Box::new(chunk) };
                CheckpointJobResult::ReadChunk(recipient, blob.read_chunk(chunk_index).map(create_message)).into()
            });
        }
    }

    /// Keeps the chunks from an earlier source if this one offers the same bytes.
    fn accept_offer(&mut self, context: &mut Context, sender: MemberId, blob_id: BlobId, byte_count: usize) {
        let Some(download) = &mut self.download else { return };
        let is_requested = download.version == blob_id.version && download.source.is_some_and(|(id, _)| id == sender);
        if !is_requested || byte_count > get_max_blob_byte_count(context) {
            return;
        }
        let previous_id = download.blob_id.replace(blob_id);
        if previous_id != Some(blob_id) {
            context.free_buffers(previous_id.map(|id| self.downloader.remove_blob(id)));
            self.downloader.add_blob(blob_id, byte_count);
        }
        download.source = None;
        self.downloader.add_source(blob_id, sender, context.now);
    }

    pub fn handle_job_result(&mut self, context: &mut Context, result: CheckpointJobResult) {
        match result {
            CheckpointJobResult::Encoded(blob) => {
                self.is_encoding = false;
                match &mut self.upload {
                    Some(upload) if blob.as_ref().is_some_and(|blob| blob.id.version == upload.version) => {
                        upload.blob = blob
                    }
                    _ => context.free_buffers(blob),
                }
            }
            CheckpointJobResult::ReadChunk(recipient, message) => {
                self.chunk_job_count -= 1;
                message.into_iter().for_each(|message| send_message(context, recipient, message));
            }
            CheckpointJobResult::VerifiedChunk { blob_id, chunk_index, bytes: Some(bytes), .. } => {
                self.downloader.insert_chunk(blob_id, chunk_index, bytes);
            }
            CheckpointJobResult::VerifiedChunk { sender, blob_id, chunk_index, bytes: None } => {
                self.downloader.reject_chunk(sender, blob_id, chunk_index);
                context.reject_message(sender, format_args!("checkpoint chunk {chunk_index} has an invalid proof"));
            }
        }
    }

    /// Downloads `missing`, and passes the finished file to `archive`, which verifies its digest.
    pub fn advance_transfers(&mut self, context: &mut Context, archive: &mut Archive, missing: Option<&Checkpoint>) {
        let Context { ledger, now, member_id, stage_index, .. } = *context;
        self.release_upload(context, |upload| now - upload.last_request.1 > UPLOAD_TIMEOUT);
        let version = missing.map(|checkpoint| checkpoint.get_version(stage_index));
        if self.download.take_if(|download| Some(download.version) != version).is_some() {
            context.free_buffers(std::mem::take(&mut self.downloader));
        }
        let Some((checkpoint, version)) = missing.zip(version) else { return };
        let download = Download {
            version,
            blob_id: None,
            source: None,
            preparation_deadline: now,
            next_request_time: now,
            contact_time: now,
        };
        let download = self.download.get_or_insert(download);
        if !archive.can_load(now) || download.blob_id.is_some_and(|blob_id| self.downloader.count_sources(blob_id) > 0)
        {
            download.contact_time = now;
        } else if now - download.contact_time > DOWNLOAD_TIMEOUT {
            download.contact_time = now;
            self.failure_times.retain(|version, _| ledger.checkpoints.find_checkpoint(version.position).is_some());
            self.failure_times.insert(version, now);
        }
        for (source, blob_id, chunk_index) in self.downloader.schedule_requests(now) {
            send_message(context, source, CheckpointMessage::ChunkRequest { blob_id, chunk_index });
        }
        if !archive.can_load(now) {
            return;
        }
        if let Some(blob_id) = download.blob_id.take_if(|blob_id| self.downloader.is_complete(*blob_id)) {
            archive.load_snapshot(context, version.digest, self.downloader.remove_blob(blob_id));
        } else if now >= download.next_request_time
            && download.blob_id.is_none_or(|blob_id| self.downloader.count_sources(blob_id) == 0)
        {
            download.next_request_time = now + REQUEST_INTERVAL;
            download.source = download.source.filter(|(_, time)| now - *time < REPLY_TIMEOUT).or_else(|| {
                let read_seconds = ledger.get_config().estimate_snapshot_bytes(stage_index) / MIN_READ_BYTES_PER_SECOND;
                download.preparation_deadline = now + PREPARATION_TIMEOUT + Duration::from_secs(read_seconds);
                let holders = ledger.get_checkpoint_holders(checkpoint, stage_index).filter(|id| **id != member_id);
                let has_available_holder = holders.clone().any(|id| ledger.is_available(*id));
                let candidates = holders.filter(|id| ledger.is_available(**id) == has_available_holder);
                Some((*candidates.choose(&mut context.environment.rng)?, now))
            });
            download
                .source
                .into_iter()
                .for_each(|(source, _)| send_message(context, source, CheckpointMessage::Request { version }));
        }
    }
}
