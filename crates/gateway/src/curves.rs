//! The loss and throughput curves, which have a bounded size and survive a restart.

#[cfg(test)]
mod rollback_tests;

use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::overview::{Timeline, Validation};

const MAX_POINT_COUNT: usize = 512;
const MAX_GAP_COUNT: usize = 64;
/// The number of rollbacks across which an undo restores the curves.
const MAX_ABANDONED_COUNT: usize = 32;

/// How a new timeline relates to the previous one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum TimelineChange {
    /// It begins at an ancestor.
    Rollback,
    /// It begins at a checkpoint that an earlier rollback had abandoned.
    Undo,
}

/// Points of `(step, value)`. When it is full, every second point is dropped and later points are spaced as widely.
#[derive(Clone, Default, Serialize)]
#[serde(transparent)]
pub(crate) struct Curve {
    points: Vec<(u64, f64)>,
    #[serde(skip)]
    min_step_spacing: u64,
}

impl Curve {
    /// The last point is always the newest value. It is replaced until it is far enough from the one before.
    pub(crate) fn add_point(&mut self, step: u64, value: f64) {
        if let [.., (previous_step, _), (last_step, _)] = self.points[..]
            && last_step - previous_step < self.min_step_spacing
        {
            self.points.pop();
        }
        self.points.retain(|point| point.0 < step);
        if self.points.len() == MAX_POINT_COUNT {
            self.points = self.points.iter().copied().step_by(2).collect();
            self.min_step_spacing = (step - self.points[0].0) / self.points.len() as u64;
        }
        self.points.push((step, value));
    }
}

impl<'de> Deserialize<'de> for Curve {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut curve = Self::default();
        for (step, value) in Vec::<(u64, f64)>::deserialize(deserializer)? {
            curve.add_point(step, value);
        }
        if let [(first_step, _), .., (last_step, _)] = curve.points[..] {
            curve.min_step_spacing = (last_step - first_step) / MAX_POINT_COUNT as u64;
        }
        Ok(curve)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Curves {
    pub(crate) training_loss: Curve,
    pub(crate) validation_loss: Curve,
    /// Validations on other tokens than the periodic ones, such as the final one of `local`.
    #[serde(default)]
    pub(crate) other_validation_loss: Curve,
    /// The largest token count of a validation that may have been periodic.
    #[serde(default)]
    periodic_token_count: u64,
    pub(crate) throughput: Curve,
    /// The first step of each range that this node has not observed, in ascending order.
    #[serde(default)]
    pub(crate) gap_steps: Vec<u64>,
    /// That of the points. Files of earlier releases have none.
    #[serde(default)]
    timeline: Option<Timeline>,
    /// The curves before the last rollback, which in turn have those before the previous one. An undo restores them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    abandoned: Option<Arc<Curves>>,
}

impl Curves {
    pub(crate) fn add_validation(&mut self, Validation { step, loss, token_count, may_be_periodic }: Validation) {
        if may_be_periodic && token_count > self.periodic_token_count {
            // Files of earlier releases have no token count.
            if self.periodic_token_count > 0 {
                self.validation_loss = Curve::default();
            }
            self.periodic_token_count = token_count;
        }
        let is_periodic = token_count == self.periodic_token_count;
        let curve = if is_periodic { &mut self.validation_loss } else { &mut self.other_validation_loss };
        curve.add_point(step, loss);
    }

    /// Records a gap, and returns true, if steps are missing between the last point and `saved_step`.
    pub(crate) fn mark_gap_before(&mut self, saved_step: u64) -> bool {
        let next_step = self.get_last_step().map(|step| step.saturating_add(1));
        let Some(gap_step) = next_step.filter(|step| *step < saved_step) else { return false };
        self.gap_steps.retain(|step| *step < gap_step);
        self.gap_steps.push(gap_step);
        self.gap_steps.drain(..self.gap_steps.len().saturating_sub(MAX_GAP_COUNT));
        true
    }

