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

#if defined(BF16)
uint encode_pair(vec2 pair) {
    return pack32(bfloat16BitsToUintEXT(bf16vec2(pair)));
}

vec2 decode_pair(uint bits) {
    return uintBitsToFloat(uvec2(bits << 16, bits & 0xffff0000));
}
#elif defined(F16)
// A driver may round toward zero, which turns an overflow into 65,504. Infinity converts exactly in every rounding mode.
float expose_overflow(float value) {
    uint bits = floatBitsToUint(value);
    return abs(value) >= 65520.0 ? uintBitsToFloat((bits & 0x80000000u) | 0x7f800000u) : value;
}

uint encode_pair(vec2 pair) {
    return packHalf2x16(vec2(expose_overflow(pair.x), expose_overflow(pair.y)));
}

#define decode_pair unpackHalf2x16
#endif
