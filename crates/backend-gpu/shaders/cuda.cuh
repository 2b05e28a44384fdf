// The subset of GLSL that the kernels use, in CUDA C++, and 16-bit tiles on the `mma` instruction.

using uint = unsigned int;
using uint16_t = unsigned short;
using uint64_t = unsigned long long;

// The compiler options forbid the contraction of a product and a sum, and arrays are passed by address.
#define precise
#define inout
#define barrier __syncthreads
#define gl_WorkGroupID blockIdx
#define gl_NumWorkGroups gridDim
#define INVOCATION_INDEX threadIdx.x
#define UNROLL(index, count) _Pragma("unroll") for (uint index = 0; index < (count); index++)
#define LOOP UNROLL

template <class T, uint LENGTH> struct alignas(16) Vector {
    T components[LENGTH];
    Vector() = default;
    explicit Vector(T value) { UNROLL(index, LENGTH) components[index] = value; }
    T& operator[](uint index) { return components[index]; }
};

template <class T> struct Pointer {
    T* values;
    explicit Pointer(uint64_t address) : values((T*)address) { __builtin_assume(__isGlobal(values)); }
};

struct vec2 { float x, y; };
struct uvec2 { uint x, y; };
using vec4 = Vector<float, 4>;
using uvec4 = Vector<uint, 4>;
using mat4 = Vector<vec4, 4>;
using Floats = Pointer<float>;
using Words = Pointer<uint>;
using HalfWords = Pointer<uint16_t>;
using Vectors = Pointer<uvec4>;

extern __shared__ __align__(1024) uvec4 shared_vectors[];
extern __shared__ float shared_floats[];

uint floatBitsToUint(float value) { return __float_as_uint(value); }
float uintBitsToFloat(uint bits) { return __uint_as_float(bits); }
uint64_t doubleBitsToUint64(double value) { return __double_as_longlong(value); }
double uint64BitsToDouble(uint64_t bits) { return __longlong_as_double(bits); }

#define MAP_COMPONENTS(Result, expression) { Result result; UNROLL(index, 4) result[index] = expression; return result; }
uvec4 floatBitsToUint(vec4 values) MAP_COMPONENTS(uvec4, floatBitsToUint(values[index]))
vec4 uintBitsToFloat(uvec4 bits) MAP_COMPONENTS(vec4, uintBitsToFloat(bits[index]))
vec4 fma(vec4 left, vec4 right, vec4 addend) MAP_COMPONENTS(vec4, fma(left[index], right[index], addend[index]))

#define exp2 approximate_exp2
float approximate_exp2(float value) {
    asm("ex2.approx.ftz.f32 %0, %0;" : "+f"(value));
    return value;
}

#if defined(BF16)
uint encode_pair(vec2 pair) {
    uint bits;
    asm("cvt.rn.bf16x2.f32 %0, %1, %2;" : "=r"(bits) : "f"(pair.y), "f"(pair.x));
    return bits;
}

vec2 decode_pair(uint bits) {
    return {uintBitsToFloat(bits << 16), uintBitsToFloat(bits & 0xffff0000)};
}

// A tile has four quadrants of 8 x 8 in column-major order, and a thread holds two adjacent components of each.
template <bool IS_RIGHT> struct OperandTile { uint pairs[4]; };
using LeftTile = OperandTile<false>;
using RightTile = OperandTile<true>;
using SumTile = Vector<float, 8>;

#define GROUP_INDEX (threadIdx.x / 32)
#define COMPONENT_COUNT 8
#define COMPONENT(tile, index) tile[index]
#define LOAD_TILE load_tile
#define fill_tile SumTile
#define initialize_tiles()
#define synchronize_group __syncwarp

uint get_component_row(uint index) { return threadIdx.x % 32 / 4 + index / 2 % 2 * 8; }
uint get_component_column(uint index) { return threadIdx.x % 4 * 2 + index % 2 + index / 4 * 8; }

uint get_pair_offset(uint quadrant, uint stride) {
    return get_component_row(2 * quadrant) * stride + get_component_column(2 * quadrant);
}

template <bool IS_RIGHT> void load_tile(OperandTile<IS_RIGHT>& tile, uint offset, uint stride, bool is_transposed) {
    uint low_bit = threadIdx.x / 8 % 2, high_bit = threadIdx.x / 16 % 2;
    uint row = threadIdx.x % 8 + 8 * (is_transposed ? high_bit : low_bit), vector = is_transposed ? low_bit : high_bit;
    uint address = uint(__cvta_generic_to_shared(shared_vectors)) + 16 * (offset + row * stride + vector);
#define LOAD_QUADRANTS(modifier) asm volatile("ldmatrix.sync.aligned.m8n8.x4" modifier ".shared.b16 {%0, %1, %2, %3}, [%4];" \
    : "=r"(tile.pairs[0]), "=r"(tile.pairs[1]), "=r"(tile.pairs[2]), "=r"(tile.pairs[3]) : "r"(address))
    if (is_transposed != IS_RIGHT) LOAD_QUADRANTS(".trans"); else LOAD_QUADRANTS("");
}

SumTile multiply_tiles(LeftTile left, RightTile right, SumTile sum) {
    UNROLL(half, 2) {
        asm("mma.sync.aligned.m16n8k16.row.col.f32.bf16.bf16.f32 {%0, %1, %2, %3}, {%4, %5, %6, %7}, {%8, %9}, {%0, %1, %2, %3};"
            : "+f"(sum[4 * half]), "+f"(sum[4 * half + 1]), "+f"(sum[4 * half + 2]), "+f"(sum[4 * half + 3])
            : "r"(left.pairs[0]), "r"(left.pairs[1]), "r"(left.pairs[2]), "r"(left.pairs[3]),
              "r"(right.pairs[2 * half]), "r"(right.pairs[2 * half + 1]));
    }
    return sum;
}

LeftTile convert_to_left(SumTile tile, uint) {
    LeftTile left;
    UNROLL(quadrant, 4) left.pairs[quadrant] = encode_pair({tile[2 * quadrant], tile[2 * quadrant + 1]});
    return left;
}

void share_sums(SumTile tile, uint offset, uint stride) {
    UNROLL(index, 8) {
        uint position = get_pair_offset(index / 2, 4 * stride) + index % 2;
        shared_vectors[offset + position / 4][position % 4] = floatBitsToUint(tile[index]);
    }
}

SumTile read_sums(uint64_t address, uint offset, uint stride) {
    SumTile tile;
    UNROLL(index, 8) tile[index] = Floats(address).values[offset + get_pair_offset(index / 2, stride) + index % 2];
    return tile;
}

void write_sums(SumTile tile, uint64_t address, uint offset, uint stride) {
    UNROLL(index, 8) Floats(address).values[offset + get_pair_offset(index / 2, stride) + index % 2] = tile[index];
}

void write_tile(SumTile tile, uint64_t address, uint offset, uint stride) {
    LeftTile rounded = convert_to_left(tile, 0);
    UNROLL(quadrant, 4) Words(address).values[(offset + get_pair_offset(quadrant, stride)) / 2] = rounded.pairs[quadrant];
}
#endif
