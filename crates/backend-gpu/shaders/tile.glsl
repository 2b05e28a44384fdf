// Square tiles, from which the products and attention are built. A group of invocations holds each tile: a subgroup
// holds a 16-bit cooperative matrix, and a single invocation holds the four rows of an f32 tile.

layout(constant_id = 3) const uint TILE_SIZE = 16;
layout(constant_id = 4) const uint GROUP_SIZE = 32;
// Whether every matrix's address, stride and width are multiples of 16 bytes.
layout(constant_id = 5) const bool IS_ALIGNED = true;
// Whether, in addition, every matrix consists of whole blocks, so that no access needs a bounds check.
layout(constant_id = 6) const bool HAS_WHOLE_BLOCKS = true;

const uint TILE_VECTOR_COUNT = TILE_SIZE / VECTOR_LENGTH;

shared uvec4 shared_vectors[SHARED_VECTOR_COUNT];

// A row-major matrix in device memory. The stride is in elements.
struct Matrix {
    uint64_t address;
    uint row_count, column_count, stride;
};

// Returns the vector that starts at `row` and `column`. Elements outside the matrix have the bits `padding`.
uvec4 load_vector(Matrix matrix, uint row, uint column, uint padding) {
    uint index = row * matrix.stride + column;
    if (!HAS_WHOLE_BLOCKS && (row >= matrix.row_count || column >= matrix.column_count)) return uvec4(padding);
    if (IS_ALIGNED) return Vectors(matrix.address).values[index / VECTOR_LENGTH];
    uvec4 vector = uvec4(0);
    LOOP(offset, VECTOR_LENGTH) {
        uint bits = column + offset < matrix.column_count ? load_bits(matrix.address, index + offset) : padding;
        vector[offset * ELEMENT_SIZE / 4] |= bits << (offset * ELEMENT_SIZE % 4 * 8);
    }
    return vector;
}

#if defined(F32)
#include "tile_f32.glsl"
#elif !defined(CUDA)
#include "tile_cooperative.glsl"
#endif

// Runs `statement` with the `index` in the tile and the `offset` in `matrix` of each component that lies within it.
#define VISIT_COMPONENTS(matrix, row, column, statement) { \
    LOOP(index, COMPONENT_COUNT) { \
        uint component_row = row + get_component_row(index), component_column = column + get_component_column(index); \
        uint offset = component_row * matrix.stride + component_column; \
        if (component_row < matrix.row_count && component_column < matrix.column_count) statement; \
    } \
}

bool is_whole_tile(Matrix matrix, uint row, uint column) {
    bool is_inside = row + TILE_SIZE <= matrix.row_count && column + TILE_SIZE <= matrix.column_count;
    return HAS_WHOLE_BLOCKS || IS_ALIGNED && is_inside;
}

// Reads a tile of an f32 matrix.
SumTile load_sums(Matrix matrix, uint row, uint column) {
    if (is_whole_tile(matrix, row, column)) return read_sums(matrix.address, row * matrix.stride + column, matrix.stride);
    SumTile tile = fill_tile(0);
    VISIT_COMPONENTS(matrix, row, column, COMPONENT(tile, index) = Floats(matrix.address).values[offset])
    return tile;
}

// Writes a tile of an f32 matrix.
void store_sums(Matrix matrix, uint row, uint column, SumTile tile) {
    if (is_whole_tile(matrix, row, column)) write_sums(tile, matrix.address, row * matrix.stride + column, matrix.stride);
    else VISIT_COMPONENTS(matrix, row, column, Floats(matrix.address).values[offset] = COMPONENT(tile, index))
}

// Writes a tile of a matrix of the element type.
void store_tile(Matrix matrix, uint row, uint column, SumTile tile) {
    if (is_whole_tile(matrix, row, column)) write_tile(tile, matrix.address, row * matrix.stride + column, matrix.stride);
    else VISIT_COMPONENTS(matrix, row, column, store_element(matrix.address, offset, COMPONENT(tile, index)))
}

// A block is copied to shared memory in two steps, so that the loads of the next block overlap the products of this one.
// Its rows have one vector of padding there, which avoids bank conflicts.
#define GET_BLOCK_STRIDE(column_count) ((column_count) / VECTOR_LENGTH + 1)
#define COUNT_BLOCK_REGISTERS(row_count, column_count) \
    (((row_count) * (column_count) / VECTOR_LENGTH + WORKGROUP_SIZE - 1) / WORKGROUP_SIZE)
#define VISIT_BLOCK(row_count, column_count, statement) UNROLL(slot, COUNT_BLOCK_REGISTERS(row_count, column_count)) { \
    uint vector_index = slot * WORKGROUP_SIZE + INVOCATION_INDEX, row_length = (column_count) / VECTOR_LENGTH; \
    uint block_row = vector_index / row_length, block_vector = vector_index % row_length; \
    if ((row_count) * row_length % WORKGROUP_SIZE == 0 || block_row < (row_count)) statement; \
}
#define FETCH_BLOCK(registers, row_count, column_count, matrix, origin, padding) VISIT_BLOCK(row_count, column_count, \
    registers[slot] = load_vector(matrix, (origin).x + block_row, (origin).y + block_vector * VECTOR_LENGTH, padding))
#define SHARE_BLOCK(registers, row_count, column_count, offset) VISIT_BLOCK(row_count, column_count, \
    shared_vectors[(offset) + block_row * GET_BLOCK_STRIDE(column_count) + block_vector] = registers[slot])
