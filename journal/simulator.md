# What the simulator runs, and what it found

## Problem

F1 and its relatives poison training silently, and only in rare interleavings. Real clusters of processes try a few
schedules a minute.

## Options

| Option | Outcome |
| --- | --- |
| A fake model that tracks epochs and microbatch sets | Not built. The protocol would be generic over the model, and the checker would trust the fake's bookkeeping |
| The real model at width 8 | Chosen. About 0.25 core-seconds a seed, with serving. Each saved update is compared with the exact one, so a wrong epoch and a lost or repeated microbatch need no separate checks |
| openraft inside the simulation | Not built. It replays only with `tokio_unstable`. A model of consensus is used; the real one has its own 1,300 fault schedules |

## Findings

| Seeds run | Failures | Cause | Fix |
| --- | --- | --- | --- |
| 56 | 2 | After a full disk, `ledger.log` could begin with an entry instead of a snapshot, and the node could not start | Tagged records |
| 600 | 18 | One flipped bit in the certificate or invitation file locked a node out for good | Both are checksummed logs |
| 600 | 1 | A member evicted during formation was replaced in its own stage, and another stage stayed short | None: the run needs another volunteer, so the simulator now sends them |
| 51,200 | 4 | A voter without a stored ledger needed a coordinator to get one, while the election needed that voter | Any ledger that names the member will do |
| 51,200 | 1 | The set that signs certificates lagged stage 0's replica set. Two of six replicas died, they were two of the three signers, and no certificate could be issued again | Both sets change in one entry |
| 51,200 | 16 | The checker's fault: an entry saved a step and then extended the run, and the checker used the new learning rate | The checker uses the step count from before the entry |

Reading traces also showed that a lead without a certificate could not send its seed, and was the only proposer. Other
replicas now take turns after 2 s.

When bf16 passes became the default, one seed in 400 missed the exact update by 2.8% against a tolerance of 2%. The
simulated model now sets f32, as it sets uncompressed links, and the tolerance is unchanged. That bf16 rounding was the
cause is an inference from the failure's absence in later runs.

The model of consensus hid one bug that 128 real machines found: after a power loss, voters restarted with a ledger too
old to name the newer voters, dropped their consensus messages and never elected a leader
([separate-machines.md](separate-machines.md)).

No seed has shown a lost save, a mixed epoch or a wrong answer.

## Two failures after the control plane changed

Signed ledger entries, pledge quorums and slower ticks changed every seed's history, and two of the first 7,000 failed.

- **Seed 702 was a real stall.** A power loss cost a replica the ledger entries that introduce the voter set of its
  certificate. It dropped the certificate at the restart and asked for another. Three of five voters were left, who need
  a majority of the other stages as witnesses, and that majority included the uncertified replica. A node now keeps such
  a certificate until its ledger has caught up.
- **Seed 3634 was a fault of the checker.** The run reached step 163, with a goal of 17. One slow disk was always three
  steps behind, so it never held the newest saved version, never counted as repaired, and the last phase never began.

## Checking quantized steps

With the default codecs an update was up to 0.53 of its length from the exact one, because orthogonalization amplifies
the rounding of weak directions. Emulating the codecs would need each step's shards and repairs, so the oracle would repeat
the code under test. The checker instead recovers the gradient from two consecutive momenta. Relative errors in 250 seeds:

| Codecs | Stage updates | Median | 99th percentile | Maximum |
| --- | --- | --- | --- | --- |
| Uncompressed | 3,893 | 0 | 0.000005 | 0.0011 |
| Default | 4,008 | 0.013 | 0.018 | 0.025 |

The tolerance is 0.05.

One of 20,000 seeds then exceeded it: seed 15816 had 0.056 at one stage, with whitened reductions and no fault near. The
reference used exact rows, so the error included the 8-bit rounding of rows of eight values. It now rounds rows as the
cluster does, and the same step has 0.042, with 0.018 to 0.022 at its other stages. The tolerance is unchanged. That step no
longer replays, but its kind of error is the reduction's rounding: in 1,989 stage updates of seeds 15800 to 15919, repeating
each update with the unrounded sums lowered the largest error from 0.033 to 0.0004. The four largest, all with whitened
reductions, became exactly 0.

