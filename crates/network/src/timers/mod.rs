//! Timers that wake the thread only when one of them is due.
//!
//! Tokio's timer wheel also wakes it to move a timer between levels, and at the old deadline of a postponed timer. On
//! a machine with many nodes every wakeup starts with cold caches (journal/node-runtime.md).

mod clock;
mod margin;

use std::{
    collections::BTreeMap,
    fmt,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use clock::AlarmClock;
use margin::TimeoutMargin;
use parking_lot::Mutex;

/// The longest window of a timer.
const MAX_WINDOW: Duration = Duration::from_millis(200);

/// The end of a timer's window, and a sequence number.
type TimerKey = (Instant, u64);

#[derive(Default)]
struct Queue {
    /// The start of each pending timer's window, and its task.
    timers: BTreeMap<TimerKey, (Instant, Waker)>,
    next_sequence_number: u64,
    /// The task that sets the alarm clock. It must run whenever the first timer changes.
    dispatcher: Option<Waker>,
    margin: TimeoutMargin,
}

impl Queue {
    fn wake_dispatcher_if_first(&mut self, key: TimerKey) {
        if self.timers.first_key_value().is_none_or(|(first_key, _)| key <= *first_key) {
            self.dispatcher.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.dispatcher.take().into_iter().for_each(Waker::wake);
    }
}

/// A source of timers. Clones share one alarm clock.
#[derive(Clone)]
pub(crate) struct Timers(Arc<Mutex<Queue>>);

impl Timers {
    /// Starts a task on the current runtime, which ends with the last clone and timer.
    pub fn start() -> io::Result<Self> {
        let queue = Arc::default();
        let (weak_queue, mut clock) = (Arc::downgrade(&queue), AlarmClock::new()?);
        tokio::spawn(poll_fn(move |context| dispatch_timers(&weak_queue, &mut clock, context)));
        Ok(Self(queue))
    }

    pub fn get_timeout_margin(&self) -> Duration {
        self.0.lock().margin.duration
    }

    /// Returns a timer that expires at `latest`, or together with any other timer that expires after `earliest`.
    pub fn create_timer(&self, earliest: Instant, latest: Instant) -> Timer {
        Timer { timers: self.clone(), earliest, latest, key: None }
    }
}

fn dispatch_timers(queue: &Weak<Mutex<Queue>>, clock: &mut AlarmClock, context: &mut Context) -> Poll<()> {
    let Some(queue) = queue.upgrade() else { return Poll::Ready(()) };
    let (mut queue, now) = (queue.lock(), Instant::now());
    if let Some(lateness) = queue.timers.keys().next().and_then(|(latest, _)| now.checked_duration_since(*latest)) {
        queue.margin.record_lateness(now, lateness);
    }
    let is_due = |_: &TimerKey, (earliest, _): &mut (Instant, Waker)| *earliest <= now;
    let wakers: Vec<_> = queue.timers.extract_if(..(now + MAX_WINDOW, 0), is_due).map(|(_, timer)| timer.1).collect();
    queue.dispatcher = Some(context.waker().clone());
    let deadline = queue.timers.first_key_value().map(|((latest, _), _)| *latest);
    drop(queue);
    wakers.into_iter().for_each(Waker::wake);
    if let Some(deadline) = deadline {
        clock.schedule_wakeup(context, deadline).expect("an open timer descriptor accepts any deadline");
    }
    Poll::Pending
}

/// A future that completes within a window of time.
pub struct Timer {
    timers: Timers,
    earliest: Instant,
    latest: Instant,
    key: Option<TimerKey>,
}

impl Timer {
    /// Replaces the window, also after the timer has expired. The timer must be polled again.
    pub fn set_window(&mut self, earliest: Instant, latest: Instant) {
        if (earliest, latest) != (self.earliest, self.latest) {
            self.cancel_wakeup();
            (self.earliest, self.latest) = (earliest, latest);
        }
    }

    /// Removes the wakeup that the last poll has scheduled.
    pub(crate) fn cancel_wakeup(&mut self) {
        let Some(key) = self.key.take() else { return };
        let mut queue = self.timers.0.lock();
        let removed = queue.timers.remove(&key);
        if removed.is_some() {
            queue.wake_dispatcher_if_first(key);
        }
        // The waker may own the last reference to a task with other timers.
        drop(queue);
    }
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        if Instant::now() >= self.earliest {
            self.cancel_wakeup();
            return Poll::Ready(());
        }
        let Self { timers, earliest, latest, key } = &mut *self;
        let mut queue = timers.0.lock();
        let key = *key.get_or_insert_with(|| {
            queue.next_sequence_number += 1;
            (*latest, queue.next_sequence_number)
        });
        let replaced = queue.timers.insert(key, (*earliest, context.waker().clone()));
        if replaced.is_none() {
            queue.wake_dispatcher_if_first(key);
        }
        drop(queue);
        Poll::Pending
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.cancel_wakeup();
    }
}

impl fmt::Debug for Timers {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Timers")
    }
}

impl fmt::Debug for Timer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Timer({:?}..{:?})", self.earliest, self.latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[tokio::test]
    async fn timer_expires_after_its_new_deadline_in_either_direction() {
        let timers = Timers::start().unwrap();
        for first_delay in [Duration::from_millis(20), HOUR] {
            let start_time = Instant::now();
            let mut timer = timers.create_timer(start_time + first_delay, start_time + first_delay);
            let _ = poll_fn(|context| Poll::Ready(Pin::new(&mut timer).poll(context))).await;
            tokio::task::yield_now().await;
            let deadline = start_time + Duration::from_millis(50);
            timer.set_window(deadline, deadline);
            timer.await;
            assert!(Instant::now() >= deadline);
        }
        assert!(timers.0.lock().timers.is_empty());
    }

    #[tokio::test]
    async fn open_window_ends_with_another_timer() {
        let (timers, now) = (Timers::start().unwrap(), Instant::now());
        let [earliest, deadline] = [20, 40].map(|milliseconds| now + Duration::from_millis(milliseconds));
        let mut windows =
            [timers.create_timer(earliest, deadline + MAX_WINDOW / 2), timers.create_timer(now + HOUR, now + HOUR)];
        for timer in &mut windows {
            let _ = Pin::new(timer).poll(&mut Context::from_waker(Waker::noop()));
        }
        timers.create_timer(deadline, deadline).await;
        tokio::task::yield_now().await;
        assert_eq!(Vec::from_iter(timers.0.lock().timers.keys().map(|key| key.0)), [now + HOUR]);
    }
}
