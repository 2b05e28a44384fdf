// Replaces the f32 gradient at an RMSNorm's output with the one at its input plus the optional `addends`, and writes a
// copy in the element type.

#include "row.glsl"

layout(push_constant) uniform Arguments {
    uint64_t gradients, normalized, scales, addends, rounded_gradients;
    uint row_count, width;
};

void main() {
    uint row = get_workgroup_index(), start = row * width;
    if (row >= row_count) return;
    float sum = 0, scale = Floats(scales).values[row];
    VISIT_COLUMNS(column, width) sum += Floats(gradients).values[start + column] * load_element(normalized, start + column);
    float projection = -reduce_values(sum, false) / float(width);
    VISIT_COLUMNS(column, width) {
        uint index = start + column;
        float gradient = scale * fma(load_element(normalized, index), projection, Floats(gradients).values[index]);
        if (addends != 0) gradient += Floats(addends).values[index];
        Floats(gradients).values[index] = gradient;
        store_element(rounded_gradients, index, gradient);
    }
}
