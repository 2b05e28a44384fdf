# Details of devices and kernels

The exact rules and measurements behind the [devices](../../docs/reference/devices.md), as of 0.5.0. Measurements are of earlier builds.

| `--device` | Effect |
| --- | --- |
| `auto` (default) | The first device that passes its self-test, among discrete GPUs and then integrated ones with matrix units, with CUDA before Vulkan. A stage of at most 4,194,304 weights stays on the CPU and loads no driver. |
| `gpu`, `gpu:INDEX`, an ID | That device, for a stage of any size; `gpu` is `gpu:0`. It may be a software driver. The command fails if the device is missing or its passes are wrong. |
| `cpu` | Loads no driver. |

A node stores the device's ID, which is its API and UUID.

`devices` lists an NVIDIA GPU from Ampere on a second time, for CUDA, if it can load a CUDA 12 or newer driver, cuBLAS and NVRTC: from the
CUDA toolkit, or through `LD_LIBRARY_PATH` from PyTorch's `nvidia/*/lib`. If it cannot be reopened after a failure, the node uses Vulkan on the same GPU.

## GPUs

| Work | Device | Result |
| --- | --- | --- |
| Training passes | GPU, with weights, tapes and gradient sums in its memory. Products and attention use its matrix units in bf16, else in dynamically scaled f16. Without matrix units, or with `training_precision = "f32"`, they use f32 | The CPU's, within rounding |
| Muon updates | GPU, in f32 | The CPU's bits |
| Inference | GPU, in f32, with weights and key-value caches in its memory | The CPU's bits |
| Adam updates, codecs, rounding, digests | CPU. Three threads run a GPU node's passes, so that the row codec overlaps the kernels | |
| Folds | CPU. A driver's copies of a transform could not be zeroized | |

Replicas therefore have equal digests, and probes and answers are bit-identical within an epoch, whichever devices a
route crosses. Only square matrix tiles are used, so Intel Arc trains in f32.

### Fallbacks

| Event | Effect |
| --- | --- |
| The GPU lacks f64, or the self-test finds that an update or an inference differs from the CPU's in any bit | The GPU runs the passes, and the CPU those two |
| The self-test finds wrong gradients, in 16 bits or in f32 | The device is not used |
| The device is missing, is lost, hangs for 5 minutes or runs out of memory | The node redoes the lost work on the CPU, and looks for the device again after 5 s. The delay doubles with each failure, up to a day, until the device has worked for an hour |
| A gradient exceeds the range of f16 | The pass is repeated at an eighth of the scale. The scale doubles after 1,000 passes without an overflow |
| An activation exceeds the range of f16 | That pass and the next 1,000 run in f32 |
| A head is wider than 256, or a matrix larger than 3.75 GiB in f32 | The stage runs on the CPU |

Kernels go to a compute queue, in submissions of about 0.27 TFLOP in f32 or 0.55 in 16 bits, so that no watchdog resets
the GPU.

Attention spills registers on RDNA 3, and AMDVLK reports matrix units that a card lacks.

### GPU memory

