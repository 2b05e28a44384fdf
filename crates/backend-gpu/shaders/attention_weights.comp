// Replaces each row of one head's scores with its causal probabilities. With `gradients`, it also replaces the
// probabilities' gradients with the scores'.

#include "row.glsl"

layout(push_constant) uniform Arguments {
    uint64_t scores, gradients;
    // The last row sees all keys.
    uint row_count, key_count;
    float score_scale;
};

void main() {
    uint row = get_workgroup_index(), offset = row * key_count, visible_count = key_count - (row_count - 1 - row);
    if (row >= row_count) return;
    Softmax softmax = compute_softmax(scores + 4 * offset, visible_count, score_scale);
    float mean_gradient = 0;
    VISIT_COLUMNS(column, key_count) {
        float probability = column < visible_count ? compute_numerator(softmax, column) / softmax.sum : 0;
        store_element(scores, offset + column, probability);
        if (gradients != 0) mean_gradient += probability * load_element(gradients, offset + column);
    }
    if (gradients == 0) return;
    mean_gradient = reduce_values(mean_gradient, false);
    VISIT_COLUMNS(column, key_count) {
        float difference = load_element(gradients, offset + column) - mean_gradient;
        store_element(gradients, offset + column, score_scale * load_element(scores, offset + column) * difference);
    }
}
