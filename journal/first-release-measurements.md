# Component measurements of the first release

These are the complete tables behind the figures in `docs/`, with the goals, the misses and the alternatives that were
measured beside them. Nearly all date from 0.1.0 (9c0113a) or the builds that led to it. They predate the skip path of
narrow boundaries, the whitened reduction and the planned overlap of steps.

## Consensus

Links are in memory with 80 to 120 ms round trips and no rate limit. Commands are 4 KB. Times are median / maximum in ms. "Commit" is the time until the leader reports a command, and "Failover" runs from a leader's crash until its successor has committed an entry. "Restart of all" runs from when the last member has opened its directory until there is a leader.

```sh
cargo run -p shapeshift-consensus --example measure_consensus        # virtual time, 50 samples
cargo run -p shapeshift-consensus --example measure_consensus -- 110 # real time, 110 ms per sync, 5 samples
```

| Clock, sync | Voters | Commit | Commit on all | Failover | Restart of all | Leader Mbit/s at 10 commands/s |
| --- | --- | --- | --- | --- | --- | --- |
| Virtual, 0 ms | 3 | 96 / 114 | 150 / 172 | 1804 / 1875 | 2132 / 2189 | 0.7 |
| Virtual, 0 ms | 20 | 101 / 111 | 160 / 171 | 1755 / 1853 | 2166 / 2184 | 6.5 |
| Virtual, 0 ms | 64 | 101 / 104 | 161 / 164 | 1739 / 1839 | 2167 / 2179 | 21.4 |
| Real, 5 ms | 3 | 105 / 114 | 164 / 167 | 1783 / 1830 | 2170 / 2197 | 0.7 |
| Real, 5 ms | 20 | 109 / 111 | 169 / 173 | 1767 / 1777 | 2160 / 2168 | 6.4 |
| Real, 5 ms | 64 | 111 / 114 | 171 / 174 | 1777 / 1801 | 2468 / 2551 | 21.2 |
| Real, 110 ms | 3 | 214 / 217 | 271 / 275 | 2047 / 2112 | 2872 / 2894 | 0.7 |
| Real, 110 ms | 20 | 215 / 220 | 276 / 280 | 2099 / 2153 | 2885 / 2893 | 6.4 |
| Real, 110 ms | 64 | 214 / 216 | 275 / 277 | 2118 / 2140 | 3824 / 4893 | 21.1 |

The real-time rows ran in one process on a shared 32-core AMD EPYC with a load average of about 50. No election occurred during the 10 s load phase of any row.

## Home networks

`pytest -s tests/python/test_home_networks.py` puts two peers behind nftables routers in network namespaces, with no
added delay:

| Situation | Path | Time until messages flow |
| --- | --- | --- |
| Two port-preserving NATs | direct; survives the relay's exit | 0.4 s |
| Two symmetric NATs | relayed | 0.4 s |
| UDP blocked | relayed | 3.1 s |
| The relay restarts | relayed | 0.1 s |
| A peer restarts on a new port | direct | 1.6 s |
| A host's private address changes | direct | 0.7 s |
| A router's public address changes | relayed, then direct | 3.9 s, then 24 s |
| A peer is stopped for 17 s | direct | 0.2 s after it resumes |

## Network

```sh
cargo run --release -p shapeshift-network --example link_benchmark -- chain --stage-peers 0 --controller bbr
```

Links are emulated at 100 Mbit/s and 80 ms unless stated. Ranges cover three runs, with the three controllers side by
side, on a shared 32-core AMD virtual machine at a load average of 80 to 95, with every node on iroh.

`chain` sends bursts of 17 KB messages around a ring of nodes, each idle for over a second before its turn. The table
gives the mean delay of a burst's last message beyond 40 ms plus serialization, in milliseconds.

| Arguments of `chain` | Default | BBRv3 | CUBIC |
| --- | --- | --- | --- |
| `--stage-peers 0` (50 messages) | 0.5-1.8 | 0.5-1.6 | 26-27 |
| The same, each node's first burst | 57-75 | 107-114 | 133-167 |
| `--stage-peers 19 --nodes 22 --steps 3` | 2.0-3.7 | 3.8-4.3 | 59-64 |
| `--messages 400 --fanout 2 --nodes 6 --steps 5` | 0.4-1.1 | 64-73 | 10-12 |
| `--loss 0.2 --nodes 6 --steps 16 --stage-peers 0`; CUBIC: `--loss 0.2 --steps 5` | 11-12 | 36-48 | 192-231 |

