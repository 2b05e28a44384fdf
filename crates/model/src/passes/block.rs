//! The sequence of operations in a block, for any device's kernels.

use shapeshift_kernels::Buffer;

/// The layout indices of one block's matrices.
#[derive(Clone, Copy)]
pub struct BlockIndices {
    pub query: usize,
    pub key: usize,
    pub value: usize,
    pub attention_output: usize,
    pub gate: usize,
    pub up: usize,
    pub down: usize,
    /// The frozen matrix on the skip path around the attention, if the block's input is a narrow boundary.
    pub entry: Option<usize>,
    /// The frozen matrix on the skip path around the feed-forward network, if the block's output is a narrow boundary.
    pub exit: Option<usize>,
    /// The bias of the queries. Those of the keys and the values follow it.
    pub query_bias: Option<usize>,
    /// The gains of the query heads. Those of the key heads follow them.
    pub query_gain: Option<usize>,
}

/// The output of an RMSNorm, and the factor that it applied to each row.
#[derive(Clone)]
pub struct NormalizedRows<Values = Buffer, Scales = Values> {
    pub values: Values,
    pub scales: Scales,
}

/// The activations of one block that its backward pass reads.
#[derive(Clone)]
pub struct BlockTape<Values = Buffer, Scales = Values> {
    pub attention_input: NormalizedRows<Values, Scales>,
    /// The rotated queries, the rotated and shifted keys, and the values.
    pub projections: [Values; 3],
    pub attention_output: Values,
    pub ffn_input: NormalizedRows<Values, Scales>,
    pub gate: Values,
    pub up: Values,
}

/// One input, and the output gradients of the matrices that read it, by layout index.
#[derive(Clone)]
pub struct ProductRecord<Values = Buffer> {
    pub input: Values,
    pub output_gradients: Vec<(usize, Values)>,
}

impl<Values> ProductRecord<Values> {
    /// Records an input that only the matrix at `index` reads.
    pub fn new(index: usize, input: Values, output_gradient: Values) -> Self {
        Self { input, output_gradients: vec![(index, output_gradient)] }
    }
}

/// A device's kernels for one stage's weights. Matrices are named by their layout index.
pub trait BlockKernels {
    /// One row for each token.
    type Rows;
    type RopeTable;

    /// `input` is as wide as the residual stream or as the boundary.
    fn normalize_rows(&self, input: &Self::Rows) -> NormalizedRows<Self::Rows>;

    fn apply_matrix(&self, index: usize, input: &Self::Rows) -> Self::Rows;

    /// Like [`Self::apply_matrix`], and adds the bias at `bias_index` to each row.
    fn apply_biased_matrix(&self, index: usize, bias_index: usize, input: &Self::Rows) -> Self::Rows;

    /// Applies RMSNorm with the gains at `gain_index` to each head of `input`.
    fn normalize_heads(&self, gain_index: usize, input: &Self::Rows) -> Self::Rows;

    /// Returns the gradient of the `input` of [`Self::normalize_heads`].
    fn backpropagate_heads(&self, gain_index: usize, input: &Self::Rows, output_gradient: &Self::Rows) -> Self::Rows;

    /// Adds the finished product to `residual`, whose rounding thereby stays out of the product's chain.
    fn add_projection(&self, residual: &mut Self::Rows, index: usize, input: &Self::Rows);

    /// Applies the rotary embedding, or its inverse, which is also its gradient.
    fn rotate_rows(&self, table: &Self::RopeTable, rows: &mut Self::Rows, is_inverse: bool);

    fn apply_swiglu(&self, gate: &Self::Rows, up: &Self::Rows) -> Self::Rows;

    /// Returns the gradient of the input of [`Self::apply_matrix`].
    fn backpropagate_matrix(&self, index: usize, output_gradient: &Self::Rows) -> Self::Rows;

    /// See [`shapeshift_kernels::backpropagate_swiglu`].
    fn backpropagate_swiglu(&self, hidden: &mut Self::Rows, gate: &mut Self::Rows, up: &mut Self::Rows);

    /// Returns the gradient before the RMSNorm that produced `record.input` and `scales`, plus `residual_gradient`.
    fn backpropagate_normalized(
        &self,
        record: &ProductRecord<Self::Rows>,
        scales: &Self::Rows,
        residual_gradient: Option<&Self::Rows>,
    ) -> Self::Rows;

