# Speculative decoding without weights

A traversal of 32 stages at 80 ms takes at least 1.28 s, and the goal is 0.6 s a token, so a traversal must yield more
than 2.2 tokens. A draft model was ruled out: whoever holds one holds a distilled copy. Outputs must equal plain
decoding, also when sampling.

## Sampling that a drafter can predict

The usual rejection scheme keeps the distribution but not the sample, so an answer would depend on the tree, and thus on
load. Inverse-CDF sampling with one variate a position is reproducible, but a drafter cannot use that variate unless its
whole distribution is nearly right. With the Gumbel-max method each token has its own noise, a hash of seed, position and
token. The drafter adds the same noise to its own log-probabilities, and so knows which unlikely token is about to win.
`top_p` needs no sort: a winner outside the nucleus rules out every less probable token, and the race is repeated.

The last stage samples after every node, and the gateway walks the tree. My first plan sent the draft tokens to the last
stage so that it could sample only the accepted path. That needs a second message to a replica that is not known yet.

## Ablations

The model is the stand-in after 300 steps of 8,192 tokens on the first 90% of GCIDE. It continued 60 prompts of 48 bytes
from the last 10% by 64 tokens, at each temperature. A throwaway program replayed those answers through the drafter. The
table gives tokens per traversal at temperatures 0, 0.7 and 1. The constants were tuned on these same answers; the live
benchmark uses other prompts and another model.

| Drafter | 3 drafts | 11 drafts | 63 drafts |
| --- | --- | --- | --- |
| As built | 2.99, 2.61, 2.47 | 5.00, 3.95, 3.67 | 7.71, 5.72, 5.33 |
| Without the sampling noise | 2.99, 2.31, 2.14 | 5.00, 3.40, 2.94 | 7.71, 4.63, 3.97 |
| Without repetitions | 2.69, 2.60, 2.47 | 4.22, 4.00, 3.70 | 6.19, 5.90, 5.30 |
| Without the corpus | 1.91, 1.43, 1.39 | 2.59, 1.73, 1.65 | 3.34, 2.23, 2.07 |

- I expected repetitions to matter most. They help only greedy decoding, where this small model loops.
- The shared noise gains 24% at temperature 0.7 and 34% at 1.
- The constants are flat. With 63 drafts at temperature 0.7, changed one at a time: contexts of 4 or 8 tokens gave 5.43
  and 5.61; smoothing counts of 1, 8 and 20 gave 5.47, 5.72 and 5.67; sharpness 0.9 and 1.8 gave 5.32 and 5.60.
- Building a tree of 63 takes 0.2 to 0.7 ms on a busy machine, and the n-gram model about 1 s, once.
- Not built: learning n-grams from other members' answers. The speed of an answer would then reveal their text.
- Not built: several trees of one answer in flight. It multiplies the rows for a gain that the goal does not need.

## How large a tree

Every hop stores and forwards the whole tree, so 64 rows of 512 bytes cost 2.6 ms a hop at 100 Mbit/s, 6% of a
traversal. Under load, rows are the scarce resource: three drafts give 0.65 tokens a row, and 63 give 0.09. So the
trees of a gateway share a budget of 6 MiB, which is 11 drafts each for 1,000 answers.

A fixed budget assumes a 100 Mbit/s uplink and idle processors. The first runs of 1,000 requests had neither: traversals
took 3 to 4 s, and during training 76 requests timed out before their first token. I made two changes together, and did
not measure them apart: the budget shrinks while traversals take 1.5 times the fastest one, and receipts for
established streams are combined over 200 ms.

| 1,000 requests, no training | Cores obtained | Per token, p50 | p99 |
| --- | --- | --- | --- |
| Before | 7.4 | 0.84 s | 1.09 s |
| Before | 5.2 | 1.11 s | 1.58 s |
| After | 8.8 | 0.74 s | 0.97 s |
| After | not recorded | 1.44 s | 1.83 s |
| After | not recorded | 0.85 s | 1.14 s |
| After, release build | 3.2 | 1.23 s | 1.52 s |
| After, release build | 5.9 | 0.77 s | 0.93 s |

The result follows the share of the machine that the 96 processes obtained, so these runs show no gain from the changes
and no loss. I kept them because a slow uplink needs the first and the second removes messages. The network threads,
which include the link emulator, used 2.5 to 3.5 times the processor time of the model; the gateway's event loop used
under 0.2 cores. The goal of twice the unloaded p99 was missed, and needs a run on an idle machine.
