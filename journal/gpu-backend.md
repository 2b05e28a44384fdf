# The GPU backend

Volunteers have GPUs of several vendors and only their graphics drivers. CI has no GPU and two cores. A stage needs
25 TFLOP/s to fill its link, and GPU and CPU replicas must keep equal digests.

## The stack

The plan was CubeCL with cubek. An earlier trial had found a cold build of 24 CPU-minutes, no grouped-query attention
and a CUDA runtime that does not build. Attention, the exact products and the CUDA path would all have been ours anyway,
so it was not built. The kernels are GLSL, compiled by the `glslang` crate and launched through `ash`. They take buffer
addresses as push constants, which needs no descriptors and is also CUDA's calling convention.

One product of 4,096 x 4,096 x 14,336 on an H200 (driver 580) decided the rest. TFLOP/s, for row-major operands:

| Kernel | Block, tiles a subgroup, shared buffers | bf16 | Right transposed | Left transposed |
| --- | --- | --- | --- | --- |
| `KHR_cooperative_matrix` | 128 x 128 x 32, 4 x 4, 2 | 146 | 141 | 134 |
| | 128 x 128 x 64, 4 x 4, 1 | 211 | 251 | 186 |
| | 128 x 128 x 64, 4 x 2, 1 | 242 | 204 | 188 |
| | **128 x 256 x 32, 4 x 4, 1** | 251 | 226 | 211 |
| `NV_cooperative_matrix2` | best of eight | 241 | 237 | 224 |
| f32 chains, same source | 128 x 128 x 16, 2 x 2, 2 | 34 | 25 | 44 |

The guess that NVIDIA's second extension would be much faster was wrong. These figures are a quarter of the H200's
nominal rate, so there is a CUDA path. It compiles the same files with NVRTC at run time. Committed PTX would have spared users
that library, but every combination of constants would be a generated file, and the fast products need cuBLAS anyway.
Without the libraries a node uses Vulkan, which is far above the link's need.

## The CPU's bits

- `fma`, and division and square roots through f64, matched the CPU on 65,536 random cases on both lavapipe and NVIDIA.
- Both flush f32 subnormals. With the `DenormPreserve` mode, NVIDIA keeps them in sums and products but still flushes
  them in `fma` (61,770 of 65,536 cases wrong). Flushing on the CPU too would change how stored updates replay.
  Element-wise kernels therefore go through f64, with no case wrong. A product tracks its operands' smallest exponents,
  and repeats a block in f64 only if a partial sum could be subnormal.
- Inference could have used matrix units, at the price of probes that depend on the route. It uses the exact kernels,
  since a stage's decoding time is small beside one network hop.
- Folds stay on the CPU: a driver may copy a transform to memory that cannot be zeroized.

## Attention

Cooperative matrices hide which invocation holds an element, so a running maximum would cost a trip through shared
memory for every block. The forward kernel subtracts nothing in a first sweep, which bf16's range nearly always allows,
and repeats with the true maxima otherwise. The backward pass is two kernels that both recompute the scores: seven
products instead of five, but no atomics. On Hopper the same kernels use `wgmma`. No GPU was available to time any of this.

## Traps

- lavapipe treats a subgroup's control barrier as the workgroup's. Attention, whose subgroups skip different blocks, was
  wrong by 50% until narrow subgroups used a memory barrier instead.
- lavapipe needed over 90 s to compile attention with hardware's block sizes and heads of 128.
- NVRTC 13.0 never finished a kernel whose pointers came from `__cvta_global_to_generic`. A cast works.

## Volunteers' cards

These faults came from a mock loader, drivers' compilers and specifications. The fixes have run only on lavapipe:
every attempt to obtain a GPU machine failed.

| Fault | Choice | Rejected |
| --- | --- | --- |
| Tapes were kept below 60% of the whole heap | Keep one only while the stage's whole estimate is still available, by the driver's budget | A lower fixed share, which would still ignore other programs |
| A submission held up to 13.6 TFLOP | Count operations, and halve larger products along their output, which keeps the bits | Splitting the inner dimension, which changes f32 sums |
| One f16 overflow meant f32 for good | Dynamic scaling. The tape keeps its input, so the pass is repeated at once | Failing the job, which costs a retry interval |
| Fused f32 attention spilled 2,700 to 7,900 registers | Products with each head's scores, and one row kernel | Spreading an f32 tile over a subgroup: a third tile format that no GPU was available to tune |
| Every f32 kernel needed f64 | A second f32 variant for the passes, which need not have the CPU's bits | |
| Intel Arc has no square tiles | It trains in f32 | Composing 16 x 16 tiles from smaller ones, whose register use only hardware could judge |
| The capacity check counted a Vulkan 1.2 card, and a card's whole heap | Open the driver, and read its budget | Filtering by version, which misses other missing features |
| `cudarc` panics on a driver without `cuDeviceGetUuid_v2` | List no CUDA device below driver 12.0, which NVRTC 12's code needs anyway. Only compiled | Probing each symbol |
| cuBLAS may add partial sums in bf16 | Its math mode forbids that. Only compiled | |
