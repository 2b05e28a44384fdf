//! Counts the tokens that were written to a client's socket, which are the only ones that may be charged.
//!
//! A response body registers the tokens of a frame when it yields the frame, after the previous one has been flushed.
//! hyper copies the frame to the end of its write buffer and passes the whole buffer to each write. A token has
//! therefore been written once no more bytes remain of that buffer than follow the token in its frame.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, watch};

use crate::backend::{Backend, Outcome};

/// The delivery of one answer. The backend gets the outcome when the last clone is dropped and no frame is unflushed.
#[derive(Clone)]
pub(crate) struct Delivery {
    generation: Arc<Generation>,
    /// The generations that end no earlier than this one's frames are written.
    group: Arc<[Arc<Generation>]>,
    unflushed_frames: UnflushedFrames,
}

/// The frame in one connection's write buffer.
#[derive(Clone, Default)]
pub(crate) struct UnflushedFrames(watch::Sender<Option<Frame>>);

struct Frame {
    generation: Arc<Generation>,
    _group: Arc<[Arc<Generation>]>,
    /// In ascending order, a number of the frame's bytes and the generation's outcome once they are written.
    outcomes: Vec<(usize, Outcome)>,
    byte_count: usize,
}

struct Generation {
    backend: Arc<dyn Backend>,
    id: u64,
    outcome: Mutex<Outcome>,
    is_server_aborting: Arc<AtomicBool>,
    _request_permit: Arc<OwnedSemaphorePermit>,
}

/// A client's socket, which records the outcomes of `unflushed_frames` as they are written.
pub(crate) struct ClientStream {
    pub(crate) socket: TcpStream,
    pub(crate) unflushed_frames: UnflushedFrames,
}

impl Delivery {
    /// An answer that ends while `is_server_aborting` is free. It holds `request_permit` until it ends.
    pub(crate) fn new(
        backend: Arc<dyn Backend>,
        generation_id: u64,
        unflushed_frames: UnflushedFrames,
        is_server_aborting: Arc<AtomicBool>,
        request_permit: Arc<OwnedSemaphorePermit>,
    ) -> Self {
        let outcome = Mutex::new(Outcome::Cancelled { token_count: 0 });
        let generation = Arc::new(Generation {
            backend,
            id: generation_id,
            outcome,
            is_server_aborting,
            _request_permit: request_permit,
        });
        Self { generation, group: Arc::default(), unflushed_frames }
    }

    /// Delays the outcomes of all `deliveries` until the last has ended.
    pub(crate) fn group_deliveries(deliveries: &mut [Self]) {
        let group = Arc::from_iter(deliveries.iter().map(|delivery| Arc::clone(&delivery.generation)));
        deliveries.iter_mut().for_each(|delivery| delivery.group = Arc::clone(&group));
    }

    /// Waits until the previous frame is written, and registers the one of `byte_count` bytes that the response body
    /// yields next. Each of `outcomes` takes effect once that many of its bytes have been written.
    pub(crate) async fn register_frame(&self, byte_count: usize, outcomes: Vec<(usize, Outcome)>) {
        let frames = &self.unflushed_frames.0;
        let _ = frames.subscribe().wait_for(Option::is_none).await;
        let (generation, _group) = (Arc::clone(&self.generation), Arc::clone(&self.group));
        frames.send_replace(Some(Frame { generation, _group, outcomes, byte_count }));
    }

    /// Ends the computation of an answer that needs no further tokens.
    pub(crate) fn stop_generation(&self) {
        self.generation.backend.stop_generation(self.generation.id);
    }

    /// Makes the answer free, whatever has been written.
    pub(crate) fn record_failure(&self, token_count: usize) {
        self.generation.set_outcome(Outcome::Failed { token_count });
    }
}

impl Frame {
    /// `unwritten_count` is the number of bytes that remain in the connection's write buffer.
    fn record_write(&self, unwritten_count: usize) {
        let written_count = self.byte_count.saturating_sub(unwritten_count);
        if let Some((_, outcome)) = self.outcomes.iter().rfind(|(end_index, _)| *end_index <= written_count) {
            self.generation.set_outcome(*outcome);
        }
    }
}

impl Generation {
    fn set_outcome(&self, new_outcome: Outcome) {
        let mut outcome = self.outcome.lock();
        if !matches!(*outcome, Outcome::Failed { .. }) {
            *outcome = new_outcome;
        }
    }
}

impl Drop for Generation {
    fn drop(&mut self) {
        if self.is_server_aborting.load(Ordering::Relaxed) {
            self.set_outcome(Outcome::Failed { token_count: 0 });
        }
        self.backend.finish_generation(self.id, *self.outcome.get_mut());
    }
}

impl AsyncRead for ClientStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for ClientStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        // The first write to a connection that the client has closed succeeds, and the runtime may not have reported
        // the end of the input yet, for example after this process was suspended.
        let is_closed = || matches!(SockRef::from(&self.socket).peek(&mut [std::mem::MaybeUninit::uninit()]), Ok(0));
        if self.unflushed_frames.0.borrow().is_some() && is_closed() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let written_count = ready!(Pin::new(&mut self.socket).poll_write(context, bytes))?;
        self.unflushed_frames.0.borrow().iter().for_each(|frame| frame.record_write(bytes.len() - written_count));
        Poll::Ready(Ok(written_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(context))?;
        self.unflushed_frames.0.send_if_modified(|frame| frame.take().is_some());
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
