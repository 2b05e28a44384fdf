//! The kernels of a Muon update, with the CPU's bits.

use shapeshift_kernels::get_elimination_block_size;
use shapeshift_model::{MatrixRegion, MuonKernels};

use super::OutputMode;
use crate::ElementType::F32;
use crate::context::{Arguments, Context};
use crate::shaders::{ELEMENTWISE, ELIMINATION_PANEL, Program, SQUARED_NORM};
use crate::tensor::{Tensor, list_chunks};

/// See `elementwise.comp`.
enum ElementOperation {
    Scale,
    AddConstant,
    AddScaled,
    AdvanceMomentum,
}

fn select_region(matrix: &Tensor, region: &MatrixRegion) -> Tensor {
    matrix.select_rows(region.rows.clone()).select_columns(region.columns.clone())
}

impl Context {
    /// Applies `operation` to every `stride`th element of the contiguous `values`.
    fn map_values(
        &self,
        operation: ElementOperation,
        values: &Tensor,
        stride: usize,
        operands: Option<&Tensor>,
        float: f32,
    ) {
        let count = values.get_element_count().div_ceil(stride);
        let arguments =
            Arguments { tensors: &[Some(values), operands], integers: &[count, stride, operation as usize], float };
        self.launch_invocations(&Program::new(&ELEMENTWISE, F32), count, arguments);
    }
}

impl MuonKernels for Context {
    type Values = Tensor;
    type Buffer = Box<Tensor>;
    /// Two bf16 values in each element.
    type Momentum = Tensor;

    fn create_zero_matrix(&self, size: usize) -> Box<Tensor> {
        Box::new(self.allocate_zeros([size, size]))
    }

    fn create_zeros_like(&self, values: &Tensor) -> Box<Tensor> {
        Box::new(self.allocate_zeros(values.get_shape()))
    }

    fn compute_squared_norm(&self, values: &Tensor) -> f64 {
        let mut sums = [0f64; 33];
        let device_sums = self.allocate_tensor(F32, [sums.len(), 2]);
        let program = Program { shared_vector_count: 2048, ..Program::new(&SQUARED_NORM, F32) };
        let (tensors, integers) = (&[Some(values), Some(&device_sums)], &[values.get_element_count()]);
        self.launch_grid(&program, [1, 1], Arguments { tensors, integers, float: 0.0 });
        self.download_values(&device_sums, bytemuck::cast_slice_mut(&mut sums));
        sums.iter().sum()
    }

    fn scale_values(&self, values: &mut Tensor, factor: f32) {
        self.map_values(ElementOperation::Scale, values, 1, None, factor);
    }

    fn add_scaled(&self, sums: &mut Tensor, factor: f32, addends: &Tensor) {
        assert_eq!(sums.get_shape(), addends.get_shape());
        self.map_values(ElementOperation::AddScaled, sums, 1, Some(addends), factor);
    }

    fn add_to_diagonal(&self, matrix: &mut Tensor, size: usize, addend: f32) {
        self.map_values(ElementOperation::AddConstant, matrix, size + 1, None, addend);
    }

    fn advance_momentum(&self, gradient: &mut Tensor, momentum: &mut Tensor, decay_rate: f32) {
        assert_eq!(gradient.get_element_count(), 2 * momentum.get_element_count());
        self.map_values(ElementOperation::AdvanceMomentum, gradient, 1, Some(momentum), decay_rate);
    }

    fn compute_gram_matrix(&self, matrix: &Tensor, region: &MatrixRegion) -> Box<Tensor> {
        let matrix = select_region(matrix, region);
        let wide_matrix = if region.is_wide() { matrix } else { matrix.transpose() };
        self.multiply_symmetric(&wide_matrix, &wide_matrix.transpose(), region.get_gram_size())
    }

    fn multiply_symmetric(&self, left: &Tensor, right: &Tensor, size: usize) -> Box<Tensor> {
        let output = self.allocate_tensor(F32, [size, size]);
        self.multiply_lower_triangle(&output, left, right, OutputMode::Overwrite);
        self.mirror_lower_triangle(&output);
        Box::new(output)
    }

    fn invert_shifted(&self, matrix: &Tensor, size: usize, shift: f32) -> Option<Box<Tensor>> {
        let (mut values, failure) = (self.allocate_tensor(F32, [size, size]), self.allocate_zeros([1, 1]));
        self.copy_tensor(&values, matrix);
        self.scale_values(&mut values, -1.0);
        self.add_to_diagonal(&mut values, size, -shift);
        let block_size = get_elimination_block_size(size);
        let shared_vector_count = (1 + block_size * (block_size - 1) / 2).div_ceil(4);
        let program =
            Program { workgroup_size: 2 * block_size, shared_vector_count, ..Program::new(&ELIMINATION_PANEL, F32) };
        for rows in list_chunks(size, block_size) {
            let panel = self.allocate_tensor(F32, [rows.len(), size]);
            let (tensors, integers) = (&[&values, &panel, &failure].map(Some), &[size, rows.start, rows.len()]);
            self.launch_grid(
                &program,
                [size.div_ceil(block_size), 1],
                Arguments { tensors, integers, float: shift / 2.0 },
            );
            self.fill_with_zeros(&values.select_rows(rows.clone()));
            self.fill_with_zeros(&values.select_columns(rows));
            self.multiply_lower_triangle(&values, &panel.transpose(), &panel, OutputMode::ContinueChains);
        }
        self.mirror_lower_triangle(&values);
        (self.download_tensor(&failure)[0].to_bits() == 0).then(|| Box::new(values))
    }

    fn add_preconditioned(&self, output: &mut Tensor, matrix: &Tensor, region: &MatrixRegion, preconditioner: &Tensor) {
        let matrix = &select_region(matrix, region);
        let [left, right] = if region.is_wide() { [preconditioner, matrix] } else { [matrix, preconditioner] };
        self.multiply_tensors(&select_region(output, region), left, right, OutputMode::ContinueChains);
    }
}
