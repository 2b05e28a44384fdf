//! Orders and paces the writes of all connections, so that queueing happens here, by priority, and not in the
//! uplink's first-in first-out buffer.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::{Priority, congestion::UplinkEstimator, parity::LossyUplink};

/// How far writes may run ahead of the rate. It keeps the link busy while the process waits for a core.
const BURST_DURATION: Duration = Duration::from_millis(15);
/// The same for `Control` and `Serving`, which therefore rarely wait at all.
const URGENT_BURST_DURATION: Duration = Duration::from_millis(40);
/// The link time of one write, and the interval between timer wakeups on a saturated link.
const SLICE_DURATION: Duration = Duration::from_millis(5);
const MIN_SLICE_BYTES: usize = 4 << 10;
const MAX_SLICE_BYTES: usize = 256 << 10;
/// Retransmissions delay new data by at most this long.
const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_millis(100);
/// `Serving` precedes waiting tensors for this much link time. After that, both get equal shares (`journal/overload.md`).
const MAX_SERVING_LEAD: Duration = Duration::from_millis(250);
/// Wire bytes per payload byte in full packets.
const WIRE_OVERHEAD_FACTOR: f64 = 1.045;

/// The position of a writer: by priority, then by the rank and the age of its message, then by arrival. Only the bound of
/// a search has no age.
type WaiterKey = (Priority, u64, Option<Instant>, u64);

pub(crate) struct Scheduler {
    /// `None` with a per-connection congestion controller.
    estimator: Option<Arc<Mutex<UplinkEstimator>>>,
    /// The upload limit in bits per second, or `u64::MAX`.
    upload_limit: AtomicU64,
    state: Mutex<State>,
}

struct State {
    /// When the link will have sent everything that was granted.
    link_idle_time: Instant,
    waiters: BTreeMap<WaiterKey, Arc<Notify>>,
    next_waiter_index: u64,
    /// `Bulk` precedes `Serving` and `Tensor` while this is positive. It earns a byte for each byte of theirs: a source
    /// uploads at least one update a step for training, so two sources send updates twice as fast as steps make them.
    bulk_credit: i64,
    /// The link time by which `Serving` is ahead of the tensors that it has delayed.
    serving_lead: Duration,
    /// The link time that was granted to `Tensor` messages since it was last taken.
    tensor_duration: Duration,
}

impl State {
    fn find_waiter(&self, priority: Priority) -> Option<(&WaiterKey, &Arc<Notify>)> {
        self.waiters.range((priority, 0, None, 0)..).next().filter(|(key, _)| key.0 == priority)
    }

    fn find_next_waiter(&self) -> Option<(&WaiterKey, &Arc<Notify>)> {
        let shares = [
            (Priority::Control, true),
            (Priority::Bulk, self.bulk_credit > 0),
            (Priority::Tensor, self.serving_lead > MAX_SERVING_LEAD),
        ];
        let mut due_priorities = shares.into_iter().filter(|(_, is_due)| *is_due);
        due_priorities.find_map(|(priority, _)| self.find_waiter(priority)).or(self.waiters.first_key_value())
    }
}

/// Removes a waiter when it is granted or cancelled, and wakes its successor.
struct Registration<'a> {
    scheduler: &'a Scheduler,
    key: WaiterKey,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        state.waiters.remove(&self.key);
        if let Some((_, notify)) = state.find_next_waiter() {
            notify.notify_one();
        }
    }
}

impl Scheduler {
    pub fn new(estimator: Option<Arc<Mutex<UplinkEstimator>>>, limit_bits_per_second: Option<u64>) -> Self {
        let state = State {
            link_idle_time: Instant::now(),
            waiters: BTreeMap::new(),
            next_waiter_index: 0,
            bulk_credit: 0,
            serving_lead: Duration::ZERO,
            tensor_duration: Duration::ZERO,
        };
        Self { estimator, upload_limit: limit_bits_per_second.unwrap_or(u64::MAX).into(), state: Mutex::new(state) }
    }

