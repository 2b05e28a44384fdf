//! The CPU's kernels for a block.

use shapeshift_kernels::{
    Buffer, RopeTable, add_values, apply_swiglu, backpropagate_rms_norm, backpropagate_swiglu, compute_rms_norm,
};

use super::block::{BlockKernels, NormalizedRows, ProductRecord};
use super::projection::Projector;

impl Projector<'_> {
    /// Calls `update_value` with each of `values` and the element of the bias or gain at `index` in its channel.
    fn apply_vector(&self, index: usize, values: &mut [f32], update_value: impl Fn(&mut f32, f32)) {
        let vector = self.weights.read_matrix(index);
        for row in values.chunks_exact_mut(vector.len()) {
            row.iter_mut().zip(&*vector).for_each(|(value, element)| update_value(value, *element));
        }
    }

    fn compute_head_norm(&self, input: &Buffer) -> NormalizedRows {
        Projector { row_count: input.len() / self.weights.get_config().get_head_width(), ..*self }.normalize_rows(input)
    }
}

impl BlockKernels for Projector<'_> {
    type Rows = Buffer;
    type RopeTable = RopeTable;

    fn normalize_rows(&self, input: &Buffer) -> NormalizedRows {
        let config = self.weights.get_config();
        let (mut values, mut scales) = ((self.allocate_buffer)(input.len()), (self.allocate_buffer)(self.row_count));
        compute_rms_norm(&mut values, &mut scales, input, self.get_row_width(input), config.norm_epsilon);
        NormalizedRows { values, scales }
    }

    fn apply_matrix(&self, index: usize, input: &Buffer) -> Buffer {
        self.project_rows(index, input)
    }

    fn apply_biased_matrix(&self, index: usize, bias_index: usize, input: &Buffer) -> Buffer {
        let mut output = self.project_rows(index, input);
        self.apply_vector(bias_index, &mut output, |value, bias| *value += bias);
        output
    }

    fn normalize_heads(&self, gain_index: usize, input: &Buffer) -> Buffer {
        let mut output = self.compute_head_norm(input).values;
        self.apply_vector(gain_index, &mut output, |value, gain| *value *= gain);
        output
    }

    fn backpropagate_heads(&self, gain_index: usize, input: &Buffer, output_gradient: &Buffer) -> Buffer {
        let (norm, mut gradient) = (self.compute_head_norm(input), self.copy_values(output_gradient));
        self.apply_vector(gain_index, &mut gradient, |value, gain| *value *= gain);
        backpropagate_rms_norm(&mut gradient, &norm.values, &norm.scales, self.weights.get_config().get_head_width());
        gradient
    }

    fn add_projection(&self, residual: &mut Buffer, index: usize, input: &Buffer) {
        add_values(residual, &self.project_rows(index, input));
    }

    fn rotate_rows(&self, table: &RopeTable, rows: &mut Buffer, is_inverse: bool) {
        let row_width = self.get_row_width(rows);
        if is_inverse { table.unrotate_rows(rows, row_width) } else { table.rotate_rows(rows, row_width) }
    }

    fn apply_swiglu(&self, gate: &Buffer, up: &Buffer) -> Buffer {
        let mut hidden = (self.allocate_buffer)(gate.len());
        apply_swiglu(&mut hidden, gate, up);
        hidden
    }

    fn backpropagate_matrix(&self, index: usize, output_gradient: &Buffer) -> Buffer {
        self.backpropagate_rows(&[(index, output_gradient)])
    }

    fn backpropagate_swiglu(&self, hidden: &mut Buffer, gate: &mut Buffer, up: &mut Buffer) {
        backpropagate_swiglu(hidden, gate, up);
    }

    fn backpropagate_normalized(
        &self,
        record: &ProductRecord,
        scales: &Buffer,
        residual_gradient: Option<&Buffer>,
    ) -> Buffer {
        let terms: Vec<_> = record.output_gradients.iter().map(|(index, gradient)| (*index, &**gradient)).collect();
        let mut gradient = self.backpropagate_rows(&terms);
        backpropagate_rms_norm(&mut gradient, &record.input, scales, self.get_row_width(&record.input));
        if let Some(residual_gradient) = residual_gradient {
            add_values(&mut gradient, residual_gradient);
        }
        gradient
    }
}
