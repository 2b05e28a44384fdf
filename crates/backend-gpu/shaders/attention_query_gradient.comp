// The gradient of attention's queries. It also completes the statistics, for the gradients of the keys and values.

#include "attention.glsl"

LeftTile query_tiles[HEAD_TILE_COUNT], gradient_tiles[HEAD_TILE_COUNT];
SumTile gradient_sums[HEAD_TILE_COUNT];
SumTile diagonal_offsets, log_denominators, output_products;

void add_keys(int distance) {
    UNROLL(tile_row, STREAM_TILE_COUNT) {
        SumTile scores = compute_dot_products(query_tiles, FIRST_BLOCK, tile_row);
        SumTile weights = compute_dot_products(gradient_tiles, SECOND_BLOCK, tile_row);
        UNROLL(index, COMPONENT_COUNT) {
            bool is_visible = COMPONENT(diagonal_offsets, index) <= float(distance) - float(tile_row * TILE_SIZE);
            float probability = compute_probability(COMPONENT(scores, index), COMPONENT(log_denominators, index), is_visible);
            COMPONENT(weights, index) = probability * (COMPONENT(weights, index) - COMPONENT(output_products, index));
        }
        add_weighted_rows(gradient_sums, weights, FIRST_BLOCK, tile_row);
    }
}

void main() {
    initialize_tiles();
    uint head_index = gl_WorkGroupID.x, first_query = get_first_query();
    Matrix query_head = select_query_head(queries, head_index), output_head = select_query_head(outputs, head_index);
    VISIT_OWNED_ROWS(query_head, query_head, first_query, false, { load_tile_row(query_tiles, FIRST_BLOCK, tile_row); })
    VISIT_OWNED_ROWS(select_query_head(output_gradients, head_index), output_head, first_query, true, {
        load_tile_row(gradient_tiles, FIRST_BLOCK, tile_row);
        output_products = compute_dot_products(gradient_tiles, SECOND_BLOCK, tile_row);
    })
    diagonal_offsets = compute_diagonal_offsets();
    SumTile positions = load_positions();
    UNROLL(index, COMPONENT_COUNT) {
        if (COMPONENT(diagonal_offsets, index) != 0) COMPONENT(output_products, index) = 0;
        uint query = first_query + GROUP_INDEX * TILE_SIZE + uint(COMPONENT(positions, index)) / TILE_SIZE;
        uint offset = 2 * (head_index * sequence_length + min(query, sequence_length - 1));
        COMPONENT(log_denominators, index) = Floats(statistics).values[offset];
    }
    output_products = reduce_rows(output_products, false);
    store_statistic(head_index, 1, first_query, output_products);

    UNROLL(index, HEAD_TILE_COUNT) gradient_sums[index] = fill_tile(0);
    VISIT_KEY_BLOCKS(head_index, first_query, true, add_keys(distance))
    store_tile_row(select_query_head(query_gradients, head_index), first_query, gradient_sums, fill_tile(score_scale));
}
