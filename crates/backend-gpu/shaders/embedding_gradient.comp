// Adds each row of `gradients` to its token's row of `sums`, in ascending order of the rows.

layout(push_constant) uniform Arguments {
    // `entries` are pairs of a token and a row, sorted.
    uint64_t sums, gradients, entries;
    uint row_count, width;
    float factor;
};

uint get_token(uint entry) {
    return entry < row_count ? Words(entries).values[2 * entry] : ~0u;
}

void main() {
    uint entry = get_global_index() / width, column = get_global_index() % width, token = get_token(entry);
    if (entry >= row_count || get_token(entry - 1) == token) return;
    float sum = load_element(sums, token * width + column);
    for (; get_token(entry) == token; entry++) {
        sum += factor * load_element(gradients, Words(entries).values[2 * entry + 1] * width + column);
    }
    store_element(sums, token * width + column, sum);
}
