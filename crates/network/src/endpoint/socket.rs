//! The UDP socket of a plain QUIC endpoint.
//!
//! A bottleneck spaces the packets of a message, so each would wake the thread, which costs more than processing it.
//! During such a train the socket leaves the reactor, and a timer reads it instead (journal/packet-cost.md).

use std::{
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    num::NonZeroUsize,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use noq::{
    AsyncUdpSocket, UdpSender,
    udp::{RecvMeta, Transmit, UdpSocketState},
};
use parking_lot::Mutex;
use shapeshift_platform::readiness::{CAN_POLL_BY_TIMER, ReadRegistration};
use socket2::{Domain, SockRef, Socket, Type};

use super::{MAX_STANDARD_DATAGRAM_BYTES, MIN_FULL_DATAGRAM_BYTES, jumbo::JUMBO_MTU};
use crate::{
    congestion::UplinkEstimator,
    timers::{Timer, Timers},
};

const SOCKET_BUFFER_BYTES: usize = 7 << 20;
/// The limit of one batch of datagrams in a system call. noq counts a batch's datagrams, but not its bytes.
const MAX_BATCH_BYTES: usize = 65_507;
const MAX_READ_INTERVAL: Duration = Duration::from_millis(2);
/// The bytes per second with which a gigabit link fills a receive buffer, including the kernel's overhead.
const MAX_BUFFER_FILL_RATE: f64 = 250e6;
/// The timer starts only after a wakeup that read less than the first, and stops after one that read the second.
const EFFICIENT_READ_BYTES: [usize; 2] = [8 << 10, 128 << 10];
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct QuicSocket {
    socket: Arc<UdpSocket>,
    state: Arc<UdpSocketState>,
    estimator: Arc<Mutex<UplinkEstimator>>,
    timers: Timers,
    /// `None` while `read_timer` replaces it.
    registration: Option<ReadRegistration>,
    read_timer: Timer,
    read_interval: Duration,
    /// The bytes of full datagrams since the socket was last empty.
    read_bytes: usize,
    /// When it was last emptied of any.
    drain_time: Instant,
}

impl QuicSocket {
    pub fn bind(address: SocketAddr, estimator: &Arc<Mutex<UplinkEstimator>>, timers: &Timers) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            // On Windows, `[::]` otherwise excludes IPv4.
            let _ = socket.set_only_v6(false);
        }
        socket.bind(&address.into())?;
        let socket = UdpSocket::from(socket);
        // Some systems refuse a size above their limit instead of capping it. The default size also works.
        let _ = SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        let _ = SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES);
        let fill_seconds = SockRef::from(&socket).recv_buffer_size()? as f64 / MAX_BUFFER_FILL_RATE;
        let now = Instant::now();
        Ok(Self {
            state: Arc::new(UdpSocketState::new((&socket).into())?),
            socket: Arc::new(socket),
            estimator: estimator.clone(),
            timers: timers.clone(),
            registration: None,
            read_timer: timers.create_timer(now, now),
            read_interval: MAX_READ_INTERVAL.min(Duration::from_secs_f64(fill_seconds)),
            read_bytes: 0,
            drain_time: now,
        })
    }

    /// Chooses between the reactor and the timer, after the socket has been emptied.
    fn prepare_wait(&mut self) -> io::Result<()> {
        let (now, read_bytes) = (Instant::now(), std::mem::take(&mut self.read_bytes));
        let is_within_train = match self.registration {
            _ if read_bytes == 0 || !CAN_POLL_BY_TIMER => false,
            Some(_) => read_bytes < EFFICIENT_READ_BYTES[0] && now - self.drain_time < 4 * self.read_interval,
            None => read_bytes < EFFICIENT_READ_BYTES[1],
        };
        if read_bytes > 0 {
            self.drain_time = now;
        }
        if is_within_train {
            self.registration = None;
            self.read_timer.set_window(now + self.read_interval / 2, now + self.read_interval);
        } else if self.registration.is_none() {
            self.registration = Some(ReadRegistration::new(&self.socket)?);
        }
        Ok(())
    }
}

impl AsyncUdpSocket for QuicSocket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        let retry_timer = self.timers.create_timer(Instant::now(), Instant::now());
        Box::pin(Sender {
            socket: self.socket.clone(),
            state: self.state.clone(),
            estimator: self.estimator.clone(),
            retry_timer,
            sent_bytes: 0,
        })
    }

    fn poll_recv(
        &mut self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut receive_datagrams = || self.state.recv((&*self.socket).into(), buffers, metadata);
            let result = if let Some(registration) = &self.registration {
                ready!(registration.poll_read(context, receive_datagrams))
            } else {
                ready!(Pin::new(&mut self.read_timer).poll(context));
                receive_datagrams()
            };
            match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.prepare_wait()?,
                result => {
                    let batches = &metadata[..*result.as_ref().unwrap_or(&0)];
                    let full_batches = batches.iter().filter(|batch| batch.len >= MIN_FULL_DATAGRAM_BYTES);
                    self.read_bytes += full_batches.map(|batch| batch.len).sum::<usize>();
                    return Poll::Ready(result);
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// noq sizes each receive buffer as this many datagrams of `JUMBO_MTU`, and no batch is larger than 64 KiB.
    fn max_receive_segments(&self) -> NonZeroUsize {
        const SEGMENT_COUNT: NonZeroUsize = NonZeroUsize::new((1_usize << 16).div_ceil(JUMBO_MTU as usize)).unwrap();
        self.state.gro_segments().min(SEGMENT_COUNT)
    }

    fn may_fragment(&self) -> bool {
        self.state.may_fragment()
    }
}

#[derive(Debug)]
struct Sender {
    socket: Arc<UdpSocket>,
    state: Arc<UdpSocketState>,
    estimator: Arc<Mutex<UplinkEstimator>>,
    retry_timer: Timer,
    /// The part of the pending batch that has been sent. noq repeats a batch until it is ready.
    sent_bytes: usize,
}

impl UdpSender for Sender {
    fn poll_send(mut self: Pin<&mut Self>, transmit: &Transmit, context: &mut Context) -> Poll<io::Result<()>> {
        let byte_count = transmit.contents.len();
        if transmit.segment_size.is_none()
            && byte_count > MAX_STANDARD_DATAGRAM_BYTES.into()
            && self.estimator.lock().refused_probe_bytes.take_if(|refused| *refused == byte_count).is_some()
        {
            return Poll::Ready(Ok(()));
        }
        let segment_size = transmit.segment_size.unwrap_or(MAX_BATCH_BYTES);
        let unsent_bytes = transmit.contents.get(self.sent_bytes..).unwrap_or_default();
        for contents in unsent_bytes.chunks(MAX_BATCH_BYTES / segment_size * segment_size) {
            while let Err(error) =
                self.state.try_send((&*self.socket).into(), &Transmit { contents, ..transmit.clone() })
            {
                // An error would end the connection, but a datagram that cannot be sent is only lost.
                if error.kind() != io::ErrorKind::WouldBlock {
                    tracing::debug!(destination = %transmit.destination, %error, "cannot send a datagram");
                    break;
                }
                let retry_time = Instant::now() + SEND_RETRY_INTERVAL;
                self.retry_timer.set_window(retry_time, retry_time + SEND_RETRY_INTERVAL);
                ready!(Pin::new(&mut self.retry_timer).poll(context));
            }
            self.sent_bytes += contents.len();
        }
        self.sent_bytes = 0;
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.state.max_gso_segments()
    }
}
