# Details of the configuration

The exact rules and measurements behind the [configuration](../../docs/reference/configuration.md), as of 0.5.0. Measurements are of earlier builds.

## Defaults by length

A new run from random weights derives these defaults from `steps` and stores them in its genesis. Between 100 and 1,000 steps,
the rates and fractions are linear in the logarithm of `steps`. Resuming or extending a run changes none of them.

From 1,000 steps and 8 stages, `overlap_steps` is on. Where latency is the bottleneck, the steps a second grow with the steps
in flight. So does the loss, by less in a longer run, and `max_steps_in_flight` aims to keep that within 2%
([journal](../pipeline-depth.md)). Runs of up to 8,000 steps are measured, with 32,768 tokens a step. A larger batch costs more,
so the step counts for overlap grow in proportion to it: with 131,072 tokens, overlap starts at 4,000 steps.

| From this many steps | 1,000 | 3,200 | 4,800 | 6,400 | 8,000 | 9,600 | 11,200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `max_steps_in_flight` | 2 | 3 | 4 | 5 | 6 | 7 | 8 |

A run with a whitened reduction or very large stages stays at 2. Above 2, the defaults are a Muon rate of 0.02 with momentum 0.96, an embedding rate
of 0.02, a head rate of 0.5, `adam_beta1` 0.5, `decay_fraction` 0.95, `extrapolation_gain` 0.7 and
`stale_stage_fraction` 0.6, or less if the last stage would lag. With `stale_microbatch_fraction`, two steps are in flight.
Set it if links or processors limit the step, and compare `estimate` with and without it. `reference` is always synchronous.

## Large stages

| Setting | Default |
| --- | --- |
| `model.block_layout` | If the embedding has at least 1,048,576 weights, the first and the last stage get the block count that minimizes the largest stage. At width 4,096, with 128,000 tokens and 32 blocks, they get none, and the largest stage has 541M parameters instead of 759M. With `boundary_width` and at least one block a stage they keep one, because the embedding and the head would otherwise shrink to the boundary's width. |
| `model.embedding_width` | The full width. A [narrower embedding and head](model.md#architecture) shrink the first and the last stage, which then keep a block. |
| `model.training_precision` | [`"int8"`](devices.md#precision) from width 1,024, except for imported models and in `reference`. |
| `serving.validation_tokens` | 16 sequences, but from 16,384 to 65,536. |
| `serving.validation_interval` | 60 s for every 2³⁵ of those tokens times the largest stage's weights, and at most 1 h. |

## `local` and `reference`

`--data-dir` must be empty, missing or a local cluster's, and `reference` keeps only temporary shards there. Stage 0 gets at least three
replicas, because they are the ledger's voters. `--seed` never fixes transforms or keys. `reference` ignores `--link`. The default run
has 2,000 steps and a limit of 95 s, which spans three rotations. `--http`, `--draft-model` and `--tensorboard` apply to node 0.

On a terminal both commands show a progress bar. Otherwise they print one line for each saved step:

```text
saved step 17/20  loss 2.1428  epoch 2  37094 tokens/s
```

### Stopping and resuming

No node outlives `local`, however it ends. A stop before the last step has exit status 1, or 0 with `--keep-running`.
Running `local` again on the same directory resumes from the last saved step:

| Option | On resumption |
| --- | --- |
| Omitted, in `--config` too | Keeps its stored value. `--link`, `--scenario`, `--http`, `--draft-model` and `--tensorboard` apply only to the session that names them. |
| Unchanged `--steps`, `--rotation-interval` or `--time-limit` | Is not applied again, so the founders' later decisions, such as `end-training`, hold. |
| Another `--steps` above the run's total, another `--rotation-interval` | The founders' keys in `DIR` sign the change. |
| `--steps` with a higher time limit, or none | Continues a run that ended at its time limit. |
| Another model or `--import`, optimizer, batch, replica count, corpus or seed | Refused with the differing values, and nothing is changed. |
| Emulated links on a run that was created without them | Refused, because the genesis names the voters' addresses. |

### The cluster's directory

| Path | Contents |
| --- | --- |
| `nodes.json` | The running nodes: `identity`, `stage_index`, `pid`, `data_dir` and `command`. It appears once every node has its stage, and keeps its last contents after `local` ends. |
| `node-NNN/` | One [node's directory](../../docs/reference/operations.md#a-nodes-directory), plus its `stderr.txt`. |
| `genesis.json`, `founders/` | The run and its founders' keys. `shapeshift invite --data-dir DIR --count N` admits outside nodes. |
| `cluster.json` | The seed, and the nodes' loopback address and ports. |
| `steps.jsonl` | The time and loss of each saved step. |
| `dataset/` | The token shards, which the cluster's initial nodes share. A later joiner fetches its own copy. |

`local` does not restart a node that someone else killed. Running that node's `command` does, and the new process then
appears in `nodes.json` and ends with `local`.

### The report

`training_seconds` is summed over sessions. `validation_loss` covers up to 65,536 tokens, the same in both commands.
`uplink_bytes_per_saved_token` includes retransmissions; it and `rejected_message_count` cover only the present session.

`local` adds `node_count`, `resumed_from_step`, `startup_seconds`, `max_connection_count` and
`max_control_uplink_bytes_per_second` (both for the busiest node), `departure_count`, and `faults`, which gives each
fired fault's nodes, time and `seconds_to_next_save`. Counters are polled, so a killed process loses its last few seconds.

## Inspecting a run

`DIR` is a node's directory or a local cluster's. `probe` needs a running node, and `generate` one of stage 0. The
other commands also read a stopped one. `status` shows one node's copy of the ledger, which lags while that node is cut
off; `probe` uses the newest saved version, or a checkpoint after a [divergence](../../docs/reference/operations.md#divergence).

| Command | Output |
| --- | --- |
| `status --data-dir DIR [--json]` | The saved step, the epoch, each stage's replicas and the reasons for any wait. If nothing is running, it shows the last stored state, with `is_running` false. If nodes are running and none answers within 10 s, it exits with 1. |
| `probe --data-dir DIR [--json]` | The log-probabilities of fixed inputs, through the live cluster. |
| `generate`, `usage` | Text from the live cluster; customers' usage and volunteers' shares. See [serving.md](serving.md). |
| `export-stage --data-dir NODE_DIR --output FILE` | That node's saved stage as safetensors, with `step` and `epoch` in the metadata. The node may be running, paused or stopped, and one that left during training exports an earlier saved step. Only an earlier export is replaced, and no file with the name of a snapshot, a checkpoint or an imported stage. |
