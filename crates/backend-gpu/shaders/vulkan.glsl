// The definitions with which a kernel compiles for Vulkan. `cuda.cuh` has their counterparts.

#extension GL_EXT_buffer_reference : require
#extension GL_EXT_control_flow_attributes : require
#extension GL_EXT_shader_16bit_storage : require
#extension GL_EXT_shader_explicit_arithmetic_types : require
#extension GL_KHR_shader_subgroup_basic : require

#if !defined(F32)
#extension GL_KHR_cooperative_matrix : require
#extension GL_KHR_memory_scope_semantics : require
#if defined(BF16)
#extension GL_EXT_bfloat16 : require
#define Element bfloat16_t
#else
#define Element float16_t
#endif
#endif

layout(local_size_x_id = 0) in;
#define WORKGROUP_SIZE gl_WorkGroupSize.x
#define INVOCATION_INDEX gl_LocalInvocationID.x
#define UNROLL(index, count) [[unroll]] for (uint index = 0; index < (count); index++)
// For code that is off the critical path, and that software drivers would take seconds to compile if it were unrolled.
#define LOOP(index, count) [[dont_unroll]] for (uint index = 0; index < (count); index++)

layout(buffer_reference, buffer_reference_align = 4) buffer Floats { float values[]; };
layout(buffer_reference, buffer_reference_align = 4) buffer Words { uint values[]; };
layout(buffer_reference, buffer_reference_align = 2) buffer HalfWords { uint16_t values[]; };
layout(buffer_reference, buffer_reference_align = 16) buffer Vectors { uvec4 values[]; };

#if !defined(F32)
// Returns the nearest value of the element type, which converts exactly in every rounding mode. A driver may round toward
// zero, which would shrink every operand, and turn an overflow of f16 into 65,504.
float round_element(float value) {
#if defined(BF16)
    const uint DROPPED_BIT_COUNT = 16, OVERFLOW_BITS = 0x7f800000u;
#else
    const uint DROPPED_BIT_COUNT = 13, OVERFLOW_BITS = 0x47800000u;
#endif
    const uint DROPPED_MASK = (1u << DROPPED_BIT_COUNT) - 1, INFINITY_BITS = 0x7f800000u, NAN_BITS = 0x7fc00000u;
    uint bits = floatBitsToUint(value), magnitude = bits & 0x7fffffffu;
    uint rounded = (magnitude + DROPPED_MASK / 2 + (magnitude >> DROPPED_BIT_COUNT & 1)) & ~DROPPED_MASK;
    rounded = magnitude > INFINITY_BITS ? NAN_BITS : rounded >= OVERFLOW_BITS ? INFINITY_BITS : rounded;
    return uintBitsToFloat(bits & 0x80000000u | rounded);
}
#endif

#if defined(BF16)
uint encode_pair(vec2 pair) {
    return floatBitsToUint(round_element(pair.x)) >> 16 | floatBitsToUint(round_element(pair.y));
}

vec2 decode_pair(uint bits) {
    return uintBitsToFloat(uvec2(bits << 16, bits & 0xffff0000));
}
#elif defined(F16)
uint encode_pair(vec2 pair) {
    return packHalf2x16(vec2(round_element(pair.x), round_element(pair.y)));
}

#define decode_pair unpackHalf2x16
#endif
