//! Compute threads: one priority queue and its workers for each job lane, and a thread that frees memory.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use shapeshift_backend_gpu::take_busy_duration;
use shapeshift_model::compute::Garbage;
use shapeshift_platform::process::{get_thread_cpu_time, lower_thread_priority};
use shapeshift_protocol::io::{Input, JobLane, JobPriority, ScheduledJob};
use tokio::runtime::Runtime;

use crate::backend::NodeBackend;
use crate::handle::NodeHandle;
use crate::job_queue::JobQueue;

/// Added to the nice value of compute threads, so that the network thread runs first on a busy machine.
const COMPUTE_NICE_INCREMENT: i32 = 5;
/// Inference gets most of a core that it shares with a training pass.
const INFERENCE_NICE_INCREMENT: i32 = 1;
/// A GPU node's idle jobs get only the CPU time that its update leaves.
const IDLE_NICE_INCREMENT: i32 = 19;
/// The further workers of a GPU node's pipeline lane. With them, the CPU's codecs overlap the GPU's passes.
const AUXILIARY_WORKER_COUNT: usize = 3;

/// Runs jobs off the event loop and feeds their results back to it. The protocol bounds the queued jobs.
pub(crate) struct ComputePool {
    lanes: BTreeMap<JobLane, Arc<JobQueue<ScheduledJob>>>,
    /// Only its blocking threads are used.
    grammar_runtime: Option<Runtime>,
    has_auxiliary_workers: bool,
    pub backend: Arc<dyn NodeBackend>,
    garbage: Garbage,
    garbage_sender: mpsc::Sender<Garbage>,
    thread_count: NonZeroUsize,
    slowdown: f64,
    handle: NodeHandle,
}

impl ComputePool {
    /// Each job may use `thread_count` threads, and is stretched to `slowdown` times its CPU time.
    pub fn start(
        backend: Arc<dyn NodeBackend>,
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
        let (lanes, grammar_runtime, has_auxiliary_workers, garbage) = Default::default();
        Ok(Self {
            lanes,
            grammar_runtime,
            has_auxiliary_workers,
            backend,
            garbage,
            garbage_sender,
            thread_count,
            slowdown,
            handle,
        })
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
        if job.lane == JobLane::Grammar {
            let (handle, backend) = (self.handle.clone(), self.backend.clone());
            let run_job = move || handle.send_input(Input::JobFinished(job.run(&*backend)));
            let runtime = self.grammar_runtime.take().map_or_else(create_grammar_runtime, Ok)?;
            self.grammar_runtime.insert(runtime).spawn_blocking(run_job);
            return Ok(());
        }
        if !self.lanes.contains_key(&job.lane) {
            let nice_increment =
                if job.lane == JobLane::Inference { INFERENCE_NICE_INCREMENT } else { COMPUTE_NICE_INCREMENT };
            self.start_worker(job.lane, nice_increment, |job, backend| !is_idle_gpu_job(job, backend))?;
        }
        if !self.has_auxiliary_workers && job.lane == JobLane::Pipeline && has_gpu(&*self.backend) {
            self.has_auxiliary_workers = true;
            for _ in 0..AUXILIARY_WORKER_COUNT {
                self.start_worker(job.lane, COMPUTE_NICE_INCREMENT, is_gpu_pass)?;
            }
            self.start_worker(job.lane, IDLE_NICE_INCREMENT, is_idle_gpu_job)?;
        }
        self.lanes[&job.lane].push_job(job.priority, job);
        Ok(())
    }

    fn start_worker(
        &mut self,
        lane: JobLane,
        nice_increment: i32,
        accepts_job: fn(&ScheduledJob, &dyn NodeBackend) -> bool,
    ) -> io::Result<()> {
        let (queue, handle, backend) =
            (self.lanes.entry(lane).or_default().clone(), self.handle.clone(), self.backend.clone());
        let (thread_count, slowdown) =
            (if matches!(lane, JobLane::Chunk | JobLane::Data) { 1 } else { self.thread_count.get() }, self.slowdown);
        std::thread::Builder::new().name(format!("{lane:?}").to_lowercase()).spawn(move || {
            lower_thread_priority(nice_increment);
            // A pool shared between lanes could make a forward pass steal, and wait for, a whole fold.
            let _pool = rayon::ThreadPoolBuilder::new()
                .num_threads(thread_count)
                .start_handler(move |_| lower_thread_priority(nice_increment))
                .use_current_thread()
                .build()
                .inspect_err(|error| tracing::warn!(%error, thread_count, "cannot start compute threads"));
            while let Some(job) = queue.wait_for_job(|job| accepts_job(job, &*backend)) {
                let (start_time, priority) = (Instant::now(), job.priority);
                let start_cpu_time = (slowdown > 1.0).then(get_thread_cpu_time);
                let mut result = job.run(&*backend);
                // Stretching the wall time would also multiply the time that the thread waited for a core.
                if let Some(start_cpu_time) = start_cpu_time {
                    let duration = get_thread_cpu_time().saturating_sub(start_cpu_time).mul_f64(slowdown);
                    std::thread::sleep(duration.saturating_sub(start_time.elapsed()));
                }
                result.duration = take_busy_duration().unwrap_or_else(|| start_time.elapsed());
                queue.finish_job(priority, result.duration);
                handle.send_input(Input::JobFinished(result));
            }
        })?;
        Ok(())
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        self.lanes.values().for_each(|queue| queue.close());
        self.grammar_runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Every answer under a grammar can wait on a thread of its own, so the protocol bounds their number.
fn create_grammar_runtime() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().thread_name("grammar").max_blocking_threads(u16::MAX.into()).build()
}

fn is_gpu_pass(job: &ScheduledJob, backend: &dyn NodeBackend) -> bool {
    job.is_independent && has_gpu(backend)
}

fn is_idle_gpu_job(job: &ScheduledJob, backend: &dyn NodeBackend) -> bool {
    job.lane == JobLane::Pipeline && job.priority == JobPriority::Idle && has_gpu(backend)
}

fn has_gpu(backend: &dyn NodeBackend) -> bool {
    backend.get_device_status().gpu_name.is_some()
}
