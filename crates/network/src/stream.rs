//! Writes and reads the messages of one stream, which starts with its priority byte.

use std::{sync::atomic::Ordering, time::Duration};

use bytes::Buf;
use noq::{ConnectionError, ReadError, ReadExactError, RecvStream, SendStream, WriteError};
use tokio::time::Instant;

use crate::{
    Incoming, Priority,
    framing::{CHUNK_BYTES, FrameReader, FrameWriter, list_frames},
    network::Shared,
    queue::Outgoing,
    reassembler::ReassemblyOverflow,
    receive_buffer::{ReceiveBuffer, SMALL_MESSAGE_BYTES},
    session::Session,
};

/// A peer that takes this long for 64 KiB of a message is disconnected, which releases its share of the budget.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// The uplink time of the tensor bytes that may wait for one path's window. No lower rank can overtake them.
const MAX_BUFFERED_DURATION: Duration = Duration::from_millis(20);
/// On a slow uplink, that duration would be less than one write.
const MIN_BUFFER_LIMIT_BYTES: u64 = 8 << 10;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The reason why a connection ends.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StreamError {
    #[error("message of {length} bytes exceeds the limit of {max_length} bytes")]
    OversizedMessage { length: usize, max_length: usize },
    #[error("chunk of {length} bytes exceeds the {missing_bytes} bytes that its message is missing")]
    OversizedChunk { length: usize, missing_bytes: usize },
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
    #[error(transparent)]
    Reassembly(#[from] ReassemblyOverflow),
}

impl From<ReadError> for StreamError {
    fn from(error: ReadError) -> Self {
        Self::Read(error.into())
    }
}

/// Writes the peer's queued messages of one priority whenever `session` is the peer's current session.
pub(crate) async fn write_messages(shared: &Shared, session: &Session, priority: Priority) -> Result<(), StreamError> {
    let (mut opened_stream, mut writer) = (None, FrameWriter::default());
    let mut rank = session.ranks[priority as usize].subscribe();
    loop {
        let Some(message) = shared.peers.pop_message(session, priority) else {
            session.wait_for_message(priority).await;
            continue;
        };
        let stream = match &mut opened_stream {
            Some(stream) => stream,
            None => opened_stream.insert(open_stream(session, priority).await?),
        };
        let stripe_count =
            if priority == Priority::Tensor { choose_stripe_count(shared, session, &message) } else { 0 };
        let (mut queue_time, mut unframed_bytes) = (Instant::from_std(message.enqueue_time), message.get_length());
        for frame in list_frames(&message.prefix, &message.bytes) {
            unframed_bytes -= if frame.is_announcement { 0 } else { frame.payload.len() };
            // A loss in an earlier chunk is retransmitted while the later chunks are sent.
            let (mut header, mut remaining) =
                writer.encode_frame(frame, if unframed_bytes <= 2 * CHUNK_BYTES { stripe_count } else { 0 });
            while !header.is_empty() || !remaining.is_empty() {
                while priority == Priority::Tensor && is_path_backlogged(shared, session) {
                    tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
                }
                let byte_count = loop {
                    let position = (priority, *rank.borrow_and_update(), queue_time);
                    tokio::select! {
                        biased;
                        byte_count = shared.scheduler.acquire_bytes(position, remaining.len()) => break byte_count,
                        _ = rank.changed() => {}
                    }
                };
                stream.write_all_chunks(&mut [std::mem::take(&mut header), remaining.split_to(byte_count)]).await?;
                shared.sent_bytes[priority as usize].fetch_add(byte_count as u64, Ordering::Relaxed);
                session.record_write(priority, remaining.len() + unframed_bytes);
                if priority == Priority::Tensor {
                    session.record_buffered_tensor_bytes(byte_count);
                }
                // Large messages to different peers alternate, so that they do not converge on one downlink.
                if message.get_length() > SMALL_MESSAGE_BYTES && !message.order.is_sequential {
                    queue_time = Instant::now();
                }
            }
        }
    }
}

/// Whether further writes would only wait in QUIC's buffer, and so take uplink time from peers that could use it.
fn is_path_backlogged(shared: &Shared, session: &Session) -> bool {
    shared.scheduler.get_uplink_bits_per_second().is_some_and(|rate| {
        let limit_bytes = (rate as f64 / 8.0 * MAX_BUFFERED_DURATION.as_secs_f64()) as u64;
        session.has_tensor_backlog(limit_bytes.max(MIN_BUFFER_LIMIT_BYTES))
    })
}

/// Chooses the parity of the message after `message`, assuming that it is similar.
fn choose_stripe_count(shared: &Shared, session: &Session, message: &Outgoing) -> usize {
    let Some(uplink) = shared.scheduler.get_lossy_uplink() else { return 0 };
    let (round_trip_time, _) = session.get_path_state().unwrap_or_default();
    let count = uplink.choose_stripe_count(message.get_length(), message.get_backlog_bytes(), round_trip_time);
    count.min(session.max_stripe_count.get().copied().unwrap_or(1))
}

async fn open_stream(session: &Session, priority: Priority) -> Result<SendStream, StreamError> {
    let mut stream = session.connection.open_uni().await?;
    // Only `Control` goes first here, so that all others progress when the path, not the uplink, is the bottleneck.
    stream.set_priority(-(priority.min(Priority::Serving) as i32)).map_err(WriteError::from)?;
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
    let mut reader = FrameReader::new(stream, index.len());
    let budget = &shared.receive_budgets[priority as usize];
    loop {
        let mut header = reader.read_header().await?;
        let reception = (priority == Priority::Tensor).then(|| shared.reception_timer.start_transfer(session.peer));
        let mut length = header.get_length();
        if header.is_announcement() {
            let mut announcement = ReceiveBuffer::new(budget, length);
            reader = reader.read_payload(header, &mut announcement).await?;
            length = announcement.into_parts().0.get_u64_le().try_into().unwrap_or(usize::MAX);
            header = reader.read_header().await?;
        }
        let max_length = shared.get_max_message_bytes(priority);
        if length > max_length {
            return Err(StreamError::OversizedMessage { length, max_length });
        }
        let mut buffer = ReceiveBuffer::new(budget, length);
        reader = reader.read_payload(header, &mut buffer).await?;
        while buffer.get_missing_bytes() > 0 {
            session.record_use(priority == Priority::Tensor);
            let header = tokio::time::timeout(READ_TIMEOUT, reader.read_header()).await;
            reader = reader.read_payload(header.map_err(|_| StreamError::Timeout)??, &mut buffer).await?;
        }
        drop(reception);
        let (bytes, reservation) = buffer.into_parts();
        shared.received_bytes[priority as usize].fetch_add(length as u64, Ordering::Relaxed);
        shared.scheduler.record_received(length);
        session.record_message(priority);
        let message = Incoming { peer: session.peer, priority, bytes, _reservation: reservation };
        shared.incoming.send(message).await.map_err(|_| StreamError::ReceiverDropped)?;
    }
}
