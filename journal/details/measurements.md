# Further measurements

The setups and complete tables behind the [performance figures](../../docs/reference/performance.md), as of 0.5.0. Measurements are of earlier builds.

The [benchmark runs](../benchmark-runs.md) have the goals, the misses and earlier runs. Each figure is one run with default settings,
unless several are listed.

| Benchmark | Stages x replicas | Model | Batch tokens |
| --- | --- | --- | --- |
| `peer` | 32 x 4 | Width 128, 6.5M parameters | 32,768 |
| `peer-real-links` | 32 x 4, four regions 80 to 180 ms apart, 20 to 200 Mbit/s, 0.5% packet loss, a failure every 20 s | The same | 32,768 |
| `dorado` | 32 x 20, 15% churn an hour | The same | 131,072 |
| `commons` | `dorado` on the links of `peer-real-links`, speeds 4 to 1 | The same | 131,072 |
| `uneven` | 16 x 6, three regions, 10 to 200 Mbit/s, speeds 8 to 1, 150% churn an hour | Two blocks a stage | 65,536 |
| `wide` | 4 x 4, two cores a node | Width 2,048, 250 MB a stage | 16,384 |

```sh
benchmarks/run.sh peer [--steps N]    # any name above; runs `reference` too and compares the losses
python3 benchmarks/trace_steps.py CLUSTER_DIRECTORY --round-trip-ms 80
python3 benchmarks/roofline.py CLUSTER_DIRECTORY --batch-tokens 32768 --microbatch-ms 1 --steps-in-flight 6
```

[devices.md](devices.md), [serving.md](serving.md), [network.md](network.md) and [promise-tests.md](promise-tests.md) have the
figures for passes, inference, the transport and recovery.

## On separate machines

`scripts/machines/` founds a run and starts its nodes. Each rate covers the first steps of a run of 8,000, which keeps six
steps in flight, and includes filling the pipeline. Each VM had two AMD EPYC vCPUs, which also ran a user-space tunnel
with 1,500-byte packets. Links were shaped outside the product with one node a VM, and emulated otherwise. The roofline
ignores packet loss, failures and queues that add up along a route.

| Benchmark | VMs | Steps | Tokens/s | Roofline | Median save interval |
| --- | --- | --- | --- | --- | --- |
| `peer` | 128 | 385 | **57,174** | 79,300 | 0.56 s |
| `peer-real-links` | 128 | 311 | **38,133** | 132,000 | 0.76 s |
| `commons` | 128 | 76 | 119,630 | 529,000 | 1.03 s |
| `dorado` | 128 | 47 | 85,193 | 317,000 | 1.41 s |
| `uneven`, pinned draws of seeds 1 to 3 | 32 | 16 to 21 | 13,205, 13,063, 14,688 | 35,900, 53,800, 43,400 | 3.8 to 4.7 s |

- These runs did not finish, so they have no final loss. **At the batch of `commons` and `dorado`, the loss of six steps in
  flight is probably more than 2% above the reference.** Their rates need `max_steps_in_flight = 6`; the default at that batch is at most 2.
- `peer-real-links` lost four replicas, four leads and four coordinators. The longest save interval after each was 1.4 to
  3.1 s. While the round trip between the two largest regions was 170 instead of 80 ms, the rate was 6% lower.
- `commons` and `dorado` ran five nodes on each VM; neither was run with a VM for each node at this depth.
- These runs predate verified work, and the fix of congestion windows that delayed single transfers by seconds
  ([journal](../path-windows.md)).
- `benchmarks/torch_pipeline.py` reached 3,591 and 3,396 tokens/s for `peer`, over 4 steps on other VMs of this kind with
  60,000-byte packets.

## Loss

These runs used one node a VM, churn, unshaped links, a depth pinned by `min_steps_in_flight`, and batches of 32,768 bytes from
300 MB of Linux sources. The reference is the best synchronous run of a [sweep](../pipeline-depth.md).

| Model | VMs | Steps | Steps in flight | Validation loss | Reference | Difference |
| --- | --- | --- | --- | --- | --- | --- |
| 16 stages of width 64 | 48 | 8,000 | 6 | 0.9917 | 0.9738 | +1.8% |
| `peer`'s, with `stale_gradient_weight = 6` instead of 4 | 96 | 4,000 | 3 | 0.8606 | 0.8476 | +1.5% |

**`peer`'s own loss at six steps in flight is unmeasured**, so its rate above is not yet a valid score. The second reference was
tuned only in its learning rate.

## On one machine

Links are emulated, with 1,500-byte packets, on an otherwise idle 32-vCPU AMD EPYC VM.

