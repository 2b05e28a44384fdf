# Details of the protocol

The exact rules and measurements behind the [architecture](../../docs/design/architecture.md), as of 0.5.0. Measurements are of earlier builds.

## Terms

The [glossary](../../docs/glossary.md) has the common terms. The code and these entries also use the following.

| Term | Meaning |
| --- | --- |
| live | A replica that is reachable and follows the saved version. It is available unless it is quarantined |
| position | A step and an epoch. A version is a position and the digest of a stage's state |
| stage certificate, version certificate | An identity's invitation and its ratified stage; a quorum's signed acknowledgements of one version |
| send credit | The bytes that a node may queue for one peer |
| residual stream, quantization residual | The activations that run through all blocks; the rounding errors that a replica adds to its next gradient |
| quantization step, decoding step | The spacing of a codec's values; one traversal of the pipeline for an answer |

## Control plane

Every node applies the ledger's committed entries to its own copy, and nodes have to agree on nothing else.
Outside consensus, entries and
snapshots travel with an **endorsement**: a quorum's signatures over the hash chain of all entries and the digest of the
resulting state. Any member can therefore relay them.

The ledger keeps every identity, its credit and every executed proposal ID, so that no identity gets a second stage and no
ID applies twice. That takes about 450 bytes an identity and 30 to 56 a proposal, up to a limit of 1 GiB, and several times
as much memory. The large collections are encoded and hashed in cached segments, so an entry costs only those that it
changes. A node copies a ledger above 1 MiB in chunks, from one source unless that stalls or takes over 30 s.

Members send heartbeats to their stage lead, which condenses them into one report for the coordinator and relays entries
back. [failure-handling.md](failure-handling.md) describes that exchange, and how failed, slow and cut-off nodes are handled.

## A step

1. The **plan** in the ledger gives each microbatch an owner in every stage, and divides each stage's gradient into
   shards with owners. `protocol/src/planning` derives it from measured compute speeds, uplinks and round trips.
   With several steps in flight, work follows each replica's capacity, and routes prefer short links
   ([journal](../planning-overlap.md)).
2. Activations go directly from owner to owner, and gradients return the same way. Stage 0 alone reads the corpus and
   sends targets to the last stage. A replica sends the input gradient before it computes the weight gradient.
   While activations fill its link, the last stage holds its gradients back, unless steps are partly stale.
3. Each replica sends the shards of its gradient sum to their owners, who add them and broadcast the result. Every
   replica applies the same bytes, so replicas stay bit-identical. A gradient above 2 MiB travels in stripes: a
   matrix's weight gradient is computed when its first stripe is due, and its update when its last one has arrived.
   An owner that contributes late signs its sums and has earlier replicas broadcast them ([journal](../step-skew.md)).
