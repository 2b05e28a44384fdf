# `import` refused three layouts that `transformers` loads

**Found by** an independent tester of imports.

**Symptom.** A tied model that stores only `lm_head.weight`, tensor names without the prefix `model.`, and Qwen2 with `"attention_bias":
false` were refused.

**Cause.** Only the head was tied to the embedding, names were compared literally, and a setting that Qwen2 ignores was checked.

**Fix.** Either tied tensor stands in for the other, the prefix is added if no name has it, and Qwen2 ignores the setting.

**Test.** `equivalent_tensor_names_give_the_same_weights` and `qwen2_has_biases_whatever_attention_bias_says` in
`crates/import/tests/import.rs`.
