// Attention's forward pass. A first sweep over the keys finds each query's largest score. That costs one more product
// than a running maximum, which would need a reduction across invocations for every block.

#include "attention.glsl"

LeftTile query_tiles[HEAD_TILE_COUNT];
SumTile output_sums[HEAD_TILE_COUNT];
SumTile diagonal_offsets, maxima, denominators;

// `distance` is the group's first query minus the block's first key.
void update_maxima(int distance) {
    UNROLL(tile_row, STREAM_TILE_COUNT) {
        SumTile scores = compute_dot_products(query_tiles, FIRST_BLOCK, tile_row);
        UNROLL(index, COMPONENT_COUNT) {
            bool is_visible = COMPONENT(diagonal_offsets, index) <= float(distance) - float(tile_row * TILE_SIZE);
            float score = COMPONENT(scores, index);
            COMPONENT(maxima, index) = max(COMPONENT(maxima, index), is_visible ? score : LOWEST_FLOAT);
        }
    }
}

void add_values(int distance) {
    UNROLL(tile_row, STREAM_TILE_COUNT) {
        SumTile weights = compute_dot_products(query_tiles, FIRST_BLOCK, tile_row);
        UNROLL(index, COMPONENT_COUNT) {
            bool is_visible = COMPONENT(diagonal_offsets, index) <= float(distance) - float(tile_row * TILE_SIZE);
            COMPONENT(weights, index) = compute_probability(COMPONENT(weights, index), COMPONENT(maxima, index), is_visible);
            COMPONENT(denominators, index) += COMPONENT(weights, index);
        }
        add_weighted_rows(output_sums, weights, SECOND_BLOCK, tile_row);
    }
}

void main() {
    initialize_tiles();
    uint head_index = gl_WorkGroupID.x, first_query = get_first_query();
    Matrix query_head = select_query_head(queries, head_index);
    VISIT_OWNED_ROWS(query_head, query_head, first_query, false, { load_tile_row(query_tiles, FIRST_BLOCK, tile_row); })
    diagonal_offsets = compute_diagonal_offsets();
    maxima = fill_tile(LOWEST_FLOAT);
    VISIT_KEY_BLOCKS(head_index, first_query, false, update_maxima(distance))
    maxima = reduce_rows(maxima, true);
    UNROLL(index, COMPONENT_COUNT) COMPONENT(maxima, index) *= score_scale * LOG2_E;

    denominators = fill_tile(0);
    UNROLL(index, HEAD_TILE_COUNT) output_sums[index] = fill_tile(0);
    VISIT_KEY_BLOCKS(head_index, first_query, true, add_values(distance))
    SumTile factors = reduce_rows(denominators, false);
    UNROLL(index, COMPONENT_COUNT) {
        COMPONENT(maxima, index) += log2(COMPONENT(factors, index));
        COMPONENT(factors, index) = 1 / COMPONENT(factors, index);
    }
    store_statistic(head_index, 0, first_query, maxima);
    store_tile_row(select_query_head(outputs, head_index), first_query, output_sums, factors);
}
