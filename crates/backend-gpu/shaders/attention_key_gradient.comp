// The gradients of attention's keys and values. A tile's rows are keys and its columns queries, and the workgroup
// streams the queries of all heads that share its keys.

#include "attention.glsl"

LeftTile key_tiles[HEAD_TILE_COUNT], value_tiles[HEAD_TILE_COUNT];
SumTile key_sums[HEAD_TILE_COUNT], value_sums[HEAD_TILE_COUNT];
SumTile positions, diagonal_offsets;
uvec4 fetched_statistics;

void fetch_queries(uint head_index, uint first_query) {
    fetch_blocks(select_query_head(queries, head_index), select_query_head(output_gradients, head_index), first_query, true);
    uint query = first_query + INVOCATION_INDEX;
    fetched_statistics = uvec4(0);
    if (INVOCATION_INDEX < STREAM_ROW_COUNT && query < sequence_length) {
        UNROLL(index, 2) fetched_statistics[index] = Words(statistics).values[2 * (head_index * sequence_length + query) + index];
    }
}

// `distance` is the group's first key minus the block's first query.
void add_queries(int distance) {
    UNROLL(tile_row, STREAM_TILE_COUNT) {
        SumTile probabilities = compute_dot_products(key_tiles, FIRST_BLOCK, tile_row);
        SumTile weights = compute_dot_products(value_tiles, SECOND_BLOCK, tile_row);
        UNROLL(index, COMPONENT_COUNT) {
            uint offset = STATISTICS_OFFSET + tile_row * TILE_SIZE + uint(COMPONENT(positions, index)) % TILE_SIZE;
            vec4 query_statistics = uintBitsToFloat(shared_vectors[offset]);
            bool is_visible = COMPONENT(diagonal_offsets, index) >= float(distance) - float(tile_row * TILE_SIZE);
            float probability = compute_probability(COMPONENT(probabilities, index), query_statistics[0], is_visible);
            COMPONENT(probabilities, index) = probability;
            COMPONENT(weights, index) = probability * (COMPONENT(weights, index) - query_statistics[1]);
        }
        add_weighted_rows(value_sums, probabilities, SECOND_BLOCK, tile_row);
        add_weighted_rows(key_sums, weights, FIRST_BLOCK, tile_row);
    }
}

void main() {
    initialize_tiles();
    uint first_head = gl_WorkGroupID.x * heads_per_key, first_key = gl_WorkGroupID.y * OWNED_ROW_COUNT;
    VISIT_OWNED_ROWS(select_key_head(keys, first_head), select_key_head(values, first_head), first_key, true, {
        load_tile_row(key_tiles, FIRST_BLOCK, tile_row);
        load_tile_row(value_tiles, SECOND_BLOCK, tile_row);
    })
    positions = load_positions();
    diagonal_offsets = compute_diagonal_offsets();
    UNROLL(index, HEAD_TILE_COUNT) key_sums[index] = value_sums[index] = fill_tile(0);
    for (uint head_index = first_head; head_index < first_head + heads_per_key; head_index++) {
        fetch_queries(head_index, first_key);
        for (uint first_query = first_key; first_query < sequence_length; first_query += STREAM_ROW_COUNT) {
            share_blocks(true);
            if (INVOCATION_INDEX < STREAM_ROW_COUNT) shared_vectors[STATISTICS_OFFSET + INVOCATION_INDEX] = fetched_statistics;
            barrier();
            if (first_query + STREAM_ROW_COUNT < sequence_length) fetch_queries(head_index, first_query + STREAM_ROW_COUNT);
            int distance = int(first_key + GROUP_INDEX * TILE_SIZE - first_query);
            if (distance < int(STREAM_ROW_COUNT)) add_queries(distance);
        }
    }
    store_tile_row(select_key_head(key_gradients, first_head), first_key, key_sums, fill_tile(score_scale));
    store_tile_row(select_key_head(value_gradients, first_head), first_key, value_sums, fill_tile(1));
}
