//! Datagrams above 1,500 bytes, for routes that carry them: loopback, data centres and tunnels.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    num::NonZeroUsize,
    pin::Pin,
    task::{Context, Poll},
};

use noq::{
    AsyncUdpSocket, UdpSender,
    udp::{RecvMeta, Transmit},
};

/// The largest UDP payload that is sent or accepted.
pub(super) const JUMBO_MTU: u16 = 21_800;
/// The limit of one batch of datagrams in a system call.
const MAX_BATCH_BYTES: usize = 65_507;

/// Returns whether the kernel's route to `remote` has an MTU above Ethernet's. Nothing is sent.
#[cfg(target_os = "linux")]
pub(super) fn has_jumbo_route(remote: SocketAddr) -> bool {
    use rustix::net::sockopt::{ip_mtu, ipv6_mtu};

    let get_mtu = || -> io::Result<u32> {
        let socket = socket2::Socket::new(socket2::Domain::for_address(remote), socket2::Type::DGRAM, None)?;
        socket.connect(&remote.into())?;
        Ok(if remote.is_ipv4() { ip_mtu(&socket) } else { ipv6_mtu(&socket) }?)
    };
    get_mtu().is_ok_and(|mtu| mtu > 1500)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn has_jumbo_route(_: SocketAddr) -> bool {
    false
}

/// Splits the batches that exceed `MAX_BATCH_BYTES`. noq counts a batch's datagrams, but not its bytes.
#[derive(Debug)]
pub(super) struct JumboSocket(pub Box<dyn AsyncUdpSocket>);

impl AsyncUdpSocket for JumboSocket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(JumboSender { sender: self.0.create_sender(), sent_byte_count: 0 })
    }

    fn poll_recv(
        &mut self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_recv(context, buffers, metadata)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// noq sizes each receive buffer as this many datagrams of `JUMBO_MTU`, and no batch is larger than 64 KiB.
    fn max_receive_segments(&self) -> NonZeroUsize {
        const SEGMENT_COUNT: NonZeroUsize = NonZeroUsize::new((1_usize << 16).div_ceil(JUMBO_MTU as usize)).unwrap();
        self.0.max_receive_segments().min(SEGMENT_COUNT)
    }

    fn may_fragment(&self) -> bool {
        self.0.may_fragment()
    }
}

#[derive(Debug)]
struct JumboSender {
    sender: Pin<Box<dyn UdpSender>>,
    /// The part of the pending batch that has been sent. noq repeats a batch until it is ready.
    sent_byte_count: usize,
}

impl UdpSender for JumboSender {
    fn poll_send(mut self: Pin<&mut Self>, transmit: &Transmit, context: &mut Context) -> Poll<io::Result<()>> {
        let segment_size = transmit.segment_size.unwrap_or(MAX_BATCH_BYTES);
        let unsent_bytes = transmit.contents.get(self.sent_byte_count..).unwrap_or_default();
        let mut result = Ok(());
        for contents in unsent_bytes.chunks(MAX_BATCH_BYTES / segment_size * segment_size) {
            let part = Transmit { contents, ..transmit.clone() };
            result = result.and(std::task::ready!(self.sender.as_mut().poll_send(&part, context)));
            self.sent_byte_count += contents.len();
        }
        self.sent_byte_count = 0;
        Poll::Ready(result)
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.sender.max_transmit_segments()
    }
}