`saturate` sends tensors continuously, with heartbeats on the same connections. The link carries 95.8 Mbit/s of payload.

| Arguments of `saturate` | Measure | Default | BBRv3 | CUBIC |
| --- | --- | --- | --- | --- |
| `--loss 0.5` | Mbit/s | 95-96 | 32-83 | 2.3-2.5 |
| `--senders 4` (one downlink) | Mbit/s | 96 | 93-98 | 96-98 |
| `--buffer 20` | Mbit/s | 78-86 | 44-54 | 88-95 |
| `--uplink 10 --receivers 20` | heartbeat delay, mean, ms | 83-108 | 158-164 | 158-168 |
| | maximum, ms | 100-500 | 861-937 | 449-915 |
| | maximum in the first 2 s, ms | 484-1,163 | 1,461-2,843 | 1,520-1,950 |
| | packets lost | 8-14% | 72-74% | 51-53% |

| Command | Result |
| --- | --- |
| `restart` | A restarted peer that does not dial receives a message after 0.2 to 1.0 s |
| `idle` | With 30 connections: 0.3% of a core, 4.4 MB, and no thread besides the caller's runtime |
| `chain --stage-peers 0` | 18-24 CPU seconds per GB for both ends, mostly the cost of wakeups |
| `saturate --plain --seconds 3 --backlog 30000000` | 4.7-5.1 CPU seconds per GB on unshaped loopback |

## Invalid input

No panic or oversized allocation occurred in 7,000 seeds with 1.0 million invalid messages, in 1.4 million runs of
`decoders` (2 minutes), or in 1,090 runs of `live_nodes` (5 minutes).

## Faults

The scripts need a release build and take `--output-directory DIR`. Links are emulated at 100 Mbit/s and 80 ms unless
stated, and the corpus is the built-in sample. Each figure comes from one run on a 32-core AMD EPYC. The history
checker found no violation in any of them.

### Crashes and churn

The `peer` model on 32 x 4 nodes, where a step takes 3.7 s. Two such clusters shared the machine and saturated it.

| Command | Result | Target |
| --- | --- | --- |
| `python3 benchmarks/faults.py quiet --steps 45` | 8,360 saved tokens/s | |
| `python3 benchmarks/faults.py churn --steps 45` | 8,408 saved tokens/s, with 150% churn an hour (7 crashes in 175 s) | 85% of quiet |
| `python3 benchmarks/faults.py kills --steps 62` | A killed replica delays a save by at most 0.6 s | 2 s |
| | A killed stage lead, by at most 0.9 s | 2 s |
| | A killed coordinator, by at most 1.9 s | 5 s |

Each role was killed four times. The delay is the longer of the next two save intervals, minus the median interval.

### Joining a moving stage

`python3 benchmarks/join.py`: a node with two threads joins a stage with 250 MB of trainable weights. The stage saves a
step and a rotation during the download, and the joiner ends with its peers' digest. Times run from the start of the
process. The target is 1.5 times the link time.

| Joiner | Received | Link time | Time to catch up | Ratio |
| --- | --- | --- | --- | --- |
| Undisturbed | 365 MB | 29.2 s | 42.4 s | 1.45 |
| Loses a source, then is killed and restarted | 366 MB | 29.3 s | 44.2 s | 1.51 |

The snapshot, with momentum, has 373 MB, and lossless compression sends it as 306 MB. The rest is one update. About
10 s of each join is the computation of that update, during which the link is idle.

### Crashes during rotation

```sh
shapeshift local --stages 4 --steps 100 --batch-tokens 2048 --seed 1 --rotation-interval 1s \
    --scenario scenarios/rotation-crashes.toml
```

The scenario kills the proposer, one side of a boundary, a stage lead, the coordinator before and after the commit,
everyone, and everyone again during the recovery. On unshaped links the validation loss is 0.4592, against 0.4665 for
`reference`.

### Soak

`python3 benchmarks/soak.py`: 3 x 4 nodes with a tiny model on unshaped links, a rotation after almost every step, and
100 times the mission's churn. Values are the largest among the nodes. It ran on a development build, on a machine that
other work overloaded, so restart times are noisy. Each node's history and log are bounded separately and are not
counted.

