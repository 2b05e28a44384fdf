// Copies a strided f32 matrix to one of the element type. Without a source it writes zeros.

layout(push_constant) uniform Arguments {
    // The optional `row_indices` name the source row of each destination row.
    uint64_t source, destination, row_indices;
    uint row_count, column_count, source_row_stride, source_column_stride, row_stride, column_stride;
    uint is_upper_triangle_only;
};

void main() {
    uint row = get_global_index() / column_count, column = get_global_index() % column_count;
    if (row >= row_count || (is_upper_triangle_only != 0 && column <= row)) return;
    uint source_row = row, bits = 0, index = row * row_stride + column * column_stride;
    if (row_indices != 0) source_row = Words(row_indices).values[row];
    if (source != 0) bits = Words(source).values[source_row * source_row_stride + column * source_column_stride];
    if (ELEMENT_SIZE == 4) Words(destination).values[index] = bits;
    else store_element(destination, index, uintBitsToFloat(bits));
}
