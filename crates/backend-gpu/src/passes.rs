//! The training passes from host memory to host memory, and the handling of f16's range.

use shapeshift_model::{Buffer, ModelError, MuonKernels, StageInput, compute_squared_norm};

use crate::DeviceError::{ActivationOverflow, GradientOverflow};
use crate::gradient_sum::DeviceSum;
use crate::stage::Stage;
use crate::tensor::Tensor;
use crate::training::{DeviceTape, DeviceWeightTape, Gradients};
use crate::{DeviceError, ElementType};

/// The root mean square to which an f16 backward pass scales its input.
const F16_GRADIENT_RMS: f64 = 0.25;

/// An overflow in an f16 pass reaches every later result as an infinity or a NaN.
pub fn check_range(is_from_f16: bool, values: &[f32], error: DeviceError) -> Result<(), DeviceError> {
    if is_from_f16 && !compute_squared_norm(values).is_finite() { Err(error) } else { Ok(()) }
}

enum StoredInput {
    Tokens(Vec<u32>),
    Activations(Vec<f32>),
}

impl From<StageInput<'_>> for StoredInput {
    fn from(input: StageInput) -> Self {
        match input {
            StageInput::Tokens(tokens) => Self::Tokens(tokens.to_vec()),
            StageInput::Activations(values) => Self::Activations(values.to_vec()),
        }
    }
}

/// A tape on the device, or the input from which the backward pass recomputes it, or both.
pub struct RecomputableTape {
    /// Absent if the device's memory was scarce, or once a backward pass has overwritten it.
    pub(crate) tape: Option<(Box<DeviceTape>, ElementType)>,
    input: Option<StoredInput>,
    output_length: usize,
}

impl RecomputableTape {
    /// `output_length` is that of the forward pass's channels.
    pub fn from_input(input: StageInput, output_length: usize) -> Self {
        Self { tape: None, input: Some(input.into()), output_length }
    }

    pub fn get_host_byte_count(&self) -> usize {
        match &self.input {
            None => 0,
            Some(StoredInput::Tokens(tokens)) => size_of_val(&tokens[..]),
            Some(StoredInput::Activations(values)) => size_of_val(&values[..]),
        }
    }

    pub fn check_gradient(&self, output_gradient: &[f32]) -> Result<(), ModelError> {
        let (name, actual, expected) = ("output_gradient", output_gradient.len(), self.output_length);
        if actual == expected { Ok(()) } else { Err(ModelError::LengthMismatch { name, actual, expected }) }
    }
}

