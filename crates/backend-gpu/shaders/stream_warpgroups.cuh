// The functions of `stream_tiles.glsl` on Hopper's `wgmma`, with which four groups multiply 64 rows by 64 columns.
// A block has 64 rows, and is stored as panels of 64 columns in the 128-byte swizzle. Shared memory holds two buffers of
// both blocks, and then one for the own rows of each warpgroup.

const uint STEP_TILE_COUNT = 4;
const uint ROW_VECTOR_COUNT = PADDED_WIDTH / VECTOR_LENGTH, PANEL_LENGTH = 64 * 8;
const uint FIRST_BLOCK = 0, SECOND_BLOCK = 64 * ROW_VECTOR_COUNT, BUFFER_LENGTH = 2 * SECOND_BLOCK;
const uint STREAM_VECTOR_COUNT = (2 + WORKGROUP_SIZE / 128) * BUFFER_LENGTH;

uint buffer_offset = 0;

uint get_own_offset() {
    return (2 + GROUP_INDEX / 4) * BUFFER_LENGTH;
}

uint get_shared_address(uint offset) {
    return uint(__cvta_generic_to_shared(shared_vectors)) + 16 * offset;
}

uint get_swizzled_offset(uint row, uint vector) {
    return vector / 8 * PANEL_LENGTH + row * 8 + (vector ^ row) % 8;
}

void fetch_block(Matrix matrix, uint first_row, uint block) {
    VISIT_BLOCK(64, PADDED_WIDTH, {
        uint row = first_row + block_row;
        bool is_inside = HAS_WHOLE_BLOCKS || row < matrix.row_count;
        uint offset = BUFFER_LENGTH - buffer_offset + block + get_swizzled_offset(block_row, block_vector);
        uint64_t source = matrix.address + (is_inside ? row * matrix.stride * ELEMENT_SIZE + 16 * block_vector : 0);
        asm volatile("cp.async.cg.shared.global [%0], [%1], 16, %2;"
            :: "r"(get_shared_address(offset)), "l"(source), "r"(is_inside ? 16 : 0) : "memory");
    })
}

void fetch_blocks(Matrix first, Matrix second, uint row, bool has_second) {
    fetch_block(first, row, FIRST_BLOCK);
    if (has_second) fetch_block(second, row, SECOND_BLOCK);
}

void share_blocks(bool) {
    asm volatile("cp.async.wait_all; fence.proxy.async.shared::cta;" ::: "memory");
    buffer_offset = BUFFER_LENGTH - buffer_offset;
}

void keep_rows(uint block, uint) {
    for (uint offset = block + INVOCATION_INDEX % 128; offset < block + SECOND_BLOCK; offset += 128) {
        shared_vectors[get_own_offset() + offset] = shared_vectors[buffer_offset + offset];
    }
    asm volatile("fence.proxy.async.shared::cta; bar.sync %0, 128;" :: "r"(1 + GROUP_INDEX / 4) : "memory");
}

// Describes a panel from `offset` on. Groups of eight rows are 64 vectors apart.
uint64_t create_descriptor(uint offset) {
    return 1ull << 62 | 64ull << 32 | (64 << 16 | get_shared_address(0) / 16) + offset;
}

#define PRODUCT_INSTRUCTION "wgmma.mma_async.sync.aligned.m64n64k16.f32.bf16.bf16 " \
    "{%0, %1, %2, %3, %4, %5, %6, %7, %8, %9, %10, %11, %12, %13, %14, %15, " \
    "%16, %17, %18, %19, %20, %21, %22, %23, %24, %25, %26, %27, %28, %29, %30, %31}, "
#define PAIR_OPERANDS(tile, index) "+f"(tile[index]), "+f"(tile[index + 1])
#define TILE_OPERANDS(tile) PAIR_OPERANDS(tile, 0), PAIR_OPERANDS(tile, 2), PAIR_OPERANDS(tile, 4), PAIR_OPERANDS(tile, 6)
#define PANEL_OPERANDS(sums) TILE_OPERANDS((sums)[0]), TILE_OPERANDS((sums)[1]), TILE_OPERANDS((sums)[2]), TILE_OPERANDS((sums)[3])

// The operands keep the compiler from moving any use of `sums` between the start and the end of the products.
template <uint PANEL_COUNT> void start_products(SumTile* sums) {
    UNROLL(panel, PANEL_COUNT) asm volatile("" : PANEL_OPERANDS(sums + 4 * panel));
    asm volatile("wgmma.fence.sync.aligned;" ::: "memory");
}

template <uint PANEL_COUNT> void finish_products(SumTile* sums) {
    asm volatile("wgmma.commit_group.sync.aligned; wgmma.wait_group.sync.aligned 0;" ::: "memory");
    UNROLL(panel, PANEL_COUNT) asm volatile("" : PANEL_OPERANDS(sums + 4 * panel));
}

void compute_dot_products(SumTile* products, uint own_block, uint block, uint) {
    start_products<1>(products);
    UNROLL(index, HEAD_TILE_COUNT) {
        uint offset = index / 4 * PANEL_LENGTH + index % 4 * TILE_VECTOR_COUNT;
        asm volatile("{ .reg .pred adds; setp.ne.u32 adds, %34, 0; " PRODUCT_INSTRUCTION "%32, %33, adds, 1, 1, 0, 0; }"
            : PANEL_OPERANDS(products)
            : "l"(create_descriptor(get_own_offset() + own_block + offset)),
              "l"(create_descriptor(buffer_offset + block + offset)), "r"(index));
    }
    finish_products<1>(products);
}

void add_weighted_rows(SumTile* sums, SumTile* weights, uint block, uint) {
    LeftTile left[STEP_TILE_COUNT];
    UNROLL(tile, STEP_TILE_COUNT) {
        left[tile] = convert_to_left(weights[tile], 0);
        UNROLL(quadrant, 4) asm volatile("" : "+r"(left[tile].pairs[quadrant]));
    }
    start_products<HEAD_TILE_COUNT / 4>(sums);
    UNROLL(tile, STEP_TILE_COUNT) UNROLL(panel, HEAD_TILE_COUNT / 4) {
        uint* pairs = left[tile].pairs;
        asm volatile(PRODUCT_INSTRUCTION "{%32, %33, %34, %35}, %36, 1, 1, 1, 1;"
            : PANEL_OPERANDS(sums + 4 * panel)
            : "r"(pairs[0]), "r"(pairs[1]), "r"(pairs[2]), "r"(pairs[3]),
              "l"(create_descriptor(buffer_offset + block + panel * PANEL_LENGTH + tile * TILE_SIZE * 8)));
    }
    finish_products<HEAD_TILE_COUNT / 4>(sums);
}