    /// Returns the queries, the keys or the values for an `offset` of 0, 1 or 2, before their RMSNorm and RoPE.
    fn project_heads(&self, block: BlockIndices, offset: usize, input: &Self::Rows) -> Self::Rows {
        match block.query_bias {
            Some(bias_index) => self.apply_biased_matrix(block.query + offset, bias_index + offset, input),
            None => self.apply_matrix(block.query + offset, input),
        }
    }

    /// Adds one block's output to `residual`. `attend` returns the attention output for queries, keys and values,
    /// after it has applied key shift to them.
    fn apply_block(
        &self,
        block: BlockIndices,
        residual: &mut Self::Rows,
        rope_table: &Self::RopeTable,
        attend: impl FnOnce(&mut [Self::Rows; 3]) -> Self::Rows,
    ) -> BlockTape<Self::Rows> {
        let attention_input = self.normalize_rows(residual);
        let mut projections = [0, 1, 2].map(|offset| self.project_heads(block, offset, &attention_input.values));
        if let Some(gain_index) = block.query_gain {
            for (offset, rows) in projections[..2].iter_mut().enumerate() {
                *rows = self.normalize_heads(gain_index + offset, rows);
            }
        }
        projections[..2].iter_mut().for_each(|rows| self.rotate_rows(rope_table, rows, false));
        let attention_output = attend(&mut projections);
        if let Some(entry) = block.entry {
            *residual = self.apply_matrix(entry, residual);
        }
        self.add_projection(residual, block.attention_output, &attention_output);

        let ffn_input = self.normalize_rows(residual);
        let [gate, up] = [block.gate, block.up].map(|index| self.apply_matrix(index, &ffn_input.values));
        if let Some(exit) = block.exit {
            *residual = self.apply_matrix(exit, residual);
        }
        self.add_projection(residual, block.down, &self.apply_swiglu(&gate, &up));
        BlockTape { attention_input, projections, attention_output, ffn_input, gate, up }
    }

    /// Returns the gradient of the residual stream before a block, from the gradient after it, and appends the operands
    /// of its weight gradients to `products`. `backpropagate_attention` takes the projections, the attention output and
    /// that output's gradient, and returns the projections' gradients.
    fn backpropagate_block(
        &self,
        block: BlockIndices,
        tape: BlockTape<Self::Rows>,
        output_gradient: Self::Rows,
        rope_table: &Self::RopeTable,
        products: &mut Vec<ProductRecord<Self::Rows>>,
        backpropagate_attention: impl FnOnce([Self::Rows; 3], &Self::Rows, Self::Rows) -> [Self::Rows; 3],
    ) -> Self::Rows {
        let BlockTape { attention_input, projections, attention_output, ffn_input, mut gate, mut up } = tape;
        let mut hidden = self.backpropagate_matrix(block.down, &output_gradient);
        self.backpropagate_swiglu(&mut hidden, &mut gate, &mut up);
        let output_gradients = vec![(block.gate, gate), (block.up, up)];
        let record = ProductRecord { input: ffn_input.values, output_gradients };
        let exit_gradient = block.exit.map(|exit| self.backpropagate_matrix(exit, &output_gradient));
        let skip_gradient = exit_gradient.as_ref().unwrap_or(&output_gradient);
        let middle_gradient = self.backpropagate_normalized(&record, &ffn_input.scales, Some(skip_gradient));
        products.extend([record, ProductRecord::new(block.down, hidden, output_gradient)]);

        let attention_gradient = self.backpropagate_matrix(block.attention_output, &middle_gradient);
        let mut gradients = backpropagate_attention(projections, &attention_output, attention_gradient);
        gradients[..2].iter_mut().for_each(|rows| self.rotate_rows(rope_table, rows, true));
        if let Some(gain_index) = block.query_gain {
            // A gain can be 0, so the tape's projections do not determine the RMSNorm's input.
            for (offset, gradient) in gradients[..2].iter_mut().enumerate() {
                let input = self.project_heads(block, offset, &attention_input.values);
                *gradient = self.backpropagate_heads(gain_index + offset, &input, gradient);
            }
        }
        let output_gradients = [block.query, block.key, block.value].into_iter().zip(gradients).collect();
        let record = ProductRecord { input: attention_input.values, output_gradients };
        let entry_gradient = block.entry.map(|entry| self.backpropagate_matrix(entry, &middle_gradient));
        let skip_gradient = entry_gradient.as_ref().unwrap_or(&middle_gradient);
        let input_gradient = self.backpropagate_normalized(&record, &attention_input.scales, Some(skip_gradient));
        products.extend([record, ProductRecord::new(block.attention_output, attention_output, middle_gradient)]);
        input_gradient
    }
}
