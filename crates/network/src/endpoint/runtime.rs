//! Runs noq on Tokio, with the node's own timers.

use std::{
    io,
    net::UdpSocket,
    pin::Pin,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use noq::{AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime};

use crate::timers::{Timer, Timers};

/// QUIC's timer granularity (RFC 9002). Connections whose timers are this close share a wakeup.
const GRANULARITY: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct QuicRuntime(pub Timers);

impl Runtime for QuicRuntime {
    fn new_timer(&self, deadline: Instant) -> Pin<Box<dyn AsyncTimer>> {
        Box::pin(self.0.create_timer(deadline, deadline + GRANULARITY))
    }

    fn spawn(&self, future: Pin<Box<dyn Future<Output = ()> + Send>>) {
        TokioRuntime.spawn(future);
    }

    fn wrap_udp_socket(&self, socket: UdpSocket) -> io::Result<Box<dyn AsyncUdpSocket>> {
        TokioRuntime.wrap_udp_socket(socket)
    }
}

impl AsyncTimer for Timer {
    fn reset(mut self: Pin<&mut Self>, deadline: Instant) {
        self.set_window(deadline, deadline + GRANULARITY);
    }

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        Future::poll(self, context)
    }
}
