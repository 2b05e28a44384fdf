// One panel of the CPU's `invert_shifted`: the rows from `start` on, divided by the Cholesky factor of their diagonal
// block. Each invocation owns one column. The first half of every workgroup factors the diagonal block for itself.

layout(push_constant) uniform Arguments {
    // Only the lower triangle of `matrix` is valid. `failure` is set if a pivot is below `min_pivot`.
    uint64_t matrix, panel, failure;
    uint size, start, row_count;
    float min_pivot;
};

const uint MAX_ROW_COUNT = WORKGROUP_SIZE / 2;

// The current row's scale, and then the negated Cholesky factor above its diagonal, column by column.
shared float shared_floats[4 * SHARED_VECTOR_COUNT];

uint get_factor_offset(uint column) {
    return 1 + column * (column - 1) / 2;
}

float load_entry(uint row, uint column, bool is_diagonal_block) {
    if (is_diagonal_block) return negate(load_element(matrix, (start + column) * size + start + row));
    if (column < start) return load_element(matrix, (start + row) * size + column);
    if (column < start + row_count) return column == start + row ? 1 : 0;
    return load_element(matrix, column * size + start + row);
}

void main() {
    bool is_diagonal_block = INVOCATION_INDEX < MAX_ROW_COUNT;
    uint column = INVOCATION_INDEX % MAX_ROW_COUNT + (is_diagonal_block ? 0 : gl_WorkGroupID.x * MAX_ROW_COUNT);
    uint entry_count = column < size ? row_count : 0;
    if (is_diagonal_block) entry_count = column < row_count ? column + 1 : 0;
    float entries[MAX_ROW_COUNT];
    for (uint row = 0; row < entry_count; row++) entries[row] = load_entry(row, column, is_diagonal_block);
    for (uint row = 0; row < row_count; row++) {
        float value = 0;
        if (row < entry_count) {
            value = entries[row];
            for (uint earlier = 0; earlier < row; earlier++) {
                value = multiply_add(shared_floats[get_factor_offset(row) + earlier], entries[earlier], value);
            }
        }
        if (INVOCATION_INDEX == row) {
            if (!(value >= min_pivot)) Words(failure).values[0] = 1;
            shared_floats[0] = divide(1, compute_square_root(value));
        }
        barrier();
        entries[row] = value = multiply(value, shared_floats[0]);
        if (is_diagonal_block && row + 1 < entry_count) shared_floats[get_factor_offset(column) + row] = negate(value);
        if (!is_diagonal_block && row < entry_count) store_element(panel, row * size + column, value);
        barrier();
    }
}
