//! The blocking queue of one job lane, ordered by priority and then by arrival.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use shapeshift_protocol::io::JobPriority;

/// An idle job starts once the lane has had no other job for as long as the last one took, but at most for this long.
/// Jobs are not preempted, so one that started in a gap between passes would delay the step (`journal/step-skew.md`).
const MAX_IDLE_DELAY: Duration = Duration::from_millis(200);

struct State<T> {
    jobs: BTreeMap<JobPriority, VecDeque<T>>,
    /// The running jobs whose priority is not `Idle`.
    running_count: usize,
    /// From when idle jobs may start.
    idle_time: Instant,
    is_closed: bool,
}

impl<T> State<T> {
    fn take_job(&mut self, now: Instant, accepts_job: impl Fn(&T) -> bool) -> Option<T> {
        let is_idle = self.running_count == 0 && now >= self.idle_time;
        let mut queues = self.jobs.iter_mut().filter(|(priority, _)| is_idle || **priority != JobPriority::Idle);
        let (priority, job) =
            queues.find_map(|(priority, jobs)| Some((*priority, jobs.remove(jobs.iter().position(&accepts_job)?)?)))?;
        self.running_count += usize::from(priority != JobPriority::Idle);
        // Each step has priorities of its own.
        if self.jobs[&priority].is_empty() {
            self.jobs.remove(&priority);
        }
        Some(job)
    }

    fn finish_job(&mut self, now: Instant, priority: JobPriority, duration: Duration) {
        if priority != JobPriority::Idle {
            self.running_count -= 1;
            self.idle_time = self.idle_time.max(now + duration.min(MAX_IDLE_DELAY));
        }
    }

    fn has_idle_jobs(&self) -> bool {
        self.jobs.contains_key(&JobPriority::Idle)
    }
}

pub(crate) struct JobQueue<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        let state = State { jobs: BTreeMap::new(), running_count: 0, idle_time: Instant::now(), is_closed: false };
        Self { state: Mutex::new(state), changed: Condvar::new() }
    }
}

impl<T> JobQueue<T> {
    pub fn push_job(&self, priority: JobPriority, job: T) {
        self.state.lock().jobs.entry(priority).or_default().push_back(job);
        self.changed.notify_all();
    }

    /// Returns `None` once the queue is closed. The caller reports the end of the job with [`Self::finish_job`].
    pub fn wait_for_job(&self, accepts_job: impl Fn(&T) -> bool) -> Option<T> {
        let mut state = self.state.lock();
        while !state.is_closed {
            let (now, idle_time) = (Instant::now(), state.idle_time);
            if let Some(job) = state.take_job(now, &accepts_job) {
                return Some(job);
            } else if state.has_idle_jobs() && now < idle_time {
                self.changed.wait_until(&mut state, idle_time);
            } else {
                self.changed.wait(&mut state);
            }
        }
        None
    }

    pub fn finish_job(&self, priority: JobPriority, duration: Duration) {
        let mut state = self.state.lock();
        state.finish_job(Instant::now(), priority, duration);
        if state.has_idle_jobs() {
            self.changed.notify_all();
        }
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        (state.jobs, state.is_closed) = (BTreeMap::new(), true);
        self.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_jobs_by_priority_then_arrival() {
        let queue = JobQueue::default();
        let priorities = [JobPriority::Idle, JobPriority::Deferred, JobPriority::Deferred, JobPriority::CriticalPath];
        let priorities = Vec::from_iter(priorities.into_iter().chain([JobPriority::Deferred]));
        priorities.iter().enumerate().for_each(|(index, priority)| queue.push_job(*priority, index));
        let run_job = |accepts_job: fn(&usize) -> bool| {
            queue
                .wait_for_job(accepts_job)
                .inspect(|index| queue.finish_job(priorities[*index], Duration::from_millis(1)))
        };
        assert_eq!(run_job(|job| *job == 4), Some(4));
        assert_eq!([(); 4].map(|()| run_job(|_| true).unwrap()), [3, 1, 2, 0]);
        queue.close();
        assert_eq!(run_job(|_| true), None);
    }

    #[test]
    fn starts_no_idle_job_beside_another_job_or_in_a_shorter_gap() {
        let (queue, duration) = (JobQueue::default(), Duration::from_millis(100));
        queue.push_job(JobPriority::CriticalPath, 0);
        (1..3).for_each(|index| queue.push_job(JobPriority::Idle, index));
        let (mut state, now) = (queue.state.lock(), Instant::now());
        assert_eq!([(); 2].map(|()| state.take_job(now, |_| true)), [Some(0), None]);
        state.finish_job(now, JobPriority::CriticalPath, duration);
        assert_eq!([duration / 2, duration].map(|delay| state.take_job(now + delay, |_| true)), [None, Some(1)]);
        state.finish_job(now + 2 * duration, JobPriority::Idle, duration);
        assert_eq!(state.take_job(now + 2 * duration, |_| true), Some(2));
    }
}