4. A replica appends the update to its log, syncs, and signs an acknowledgement of the version.
5. The coordinator commits a save once every stage has acknowledgements from a majority, and at least two. The validators
   verify those [signatures](security.md#evidence). Stage 0 has started the next step by then; at most `training.max_unsaved_steps` run ahead.

Every step message carries its position and attempt. `replica/training/checked_message.rs` compares them with the ledger, and
only it can construct the type that the rest of the replica accepts. A message from a sender with a newer ledger waits
up to 5 s for that ledger. Any other mismatch is rejected and counted, and the receiver requests the data again.

Receivers have samples of all results [recomputed](verified-work.md) by other operators, outside the critical path.

### Overlapped steps

With `training.overlap_steps`, several steps are in flight ([journal](../pipeline-depth.md)). The ledger names their
number, the **depth**. At depth `n`, stage 0 runs the passes of step `t` on version `t - n`. This **lag** falls linearly to
none at the last stage, and a stage with a lag is **stale**. Every reduction and update waits for version `t - 1`.
`ledger/src/overlap.rs` derives each stage's version from the ledger alone, so every update can be recomputed.

- The run's length [caps the depth](configuration.md#defaults-by-length). Within the cap, the coordinator picks the
  smallest depth that keeps the bottleneck busy. A change applies from the first step that no replica can have started.
- With `training.stale_microbatch_fraction`, only the first microbatches of a stale stage lag. They fill the time in which it
  waits for its last gradients, and the others run on version `t - 1`. A fixed hash of its index gives each microbatch its
  position, so its backward pass, repair and check use its forward pass's version ([journal](../partial-staleness.md)).
- A stale stage extrapolates its version along that version's last update, in proportion to its lag.
- It also applies every later fold to it, with the same seeds. The pipeline stays full during a rotation, and every tensor
  of a step belongs to the step's epoch.
- Only the saved version is durable, so after an abort no step uses an earlier one.
- A replica that lacks a step's version gives its microbatches to the others. A plan that adds a member to a stale stage
  in the oldest unsaved step, as after the loss of the whole stage, aborts the attempt.

### Local repair

A failure is one ledger entry: it marks the replica's shares inactive and raises the *revision* of that stage's plan.
Every node then computes the same new owners by rendezvous hashing, weighted by capacity. Neighbors keep what they sent
until the step is saved, and send it again to the new owners, who redo only those microbatches.

In overlapped steps whose shares take at least 5 s to upload, and after more than 0.35 departures a step, each replica has at least three neighbors on each side, so that no single uplink
resends a whole share. A replica that falls behind its inputs gets a smaller share ([journal](../interleaved-shares.md)).

A revision is the reduction's manifest, and an owner adds only parts of one revision, so each microbatch counts
exactly once. If a replica has already finished under the old revision, the others adopt its update; an open replica
whose update no vetted one has gives up its share instead. If replicas
still diverge, the digests differ: the majority's version is saved and the others fetch it, or, without a majority,
the attempt is aborted. It is also aborted if tensors of the losing version have entered a later step. Each tensor carries
a checksum of the versions that produced it, and the coordinator saves a step only if all stages' checksums are equal
([journal](../replaced-versions.md)).

## Rotation

A rotation is a commit whose operation is a fold. The initial weights are created the same way, from a seed that stays
within one stage.

1. The ledger allocates an epoch number, never one that was aborted, and names the step after which the fold applies.
2. For each boundary, the lead of the stage after it draws a seed and sends it to both sides. If that does not lead to
   agreement within 2 s, other replicas take turns proposing.
3. The ledger records a boundary's commitment once a majority on both sides holds that seed.
4. After the named step, each replica folds its two [boundary bases](model.md#rotation), writes them beside the old ones
   and acknowledges the version. The
   next step starts in the new epoch at once.
5. One save commits the epoch for all stages. Replicas then zeroize the seeds, unless a learner has pinned an earlier
   version, and delete the old bases once the save is durable in their ledger.

With overlapped steps, a rotation can begin while earlier ones are unsaved, so that a fold can follow every step.

If a seed is lost or the attempt stalls, the coordinator aborts. A due rotation then folds the saved version, so that a
failing step cannot starve it. Progress is a save, or a vetted replica's first completion of a pass or a shard.

| Without progress | The attempt is aborted after |
| --- | --- |
| No vetted replica runs a long job | 30 s plus a slow machine's time to write a snapshot and send a microbatch, which is 4 min in all for an 8B model. With slow steps it is ten steps' time, but at most 5 min more than one step. Each abort doubles it |
| A job is running | 10 min, or a slow machine's time for one pass if that is longer |

`status` calls a rotation overdue only once it no longer waits for the steps that were in flight when it became due.

## Recovery and joining

A replica holds a *chain*: the saved version and its unsaved descendants. After every change it compares the chain with
the ledger, drops what is contradicted and starts what is missing. A restart, a missed broadcast and a first join are
the same case.

- A restarted node registers a new incarnation, and trusts its disk only once the ledger shows that registration. It
  restores the saved version or the newest earlier one, checking the digest after every update.
- A lagging node replays the updates and folds that it has missed, from four peers, or up to 32 in a large stage. If they no longer have those,
  it first downloads a snapshot, resumably, in chunks with Merkle proofs.
- A source *pins* that snapshot and the later updates, in 64 MiB of memory and then in `transfer/`, within `--max-disk`.
  A [rounded](model.md#rounded-state) snapshot stays in memory.
  A pin ends 30 s after its last renewal, after 16,384 operations, or when 512 MiB of updates do not fit on the disk.
- A source verifies each chunk before it sends it. It drops a corrupt file, and encodes a snapshot again on request.
- Fetched saved state is not used for training, voting or serving until its digest equals the ledger's.
- An unsaved operation is adopted only from a vetted replica, and only with the ledger's seed commitments, learning rate
  and bound on unsaved steps (`replica/state_transfer/offer_checks.rs`).

On disk, a *segment* is `stage-STEP-EPOCH-DIGEST.safetensors` and a log of later updates: eight, or in a
stage of over 1.4M parameters as many as fit in 16 bytes a parameter, up to 64, and fewer if the next snapshot would not fit on the disk. A segment holds only the interior. An epoch's bases are in
`bases-DIGEST.bin`, which a fold's log record names and which is deleted with the epoch, so segments reveal no seed and no
past transform. A [checkpoint](checkpoints.md#limits) keeps its own epoch's bases, and so reveals the transform between that epoch and the present one.
`ledger.log` holds a snapshot of the ledger and up to 256 later entries,
with their endorsements.
Every node syncs an entry that changes a validator or its address, because it needs those after a power loss. It deletes
a segment, a basis file or an archive only once the ledger that supersedes it is durable. On a disk that is too full for the
ledger, the commit suffices: at once for a checkpoint, and after 2 s for a segment.
[consensus.md](consensus.md) describes validators with empty or old disks.

## Crates

A driver calls `Node::handle(now, input)` and carries out the outputs: send a message, run a job, write to disk,
propose to consensus. `node` and `simulator` are the two drivers.

Inside `protocol`, the four **roles** ([admission](security.md), control, replica and [serving](serving.md)) do not import each other. They share the
types in `message` and a context, which has a signer instead of the secret key, and which sends secrets only through
the *gate* that checks [stage certificates](security.md#certificates). `protocol/src/lib.rs` lists the layers, and a test enforces them.

The protocol holds no tensors. It holds handles, digests and encoded bytes, and submits jobs over them to the driver's
**backend** ([model.md](model.md#jobs-and-backends)). Work that grows with the stage, including freeing memory, runs
outside the event loop.

## The simulator

`crates/simulator` runs the production state machine, the production storage code and a model of width 8 on simulated
time. A seed determines 2 to 4 stages of 2 to 5 replicas, the delays, and the faults, some of them triggered by
protocol events. One job in a thousand meets a failed or lost device.
Consensus is the real engine, with real signatures. [promise-tests.md](promise-tests.md) lists the checkers.
