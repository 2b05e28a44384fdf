//! The CPU's kernels for a block.

use shapeshift_kernels::{
    Buffer, RopeTable, add_values, apply_swiglu, backpropagate_rms_norm, backpropagate_swiglu, compute_rms_norm,
};

use super::block::{BlockKernels, NormalizedRows, ProductRecord};
use super::projection::Projector;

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
