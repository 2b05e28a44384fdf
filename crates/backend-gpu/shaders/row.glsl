// Reductions of one row by one workgroup. With 16 invocations they have the order of the CPU's vectors.

shared float shared_floats[4 * SHARED_VECTOR_COUNT];

#define VISIT_COLUMNS(column, count) for (uint column = INVOCATION_INDEX; column < (count); column += WORKGROUP_SIZE)

// Returns the maximum or the sum of all invocations' values.
float reduce_values(float value, bool is_maximum) {
    barrier();
    shared_floats[INVOCATION_INDEX] = value;
    for (uint distance = WORKGROUP_SIZE / 2; distance > 0; distance /= 2) {
        barrier();
        if (INVOCATION_INDEX < distance) {
            float other = shared_floats[INVOCATION_INDEX + distance];
            shared_floats[INVOCATION_INDEX] = value = is_maximum ? max(value, other) : add(value, other);
        }
    }
    barrier();
    return shared_floats[0];
}

// The numerators `2^(exponent_scale * (score - maximum))` of one row of f32 scores, and their sum.
struct Softmax {
    uint64_t scores;
    float exponent_scale, maximum, sum;
};

float compute_numerator(Softmax softmax, uint column) {
    float difference = add(Floats(softmax.scores).values[column], negate(softmax.maximum));
    return compute_exp2(multiply(difference, softmax.exponent_scale));
}

Softmax compute_softmax(uint64_t scores, uint length, float scale) {
    Softmax softmax = Softmax(scores, multiply(scale, LOG2_E), LOWEST_FLOAT, 0.0f);
    VISIT_COLUMNS(column, length) softmax.maximum = max(softmax.maximum, Floats(scores).values[column]);
    softmax.maximum = reduce_values(softmax.maximum, true);
    VISIT_COLUMNS(column, length) softmax.sum = add(softmax.sum, compute_numerator(softmax, column));
    softmax.sum = reduce_values(softmax.sum, false);
    return softmax;
}
