//! A datagram-level link emulator under QUIC. It tunnels through a real UDP socket, so it works across processes.

mod conditions;
mod link;
mod tunnel;

use std::{
    fmt,
    io::{self, IoSlice, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    num::NonZeroUsize,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
pub use conditions::LinkConditions;
use link::{Batch, Downlink, Uplink};
use noq::{
    AsyncUdpSocket, UdpSender,
    udp::{RecvMeta, Transmit},
};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tunnel::TunnelSocket;

use crate::timers::{Timer, Timers};

const FORMAT_VERSION: u8 = 1;
const MAX_SEGMENT_COUNT: NonZeroUsize = NonZeroUsize::new(10).unwrap();
const MAX_TUNNEL_DATAGRAM_BYTES: usize = 16 << 10;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The number of socket reads per poll, so that a flood cannot starve other tasks.
const MAX_READ_COUNT: usize = 256;

/// Precedes the QUIC datagrams in a tunnel datagram.
#[derive(Serialize, Deserialize)]
struct Header {
    version: u8,
    region: u8,
    partition: u32,
    segment_size: u16,
    /// The Unix time of sending, in microseconds.
    send_time: u64,
    /// Microseconds from sending until the last datagram leaves the uplink.
    queueing_delay: u32,
    /// Microseconds between the departures of the first and the last datagram.
    duration: u16,
}

fn get_unix_microseconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// The sending half of an emulated link, and its conditions.
pub(crate) struct Emulator {
    socket: UdpSocket,
    local_address: SocketAddr,
    conditions: RwLock<LinkConditions>,
    uplink: Mutex<Uplink>,
}

impl fmt::Debug for Emulator {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Emulator({})", self.local_address)
    }
}

impl Emulator {
    pub fn bind(address: SocketAddr, conditions: LinkConditions) -> io::Result<Arc<Self>> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let uplink = Mutex::new(Uplink::new(Instant::now(), rand::random()));
        Ok(Arc::new(Self { local_address: socket.local_addr()?, socket, conditions: RwLock::new(conditions), uplink }))
    }

    pub fn set_conditions(&self, conditions: LinkConditions) {
        *self.conditions.write() = conditions;
    }

    /// Returns the socket on which QUIC runs.
    pub fn create_socket(self: &Arc<Self>, timers: &Timers) -> io::Result<Box<dyn AsyncUdpSocket>> {
        Ok(Box::new(Receiver {
            emulator: self.clone(),
            socket: TunnelSocket::new(self.socket.try_clone()?)?,
            downlink: Downlink::new(Instant::now(), rand::random()),
            timer: timers.create_timer(Instant::now(), Instant::now()),
            buffer: vec![0; MAX_TUNNEL_DATAGRAM_BYTES],
        }))
    }

    fn send_datagrams(&self, transmit: &Transmit) -> io::Result<()> {
        let segment_size = transmit.segment_size.unwrap_or(transmit.contents.len()).max(1);
        let conditions = self.conditions.read();
        if conditions.blocked_ports.contains(&transmit.destination.port()) {
            return Ok(());
        }
        let mut uplink = self.uplink.lock();
        let (now, send_time) = (Instant::now(), get_unix_microseconds());
        for departure in uplink.transmit(&conditions, now, transmit.contents.len(), segment_size) {
            let header = Header {
                version: FORMAT_VERSION,
                region: conditions.region,
                partition: conditions.partition,
                segment_size: segment_size as u16,
                send_time,
                queueing_delay: (departure.last_time - now + conditions.send_delay).as_micros() as u32,
                duration: (departure.last_time - departure.first_time).as_micros() as u16,
            };
            let mut buffer = [0; 32];
            let header = postcard::to_slice(&header, &mut buffer).map_err(io::Error::other)?;
            let parts = [IoSlice::new(header), IoSlice::new(&transmit.contents[departure.byte_range])];
            SockRef::from(&self.socket).send_to_vectored(&parts, &transmit.destination.into())?;
        }
        Ok(())
    }
}

#[derive(Debug)]
struct Sender(Arc<Emulator>);

impl UdpSender for Sender {
    fn poll_send(self: Pin<&mut Self>, transmit: &Transmit, _: &mut Context) -> Poll<io::Result<()>> {
        // An error would end the connection, but a datagram that cannot be sent is only lost.
        if let Err(error) = self.0.send_datagrams(transmit) {
            tracing::debug!(destination = %transmit.destination, %error, "cannot send a tunnel datagram");
        }
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        MAX_SEGMENT_COUNT
    }
}

/// The receiving half of an emulated link. QUIC's endpoint task polls it, so it needs no task or thread.
struct Receiver {
    emulator: Arc<Emulator>,
    socket: TunnelSocket,
    downlink: Downlink,
    timer: Timer,
    buffer: Vec<u8>,
}

impl fmt::Debug for Receiver {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.emulator.fmt(formatter)
    }
}

impl Receiver {
    fn read_socket(&mut self, context: &mut Context, conditions: &LinkConditions) -> io::Result<()> {
        for _ in 0..MAX_READ_COUNT {
            let Some((length, source)) = self.socket.receive_datagram(context, conditions, &mut self.buffer)? else {
                return Ok(());
            };
            let Ok((header, payload)) = postcard::take_from_bytes::<Header>(&self.buffer[..length]) else { continue };
            let is_cut_off =
                header.partition != conditions.partition || conditions.blocked_ports.contains(&source.port());
            if header.version != FORMAT_VERSION || is_cut_off || header.segment_size == 0 {
                continue;
            }
            // On one host the clock is shared, so the time that the datagram spent in the socket can be subtracted.
            let is_same_host = source.ip().is_loopback() || source.ip() == self.emulator.local_address.ip();
            let age = if is_same_host { get_unix_microseconds().saturating_sub(header.send_time) } else { 0 };
            let remaining_delay = Duration::from_micros(header.queueing_delay.into());
            let Some(departure_time) = (Instant::now() + remaining_delay).checked_sub(Duration::from_micros(age))
            else {
                continue;
            };
            let batch = Batch {
                source,
                payload: Bytes::copy_from_slice(payload),
                segment_size: header.segment_size.into(),
                duration: Duration::from_micros(header.duration.into()),
            };
            self.downlink.push(conditions, header.region, departure_time, batch);
        }
        context.waker().wake_by_ref();
        Ok(())
    }
}

impl AsyncUdpSocket for Receiver {
    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.emulator.local_address)
    }

    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(Sender(self.emulator.clone()))
    }

    fn poll_recv(
        &mut self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let emulator = self.emulator.clone();
        let conditions = emulator.conditions.read();
        self.read_socket(context, &conditions)?;
        let now = Instant::now();
        let mut count = 0;
        while count < buffers.len()
            && let Some((source, datagram)) = self.downlink.pop(&conditions, now)
        {
            let Some(buffer) = buffers[count].get_mut(..datagram.len()) else { continue };
            buffer.copy_from_slice(&datagram);
            metadata[count].len = datagram.len();
            metadata[count].stride = datagram.len();
            metadata[count].addr = source;
            count += 1;
        }
        if count > 0 {
            return Poll::Ready(Ok(count));
        }
        let delivery_time = self.downlink.get_next_deadline(&conditions);
        if let Some(deadline) = self.socket.prepare_wait(context, &conditions, delivery_time)? {
            self.timer.set_window(deadline, deadline);
            if Pin::new(&mut self.timer).poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        } else {
            self.timer.cancel_wakeup();
        }
        Poll::Pending
    }
}
