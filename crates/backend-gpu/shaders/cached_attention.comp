// The two products of inference attention, in the CPU's order. Each invocation computes one score or one output.

#include "visibility.glsl"

layout(constant_id = 3) const bool COMPUTES_SCORES = true;

layout(push_constant) uniform Arguments {
    // `rows` are the queries or the outputs, and `cache` the transposed keys or the values.
    uint64_t rows, cache, scores, paths;
    uint row_count, head_count, heads_per_key, head_width, cache_stride, score_stride, prefix_length, first_row, path_stride;
};

void main() {
    uint length = COMPUTES_SCORES ? score_stride : head_width, index = get_global_index() % length;
    uint head_index = get_global_index() / length, row = head_index / head_count;
    if (row >= row_count) return;
    Path path = select_path(paths, path_stride, prefix_length, first_row + row);
    uint first_column = head_index % head_count / heads_per_key * head_width;
    float sum = 0;
    if (COMPUTES_SCORES) {
        if (index >= path.visible_count) return;
        uint position = get_visible_position(path, index);
        for (uint column = 0; column < head_width; column++) {
            float key = load_element(cache, (first_column + column) * cache_stride + position);
            sum = multiply_add(load_element(rows, head_index * head_width + column), key, sum);
        }
    } else {
        for (uint visible = 0; visible < path.visible_count; visible++) {
            float value = load_element(cache, get_visible_position(path, visible) * cache_stride + first_column + index);
            sum = multiply_add(load_element(scores, head_index * score_stride + visible), value, sum);
        }
    }
    store_element(COMPUTES_SCORES ? scores : rows, get_global_index(), sum);
}
