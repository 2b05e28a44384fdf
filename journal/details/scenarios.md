# Details of scenarios

The exact rules and measurements behind [scenarios](../../docs/reference/scenarios.md), as of 0.5.0. Measurements are of earlier builds.

| File in `scenarios/` | What it does |
| --- | --- |
| `peer.toml`, `dorado.toml`, `uneven.toml`, `wide.toml` | The nodes of the four benchmarks. `benchmarks/run.sh NAME` runs one and compares its loss with `reference`. |
| `commons.toml`, `peer-real-links.toml` | 640 and 128 nodes in four regions, on uneven and lossy links. |
| `slice.toml`, `mass-failures.toml`, `region-outage.toml` | For `benchmarks/scale.sh`: long round trips; the loss and return of 30% of each stage; the loss of the largest region. |
| `held-out-long.toml`, `held-out-odd.toml` | The nodes of two benchmarks that nothing was tuned on. |
| `rotation-crashes.toml` | Crashes nodes at seven points of the rotation protocol. |
| `minority-outage.toml` | Pauses, then cuts off, the largest minority of every stage, leaders included. |
| `intermittent-replicas.toml`, `delayed-replicas.toml` | Slow down one replica of every stage, leaders first, for 50 s. `benchmarks/stragglers.py` reads the result. |
| `power-loss.toml` | Kills everything at a save, and later wipes one disk in each stage. The page cache survives, unlike in a real power loss. |

## Nodes

Each of `links`, `compute` and `disks` is a list of classes. The nodes are divided among a list's classes by weight, in a
seeded random order that is independent for each list.
Links are emulated under QUIC, so congestion control sees their rate, delay and loss. `--link`
cannot be combined with `links` or `regions`.

The ledger draws the stages, so the mix within a stage differs between runs. `pinned_draw` repeats one draw, and gives
a replacement its predecessor's stage. It sets `placement.allow_stage_requests`, which no real run should have.

| `pinned_draw` | Stages |
| --- | --- |
| `true` | The nodes fill the stages in order. `seed` then selects a draw that ignores capacity and regions. |
| A list | One stage index for each node. The `draw` in a run's `--report` repeats that run. |

## Churn

Session lengths follow a Lomax distribution with a mean of `1 / hourly_rate` hours. Every departure is followed by one
arrival. An arrival that is not a return is a new identity with a new vetted invitation, on its
predecessor's emulated machine. The ledger draws its stage.

## Faults

Each fault fires once, either `at` a time or `on` an event. `local` prints the faults that fire, warns about those that
never did, and lists them in the report.

| `action` | Effect | After `duration` | Without `duration` |
| --- | --- | --- | --- |
| `kill` | SIGKILL | Starts again | Stays down |
| `leave` | SIGTERM | Starts again | Stays down |
| `restart` | SIGKILL | Starts again | Starts again at once |
| `wipe` | SIGKILL, and deletes all but the key, settings and history | Starts again | Starts again at once |
| `pause` | SIGSTOP | SIGCONT | Stays stopped |
| `partition` | Drops datagrams between the target and all other nodes | Heals | Stays cut off |
| `delay` | Adds `send_delay` and `receive_delay`, each up to 10 s, to the target's datagrams | Ends | Stays |

With `period = "1s"`, a `pause` stops its target only for the first half of each period. The minimum is 400 ms. A
`partition` or `delay` replaces any earlier one on the same node.

### Targets

The filters are intersected, and the limits then choose among the result at random. `target = {}` is every running node.

| Key | Values |
| --- | --- |
| `role` | `any`, `coordinator`, `stage_lead`, or `emitter` (of the event). The first two roles are polled, so they can be a second old, or longer above 50 nodes. |
| `stages`, `nodes` | Lists of indices. Nodes 0 to 2 are the first voters. |
| `region` | A name from `regions.names`. |
| `per_stage` | A limit for each stage: a number, `"minority"` (the most that leave a majority) or `"majority"` (the fewest that leave none). |
| `count` | A limit on the total. |
| `leaders_first` | If true, the limits keep the emitter, the coordinator and stage leads first. |

### Events

`on` matches an event that contains all of its fields, such as `{ event = "saved", position = { step = 5 } }`. The first
node that emits a match is suspended until the fault has been applied, so none of its later messages or writes precede
the fault. If the target selects no node, the fault waits for the next match. Every node records its events in `events.jsonl`, which shows their fields.

| Event | Emitted when |
| --- | --- |
| `registered` | The ledger has confirmed a process. |
| `became_lead`, `became_coordinator` | A node takes that role. |
| `step_started`, `step_phase` | Stage 0 begins a step; a node passes a `phase`, such as `first_forward_done` or `contributed`. |
| `version_computed`, `version_durable` | A replica has a new version in memory; on disk. |
| `save_proposed`, `saved` | The coordinator proposes a commit record; a node applies it. `is_rotation` tells a fold from a step. |
| `rotation_begun`, `seed_proposed`, `seed_received` | The phases of a rotation, with `epoch` and `boundary_index`. |
| `rotation_delayed` | A rotation has been due for another 5 s although every stage has a majority. |
| `aborted`, `rolled_back` | The unsaved work was discarded; a checkpoint has become the saved version. |
| `availability_changed` | A replica of the node's stage has become available or unavailable. |
| `quarantined` | The coordinator [quarantines](failure-handling.md#quarantine) a replica. |
| `work_disputed`, `verdict_recorded` | A node's recomputation contradicts a training result; the ledger has a [verdict](verified-work.md#verdicts) in its stage. |
| `wrong_result` | At a gateway, two operators have contradicted a replica's inference result. |
| `loss_accepted` | Follows `registered`, with the ledger indices that the last recovery with `--accept-loss` has given up. `check-history` ignores their saves. |
| `fork_detected`, `history_set_aside` | A node has stopped at a [fork](consensus.md#forks); has replaced a ledger whose last entries a recovery has given up. |
| `download_started`, `caught_up`, `state_sent` | A node fetches its stage; has finished; has sent state to a peer. |
| `rejected`, `storage_failed`, `corruption_detected` | A message was refused; a write failed; a local file failed its check. |

## Rehearsals

With `emulate_gpus = true`, a node whose compute class has a `gpu` replaces its passes and Muon updates by a wait and
Gaussian noise. The wait is the operation count over `teraflops`, including the forward passes that the card's memory
would force it to repeat; Muon runs at a quarter of that rate. Codecs, reductions, digests, disks, joins, rotations and
inference are real. The model learns nothing, so `local` refuses to resume a stored run this way. On separate machines,
set `EMULATED_GPU` for `scripts/machines/start-node.sh`.

Two rehearsals have the 8B model's ratios of link time and GPU time. `rehearsal-small` has four stages and its codecs, and needs two
cores. `rehearsal-deep` has all 32 stages, and so its pipeline bubble, and needs eight. `rehearsal-commons.toml` gives it uneven links.

```sh
shapeshift local --config benchmarks/configs/rehearsal-small.toml --scenario scenarios/rehearsal-small.toml
python3 benchmarks/rehearse.py OUTPUT_DIRECTORY --crash 2    # rehearsal-deep, unless --config and --scenario are given
```

The script reports the steady state: saved tokens/s against the limit of the links and against `estimate`, the use of the
uplinks, the time from `contributed` to `gathered`, and the steps that one crashed replica costs.
