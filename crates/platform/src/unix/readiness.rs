//! Readiness of a UDP socket that the caller reads itself.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{Interest, unix::AsyncFd};

/// Whether a timer can replace a [`ReadRegistration`] for a few milliseconds, at a lower cost.
pub const CAN_POLL_BY_TIMER: bool = true;

/// Keeps a nonblocking socket in the reactor.
#[derive(Debug)]
pub struct ReadRegistration(AsyncFd<Arc<UdpSocket>>);

impl ReadRegistration {
    #[allow(deprecated, reason = "the replacement is unsafe; a socket that is never swapped is sound here")]
    pub fn new(socket: &Arc<UdpSocket>) -> io::Result<Self> {
        AsyncFd::with_interest(socket.clone(), Interest::READABLE).map(Self)
    }

    /// Calls `read` once the socket may be readable. Its `WouldBlock` clears that state, and is returned.
    pub fn poll_read<T>(&self, context: &mut Context, read: impl FnOnce() -> io::Result<T>) -> Poll<io::Result<T>> {
        let mut guard = ready!(self.0.poll_read_ready(context))?;
        Poll::Ready(guard.try_io(|_| read()).unwrap_or_else(|_| Err(io::ErrorKind::WouldBlock.into())))
    }
}
