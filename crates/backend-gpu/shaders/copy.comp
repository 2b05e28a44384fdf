// Copies a strided matrix. Each side is f32 or has the element type. Without a source it writes zeros.

layout(push_constant) uniform Arguments {
    // The optional `row_indices` name the source row of each destination row.
    uint64_t source, destination, row_indices;
    uint row_count, column_count, source_row_stride, source_column_stride, row_stride, column_stride;
    uint is_upper_triangle_only, is_source_f32, is_destination_f32;
};

void main() {
    uint row = get_global_index() / column_count, column = get_global_index() % column_count;
    if (row >= row_count || (is_upper_triangle_only != 0 && column <= row)) return;
    uint source_row = row, bits = 0, index = row * row_stride + column * column_stride;
    if (row_indices != 0) source_row = Words(row_indices).values[row];
    uint source_index = source_row * source_row_stride + column * source_column_stride;
    if (is_source_f32 != 0) bits = Words(source).values[source_index];
    else if (source != 0) bits = floatBitsToUint(load_element(source, source_index));
    if (is_destination_f32 != 0) Words(destination).values[index] = bits;
    else store_element(destination, index, uintBitsToFloat(bits));
}
