// f32 tiles: the four vectors of a `mat4` are a tile's rows.

#define LeftTile mat4
#define RightTile mat4
#define SumTile mat4
#define GROUP_INDEX INVOCATION_INDEX
#define COMPONENT_COUNT 16
#define COMPONENT(tile, index) tile[(index) / 4][(index) % 4]
#define LOAD_TILE(tile, offset, stride, is_transposed) tile = load_tile(offset, stride, is_transposed)
#define convert_to_left(tile, scratch_offset) (tile)
#define get_component_column(index) ((index) % 4)
#define get_component_row(index) ((index) / 4)
#define initialize_tiles()
#define synchronize_group()
#define write_tile write_sums

mat4 fill_tile(float value) {
    mat4 tile;
    UNROLL(index, 16) COMPONENT(tile, index) = value;
    return tile;
}

mat4 load_tile(uint offset, uint stride, bool is_transposed) {
    mat4 tile;
    UNROLL(row, 4) {
        vec4 values = uintBitsToFloat(shared_vectors[offset + row * stride]);
        UNROLL(column, 4) if (is_transposed) tile[column][row] = values[column]; else tile[row][column] = values[column];
    }
    return tile;
}

void share_sums(mat4 tile, uint offset, uint stride) {
    UNROLL(row, 4) shared_vectors[offset + row * stride] = floatBitsToUint(tile[row]);
}

mat4 read_sums(uint64_t address, uint offset, uint stride) {
    mat4 tile;
    UNROLL(row, 4) tile[row] = uintBitsToFloat(Vectors(address).values[(offset + row * stride) / 4]);
    return tile;
}

void write_sums(mat4 tile, uint64_t address, uint offset, uint stride) {
    UNROLL(row, 4) Vectors(address).values[(offset + row * stride) / 4] = floatBitsToUint(tile[row]);
}

// Continues each component's chain in ascending order of the inner index, as the CPU does.
mat4 multiply_tiles(mat4 left, mat4 right, mat4 addend) {
    precise mat4 sum = addend;
    UNROLL(inner, 4) UNROLL(row, 4) sum[row] = fma(vec4(left[row][inner]), right[inner], sum[row]);
    return sum;
}
