//! Compute threads: one priority queue and one worker for each job lane, and a thread that frees memory.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::num::NonZeroUsize;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use shapeshift_backend_gpu::{DeviceStatus, GpuBackend};
use shapeshift_model::compute::{Backend, Garbage};
use shapeshift_protocol::io::{Input, JobLane, JobPriority, ScheduledJob};

use crate::handle::NodeHandle;

/// Added to the nice value of compute threads, so that the network thread runs first on a busy machine.
#[cfg(target_os = "linux")]
const COMPUTE_NICE_INCREMENT: i32 = 5;

/// Runs jobs off the event loop and feeds their results back to it. The protocol bounds the queued jobs.
pub(crate) struct ComputePool {
    lanes: BTreeMap<JobLane, Arc<JobQueue<ScheduledJob>>>,
    pub backend: Arc<GpuBackend>,
    garbage: Garbage,
    garbage_sender: mpsc::Sender<Garbage>,
    thread_count: NonZeroUsize,
    slowdown: f64,
    handle: NodeHandle,
}

impl ComputePool {
    /// Each job may use `thread_count` threads, and is stretched to `slowdown` times its CPU time.
    pub fn start(
        backend: Arc<GpuBackend>,
        thread_count: NonZeroUsize,
        slowdown: f64,
        handle: NodeHandle,
    ) -> io::Result<Self> {
        let ((garbage_sender, receiver), thread_backend) = (mpsc::channel(), backend.clone());
        std::thread::Builder::new().name("free".into()).spawn(move || {
            for garbage in receiver {
                drop(garbage);
                // `garbage` may have held the last handle of a resource.
                drop(thread_backend.take_garbage());
            }
        })?;
        let (lanes, garbage) = Default::default();
        Ok(Self { lanes, backend, garbage, garbage_sender, thread_count, slowdown, handle })
    }

    pub fn get_device_status(&self) -> DeviceStatus {
        self.backend.get_device().get_status()
    }

    /// Keeps `buffers` for the next [`Self::free_garbage`].
    pub fn add_garbage(&mut self, buffers: Box<dyn Send>) {
        self.garbage.push(buffers);
    }

    /// Passes the added buffers and the backend's released resources to the thread that drops them. Each call can wake
    /// that thread, so the driver calls it once a tick.
    pub fn free_garbage(&mut self) {
        self.garbage.append(&mut self.backend.take_garbage());
        if !self.garbage.is_empty() {
            let _ = self.garbage_sender.send(std::mem::take(&mut self.garbage));
        }
    }

    /// Queues `job`. A lane's threads start with its first job.
    pub fn submit_job(&mut self, job: ScheduledJob) -> io::Result<()> {
        if !self.lanes.contains_key(&job.lane) {
            self.lanes.insert(job.lane, self.start_lane(job.lane)?);
        }
        self.lanes[&job.lane].push_job(job.priority, job);
        Ok(())
    }

    fn start_lane(&self, lane: JobLane) -> io::Result<Arc<JobQueue<ScheduledJob>>> {
        let queue = Arc::new(JobQueue::<ScheduledJob>::default());
        let (worker_queue, handle, backend) = (queue.clone(), self.handle.clone(), self.backend.clone());
        let (thread_count, slowdown) =
            (if lane == JobLane::Chunk { 1 } else { self.thread_count.get() }, self.slowdown);
        std::thread::Builder::new().name(format!("{lane:?}").to_lowercase()).spawn(move || {
            lower_thread_priority();
            // A pool shared between lanes could make a forward pass steal, and wait for, a whole fold.
            let _pool = rayon::ThreadPoolBuilder::new()
                .num_threads(thread_count)
                .use_current_thread()
                .build()
                .inspect_err(|error| tracing::warn!(%error, thread_count, "cannot start compute threads"));
            while let Some(job) = worker_queue.wait_for_job() {
                let start_time = Instant::now();
                let start_cpu_time = (slowdown > 1.0).then(get_thread_cpu_time);
                let mut result = job.run(&*backend);
                // Stretching the wall time would also multiply the time that the thread waited for a core.
                if let Some(start_cpu_time) = start_cpu_time {
                    let duration = get_thread_cpu_time().saturating_sub(start_cpu_time).mul_f64(slowdown);
                    std::thread::sleep(duration.saturating_sub(start_time.elapsed()));
                }
                result.duration = start_time.elapsed();
                handle.send_input(Input::JobFinished(result));
            }
        })?;
        Ok(queue)
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        self.lanes.values().for_each(|queue| queue.close());
    }
}

fn get_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// On Linux the nice value belongs to the thread, and threads that it starts inherit it.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(COMPUTE_NICE_INCREMENT);
}

/// A blocking queue that is ordered by priority, then by arrival. `None` means closed.
struct JobQueue<T> {
    jobs: Mutex<Option<BTreeMap<JobPriority, VecDeque<T>>>>,
    changed: Condvar,
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        Self { jobs: Mutex::new(Some(BTreeMap::new())), changed: Condvar::new() }
    }
}

impl<T> JobQueue<T> {
    fn push_job(&self, priority: JobPriority, job: T) {
        if let Some(jobs) = self.jobs.lock().as_mut() {
            jobs.entry(priority).or_default().push_back(job);
        }
        self.changed.notify_one();
    }

    fn wait_for_job(&self) -> Option<T> {
        let mut jobs = self.jobs.lock();
        loop {
            if let Some(job) = jobs.as_mut()?.values_mut().find_map(VecDeque::pop_front) {
                return Some(job);
            }
            self.changed.wait(&mut jobs);
        }
    }

    fn close(&self) {
        *self.jobs.lock() = None;
        self.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_jobs_by_priority_then_arrival() {
        let queue = JobQueue::default();
        let priorities = [JobPriority::Deferred, JobPriority::CriticalPath, JobPriority::CriticalPath];
        for (index, priority) in priorities.into_iter().chain([JobPriority::Interactive]).enumerate() {
            queue.push_job(priority, index);
        }
        assert_eq!([(); 4].map(|()| queue.wait_for_job().unwrap()), [3, 1, 2, 0]);
        queue.close();
        assert_eq!(queue.wait_for_job(), None);
    }
}
