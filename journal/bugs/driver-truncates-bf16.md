# On a real GPU, the default device failed its self-test

- **Found by:** an independent tester of devices, on an NVIDIA H200 with driver 580.
- **Symptom:** Vulkan reported "the gradient of embedding has the relative error 4.44e-2", against a limit of 0.04. `auto` never
  tried CUDA, which passed, so the node computed on its CPU. The checks before a join ran no self-test, and would have given that node
  a real-size stage for life.
- **Cause:** Vulkan leaves the rounding of a conversion to the driver. Truncation shrinks every operand by 0.3% on average, and that bias
  adds up over the products of a pass. The software driver has no bf16, so the f16 kernels emulated each mode:

  | Operands | Error of the embedding's gradient |
  | --- | --- |
  | f16, to nearest | 1.68e-3 |
  | bf16, to nearest | 1.32e-2 |
  | bf16, toward zero | 4.47e-2 |
  | The H200 | 4.44e-2 |

- **Fix:** `round_element` rounds in integer arithmetic, after which every driver converts exactly. It applies to f16 too, which AMD's
  drivers truncate. The limit is unchanged. `auto` tries CUDA first, and `find_gpu` counts only a device that passes its self-test.
- **Confirmed** on an H200 with driver 580.178.04. Both APIs passed the self-test and the crate's 37 tests, and `local` chose CUDA by default. After 20 steps of a model
  of width 1,024, `local` had a validation loss of 1.7463 on CUDA and 1.7508 on Vulkan, against 1.7449 for `reference` on the CPU. Updates and inference had the CPU's bits.
- **Cost:** About six integer operations for each stored value, and one self-test before a join.
- **Test:** `round_operands_to_nearest_with_ties_to_even`, `skip_an_adapter_that_fails_its_self_test` and
  `prefer_cuda_and_then_vulkan_on_hardware`. Without the fix, the first crashes the software driver, which lacks the bf16 conversion.
