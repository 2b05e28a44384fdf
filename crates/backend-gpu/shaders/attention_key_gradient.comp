// The gradients of attention's keys and values. A tile's rows are keys and its columns queries, and the workgroup
// streams the queries of all heads that share its keys.

#include "attention.glsl"

SumTile key_sums[HEAD_TILE_COUNT], value_sums[HEAD_TILE_COUNT];
// The statistics in shared memory alternate between two halves of each vector, so that writing needs no barrier before it.
uint fetched_statistics[2], statistics_lane = 0;

void fetch_queries(uint head_index, uint first_query) {
    fetch_blocks(select_query_head(queries, head_index), select_query_head(output_gradients, head_index), first_query, true);
    uint query = first_query + INVOCATION_INDEX;
    UNROLL(index, 2) {
        fetched_statistics[index] = 0;
        if (INVOCATION_INDEX < STREAM_ROW_COUNT && query < sequence_length) {
            fetched_statistics[index] = Words(statistics).values[2 * (head_index * sequence_length + query) + index];
        }
    }
}

void share_statistics() {
    statistics_lane = 2 - statistics_lane;
    if (INVOCATION_INDEX >= STREAM_ROW_COUNT) return;
    UNROLL(index, 2) shared_vectors[STATISTICS_OFFSET + INVOCATION_INDEX][statistics_lane + index] = fetched_statistics[index];
}

float get_statistic(uint query, uint index) {
    return uintBitsToFloat(shared_vectors[STATISTICS_OFFSET + query][(statistics_lane & 2) + index]);
}

void add_queries(int distance) {
    VISIT_STEPS(step) {
        SumTile probabilities[STEP_TILE_COUNT], weights[STEP_TILE_COUNT];
        compute_dot_products(probabilities, FIRST_BLOCK, FIRST_BLOCK, step);
        compute_dot_products(weights, SECOND_BLOCK, SECOND_BLOCK, step);
        VISIT_SCORES(tile, index) {
            uint query = (step * STEP_TILE_COUNT + tile) * TILE_SIZE + get_component_column(index);
            bool is_visible = COMPONENT(diagonal_offsets, index) >= find_diagonal(distance, step, tile);
            float probability = compute_probability(COMPONENT(probabilities[tile], index), get_statistic(query, 0), is_visible);
            COMPONENT(probabilities[tile], index) = probability;
            COMPONENT(weights[tile], index) = probability * (COMPONENT(weights[tile], index) - get_statistic(query, 1));
        }
        add_weighted_rows(value_sums, probabilities, SECOND_BLOCK, step);
        add_weighted_rows(key_sums, weights, FIRST_BLOCK, step);
    }
}

void main() {
    initialize_tiles();
    uint first_head = gl_WorkGroupID.x * heads_per_key, first_key = gl_WorkGroupID.y * OWNED_ROW_COUNT;
    VISIT_OWNED_ROWS(select_key_head(keys, first_head), select_key_head(values, first_head), first_key, true, {
        keep_rows(FIRST_BLOCK, tile_row);
        keep_rows(SECOND_BLOCK, tile_row);
    })
    diagonal_offsets = compute_diagonal_offsets();
    UNROLL(index, HEAD_TILE_COUNT) key_sums[index] = value_sums[index] = fill_tile(0);
    for (uint head_index = first_head; head_index < first_head + heads_per_key; head_index++) {
        fetch_queries(head_index, first_key);
        for (uint first_query = first_key; first_query < sequence_length; first_query += STREAM_ROW_COUNT) {
            share_blocks(true);
            share_statistics();
            barrier();
            if (first_query + STREAM_ROW_COUNT < sequence_length) fetch_queries(head_index, first_query + STREAM_ROW_COUNT);
            int distance = int(first_key + GROUP_INDEX * TILE_SIZE - first_query);
            if (distance < int(STREAM_ROW_COUNT)) add_queries(distance);
        }
    }
    store_tile_row(select_key_head(key_gradients, first_head), first_key, key_sums, fill_tile(score_scale));
    store_tile_row(select_key_head(value_gradients, first_head), first_key, value_sums, fill_tile(1));
}
