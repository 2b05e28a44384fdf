// `hidden = silu(gate) * up`. The backward pass finds the gradient in `hidden`, and also replaces `gates` and `ups`
// with their gradients. Each invocation takes one vector.

layout(constant_id = 3) const bool IS_BACKWARD = false;

layout(push_constant) uniform Arguments {
    uint64_t hidden, gates, ups;
    uint vector_count;
};

void main() {
    uint index = get_global_index();
    if (index >= vector_count) return;
    uvec4 gate_vector = Vectors(gates).values[index], up_vector = Vectors(ups).values[index], hidden_vector = uvec4(0);
    if (IS_BACKWARD) hidden_vector = Vectors(hidden).values[index];
    float outputs[VECTOR_LENGTH], gate_gradients[VECTOR_LENGTH], up_gradients[VECTOR_LENGTH];
    UNROLL(lane, VECTOR_LENGTH) {
        float gate = get_lane(gate_vector, lane), up = get_lane(up_vector, lane), gradient = get_lane(hidden_vector, lane);
        float sigmoid = divide(1, add(1, compute_exp2(multiply(gate, -LOG2_E)))), silu = multiply(gate, sigmoid);
        outputs[lane] = multiply(silu, up);
        gate_gradients[lane] = gradient * up * fma(silu, 1 - sigmoid, sigmoid);
        up_gradients[lane] = gradient * silu;
    }
    Vectors(hidden).values[index] = encode_vector(outputs);
    if (IS_BACKWARD) {
        Vectors(gates).values[index] = encode_vector(gate_gradients);
        Vectors(ups).values[index] = encode_vector(up_gradients);
    }
}
