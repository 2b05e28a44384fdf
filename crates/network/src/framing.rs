//! Message frames, with or without parity.
//!
//! A plain frame is a header and the payload. A protected frame is a header, then parity blocks that hold a copy of the
//! header and the payload. One packet cannot carry both headers. Each header has the *next* frame's number of
//! parity stripes, so the reader knows where the copy is when the first header is lost.
//!
//! A message is one frame, or an announcement frame with its length followed by frames with its chunks.

use bytes::Bytes;
use noq::{ReadExactError, RecvStream, UnorderedRecvStream};

use crate::{
    parity::{self, MAX_BLOCK_DATA_BYTES, MAX_STRIPE_COUNT, STRIPE_BYTES},
    reassembler::Reassembler,
    receive_buffer::{ReceiveBuffer, SMALL_MESSAGE_BYTES},
    stream::{READ_TIMEOUT, StreamError},
};

const HEADER_BYTES: usize = 4;
/// By the number of parity stripes of the next frame.
const STRIPE_FLAGS: [u32; MAX_STRIPE_COUNT + 1] = [0, 1 << 31, 1 << 31 | 1 << 29];
/// Replaces the length in the header of an announcement, whose payload is a little-endian `u64`.
const ANNOUNCEMENT_MARKER: u32 = 1 << 30;
/// The largest payload of a frame that this node writes.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;

/// The payload's length and an entry of `STRIPE_FLAGS`, as a little-endian `u32`.
#[derive(Clone, Copy)]
pub(crate) struct Header([u8; HEADER_BYTES]);

impl Header {
    pub fn get_length(self) -> usize {
        if self.is_announcement() { size_of::<u64>() } else { self.get_length_field() as usize }
    }

    pub fn is_announcement(self) -> bool {
        self.get_length_field() == ANNOUNCEMENT_MARKER
    }

    fn get_length_field(self) -> u32 {
        u32::from_le_bytes(self.0) & !STRIPE_FLAGS[MAX_STRIPE_COUNT]
    }

    fn get_next_stripe_count(self) -> usize {
        (u32::from_le_bytes(self.0) & STRIPE_FLAGS[MAX_STRIPE_COUNT]).count_ones() as usize
    }
}

pub(crate) struct Frame {
    pub payload: Bytes,
    pub is_announcement: bool,
}

/// Divides the message that consists of `prefix` and `bytes` into frames, without copying it.
pub(crate) fn list_frames(prefix: &Bytes, bytes: &Bytes) -> impl Iterator<Item = Frame> {
    let is_chunked = !prefix.is_empty() || bytes.len() > CHUNK_BYTES;
    let length = ((prefix.len() + bytes.len()) as u64).to_le_bytes();
    let payload = if is_chunked { Bytes::copy_from_slice(&length) } else { bytes.clone() };
    let mut parts = if is_chunked { [prefix.clone(), bytes.clone()] } else { Default::default() };
    let take_chunk = move || {
        let part = parts.iter_mut().find(|part| !part.is_empty())?;
        Some(Frame { payload: part.split_to(part.len().min(CHUNK_BYTES)), is_announcement: false })
    };
    std::iter::once(Frame { payload, is_announcement: is_chunked }).chain(std::iter::from_fn(take_chunk))
}

#[derive(Default)]
pub(crate) struct FrameWriter {
    next_stripe_count: usize,
}

impl FrameWriter {
    /// Returns the frame's header and its remainder.
    pub fn encode_frame(&mut self, frame: Frame, next_stripe_count: usize) -> (Bytes, Bytes) {
        let length_field = if frame.is_announcement { ANNOUNCEMENT_MARKER } else { frame.payload.len() as u32 };
        let header = (length_field | STRIPE_FLAGS[next_stripe_count]).to_le_bytes();
        let mut body = frame.payload;
        let stripe_count = std::mem::replace(&mut self.next_stripe_count, next_stripe_count);
        if stripe_count > 0 {
            body = parity::encode_blocks(&[&header[..], &body].concat(), stripe_count).into();
        }
        (Bytes::copy_from_slice(&header), body)
    }
}

/// Ordered reads need no copy, so they are used until the first protected frame. QUIC allows no way back.
enum Source {
    Ordered(RecvStream),
    Unordered(UnorderedRecvStream, Reassembler),
}

pub(crate) struct FrameReader {
    source: Source,
    /// The stream offset of the next frame, while the source is ordered.
    ordered_offset: u64,
    stripe_count: usize,
}