2,048 processes overload such a machine. An earlier version saved a step every 9 to 16 s ([journal](../overload.md)), and the latest
attempt exhausted 128 GB after two steps ([journal](../many-nodes.md#state-of-the-targets)). 0.1.0 trained that many on 32 machines ([journal](../headroom.md)).

### Uneven and lossy links

These runs [emulate the passes](scenarios.md#rehearsals) at 0.2 TFLOP/s divided by each node's slowdown, because real ones saturate one
machine, so the model learns nothing. Each rate covers the second half of the first 45 to 65 s of a run of 8,000 steps
([journal](../path-windows.md#measured-at-full-size)).

| Scenario seeds 1 to 3 | Tokens/s | |
| --- | --- | --- |
| `uneven`, pinned draws | 33,870, 44,891, 33,742 | 94%, 83% and 78% of the rooflines. The first six steps take 19 to 23 s |
| `peer-real-links` | 49,889, 51,901, 52,475 | The longest save interval around three failures was 1.9 to 2.1 s |

With real passes and without bf16, the first 50 s of `uneven` saved 13,678 to 14,153 tokens/s in three runs.

### Lost nodes

With 16 x 4 nodes, round trips of 80 and 180 ms, and 12 deaths of replicas, leads and the coordinator, the longest
interval between two saves was 1.78, 2.15 and 2.17 s in three runs ([method](../failover.md)).

### Slow replicas

One replica of every stage is slow, including the coordinator and every lead. The figures are the share of normal
throughput from 15 to 50 s into the fault, for 16 x 4 nodes and synchronous steps of 8,192 tokens on 8 vCPUs
([method](../stragglers.md)). Latency limits that run; otherwise it also loses the excluded replicas' capacity.

| Scenario | Three runs |
| --- | --- |
| `intermittent-replicas.toml` | 98%, 101%, 101% |
| `delayed-replicas.toml` | 101%, 100%, 101% |

### Workloads that nothing was tuned on

`CORPUS=FILE benchmarks/run.sh held-out-long` and `held-out-odd` use other shapes, batches and links. These runs of 60
steps used 13 MB of Python's standard library, each on an idle VM with 8 vCPUs and bf16.

| Benchmark | Tokens/s | Loss against the reference |
| --- | --- | --- |
| `held-out-long` | 15,515 | +0.1% |
| `held-out-odd` | 4,727 | +0.6% |

`benchmarks/check_stage_learning.py` checks that every trainable matrix of every stage has learned.

## Large stages

`wide` saved **828 tokens/s** over its 20 steps on one idle machine with 32 vCPUs without AVX-512, with
[int8 passes](../int8-passes.md) and `whitening_step = 1.5`. Computation limits it, and a node peaked at 5.0 GB. Its last training loss was 0.2%
above the reference's. Its validation loss was not measured; an emulation gave -0.1%.

## Time to equal loss

The model has 8 stages of width 256, a 2,048-token BPE vocabulary and batches of 16,384. Both runs finished, with 17
nodes on four cores of a loaded machine, and emulated links of 1.5 Mbit/s each way and 20 ms.

```sh
shapeshift local --config benchmarks/configs/equal-loss-full.toml --link 1500kbit,20ms --seed 1 \
    --corpus corpus/gcide.txt --tokenizer TOKENIZER      # then equal-loss-narrow.toml
```

| Model | Steps | Validation loss | Time |
| --- | --- | --- | --- |
| Full width, fixed 8-bit codecs, synchronous | 80 | 2.846 | 3,896 s |
| `boundary_width = 64`, whitened rows at 4 and 3 bits, whitened reduction, two steps in flight | 165 | 2.817 | 1,138 s |

That is **3.4 times** sooner. So short a run shows the cost of a narrow boundary, but not the benefit of wide blocks: at
twice these widths, a plain narrow model needed fewer steps ([journal](../narrow-boundary.md)).

## Projection for the 8B model

This is arithmetic from measured bits a value, **not a measurement**. It assumes 640 nodes that sustain 30 TFLOP/s.

```sh
shapeshift estimate --config configs/dorado-8b.toml --scenario scenarios/dorado-8b.toml
```

The configuration has 7.2B parameters, 222M to 226M in every stage: width 4,096, boundaries of 512, and an embedding and a
head of 1,024. It uses whitened rows at 6 and 5 bits, a 1.87-bit reduction, two steps in flight and a batch of 8.4M tokens.
The uplink limits a step to 35 s, which is **242,000 tokens/s**. Senders collide at a symmetric link's downlink, so
`estimate` prints **169,000**. A third of the passes are stale. **No run of 32 stages has reached that, and none has had 640 machines.**
These runs had emulated passes, so they have no loss. All but the first build's had token shift and an FFN of 7,040, which the configuration has not. Each VM had three vCPUs, of which the hypervisor took up to one ([method](../whole-collective.md)).

| Run | Share of the link limit | What binds |
| --- | --- | --- |
| Four stages of 13 to 20 replicas on 71 VMs, with crashes; four builds | 53% to 66% | The slowest machines' codecs |
| 32 stages of 3 replicas on 99 VMs, with shares of the real size; one run | 44%, which would be 107,000 tokens/s | A round trip of 46 s through the pipeline |

The rates below assume full links.

Narrow boundaries cost loss. The share below is the part of the tokens that a full-width model needs for the same loss, in a
scale model of width 256 with the same ratios at 3 tokens a parameter ([journal](../balanced-8b.md)).

| `boundary_width` | Tokens/s | Loss | Share | Equivalent tokens/s |
| --- | --- | --- | --- | --- |
| 4,096 | 38,000 | | 100% | 38,000 |
| 1,024 | 137,000 | +7% | 60% | 82,000 |
| **512** | **242,000** | +12% | 46% | **112,000** |
| 384, with over 200 GB of disk writes a day | 299,000 | +15% | 40% | 121,000 |

The codecs and stale weights cost another 21% of loss in a 32-stage model over 1,248 steps, which leaves about **60,000**
equivalent tokens/s. The costs of the narrow embedding and of the large batch are not included, and no loss was measured at
full size. That figure is of 0.4.0's recipe. The [present one](../recipe.md#what-ships) makes a token worth about 1.2 to over 2 times as much in scale models.
