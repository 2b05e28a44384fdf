// Indices and elements. A kernel is compiled for one element type: F32, F16 or BF16.

#if defined(F32)
#define ELEMENT_SIZE 4
#else
#define ELEMENT_SIZE 2
#endif

// Whether the device flushes f32 subnormals to zero, so that operations near them must go through f64.
layout(constant_id = 1) const bool FLUSHES_SUBNORMALS = false;
// The size of the kernel's one shared array, in units of 16 bytes.
layout(constant_id = 2) const uint SHARED_VECTOR_COUNT = 1;

// The elements in 16 bytes.
const uint VECTOR_LENGTH = 16 / ELEMENT_SIZE;
const float LOG2_E = 1.44269504088896340736;
const float LOWEST_FLOAT = -3.40282346638528859812e38;

// A one-dimensional launch is folded into two dimensions, each of which may be limited to 65,535 workgroups.
uint get_workgroup_index() {
    return gl_WorkGroupID.y * gl_NumWorkGroups.x + gl_WorkGroupID.x;
}

uint get_global_index() {
    return get_workgroup_index() * WORKGROUP_SIZE + INVOCATION_INDEX;
}

#if defined(F32)
uint load_bits(uint64_t address, uint index) {
    return Words(address).values[index];
}

float load_element(uint64_t address, uint index) {
    return Floats(address).values[index];
}

void store_element(uint64_t address, uint index, float value) {
    Floats(address).values[index] = value;
}
#else
uint load_bits(uint64_t address, uint index) {
    return uint(HalfWords(address).values[index]);
}

float load_element(uint64_t address, uint index) {
    return decode_pair(load_bits(address, index)).x;
}

void store_element(uint64_t address, uint index, float value) {
    HalfWords(address).values[index] = uint16_t(encode_pair(vec2(value, 0)));
}
#endif

float get_lane(uvec4 vector, uint lane) {
#if defined(F32)
    return uintBitsToFloat(vector[lane]);
#else
    vec2 pair = decode_pair(vector[lane / 2]);
    return lane % 2 == 0 ? pair.x : pair.y;
#endif
}

uvec4 encode_vector(float lanes[VECTOR_LENGTH]) {
    uvec4 vector;
#if defined(F32)
    UNROLL(index, 4) vector[index] = floatBitsToUint(lanes[index]);
#else
    UNROLL(index, 4) vector[index] = encode_pair(vec2(lanes[2 * index], lanes[2 * index + 1]));
#endif
    return vector;
}
