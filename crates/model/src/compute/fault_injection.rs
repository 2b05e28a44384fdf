//! Makes an executor compute wrong results, for tests of their detection.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Check, Finding, ReduceJob, ResultKind};
use crate::numeric::scale_values;
use crate::sampler::mix_bits;
use crate::{GradientSum, Sketch, compute_squared_norm};

/// A way in which a replica's training results or checks are wrong. All results stay finite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArithmeticFault {
    pub kind: FaultKind,
    /// `None` alters every kind of result.
    #[serde(default)]
    pub result: Option<ResultKind>,
    /// The fault starts with the first pass of this step.
    #[serde(default)]
    pub first_step: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Zeros,
    /// Adds uniform noise of up to the result's root mean square.
    Noise,
    SignFlip,
    /// Multiplies the result by 1.5.
    Scale,
    /// Repeats the previous result.
    Stale,
    /// Leaves every second value zero.
    Skip,
    FalseAccusation,
    FalseApproval,
}

impl From<FaultKind> for ArithmeticFault {
    fn from(kind: FaultKind) -> Self {
        Self { kind, result: None, first_step: 0 }
    }
}

impl FaultKind {
    fn get_factor(self) -> Option<f32> {
        match self {
            Self::Zeros => Some(0.0),
            Self::SignFlip => Some(-1.0),
            Self::Scale => Some(1.5),
            _ => None,
        }
    }
}

#[derive(Default)]
struct InjectorState {
    fault: Option<ArithmeticFault>,
    /// The newest step of which a pass has run.
    step: u64,
    /// The last two distinct results of each kind, the newest first.
    previous_results: BTreeMap<ResultKind, [Vec<f32>; 2]>,
}

#[derive(Default)]
pub(super) struct FaultInjector(Mutex<InjectorState>);

impl FaultInjector {
    pub fn set_fault(&self, fault: Option<ArithmeticFault>) {
        self.0.lock().fault = fault;
    }

    pub fn record_step(&self, step: u64) {
        let state = &mut *self.0.lock();
        state.step = state.step.max(step);
    }

    fn get_active_fault(&self) -> Option<ArithmeticFault> {
        let state = self.0.lock();
        state.fault.filter(|fault| fault.first_step <= state.step)
    }

    fn get_result_fault(&self, result: ResultKind) -> Option<FaultKind> {
        let fault = self.get_active_fault().filter(|fault| fault.result.is_none_or(|kind| kind == result))?;
        Some(fault.kind).filter(|kind| ![FaultKind::FalseAccusation, FaultKind::FalseApproval].contains(kind))
    }

    pub fn alter_values(&self, result: ResultKind, values: &mut [f32]) {
        match self.get_result_fault(result) {
            Some(FaultKind::Noise) => {
                let rms = (compute_squared_norm(values) / values.len() as f64).sqrt();
                for (index, value) in (0..).zip(values) {
                    *value += rms as f32 * f32::from(mix_bits(rms.to_bits() ^ index) as i16) / f32::from(i16::MAX);
                }
            }
            Some(FaultKind::Stale) => {
                let state = &mut *self.0.lock();
                let [newest, older] = state.previous_results.entry(result).or_default();
                if newest != values {
                    *older = std::mem::replace(newest, values.to_vec());
                }
                values.iter_mut().zip(older).for_each(|(value, older)| *value = *older);
            }
            Some(FaultKind::Skip) => values.iter_mut().step_by(2).for_each(|value| *value = 0.0),
            kind => kind.and_then(FaultKind::get_factor).into_iter().for_each(|factor| scale_values(values, factor)),
        }
    }

    /// Returns the gradient to encode in place of `gradient`.
    pub fn alter_gradient(&self, gradient: &GradientSum) -> Option<GradientSum> {
        self.get_result_fault(ResultKind::WeightGradient)?;
        let mut gradient = gradient.clone();
        self.alter_values(ResultKind::WeightGradient, gradient.as_mut_slice());
        Some(gradient)
    }

    /// Keeps the sketches consistent with a scaled contribution, so that only a recomputed microbatch reveals it.
    pub fn alter_sketch(&self, mut sketch: Sketch) -> Sketch {
        if let Some(factor) = self.get_result_fault(ResultKind::WeightGradient).and_then(FaultKind::get_factor) {
            sketch.add_multiple(factor - 1.0, &sketch.clone());
        }
        sketch
    }

    /// A sum is altered through its terms: it has none, has one twice, or lacks one.
    pub fn alter_reduction(&self, mut job: ReduceJob) -> ReduceJob {
        match self.get_result_fault(ResultKind::ShardSum) {
            Some(FaultKind::Zeros) => job.contributions.clear(),
            Some(FaultKind::Scale) => job.contributions.extend(job.contributions.last().cloned()),
            Some(_) => drop(job.contributions.pop()),
            None => {}
        }
        job
    }

    pub fn alter_check(&self, check: Check) -> Check {
        match self.get_active_fault().map(|fault| fault.kind) {
            Some(FaultKind::FalseAccusation) => Check { finding: Finding::Wrong, ..check },
            Some(FaultKind::FalseApproval) => Check { finding: Finding::Plausible, ..check },
            _ => check,
        }
    }
}
