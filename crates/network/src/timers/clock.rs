//! One wakeup with microsecond resolution on Linux. Tokio's timer rounds up to whole milliseconds.

pub(super) use implementation::AlarmClock;

#[cfg(target_os = "linux")]
mod implementation {
    use std::{
        io,
        os::fd::OwnedFd,
        task::{Context, Poll},
        time::{Duration, Instant},
    };

    use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
    use tokio::io::{Interest, unix::AsyncFd};

    pub struct AlarmClock {
        descriptor: AsyncFd<OwnedFd>,
        deadline: Option<Instant>,
    }

    impl AlarmClock {
        #[allow(deprecated, reason = "the replacement is unsafe; an `OwnedFd` that is never swapped is sound here")]
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
            Ok(Self { descriptor: AsyncFd::with_interest(descriptor, Interest::READABLE)?, deadline: None })
        }

        /// Wakes the task of `context` at `deadline`.
        pub fn schedule_wakeup(&mut self, context: &mut Context, deadline: Instant) -> io::Result<()> {
            // Setting the timer resets its expiration count, so the descriptor is never read.
            while let Poll::Ready(guard) = self.descriptor.poll_read_ready(context) {
                guard?.clear_ready();
                self.deadline = None;
            }
            if self.deadline.replace(deadline) != Some(deadline) {
                // A zero value would disarm the timer.
                let delay = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
                let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
                let value = Itimerspec { it_interval: Timespec::default(), it_value };
                rustix::time::timerfd_settime(self.descriptor.get_ref(), TimerfdTimerFlags::empty(), &value)?;
            }
            Ok(())
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod implementation {
    use std::{io, pin::Pin, task::Context, time::Instant};

    pub struct AlarmClock(Pin<Box<tokio::time::Sleep>>);

    impl AlarmClock {
        pub fn new() -> io::Result<Self> {
            Ok(Self(Box::pin(tokio::time::sleep_until(Instant::now().into()))))
        }

        /// Wakes the task of `context` at `deadline`.
        pub fn schedule_wakeup(&mut self, context: &mut Context, deadline: Instant) -> io::Result<()> {
            self.0.as_mut().reset(deadline.into());
            if self.0.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Ok(())
        }
    }
}
