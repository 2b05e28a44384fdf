// The CPU's `compute_squared_norm`: 32 sequential f64 sums. One workgroup runs them, and all of it loads their terms.

layout(push_constant) uniform Arguments {
    // `sums` receives the 32 sums, and then that of the values after the last whole chunk of 32.
    uint64_t values, sums;
    uint count;
};

const uint LANE_COUNT = 32, BATCH_LENGTH = 4 * SHARED_VECTOR_COUNT, REGISTER_COUNT = BATCH_LENGTH / WORKGROUP_SIZE;

shared float shared_floats[BATCH_LENGTH];
float registers[REGISTER_COUNT];

void fetch_batch(uint start, uint end) {
    UNROLL(slot, REGISTER_COUNT) {
        uint index = start + slot * WORKGROUP_SIZE + INVOCATION_INDEX;
        registers[slot] = 0;
        if (index < end) registers[slot] = load_element(values, index);
    }
}

// The square of an f32 is exact in f64, so fusing does not change the sum.
double add_square(double sum, float value) {
    precise double result = fma(convert_to_double(value), convert_to_double(value), sum);
    return result;
}

void main() {
    uint whole_count = count - count % LANE_COUNT, lane = INVOCATION_INDEX;
    double sum = 0;
    fetch_batch(0, whole_count);
    for (uint start = 0; start < whole_count; start += BATCH_LENGTH) {
        barrier();
        UNROLL(slot, REGISTER_COUNT) shared_floats[slot * WORKGROUP_SIZE + INVOCATION_INDEX] = registers[slot];
        barrier();
        fetch_batch(start + BATCH_LENGTH, whole_count);
        if (lane < LANE_COUNT) {
            for (uint offset = lane; offset < BATCH_LENGTH; offset += 16 * LANE_COUNT) {
                UNROLL(step, 16) sum = add_square(sum, shared_floats[offset + step * LANE_COUNT]);
            }
        }
    }
    if (lane > LANE_COUNT) return;
    if (lane == LANE_COUNT) {
        for (uint index = whole_count; index < count; index++) sum = add_square(sum, load_element(values, index));
    }
    UNROLL(word, 2) Words(sums).values[2 * lane + word] = uint(doubleBitsToUint64(sum) >> (32 * word));
}
