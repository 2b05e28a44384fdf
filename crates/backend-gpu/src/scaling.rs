//! Keeps the passes of a device with f16 matrix units within that type's range.

use crate::{DeviceError, ElementType};

/// An overflow in a backward pass divides the gradients' scale by this.
const SCALE_DIVISOR: f32 = 8.0;
/// An overflow at a lower scale has another cause than the scale.
const MIN_SCALE: f32 = 1e-6;
/// The passes without an overflow after which the scale doubles, or after which f16 is tried again.
const STABLE_PASS_COUNT: u32 = 1000;

/// The operand type of training in 16 bits, and the dynamic scale of its gradients.
pub struct DynamicScaling {
    fastest_type: ElementType,
    pub operand_type: ElementType,
    /// A power of two, at most 1.
    pub gradient_scale: f32,
    stable_pass_count: u32,
}

impl DynamicScaling {
    pub fn new(fastest_type: ElementType) -> Self {
        Self { fastest_type, operand_type: fastest_type, gradient_scale: 1.0, stable_pass_count: 0 }
    }

    pub fn has_fallen_back(&self) -> bool {
        self.operand_type != self.fastest_type
    }

    pub fn record_success(&mut self) {
        self.stable_pass_count = (self.stable_pass_count + 1) % STABLE_PASS_COUNT;
        if self.stable_pass_count == 0 {
            (self.operand_type, self.gradient_scale) = (self.fastest_type, (2.0 * self.gradient_scale).min(1.0));
        }
    }

    /// Returns whether `error` is an overflow, after which the pass must be repeated with the new settings.
    pub fn record_error(&mut self, error: &DeviceError) -> bool {
        match error {
            DeviceError::GradientOverflow if self.gradient_scale > MIN_SCALE => self.gradient_scale /= SCALE_DIVISOR,
            DeviceError::GradientOverflow | DeviceError::ActivationOverflow => {
                tracing::warn!(%error, pass_count = STABLE_PASS_COUNT, "the next passes run in f32");
                (self.operand_type, self.gradient_scale) = (ElementType::F32, 1.0);
            }
            _ => return false,
        }
        self.stable_pass_count = 0;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stable_passes_restore_the_type_and_the_scale() {
        let mut scaling = DynamicScaling::new(ElementType::F16);
        for (error, pass_count) in [(DeviceError::ActivationOverflow, 1000), (DeviceError::GradientOverflow, 3000)] {
            assert!(scaling.record_error(&error));
            (1..pass_count).for_each(|_| scaling.record_success());
            assert_ne!((scaling.operand_type, scaling.gradient_scale), (ElementType::F16, 1.0));
            scaling.record_success();
            assert_eq!((scaling.operand_type, scaling.gradient_scale), (ElementType::F16, 1.0));
        }
    }
}
