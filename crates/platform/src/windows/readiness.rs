//! Readiness of a UDP socket that the caller reads itself.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::Interest;

/// A registration duplicates the socket, and timers are coarse.
pub const CAN_POLL_BY_TIMER: bool = false;

#[derive(Debug)]
pub struct ReadRegistration(tokio::net::UdpSocket);

impl ReadRegistration {
    pub fn new(socket: &Arc<UdpSocket>) -> io::Result<Self> {
        let duplicate = socket.try_clone()?;
        duplicate.set_nonblocking(true)?;
        tokio::net::UdpSocket::from_std(duplicate).map(Self)
    }

    pub fn poll_read<T>(&self, context: &mut Context, read: impl FnOnce() -> io::Result<T>) -> Poll<io::Result<T>> {
        ready!(self.0.poll_recv_ready(context))?;
        Poll::Ready(self.0.try_io(Interest::READABLE, read))
    }
}
