// Attention's forward pass. A running maximum of the scores would need a reduction across invocations for every block.
// Instead the first sweep over the keys subtracts nothing and finds the maxima, and a second one follows only if they
// are too far from 0. f16 always needs it, so its first sweep skips the values.

#include "attention.glsl"

#if defined(F16)
const bool HAS_WIDE_RANGE = false;
#else
const bool HAS_WIDE_RANGE = true;
#endif
// The largest binary exponent of a query's largest weight that leaves room for the sums and for smaller weights.
const float MAX_WEIGHT_EXPONENT = 64;

SumTile output_sums[HEAD_TILE_COUNT];
SumTile maxima, exponent_offsets, denominators;

void add_values(int distance, bool has_values) {
    VISIT_STEPS(step) {
        SumTile weights[STEP_TILE_COUNT];
        compute_dot_products(weights, FIRST_BLOCK, FIRST_BLOCK, step);
        VISIT_SCORES(tile, index) {
            float score = COMPONENT(weights[tile], index);
            score = COMPONENT(diagonal_offsets, index) <= find_diagonal(distance, step, tile) ? score : LOWEST_FLOAT / 2;
            COMPONENT(maxima, index) = max(COMPONENT(maxima, index), score);
            COMPONENT(weights[tile], index) = compute_probability(score, COMPONENT(exponent_offsets, index), true);
            COMPONENT(denominators, index) += COMPONENT(weights[tile], index);
        }
        if (has_values) add_weighted_rows(output_sums, weights, SECOND_BLOCK, step);
    }
}

// Returns whether `condition` holds in any invocation of the workgroup.
bool is_true_anywhere(bool condition) {
    if (INVOCATION_INDEX == 0) shared_vectors[STATISTICS_OFFSET][0] = 0;
    barrier();
    if (condition) shared_vectors[STATISTICS_OFFSET][0] = 1;
    barrier();
    return shared_vectors[STATISTICS_OFFSET][0] != 0;
}

void main() {
    initialize_tiles();
    uint head_index = gl_WorkGroupID.x, first_query = get_first_query();
    Matrix query_head = select_query_head(queries, head_index);
    VISIT_OWNED_ROWS(query_head, query_head, first_query, false, { keep_rows(FIRST_BLOCK, tile_row); })
    diagonal_offsets = compute_diagonal_offsets();
    maxima = fill_tile(LOWEST_FLOAT);
    exponent_offsets = fill_tile(0);
    for (bool is_first_sweep = true;; is_first_sweep = false) {
        bool has_values = HAS_WIDE_RANGE || !is_first_sweep, is_out_of_range = !has_values;
        denominators = fill_tile(0);
        UNROLL(index, HEAD_TILE_COUNT) output_sums[index] = fill_tile(0);
        VISIT_KEY_BLOCKS(head_index, first_query, has_values, add_values(distance, has_values))
        if (!is_first_sweep) break;
        SumTile exponents = reduce_rows(maxima, true);
        UNROLL(index, COMPONENT_COUNT) {
            COMPONENT(exponents, index) *= score_scale * LOG2_E;
            if (abs(COMPONENT(exponents, index)) > MAX_WEIGHT_EXPONENT) is_out_of_range = true;
        }
        if (!is_true_anywhere(is_out_of_range)) break;
        exponent_offsets = exponents;
    }
    SumTile factors = reduce_rows(denominators, false);
    UNROLL(index, COMPONENT_COUNT) {
        COMPONENT(exponent_offsets, index) += log2(COMPONENT(factors, index));
        COMPONENT(factors, index) = 1 / COMPONENT(factors, index);
    }
    store_statistic(head_index, 0, first_query, exponent_offsets);
    store_tile_row(select_query_head(outputs, head_index), first_query, output_sums, factors);
}
