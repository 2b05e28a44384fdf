# Masks between documents gave a trained entry a wrong gradient

- **Found by:** an independent tester of training.
- **Symptom:** With `boundary_kind = "trained"` and `document_separator`, the gradient of `entry` on CPUs was unrelated to the true one.
- **Cause:** The tape copied the entry's input from the raw activations, whose rows then end in the token column, and read it with the boundary's width.
- **Fix:** It copies the channels without that column, as the GPU backend already did.
- **Cost:** None. The `entry` matrices of a stored run with both settings have taken a random walk, and train correctly from now on.
- **Test:** `test_logits_and_gradients_match_pytorch` now also has 36 random combinations of the model's options. Before the fix, each one with both settings
  failed, with relative errors above 1. The PyTorch model also had to learn a narrow embedding beside token features, which the product computed correctly.
  The random cases run in f32 only: in bf16, rounding alone gave one key gradient an error of 2.9%, where f32 has less than 0.001%.
