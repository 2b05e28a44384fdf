//! Message framing. A stream starts with its priority byte; each message has a little-endian `u32` length prefix.

use std::{sync::atomic::Ordering, time::Duration};

use bytes::Bytes;
use noq::{ConnectionError, ReadError, ReadExactError, RecvStream, SendStream, WriteError};
use tokio::time::Instant;

use crate::{Incoming, MAX_MESSAGE_BYTES, Priority, network::Shared, session::Session};

/// Messages up to this size bypass the receive budget, so that large transfers cannot block them.
const SMALL_MESSAGE_BYTES: usize = 64 << 10;
/// A peer that stops within a message for this long is disconnected, which releases its share of the budget.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// The reason why a connection ends.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StreamError {
    #[error("message of {0} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    OversizedMessage(usize),
    #[error("unknown priority {0}")]
    UnknownPriority(u8),
    #[error("missing or malformed hello message")]
    InvalidHello,
    #[error("incomplete message: no data for {READ_TIMEOUT:?}")]
    Timeout,
    #[error("the receiver of incoming messages was dropped")]
    ReceiverDropped,
    #[error(transparent)]
    Connection(#[from] ConnectionError),
    #[error(transparent)]
    Read(#[from] ReadExactError),
    #[error(transparent)]
    Write(#[from] WriteError),
}

impl From<ReadError> for StreamError {
    fn from(error: ReadError) -> Self {
        Self::Read(error.into())
    }
}

/// Writes the peer's queued messages of one priority whenever `session` is the peer's current session.
pub(crate) async fn write_messages(shared: &Shared, session: &Session, priority: Priority) -> Result<(), StreamError> {
    let mut opened_stream = None;
    loop {
        let Some(message) = shared.peers.pop_message(session, priority) else {
            session.wait_for_message(priority).await;
            continue;
        };
        let stream = match &mut opened_stream {
            Some(stream) => stream,
            None => opened_stream.insert(open_stream(session, priority).await?),
        };
        let mut header = Bytes::copy_from_slice(&(message.bytes.len() as u32).to_le_bytes());
        let mut remaining = message.bytes.clone();
        let mut queue_time = Instant::from_std(message.enqueue_time);
        while !header.is_empty() || !remaining.is_empty() {
            let byte_count = shared.scheduler.acquire_bytes(priority, queue_time, remaining.len()).await;
            stream.write_all_chunks(&mut [std::mem::take(&mut header), remaining.split_to(byte_count)]).await?;
            shared.sent_bytes[priority as usize].fetch_add(byte_count as u64, Ordering::Relaxed);
            session.record_write(priority, remaining.len());
            // Large messages to different peers alternate, so that they do not converge on one downlink.
            if message.bytes.len() > SMALL_MESSAGE_BYTES {
                queue_time = Instant::now();
            }
        }
    }
}

async fn open_stream(session: &Session, priority: Priority) -> Result<SendStream, StreamError> {
    let mut stream = session.connection.open_uni().await?;
    // `Tensor` and `Bulk` are equal here, so that `Bulk` progresses when the path, not the uplink, is the bottleneck.
    stream.set_priority(-(priority.min(Priority::Tensor) as i32)).map_err(WriteError::from)?;
    stream.write_all(&[priority as u8]).await?;
    Ok(stream)
}

/// Delivers the messages of one stream until it fails.
pub(crate) async fn read_messages(
    shared: &Shared,
    session: &Session,
    mut stream: RecvStream,
) -> Result<(), StreamError> {
    let mut index = [0];
    stream.read_exact(&mut index).await?;
    let priority = *Priority::ALL.get(usize::from(index[0])).ok_or(StreamError::UnknownPriority(index[0]))?;
    loop {
        let mut header = [0; 4];
        stream.read_exact(&mut header).await?;
        let length = u32::from_le_bytes(header) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(StreamError::OversizedMessage(length));
        }
        let mut reservation = None;
        if length > SMALL_MESSAGE_BYTES {
            reservation =
                shared.receive_budgets[priority as usize].clone().acquire_many_owned(length as u32).await.ok();
        }
        let bytes = read_payload(&mut stream, length).await?;
        shared.received_bytes[priority as usize].fetch_add(length as u64, Ordering::Relaxed);
        session.record_use(priority == Priority::Tensor);
        let message = Incoming { peer: session.peer, priority, bytes, _reservation: reservation };
        shared.incoming.send(message).await.map_err(|_| StreamError::ReceiverDropped)?;
    }
}

async fn read_payload(stream: &mut RecvStream, length: usize) -> Result<Bytes, StreamError> {
    let mut payload = vec![0; length];
    let mut offset = 0;
    while offset < length {
        let result = tokio::time::timeout(READ_TIMEOUT, stream.read(&mut payload[offset..])).await;
        offset += result.map_err(|_| StreamError::Timeout)??.ok_or(ReadExactError::FinishedEarly(offset))?;
    }
    Ok(payload.into())
}