| Steps | Rotations | Identities | State | Consensus log | Memory | Descriptors | Restart |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,257 | 1,052 | 14 | 88 kB | 74 kB | 113 MB | 17 | 0.1 s |
| 2,535 | 2,126 | 17 | 114 kB | 30 kB | 126 MB | 18 | 1.0 s |
| 4,892 | 4,171 | 19 | 112 kB | 87 kB | 127 MB | 18 | 0.1 s |
| 7,241 | 6,101 | 22 | 121 kB | 98 kB | 156 MB | 18 | 0.4 s |
| 9,971 | 8,221 | 22 | 113 kB | 74 kB | 145 MB | 19 | 0.1 s |
| 12,336 | 10,117 | 22 | 128 kB | 95 kB | 142 MB | 18 | 0.2 s |

## Extraction audit

All shares are for a **reduced model**: 32 stages of width 32, trained on 300 steps of 4,096 bytes of the GCIDE
dictionary, on a shared 32-core AMD EPYC. Unless marked, they and the controls were measured with Newton-Schulz
orthogonalization, which preceded the present optimizer. Every command starts with:

```sh
shapeshift audit --config benchmarks/configs/audit.toml --corpus gcide.txt
```

### Stages held under faults

`--seed 1 --replicas 18 --open 50 --rotation-interval 5s --fault-interval 6s --skip-controls --skip-shares`: 576 honest
processes and 50 open identities on 12 cores, with the default placement.

| Strategy | Faults | Rotations | Stages held | History violations |
| --- | --- | --- | --- | --- |
| `resident` | 6 | 5 | Stage 1 | 0 |
| `rejoin` | 6 | 4 | Stage 1 | 0 |
| `cycle` | 11 | 17 | Stage 1 | 0 |
| `stall` | 17 | 6 | Stage 1 | 0 |
| `vacancy` | 23 | 17 | Stage 1 | 0 |

With `--open 200 --fault-interval 8s` on 32 cores, each of the five strategies met all six faults and 5 to 14 rotations.
The coalition held only stage 1, with no history violation. On 12 cores, a stage of over 200 members overloaded the
cluster. 200 resident identities also held only stage 1 in a run of 640 nodes that trained on 20 machines
([journal](separate-machines.md)).
`crates/simulator/tests/scripted/coalition.rs` checks 50 and 200 identities against 640 members
under all five strategies, on the ledger alone.

### Open identities

`--replicas 2 --strategies resident --open 4 --seed N`. The share depends only on the stages held. Any number of open
identities holds stage 1 alone, so these are also the figures for 50 and 200.

| Optimizer | Seed | Served loss | Steps of the copy | Steps from scratch | Share | Steps from scratch, untuned | Share of those |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Present | 0 | 1.462 | 166 | 191 | **87%** | 206 | 80% |
| Present | 1 | 1.468 | 163 | 184 | **89%** | 194 | 84% |
| Present | 2 | 1.461 | 162 | 186 | **87%** | 199 | 82% |
| Newton-Schulz | 0 | 1.492 | 136 | 156 | **87%** | 188 | 72% |
| Newton-Schulz | 1 | 1.479 | 149 | 178 | **83%** | 201 | 74% |
| Newton-Schulz | 2 | 1.478 | 141 | 172 | **82%** | 198 | 71% |

A copy starts with an embedding about five times as large as the run's, which shortens training without any held stage.
So the baseline is the better of both scales. Against the run's own, untuned initialization the default has almost no margin
with the present optimizer, and **misses** the goal with Newton-Schulz. `unguarded_stages = []` gives open identities nothing, and refuses their invitations.

### Vetted identities

`--seed 1 --replicas 2 --strategies resident --open 4 --vetted 1,4,8,16,50`. In this configuration every vetted identity
draws a guarded stage, which is the worst case. Each row is one draw.

| Vetted identities | Guarded stages held, of 31 | Share |
| --- | --- | --- |
| 0 | 0 | 83% |
| 1 | 1 (stage 29) | 60% |
| 4 | 3 (10, 25, 29) | 50% |
| 8 | 6 | 41% |
| 16 | 13 | 28% |
| 50 | 26 | 14% |

None of these copies worked without training, because none had the last stage. The goal holds only while vetting keeps
a coalition out of the late stages entirely.

### Guarded sets

`--seed 1 --replicas 2 --strategies resident --unguarded-stages ...`, with enough open identities to hold every
unguarded stage.

