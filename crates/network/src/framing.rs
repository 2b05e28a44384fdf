//! Message frames, with or without parity.
//!
//! A plain frame is a header and the payload. A protected frame is a header, then parity blocks that hold a copy of the
//! header and the payload. One packet cannot carry both headers. Each header says whether the *next* frame is
//! protected, so the reader knows where the copy is when the first header is lost.

use bytes::Bytes;
use noq::{ReadExactError, RecvStream, UnorderedRecvStream};

use crate::{
    parity::{self, MAX_BLOCK_DATA_BYTES, Reassembler, STRIPE_BYTES},
    stream::{READ_TIMEOUT, StreamError},
};

const HEADER_BYTES: usize = 4;
const NEXT_PROTECTED_FLAG: u32 = 1 << 31;

/// The payload's length and `NEXT_PROTECTED_FLAG`, as a little-endian `u32`.
#[derive(Clone, Copy)]
pub(crate) struct Header([u8; HEADER_BYTES]);

impl Header {
    pub fn get_length(self) -> usize {
        (u32::from_le_bytes(self.0) & !NEXT_PROTECTED_FLAG) as usize
    }

    fn is_next_protected(self) -> bool {
        u32::from_le_bytes(self.0) & NEXT_PROTECTED_FLAG != 0
    }
}

#[derive(Default)]
pub(crate) struct FrameWriter {
    is_next_protected: bool,
}

impl FrameWriter {
    /// Returns the frame's header and its remainder.
    pub fn encode_frame(&mut self, payload: &Bytes, is_next_protected: bool) -> (Bytes, Bytes) {
        let header = (payload.len() as u32 | if is_next_protected { NEXT_PROTECTED_FLAG } else { 0 }).to_le_bytes();
        let mut body = payload.clone();
        if std::mem::replace(&mut self.is_next_protected, is_next_protected) {
            body = parity::encode_blocks(&[&header[..], payload].concat()).into();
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
    is_protected: bool,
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
    }
}

impl FrameReader {
    /// The caller has read `offset` bytes of `stream`.
    pub fn new(stream: RecvStream, offset: usize) -> Self {
        Self { source: Source::Ordered(stream), ordered_offset: offset as u64, is_protected: false }
    }

    pub async fn read_header(&mut self) -> Result<Header, StreamError> {
        let mut header = [0; HEADER_BYTES];
        match &mut self.source {
            Source::Ordered(stream) => stream.read_exact(&mut header).await?,
            Source::Unordered(stream, reassembler) => {
                let starts = if self.is_protected { &[0, HEADER_BYTES + STRIPE_BYTES][..] } else { &[0] };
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

    /// Returns the payload, and the reader for the next frame.
    pub async fn read_payload(mut self, header: Header) -> Result<(Bytes, Self), StreamError> {
        let payload_start = if self.is_protected { HEADER_BYTES } else { 0 };
        let (mut data, mut offset) = (vec![0; payload_start + header.get_length()], 0);
        while offset < data.len() {
            let result = tokio::time::timeout(READ_TIMEOUT, self.read_part(&mut data[offset..])).await;
            offset += result.map_err(|_| StreamError::Timeout)??;
        }
        self.ordered_offset += (HEADER_BYTES + data.len()) as u64;
        self.is_protected = header.is_next_protected();
        self.source = match self.source {
            Source::Ordered(stream) if self.is_protected => {
                Source::Unordered(stream.into_unordered(), Reassembler::new(self.ordered_offset))
            }
            source => source,
        };
        Ok((Bytes::from(data).slice(payload_start..), self))
    }

    /// Fills a prefix of `output`, the rest of a frame's data, and returns its length.
    async fn read_part(&mut self, output: &mut [u8]) -> Result<usize, StreamError> {
        match &mut self.source {
            Source::Ordered(stream) => Ok(stream.read(output).await?.ok_or(ReadExactError::FinishedEarly(0))?),
            Source::Unordered(stream, reassembler) if self.is_protected => {
                let length = output.len().min(MAX_BLOCK_DATA_BYTES);
                let block = &mut output[..length];
                receive_until(stream, reassembler, |reassembler| reassembler.read_block(block).then_some(length)).await
            }
            Source::Unordered(stream, reassembler) => {
                let read_prefix =
                    |reassembler: &mut Reassembler| Some(reassembler.read_prefix(output)).filter(|length| *length > 0);
                receive_until(stream, reassembler, read_prefix).await
            }
        }
    }
}
