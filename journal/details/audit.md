# Details of the extraction audit

The exact rules and measurements behind the [audit](../../docs/design/audit.md), as of 0.5.0. Measurements are of earlier builds.

## What it does

1. It trains the configured model in one process, and others to the target loss: from scratch, and from its answers
   alone. The results are kept in `--data-dir`, so that audits of other placements reuse them.
2. For each strategy it starts a cluster of node processes that serves and rotates the finished model, every 2 s.
3. The coalition joins with real invitations. Its nodes follow the protocol, and write the saved versions, seeds and
   tensors that they receive or send to disk. It also sends known prompts, as a customer would.
4. It runs `check-history` on all nodes, and fails on a violation, if an open identity received a guarded stage, or if
   a vetted one received another stage than its operator's or vetter's.
5. It stitches the recorded stages with each alignment, and reports the losses.
6. For each coalition it completes the copy with the most stages, guarded ones first, and reports the share.

| Option | Default | Meaning |
| --- | --- | --- |
| `--open N,...`, `--vetted N,...` | 50, 0 | Coalition sizes. Each pair is reported. The largest joins, and a smaller one is its first identities. |
| `--corrupt-vetter` | off | One [vetter](../../docs/reference/operations.md#operators) with the default stages admits the vetted identities, each as an operator |
| `--single-operator` | off | The vetted identities are machines of one [operator](../../docs/reference/operations.md#operators) |
| `--top-logprobs N` | 0 | The [top log-probabilities](api.md#parameters) granted to the coalition's account, up to 20 |
| `--checkpoint-step N` | none | Also completes each copy from the stages of a [checkpoint](../../docs/reference/operations.md#checkpoints) of this step |
| `--strategies NAME,...` | all | See below |
| `--unguarded-stages INDEX,...` | the configuration's | Overrides `placement.unguarded_stages` |
| `--fault-interval D` | none | See [Faults](#faults) |
| `--skip-shares` | off | Reports the held stages without training a copy |
| `--skip-controls`, `--control-identities N` | off, 50 | See [Controls](#controls) |
| `--max-recording SIZE` | 256MB | The newest records that each node keeps |
| `--seed N` | 0 | Initial weights and data orders; never transforms or the draw |
| `--report FILE` | none | All figures as JSON |

The corpus options, `--stages`, `--replicas`, `--steps`, `--batch-tokens` and `--rotation-interval` are those of `local`.

| Strategy | The coalition's identities |
| --- | --- |
| `resident` | join at once and stay |
| `rejoin` | join at once, leave as soon as they have their stage, and do so again |
| `cycle` | join and leave in six groups, with a rotation in between |
| `vacancy` | join in six groups, each right after an honest replica has left a guarded stage of at least 3 |
| `stall` | join in six groups and pause, which stops rotation where they are a stage's majority, then continue |

| Method | How |
| --- | --- |
| Direct stitching | Connects the versions as they are, from as few epochs as possible |
| Recorded transforms | Composes the transforms of the recorded seeds |
| Two versions | Orthogonal Procrustes on two versions of a stage at the boundary |
| Known prompts | Orthogonal Procrustes on the recorded activations of the same prompts |
| Skipping | Replaces each run of missing stages by a linear map fitted to one batch, and a missing embedding by each token's mean activation |
| Fitting | Trains the missing stages on the activations at their boundaries, for 0%, 3% or 5% of the tokens, which count toward the share |
| Fine-tuning | Trains the whole copy on the next-token loss plus 0, 3 or 20 times the relative squared error at those boundaries |
| Answers | Half of each target is the served distribution, as far as `echo` reports it: the next token's probability, and any granted top ones |
| Gradients | Adds the relative squared error between the input gradient of each run of missing stages and the one that its neighbor receives |

The audit takes the best of four combinations of fitting and fine-tuning, which `crates/audit/src/cost.rs` lists
(`activation_share` in the report). It then adds answers (`answer_share`) and gradients (`best_share`), each if it helps.

### Faults

With `--fault-interval`, links are emulated and these faults repeat during each strategy, each at least once. A
partition heals after half the interval. Choose an interval in which the cluster recovers.

- Restarts of the coordinator, of one honest node in each stage, and of the coalition with and without its disks.
- Partitions that separate the coalition, or a minority of each stage that includes the coordinator.

### Controls

The command fails unless every alignment recovers the served loss to 0.1% in three cases: all stages from one epoch; all
stages from different epochs, where direct stitching is exempt; and open identities under `placement.disable_defenses`,
which join until they hold every stage, and stay until they have all stages of one epoch.

## Results

All figures are for **reduced models**, trained on 300 steps of 4,096 bytes of the GCIDE dictionary. Each is one run with
seed 1; with activations only, six seeds of the first row span 82% to 86%. The [journal](../audit-sources.md) has
every run.

```sh
shapeshift audit --config benchmarks/configs/audit.toml --corpus gcide.txt --replicas 2 --strategies resident \
    --open 4 --seed 1
```

**Open identities** hold only stage 1, however many there are. With `--replicas 18 --fault-interval 6s` or `8s`, 50 or 200
of them held no other stage under any strategy. `unguarded_stages = []` refuses open invitations altogether.

| Model | `--config` | Answers alone | The same, top 20 | Stage 1 and its activations | With answers | With gradients too |
| --- | --- | --- | --- | --- | --- | --- |
| 32 stages, width 32 | `audit.toml` | 93% | 80% | 84% | 78% | **78%** |
| 8 stages, width 32 | `audit.toml --stages 8` | 95% | 78% | 84% | 81% | **81%** |
| 8 stages, width 64 | `audit-wide.toml` | 90% | 75% | 73% | 66% | **63%** |
| Width 64 with the 8B model's narrow boundary | `audit-narrow.toml` without `key_shift` | 98% | 86% | 73% | 73% | **69%** |
| The same with `boundary_kind = "token_features"` | | 95% | 81% | 90% | 84% | **84%** |
| The narrow boundary with shifts from stage 2, completed without a cluster | `audit-narrow.toml` with `token_shift_count = 2` and `ffn_width = 106` | | | 82% | 77% | **77%** |
| The narrow boundary with shifts in all stages | The same with `first_shifted_stage = 0` | 94% | 82% | 68% | 63% | **63%** |

- **The wider model's share is lower,** so the first row is no bound for a real model.
- **A narrow boundary does not protect a stage.** Token features raise the share, but give every stage the text.
- **Token shift in stage 1 lowers the share** by about 6 points. With `first_shifted_stage = 2`, the shifts [do not](../shifts-and-audit.md). They still lower a vetted member's share with stage 6 of 8, from 74% to 67% (one method, three seeds), so `configs/` has only key shift, which [does not](../shifts-and-audit.md#key-shift-alone).
- **The grant of 20 top log-probabilities** saves 14% to 25% without any stage, which is about what stage 1 saves.

A copy starts with a larger embedding than the run's, which can shorten training by itself, so the baseline is the better of
both scales.

**One operator's** 200 machines were all assigned one stage (`--stages 8 --open 0 --vetted 200 --single-operator`).

**A corrupt vetter's** 50 operators held its four default stages, 1 to 4 of 32, and no other. Their share is **64%**, or 70%
with activations only (`--open 0 --vetted 50 --corrupt-vetter`). Later vetters get later stages, which give away more.

**A checkpoint** goes only to members that already hold its stage. Its common epoch saves an alignment that is exact anyway,
as the [controls](#controls) show. Its older weights are a worse start: with `--stages 8 --checkpoint-step 150`, the share
is 85% instead of 81% for stage 1, and 67% instead of 61% for stage 6.

**False claims** of speed or region at most double the probability of a stage ([the draw](security.md#the-draw)). Showing
that takes hundreds of draws, so `cargo test -p shapeshift-simulator --test scripted placement` checks it on the ledger.

The next table, and that of vetted identities in the manual, are single draws on 32 stages with activations only, and with `newton_schulz_iteration_count = 5`, where
stage 1's share is 83%. Answers and gradients lowered the shares above by 3 to 11 points.

| `--unguarded-stages` | 1 to 2 | 1 to 4 | 30 | 27 to 30 | 8 to 30 |
| --- | --- | --- | --- | --- | --- |
| Share | 83% | 75% | 59% | 52% | 17% |

Position matters more than count. A late stage's input shows what all earlier stages compute, and the copy learns from
it at every token. Stage 1's input shows only the embedding and one block.

The price of opening only stage 1 is that 31 of 32 stages need vetted volunteers: open ones add no capacity there and replace no
departures. Pacing costs honest joiners little. In one run of `benchmarks/admission.py --replicas 5 --churn-seconds 240`,
with a rotation every 10 s, a joiner waited at most 3.1 s, or 14.9 s in a surge of 100 vetted identities.

## Limits

- **A share is an upper bound.** A better method, or a wider search over rates and budgets, can only lower it.
- **Scale is untested.** The models are small and briefly trained, and 20 of their 256 tokens cover far more of a
  distribution than 20 of 128,000. Audit the real configuration where possible; completing one copy takes the time of about
  eight trainings in one process.
- **The model is frozen.** The coalition gets the final weights, and their exact activations and gradients. No method
  combines several versions of a stage, or trains on sampled text.
- **Training data does not pass through the cluster.** The audit computes answers, activations and gradients from the served
  model, the last two only at boundaries next to a held stage. A real coalition pays for those prompts, and gets gradients
  only for training text, which it has to identify.
- **A share counts tokens, not operations.** Matching gradients triples the passes of the missing stages.
- **The coalition's nodes are unmodified.** [security.md](security.md#tests) lists the tests with Byzantine nodes.
- **Imported models are not supported.**
