# Three cases in which `prepare` still differs from the API or from 0.5.0

- **Found by:** an independent tester of the shared chat renderer. All three are open, and have no test yet.
- **A prefix before the reply.** A template in the style of Qwen3 puts an empty `<think>` block before each reply. `prepare` teaches it, and the grammar of
  `tool_choice: required` masks it: a small tuned model made 4 of 4 calls with `auto`, and 1 of 4 with `required`. The prefix could be derived as the
  reply's end is, and appended to the prompt.
- **Valid calls are refused.** `order_keys` takes the first member of an `anyOf` that lists all keys, and ignores a `const`. `0.00001` becomes `1e-05`, which a number with a
  `minimum` forbids. The call could first be tried as written.
- **A lost manifest.** Only the present rules are tried, so a dataset of 0.5.0 whose template ends replies with plain text gets another digest.
