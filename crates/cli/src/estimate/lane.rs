//! Simulates one lane of a partly stale run, with one replica in each stage (`journal/fresh-cycle.md`).
//!
//! The step time of such a run consists largely of queueing, which no bound predicts. Processors and uplinks follow the
//! node's priorities. A downlink is first-in first-out, and delays the acknowledgements that open the paths' windows.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

/// The steps in which the pipeline fills, and those that are measured.
const WARM_UP_STEP_COUNT: usize = 3;
const MEASURED_STEP_COUNT: usize = 4;
/// A tensor travels in this many chunks, which stand for its packets.
const CHUNK_COUNT: usize = 12;
/// A path's window covers its round trip and this margin, but at least `MIN_WINDOW_DURATION`, as in `shapeshift-network`.
const WINDOW_MARGIN: Duration = Duration::from_millis(8);
const MIN_WINDOW_DURATION: Duration = Duration::from_millis(80);
/// A node sends at `DRAIN_GAIN` times its rate while its acknowledgements are later than this, likewise.
const DELAY_THRESHOLD: Duration = Duration::from_millis(22);
const DRAIN_GAIN: f64 = 0.92;

/// The work on one microbatch at a stage, in the order of the uplink's priorities.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Forward,
    Backward,
    WeightGradient,
}

/// The costs of one direction of a microbatch at a stage.
#[derive(Clone, Copy, Default)]
pub struct PassCosts {
    pub processor_duration: Duration,
    /// The row codec, which does not occupy the processor.
    pub host_duration: Duration,
    pub byte_count: f64,
}

#[derive(Clone, Default)]
pub struct LaneStage {
    /// The forward and the backward pass. The last stage runs both as its backward pass.
    pub passes: [PassCosts; 2],
    pub weight_gradient_duration: Duration,
    /// From the last weight gradient of a step to the new version.
    pub update_duration: Duration,
    pub uplink_bytes_per_second: f64,
    pub downlink_bytes_per_second: f64,
    /// To the next stage.
    pub round_trip_time: Duration,
    /// The leading microbatches that run on the version `lag` steps before their step's parent.
    pub stale_count: usize,
    pub lag: usize,
}

/// Ordered by priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Task {
    step: usize,
    pass: Pass,
    microbatch_index: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    InputReceived(Task),
    PassFinished(Task),
    TensorEncoded(Task),
    UplinkIdle,
    /// A chunk of a neighbor's tensor has reached the stage's downlink.
    ChunkArrived(Task, usize),
    /// The acknowledgement of a chunk has reached the stage's downlink.
    AcknowledgementArrived(Pass),
    WindowOpened(Pass),
    Updated,
}

#[derive(Default)]
struct Replica {
    version: usize,
    /// Forward passes whose weights do not exist yet.
    waiting_tasks: Vec<Task>,
    /// Weight gradients, for which the flag is set, follow the other passes of their step.
    ready_tasks: BTreeSet<(usize, bool, Duration, Task)>,
    is_computing: bool,
    /// By direction, with the chunk's index.
    unsent_chunks: [BTreeSet<(Task, usize)>; 2],
    unacknowledged_counts: [usize; 2],
    is_sending: bool,
    downlink_idle_time: Duration,
    summed_count: usize,
}

struct Lane<'a> {
    stages: &'a [LaneStage],
    microbatch_count: usize,
    replicas: Vec<Replica>,
    events: BinaryHeap<Reverse<(Duration, usize, Event)>>,
    now: Duration,
}

