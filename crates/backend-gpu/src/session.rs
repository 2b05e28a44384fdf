//! A device that has passed its self-test, with the weights that it holds.

use std::sync::{Arc, Weak};

use shapeshift_model::{StageState, StageWeights, TrainingPrecision, WeightValues};

use crate::bases::ResidentBases;
use crate::context::Context;
use crate::scaling::DynamicScaling;
use crate::self_test::{
    check_exact_inference, check_exact_update, check_overflow_detection, check_passes, list_examples,
};
use crate::stage::{DeviceWeights, Stage};
use crate::{Adapter, DeviceError, ElementType};

/// The versions of one stage that are kept in one type. Overlapping steps and pinned requests use several at a time.
const MAX_VERSION_COUNT: usize = 3;

struct ResidentWeights {
    values: Weak<WeightValues>,
    stage_index: usize,
    operand_type: ElementType,
    tensors: DeviceWeights,
}

pub struct Session {
    pub context: Context,
    /// Whether updates and inference have the CPU's bits, or why not.
    pub exactness: Result<(), DeviceError>,
    pub scaling: DynamicScaling,
    /// The most recently used last.
    resident_weights: Vec<ResidentWeights>,
    resident_bases: ResidentBases,
}

impl Session {
    /// The self-test gets a Rayon pool of its own. In the caller's, it could pick up a task that waits for the device.
    pub fn open(adapter: &Adapter) -> Result<Self, DeviceError> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        let pool = pool.map_err(|error| DeviceError::SelfTest(error.to_string()))?;
        std::thread::scope(|scope| scope.spawn(|| pool.install(|| Self::open_and_test(adapter))).join())
            .unwrap_or_else(|_| Err(DeviceError::SelfTest("it panicked".into())))
    }

    fn open_and_test(adapter: &Adapter) -> Result<Self, DeviceError> {
        let (mut context, training_type) = (Context::open(adapter)?, adapter.properties.get_operand_type());
        let examples = list_examples(&context);
        examples.iter().try_for_each(|example| check_passes(&context, example, training_type))?;
        if training_type == ElementType::F16 {
            check_overflow_detection(&context, &examples[0])?;
        }
        if training_type != ElementType::F32 {
            examples.iter().try_for_each(|example| check_passes(&context, example, ElementType::F32))?;
        }
        let check_bits =
            |example| check_exact_update(&mut context, example).and_then(|()| check_exact_inference(&context, example));
        let precondition = adapter.properties.has_f64.then_some(()).ok_or(DeviceError::MissingFeature("f64"));
        let exactness = match precondition.and_then(|()| examples.iter().try_for_each(check_bits)) {
            Err(error) if !matches!(error, DeviceError::SelfTest(_) | DeviceError::MissingFeature(_)) => {
                return Err(error);
            }
            exactness => exactness,
        };
        Ok(Self::new(context, exactness))
    }

    pub fn new(context: Context, exactness: Result<(), DeviceError>) -> Self {
        let scaling = DynamicScaling::new(context.properties.get_operand_type());
        Self { context, exactness, scaling, resident_weights: Vec::new(), resident_bases: Default::default() }
    }

    pub fn describe_fallback(&self) -> Option<String> {
        if self.scaling.has_fallen_back() {
            return Some(
                "the GPU runs the passes in f32 for a while, because a value exceeded the range of f16".into(),
            );
        }
        self.exactness.as_ref().err().map(|error| format!("the CPU runs updates and inference, because {error}"))
    }

    pub fn get_training_type(&self, weights: &StageWeights) -> ElementType {
        match weights.get_config().training_precision {
            TrainingPrecision::F32 => ElementType::F32,
            TrainingPrecision::Bf16 | TrainingPrecision::Int8 => self.scaling.operand_type,
        }
    }

    /// Uploads the weights of `state` unless the device holds them.
    pub fn load_stage<'a>(&'a mut self, state: &'a Arc<StageState>, operand_type: ElementType) -> Stage<'a> {
        let (weights, values) = (state.get_weights(), state.get_weights().downgrade_values());
        let stage_index = weights.get_stage_index();
        let Self { context, resident_weights, resident_bases, .. } = self;
        resident_weights.retain(|resident| resident.values.strong_count() > 0);
        let is_version =
            |resident: &ResidentWeights| (resident.stage_index, resident.operand_type) == (stage_index, operand_type);
        let index =
            resident_weights.iter().position(|resident| is_version(resident) && resident.values.ptr_eq(&values));
        let tensors = index.map(|index| resident_weights.remove(index).tensors).unwrap_or_else(|| {
            // The memory estimate counts two versions for overlapped steps, and one for inference.
            let is_scarce = context.is_memory_scarce(weights, weights.get_config().sequence_length);
            let min_count = if context.is_exact(operand_type) { 1 } else { 2 };
            let max_count = if is_scarce { min_count } else { MAX_VERSION_COUNT };
            let mut version_count = resident_weights.iter().filter(|resident| is_version(resident)).count();
            resident_weights.retain(|resident| {
                let is_evicted = is_version(resident) && version_count >= max_count;
                version_count -= usize::from(is_evicted);
                !is_evicted
            });
            DeviceWeights::new(context, weights, operand_type)
        });
        resident_weights.push(ResidentWeights { values, stage_index, operand_type, tensors: tensors.clone() });
        let bases = resident_bases.load_bases(context, weights, operand_type);
        Stage { context, weights, tensors, bases, operand_type }
    }
}
