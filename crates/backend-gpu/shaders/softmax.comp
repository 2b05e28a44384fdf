// Replaces the scores of inference attention with probabilities.

#include "row.glsl"
#include "visibility.glsl"

layout(push_constant) uniform Arguments {
    uint64_t scores, paths;
    uint row_count, head_count, score_stride, prefix_length, first_row, path_stride;
    float score_scale;
};

void main() {
    uint row = get_workgroup_index() / head_count;
    if (row >= row_count) return;
    uint length = select_path(paths, path_stride, prefix_length, first_row + row).visible_count;
    Softmax softmax = compute_softmax(scores + 4 * get_workgroup_index() * score_stride, length, score_scale);
    float factor = divide(1, softmax.sum);
    VISIT_COLUMNS(column, length) store_element(softmax.scores, column, multiply(compute_numerator(softmax, column), factor));
}
