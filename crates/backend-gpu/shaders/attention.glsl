// What the three kernels of fused causal grouped-query attention share. Each group owns one tile row of queries or
// keys, and the workgroup streams the other side through shared memory in two blocks, such as keys and
// values. Scores never reach device memory, and no sum uses atomics, so results are reproducible.

#include "tile.glsl"

layout(constant_id = 7) const uint HEAD_TILE_COUNT = 8;
layout(constant_id = 8) const uint STREAM_ROW_COUNT = 64;

layout(push_constant) uniform Arguments {
    uint64_t queries, keys, values, outputs;
    // For each sequence, head and query: log2 of the softmax's denominator, and the output's product with its gradient.
    uint64_t statistics;
    uint64_t output_gradients, query_gradients, key_gradients, value_gradients;
    uint sequence_length, head_count, heads_per_key, head_width;
    float score_scale;
};

const uint PADDED_WIDTH = HEAD_TILE_COUNT * TILE_SIZE;
const uint OWNED_ROW_COUNT = WORKGROUP_SIZE / GROUP_SIZE * TILE_SIZE;
const uint STREAM_TILE_COUNT = STREAM_ROW_COUNT / TILE_SIZE;
const uint SCRATCH_STRIDE = TILE_SIZE / 4;
// After the stream, shared memory holds one vector of statistics for each streamed row, and an f32 tile for each group.
#define STATISTICS_OFFSET STREAM_VECTOR_COUNT
#define SCRATCH_OFFSET (STATISTICS_OFFSET + STREAM_ROW_COUNT + GROUP_INDEX * TILE_SIZE * SCRATCH_STRIDE)

#if defined(WARPGROUPS)
#include "stream_warpgroups.cuh"
#else
#include "stream_tiles.glsl"
#endif

#define VISIT_STEPS(step) UNROLL(step, STREAM_TILE_COUNT / STEP_TILE_COUNT)
#define VISIT_SCORES(tile, index) UNROLL(tile, STEP_TILE_COUNT) UNROLL(index, COMPONENT_COUNT)

SumTile diagonal_offsets;

// Returns one head of one sequence. `head_index` counts the heads of all sequences.
Matrix select_head(uint64_t address, uint head_index, uint heads_per_row) {
    uint stride = heads_per_row * head_width;
    uint offset = head_index / heads_per_row * sequence_length * stride + head_index % heads_per_row * head_width;
    return Matrix(address + offset * ELEMENT_SIZE, sequence_length, head_width, stride);
}

Matrix select_query_head(uint64_t address, uint head_index) {
    return select_head(address, head_index, head_count);
}

Matrix select_key_head(uint64_t address, uint query_head_index) {
    return select_head(address, query_head_index / heads_per_key, head_count / heads_per_key);
}

// Passes the workgroup's own rows of two matrices through the blocks. Each group runs `statement` once, while its
// rows are at `tile_row` of the blocks.
#define VISIT_OWNED_ROWS(first, second, first_row, has_second, statement) \
    for (uint part = 0; part < OWNED_ROW_COUNT / STREAM_ROW_COUNT; part++) { \
        fetch_blocks(first, second, first_row + part * STREAM_ROW_COUNT, has_second); \
        share_blocks(has_second); \
        barrier(); \
        uint tile_row = GROUP_INDEX % STREAM_TILE_COUNT; \
        if (GROUP_INDEX / STREAM_TILE_COUNT == part) statement \
    }

// Streams the keys that the workgroup's queries see. `statement` runs for each block that the group's queries see.
#define VISIT_KEY_BLOCKS(head_index, first_query, has_values, statement) { \
    Matrix key_head = select_key_head(keys, head_index), value_head = select_key_head(values, head_index); \
    uint key_count = min(first_query + OWNED_ROW_COUNT, sequence_length); \
    fetch_blocks(key_head, value_head, 0, has_values); \
    for (uint first_key = 0; first_key < key_count; first_key += STREAM_ROW_COUNT) { \
        share_blocks(has_values); \
        barrier(); \
        uint next_key = first_key + STREAM_ROW_COUNT; \
        if (next_key < key_count) fetch_blocks(key_head, value_head, next_key, has_values); \
        int distance = int(first_query + GROUP_INDEX * TILE_SIZE - first_key); \
        if (distance >= 0) statement; \
    } \
}

// Writes the group's rows times `factors`. The workgroup's rows start at `first_row`.
void store_tile_row(Matrix matrix, uint first_row, SumTile sums[HEAD_TILE_COUNT], SumTile factors) {
    UNROLL(column, HEAD_TILE_COUNT) {
        SumTile tile = sums[column];
        UNROLL(index, COMPONENT_COUNT) COMPONENT(tile, index) *= COMPONENT(factors, index);
        store_tile(matrix, first_row + GROUP_INDEX * TILE_SIZE, column * TILE_SIZE, tile);
    }
}

// Returns each component's column minus its row.
SumTile compute_diagonal_offsets() {
    SumTile tile = fill_tile(0);
    UNROLL(index, COMPONENT_COUNT) {
        COMPONENT(tile, index) = float(get_component_column(index)) - float(get_component_row(index));
    }
    return tile;
}

// Replaces each component with the maximum or the sum of its row.
SumTile reduce_rows(SumTile tile, bool is_maximum) {
    share_sums(tile, SCRATCH_OFFSET, SCRATCH_STRIDE);
    synchronize_group();
    LOOP(index, COMPONENT_COUNT) {
        uint row_offset = SCRATCH_OFFSET + get_component_row(index) * SCRATCH_STRIDE;
        float result = is_maximum ? LOWEST_FLOAT : 0;
        UNROLL(vector, SCRATCH_STRIDE) {
            vec4 terms = uintBitsToFloat(shared_vectors[row_offset + vector]);
            UNROLL(lane, 4) result = is_maximum ? max(result, terms[lane]) : result + terms[lane];
        }
        COMPONENT(tile, index) = result;
    }
    synchronize_group();
    return tile;
}

// Returns one statistic of a head's queries, as a matrix of one column.
Matrix select_statistic(uint head_index, uint statistic_index) {
    return Matrix(statistics + 4 * (2 * head_index * sequence_length + statistic_index), sequence_length, 1, 2);
}

void store_statistic(uint head_index, uint statistic_index, uint first_query, SumTile tile) {
    Matrix matrix = select_statistic(head_index, statistic_index);
    uint row = first_query + GROUP_INDEX * TILE_SIZE;
    VISIT_COMPONENTS(matrix, row, 0, Floats(matrix.address).values[offset] = COMPONENT(tile, index))
}

// The last queries see the most keys, so their workgroups start first.
uint get_first_query() {
    return (gl_NumWorkGroups.y - 1 - gl_WorkGroupID.y) * OWNED_ROW_COUNT;
}

// Returns the value of `diagonal_offsets` at which a tile's streamed row is its own row. `distance` is the group's first
// row minus the block's.
float find_diagonal(int distance, uint step, uint tile) {
    return float(distance) - float((step * STEP_TILE_COUNT + tile) * TILE_SIZE);
}

float compute_probability(float score, float log_denominator, bool is_visible) {
    float probability = exp2(fma(score, score_scale * LOG2_E, -log_denominator));
    return is_visible ? probability : 0;
}