## The default codecs of a large model

The whitened seeds used a step of 0.025, against defaults of 0.6 to 1.5, and never whitened rows. At a step of 1.5, each
rounding adds 0.43 of a gradient's length, so no tolerance separates the noise from a lost microbatch.

A quarter of the seeds now take their codec from the functions that give a large run its defaults. A recording backend
follows each replica's exact sum through the encoded contributions and shards into the update. The checker repeats the
update with those sums and applies the same tolerance of 0.05. That shows which microbatches a version contains, but not
the codec's own error, so the seeds with a fine step remain.

The errors in a traced seed were 0.0000, except for one step with 0.055. That exposed a property of local repair. A replica
had finished step 7, sent activations of step 8 and failed. Its peers finished step 7 under a new revision, which rounds
the same gradient differently, and the next stage kept the activations. Step and epoch agree, and the weights differ by one
step's rounding noise, but step 8 cannot be recomputed exactly from saved versions. Preventing that needs an abort, or a
digest of all upstream weights in each tensor and a further round trip at the last stage; neither was built at first, and
those steps had a tolerance of 0.5. [They are now repeated](replaced-versions.md), and every seed has 0.05.

## The planted rollback

Its test had gone from 3 detections in 60 seeds to 3 in 120. The checker had missed nothing: the sequence of faults
seldom met all conditions of a rollback, each of which is drawn at random. With that bug planted they now all hold, 12
of 60 seeds detect it, and the test requires 3 of 60 again.

## Failures that took thousands of seeds

Of seeds 0 to 19,999 at 6693965, two failed, and seed 8853 with overlapped steps had failed at 72ff417. Every change to a
message shifts the seeds, so the stalls passed on later commits although their cause remained. They were replayed at their
own commits. With `opt-level = 0` for the protocol and the simulator, such a build takes 30 s instead of 9 minutes on a loaded machine.

| Seed | Cause | Fix |
| --- | --- | --- |
| 4374 | A saved step used tensors of a replaced version | [A checksum of the versions](replaced-versions.md) |
| 9855, 8853 | A deposed coordinator did not reach its successor, so consensus never told it. It received the ledger from other members, and each entry reset its commit timeout. Its replies told leads that their reports were accepted, so they did not look for a relay | It accepts no report once it has an announcement of a later term. An earlier fix had covered only a coordinator that was also evicted |
| 302101, with overlap and operators' machines | The same, but no announcement reached the deposed coordinator | Only entries from consensus reset its commit timeout |
| 21947, `--operator-machines` | Only an operator's second machine had finished a step. Its peers refused its offer because it had no vote, and it kept its share because it was vetted | Any vetted replica's offer is adopted |
| 250154, with overlap | A partition left one replica of a stage available, so a rollback completed with its single copy | A rollback needs a whole quorum unless the stage has no available replica |
| 796 on a later build | A stage's quorum needed a quarantined replica that did not reach the only worker. It asked only available peers for the update | It also asks quarantined ones |
| 168 on a later build | A wiped voter fetched lost entries from a returning one. The two then looked like the remains of a confirmation, so the whole run stopped at a fork, and the founders chose the history without the confirmed step | An unregistered node reports only the entries that it had stored before its start, or has called durable |
| 2300646, `--byzantine-member`; 2306848, `--recovery-crashes`; both on a later build | An error of the consensus model. It elected a restarted voter in a generation whose ledger that node did not have yet. Installing the ledger ended the coordinator, and the model never repeated the election. A real node opens the log of its own ledger's generation | The model starts such a voter once it has the generation |
| 2315955, `--recovery-crashes`, on the same build | An error of the checker. Both generations drew the same stage for a joiner, but another member ID. The joiner rightly exits with `AdmissionLost`, which `has_superseded_admission` does not expect | None. The simulator does not know the member ID of a process |

The first guess for seed 9855 was that the coordinator preferred a minority's direct reports to a majority's relayed ones.
A log of all reports showed two coordinators instead. Real consensus ends that state after 4.5 s, and the model does not.
