//! Counts the tokens that were written to a client's socket, which are the only ones that may be charged.
//!
//! hyper flushes a connection once it has written every frame that it took from a response body. A body therefore
//! registers its tokens when it yields their frame, and they count as written at the connection's next flush.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::net::RecvFlags;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::backend::{Backend, Outcome};

/// The delivery of one answer. The backend gets the outcome when the last clone is dropped and no frame is unflushed.
#[derive(Clone)]
pub(crate) struct Delivery {
    generation: Arc<Generation>,
    unflushed_frames: UnflushedFrames,
}

/// The frames in one connection's write buffer.
#[derive(Clone, Default)]
pub(crate) struct UnflushedFrames(Arc<Mutex<Vec<Frame>>>);

struct Frame {
    generation: Arc<Generation>,
    /// The generation's outcome once this frame is written.
    outcome: Outcome,
}

struct Generation {
    backend: Arc<dyn Backend>,
    id: u64,
    outcome: Mutex<Outcome>,
}

/// A client's socket, which records the outcomes of `unflushed_frames` at each flush.
pub(crate) struct ClientStream {
    pub(crate) socket: TcpStream,
    pub(crate) unflushed_frames: UnflushedFrames,
}

impl Delivery {
    pub(crate) fn new(backend: Arc<dyn Backend>, generation_id: u64, unflushed_frames: UnflushedFrames) -> Self {
        let outcome = Mutex::new(Outcome::Cancelled { token_count: 0 });
        Self { generation: Arc::new(Generation { backend, id: generation_id, outcome }), unflushed_frames }
    }

    /// Sets `outcome` once the frame that the response body is about to yield has been written.
    pub(crate) fn register_frame(&self, outcome: Outcome) {
        self.unflushed_frames.0.lock().push(Frame { generation: Arc::clone(&self.generation), outcome });
    }

    /// Makes the answer free, whatever has been written.
    pub(crate) fn record_failure(&self, token_count: usize) {
        self.generation.set_outcome(Outcome::Failed { token_count });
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
        let is_closed = || rustix::net::recv(&self.socket, &mut [0; 1], RecvFlags::PEEK) == Ok((0, 0));
        if !self.unflushed_frames.0.lock().is_empty() && is_closed() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(context))?;
        let frames = std::mem::take(&mut *self.unflushed_frames.0.lock());
        frames.into_iter().for_each(|frame| frame.generation.set_outcome(frame.outcome));
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