impl Lane<'_> {
    fn schedule_event(&mut self, delay: Duration, stage_index: usize, event: Event) {
        self.events.push(Reverse((self.now + delay, stage_index, event)));
    }

    /// Returns the stage to which `stage_index` sends the results of `pass`, and the round trip to it.
    fn find_recipient(&self, stage_index: usize, pass: Pass) -> (usize, Duration) {
        let recipient = if pass == Pass::Forward { stage_index + 1 } else { stage_index - 1 };
        (recipient, self.stages[stage_index.min(recipient)].round_trip_time)
    }

    fn get_chunk_bytes(&self, stage_index: usize, pass: Pass) -> f64 {
        self.stages[stage_index].passes[pass as usize].byte_count / CHUNK_COUNT as f64
    }

    fn add_task(&mut self, stage_index: usize, mut task: Task) {
        let (stage, replica) = (&self.stages[stage_index], &mut self.replicas[stage_index]);
        let lag = if task.microbatch_index < stage.stale_count { stage.lag } else { 0 };
        if task.pass == Pass::Forward && replica.version + lag + 1 < task.step {
            return replica.waiting_tasks.push(task);
        }
        if task.pass == Pass::Forward && stage_index + 1 == self.stages.len() {
            task.pass = Pass::Backward;
        }
        replica.ready_tasks.insert((task.step, task.pass == Pass::WeightGradient, self.now, task));
    }

    fn start_pass(&mut self, stage_index: usize) {
        let (stage, replica) = (&self.stages[stage_index], &mut self.replicas[stage_index]);
        if !replica.is_computing
            && let Some((.., task)) = replica.ready_tasks.pop_first()
        {
            replica.is_computing = true;
            let costs = stage.passes.get(task.pass as usize);
            let duration = costs.map_or(stage.weight_gradient_duration, |costs| costs.processor_duration);
            self.schedule_event(duration, stage_index, Event::PassFinished(task));
        }
    }

    fn is_window_open(&self, stage_index: usize, pass: Pass) -> bool {
        let duration = MIN_WINDOW_DURATION.max(self.find_recipient(stage_index, pass).1 + WINDOW_MARGIN);
        // A chunk is acknowledged only at its end, whereas half of its packets would be by then.
        let chunk_count = self.replicas[stage_index].unacknowledged_counts[pass as usize].saturating_sub(1);
        chunk_count as f64 * self.get_chunk_bytes(stage_index, pass)
            < duration.as_secs_f64() * self.stages[stage_index].uplink_bytes_per_second
    }

    fn send_chunk(&mut self, stage_index: usize) {
        let replica = &self.replicas[stage_index];
        let chunks = replica.unsent_chunks.iter().filter_map(|chunks| chunks.first().copied());
        let chunk = chunks.filter(|(task, _)| self.is_window_open(stage_index, task.pass)).min();
        let Some((task, chunk_index)) = chunk.filter(|_| !replica.is_sending) else { return };
        let gain = if replica.downlink_idle_time > self.now + DELAY_THRESHOLD { DRAIN_GAIN } else { 1.0 };
        let rate = gain * self.stages[stage_index].uplink_bytes_per_second;
        let duration = Duration::from_secs_f64(self.get_chunk_bytes(stage_index, task.pass) / rate);
        let (recipient, round_trip_time) = self.find_recipient(stage_index, task.pass);
        let replica = &mut self.replicas[stage_index];
        replica.unsent_chunks[task.pass as usize].pop_first();
        replica.unacknowledged_counts[task.pass as usize] += 1;
        replica.is_sending = true;
        self.schedule_event(duration, stage_index, Event::UplinkIdle);
        self.schedule_event(round_trip_time / 2, recipient, Event::ChunkArrived(task, chunk_index));
    }

    fn receive_chunk(&mut self, stage_index: usize, task: Task, chunk_index: usize) {
        let opposite_pass = if task.pass == Pass::Forward { Pass::Backward } else { Pass::Forward };
        let (sender, round_trip_time) = self.find_recipient(stage_index, opposite_pass);
        let [upload_duration, download_duration] =
            [self.stages[sender].uplink_bytes_per_second, self.stages[stage_index].downlink_bytes_per_second]
                .map(|rate| Duration::from_secs_f64(self.get_chunk_bytes(sender, task.pass) / rate));
        let idle_time = &mut self.replicas[stage_index].downlink_idle_time;
        *idle_time = self.now.max(*idle_time) + download_duration;
        let delay = upload_duration.max(*idle_time - self.now);
        self.schedule_event(delay + round_trip_time / 2, sender, Event::AcknowledgementArrived(task.pass));
        if chunk_index + 1 == CHUNK_COUNT {
            self.schedule_event(delay, stage_index, Event::InputReceived(task));
        }
    }

    fn finish_pass(&mut self, stage_index: usize, task: Task) {
        let (stage, replica) = (&self.stages[stage_index], &mut self.replicas[stage_index]);
        replica.is_computing = false;
        if task.pass == Pass::WeightGradient {
            // Older steps go first, so a step ends with each multiple.
            replica.summed_count += 1;
            if replica.summed_count.is_multiple_of(self.microbatch_count) {
                self.schedule_event(stage.update_duration, stage_index, Event::Updated);
            }
            return;
        }
        if task.pass == Pass::Forward || stage_index > 0 {
            let duration = stage.passes[task.pass as usize].host_duration;
            self.schedule_event(duration, stage_index, Event::TensorEncoded(task));
        }
        if task.pass == Pass::Backward {
            self.add_task(stage_index, Task { pass: Pass::WeightGradient, ..task });
        }
    }

    fn handle_event(&mut self, stage_index: usize, event: Event) {
        let replica = &mut self.replicas[stage_index];
        match event {
            Event::InputReceived(task) => self.add_task(stage_index, task),
            Event::PassFinished(task) => self.finish_pass(stage_index, task),
            Event::TensorEncoded(task) => {
                replica.unsent_chunks[task.pass as usize].extend((0..CHUNK_COUNT).map(|index| (task, index)))
            }
            Event::UplinkIdle => replica.is_sending = false,
            Event::ChunkArrived(task, chunk_index) => self.receive_chunk(stage_index, task, chunk_index),
            Event::AcknowledgementArrived(pass) => {
                let delay = replica.downlink_idle_time.saturating_sub(self.now);
                self.schedule_event(delay, stage_index, Event::WindowOpened(pass));
            }
            Event::WindowOpened(pass) => replica.unacknowledged_counts[pass as usize] -= 1,
            Event::Updated => {
                replica.version += 1;
                std::mem::take(&mut replica.waiting_tasks)
                    .into_iter()
                    .for_each(|task| self.add_task(stage_index, task));
            }
        }
        self.start_pass(stage_index);
        self.send_chunk(stage_index);
    }
}

