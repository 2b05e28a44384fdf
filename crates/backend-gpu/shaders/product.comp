// A matrix product. Each workgroup computes one block of the output, and each of its groups a grid of tiles.

#include "tile.glsl"

layout(constant_id = 7) const uint BLOCK_ROW_COUNT = 128;
layout(constant_id = 8) const uint BLOCK_COLUMN_COUNT = 128;
layout(constant_id = 9) const uint BLOCK_DEPTH = 32;
// The tiles of one group, in each dimension.
layout(constant_id = 10) const uint ROW_TILE_COUNT = 4;
layout(constant_id = 11) const uint COLUMN_TILE_COUNT = 4;
// The copies of the operands' blocks in shared memory. Two need half as many barriers as one.
layout(constant_id = 12) const uint BUFFER_COUNT = 2;
layout(constant_id = 13) const bool IS_LEFT_TRANSPOSED = false;
layout(constant_id = 14) const bool IS_RIGHT_TRANSPOSED = false;
layout(constant_id = 15) const uint OUTPUT_MODE = 0;

// The values of `OutputMode`.
const uint WRITE_ELEMENTS = 0, WRITE_SUMS = 1, ADD_SUMS = 2, CONTINUE_CHAINS = 3;
// Consecutive workgroups cover this many block rows before the next block column, so that they share the L2 cache.
const uint BAND_HEIGHT = 8;
// The product of this padding and the right operand's is -0, which changes no sum.
const uint LEFT_PADDING = ELEMENT_SIZE == 4 ? 0x80000000 : 0;

layout(push_constant) uniform Arguments {
    uint64_t left_address, right_address, output_address;
    uint row_count, column_count, depth, left_stride, right_stride, output_stride;
    uint skips_upper_triangle;
    // Applies to ADD_SUMS.
    float sum_factor;
};

const uint GROUP_ROW_COUNT = BLOCK_ROW_COUNT / TILE_SIZE / ROW_TILE_COUNT;
const uint GROUP_COLUMN_COUNT = BLOCK_COLUMN_COUNT / TILE_SIZE / COLUMN_TILE_COUNT;
// The blocks' shapes as they are stored.
const uint LEFT_HEIGHT = IS_LEFT_TRANSPOSED ? BLOCK_DEPTH : BLOCK_ROW_COUNT;
const uint LEFT_WIDTH = IS_LEFT_TRANSPOSED ? BLOCK_ROW_COUNT : BLOCK_DEPTH;
const uint RIGHT_HEIGHT = IS_RIGHT_TRANSPOSED ? BLOCK_COLUMN_COUNT : BLOCK_DEPTH;
const uint RIGHT_WIDTH = IS_RIGHT_TRANSPOSED ? BLOCK_DEPTH : BLOCK_COLUMN_COUNT;
const uint LEFT_STRIDE = GET_BLOCK_STRIDE(LEFT_WIDTH), RIGHT_STRIDE = GET_BLOCK_STRIDE(RIGHT_WIDTH);
const uint RIGHT_OFFSET = LEFT_HEIGHT * LEFT_STRIDE, BUFFER_LENGTH = RIGHT_OFFSET + RIGHT_HEIGHT * RIGHT_STRIDE;

uvec4 left_registers[COUNT_BLOCK_REGISTERS(LEFT_HEIGHT, LEFT_WIDTH)];
uvec4 right_registers[COUNT_BLOCK_REGISTERS(RIGHT_HEIGHT, RIGHT_WIDTH)];
SumTile sums[ROW_TILE_COUNT * COLUMN_TILE_COUNT];

uvec2 orient_pair(uint row, uint column, bool is_transposed) {
    return is_transposed ? uvec2(column, row) : uvec2(row, column);
}

void fetch_operands(uint row, uint column, uint inner) {
    uvec2 shape = orient_pair(row_count, depth, IS_LEFT_TRANSPOSED), origin = orient_pair(row, inner, IS_LEFT_TRANSPOSED);
    Matrix left = Matrix(left_address, shape.x, shape.y, left_stride);
    FETCH_BLOCK(left_registers, LEFT_HEIGHT, LEFT_WIDTH, left, origin, LEFT_PADDING)
    shape = orient_pair(depth, column_count, IS_RIGHT_TRANSPOSED), origin = orient_pair(inner, column, IS_RIGHT_TRANSPOSED);
    Matrix right = Matrix(right_address, shape.x, shape.y, right_stride);
    FETCH_BLOCK(right_registers, RIGHT_HEIGHT, RIGHT_WIDTH, right, origin, 0)
}

#if defined(EXACT) && !defined(CUDA)
#include "product_subnormals.glsl"
#else
#define record_operands()
#define record_initial_sums(tile)
#define repeat_without_flushing(first_row, first_column) false
#endif

