//! A stage's attention over training sequences, and its shifts, with the results of the CPU's.

use std::ops::Range;

use shapeshift_model::MuonKernels;
use shapeshift_model::shift::{get_shift_gain, get_shift_ranges};

use crate::ElementType::F32;
use crate::stage::{Rows, Stage};
use crate::tensor::Tensor;

type Documents<'a> = &'a [Range<usize>];

impl Stage<'_> {
    /// Returns the predecessor of each of `rows` in its document, or the successor if `is_backward`.
    fn shift_document_rows(&self, rows: &Tensor, documents: Documents, is_backward: bool) -> Tensor {
        let shifted = self.context.allocate_tensor(rows.element_type, rows.get_shape());
        self.context.fill_with_zeros(&shifted);
        for document in documents.iter().filter(|document| document.len() > 1) {
            let [source, destination] = get_shift_ranges(document, is_backward);
            self.context.copy_tensor(&shifted.select_rows(destination), &rows.select_rows(source));
        }
        shifted
    }

    /// See [`shapeshift_model::shift::append_preceding_rows`].
    pub fn append_preceding_rows(&self, rows: Tensor, documents: Documents) -> Tensor {
        let (context, shift_count, [row_count, width]) =
            (self.context, self.weights.get_token_shift_count(), rows.get_shape());
        let (output, mut rows) = (context.allocate_tensor(F32, [row_count, (shift_count + 1) * width]), rows);
        for distance in 0..=shift_count {
            if distance > 0 {
                rows = self.shift_document_rows(&rows, documents, false);
                context.scale_values(&mut rows, get_shift_gain(distance) / get_shift_gain(distance - 1));
            }
            context.copy_tensor(&output.select_columns(distance * width..(distance + 1) * width), &rows);
        }
        output
    }

    /// Returns the gradient of the input of [`Self::append_preceding_rows`].
    pub fn backpropagate_token_shift(&self, gradient: Rows, documents: Documents) -> Rows {
        let (context, shift_count) = (self.context, self.weights.get_token_shift_count());
        if shift_count == 0 {
            return gradient;
        }
        let (row_count, width) = (gradient.tensor.row_count, gradient.tensor.column_count / (shift_count + 1));
        let (mut sums, term) =
            (context.allocate_zeros([row_count, width]), context.allocate_tensor(F32, [row_count, width]));
        for distance in (0..=shift_count).rev() {
            context.copy_tensor(&term, &gradient.tensor.select_columns(distance * width..(distance + 1) * width));
            context.add_scaled(&mut sums, get_shift_gain(distance), &term);
            if distance > 0 {
                sums = self.shift_document_rows(&sums, documents, true);
            }
        }
        sums.into()
    }

    /// See [`shapeshift_model::StageWeights::shift_keys`].
    fn shift_keys(&self, keys: &Tensor, documents: Documents, is_backward: bool) {
        let config = self.weights.get_config();
        if self.weights.has_key_shift() {
            let (shifted, channels) =
                (self.shift_document_rows(keys, documents, is_backward), config.get_shifted_key_channels());
            let [keys, shifted] =
                [keys, &shifted].map(|rows| rows.reshape(channels.end).select_columns(channels.clone()));
            self.context.copy_tensor(&keys, &shifted);
        }
    }

    /// Returns the queries, keys and values that attention reads. With `qk_norm`, it also returns the results of the
    /// RMSNorm of the queries' and the keys' heads.
    pub fn create_attention_operands(&self, projections: &[Rows; 3]) -> ([Tensor; 3], Vec<[Tensor; 2]>) {
        let (context, config) = (self.context, self.weights.get_config());
        let mut operands = projections.each_ref().map(|rows| rows.tensor.clone());
        let normalize_heads = |rows: &mut Tensor| {
            let heads = context.round_tensor(&rows.reshape(config.get_head_width()), F32);
            let results = context.compute_rms_norm(&heads, config.norm_epsilon, rows.element_type);
            *rows = results[0].reshape(rows.column_count);
            results
        };
        let norms = operands[..2].iter_mut().filter(|_| config.qk_norm).map(normalize_heads).collect();
        (operands, norms)
    }

    /// Shifts the keys in place. Returns the attention's output and the statistics that the backward pass needs.
    pub fn compute_attention(&self, projections: &[Rows; 3], documents: Documents) -> [Tensor; 2] {
        self.shift_keys(&projections[1].tensor, documents, false);
        let (operands, _) = self.create_attention_operands(projections);
        self.context.compute_attention(self.weights.get_config(), documents, operands.each_ref())
    }

    /// Returns the gradients of the arguments of [`Self::compute_attention`], from the `projections` that it left and
    /// its `results`.
    pub fn backpropagate_attention(
        &self,
        projections: &[Rows; 3],
        documents: Documents,
        results: [&Tensor; 2],
        output_gradient: &Tensor,
    ) -> [Rows; 3] {
        let (context, config) = (self.context, self.weights.get_config());
        let (operands, norms) = self.create_attention_operands(projections);
        let mut gradients =
            context.backpropagate_attention(config, documents, operands.each_ref(), results, output_gradient);
        for (gradient, norm) in gradients.iter_mut().zip(norms) {
            let heads = context.round_tensor(&gradient.reshape(config.get_head_width()), F32);
            *gradient = context.backpropagate_rms_norm(&heads, norm.each_ref(), None).reshape(gradient.column_count);
        }
        self.shift_keys(&gradients[1], documents, true);
        gradients.map(Rows::from)
    }
}
