// The gradient of attention's queries. It also completes the statistics, for the gradients of the keys and values.

#include "attention.glsl"

SumTile gradient_sums[HEAD_TILE_COUNT];
SumTile log_denominators, output_products;

void add_keys(int distance) {
    VISIT_STEPS(step) {
        SumTile scores[STEP_TILE_COUNT], weights[STEP_TILE_COUNT];
        compute_dot_products(scores, FIRST_BLOCK, FIRST_BLOCK, step);
        compute_dot_products(weights, SECOND_BLOCK, SECOND_BLOCK, step);
        VISIT_SCORES(tile, index) {
            bool is_visible = COMPONENT(diagonal_offsets, index) <= find_diagonal(distance, step, tile);
            float score = COMPONENT(scores[tile], index), weight = COMPONENT(weights[tile], index);
            float probability = compute_probability(score, COMPONENT(log_denominators, index), is_visible);
            COMPONENT(weights[tile], index) = probability * (weight - COMPONENT(output_products, index));
        }
        add_weighted_rows(gradient_sums, weights, FIRST_BLOCK, step);
    }
}

// The blocks hold the outputs and their gradients.
void keep_output_gradients(uint tile_row) {
    keep_rows(SECOND_BLOCK, tile_row);
    SumTile products[STEP_TILE_COUNT];
    compute_dot_products(products, SECOND_BLOCK, FIRST_BLOCK, tile_row / STEP_TILE_COUNT);
    output_products = fill_tile(0);
    VISIT_SCORES(tile, index) {
        bool is_diagonal = tile == tile_row % STEP_TILE_COUNT && COMPONENT(diagonal_offsets, index) == 0;
        COMPONENT(output_products, index) += is_diagonal ? COMPONENT(products[tile], index) : 0;
    }
}

void main() {
    initialize_tiles();
    uint head_index = gl_WorkGroupID.x, first_query = get_first_query();
    Matrix query_head = select_query_head(queries, head_index), output_head = select_query_head(outputs, head_index);
    Matrix gradient_head = select_query_head(output_gradients, head_index);
    diagonal_offsets = compute_diagonal_offsets();
    VISIT_OWNED_ROWS(query_head, query_head, first_query, false, { keep_rows(FIRST_BLOCK, tile_row); })
    VISIT_OWNED_ROWS(output_head, gradient_head, first_query, true, { keep_output_gradients(tile_row); })
    UNROLL(index, COMPONENT_COUNT) {
        uint query = first_query + GROUP_INDEX * TILE_SIZE + get_component_row(index);
        uint offset = 2 * (head_index * sequence_length + min(query, sequence_length - 1));
        COMPONENT(log_denominators, index) = Floats(statistics).values[offset];
    }
    output_products = reduce_rows(output_products, false);
    store_statistic(head_index, 1, first_query, output_products);

    UNROLL(index, HEAD_TILE_COUNT) gradient_sums[index] = fill_tile(0);
    VISIT_KEY_BLOCKS(head_index, first_query, true, add_keys(distance))
    store_tile_row(select_query_head(query_gradients, head_index), first_query, gradient_sums, fill_tile(score_scale));
}
