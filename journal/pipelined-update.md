# Overlapping weight gradients, reduction and update

## Problem

A `wide` step took 22.3 s on Zen 5: passes 4.0 s, reduction 9.0 s and update 7.8 s, in sequence. The link was idle during
the update, and the cores during the reduction.

## Design

- The gradient is divided into stripes of 2 MiB, each with shards of every owner, so that matrices complete in order.
  A gradient of one stripe has the same messages and jobs as before.
- Each matrix is clipped and hashed by itself. The norm of the whole stage was the only coupling between matrices.
- A backward pass keeps the operands of its weight gradients, up to 512 MB. A matrix's products run when its first
  stripe is due, 1,024 rows at a time.
- A matrix is updated when its last stripe has arrived. That work belongs to one revision of the reduction and is
  dropped with it. The logged gradient is the buffer from which the state was computed.

Half of the simulator's scenarios use stripes, and a test stops a shard owner between two of them.

## Results

Three alternating runs of four steps, on an otherwise idle 32-vCPU Zen 3 (AVX2, no bf16). The new version also has the
rational orthogonalization, entropy coding and unrelated changes; their gains were not timed separately.

| | aeca0a8 | 5a19e22 |
| --- | --- | --- |
| Saved tokens/s | 381, 396, 408 | **645, 646, 656** |
| Median step, s | 44.2, 41.8, 39.8 | 25.2, 25.4, 24.2 |
| Passes, s | 15.4, 14.2, 15.1 | 12.5, 12.4, 12.1 |
| Reduction, s | 11.7, 11.3, 11.1 | 10.2, 10.4, 10.3 |
| Update and fold after the last shard, s | 15.3, 15.2, 13.4 | 2.3, 1.4, 1.8 |
| Peak memory of a node, GB | 2.44, 2.61, 2.70 | 2.98, 3.01, 3.20 |

On that CPU the f32 passes take half of the step. The reduction's 10.3 s include the weight gradients and most of the
update; its bytes need 7 s. A fold takes 0.3 to 0.5 s, under 2% of a rotation interval, without its disk write and the
repacking of the weights. The new version was not timed on Zen 5.

Peak memory rose above the goal of 3 GB. Likely causes are the deferred operands, which are twice as large in f32, and
the allocator's longer purge delay.

## Dividing the orthogonalization among replicas

It was not built. Every replica needs the gradient to keep its momentum, so owners would have to send the update as
well: 46 MB a node, or 3.7 s of uplink. That is more than the 1.4 to 2.3 s of the update that remain on the critical path.