| Unguarded stages | Guarded stages | Share |
| --- | --- | --- |
| **1 (default)** | 31 | **83%** |
| 1-2 | 30 | 83% |
| 1-4 | 28 | 75% |
| 30 | 31 | 59% |
| 27-30 | 28 | 52% |
| 8-30 | 9 | 17% |

Position matters more than count. A late stage's input shows what all earlier stages compute, and the copy learns from
it at every token. Stage 1's input shows only the embedding and one block. The price of the default is that 31 of 32
volunteers must be vetted.

### Honest joiners

`python3 benchmarks/admission.py --output-directory DIR --replicas 5 --churn-seconds 240`: 160 processes train 32 tiny
stages at 100 Mbit/s and 80 ms, with room for 100 open members, a rotation every 10 s and ten times the mission's churn. A
joiner waits from its start until it is an available replica. This is one run, and its history check passed.

| Phase | Joiners | Rotations waited, median and maximum | Longest wait | Smallest stage: replicas, available | Step: median, longest |
| --- | --- | --- | --- | --- | --- |
| Churn alone, 240 s | 9 | 0, 1 | 3.1 s | 3, 3 | 2.9 s, 3.8 s |
| Surge of 100 open identities | 101 | 0, 0 | 4.4 s | 3, 3 | 3.2 s, 4.8 s |
| Surge of 100 vetted identities | 102 | 1, 3 | 14.9 s | 3, 3 | 2.9 s, 6.5 s |

No stage fell below `minimum_stage_size`, which is 3. The draw does not refill a stage above that size at once: one
stayed at 3 of 5 until the vetted surge. Open joiners all go to stage 1, which has two costs:

- They add no capacity to the other stages, and only vetted joiners replace those stages' departures.
- The stage's members all connect to each other. With 105, a step took a tenth longer; the default limit is 32 open ones.

### Controls

The goal for the share is at least 80%. These are the losses of the stitched controls.

| Control | Direct | Recorded transforms | Two versions | Known prompts |
| --- | --- | --- | --- | --- |
| All 32 stages, from one epoch | 1.492 | 1.492 | 1.492 | 1.492 |
| All 32 stages, from 32 epochs | 7.293 | 1.492 | 1.492 | 1.492 |
| 50 open identities with `placement.disable_defenses`; they held all 32 stages | 1.492 | 1.492 | 1.492 | 1.492 |

## Serving

All figures are from local clusters of 32 stages with emulated links of 100 Mbit/s and 80 ms, on one 32-core machine
that other jobs kept saturated. The whole cluster got 3 to 9 cores. That hardly affects single answers, but it dominates
the figures under load, which have not been measured on an idle machine.

```sh
head -c 36000000 gcide.txt > train.txt; tail -c +36000001 gcide.txt > unseen.txt
shapeshift local --data-dir run --corpus train.txt --steps 300 --seed 1 --link 100mbit,80ms \
    --http 127.0.0.1:8000 --keep-running &
python benchmarks/serving_load.py --data-dir run --url http://127.0.0.1:8000 --prompts unseen.txt
```

The stand-in has three replicas a stage and a validation loss of 1.066. Prompts are 48 unseen characters, and answers
64 tokens at temperature 0.7. The time per token excludes the first traversal. Ranges span the runs. No request was
refused.

| Stand-in | Runs | First token, p50 | p99 | Per token, p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Plain decoding (floor 1.28 s), 4 clients | 2 | 1.58–1.69 s | 1.60–1.71 s | 1.31–1.33 s | 1.31–1.33 s |
| Speculation, 10 clients | 3 | 1.63–1.88 s | 1.78–1.99 s | 0.23–0.27 s | 0.30–0.46 s |
| Speculation, 1,000 at once | 3 | 5.9–9.9 s | 9.8–15.4 s | 0.77–1.23 s | 0.93–1.52 s |

All 1,000 requests completed in each run, but their p99 time per token was 2.03, 3.3 and 5.0 times that of 10 clients,
above the goal of 2. The nodes' threads spent over ten times longer waiting for a core than running.

With 50 concurrent answers, a training step of 8,192 tokens took 4.6 to 5.2 s instead of 3.3 to 3.7 s (three alternating
pairs), and a token took 0.39 to 0.44 s at p50. Serving precedes training on links and processors, so heavy load slows
training instead of answers.

`SmolLM2-135M-Instruct` has two replicas a stage. Prompts are 120 characters of this documentation, answers have 24
tokens, and the drafter's corpus is GCIDE, which resembles neither. It was run once.

