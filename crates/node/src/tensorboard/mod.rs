//! Logs the run's scalars for TensorBoard.

mod event_file;
mod writer;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use shapeshift_gateway::overview::Timeline;
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Event, Ledger, Node};

use self::event_file::{encode_restart, encode_scalar};
use crate::error::NodeError;
use crate::history::get_unix_seconds;
use crate::overview::describe_timeline;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const LOSS_TAG: &str = "train/loss";
const THROUGHPUT_WINDOW: Duration = Duration::from_secs(10);

pub(crate) struct TensorBoardLog {
    records: SyncSender<Vec<u8>>,
    /// By tag and step: the last value, and the last one up to each checkpoint.
    logged_values: BTreeMap<String, BTreeMap<u64, f32>>,
    /// The step that would continue the log without a gap.
    next_step: Option<u64>,
    /// The step at which the throughput's window began, and the time of its save.
    window_start: Option<(u64, Instant)>,
    sample_time: Instant,
    /// That of the logged steps.
    timeline: Timeline,
}

impl TensorBoardLog {
    pub fn open(output_directory: PathBuf) -> Result<Self, NodeError> {
        let (records, sample_time) = (writer::start_writer(output_directory)?, Instant::now());
        Ok(Self {
            records,
            logged_values: BTreeMap::new(),
            next_step: None,
            window_start: None,
            sample_time,
            timeline: Timeline::default(),
        })
    }

    /// Logs each saved step, and retracts the steps that a rollback has undone.
    pub fn record_event(&mut self, event: &Event, ledger: &Ledger) {
        match *event {
            Event::Saved { position, training_loss: Some(loss), .. } => self.record_step(position.step, loss, ledger),
            Event::RolledBack { position, .. } => self.record_rollback(position, ledger),
            _ => {}
        }
    }

    fn record_step(&mut self, step: u64, loss: f32, ledger: &Ledger) {
        if self.next_step != Some(step) {
            self.restart_at(step);
        }
        self.next_step = Some(step + 1);
        self.log_scalar(LOSS_TAG, step, loss);
        self.forget_values(ledger);
        self.timeline = describe_timeline(ledger);
        // The save of the last step before a change has already replaced that step's rates.
        let rates = ledger.has_settings_of(step).then(|| crate::overview::list_learning_rates(ledger, step));
        for (group, rate) in rates.into_iter().flatten() {
            self.log_scalar(&format!("learning_rate/{group}"), step, rate);
        }
        let (first_step, start_time) = *self.window_start.get_or_insert((step, Instant::now()));
        if start_time.elapsed() >= THROUGHPUT_WINDOW {
            let token_count = (step - first_step) * ledger.get_config().training.batch_tokens as u64;
            self.log_scalar("train/tokens_per_second", step, token_count as f32 / start_time.elapsed().as_secs_f32());
            self.window_start = Some((step, Instant::now()));
        }
    }

    /// TensorBoard's Python loader drops the points from a restart's step on. Its default loader ignores restarts, and
    /// drops a tag's points from the step of each new one on, so every tag gets its last remaining point again.
    fn record_rollback(&mut self, position: Position, ledger: &Ledger) {
        let previous = std::mem::replace(&mut self.timeline, describe_timeline(ledger));
        // After an undo, the steps since the last shared checkpoint belong to another timeline.
        let step = previous.find_shared_step(&self.timeline).unwrap_or(position.step).min(position.step);
        if let Some(loss) =
            ledger.saved.as_ref().filter(|saved| saved.position.step == step).and_then(|saved| saved.training_loss)
        {
            self.logged_values.entry(LOSS_TAG.into()).or_default().insert(step, loss);
        }
        let mut remaining_points = Vec::new();
        for (tag, values) in &mut self.logged_values {
            if values.range(step..).next().is_none() {
                continue;
            }
            values.split_off(&(step + 1));
            match values.pop_last() {
                Some((step, value)) => remaining_points.push((tag.clone(), step, value)),
                None => drop(self.records.try_send(encode_scalar(get_unix_seconds(), step, tag, f32::NAN))),
            }
        }
        self.restart_at(step);
        remaining_points.into_iter().for_each(|(tag, step, value)| self.log_scalar(&tag, step, value));
        self.next_step = Some(step + 1);
    }

    /// Keeps the values that can be a tag's last one after a rollback.
    fn forget_values(&mut self, ledger: &Ledger) {
        let checkpoint_steps = ledger.checkpoints.retained.iter().map(|checkpoint| checkpoint.saved.position.step);
        for values in self.logged_values.values_mut() {
            let get_last_step = |step: u64| values.range(..=step).next_back().map(|(step, _)| *step);
            let kept_steps = Vec::from_iter(checkpoint_steps.clone().filter_map(get_last_step));
            let first_recent_step = get_last_step(ledger.get_saved_step());
            values.retain(|step, _| Some(*step) >= first_recent_step || kept_steps.contains(step));
        }
    }

    fn restart_at(&mut self, step: u64) {
        let _ = self.records.try_send(encode_restart(get_unix_seconds(), step));
        self.logged_values.values_mut().for_each(|values| drop(values.split_off(&step)));
        (self.next_step, self.window_start) = (Some(step), None);
    }

    /// Logs the values that no event reports.
    pub fn sample_status(&mut self, node: &Node) {
        let Some(ledger) = node.get_ledger() else { return };
        if self.timeline.checkpoints.is_empty() || self.timeline.first_epoch == ledger.checkpoints.timeline_epoch {
            self.timeline = describe_timeline(ledger);
        }
        if let Some(result) =
            ledger.serving.validation.as_ref().filter(|it| it.position.step <= ledger.get_saved_step())
        {
            let tag = format!("validation/loss_on_{}_tokens", result.token_count);
            self.log_scalar(&tag, result.position.step, result.loss as f32);
            for (index, loss) in
                (0..).zip(&result.dataset_losses).filter_map(|(index, loss)| Some((index, loss.as_ref()?)))
            {
                self.log_scalar(&format!("{tag}/dataset_{index}"), result.position.step, *loss as f32);
            }
        }
        if self.sample_time.elapsed() < SAMPLE_INTERVAL {
            return;
        }
        self.sample_time = Instant::now();
        for stage in node.get_status().stages {
            if let Some((step, norm)) = stage.metrics.gradient_norm {
                self.log_scalar(&format!("gradient_norm/stage_{}", stage.stage_index), step, norm);
            }
        }
    }

    /// Drops the value if the writer's queue is full.
    fn log_scalar(&mut self, tag: &str, step: u64, value: f32) {
        if self.logged_values.get(tag).is_none_or(|values| values.range(step..).next().is_none()) {
            self.logged_values.entry(tag.into()).or_default().insert(step, value);
            let _ = self.records.try_send(encode_scalar(get_unix_seconds(), step, tag, value));
        }
    }
}