/// Returns the mean time between two versions of stage 0, if a step has `microbatch_count` microbatches in the lane.
pub fn simulate_step_duration(stages: &[LaneStage], microbatch_count: usize) -> Duration {
    let replicas = stages.iter().map(|_| Replica::default()).collect();
    let mut lane = Lane { stages, microbatch_count, replicas, events: BinaryHeap::new(), now: Duration::ZERO };
    let last_step = WARM_UP_STEP_COUNT + MEASURED_STEP_COUNT;
    for step in 1..=last_step + stages[0].lag {
        for microbatch_index in 0..microbatch_count {
            lane.add_task(0, Task { step, pass: Pass::Forward, microbatch_index });
        }
    }
    lane.start_pass(0);
    let mut start_time = Duration::ZERO;
    while lane.replicas[0].version < last_step
        && let Some(Reverse((time, stage_index, event))) = lane.events.pop()
    {
        lane.now = time;
        if lane.replicas[0].version < WARM_UP_STEP_COUNT {
            start_time = time;
        }
        lane.handle_event(stage_index, event);
    }
    (lane.now - start_time) / MEASURED_STEP_COUNT as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the step time of 40 microbatches in three stages, whose tensors each take `link_seconds` of a link.
    fn simulate_seconds(link_seconds: f64, stale_count: usize, round_trip_time: Duration) -> f64 {
        let pass = PassCosts { byte_count: 1e6 * link_seconds, ..PassCosts::default() };
        let stage = LaneStage {
            passes: [pass; 2],
            update_duration: SECOND,
            uplink_bytes_per_second: 1e6,
            downlink_bytes_per_second: 1e6,
            round_trip_time,
            stale_count,
            lag: 1,
            ..LaneStage::default()
        };
        simulate_step_duration(&vec![stage; 3], 40).as_secs_f64()
    }

    #[test]
    fn approach_the_cycle_of_fresh_microbatches_on_fast_links() {
        // Two round trips and an update, which two wholly stale steps share.
        for (stale_count, expected) in [(0, 3.0), (39, 3.0), (40, 1.5)] {
            let seconds = simulate_seconds(1e-6, stale_count, SECOND);
            assert!((seconds - expected).abs() < 0.01, "{seconds} s with stale_count {stale_count}");
        }
    }

    #[test]
    fn approach_the_middle_stage_upload_with_more_stale_microbatches() {
        let seconds = [0, 20, 40].map(|stale_count| simulate_seconds(0.1, stale_count, SECOND / 10));
        assert!(seconds[0] > 9.0 && seconds[0] > seconds[1] && (8.0..9.0).contains(&seconds[2]), "{seconds:?}");
    }
}
