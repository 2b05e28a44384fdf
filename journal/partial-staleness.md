# Only the bubble is stale

## Problem

With two steps in flight, every microbatch of a stale stage ran on the previous version. The 8B model needs that in 31 of 32
stages, and in a scale model a baseline then reached the same loss with 69% of the tokens. With a quarter of the microbatches
stale it needed 79%, as against synchronous steps. But a step of that model is limited by bytes, not by latency: a stage only has
to fill the time from its last forward pass to its update.

## Rule

Stage `i` of `k` stale stages runs a microbatch on the stale weights if its *position* is below `f (1 - i / k)`, where `f` is
`training.stale_microbatch_fraction`. The position is the fractional part of the index over the golden ratio, and replicas work in
its order. About `f / 2` of all passes are stale.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which microbatches | A hash of the index. Every share has the same fraction, the stages' sets are nested, and no repair changes them | The first indices: shares are ranges, so some replicas would have only stale microbatches and others none |
| Where the fraction is recorded | A setting. The losses follow from the seed and the settings, and `reference --emulate-cluster` repeats them | In the plan, which can be replaced while its steps run. A command like the depth's could adapt it, and was not built |
| Memory | Fresh passes start when the parent exists, even if the step's own update must wait for a save | Waiting for the save, which comes only after stage 0's reduction |

A step keeps both sets of weights. Each tensor's checksum, and each check by another replica, uses those of its microbatch.

## How much must be stale

An event model of one lane of the real size: 102 microbatches, a round trip of 17 s through the pipeline, a reduction of 7.3 s, an
update of 3 s, and unlimited downlinks. The figure is the share of the link limit.

| Stale at stage 0 and at the last stage | Mean | Share |
| --- | --- | --- |
| None | 0 | 60% |
| 33%, 33% | 33% | 70% |
| 50%, 16% | 33% | 77% |
| **66%, 0** | 33% | 85% |
| 80%, 0 | 40% | 89% |
| 100%, 0 | 50% | 92% |
| All but the last stage | 97% | 94% |

I expected partial staleness to cost speed, as in that model. On symmetric links it **gained** some, probably because it also bounds
the next step's activations, which compete with the gradients. [full-links.md](full-links.md) has the measurements. No loss was measured on a cluster.