impl Stage<'_> {
    fn download_result(&self, tensor: &Tensor, overflow: DeviceError) -> Result<Buffer, DeviceError> {
        let mut values = Buffer::allocate(tensor.get_element_count());
        self.context.download_values(tensor, &mut values);
        check_range(self.operand_type == ElementType::F16, &values, overflow).map(|()| values)
    }

    fn download_gradients(&self, (gradient, tape): Gradients) -> Result<(Buffer, DeviceWeightTape), DeviceError> {
        if let Some((_, gradient)) = tape.embedding.as_ref().filter(|_| self.operand_type == ElementType::F16) {
            // Stage 0 downloads no gradient. The rows' norms show an overflow before it enters the sum.
            let [_, scales] = self.context.compute_rms_norm(gradient, 1.0, self.operand_type);
            let norms = Vec::from_iter(self.context.download_tensor(&scales).into_iter().map(f32::recip));
            check_range(true, &norms, GradientOverflow)?;
        }
        let Some(mut gradient) = gradient else { return Ok((Buffer::allocate(0), tape)) };
        if tape.gradient_scale != 1.0 {
            self.context.scale_values(&mut gradient, 1.0 / tape.gradient_scale);
        }
        Ok((self.download_result(&gradient, GradientOverflow)?, tape))
    }

    fn record_forward(&self, input: StageInput) -> (Tensor, DeviceTape) {
        let (residual, mut tape) = self.apply_blocks(self.read_sequences(input));
        (self.apply_exit(&residual, &mut tape), tape)
    }

    /// See [`shapeshift_model::StageWeights::forward`].
    pub fn run_forward(&self, input: StageInput) -> Result<(Buffer, RecomputableTape), DeviceError> {
        let (output, tape) = self.record_forward(input);
        let output_length = output.get_element_count();
        let output = self
            .weights
            .get_config()
            .append_token_column(self.download_result(&output, ActivationOverflow)?, &tape.tokens);
        let row_count = output_length / self.weights.get_config().get_boundary_width();
        let tape =
            (!self.context.is_memory_scarce(self.weights, row_count)).then(|| (Box::new(tape), self.operand_type));
        // A backward pass that overflows is repeated.
        let needs_input = tape.is_none() || self.context.properties.get_operand_type() == ElementType::F16;
        let input = needs_input.then(|| input.into());
        Ok((output, RecomputableTape { tape, input, output_length }))
    }

    /// See [`shapeshift_model::StageWeights::backward`].
    pub fn run_backward(
        &self,
        tape: &mut RecomputableTape,
        output_gradient: &[f32],
        dynamic_scale: f32,
    ) -> Result<(Buffer, DeviceWeightTape), DeviceError> {
        let tape = match (tape.tape.take().filter(|(_, operand_type)| *operand_type == self.operand_type), &tape.input)
        {
            (Some((tape, _)), _) => *tape,
            (None, Some(StoredInput::Tokens(tokens))) => self.record_forward(StageInput::Tokens(tokens)).1,
            (None, Some(StoredInput::Activations(values))) => self.record_forward(StageInput::Activations(values)).1,
            (None, None) => return Err(DeviceError::LostTensor),
        };
        let (context, width) = (self.context, self.weights.get_config().get_boundary_width());
        let (mut gradient, mut gradient_scale) = (context.upload_values(output_gradient, width, ElementType::F32), 1.0);
        if self.operand_type == ElementType::F16 {
            let rms = (compute_squared_norm(output_gradient) / output_gradient.len() as f64).sqrt();
            gradient_scale = dynamic_scale * (F16_GRADIENT_RMS / rms).clamp(1e-30, 1e30) as f32;
            context.scale_values(&mut gradient, gradient_scale);
        }
        self.download_gradients(self.backpropagate_exit(tape, gradient.into(), gradient_scale))
    }

    /// See [`shapeshift_model::StageWeights::compute_loss`].
    pub fn compute_loss(
        &self,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
        dynamic_scale: f32,
    ) -> Result<(f64, Buffer, DeviceWeightTape), DeviceError> {
        let (residual, tape) = self.apply_blocks(self.read_sequences(input));
        let (losses, gradients) = self.backpropagate_loss(&residual, tape, targets, token_weight, dynamic_scale);
        let losses = self.download_result(&losses, ActivationOverflow)?;
        let (input_gradient, weight_tape) = self.download_gradients(gradients)?;
        Ok((losses.iter().copied().map(f64::from).sum(), input_gradient, weight_tape))
    }

    /// Runs all passes of a microbatch of zeros, which cannot overflow.
    pub fn run_example_microbatch(&self, token_count: usize) -> Result<(), DeviceError> {
        let weights = self.weights;
        let (tokens, values) =
            (vec![0; token_count], vec![0.0; token_count * weights.get_config().get_activation_width()]);
        let input =
            if weights.get_stage_index() == 0 { StageInput::Tokens(&tokens) } else { StageInput::Activations(&values) };
        let tape = match weights.is_last_stage() {
            true => self.compute_loss(input, &tokens, 1.0, 1.0)?.2,
            false => {
                self.run_backward(
                    &mut self.run_forward(input)?.1,
                    &values[..token_count * weights.get_config().get_boundary_width()],
                    1.0,
                )?
                .1
            }
        };
        DeviceSum::default().add_microbatch(self.context, weights.get_layout(), tape);
        Ok(())
    }
}
