// Keeps f32 products exact on a device that flushes subnormals. If the lowest bit of every term is worth at least the
// smallest normal value, no partial sum is subnormal. A workgroup that cannot show this repeats its block in f64.

// The smallest magnitude bits of the left operand, the right one and the initial sums, less 1, which excludes zeros.
uvec3 smallest_bits = uvec3(~0u);

uint find_smallest_bits(uvec4 vector) {
    uvec4 bits = (vector & 0x7fffffff) - 1;
    return min(min(bits.x, bits.y), min(bits.z, bits.w));
}

void record_operands() {
    UNROLL(slot, left_registers.length()) smallest_bits.x = min(smallest_bits.x, find_smallest_bits(left_registers[slot]));
    UNROLL(slot, right_registers.length()) smallest_bits.y = min(smallest_bits.y, find_smallest_bits(right_registers[slot]));
}

void record_initial_sums(mat4 tile) {
    UNROLL(row, 4) smallest_bits.z = min(smallest_bits.z, find_smallest_bits(floatBitsToUint(tile[row])));
}

// Returns whether it has written the block.
bool repeat_without_flushing(uint first_row, uint first_column) {
    barrier();
    if (INVOCATION_INDEX == 0) shared_vectors[0] = uvec4(~0u);
    barrier();
    UNROLL(index, 3) atomicMin(shared_vectors[0][index], smallest_bits[index]);
    barrier();
    ivec3 exponents = ivec3(shared_vectors[0].xyz >> 23) - 127, lowest_bits = exponents - 23;
    if (min(min(exponents.x, exponents.y), min(lowest_bits.x + lowest_bits.y, lowest_bits.z)) >= -126) return false;

    for (uint index = INVOCATION_INDEX; index < BLOCK_ROW_COUNT * BLOCK_COLUMN_COUNT; index += WORKGROUP_SIZE) {
        uint row = first_row + index / BLOCK_COLUMN_COUNT, column = first_column + index % BLOCK_COLUMN_COUNT;
        if (row >= row_count || column >= column_count) continue;
        float previous = load_element(output_address, row * output_stride + column);
        float sum = OUTPUT_MODE == CONTINUE_CHAINS ? previous : 0;
        for (uint inner = 0; inner < depth; inner++) {
            uvec2 left = orient_pair(row, inner, IS_LEFT_TRANSPOSED), right = orient_pair(inner, column, IS_RIGHT_TRANSPOSED);
            float factor = load_element(left_address, left.x * left_stride + left.y);
            sum = multiply_add(factor, load_element(right_address, right.x * right_stride + right.y), sum);
        }
        if (OUTPUT_MODE == ADD_SUMS) sum = add(previous, multiply(sum_factor, sum));
        store_element(output_address, row * output_stride + column, sum);
    }
    return true;
}
