# Evaluation through the API

lm-evaluation-harness sends batches of token prompts with `echo`, `logprobs: 1` and `max_tokens: 1`. The API had neither
batches, `echo` nor top log-probabilities, and the model cannot be exported. The alternatives below were weighed on paper.

- **Prompt scores.** A scoring request before the generation would take a second traversal and a second pin, possibly of
  another version. Instead a generation's prompt chunks also return their targets' log-probabilities.
- **Penalties.** The last stage samples, but never sees draft tokens, and chunks may not carry tokens through the middle
  stages. A draft is accepted only if it equals its parent's sample, so the last stage uses its own samples along each path.
  After a failover it fetches the answer so far from the gateway. Each chunk states that count, so a predecessor that reopens a
  stream cannot make it attest a sample under another history.
- **Batches.** One pin for all choices would need a reservation for several prompts in the ledger. Each choice is its own
  request instead, and reports its own version.
- **The grant.** `logprobs: 1` was documented to return only the chosen tokens, so without `echo` it still does for an
  account that has no grant.

| `benchmarks/check_evaluation.py`, SmolLM2-135M-Instruct in 6 stages | API | `transformers` |
| --- | --- | --- |
| Multiple choice, accuracy | 0.575 | 0.575 |
| Last word, accuracy | 0.2 | 0.2 |
| Last word, perplexity | 401.6946 | 401.6935 |
| Rolling, bits per byte | 2.058751 | 2.058750 |
