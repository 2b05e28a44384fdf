//! Runs noq on Tokio, with the node's own timers.

use std::{
    io,
    net::UdpSocket,
    pin::Pin,
    sync::LazyLock,
    task::{Context, Poll},
    time::{Duration, Instant, SystemTime},
};

use noq::{AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime};

use crate::timers::{Timer, Timers};

/// QUIC's timer granularity (RFC 9002). Connections whose timers are this close share a wakeup.
const GRANULARITY: Duration = Duration::from_millis(1);
/// Timers that are this far away, such as keep-alives, expire at the next multiple of `ALIGNMENT`, so that those of all
/// connections share two wakeups (journal/cpu-cost.md).
const MIN_ALIGNED_DELAY: Duration = Duration::from_secs(10);
const ALIGNMENT: Duration = Duration::from_secs(8);

/// A multiple of `ALIGNMENT` in Unix time, so that the keep-alives of different peers also arrive together.
static ORIGIN: LazyLock<Instant> = LazyLock::new(|| {
    let phase = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() % ALIGNMENT.as_nanos();
    Instant::now() + (ALIGNMENT - Duration::from_nanos(phase as u64))
});

/// Returns the earliest and the latest expiration time of a timer that is set at `now`.
fn choose_window(now: Instant, mut deadline: Instant) -> (Instant, Instant) {
    if deadline >= now + MIN_ALIGNED_DELAY {
        let offset = (deadline - *ORIGIN).as_nanos().next_multiple_of(ALIGNMENT.as_nanos());
        deadline = *ORIGIN + Duration::from_nanos(offset as u64);
    }
    (deadline, deadline + GRANULARITY)
}

#[derive(Debug)]
pub(super) struct QuicRuntime(pub Timers);

impl Runtime for QuicRuntime {
    fn new_timer(&self, deadline: Instant) -> Pin<Box<dyn AsyncTimer>> {
        let (earliest, latest) = choose_window(Instant::now(), deadline);
        Box::pin(self.0.create_timer(earliest, latest))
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
        let (earliest, latest) = choose_window(Instant::now(), deadline);
        self.set_window(earliest, latest);
    }

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        Future::poll(self, context)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::endpoint::KEEP_ALIVE_INTERVAL;

    #[test]
    fn keep_alives_share_wakeups_and_short_timers_are_exact() {
        let (start_time, mut wakeup_times) = (Instant::now(), BTreeSet::new());
        for now in (0..100).map(|index| start_time + ALIGNMENT * index / 100) {
            assert_eq!(choose_window(now, now + Duration::from_secs(3)).0, now + Duration::from_secs(3));
            let (time, _) = choose_window(now, now + KEEP_ALIVE_INTERVAL);
            assert!((KEEP_ALIVE_INTERVAL..=Duration::from_secs(20)).contains(&(time - now)));
            wakeup_times.insert(time);
        }
        assert!(wakeup_times.len() <= 2, "{wakeup_times:?}");
    }
}
