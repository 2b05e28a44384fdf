// The rotary embedding. Each invocation rotates one pair of elements.

layout(push_constant) uniform Arguments {
    uint64_t rows, table;
    uint pair_count, heads_per_row, half_width, position_count, is_inverse;
};

void main() {
    uint head_index = get_global_index() / half_width, column = get_global_index() % half_width;
    if (get_global_index() >= pair_count) return;
    uint entry = head_index / heads_per_row % position_count * 2 * half_width + column;
    float cosine = Floats(table).values[entry], sine = Floats(table).values[entry + half_width];
    if (is_inverse != 0) sine = negate(sine);
    uint index = head_index * 2 * half_width + column;
    float low = load_element(rows, index), high = load_element(rows, index + half_width);
    store_element(rows, index, add(multiply(low, cosine), negate(multiply(high, sine))));
    store_element(rows, index + half_width, add(multiply(high, cosine), multiply(low, sine)));
}
