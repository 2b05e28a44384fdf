//! The receiving side of the tunnel's UDP socket.
//!
//! A datagram arrives long before it is due, so a wakeup on arrival is wasted while a timer will fire in time anyway.
//! The socket is therefore registered with the reactor only while the link is idle.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use shapeshift_platform::readiness::{CAN_POLL_BY_TIMER, ReadRegistration};
use socket2::SockRef;

use super::LinkConditions;

/// The part of the socket's buffer that the downlink rate may fill between two reads.
const BUFFER_FRACTION: f64 = 0.125;
/// Within the maximum read interval, the socket is read at most this often.
const MAX_READS_PER_INTERVAL: u32 = 4;

pub(super) struct TunnelSocket {
    socket: Arc<UdpSocket>,
    registration: Option<ReadRegistration>,
    /// Zero unless every sender shares this host's clock, which cancels the time spent in the buffer.
    usable_buffer_bytes: f64,
    /// When the socket was last found empty.
    drain_time: Instant,
}

impl TunnelSocket {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        let is_loopback = socket.local_addr()?.ip().is_loopback();
        let buffer_bytes =
            if is_loopback && CAN_POLL_BY_TIMER { SockRef::from(&socket).recv_buffer_size()? } else { 0 };
        Ok(Self {
            socket: Arc::new(socket),
            registration: None,
            usable_buffer_bytes: BUFFER_FRACTION * buffer_bytes as f64,
            drain_time: Instant::now(),
        })
    }

    /// For how long a datagram can stay in the socket without being delivered late or overflowing the buffer.
    fn get_max_read_interval(&self, conditions: &LinkConditions) -> Duration {
        let fill_seconds =
            conditions.downlink_bits_per_second.map_or(0.0, |rate| 8.0 * self.usable_buffer_bytes / rate as f64);
        conditions.get_min_one_way_delay().min(Duration::from_secs_f64(fill_seconds))
    }

    /// Returns the length and the source of the next datagram, or `None` if none needs to be read now.
    pub fn receive_datagram(
        &mut self,
        context: &mut Context,
        conditions: &LinkConditions,
        buffer: &mut [u8],
    ) -> io::Result<Option<(usize, SocketAddr)>> {
        let now = Instant::now();
        if let Some(registration) = &self.registration {
            while let Poll::Ready(result) = registration.poll_read(context, || self.socket.recv_from(buffer)) {
                // Windows reports here that an earlier datagram has met a closed port.
                let retried_kinds = [io::ErrorKind::WouldBlock, io::ErrorKind::ConnectionReset];
                if !result.as_ref().is_err_and(|error| retried_kinds.contains(&error.kind())) {
                    return result.map(Some);
                }
            }
        } else if now - self.drain_time < self.get_max_read_interval(conditions) / MAX_READS_PER_INTERVAL {
            return Ok(None);
        } else {
            match self.socket.recv_from(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result.map(Some),
            }
        }
        self.drain_time = now;
        Ok(None)
    }

    /// Returns when the timer must fire, given the next delivery time. If that is too late for unread datagrams, it
    /// arranges a wakeup on arrival.
    pub fn prepare_wait(
        &mut self,
        context: &mut Context,
        conditions: &LinkConditions,
        delivery_time: Option<Instant>,
    ) -> io::Result<Option<Instant>> {
        let interval = self.get_max_read_interval(conditions);
        if let Some(delivery_time) = delivery_time.filter(|_| !interval.is_zero()) {
            self.registration = None;
            return Ok(Some(delivery_time.min(self.drain_time + interval)));
        }
        if self.registration.is_none() {
            let registration = ReadRegistration::new(&self.socket)?;
            if self.registration.insert(registration).poll_read(context, || Ok(())).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Ok(delivery_time)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn timer_replaces_the_registration_only_while_a_delivery_is_pending() {
        let conditions = LinkConditions::new(1_000_000, Duration::from_millis(80));
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let address = socket.local_addr().unwrap();
        let mut tunnel = TunnelSocket::new(socket).unwrap();
        let delivery_time = tunnel.drain_time + Duration::from_secs(5);
        let deadline = poll_fn(|context| Poll::Ready(tunnel.prepare_wait(context, &conditions, Some(delivery_time))));
        assert_eq!(deadline.await.unwrap(), Some(tunnel.drain_time + Duration::from_millis(40)));
        assert!(tunnel.registration.is_none());

        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"data", address).unwrap();
        let length = poll_fn(|context| {
            assert_eq!(tunnel.prepare_wait(context, &conditions, None).unwrap(), None);
            let datagram = tunnel.receive_datagram(context, &conditions, &mut [0; 16]).unwrap();
            datagram.map_or(Poll::Pending, |(length, _)| Poll::Ready(length))
        });
        assert_eq!(length.await, 4);
    }
}