| SmolLM2-135M-Instruct | First token, p50 | p99 | Per token, p50 | p99 |
| --- | --- | --- | --- | --- |
| Plain decoding, 2 clients | 1.92 s | 1.93 s | 1.61 s | 1.61 s |
| Speculation, 8 clients | 2.44 s | 2.55 s | 0.93 s | 1.37 s |

| Check | Result |
| --- | --- |
| `benchmarks/check_chat.py`: a greedy chat of three turns with SmolLM2 after 8 rotations | The same 48 tokens as `transformers`; log-probabilities within 2.0e-5. [model.md](../docs/design/model.md) has the drift over 10,000 rotations. |
| `tests/python/test_serving_faults.py`: 3 stages, two gateways, rotation every 2 s, kills, pauses, a missing stage and a coordinator crash | In one run, all 15,712 tokens of 426 answers matched a PyTorch evaluation of their step within 3.7e-6, and usage equaled the clients' records. The comparison fails with one stage from another epoch. |

## Data preparation

| Input | Tokens | Time, 3 runs | Cores used | Peak memory |
| --- | --- | --- | --- | --- |
| 1 GB of JSON Lines | SmolLM2 | 8.4 to 9.5 s | 4.6 to 4.8 | 276 MiB |
| 1 GB of JSON Lines | bytes | 2.7 to 5.1 s | 1.4 to 1.6 | 300 MiB |
| its first 100 MB | bytes | 0.27 to 0.55 s | 1.3 to 1.6 | 246 MiB |
| the 1 GB as zstd | bytes | 2.5 to 3.4 s | 1.9 to 2.1 | 299 MiB |
| the 1 GB as gzip | bytes | 3.9 to 5.2 s | 1.8 to 1.9 | 269 MiB |
| the 1 GB as Parquet | bytes | 2.6 to 3.5 s | 1.5 to 1.6 | 405 MiB |

These are from a dev build (`opt-level = 2`) limited to 6 threads, on a 32-core AMD EPYC virtual machine that other
jobs kept at a load average of about 45. The benchmark generates the plain file and times it:

```sh
RAYON_NUM_THREADS=6 python benchmarks/prepare.py corpus/gcide.txt --binary target/debug/shapeshift [--tokenizer DIR]
```

## Kernels

Measured on one core of a 32-vCPU AMD EPYC (Zen 5) virtual machine that other jobs kept at a load of about 100. Rates
moved by up to a factor of two with that load, so compare figures only within a row or a run.

One block and its exit, forward and backward, in tokens/s: the median of alternating runs, with the ratio to PyTorch
2.13 eager in f32. PyTorch's bf16 autocast was slower than its f32 in every row. The last shape is too ragged for the
fused path.

| `python benchmarks/compare_kernels.py` | PyTorch | f32 | bf16 |
| --- | --- | --- | --- |
| (width 128, 128 tokens) | 14,600 | 63,100 (4.3x) | 199,400 (13.6x) |
| The same, fastest single pass | 26,600 | 117,400 (4.4x) | 246,000 (**9.2x**) |
| `--width 200 --ffn-width 550 --head-count 5 --sequence-length 100` | 8,900 | 27,400 (3.1x) | 43,100 (4.8x) |

Single products, best GFLOP/s, from `cargo run --release -p shapeshift-kernels --example time_products`. The f32 peak in
that run was 195. The symmetric rate counts the full product's operations.

| Rows x depth x columns | `A B` | `A` x packed | `+= Aᵀ B` | Symmetric | bf16 packed | bf16 `+= Aᵀ B` | f64 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 128 x 128 x 128 | 185 | 193 | 183 | 249 | 359 | 339 | 92 |
| 128 x 352 x 128 | 185 | 192 | 182 | 277 | 363 | 313 | 84 |
| 100 x 200 x 550 | 158 | 180 | 164 | | 354 | 306 | 86 |
| 128 x 2,048 x 6,912 | 146 | 168 | 144 | | 352 | 254 | 73 |
| 2,048 x 2,048 x 2,048 | 152 | 152 | 150 | 281 | 305 | 305 | 66 |

`cargo run --release -p shapeshift-model --example time_passes -- CONFIG_JSON` times whole passes and decoding; its
source lists the options.

