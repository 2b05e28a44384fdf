//! Fused attention over whole sequences, for training.

use std::ops::Range;

use shapeshift_model::{ModelConfig, group_documents};

use super::count_block_vectors;
use crate::context::{Arguments, Context};
use crate::shaders::{ATTENTION_FORWARD, ATTENTION_KEY_GRADIENT, ATTENTION_QUERY_GRADIENT, Kernel, Program};
use crate::tensor::Tensor;
use crate::{ElementType, MatrixUnits};

/// The shared memory that `tile_cooperative.glsl` takes for itself.
const POSITION_TABLE_BYTE_COUNT: usize = 1024;

impl Context {
    /// Returns the output for the queries, keys and values, and the statistics that the backward pass needs.
    pub fn compute_attention(
        &self,
        config: &ModelConfig,
        documents: &[Range<usize>],
        [queries, keys, values]: [&Tensor; 3],
    ) -> [Tensor; 2] {
        let output = self.allocate_tensor(queries.element_type, queries.get_shape());
        let statistics = self.allocate_tensor(ElementType::F32, [queries.row_count * config.head_count, 2]);
        if queries.element_type == ElementType::F32 {
            self.compute_unfused_attention(config, documents, [queries, keys, values], &output);
        } else {
            let tensors = [queries, keys, values, &output, &statistics];
            self.launch_attention(&ATTENTION_FORWARD, config, documents, &tensors, config.head_count, 4);
        }
        [output, statistics]
    }

    /// Returns the gradients of the queries, keys and values. `results` are those of [`Self::compute_attention`].
    pub fn backpropagate_attention(
        &self,
        config: &ModelConfig,
        documents: &[Range<usize>],
        projections: [&Tensor; 3],
        results: [&Tensor; 2],
        output_gradient: &Tensor,
    ) -> [Tensor; 3] {
        assert_eq!(output_gradient.get_shape(), projections[0].get_shape());
        if output_gradient.element_type == ElementType::F32 {
            return self.backpropagate_unfused_attention(config, documents, projections, output_gradient);
        }
        let gradients = projections.map(|tensor| self.allocate_tensor(tensor.element_type, tensor.get_shape()));
        let tensors = [&projections[..], &results, &[output_gradient], &gradients.each_ref()].concat();
        self.launch_attention(&ATTENTION_QUERY_GRADIENT, config, documents, &tensors, config.head_count, 4);
        // This kernel holds twice the sums, which leaves fewer registers for the streamed rows.
        self.launch_attention(
            &ATTENTION_KEY_GRADIENT,
            config,
            documents,
            &tensors,
            config.get_key_value_head_count(),
            2,
        );
        gradients
    }

    /// `tensors` are the leading addresses of `attention.glsl`. Workgroups own rows of `owned_head_count` heads.
    fn launch_attention(
        &self,
        kernel: &'static Kernel,
        config: &ModelConfig,
        documents: &[Range<usize>],
        tensors: &[&Tensor],
        owned_head_count: usize,
        max_stream_tile_count: usize,
    ) {
        let (&Tensor { element_type, row_count, .. }, shape) = (tensors[0], config.get_attention_shape());
        let key_shape = [row_count, config.get_key_value_width()];
        assert_eq!(
            [0, 1, 2].map(|index| tensors[index].get_shape()),
            [[row_count, config.get_query_width()], key_shape, key_shape]
        );
        let MatrixUnits { tile_size, group_size, .. } = self.get_tile_format(element_type);
        let uses_warpgroups = self.properties.has_warpgroups && [64, 128].contains(&shape.head_width);
        let (group_count, mut stream_tile_count) = match self.is_software() {
            _ if uses_warpgroups => (8, 4),
            true => (4, 2),
            false => (8, max_stream_tile_count),
        };
        let padded_width = shape.head_width.next_multiple_of(tile_size);
        let count_shared_vectors = |stream_row_count| {
            let scratch_vector_count = group_count * tile_size * tile_size / 4;
            let stream_vector_count = match uses_warpgroups {
                true => (2 + group_count / 4) * 2 * stream_row_count * padded_width / element_type.get_vector_length(),
                false => 2 * count_block_vectors(element_type, stream_row_count, padded_width),
            };
            stream_vector_count + stream_row_count + scratch_vector_count
        };
        let max_vector_count = (self.properties.shared_memory_bytes - POSITION_TABLE_BYTE_COUNT) / 16;
        while stream_tile_count > 1 && count_shared_vectors(stream_tile_count * tile_size) > max_vector_count {
            stream_tile_count /= 2;
        }
        let (owned_row_count, stream_row_count) = (group_count * tile_size, stream_tile_count * tile_size);
        let is_aligned = shape.head_width.is_multiple_of(element_type.get_vector_length());
        for (rows, length) in group_documents(documents) {
            let has_whole_blocks = padded_width == shape.head_width && length.is_multiple_of(owned_row_count);
            let flags = [is_aligned, has_whole_blocks].map(usize::from);
            let program = Program {
                workgroup_size: group_count * group_size,
                shared_vector_count: count_shared_vectors(stream_row_count),
                constants: [[tile_size, group_size], flags, [padded_width / tile_size, stream_row_count]].concat(),
                uses_warpgroups,
                // A kernel has up to four products, of which causality leaves half.
                operation_count: element_type.count_f32_operations(2 * rows.len() * length * config.get_query_width()),
                ..Program::new(kernel, element_type)
            };
            let tensors = Vec::from_iter(
                tensors
                    .iter()
                    .map(|tensor| tensor.reshape(tensor.get_element_count() / row_count).select_rows(rows.clone())),
            );
            let arguments = Arguments {
                tensors: &std::array::from_fn::<_, 9, _>(|index| tensors.get(index)),
                integers: &[length, shape.head_count, shape.get_group_size(), shape.head_width],
                float: shape.get_score_scale(),
            };
            self.launch_grid(
                &program,
                [rows.len() / length * owned_head_count, length.div_ceil(owned_row_count)],
                arguments,
            );
        }
    }
}
