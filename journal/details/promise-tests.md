# The tests of each promise

The exact rules and measurements behind the [guarantees](../../docs/design/guarantees.md), as of 0.5.0. Measurements are of earlier builds.

## Fault model

P3 also holds against members with modified code; [security.md](security.md) gives its bounds. A Byzantine member cannot
crash a node or forge an acknowledgement or a registration. Up to [`f` validators](../../docs/design/consensus.md#the-bound) cannot forge the ledger either. Other
forgeries can break P1, P2, P4 and P5:

| Byzantine fault | Possible source | Effect |
| --- | --- | --- |
| A false ledger entry, snapshot, coordinator, term or index | Any member | None. It is refused, and delays a lagging node by at most 1.5 s. |
| A false save, holder, registration, admission, lease update or report in a proposed entry | The coordinator | One failed round. The validators check the [evidence](security.md#evidence). |
| Entries without saves | The coordinator | Training stalls until the validators [replace](consensus.md#objections) it, after about 13 minutes. |
| Withheld entries or reports | A stage lead | Its stage follows another lead after 12 s. |
| A false checksum of a tensor's versions | Any replica | Every step is repeated once, without overlap, until the founders remove the replica. Nothing names it. |
| False health or dropped acknowledgements in a report; work that is never done | A vetted member; any replica | Training stalls for about 30 s. The lead then [loses its role](verified-work.md#withheld-work), or the replica its work. |
| A false offer of a fold, an update or a snapshot | An open replica | None. Only a vetted replica's offers are adopted, and only with the ledger's seeds and learning rate. |
| A false gradient within the norm limits | Any replica | Up to about 50 steps are poisoned, until a [verdict](verified-work.md) removes a persistent source. |

## Promises

Tests in the first column run on real processes, sockets and disks (`crates/cli/tests/cluster`). Every fault test ends
with the [history checker](#checking-a-cluster). The simulator (`crates/simulator`) runs the production state machine
under random faults on over 1,000 seeds in CI, and shows that each of its checkers catches a planted bug.

### P1: a saved step is never lost

A version is saved once, in every stage, a majority of the vetted replicas and at least two have synced it in the same
epoch. [Open members](security.md#open-members) count toward no majority on this page.
After any crashes, training resumes from it and probes give the same outputs.

It assumes that a sync is durable and that one holder's disk survives in each stage. If every copy of a stage is gone,
the run names that stage and stops until the founders [roll back](../../docs/reference/operations.md#checkpoints). Within the bounds of the next paragraph, only a
rollback lowers a saved step. It takes a new epoch, so no position is reused. The ledger needs a quorum of the validators' disks, or else a
[founders' recovery](../../docs/reference/operations.md#recovery).

With up to `f` old disks among the validators, no committed save, deposit or charge is ever lost;
[consensus.md](../../docs/design/consensus.md#the-bound) has the argument. Beyond that, nodes that see a [fork](consensus.md#forks) stop until the founders
choose a history. A recovery that cannot rule out a loss is refused unless the founders sign `--accept-loss`.

| Real processes | Simulator |
| --- | --- |
| `training::resumes_after_sigkill_of_every_process`, `scenarios::survives_a_power_loss_and_wiped_disks`, `disks::*`, `quorums::*`, `restarts::*`, `forks::*`, `checkpoints::*`, `outages::fences_the_older_process_of_a_cloned_identity` | `durability` cuts the power of a copy of each vetted disk at every commit and reads the version back. All nodes must commit the same entries, and a recovery must keep them. After every deletion and every recovery, each stage must still have the saved version. Planted bugs: no sync, a deletion before the save, too small a quorum, a lost lock, unchecked evidence, a recovery without promises. |

### P2: nothing crosses epochs

No activation, gradient or weight of one epoch is applied in another. Every tensor carries its step, epoch and attempt,
and every fetched state is checked against its digest. A mismatch is rejected, counted in `rejected_message_count` and
requested again. An aborted epoch number is never reused. A step that has used an unsaved version which a
[repair](protocol.md#local-repair) has replaced is repeated, so every pass of a saved step ran on a saved version.

| Real processes | Simulator |
| --- | --- |
| `epoch_mismatch::*` sends activations, three kinds of gradients and two kinds of state from another epoch. `scenarios::survives_a_crash_at_each_point_of_a_rotation` compares every step's loss with `reference`. | `consistency` compares every saved gradient with the exact one within 5%, as well as the update, and probes across every fold. Planted bugs: an old activation, a repeated microbatch. |

### P3: one stage per identity

An identity receives one stage for life, and only the seeds of that stage's two boundaries. Senders verify its
invitation and its ratification before they send state, tensors or seeds. It assumes an honest majority of founders and at most a third of Byzantine
validators, within the [limits](security.md#limits).

| Real processes | Simulator |
| --- | --- |
| The history checker, `founders::*`, `secrets::*`, and the tests in [security.md](security.md#tests) | `confinement` inspects every message and every write. Planted bug: a gradient goes to another stage. |

### P4: an answer comes from one version

| Real processes | Simulator |
| --- | --- |
| The probes in `training::*` and `disks::restores_copies_while_training_is_stopped`, and the API tests in `tests/python` | `inference` recomputes every answer from the version that it names. A third of the seeds have a wrong replica in every stage. Planted bug: a wrong label. |

### P5: a majority is enough

Rotation finishes whenever a majority of each stage's replicas, and at least two, are reachable and have working disks.
It does not wait for an eviction. Without a majority the run waits, and `status` names the stage, until replicas return or the stage
[shrinks](failure-handling.md#failures). That also holds after a restart of the whole cluster.

| Real processes | Simulator |
| --- | --- |
| `outages::rotates_with_*` pause or cut off two of every stage's five replicas, with the coordinator and the last save's holders among them, and then a third. | `progress` leaves the largest minority of every stage dead, often with all open members. In a fifth of the seeds it destroys several majorities instead, and the founders recover. They also recover healthy runs, naming any voters in any order. Planted bug: lost seeds. |

## What each fault does

| Fault | Response | Test |
| --- | --- | --- |
| A replica crashes or straggles | Its peers redo its microbatches within the same step. | `outages::moves_the_work_*` |
| The coordinator is cut off from a stage | Another voter [relays](failure-handling.md#broken-links) for it. The simulator also leaves minorities running behind arbitrary cut links. | `reachability::saves_and_rotates_*` |
| Peers cannot connect to a node | It votes without work, and its `status` says why. | `reachability::tells_a_volunteer_*` |
| A member dies while the run forms | A spare volunteer receives its stage. | `addresses::spare_volunteer_*` |
| A partition heals | Its nodes get work as soon as they have caught up. | `outages::quarantines_nobody_for_links_that_a_healed_partition_had_cut` |
| A node gets SIGINT or SIGTERM | It exits with 0 once a quorum of other reachable vetted replicas holds the saved version, others hold its checkpoints, and consensus can continue without it. Otherwise it exits with 1 after 30 s. | `outages::hands_over_*`, `quorums::last_holders_*`, `quorums::holder_*`, `holders::*`, `departures::*` |
| Stage 0 loses its majority | The other stages' validators keep the ledger, and newcomers fetch the stage from a survivor. | `validators::run_replaces_*` (simulator) |
| The validators lose their quorum for good | The founders [recover](../../docs/reference/operations.md#recovery) from the survivors. | `quorums::recovery_*` |
| A node's address changes | It registers the new one. | `outages::follows_nodes_to_new_addresses` |
| An identity runs twice | Only the newer process counts. The older one exits when it sees the ledger entry, or 5 s after two peers have said that they prefer the newer one. | `outages::fences_the_older_process_of_a_cloned_identity` |
| A disk is old or corrupt | The node trusts only what the ledger names, and fetches the rest. | `disks::recovers_from_*` |
| A token shard or a transfer file is damaged while in use | The read fails its check, and the file is fetched or encoded again. | `corrupt_files::*` |
| A disk is full | The node acknowledges nothing, and `status` says why. | `disks::counts_no_copy_on_a_full_disk` |
| Holders leave for good | Newcomers fetch the stage, also while training is stopped. | `disks::restores_copies_while_training_is_stopped` |
| A joiner loses a source or restarts | It resumes its download from the other sources. | `disks::joins_a_moving_stage_*` |

## Checking a cluster

```sh
shapeshift check-history --data-dir DIR [--rotation-timeout 2m] [--json]
```

`DIR` is a local cluster, one node, or any directory with copies of the nodes' `events.jsonl` (and `events.jsonl.1`) up
to four levels below it. Copies may have any name that ends in `.jsonl`. The command prints each violation and how
much evidence it saw, and exits with 1 if it found a violation. A node never waits for its history: a killed one lacks
the events that were still queued, and events beyond 16,384 queued ones are counted as lost.

| Promise | A violation is |
| --- | --- |
| P1 | A save with too few holders; a holder that had not written the version; two digests for one position; two saves in one ledger entry; a save or a restart that goes back. |
| P2 | An update that changes the epoch; a saved version whose parent is not the prior save; two seeds at one boundary; an epoch that begins after two different steps. |
| P3 | An identity that holds or is sent two stages; a seed outside its boundary. |
| P5 | A rotation that is due for longer than `--rotation-timeout` while the ledger shows a majority of every stage. Each saved step that it had to wait for, up to one more than the steps in flight, adds the median step time of the other epochs. |

Events of different nodes are ordered by ledger index, so clocks may differ. A node keeps its last 8 to 16 MiB of
events, and a power loss drops the newest ones, so only contradictions count. For P5 the checker relies on the nodes'
own view of who is available; the outage tests check that view from outside.

`benchmarks/check_promises.py` checks the promises without the nodes' events. It records what clients see under random
faults, recomputes answers and gradients with PyTorch from exported stages, and compares losses with a cluster without
faults.

```sh
SHAPESHIFT_BINARY=target/release/shapeshift benchmarks/promise_round.sh out
```

The faults include whole-cluster restarts with old disks, open majorities that vanish, and SIGTERM to a whole stage.
[On separate machines](../../scripts/machines/README.md#checking-the-promises), `benchmarks/check_machines.py` checks a similar record.
Its last round had real power loss, old disks, partial and one-way partitions, pauses, joins, mid-run changes, rollbacks and a recovery.
Both ran before release 0.3.0, and found no broken promise under these random faults:

| Comparisons | 12 runs on one machine | 2 runs on 13 machines |
| --- | --- | --- |
| P1: probes with all earlier reports | 6,736 | 4,852 |
| P2: stage gradients with their microbatches | 4,200 | 188 |
| P3: an identity's stage with its first | 583,691 | 254,408 |
| P4: answers with their recomputation | 3,869 | 614 |
| P5: the longest wait with majorities reachable | 8.2 s for two rotations | 7.1 s |
| Honest training results that were disputed | 0 | 0 of 12,706 |

Neither covers Byzantine members or replaced versions. The gradient check needs a tiny learning rate, and can miss a microbatch that is lost
from only one shard. The [journal](../promise-check.md) has each round's results, the checks' own false reports, and the bugs that they found.

The [latest independent record](../promise-check.md#release-040) of clients' requests had 11,261 complete answers under 80 faults and 14 recoveries.
It showed no wrong answer, overcharge or lost confirmed entry. 17 requests paid too little, within the [exceptions for lost gateways](serving.md#lost-gateways).
It had no rollbacks, full disks or wrong clocks.

## Invalid input

A frame above the transport's limit is refused before it is read, and control and transfer messages have lower limits
that apply before decoding.

| Check | Command |
| --- | --- |
| Mutated messages, ledgers, tokens, logs and snapshots through every public decoder | `cargo test -p shapeshift-simulator --test invalid_input` |
| Structurally valid messages with arbitrary fields, from members to running nodes, and altered records at a restart | `cargo run -p shapeshift-simulator --example simulate -- --invalid-input --seed-count 7000` |
| One member forges and withholds the ledger and announcements under random faults, and every promise must hold | `cargo run -p shapeshift-simulator --example simulate -- --byzantine-member --seed-count 2000` |
| Every coordinator proposes commands with false evidence under random faults | `cargo run -p shapeshift-simulator --example simulate -- --lying-coordinator --seed-count 2000` |
| Coverage-guided fuzzing of the decoders | `cargo +nightly fuzz run -s none decoders -- -max_len=16384 -malloc_limit_mb=256` |
| The same, with each message delivered to a training cluster | `cargo +nightly fuzz run -s none live_nodes -- -max_len=16384 -malloc_limit_mb=256` |

The fuzz targets need `cargo install --locked cargo-fuzz`. The `bft`, network, storage and model crates test their
private formats themselves; libFuzzer does not reach the stream formats.

## Measuring what faults cost

Each script in `benchmarks/` takes `--output-directory DIR`, and uses `$SHAPESHIFT_BINARY` or the release build.
[measurements.md](measurements.md) has the current save intervals under failures. The journal has the results of earlier releases for
[faults](../fault-tests.md#what-faults-cost-in-010) and [joins](../state-transfer.md).

| Script | Workload |
| --- | --- |
| `faults.py kills --steps 62`, `faults.py churn --steps 45` | 32 stages of 4 replicas; each role is killed four times, or random nodes crash |
| `join.py`, `join.py --real-size --separate-cores` | A node joins a training stage of 250 MB, or of 235M parameters |
| `soak.py` | 12 nodes, 10,000 rotations and churn |
