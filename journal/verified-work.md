# Verified work

A replica with finite but wrong arithmetic poisoned training, and nobody could tell which one it was. The options below
were weighed on paper; only the last of each table was built. All timings are from three cores of a machine with a load
average of 120 to 360, so they are leads.

## When a producer signs

A microbatch of the stand-in model takes about 0.6 ms and has two tensors.

| Option | Problem |
| --- | --- |
| Sign and verify every tensor | About 70 µs a tensor, a fifth of the passes |
| Sign every tensor, and verify a sample | A third of that. A Byzantine producer attaches invalid signatures to its wrong tensors, which proves nothing to a third party |
| Sign a Merkle root at the end of the step | The receiver has used the tensors by then, so the producer can omit the root |
| Sign when challenged | The same weakness as the two above, at no cost for unsampled tensors |

So faulty hardware gets a verdict, and modified code that declines its challenges gets a [quarantine](withheld-work.md).
Inputs need their senders' signatures, or a producer could claim the inputs that fit its output. The approval returns
through the producer, so a check opens no connection.

## Weight gradients

A contribution is a sum over all of a replica's microbatches, 64 in `peer`.

| Option | Problem |
| --- | --- |
| The checker repeats them all | A whole step's tensors cross a home link |
| Sketch every microbatch with a seed that is known in advance | The error can be orthogonal to the sketch |
| Compare norms and angles of the contributions | A stale gradient looks normal |
| The producer repeats them with a later seed, and the checker one | All passes of one step in 22, which is most of the total cost |

Copies of the running sum after every quarter of the microbatches would let a producer repeat only a quarter. That was not
built. A shard sum is deterministic and its terms are at most a stripe, so it is recomputed exactly, without a sketch.

## Who decides

Two votes would let two false accusers in a stage of 20 remove every honest replica. A verdict therefore needs the stage's
quorum, which in a stage of three is the checker and the third operator. A voter must also reproduce the accuser's result,
because a replica with wrong arithmetic finds every claim wrong.

## Limits

`cargo run -p shapeshift-backend-gpu --example calibrate_checks` trains on GCIDE, and lets f32, bf16 and lavapipe's f16 check
each other's results after every step. The figures are the largest errors as fractions of the limit.

| Model | Checks | Activations | Input gradients | Weight gradients | The same without the floor |
| --- | --- | --- | --- | --- | --- |
| 4 stages of width 128, 1,500 steps, the GPU in every eighth | 33,760 | 0.14 | 0.29 | 0.19 | 1,032, and 4 wrong |
| 8 stages of width 32, 600 steps | 52,800 | 0.15 | 0.32 | 0.28 | 32,504, and 31 wrong |
| 4 such stages, token features, whitened rows of 5 and 4 bits, whitened reduction | 12,000 | 0.29 | 0.40 | 0.30 | 426, and 12 wrong |
| 4 such stages, no codecs, Muon rate 0.3 | 12,000 | 0.16 | 0.50 | 0.49 | 0.50 |
| 4 stages of width 256, int8 against f32, 400 steps | 8,020 | 0.22 | 0.40 | 0.35 | |
| 3 stages of width 1,024, int8 against f32, 40 steps | 574 | 0.19 | 0.28 | 0.31 | |

My first limit for weight gradients was relative to the sampled shard only. The simulator and the clusters never showed its
false findings, because all their nodes compute the same bits. The likely cause is a shard whose gradient nearly cancels or
underflows in 16 bits; I did not trace it. The floor is a tenth of the median matrix's RMS. No large model and no real GPU
was calibrated.

## Holes that a review and later tests found

- A shard owner's own contribution never crosses a link. The proof of its sum now reveals it, and it is sampled from there.
  A whitened one includes the rounding errors of the whole previous sum, so it has a [wider limit](bugs/unchecked-own-whitened-contribution.md).
- A receiver used the first tensor from any replica, but sampled only the owner's. It now accepts only the owner's.
- Correct duplicates diluted a wrong result. Only results that are used count now.
- Proofs pinned their steps, which added 4.8 GB to an 8B stage. The senders of the inputs do not pin theirs, so that gained
  nothing. One closed step adds 2.3 GB.