[`shapeshift estimate`](../../docs/guide/founder.md#plan-the-run) prints what a stage needs, and a node joins only stages that fit its card's free memory.
The figure is computed. It counts weights and a gradient sum for each overlapping step, at least two microbatches, a Muon
update, and one version for inference.

A tape stays on the GPU only while the rest of that amount is still free, beside what other programs hold
(`VK_EXT_memory_budget`, `cuMemGetInfo`). Other tapes are recomputed, which makes their microbatch a third slower. Each failed
allocation leaves another eighth of the card free.

### GPU speed

```sh
python benchmarks/compare_gpu.py --gpu-index 0 1
```

This times one block of the 8B model alternately with compiled PyTorch, which must have CUDA. It then times a whole
stage's passes, update, fold and inference, and compares their results with the CPU's.

That command has not been run on a GPU. The only kernel measured on hardware is the product through Vulkan: on an H200
with driver 580, 4,096 x 4,096 x 14,336 ran at 211 to 251 TFLOP/s in bf16 and 25 to 44 in f32, depending on which
operand was transposed.

### GPU tests

`crates/backend-gpu/shaders` holds the kernels, in the subset of GLSL that `cuda.cuh` also makes valid CUDA C++. The
build compiles them to SPIR-V with a bundled glslang, which needs a C++ compiler and no toolkit.

```sh
source scripts/gpu-environment.sh                   # without a GPU: installs lavapipe and NVRTC with micromamba
SHAPESHIFT_TEST_GPU=0 cargo test -p shapeshift-backend-gpu
cargo test --test cluster devices
```

Without a GPU, the tests run every kernel through Vulkan and only compile it for CUDA. The driver's bf16 products
and cuBLAS run only on hardware.

## CPUs

`crates/kernels` holds the SIMD kernels. `crates/model/src/passes` builds a stage's forward, backward and inference
passes on them, by hand.

### Precision

Inference, probes and validation compute in f32. Training follows `model.training_precision`, by default `"bf16"`. On a
CPU with AVX-512 BF16 (AMD since Zen 4, Intel since Sapphire Rapids), that rounds to bf16 the operands of weight products and
the *tape*, the values that a forward pass keeps for the backward pass. Sums and weights stay f32. Other CPUs compute
in f32, and both kinds can serve the same stage. Set `"f32"` to get the same gradient bits on every CPU. bf16 cost at
most 0.45% of validation loss ([journal](../bf16-training.md)).

From width 1,024, a new run from random weights defaults to `"int8"`. That also rounds the operands of a block's weight
products to 8 bits, with a scale for up to 256 values, on CPUs with AVX-512 BF16 and on those with AVX2 but no AVX-512.
Other devices treat it as `"bf16"`, and so does `reference` unless the setting is explicit
([journal](../int8-passes.md)).

Small stages train through a fused path, which also multiplies attention in bf16. It is chosen when the head width,
`ffn_width` and `sequence_length` are multiples of 32 and each product has under 2²⁶ multiply-adds, except with `"int8"`.
On Linux it uses Intel's AMX, which makes it 3.8 times as fast on a Xeon ([journal](../cpu-cost.md#amx)).

### Determinism

Each element of a product is one fused multiply-add chain in ascending order. Other reductions use 16 lanes and a fixed
tree, and `exp` is a fixed polynomial. The tests check that these have identical bits:

- all f32 and f64 results on AVX-512, AVX2 and the portable path, for any thread count;
- a token's logits from a whole sequence, from any batch or chunking of it, and from a draft tree;
- f32 gradient sums for any division of the same sequences, in order, into microbatches, apart from the last bits of a head
  whose loss is computed in chunks.

Against an independent f64 PyTorch implementation on exported stages, logits and every f32 gradient are within 1e-5 of
the tensor's norm, and bf16 gradients within 2e-2:

```sh
cargo test -p shapeshift-kernels -p shapeshift-model
pytest tests/python/test_model_passes.py
```

### Threads and memory

- A kernel uses the rayon pool from 2²⁶ multiply-adds, about 0.7 ms. Smaller ones stay on the calling thread.
- A stage of up to 2²² weights keeps its tapes, packed weights and gradient sums on huge pages, and never frees them, so
  later steps take no page faults for them. A node touches the memory for its expected share before its first step.
- Other buffers are recycled through a pool of at most 64 MiB a thread, within the node's [memory budget](node.md#memory).
- A tape takes `4 x width + 2 x key_value_width + 2 x ffn_width` values per token and block: 380 KB for a default
  sequence in bf16, and twice that in f32. Until its weight gradients are summed, a fused tape grows to 534 KB.
- The loss of a long microbatch is computed in chunks of 2²³ logits, or of a quarter of the head's size if that is more.
- Weights are packed once per direction, while a replica waits for a step's first input. Training therefore adds one copy of the weights' size in bf16
  and two in f32; inference adds one. An update or a fold releases the old version's copies.

### Speed

`python benchmarks/compare_kernels.py` times one block forward and backward, alternately with PyTorch eager. These are
median tokens/s on one core of a heavily loaded AMD EPYC (Zen 5), so compare only within a row.

| Shape | PyTorch 2.13, f32 | f32 | bf16 |
| --- | --- | --- | --- |
| Default | 14,600 | 63,100 | 199,400 |
| Default, fastest single pass | 26,600 | 117,400 | 246,000 |
| `--width 200 --ffn-width 550 --head-count 5 --sequence-length 100` (not fused) | 8,900 | 27,400 | 43,100 |

The examples `time_products`, `time_passes` and `state_benchmark` time products, passes, codecs, updates and folds
([journal](../first-release-measurements.md#kernels)).

### Limits

- There are no NEON kernels. Other architectures take the portable path, which has run on ARM only under qemu.
- On an x86 CPU without AVX2 and FMA, the portable path calls a library function for every multiply-add: 330 tokens/s
  at width 128.