    /// Adopts `timeline`, and returns the change if a rollback has begun it. Only the points up to the last checkpoint
    /// that it shares with an observed timeline remain, and a gap covers the steps from there to `saved_step`.
    pub(crate) fn follow_timeline(&mut self, timeline: &Timeline, saved_step: u64) -> Option<TimelineChange> {
        let Some(previous) = self.timeline.clone().filter(|previous| previous.first_epoch != timeline.first_epoch)
        else {
            self.timeline = Some(timeline.clone());
            return None;
        };
        let mut shared_step = previous.find_shared_step(timeline).unwrap_or(saved_step);
        let (mut change, mut replaced) = (TimelineChange::Rollback, self.clone());
        // A checkpoint from before the previous rollback is in the curves of the timeline that has saved it.
        if let Some(&(step, epoch)) = timeline.checkpoints.iter().filter(|it| it.1 < timeline.first_epoch).max()
            && epoch < previous.first_epoch
        {
            if !previous.checkpoints.contains(&(step, epoch)) {
                change = TimelineChange::Undo;
            }
            let has_epoch = |curves: &&Self| curves.timeline.as_ref().is_some_and(|it| it.first_epoch <= epoch);
            if let Some(restored) = replaced.list_timeline_curves().find(has_epoch) {
                (*self, shared_step) = (restored.clone(), step);
            }
        }
        replaced.limit_abandoned_count(MAX_ABANDONED_COUNT - 1);
        (self.timeline, self.abandoned) = (Some(timeline.clone()), Some(Arc::new(replaced)));
        self.truncate_after(shared_step.min(saved_step));
        if shared_step < saved_step {
            self.mark_gap_before(saved_step);
        }
        Some(change)
    }

    /// Returns these curves and the abandoned ones, newest first.
    fn list_timeline_curves(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |curves| curves.abandoned.as_deref())
    }

    fn limit_abandoned_count(&mut self, max_count: usize) {
        match (&mut self.abandoned, max_count.checked_sub(1)) {
            (Some(abandoned), Some(count)) => Arc::make_mut(abandoned).limit_abandoned_count(count),
            (abandoned, _) => *abandoned = None,
        }
    }

    /// Omits the abandoned curves, which only the file needs.
    pub(crate) fn serialize_present<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self { abandoned: None, ..self.clone() }.serialize(serializer)
    }

    pub(crate) fn get_last_step(&self) -> Option<u64> {
        self.training_loss.points.last().map(|(step, _)| *step)
    }

    /// Removes what a rollback to `saved_step` has undone.
    pub(crate) fn truncate_after(&mut self, saved_step: u64) {
        let Self { training_loss, validation_loss, other_validation_loss, throughput, gap_steps, .. } = self;
        for curve in [training_loss, validation_loss, other_validation_loss, throughput] {
            curve.points.retain(|(step, _)| *step <= saved_step);
        }
        gap_steps.retain(|step| *step <= saved_step);
    }

    /// Returns empty curves if `path` is missing or corrupt, because only the dashboard depends on them.
    pub(crate) fn read_file(path: &Path) -> Self {
        std::fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, path = %path.display(), "failed to read the dashboard's curves");
            }
            Self::default()
        })
    }

    pub(crate) fn count_points(&self) -> usize {
        let curves = [&self.training_loss, &self.validation_loss, &self.other_validation_loss, &self.throughput];
        curves.iter().map(|curve| curve.points.len()).sum()
    }

    /// Replaces `path` atomically.
    pub(crate) fn write_file(&self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_added_extension("partial");
        std::fs::write(&temporary_path, serde_json::to_vec(self)?)?;
        shapeshift_platform::files::sync_file(&temporary_path)?;
        std::fs::rename(temporary_path, path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validation_curve_has_one_token_count() {
        let mut curves = Curves::default();
        for (step, token_count) in [(1, 128), (2, 512), (3, 128), (4, 512), (5, 9999)] {
            curves.add_validation(Validation { step, loss: 1.0, token_count, may_be_periodic: token_count <= 2048 });
        }
        assert_eq!(curves.validation_loss.points, [(2, 1.0), (4, 1.0)]);
        assert_eq!(curves.other_validation_loss.points, [(3, 1.0), (5, 1.0)]);
    }

    #[test]
    fn curve_is_bounded_and_spans_the_whole_run_evenly() {
        let mut curve = Curve::default();
        for step in 1..=100_000 {
            curve.add_point(step, 0.0);
            curve.add_point(step, 1.0);
            assert!(curve.points.len() <= MAX_POINT_COUNT);
        }
        assert_eq!((curve.points[0], curve.points[curve.points.len() - 1]), ((1, 1.0), (100_000, 1.0)));
        assert!(curve.points.windows(2).all(|pair| (1..1000).contains(&(pair[1].0 - pair[0].0))));
    }
}
