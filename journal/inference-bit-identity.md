# The same logits from any batch, chunking or draft tree

## Problem

Speculative decoding must return exactly the tokens of plain decoding, and an answer must not depend on other requests.
A difference in the last bit of a logit is enough to flip a near tie, after which the whole answer differs.

## Decision

Products already treat each row independently (`matrix-products.md`). That leaves attention, where the set of keys that
a kernel touches depends on the batch.

| Option | Outcome |
| --- | --- |
| Online softmax over key blocks, as in flash attention | Rejected without measuring: the rescaling depends on the block boundaries. |
| One query at a time over a gathered path | Rejected without measuring: prefill would run at matrix-vector speed. |
| Whole score rows for 32 queries, with exact zeros for masked keys | Chosen. `fma(0, v, sum)` is `sum`, so masked keys leave the chain unchanged. |

The softmax's sum uses 16 lanes, so it depends on the *index* of each score, and a tree row's ancestors sit at other
indices than in plain decoding. The kernel therefore moves the path's scores to their plain indices, runs the softmax,
and moves the probabilities back. Parents precede children, so the value chain already has the right order.

Keys are cached in the products' panel layout, so decoding packs nothing. Training, `evaluate` and `infer` share one
attention routine, and `crates/model/tests/passes.rs` compares their bits.

## Limit

A non-finite value in one row spreads to the other rows of the same request and call, since `0 * NaN` is NaN. It never
reaches another request, and undoing the call removes it.