/// Receives chunks until `try_read` succeeds.
async fn receive_until<T>(
    stream: &mut UnorderedRecvStream,
    reassembler: &mut Reassembler,
    mut try_read: impl FnMut(&mut Reassembler) -> Option<T>,
) -> Result<T, StreamError> {
    loop {
        if let Some(result) = try_read(reassembler) {
            return Ok(result);
        }
        let chunk = stream.read_chunk(usize::MAX).await?.ok_or(ReadExactError::FinishedEarly(0))?;
        reassembler.insert_chunk(chunk.offset, &chunk.bytes)?;
        // Reading the rest of a block that has already arrived costs less than restoring it.
        for _ in 0..MAX_BLOCK_DATA_BYTES / STRIPE_BYTES {
            tokio::select! {
                biased;
                chunk = stream.read_chunk(usize::MAX) => match chunk {
                    Ok(Some(chunk)) => reassembler.insert_chunk(chunk.offset, &chunk.bytes)?,
                    // The next read fails too, after the complete messages have been delivered.
                    _ => break,
                },
                () = std::future::ready(()) => break,
            }
        }
    }
}

impl FrameReader {
    /// The caller has read `offset` bytes of `stream`.
    pub fn new(stream: RecvStream, offset: usize) -> Self {
        Self { source: Source::Ordered(stream), ordered_offset: offset as u64, stripe_count: 0 }
    }

    pub async fn read_header(&mut self) -> Result<Header, StreamError> {
        let mut header = [0; HEADER_BYTES];
        match &mut self.source {
            Source::Ordered(stream) => stream.read_exact(&mut header).await?,
            Source::Unordered(stream, reassembler) => {
                let copy_start = HEADER_BYTES + self.stripe_count * STRIPE_BYTES;
                let starts = if self.stripe_count > 0 { &[0, copy_start][..] } else { &[0] };
                let find_header = |reassembler: &mut Reassembler| {
                    let bytes = starts.iter().find_map(|start| reassembler.peek_bytes(*start..start + HEADER_BYTES));
                    bytes?.try_into().ok()
                };
                header = receive_until(stream, reassembler, find_header).await?;
                reassembler.skip_bytes(HEADER_BYTES);
            }
        }
        Ok(Header(header))
    }

    /// Appends the payload to `buffer`, and returns the reader for the next frame.
    pub async fn read_payload(mut self, header: Header, buffer: &mut ReceiveBuffer<'_>) -> Result<Self, StreamError> {
        let (mut remaining_bytes, missing_bytes) = (header.get_length(), buffer.get_missing_bytes());
        if remaining_bytes > missing_bytes {
            return Err(StreamError::OversizedChunk { length: remaining_bytes, missing_bytes });
        }
        let (mut skipped_bytes, part_bytes) =
            if self.stripe_count > 0 { (HEADER_BYTES, MAX_BLOCK_DATA_BYTES) } else { (0, SMALL_MESSAGE_BYTES) };
        while skipped_bytes + remaining_bytes > 0 {
            let output = buffer.allocate_bytes(remaining_bytes.min(part_bytes - skipped_bytes)).await;
            remaining_bytes -= output.len();
            let result = tokio::time::timeout(READ_TIMEOUT, self.read_part(skipped_bytes, output)).await;
            result.map_err(|_| StreamError::Timeout)??;
            skipped_bytes = 0;
        }
        self.ordered_offset += (HEADER_BYTES + header.get_length()) as u64;
        self.stripe_count = header.get_next_stripe_count();
        self.source = match self.source {
            Source::Ordered(stream) if self.stripe_count > 0 => {
                Source::Unordered(stream.into_unordered(), Reassembler::new(self.ordered_offset))
            }
            source => source,
        };
        Ok(self)
    }

    /// Fills `output`. In a protected frame, that is one block without its first `skipped_bytes`.
    async fn read_part(&mut self, skipped_bytes: usize, output: &mut [u8]) -> Result<(), StreamError> {
        match &mut self.source {
            Source::Ordered(stream) => Ok(stream.read_exact(output).await?),
            Source::Unordered(stream, reassembler) if self.stripe_count > 0 => {
                let read_block = |reassembler: &mut Reassembler| {
                    reassembler.read_block(self.stripe_count, skipped_bytes, output).then_some(())
                };
                receive_until(stream, reassembler, read_block).await
            }
            Source::Unordered(stream, reassembler) => {
                let mut offset = 0;
                let read_prefix = |reassembler: &mut Reassembler| {
                    offset += reassembler.read_prefix(&mut output[offset..]);
                    (offset == output.len()).then_some(())
                };
                receive_until(stream, reassembler, read_prefix).await
            }
        }
    }
}