    pub fn set_upload_limit(&self, bits_per_second: Option<u64>) {
        self.upload_limit.store(bits_per_second.unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    /// Returns the upload limit in bytes per second, or infinity.
    fn get_rate_limit(&self) -> f64 {
        match self.upload_limit.load(Ordering::Relaxed) {
            u64::MAX => f64::INFINITY,
            bits_per_second => bits_per_second as f64 / 8.0,
        }
    }

    /// Returns the measured uplink rate, capped by the upload limit.
    pub fn get_uplink_bits_per_second(&self) -> Option<u64> {
        self.limit_rate(self.estimator.as_ref().and_then(|estimator| estimator.lock().get_measured_rate()))
    }

    /// Returns the lower of the confirmed uplink rate and the upload limit.
    pub fn get_confirmed_bits_per_second(&self) -> Option<u64> {
        let now = Instant::now().into_std();
        self.limit_rate(self.estimator.as_ref().and_then(|estimator| estimator.lock().get_confirmed_rate(now)))
    }

    /// Returns the lower of `bytes_per_second` and the upload limit, in bits per second.
    fn limit_rate(&self, bytes_per_second: Option<f64>) -> Option<u64> {
        let rate = bytes_per_second.unwrap_or(f64::INFINITY).min(self.get_rate_limit());
        rate.is_finite().then_some((rate * 8.0) as u64)
    }

    pub fn take_tensor_duration(&self) -> Duration {
        std::mem::take(&mut self.state.lock().tensor_duration)
    }

    /// Describes the link if it loses packets at random.
    pub fn get_lossy_uplink(&self) -> Option<LossyUplink> {
        let uplink = self.estimator.as_ref()?.lock().get_lossy_uplink()?;
        Some(LossyUplink { bytes_per_second: uplink.bytes_per_second.min(self.get_rate_limit()), ..uplink })
    }

    /// Records a message of `byte_count` bytes from a peer.
    pub fn record_received(&self, byte_count: usize) {
        self.estimator
            .iter()
            .for_each(|estimator| estimator.lock().record_received(Instant::now().into_std(), byte_count));
    }

    /// Returns the time to add to timeouts while the uplink has a long queue.
    pub fn get_timeout_margin(&self) -> Duration {
        let get_margin =
            |estimator: &Arc<Mutex<UplinkEstimator>>| estimator.lock().get_timeout_margin(Instant::now().into_std());
        self.estimator.as_ref().map_or(Duration::ZERO, get_margin)
    }

    /// Waits for the caller's turn and returns how many of `byte_count` bytes it may write.
    pub async fn acquire_bytes(
        &self,
        (priority, rank, enqueue_time): (Priority, u64, Instant),
        byte_count: usize,
    ) -> usize {
        let notify = Arc::new(Notify::new());
        let registration = {
            let mut state = self.state.lock();
            let key = (priority, rank, Some(enqueue_time), state.next_waiter_index);
            state.next_waiter_index += 1;
            state.waiters.insert(key, notify.clone());
            Registration { scheduler: self, key }
        };
        loop {
            match self.try_acquire_bytes(&registration.key, byte_count) {
                Ok(granted_bytes) => return granted_bytes,
                Err(Some(retry_time)) => tokio::time::sleep_until(retry_time).await,
                Err(None) => notify.notified().await,
            }
        }
    }

    /// Fails with the time of the next attempt, or with `None` if another waiter is first.
    fn try_acquire_bytes(&self, key: &WaiterKey, byte_count: usize) -> Result<usize, Option<Instant>> {
        let mut state = self.state.lock();
        if state.find_next_waiter().is_some_and(|(next_key, _)| next_key != key) {
            return Err(None);
        }
        let now = Instant::now();
        let (rate, lost_bytes) = self.estimator.as_ref().map_or((f64::INFINITY, 0), |estimator| {
            let mut estimator = estimator.lock();
            (estimator.get_pacing_rate(now.into_std()), estimator.take_lost_bytes())
        });
        let rate = rate.min(self.get_rate_limit());
        let retransmission_delay = Duration::from_secs_f64(lost_bytes as f64 / rate).min(MAX_RETRANSMISSION_DELAY);
        state.link_idle_time = state.link_idle_time.max(now) + retransmission_delay;

        // On a slow link, one write of a lower priority alone exceeds `URGENT_BURST_DURATION`.
        let urgent_duration = URGENT_BURST_DURATION + Duration::from_secs_f64(2.0 * MIN_SLICE_BYTES as f64 / rate);
        let burst_duration = if key.0 <= Priority::Serving { urgent_duration } else { BURST_DURATION };
        let backlog = state.link_idle_time - now;
        if backlog > burst_duration {
            return Err(Some(now + (backlog - burst_duration) + SLICE_DURATION));
        }
        let slice_bytes = ((rate * SLICE_DURATION.as_secs_f64()) as usize).clamp(MIN_SLICE_BYTES, MAX_SLICE_BYTES);
        // Splitting a short message would cost a wakeup and a partly filled packet.
        let mut granted_bytes = if byte_count <= 2 * slice_bytes { byte_count } else { slice_bytes };
        if let Some(estimator) = self.estimator.as_ref().filter(|_| key.0 != Priority::Control) {
            let mut estimator = estimator.lock();
            match estimator.get_window_allowance(now.into_std()) as usize {
                0 => return Err(Some(now + SLICE_DURATION)),
                allowance => granted_bytes = granted_bytes.min(allowance.max(MIN_SLICE_BYTES)),
            }
            estimator.record_grant(now.into_std(), granted_bytes);
        }
        let duration = Duration::from_secs_f64(granted_bytes as f64 * WIRE_OVERHEAD_FACTOR / rate);
        state.link_idle_time += duration;
        if key.0 == Priority::Tensor {
            state.tensor_duration += duration;
            state.serving_lead = state.serving_lead.saturating_sub(duration);
        } else if key.0 == Priority::Serving && state.find_waiter(Priority::Tensor).is_some() {
            state.serving_lead += duration;
        }
        if key.0 == Priority::Bulk {
            state.bulk_credit = (state.bulk_credit - granted_bytes as i64).max(-(slice_bytes as i64));
        } else if state.find_waiter(Priority::Bulk).is_some() {
            state.bulk_credit = (state.bulk_credit + granted_bytes as i64).min(slice_bytes as i64);
        }
        Ok(granted_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upload_limit_can_be_replaced_and_removed() {
        let scheduler = Scheduler::new(None, Some(8000));
        for limit in [Some(16_000), None] {
            scheduler.set_upload_limit(limit);
            assert_eq!(scheduler.get_uplink_bits_per_second(), limit);
        }
    }

    /// Runs one saturating writer per priority for 10 s at 10 Mbit/s, and each returns its granted bytes.
    fn saturate_scheduler<const COUNT: usize>(
        priorities: [Priority; COUNT],
    ) -> (Arc<Scheduler>, Vec<tokio::task::JoinHandle<usize>>) {
        let scheduler = Arc::new(Scheduler::new(None, Some(10_000_000)));
        let deadline = Instant::now() + Duration::from_secs(10);
        let writers = priorities.map(|priority| {
            let scheduler = scheduler.clone();
            tokio::spawn(async move {
                let mut granted_bytes = 0;
                while Instant::now() < deadline {
                    granted_bytes += scheduler.acquire_bytes((priority, 0, Instant::now()), 1 << 20).await;
                }
                granted_bytes
            })
        });
        (scheduler, writers.into())
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_keeps_half_of_the_upload_limit() {
        let (_, mut writers) = saturate_scheduler([Priority::Tensor, Priority::Bulk]);
        let bulk_bytes = writers.remove(1).await.unwrap() as f64;
        let total_bytes = writers.remove(0).await.unwrap() as f64 + bulk_bytes;
        assert!((11.8e6..12.1e6).contains(&total_bytes), "total_bytes = {total_bytes}");
        assert!((0.49..0.51).contains(&(bulk_bytes / total_bytes)), "bulk_bytes = {bulk_bytes}");
    }

    #[tokio::test(start_paused = true)]
    async fn tensors_keep_half_of_an_uplink_that_serving_saturates() {
        let (_, mut writers) = saturate_scheduler([Priority::Serving, Priority::Tensor]);
        let tensor_bytes = writers.remove(1).await.unwrap() as f64;
        let total_bytes = writers.remove(0).await.unwrap() as f64 + tensor_bytes;
        assert!((11.8e6..12.1e6).contains(&total_bytes), "total_bytes = {total_bytes}");
        assert!((0.47..0.51).contains(&(tensor_bytes / total_bytes)), "tensor_bytes = {tensor_bytes}");
    }

    #[tokio::test(start_paused = true)]
    async fn control_and_light_serving_do_not_wait_for_tensors() {
        let (scheduler, _writers) = saturate_scheduler([Priority::Tensor; 20]);
        for (priority, byte_count) in [(Priority::Control, 200), (Priority::Serving, 12_000)].repeat(45) {
            tokio::time::sleep(Duration::from_millis(101)).await;
            let start_time = Instant::now();
            assert_eq!(scheduler.acquire_bytes((priority, 0, start_time), byte_count).await, byte_count);
            assert_eq!(start_time.elapsed(), Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waiter_does_not_block_its_successor() {
        let (scheduler, writers) = saturate_scheduler([Priority::Serving]);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let successor =
            tokio::spawn(async move { scheduler.acquire_bytes((Priority::Tensor, 0, Instant::now()), 100).await });
        tokio::task::yield_now().await;
        writers[0].abort();
        assert_eq!(tokio::time::timeout(Duration::from_secs(1), successor).await.unwrap().unwrap(), 100);
    }
}
