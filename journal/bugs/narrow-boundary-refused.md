# Valid tensors of a very narrow boundary were refused

- **Found by:** independent testing of 61933e7 (training).
- **Symptom:** A run with `boundary_width = 8` and 16-bit activations "diverged" at step 1.
- **Cause:** The bound on a tensor's size ignored that a quantized row is padded to 32 values.
- **Fix:** The bound rounds the width up.
- **Test:** `narrow_quantized_boundary_trains` in `simulator/tests/scripted/checkpoints.rs`.
