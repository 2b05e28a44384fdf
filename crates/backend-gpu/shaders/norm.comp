// RMSNorm of f32 rows.

#include "row.glsl"

layout(push_constant) uniform Arguments {
    uint64_t inputs, outputs, scales;
    uint row_count, width;
    float epsilon;
};

void main() {
    uint row = get_workgroup_index();
    if (row >= row_count) return;
    Floats source = Floats(inputs + 4 * row * width);
    float sum = 0;
    VISIT_COLUMNS(column, width) sum = multiply_add(source.values[column], source.values[column], sum);
    float scale = divide(1, compute_square_root(add(divide(reduce_values(sum, false), float(width)), epsilon)));
    VISIT_COLUMNS(column, width) store_element(outputs, row * width + column, multiply(source.values[column], scale));
    if (INVOCATION_INDEX == 0) Floats(scales).values[row] = scale;
}
