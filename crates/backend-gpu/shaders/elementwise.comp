// The element-wise operations of an update, on every `stride`th value.

layout(push_constant) uniform Arguments {
    uint64_t values, operands;
    uint count, stride, operation;
    float parameter;
};

// The values of `ElementOperation`.
const uint SCALE = 0, ADD_CONSTANT = 1, ADD_SCALED = 2;

void main() {
    uint index = get_global_index() * stride;
    if (get_global_index() >= count) return;
    float value = load_element(values, index);
    if (operation == SCALE) {
        value = multiply(value, parameter);
    } else if (operation == ADD_CONSTANT) {
        value = add(value, parameter);
    } else if (operation == ADD_SCALED) {
        value = add(value, multiply(parameter, load_element(operands, index)));
    } else {
        // `operands` is the momentum in bf16, which is rounded to nearest, ties to even.
        float momentum = add(multiply(parameter, uintBitsToFloat(uint(HalfWords(operands).values[index]) << 16)), value);
        uint bits = floatBitsToUint(momentum);
        HalfWords(operands).values[index] = uint16_t((bits + 0x7fff + (bits >> 16 & 1)) >> 16);
        value = add(value, multiply(parameter, momentum));
    }
    store_element(values, index, value);
}
