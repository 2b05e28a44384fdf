// Each row's cross-entropy in nats, and the gradient of `weight` times it.

#include "row.glsl"

layout(push_constant) uniform Arguments {
    uint64_t logits, targets, losses, gradients;
    uint row_count, width;
    float weight;
};

void main() {
    uint row = get_workgroup_index();
    if (row >= row_count) return;
    Softmax softmax = compute_softmax(logits + 4 * row * width, width, 1);
    uint target = Words(targets).values[row];
    // Only IGNORED_TARGET exceeds the vocabulary.
    bool is_ignored = target >= width;
    float factor = is_ignored ? 0 : weight / softmax.sum;
    VISIT_COLUMNS(column, width) {
        float gradient = compute_numerator(softmax, column) * factor - (column == target ? weight : 0);
        store_element(gradients, row * width + column, gradient);
    }
    float margin = softmax.maximum - Floats(softmax.scores).values[is_ignored ? 0 : target];
    if (INVOCATION_INDEX == 0) Floats(losses).values[row] = is_ignored ? 0 : log(softmax.sum) + margin;
}