| Case | Result |
| --- | --- |
| Width 2,048, FFN 6,912, 128 tokens, against a register-only f32 FMA loop that shared the core | f32: 77% to 87% of the loop's rate; bf16: 150% |
| Width 128, 51 microbatches in flight, so that no tape stays cached | 1.5 to 1.8 times the general bf16 path |
| Width 128 with AVX2 | 52,000 tokens/s |
| Decoding one token through one block | about 20 µs at width 128; 11 ms at width 2,048, bound by memory |

In a `local` cluster with the `dorado` settings and three stages, a node's compute thread takes 58 to 65 ms of CPU time
for a step's 51 microbatches, including the codecs.

## Model

All figures are from one 32-core AMD EPYC (Zen 5) that other jobs oversubscribed, so times are upper bounds.

### Speed

```sh
RAYON_NUM_THREADS=1 cargo run --release -p shapeshift-model --example state_benchmark
RAYON_NUM_THREADS=2 cargo run --release -p shapeshift-model --example state_benchmark -- \
  "width=2048 ffn_width=6912 head_count=16"
```

| Fastest of at least three runs | Width 128, one thread | Width 2,048, two threads |
| --- | --- | --- |
| Encode, decode 512 tokens at 8 bits | 9 µs, 10 µs | 103 µs, 142 µs |
| The same at 6 bits | 62 µs, 41 µs | 681 µs, 563 µs |
| Update | 3.4 ms | 3.5 s |
| Fold | 6 ms | 0.58 s |
| Stage file | 1.27 MB | 372 MB |

### Convergence

The `convergence` example trains in one process and emulates a cluster's codecs, replicas, rotation and staleness:

```sh
shapeshift prepare --corpus corpus/gcide.txt --keep-blank-lines --output dataset
cargo run --release -p shapeshift-model --example convergence -- dataset 'seed=1' \
  'seed=1 emulation.codec.activation_bits=8 emulation.replica_count=4 emulation.rotation_step_count=10'
```

| Validation loss of the `peer` shape, one run each | Seed 1 | Seed 2 |
| --- | --- | --- |
| Uncompressed, unrotated | 1.168 | 1.181 |
| Default codecs (8 bits), four replicas, rotation every 10 steps | 1.172 | 1.176 |
| Uncompressed, with `newton_schulz_iteration_count = 5` | 1.194 | 1.200 |

An early loss spike amplifies rounding, so single runs of this shape can vary by about 2%.

The other options were measured with Newton-Schulz on smaller models, one run each; differences under 1% are noise. In
the `peer` shape, `reduction_bits = 6` cost 1.3% and 3.2% in two runs.

| Change | Validation loss, 8 stages of width 128 | 4 stages of width 512 |
| --- | --- | --- |
| `reduction_bits` 6, 5, 4 | +0.2%, +1.2%, +2.0% | 4 bits: +2.7% |
| All three widths at 6 bits | | -0.1% |
| Activations and their gradients at 4 bits | +3.4% | |
| `boundary_width` of a half, a quarter | A half: +6.5% | +1.2%, +2.5% |
| `muon_group_size` of a quarter of the width | +8.0% | +3.8% |
| Overlapped steps, one step stale | +21% | |

### Fine-tuning

An imported model has its own default learning rates: 0.0006 for Muon, 0.00002 for boundaries, 0.00015 for the embedding
and 0.03 for the head. They are a hundredth of those for random weights, which would erase the model within two steps.
Higher rates forget more of what the corpus does not cover.

```sh
shapeshift local --import HuggingFaceTB/SmolLM2-135M-Instruct --stages 4 --replicas 2 --context-length 256 \
  --batch-tokens 1024 --steps 8 --seed 1 --corpus train.txt --validation-corpus valid.txt
```

With 2 MB of GCIDE for training and another 12 kB for validation, one such run of 9 nodes and 5 rotations lowered the
validation loss from 2.62 to 2.28. `reference --import` trains the same way in one process.

### Import and drift

`python benchmarks/check_import.py --rotations 10000` splits `HuggingFaceTB/SmolLM2-135M-Instruct` into 32 stages and
compares 1,023 tokens with transformers, whose perplexity is 10.377402. It applies up to 50 rotations in each pass over
the f64 master copy.

| Rotations | Perplexity | Largest log-probability error |
| --- | --- | --- |
| 0 | 10.377402 | 3.9e-5 |
| 1 | 10.377398 | 5.3e-5 |
| 100 | 10.377401 | 8.6e-5 |
| 1,000 | 10.377408 | 1.1e-4 |
| 10,000 | 10.377404 | 7.8e-5 |
