// Correctly rounded f32 operations, which give EXACT kernels the bits of the CPU. Vulkan guarantees neither a fused
// `fma` nor correct rounding, so the self-test checks both. Training passes use the device's fastest operations,
// and so need no f64.

#if defined(EXACT)
double get_power_of_two(int exponent) {
    return uint64BitsToDouble(uint64_t(1023 + exponent) << 52);
}

uint get_magnitude_bits(float value) {
    return floatBitsToUint(value) & 0x7fffffff;
}

double convert_to_double(float value) {
    uint magnitude = get_magnitude_bits(value);
    if (!FLUSHES_SUBNORMALS || magnitude >= 0x800000) return double(value);
    uint64_t sign_bit = uint64_t(floatBitsToUint(value) >> 31) << 63;
    return uint64BitsToDouble(doubleBitsToUint64(double(magnitude) * get_power_of_two(-149)) | sign_bit);
}

float round_to_float(double value) {
    precise double step_count = abs(value) * get_power_of_two(149);
    if (!FLUSHES_SUBNORMALS || !(step_count < get_power_of_two(23))) return float(value);
    // Adding 2^52 rounds to an integer, which the low mantissa bits then hold.
    precise double rounded = step_count + get_power_of_two(52);
    return uintBitsToFloat(uint(doubleBitsToUint64(rounded)) | uint(doubleBitsToUint64(value) >> 63) << 31);
}

// The product is exact in f64. Rounding the sum to odd makes the second rounding harmless.
float emulate_multiply_add(float left, float right, float addend) {
    precise double product = convert_to_double(left) * convert_to_double(right), term = convert_to_double(addend);
    precise double sum = product + term, rounded_term = sum - product;
    precise double error = (product - (sum - rounded_term)) + (term - rounded_term);
    uint64_t bits = doubleBitsToUint64(sum);
    if (abs(error) > 0) bits = (bits - ((bits ^ doubleBitsToUint64(error)) >> 63)) | 1;
    return round_to_float(uint64BitsToDouble(bits));
}

float multiply_add(float left, float right, float addend) {
    precise float result = fma(left, right, addend);
    // Subtracting 1 makes zeros the largest magnitudes.
    uint smallest = min(min(get_magnitude_bits(left) - 1, get_magnitude_bits(right) - 1), get_magnitude_bits(addend) - 1);
    if (!FLUSHES_SUBNORMALS || min(smallest, get_magnitude_bits(result)) > 0x800000) return result;
    return emulate_multiply_add(left, right, addend);
}

// f64 has more than twice the digits of f32, so the next four operations may round twice.
float add(float left, float right) {
    precise double wide = convert_to_double(left) + convert_to_double(right);
    precise float result = left + right;
    return FLUSHES_SUBNORMALS ? round_to_float(wide) : result;
}

float multiply(float left, float right) {
    precise double wide = convert_to_double(left) * convert_to_double(right);
    precise float result = left * right;
    return FLUSHES_SUBNORMALS ? round_to_float(wide) : result;
}

float divide(float dividend, float divisor) {
    precise double quotient = convert_to_double(dividend) / convert_to_double(divisor);
    return round_to_float(quotient);
}

float compute_square_root(float value) {
    precise double root = sqrt(convert_to_double(value));
    return round_to_float(root);
}

// The polynomial of the CPU's `Vector::compute_exp2`. Subnormals cannot affect its result.
float compute_exp2(float exponent) {
    const float ROUNDING_OFFSET = 12582912.0 + 127.0;
    const float COEFFICIENTS[7] = {1.540353e-4, 1.3333558e-3, 9.618129e-3, 5.550411e-2, 0.2402265, 0.69314718056, 1.0};
    float clamped = exponent < -100 ? -100 : exponent > 100 ? 100 : exponent;
    precise float shifted = clamped + ROUNDING_OFFSET, fraction = clamped - (shifted - ROUNDING_OFFSET);
    precise float polynomial = COEFFICIENTS[0];
    UNROLL(index, 6) polynomial = fma(polynomial, fraction, COEFFICIENTS[index + 1]);
    precise float result = polynomial * uintBitsToFloat(floatBitsToUint(shifted) << 23);
    return result;
}
#else
#define multiply_add(left, right, addend) fma(float(left), float(right), float(addend))
#define add(left, right) ((left) + (right))
#define multiply(left, right) ((left) * (right))
#define divide(dividend, divisor) ((dividend) / (divisor))
#define compute_square_root sqrt
#define compute_exp2 exp2
#endif

// A device that flushes subnormals may also do so in a negation.
float negate(float value) {
    return uintBitsToFloat(floatBitsToUint(value) ^ 0x80000000);
}
