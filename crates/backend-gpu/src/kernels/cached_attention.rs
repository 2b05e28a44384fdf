//! Attention over cached keys and values, with the CPU's bits.

use shapeshift_kernels::{AttentionShape, TreeMask};

use crate::ElementType::F32;
use crate::context::{Arguments, Context};
use crate::shaders::{CACHED_ATTENTION, Program, SOFTMAX};
use crate::tensor::{Tensor, list_chunks};

/// The scores that exist at a time.
const MAX_SCORE_COUNT: usize = 16 << 20;

impl Context {
    /// Returns the table of `visibility.glsl`, and its stride.
    fn upload_paths(&self, tree: &TreeMask) -> (Tensor, usize) {
        let depths = tree.compute_depths();
        let stride = depths.iter().max().unwrap_or(&0) + 2;
        let (mut table, mut path) = (Vec::new(), Vec::new());
        for row in 0..depths.len() {
            tree.collect_path(row, &mut path);
            table.extend([path.len()].iter().chain(&path).map(|entry| *entry as u32));
            table.resize((row + 1) * stride, 0);
        }
        (self.upload_integers(&table), stride)
    }

    /// Writes the attention output of `queries`, which belong to the last rows of `keys` and `values`. The keys are
    /// stored transposed. The queries form a chain unless `tree` is given.
    pub fn attend_to_cache(
        &self,
        shape: AttentionShape,
        [output, queries, keys, values]: [&Tensor; 4],
        tree: Option<&TreeMask>,
    ) {
        assert!(output.get_shape() == queries.get_shape() && keys.get_shape() == values.get_shape());
        let (head_count, score_stride) = (shape.head_count, keys.row_count);
        let prefix_length = score_stride - queries.row_count;
        let (paths, path_stride) = tree.map(|tree| self.upload_paths(tree)).unzip();
        for rows in list_chunks(queries.row_count, MAX_SCORE_COUNT.div_ceil(head_count * score_stride)) {
            let scores = self.allocate_tensor(F32, [rows.len() * head_count, score_stride]);
            let visibility = [score_stride, prefix_length, rows.start, path_stride.unwrap_or(0)];
            let launch_product = |computes_scores: bool, operand: &Tensor, cache: &Tensor| {
                let program =
                    Program { constants: vec![computes_scores.into()], ..Program::new(&CACHED_ATTENTION, F32) };
                let operand = operand.select_rows(rows.clone());
                let sizes = [rows.len(), head_count, shape.get_group_size(), shape.head_width, cache.row_stride];
                let tensors = &[Some(&operand), Some(cache), Some(&scores), paths.as_ref()];
                let arguments = Arguments { tensors, integers: &[&sizes[..], &visibility].concat(), float: 0.0 };
                let result = if computes_scores { &scores } else { &operand };
                self.launch_invocations(&program, result.get_element_count(), arguments);
            };
            launch_product(true, queries, &keys.transpose());
            let (tensors, integers) =
                (&[Some(&scores), paths.as_ref()], &[&[rows.len(), head_count][..], &visibility].concat());
            self.launch_rows(
                &SOFTMAX,
                F32,
                scores.row_count,
                Arguments { tensors, integers, float: shape.get_score_scale() },
            );
            launch_product(false, output, values);
        }
    }
}