void share_operands(uint offset) {
    record_operands();
    SHARE_BLOCK(left_registers, LEFT_HEIGHT, LEFT_WIDTH, offset)
    SHARE_BLOCK(right_registers, RIGHT_HEIGHT, RIGHT_WIDTH, offset + RIGHT_OFFSET)
    barrier();
}

uint get_tile_row(uint index) {
    return (index * GROUP_ROW_COUNT + GROUP_INDEX / GROUP_COLUMN_COUNT) * TILE_SIZE;
}

uint get_tile_column(uint index) {
    return (index * GROUP_COLUMN_COUNT + GROUP_INDEX % GROUP_COLUMN_COUNT) * TILE_SIZE;
}

void multiply_blocks(uint offset) {
    UNROLL(step, BLOCK_DEPTH / TILE_SIZE) {
        LeftTile left_tiles[ROW_TILE_COUNT];
        UNROLL(row, ROW_TILE_COUNT) {
            uvec2 origin = orient_pair(get_tile_row(row), step * TILE_SIZE, IS_LEFT_TRANSPOSED);
            uint start = offset + origin.x * LEFT_STRIDE + origin.y / VECTOR_LENGTH;
            LOAD_TILE(left_tiles[row], start, LEFT_STRIDE, IS_LEFT_TRANSPOSED);
        }
        UNROLL(column, COLUMN_TILE_COUNT) {
            RightTile right_tile;
            uvec2 origin = orient_pair(step * TILE_SIZE, get_tile_column(column), IS_RIGHT_TRANSPOSED);
            uint start = offset + RIGHT_OFFSET + origin.x * RIGHT_STRIDE + origin.y / VECTOR_LENGTH;
            LOAD_TILE(right_tile, start, RIGHT_STRIDE, IS_RIGHT_TRANSPOSED);
            UNROLL(row, ROW_TILE_COUNT) {
                uint index = row * COLUMN_TILE_COUNT + column;
                sums[index] = multiply_tiles(left_tiles[row], right_tile, sums[index]);
            }
        }
    }
}

void main() {
    uint band_length = BAND_HEIGHT * gl_NumWorkGroups.x, band_start = get_workgroup_index() / band_length * BAND_HEIGHT;
    uint band_height = min(BAND_HEIGHT, gl_NumWorkGroups.y - band_start), band_index = get_workgroup_index() % band_length;
    uint first_row = (band_start + band_index % band_height) * BLOCK_ROW_COUNT;
    uint first_column = band_index / band_height * BLOCK_COLUMN_COUNT;
    if (skips_upper_triangle != 0 && first_column >= first_row + BLOCK_ROW_COUNT) return;
    if (!HAS_WHOLE_BLOCKS) { initialize_tiles(); }

    Matrix destination = Matrix(output_address, row_count, column_count, output_stride);
    UNROLL(index, ROW_TILE_COUNT * COLUMN_TILE_COUNT) {
        uint row = first_row + get_tile_row(index / COLUMN_TILE_COUNT);
        uint column = first_column + get_tile_column(index % COLUMN_TILE_COUNT);
        sums[index] = fill_tile(0);
        if (OUTPUT_MODE == CONTINUE_CHAINS) sums[index] = load_sums(destination, row, column);
        record_initial_sums(sums[index]);
    }
    fetch_operands(first_row, first_column, 0);
    uint offset = 0;
    for (uint inner = 0; inner < depth; inner += BLOCK_DEPTH) {
        share_operands(offset);
        if (inner + BLOCK_DEPTH < depth) fetch_operands(first_row, first_column, inner + BLOCK_DEPTH);
        multiply_blocks(offset);
        if (BUFFER_COUNT == 1) barrier(); else offset = BUFFER_LENGTH - offset;
    }
    if (repeat_without_flushing(first_row, first_column)) return;
    UNROLL(index, ROW_TILE_COUNT * COLUMN_TILE_COUNT) {
        uint row = first_row + get_tile_row(index / COLUMN_TILE_COUNT);
        uint column = first_column + get_tile_column(index % COLUMN_TILE_COUNT);
        SumTile tile = sums[index];
        if (OUTPUT_MODE == ADD_SUMS) {
            SumTile addend = load_sums(destination, row, column);
            UNROLL(component, COMPONENT_COUNT) {
                COMPONENT(tile, component) = add(COMPONENT(addend, component), multiply(sum_factor, COMPONENT(tile, component)));
            }
        }
        if (OUTPUT_MODE == WRITE_ELEMENTS) store_tile(destination, row, column, tile);
        else store_sums(destination, row, column, tile);
    }
}
