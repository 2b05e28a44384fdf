// Attention's streamed blocks and their products, built from tiles. The group's own rows stay in registers.

// The tile rows of a block that one product takes.
const uint STEP_TILE_COUNT = 1;
const uint STREAM_STRIDE = GET_BLOCK_STRIDE(PADDED_WIDTH);
const uint FIRST_BLOCK = 0, SECOND_BLOCK = STREAM_ROW_COUNT * STREAM_STRIDE, STREAM_VECTOR_COUNT = 2 * SECOND_BLOCK;

uvec4 first_registers[COUNT_BLOCK_REGISTERS(STREAM_ROW_COUNT, PADDED_WIDTH)];
uvec4 second_registers[COUNT_BLOCK_REGISTERS(STREAM_ROW_COUNT, PADDED_WIDTH)];
LeftTile first_tiles[HEAD_TILE_COUNT], second_tiles[HEAD_TILE_COUNT];

// Starts to load the rows from `row` on.
void fetch_blocks(Matrix first, Matrix second, uint row, bool has_second) {
    FETCH_BLOCK(first_registers, STREAM_ROW_COUNT, PADDED_WIDTH, first, uvec2(row, 0), 0)
    if (has_second) { FETCH_BLOCK(second_registers, STREAM_ROW_COUNT, PADDED_WIDTH, second, uvec2(row, 0), 0) }
}

// Makes the fetched rows the blocks, as of the next barrier.
void share_blocks(bool has_second) {
    barrier();
    SHARE_BLOCK(first_registers, STREAM_ROW_COUNT, PADDED_WIDTH, FIRST_BLOCK)
    if (has_second) { SHARE_BLOCK(second_registers, STREAM_ROW_COUNT, PADDED_WIDTH, SECOND_BLOCK) }
}

uint get_tile_offset(uint block, uint tile_row, uint tile_column) {
    return block + tile_row * TILE_SIZE * STREAM_STRIDE + tile_column * TILE_VECTOR_COUNT;
}

// Makes the rows at `tile_row` of `block` the group's own rows for that block.
void keep_rows(uint block, uint tile_row) {
    UNROLL(index, HEAD_TILE_COUNT) {
        LeftTile tile;
        LOAD_TILE(tile, get_tile_offset(block, tile_row, index), STREAM_STRIDE, false);
        if (block == FIRST_BLOCK) first_tiles[index] = tile; else second_tiles[index] = tile;
    }
}

// Computes the dot products of the group's own rows for `own_block` with the rows of one `step` of `block`.
void compute_dot_products(inout SumTile products[STEP_TILE_COUNT], uint own_block, uint block, uint step) {
    products[0] = fill_tile(0);
    UNROLL(index, HEAD_TILE_COUNT) {
        RightTile right;
        LOAD_TILE(right, get_tile_offset(block, step, index), STREAM_STRIDE, true);
        if (own_block == FIRST_BLOCK) products[0] = multiply_tiles(first_tiles[index], right, products[0]);
        else products[0] = multiply_tiles(second_tiles[index], right, products[0]);
    }
}

// Adds the product of `weights` and the rows of one `step` of `block` to `sums`.
void add_weighted_rows(inout SumTile sums[HEAD_TILE_COUNT], SumTile weights[STEP_TILE_COUNT], uint block, uint step) {
    LeftTile left = convert_to_left(weights[0], SCRATCH_OFFSET);
    UNROLL(index, HEAD_TILE_COUNT) {
        RightTile right;
        LOAD_TILE(right, get_tile_offset(block, step, index), STREAM_STRIDE, false);
        sums[index] = multiply_tiles(left, right, sums[index]);
    }
}
