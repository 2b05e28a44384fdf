# Checking the promises from outside

## Problem

`check-history` and the simulator were written with the product, and trust the nodes' own events. A model that wrote
none of the product listed the promises of the README and of `docs/`, recorded what clients see under random faults, and
checked that record with separate code.

```sh
python benchmarks/check_promises.py --output-directory out --profile uniform --seed 4 --seconds 240 --eviction-timeout 60s
```

In the first two rounds the cluster had 4 stages of 3 to 5 replicas, width 32, links of 100 Mbit/s and 30 ms, and a rotation every second. Ten
clients stream completions from all gateways, and nine more run `status`, `probe` and `export-stage`. The ten faults are:
the largest minority of every stage killed, paused, partitioned, or restarted with empty, old or corrupt disks; the
coordinator, one whole stage, or everything killed; a clone; a joiner; and overlapping faults on three quarters of the
nodes. A third happen while training is paused, so that one step passes through many epochs and restarts. Answers are
recomputed in NumPy from the exported stages. All runs shared an overloaded 32-core machine.

## Rounds one and two

Round one is commit fb299c3 with seeds 4, 6, 8, 9, 11 and 12, for 240 or 400 s each. Round two is commit 8d68c7a, after
the fixes below, with seeds 21 to 24 for 300 s each. Eviction timeouts were 4 s, 60 s and 1 h.

| Violations of comparisons | Round one: 167 faults | Round two: 123 faults |
| --- | --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 6,484 | 0 of 4,835 |
| P1: probes of one version are bit-identical | 0 of 4,034 | 0 of 3,152 |
| P1: probes of one step agree across epochs | 0 of 2,312; within 2e-6 | 0 of 2,041; within 2.2e-6 |
| P1: replicas export the same bytes | 0 of 13,652 | 0 of 11,978 |
| The cluster's `status` never goes back | **2** of 9,414 | 0 of 7,255 |
| P2: a step's loss follows `reference` | 0 of 3,048; within 3.5e-4 | 0 of 2,273; within 2.6e-4 |
| P3: an identity has one stage | 0 of 351,006 | 0 of 265,018 |
| Exported stages of two epochs do not fit | 0 of 1,188 | 0 of 1,140 |
| P4: an answer names one version | 0 of 6,663 | 0 of 5,711 |
| P4: one request and version give the same bits | 0 of 3,189 | 0 of 2,853 |
| P4: an answer equals NumPy, if its step was exported | 0 of 5,113; within 2.1e-6 | 0 of 4,657; within 1.8e-6 |
| A finished answer is whole | 0 of 6,349 | 0 of 5,522 |
| An unfinished stream ends in an error | 0 of 314 | 0 of 189 |
| P5: two rotations commit with minorities down | 0 of 49; within 7.3 s | 0 of 37; within 5.6 s |
| The newer process of an identity fences the older | 0 of 36 | 0 of 24 |
| An account's usage equals its clients' record | 0 of 13 | 0 of 9 |
| The same within bounds, where connections broke without a retry | 0 of 23 | 0 of 15 |
| A quota is never exceeded | 0 of 6 | 0 of 4 |

Seven kinds of error planted in a record were all reported: altered probe values and log-probabilities, an older probe
and status, a dropped token, a second stage, and one extra charged token.

## Findings

| Finding | Cause | Action |
| --- | --- | --- |
| A cluster's `status` went back one epoch for one poll, twice | It asked a deposed coordinator that had just got SIGCONT | Fixed: all first voters must confirm the claim, or else every node is asked. A node that is cut off still shows its own, older ledger. |
| Rotation stopped after the founders set the interval to 1 h and then to 500 ms | A rotation that committed under the long interval carried 30 minutes of it forward | Fixed. Found by the new straggler test: 6 of 8 runs on two cores stalled before, 0 of 8 after. |
| A healthy replica gets no work for 30 s after a restart or a healed partition, in 5 of 27 faults | The quarantine for broken links; see [below](#the-quarantine-after-a-healed-partition) | Fixed after both rounds, which injected faults without waiting for it. P5 held. |

## The quarantine after a healed partition

An event now names the cause of each quarantine. A cluster of 3 x 4 nodes on 100 Mbit/s and 30 ms had one node of every
stage partitioned (7 to 17 s), killed and restarted (2 to 11 s) or paused (8 s), in two runs of each version.

| Faults followed by a quarantine | Before | After |
| --- | --- | --- |
| Partition | 8 of 8, with 21 of the 24 nodes, each within 1.3 s of the repair and for its own reports | 0 of 8 |
| Restart | 0 of 6 | 0 of 6 |
| Pause | 0 of 2 | 0 of 2 |

The cut-off node's ledger still called everyone available, so its 5 s timers for broken links expired during the
partition. Its first report after the repair listed those links, some of which had not been redialed yet. The timers now
run only while the node reaches the coordinator.

The first guess was the peers' links to the returning node: the transport stops redialing 10 s after the last message,
and keeps calling the link unreachable until it expires. These runs never showed that, but it could explain the cases
after a restart, which they did not reproduce. A node now redials each link that it is timing.

## Wrong guesses

- The first configuration had 20,000 steps, and in all three of its runs (seeds 1 to 3, 27 faults, no other violation)
  the loss left the reference's, by up to 0.17. A run without faults or rotation left it by 0.14 too, so the cause is
  amplified rounding. The run now has a long warm-up, and a tolerance of 0.002 instead of 0.01. The cost is that a
  single wrong gradient may be too small to see at that learning rate.
- The run with seed 13 ended because paused nodes had died. The shell that started the harness in the background had
  exited, and stopped processes then get SIGHUP; `sleep` reproduces it. Run the harness in the foreground.

## Rounds three and four

A second model, which also wrote none of the product, repeated the check after the transport, the passes, the reduction,
the planner and the ledger feed had been rewritten.

### What is promised

| Source | Promise | Compared with |
| --- | --- | --- |
| P1 | A saved step survives crashes, and probes do not change | Earlier statuses, probes and exports |
| P2 | Nothing crosses epochs; `guarantees.md` adds that a crashed replica's microbatches are redone | The losses of a control cluster and of `reference` |
| P3, `security.md` | One stage for life; stages of two epochs do not fit; a majority of every stage can admit a joiner | Statuses and exports; joins with minorities down |
| P4, `serving.md` | One version an answer, and the same bits on every route | Other answers, and NumPy on the exports |
| P5 | A majority of every stage finishes a rotation | Two commits within 90 s |
| `guarantees.md` | Bad disks are repaired, and a clone fences its original | Recovery within 90 s |
| `api.md` | An answer is whole or ends in an error; a refusal has a documented code | Every response |
| `serving.md` | A retry is charged once, a failure not at all, and a quota holds | The clients' own totals |

### Changes to the tool

| Weakness | Change |
| --- | --- |
| The loss tolerance of 0.002 could not show one wrong microbatch | Momentum is off, so bf16 rounding no longer depends on the epoch. Losses are compared within 1e-5 with a control cluster without faults or rotation. Replacing 64 bytes of the corpus, one sequence of the 32 in step 190, moved later losses by up to 2e-5 or 3e-5 in every window of 40 steps, against 3e-6 before. That calibration changed all stages; an error in one stage, or in the first steps of the warm-up, can still be too small. |
| A run that a socket timeout ended early, or that had no evidence, passed | Both are violations now, and so is a panic. |
| Joiners were open identities, so no joiner ever voted | Half are vetted. In round three, 12 drew stage 0, and 10 of those became coordinator. An eleventh fault admits a joiner while the largest minority of every stage is dead. |
| One cluster shape | The seven profiles below |

Ten kinds of error planted in a record were all reported. The limits were set before the rounds. Without faults,
`compressed` is 0.0013 from `reference` and `overlapped` 0.011, so neither has a control.

| `--profile` | What it exercises | Round three: seed, eviction timeout | Round four |
| --- | --- | --- | --- |
| `uniform` | The cluster of the first rounds | 31, 4s; 44, 1h | 61, 60s |
| `loopback` | Plain QUIC, 32 KiB tensors, stripes; no partitions | 32, 60s; 45, 4s | 63, 1h |
| `uneven` | Two regions, uplinks of 5 to 100 Mbit/s, slow processors, 1% loss, stripes | 33, 4s; 46, 60s | 66, 4s |
| `saturated` | 128 microbatches on 10 Mbit/s, for held gradients | 36, 60s; 49, 4s | 36, 60s |
| `compressed` | 8 stages, fused bf16 passes, 8-bit codecs, entropy-coded stripes, 0.5% loss | 39, 4s; 48, 1h | 69, 60s |
| `overlapped` | `overlap_steps`, stripes | 34, 60s; 51, 4s | 64, 60s |
| `deep` | 32 stages, 0.2% loss | 42, 60s | 72, 4s |

In 122 of the 290 step positions of `saturated` in round three, the first gradient arrived over 100 ms after it was
computed, on a round trip of 20 ms. Parity, large datagrams and fused passes follow from the settings; no counter
confirmed them.

### Results

Round three is commit 77188f9, with 330 s of faults a run. Round four is commit cf0fac2, after the fix below, with 300 s
(`deep`: 240 s). Six or seven clusters shared 32 cores. The clients made 65,637 completion attempts.

| Violations of comparisons | Round three: 381 faults | Round four: 194 faults |
| --- | --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 15,612 | 0 of 8,153 |
| P1: probes of one version are bit-identical | 0 of 10,702 | 0 of 5,684 |
| P1: probes of one step agree across epochs | 0 of 5,620; within 9e-6 | 0 of 3,233; within 5e-6 |
| P1: replicas export the same bytes | 0 of 46,305 | 0 of 28,445 |
| The cluster's `status` never goes back | **1** of 20,482 | 0 of 10,689 |
| P2: a step's loss equals the control's (limit 1e-5) | 0 of 3,872; within 2.4e-6 | 0 of 2,169; within 1.2e-6 |
| P2: `compressed` follows `reference` (limit 0.004) | 0 of 783; within 0.0019 | 0 of 479; within 0.0013 |
| P2: `overlapped` follows `reference` (limit 0.03) | 0 of 1,638; within 0.012 | 0 of 774; within 0.011 |
| P3: an identity has one stage | 0 of 1,061,370 | 0 of 593,686 |
| Exported stages of two epochs do not fit | 0 of 4,164 | 0 of 2,463 |
| P4: an answer names one version | 0 of 16,500 | 0 of 9,117 |
| P4: one request and version give the same bits | 0 of 8,854 | 0 of 4,937 |
| P4: an answer equals NumPy, if its step was exported | 0 of 13,296; within 7.2e-6 | 0 of 7,409; within 3.1e-6 |
| A finished answer is whole | 0 of 15,868 | 0 of 8,809 |
| An unfinished stream ends in an error | 0 of 632 | 0 of 308 |
| A refusal is a documented one | 0 of 19,242 | 0 of 9,540 |
| P5: two rotations commit with minorities down | 0 of 97; within 6.2 s | 0 of 52; within 5.1 s |
| A joiner gets a stage, in half of the cases with minorities down | 0 of 67; within 14 s | 0 of 35; within 6.7 s |
| The newer process of an identity fences the older | 0 of 74; within 10 s | 0 of 32; within 9.9 s |
| An account's usage equals its clients' record | 0 of 28 | 0 of 15 |
| The same within bounds, where connections broke without a retry | 0 of 50 | 0 of 27 |
| A quota is never exceeded | 0 of 13 | 0 of 7 |

| Finding | Cause | Action |
| --- | --- | --- |
| A cluster's `status` went back one epoch for one poll (`saturated`, seed 36) | The command ranked the coordinator's role above the ledger index. A deposed coordinator had just got SIGCONT, and its successor was a joiner, which the cluster's manifest does not list. The earlier fix relied on reaching the successor. No node's state was wrong. | Fixed in cf0fac2, with a unit test. The race is rare, so round four alone would not prove the fix. |
| After the last fault, two runs of round three needed 23 and 28 s until every replica was available | Not traced. It fits the 30 s quarantine, which the events still show a few times in most runs. | None. It costs time only. |
| `check-history` on a cluster's directory alone reported a holder that had not written its version | The clone had written it, and its history is outside that directory. | None. Give the command every history. |

Reading the TLS verifier, the signed ledger feed, parity, framing, timers, turnaround, accumulation and reduction found no
defect. `Reassembler` allocates up to 32 MiB a stream for one byte at a distant offset, if QUIC's window admits it; that
was not tested.

## Round five

The final build ran each profile once, with seeds 101 to 107 in the order of the table above, 300 s of faults and an
eviction timeout of 60 s. The seven clusters shared 32 cores with other work, at a load average of about 120, so `deep`
completed only 8 faults and 48 steps. The clients made 18,810 completion attempts.

| Violations of comparisons | Round five: 169 faults |
| --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 7,193 |
| P1: probes of one version are bit-identical | 0 of 5,151 |
| P1: probes of one step agree across epochs | 0 of 3,030; within 1.5e-6 |
| P1: replicas export the same bytes | 0 of 27,630 |
| The cluster's `status` never goes back | 0 of 9,527 |
| P2: a step's loss equals the control's (limit 1e-5) | 0 of 1,329; within 7e-7 |
| P2: `compressed` follows `reference` (limit 0.004) | 0 of 234; within 0.00071 |
| P2: `overlapped` follows `reference` (limit 0.03) | 0 of 624; within 0.011 |
| P3: an identity has one stage | 0 of 701,525 |
| Exported stages of two epochs do not fit | 0 of 3,923 |
| P4: an answer names one version | 0 of 5,932 |
| P4: one request and version give the same bits | 0 of 2,963 |
| P4: an answer equals NumPy, if its step was exported | 0 of 5,017; within 1.6e-6 |
| A finished answer is whole | 0 of 5,620 |
| An unfinished stream ends in an error | 0 of 312 |
| A refusal is a documented one | 0 of 9,459 |
| P5: two rotations commit with minorities down | 0 of 43; within 6.5 s |
| A joiner gets a stage, in 15 cases with minorities down | 0 of 33; within 6.9 s |
| The newer process of an identity fences the older | 0 of 32; within 11 s |
| An account's usage equals its clients' record | 0 of 17 |
| The same within bounds, where connections broke without a retry | 0 of 25 |
| A quota is never exceeded | 0 of 7 |

The models are small, so this check does not cover the purge of freed memory in a node above 1 GiB.

## Round six

A third model, which also wrote none of the product, repeated the check after the changes to restarts, quorums and
billing. Five rounds had passed a build that rolled back saved steps, because they damaged a disk only while a majority
kept running, started all nodes at once, and had no client that gave up.

```sh
SHAPESHIFT_BINARY=target/release/shapeshift benchmarks/promise_round.sh out
```

### Further promises

| Source | Promise | Fault or client |
| --- | --- | --- |
| P1, `consensus.md` | A restart with one old disk in each stage loses nothing | `restart_holders_last`: a minority misses saves, all nodes are killed, one disk a stage is rolled back, and the current disks start 25 s late. `restart_in_random_order` staggers the starts. `restart_after_unwitnessed_commits` lets stage 0 commit alone first. |
| P1, `security.md` | Open members decide nothing | `remove_open_majority`: they outnumber a stage's vetted replicas, run alone for 4 s, and leave. Every minority also includes all open members. |
| `volunteer.md` | Exit code 0 means that others hold the stage | `terminate_stage`: SIGTERM to a whole stage. Nodes that exit with 0 delete their state. |
| `serving.md`, `api.md` | Only written tokens are charged, and a key buys one answer a step | A non-streaming client with timeouts of 0.1 to 3 s and two retries; a client that reuses one key beyond its quota |
| `billing.md` | A repeated deposit counts once and two equal ones twice; revenue never decreases and equals the charges | A client that deposits continuously, and one that polls `usage` |
| `billing.md` | A volunteer sees no account | An open member's `usage` and files |
| `formats.md` | Earlier releases' data opens, and builds mix | Not checked here |

On the released build, `restart_holders_last` with 3 x 3 nodes gave 24 probes that went back, 8 versions with two
outputs, lost deposits, and wrong usage in all 8 accounts.

A finished answer may now be free if its gateway is lost before the charge commits. The verdict had inferred that from the
absence of a later answer, with no need for a fault. It now requires that the injector stopped that gateway, or cut it off
for a whole lease, and that the gateway granted no reservation in between. A stream that broke may no longer be charged.

### Results

The first build is commit b20428f, with eight runs. The second is a development build with the fixes for the first three
findings below, with the seven runs of `promise_round.sh`. Up to four clusters shared four cores of an overloaded machine.

| Violations of comparisons | First build: 80 faults | Second build: 77 faults |
| --- | --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 5,171 | 0 of 5,150 |
| P1: probes of one version are bit-identical | 0 of 3,154 | 0 of 2,997 |
| P1: replicas export the same bytes | 0 of 8,579 | 0 of 4,608 |
| The cluster's `status` never goes back | 0 of 7,401 | 0 of 5,316 |
| P2: a step's loss equals the control's | 0 of 301 | 0 of 348 |
| P2: a step's loss follows `reference` | 0 of 2,410 | **225** of 2,153; see below |
| P3: an identity has one stage | 0 of 286,302 | 0 of 219,475 |
| P4: an answer equals its recomputation | 0 of 4,190 | 0 of 2,373 |
| P5: two rotations commit with minorities down | 0 of 27 | 0 of 26 |
| Charges, deposits and revenue never go back | **885** of 6,637 | 0 of 2,818 |
| Usage is within the clients' bounds, and deposits count once | 0 of 56 | 0 of 56 |
| Whole answers that the lower bound requires to be charged | 5,456 of 5,837 | 3,125 of 3,565 |
| Runs that forked | **1** | **1**, continued by a recovery |

The check changed three times after it had failed on the second build:

- `restart_after_unwitnessed_commits` still forks, although no confirmed entry is lost. The documents now say so, and the
  fault signs the recovery.
- A `usage` report with a notice, from an unconfirmed ledger or a stopped run, no longer bounds later ones. A stopped
  run had shown a deposit that was never reported as committed.
- `compressed` left `reference` by up to 0.031, against a limit of 0.004. Overlapped steps had become the default, and a
  cluster without faults drifted equally: 0.0268 at step 450, against 0.0269. The profile turns overlap off again and
  keeps its limit. The table shows the run from before that change. The run after it stayed within 0.0003.

| Finding | Cause |
| --- | --- |
| With one old disk in the whole cluster, 11 deposits that had been reported as committed vanished, and the ledger later forked | No witness had the entries. `consensus.md` excluded this case and the simulator avoided it, but `guarantees.md` did not. |
| While the current disks were down, `usage` showed an old disk's charges and balances as current | It asked any running node, registered or not. The totals after the restart were right. |
| An imported chat template that prints a list or a message gave other log-probabilities than `transformers`, by up to 1.0 | Not traced. `title` after an apostrophe, `indent` with CRLF, `find` after a non-ASCII character, `round` of 2.5 and `1e21` differed too; 17 other expressions agreed. |
| A replacement voter caught up in 3 s, but became a replica only 31 s later, and `status` gave no reason | Probably the promotion rule: with two of three voters alive, a learner must be reported as a holder before the next save. |
| SIGTERM ended a gateway's stream without an error event | Not traced. The answer was free. |

Single trials found nothing in these cases: a recovery after two stages had lost three of five replicas, with a pending
deposit; misspelled names; concurrent, overflowing and interrupted deposits; repeated and excessive payouts; a relay that
only a peer names; nine unsupported model configurations; `end-training` followed by a restart; nine invalid run
settings; and NaN or infinity in a replica's weights while rotation continues.

## Round seven

A fourth model, which also wrote none of the product, added the mechanisms that round six omitted. A loss cannot show one
wrong microbatch under a lossy codec. A control cluster is no exact oracle for overlapped steps either, because each abort
makes one step synchronous. `promise_training.py` therefore recomputes single steps from the exports:

- **Gradients.** The exported momentum reveals the applied gradient. Least squares on each sequence's PyTorch gradient
  gives its *multiplicity*, which must be 1. This runs in every profile.
- **Staleness.** An uncompressed step's loss must be within 1.5e-6 of that of its planned versions, also across a fold, or
  of its parent's. The two differed by 3.8e-6 to 5.8e-5. Most steps must be stale; the check does not know which ones
  followed an abort.

| `--profile` | What it exercises | Largest deviation of a multiplicity without faults | Limit |
| --- | --- | --- | --- |
| `overlapped` | Uncompressed overlapped steps, now on 200 ms round trips | 0.001 | 0.15 |
| `long` | 8 stages with a long run's defaults: overlap, momentum and 8 bits | 0.009 | 0.15 |
| `whitened` | Whitened rows at 5 and 4 bits, and the whitened reduction at its default step of 1.5 with full feedback | 0.12 | 0.35 |
| `narrow` | The same with a skip boundary of 16 values, overlap and a step of 0.5 | 0.07; 0.15 at the default step | 0.15 |

In each of 195 stage gradients, a microbatch was removed, repeated, or removed from a third of the values. Those gave
deviations of at least 0.96, 0.94 and 0.23. That build's default step was 1. The limit of `whitened` can miss the third kind.

A trial of the four profiles with 60 faults gave two reports, and the check changed after each. Round eight
reviews these changes.

| Report | Cause | Change |
| --- | --- | --- |
| A multiplicity of 0.83 in `narrow`, 28 s after the last restart | Plain least squares depends on a few dominant directions, in which the codecs' noise does not average out. It also missed 28 of the 195 planted thirds. | The fit whitens each matrix. On the same record, that multiplicity is 0.95 and the largest deviation 0.10. The limit is unchanged. |
| `status` of a stopped cluster showed step 201 after 207, once | Probably the injector: it replaced four disks during that call, which selects the newest disk and then reads it again. The next call showed 207. | Disks are replaced only between calls of `status` and `usage`. No report is exempt. |

### Results

Commit ef082c3 ran the 11 runs of `promise_round.sh` once, concurrently on 12 cores, in 8 minutes. **Nine passed and two
failed.** The later change of the overlapped default of `whitening_step` is not in that build.

| Violations of comparisons | 137 faults |
| --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 7,478 |
| P1: probes of one version are bit-identical | 0 of 4,524 |
| P1: replicas export the same bytes | 0 of 14,954 |
| The cluster's `status` never goes back | **89** of 11,727, in two episodes |
| P2: a stage applies each microbatch once | 0 of 2,784; within 0.15 in `whitened`, 0.063 in `narrow` and 0.015 elsewhere |
| P2: a step of `overlapped` has the loss of its stale versions, or of its parent | 0 of 29 and 0 of 4; within 4.1e-7 |
| P2: a step's loss equals the control's | 0 of 292; within 7e-7 |
| P2: a step's loss follows `reference` | 0 of 3,250; within 0.0049 |
| P3: an identity has one stage | 0 of 502,535 |
| P4: an answer equals its recomputation | 0 of 4,343; within 4.3e-7 |
| P5: two rotations commit with minorities down | 0 of 46; within 6.3 s |
| Charges, deposits and revenue never go back | 0 of 5,744 |
| Usage is within the clients' bounds, and deposits count once | 0 of 88 |
| Runs that forked | 1, as documented, and continued by a recovery |

Both failures (`defaults` 204 and `overlapped` 216) occurred in `restart_in_random_order`. A save committed about 50 ms or
less before all nodes were killed, and only one or two nodes had applied it. `status` of the stopped cluster showed that
step. After the injector had restored one old disk a stage, it showed the previous step for 22 s and 14 s. The step
reappeared when the voters elected a coordinator, so nothing was lost. No status fell below one that a running node had
given.

`consensus.md` says that commands on a stopped node do not confirm their entries, so the check demands more than the
documents promise. It was not changed or rerun, and it can fail in this way again. Either `status` must show only
confirmed saves, or the check must let only those bound later reports.

The gradient check covered 53% of the steps of `overlapped`, 17% of `long`, 91% of `whitened` and 59% of `narrow`, but only
21 steps of the five `defaults` runs, whose steps are too fast to export consecutively.

## Round eight

A fifth model, which wrote none of the product or the earlier checks, read the two failed records. **The check was wrong.**
P1 promises that training resumes from the last saved step. Both runs did: the first status of a registered coordinator
had step 46 and 158, the steps in question, and no later probe had a lower one. Only stopped nodes had shown those steps,
as "the last stored state", and the lower statuses came from stopped or unregistered nodes.

These checks replace it, and each run must have evidence for all four. The check of probes is as before: every earlier
report bounds them, confirmed or not. No second reviewer has checked the replacement.

| Check | Regression planted in both failed records, and detected in both |
| --- | --- |
| Every `confirmed_step`, probe and answer bounds all later cluster statuses, including stopped ones | The save is marked as confirmed; a stopped status is one more step lower; it is one epoch lower |
| Between two restorations of old disks in a stopped cluster, its status never goes back. This is the former check | No restoration precedes the lower status; a running cluster goes back |
| An unconfirmed save has a notice, and a stopped node confirms none | The notice is missing |
| The next confirmed cluster status includes every unconfirmed save, unless a fork was reported in between | The save is missing from it; no status is confirmed |

Those records lack `confirmed_step`, warnings and the time of the restoration, so they were filled in, with every status of a
registered node as confirmed. Both then pass. The last check compares only steps and epochs. The JSON of a single running
node has no notice, and marks an unconfirmed save only by `confirmed_step`.

### Review of round seven's changes

| Change | As strict? |
| --- | --- |
| The gradient fit whitens each matrix | Yes. Both sides get the same invertible map, which depends only on PyTorch's gradients. In 300 stage gradients of this check, every planted lost or repeated microbatch was detected, with a deviation of at least 0.89. A microbatch missing from a third of the values was detected in all 249 of `overlapped`, `long` and `narrow`, but in only 32 of 51 of `whitened`, whose limit was later raised to 0.35. |
| Disks are replaced only between calls of `status` and `usage` | Yes for what is promised. `read_newest_stopped_node` does read the selected disk twice, which fits the report. All nodes are stopped at that time, so their faults are the same. A command that runs during a restoration is no longer tested. |

### Results

After a trial with one fault and another seed, which passed, the round ran once with unchanged seeds, concurrently on 32
shared cores, in 7 minutes. **All 11 runs passed.** No cluster status went back at all, so round seven's case did not recur,
and the former check would have passed too.

| Violations of comparisons | 137 faults |
| --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 7,045 |
| P1: probes of one version are bit-identical | 0 of 4,306 |
| P1: replicas export the same bytes | 0 of 20,460 |
| P1: the cluster's status is at least as new as every confirmed report | 0 of 14,292 |
| P1: the cluster's status goes back only when old disks are restored | 0 of 14,274, with 20 restorations |
| P1: the next confirmed status includes the version of an unconfirmed ledger | 0 of 20,835 |
| An unconfirmed save has a notice | 0 of 4,145 |
| P2: a stage applies each microbatch once | 0 of 3,072; within 0.16 in `whitened`, 0.085 in `narrow` and 0.023 elsewhere |
| P2: a step of `overlapped` has the loss of its stale versions, or of its parent | 0 of 26 and 0 of 4; within 3.5e-7 |
| P2: a step's loss equals the control's | 0 of 511; within 7e-7 |
| P2: a step's loss follows `reference` | 0 of 4,123; within 0.0027 |
| P3: an identity has one stage | 0 of 584,104 |
| P4: an answer equals its recomputation | 0 of 5,457; within 6e-7 |
| P5: two rotations commit with minorities down | 0 of 46; within 5.3 s |
| Charges, deposits and revenue never go back | 0 of 6,929 |
| Usage is within the clients' bounds, and deposits count once | 0 of 88 |
| Runs that forked | 1, as documented, and continued by a recovery |

## Round nine

A sixth model, which wrote none of the product, checked 0.3.0, for the first time also on separate machines.

### New promises

| Promise | Check |
| --- | --- |
| A recovery, whichever voters it names, loses no confirmed save; an unconfirmed history is set aside without the founders | Every report bounds all later probes, and every final `usage` all later ones, across recoveries |
| Only a rollback lowers the saved step. It takes a new epoch, restores its checkpoint, can be undone, and leaves accounts alone | The same bounds, with steps offset after each `superseded` checkpoint's epoch; a paused rollback gives the checkpoint's probe |
| Two operators verify an answer | Answers are recomputed, and no honest replica is reported. No replica was made wrong |
| An operator's further machine gets the same stage | One serves as a fourth gateway of stage 0 |
| With several steps in flight, each stage uses the planned version and applies each microbatch once | The gradient fit; on one machine, the recomputed loss |
| A boundary fold keeps the function, and stages of two epochs do not fit | As before, because an export has its bases multiplied in |
| Saves and rotations continue when a voter is cut off from a stage | The intervals without a rotation, compared by hand with the times of the faults |

### Changes to the tool

`overlapped` failed at first: 11 of 11 recomputed losses were off, by up to 8.5e-4. The check was outdated, because a run of that
length now has four steps in flight and extrapolates its stale weights. The recomputation now aligns all versions to one
basis and follows each stage's lag, with the same tolerance. `overlapped` pins its former depth of 2, and the new
profile `extrapolated` has 4. Its first trial had no five consecutive exports and failed for lack of evidence, so it has four
exporting clients a stage.

### Separate machines

Thirteen one-core VMs ran 4 x 3 nodes and one further machine of a voter, with round trips of about 50 ms and 0.2% loss.
Each recorded status, probes and exports, and one also ran 16 streaming clients, deposits and `usage`. A power loss
kills all processes, the clients included, and drops unsynced writes.

| Schedule | Faults |
| --- | --- |
| A, 400 s | Power loss of each voter, of a minority of every stage, of a whole stage, and six times of all: while paused, with an old disk in each stage, with the newest holders returning last, just after proposing a rollback or a recovery, and after two voters had run alone and one got an old disk. Two partial, two one-way and two complete partitions. Three rollbacks and two recoveries proposed |
| B, 280 s | Default optimizer, a planned depth of 2 to 4, eviction after 8 s. Power loss of six single nodes and five times of all. Four partial partitions in a row, one of them one-way. Then 2% loss with reordering and duplicates. Two rollbacks proposed, and a recovery from one voter |

### Results

Each schedule ran once on each build. `promise_round.sh` ran once on d181cc7, concurrently on 17 shared cores, and **all 12 runs
passed**, with 152 faults. `check-history` found no violation on the separate machines.

| Violations of comparisons | A, d6f5d3d | B, bee365c (dev profile) | A, d181cc7 | One machine, d181cc7 |
| --- | --- | --- | --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 3,216 | 0 of 1,611 | 0 of 3,063 | 0 of 6,559 |
| P1: replicas export the same bytes | 0 of 12,585 | 0 of 9,994 | 0 of 13,816 | 0 of 28,623 |
| A paused rollback gives its checkpoint's probe | 0 of 2 | 0 of 1 | 0 of 2 | |
| P2: a stage applies each microbatch once | 0 of 128 | See below | 0 of 136 | 0 of 4,488 |
| P2: a step has its recomputed loss, within 4.6e-7 | | | | 0 of 286 |
| P3: an identity has one stage | 0 of 165,346 | 0 of 111,230 | 0 of 166,613 | 0 of 606,133 |
| P4: an answer equals its recomputation, within 1.4e-6 | 0 of 614 | 0 of 232 | 0 of 476 | 0 of 4,012 |
| P5: the longest wait with majorities reachable | 7.1 s | 7.2 s | 9.7 s | 8.8 s for two rotations |
| Charges, deposits and revenue never go back | 0 of 381 | 0 of 204 | 0 of 373 | 0 of 3,715 |

In both runs of A, one history was set aside without the founders, and the recovery that named the late voter first lost
nothing. The rollback just before a power loss took effect in the first run and not in the second; neither had reported a commit.

Finally, d181cc7 trained the default 32 x 3 nodes on GCIDE, on 12 of the VMs without added delay. All lost power after step 47 was
confirmed, and resumed from it. At step 203 of 300, when it was last examined, the run answered a prompt, its latest validation loss was 1.18,
and its 96 histories had no violation.

Two later changes of the nodes, 62b6b1b and 83050bc, did not run on separate machines.
A repeat of `promise_round.sh` on 5fabea4 (dev profile, loaded machine) passed 10 of 12 runs.
`long` failed because it sampled no gradient, and passed when rerun.
`narrow` was stopped unfinished.

Findings:

- **Quarantines stop verified answers.** In B, successive partitions quarantined two of a stage's three operators. All
  gateways then returned 503 for about 50 s, of which 28 s followed the end of the partitions, while saves and rotations
  continued. No answer was wrong, and the refusal is documented, but those replicas were reachable and held the version.
  83050bc lets them serve; B was not repeated.
- The gradient fit reported 13 of B's 16 gradients, by up to 0.41. It takes the weights after a step for those of its
  passes, which needs the tiny learning rate of A. I expected that, but did not confirm it as the cause, so B is no evidence for P2's microbatches.
- The first evaluation of A reported 164 answers with status 401. All preceded the account's creation, and the tool now
  omits those that start before the first deposit has committed.

## Round ten

A seventh model, which wrote none of the product, repeated the check after verified work and mid-run changes had been added.

### New promises

| Promise | Check |
| --- | --- |
| No honest replica gets a verdict | No status lists one, and no history has a dispute |
| A change applies from its named step, survives a power loss, and is undone and applied again across a rollback | The gradient fit, on the sequences that follow from the proposals: 12 a step instead of 8, and later those of a second dataset |
| A joiner catches up with a training stage | The time until it is available, and its version at the end |
| No saved step uses a replaced version | Not checked. At these learning rates, two roundings of an update differ by far less than any tolerance. Only the simulator shows it |

The first three used a one-off extension of `check_machines.py`, which is not in the repository. Exports were kept every 15 s instead of 45.

### Schedules

The machines, links and clients were those of round nine. Both schedules kept four steps in flight.

| Schedule | Faults |
| --- | --- |
| A, 305 s | Power loss of two voters in turn, of a whole stage, and five times of all: twice with an old disk in each stage, once of these with the newest holders returning last; after a paused rollback; and just after proposing a rollback or a recovery. Two partial and two complete partitions, one of each one-way. Two pauses, three joiners, a recovery, and changes of the batch and the dataset |
| B, 230 s | Default optimizer, eviction after 8 s. Power loss of two single nodes and three times of all, once with old disks. Four partial partitions of 12 s in a row, of which two quarantine two operators of one stage. Then 2% loss with reordering and duplicates. A pause, two joiners, a rollback, and changes of the codecs, momentum, microbatch and sequence length |

### Results

Each ran once on the release build of 967d437. So did `promise_round.sh`, on eight shared cores, and **all 12 runs passed**, with 152 faults.
The later fixes 99f70fd, 23da235 and ef622d3 ran in neither check.

| Violations of comparisons | A | B | One machine |
| --- | --- | --- | --- |
| P1: a probe is at least as new as every earlier report | 0 of 2,664; **89** before the tool's fix | 0 of 2,188 | 0 of 6,736 |
| P1: replicas export the same bytes | 0 of 10,867 | 0 of 9,407 | 0 of 26,096 |
| A paused rollback gives its checkpoint's probe | 0 of 1 | 0 of 1 | |
| P2: a stage applies each microbatch once | 0 of 188 | **18** of 24; the fit is invalid | 0 of 4,200 |
| The fit detects a planted partial loss | **1** of 188 | | 0 of 4,200 |
| P2: a step has its recomputed loss, within 4.7e-7 | | | 0 of 241 |
| P3: an identity has one stage | 0 of 141,188 | 0 of 113,220 | 0 of 583,691 |
| P4: an answer equals its recomputation, within 3.6e-6 | 0 of 367 | 0 of 247 | 0 of 3,869 |
| P5: the longest wait with majorities reachable | 7.1 s | 6.8 s | 8.2 s for two rotations |
| Charges, deposits and revenue never go back | 0 of 312 | 0 of 239 | 0 of 3,691 |
| No recomputed result is disputed | 0 of 6,900; at most 0.14 of the limit | 0 of 5,806; at most 0.31 | None in 269 histories |
| A joiner is available | 0 of 3; within 2.6 s | 0 of 2; within 2.8 s | |

`check-history` found no violation on the separate machines. The stages have about 100 kB, so the joins say nothing about large transfers.

Finally, that build trained the default 32 x 3 nodes on GCIDE, on 12 of the VMs without added delay. All lost power after step 43 was
confirmed, and resumed from it. The run finished its 300 steps with a validation loss of 1.046 and answered a prompt. Its 96 histories had no
violation, and none of its 7,705 recomputed results was disputed.

### Findings

`check_machines.py` failed on both schedules. Each cause was in the check, and neither schedule was rerun.

| Report | Cause | Action |
| --- | --- | --- |
| 89 probes and one pair of versions in A went back from step 738 to 700 | That was the proposed rollback. While it was pending across a power loss, step 738 rotated from epoch 215 to 217. The tool took every epoch after the superseded checkpoint's for the new timeline | 4aec2b1 ends the old timeline at that step's last epoch. The same record then has no such report |
| A planted partial loss in A moved a multiplicity by only 0.06 | The planted third of the last stage's values held 6% of that sequence's squared gradient. The real multiplicities were all 1.00 | None. The fit can miss a microbatch that is lost from one shard. Two trials on earlier builds missed 1 of 52 and 2 of 270, with 0.14 against the limit of 0.15 |
| 18 gradients of B, as in round nine | The fit uses the weights after a step; see the controls below. It also ignores B's changes of the momentum and the sequence length | None. B remains no evidence for P2's microbatches |

Two controls without faults or rotation ran 4 x 3 nodes of aff29d9 on one machine, with four steps in flight and the default optimizer:

| Gradients beyond the limit of 0.15 | Fit on the weights after the step | Fit on the planned stale weights |
| --- | --- | --- |
| A run of 300 steps, at the default rate | 44 of 44; up to 1.3 | 0 of 44; within 0.014 |
| The warm-up of 3,000,000 steps | 0 of 44; within 0.012 | 0 of 44; within 0.012 |

A rehearsal of both schedules on aff29d9, without their changes and rollbacks, found one fault of the product:

- **A replica without a next hop stopped all answers.** It was cut off from the next stage, but still returned receipts, so every retry
  chose it again. No answer finished during the 12 s of that partition, although two other operators were reachable. 13bffa7 routes
  around it. In B, answers now resume after 7 s, as training does.
- Round nine's 50 s of status 503 did not recur on either build, although two of a stage's three operators were quarantined again. B
  was rebuilt from that round's description, so its partitions may differ.

## Not checked

Full disks, wrong clocks, NAT and relays, lying members or wrong replicas, corrupt datasets, divergence, a vote that passes to an
operator's other machine, upgrades, chat requests, and the division of revenue among volunteers. On separate machines, charges have only an upper bound. Gradients are checked only in
steps that the clients exported whole, and not for a lost rounding residual. The choice of stale versions is checked only
without compression. P3 is checked
only through `status` and exports, not on the wire. Probes are compared with each other, not with NumPy. The number of
durable copies at a save is checked only by surviving the loss of a minority's disks.

## Review of changed tests

| Change | As strict? |
| --- | --- |
| The simulator's update check uses `total_steps` from before the entry | Yes. A change of `total_steps` aborts unsaved work, so only a save before it in the entry succeeds. The tolerance is unchanged. |
| The simulator's model uses f32 passes | Yes for the protocol, with the same tolerance. It no longer runs bf16 passes, which the real-process tests do. |
| The placement tests supply the voters' signatures | Yes for placement, whose assertions are unchanged. Their draws no longer see a changed voter set. No test showed that an unsigned change is withheld, so one was added. |
| The 30-step rotation test dropped the narrow boundary for a 3-step test | No. The bound is five times tighter, but accumulated drift is not bounded: it is 8.2%, against the former limit of 0.5%. That shape is back for the assertion that the loss halves, and `docs/design/model.md` gives the figure. The wide shapes reach 0.46%, close to their limit. |
| The 3-step test uses f32 passes | The same bound on the fold, but less coverage: nothing bounds rotation with bf16 passes and a narrow boundary. |
| The straggler is slow from the start, instead of returning slow | No. It is not vacuous (at a slowdown of 1.01 the node kept its work in 322 of 322 polls), but it lost the case of a replica that turns slow. The original now fails 4 of 4 runs, because a node that is 3,000 times slower never catches up to get work. A second test restores the case by pausing the run until the node is available. |

`fences_the_older_process_of_a_cloned_identity` failed once, with its output lost, on a tree from before commit 2a17516.
That commit added the detector for an older process that never receives the entry that fences it, which is the likely
cause. Since then the test has passed 36 of 36 runs on two cores, and reading it showed no other race.

### From aeca0a8 to cf0fac2

This review read the differences and ran no test. No fault test has a looser limit, timing, workload or seed.

| Change | As strict? |
| --- | --- |
| The orthogonalization test moved and covers two methods | Newton-Schulz keeps its band of 0.6 to 1.25. The new default has a band of 0.4 to 1.05, which is lower, and must also be within 0.02 of its formula. |
| The grouped orthogonalization test uses f32 passes | The bound is 0.003 instead of 0.01, but bf16 passes are no longer covered there. |
| The planner's tests use the new cost model | The thresholds and seeds are the same. They compare the planner's own predictions, and both the predictor and the tensor sizes changed, so they are not comparable. Two new tests check the predictor against closed forms. |
| The equivocation test moved to `equivocation.rs` | The same attack and restart. It asserts the signed stages instead of the signed roots, and four attacks were added. |
| The simulator ticks at each node's real interval, and half of its scenarios use stripes | Yes. Seeds and limits are the same, and it has three more checks. Each seed now gives another schedule. |
| The simulator's altered entries and snapshots carry a voter's signature | Yes; otherwise they would not reach the code that applies them. It alters a batch of one entry only. |
| An oversized frame is reported as 2,147,483,647 bytes | Yes. The input is the same, and its top bit is now a flag. |
| `unguarded_stages` replaced `guarded_stage_count` in the placement, coalition and audit tests | Yes. They keep their sets of stages, and the coalition test adds the default. The default's test follows the new default. |
| `run_shipped_scenario` was split | Yes. Its tests still compare with `reference`; only the new test of overlapped steps does not. |
| New signatures in the ledger, sampler, disk and stored-value tests, and new fields in test harnesses | Yes. No assertion changed. |

### Recovery of a slow disk in the simulator

This review read the change and the trace of seed 3634, and ran no test. The seed reported a progress violation at step
163, against a goal of 17.

The test was wrong. It kills the minorities only after every damaged disk has recovered, and it required the newest saved
version on that disk. One replica kept writing saved versions, but each was 1 to 5 saves old when it became durable. The
product promises copies on a majority, not on every replica.

The replacement accepts any of the last 8 saved versions that the node has held since the fault. It still restores that
version after a simulated power loss, and its timeout and goals are unchanged. It no longer requires that a repaired
disk ever holds the newest version. Otherwise it is stricter: a damaged disk counts as a copy in the durability check and
blocks further disk faults in its stage, and both exemptions now end sooner.

### From 9c0113a to b019ebd

The review compared every test function of the two commits by name, and read the changes to the harnesses and checkers.

| Change | As strict? |
| --- | --- |
| A restarted bare majority needs witnesses, which the consensus tests lacked | No, although most tests did not change. Nobody could be elected, so five tests of wiped disks, corrupt disks, witnessed indices and terms passed for that reason alone. They now have witnesses that confirm anything, which equals the former timeout. With the witnessed index or term set to 0, those two tests fail again. |
| The random consensus schedules and `restart_with_bare_majority` got witnesses that know every commit | No: those could do the work of the voters' inquiry. Every schedule now also runs with uninformed witnesses. |
| `assert_failure` accepted exit codes 10 to 13 | No. It accepts 1 and 2 again, and the three refusals name their code. |
| The formation test lost its assertion on the exposure record's vetting | No. It is back, with an open joiner. |
| `test_serving_faults.py` exempted every answer near the coordinator's crash from its charge | No. Only the answers of the crashed gateway in its last second are exempt now. |
| Half of the simulator's seeds use the default codecs, with an update tolerance of 0.8 instead of 0.02 | No: only half as many seeds could show a wrong microbatch. A check of every gradient was added after this review. |
| A fifth of its seeds lose majorities instead of minorities | No: P5 had about 800 of the 1,000 seeds. There are now 1,250. |
| Its liveness phase kills minorities only once every voter is current | Intended. The wait is under the same 90 s deadline, so it hides no stall. P5 no longer holds for a bare majority of every stage after a restart of all nodes, which `guarantees.md` says. |
| Planted bugs and decoder samples | Yes. The six bugs still need 3 of 10 seeds, and the new one 3 of 120. The samples gained uncompressed messages and keep their bounds. |
| Durability counts only vetted replicas, in the simulator and the history checker | Intended; an open copy no longer counts. |
| Runs form from vetted nodes, in the placement, founders', disk, scripted and guide tests | Intended, with the same assertions. No stage of the guide test is now certain to need the relay for its majority, but all relayed nodes must become available. |
| Blank lines are kept, a null text is skipped, and `prepare` overwrites no other dataset | Intended. The former assertion remains for `keep_blank_lines = false`. |
| The imported model's test sets the former learning rates | Yes. Its weights are random, and a new test covers the defaults on a trained model. |
| The gateway tests dropped the refused settlement, charge a cancelled non-streaming answer nothing, and accept the role `tool` | Intended: the charge follows the response. Cases and header checks were added. |
| `share_quota_between_gateways` waits before it refuses; the metering tests pin a step | Intended. The refusal still has exact numbers, and the former rules are tested as those of version 1. |
| The CSV test uses its own columns | Yes for quoting. It no longer pins the columns of `usage`. |
| Model and audit tests cover three kinds of boundary | Yes. The former shapes keep their limits, and the new default meets the 0.5% bound. |

### From b019ebd to the last round

This review read the differences of all tests, harnesses and checkers, and ran none of the Rust or Python tests.

| Change | As strict? |
| --- | --- |
| `restart_after_unwitnessed_commits` signs a recovery after a fork | Intended, but the promise is weaker: one old disk can stop a run until the founders act. The fault keeps the history that lacks the entries, so a confirmed deposit among them would still be reported. A fork in any other fault still fails. |
| A `usage` report with a notice bounds no later one | The rule is intended, but the check was weaker: any output on stderr exempted a report, and a run without one final report passed. It now matches the two notices, counts only reports that had a bound, and requires most to be final. |
| `compressed` turns overlap off | Yes; that is its former workload and limit. But no run then had the defaults of a long run, which the profile `long` now has. |
| `start_new_generation_from_surviving_voter` takes its state from memory | Intended. It lost only the assertions on a removed function, and a recovery takes its state from the ledger. |
| The decoders' samples span a run | Yes, with the same count and bounds. No sample is a valid whitened row, but `row_codec.rs` mutates those. |
| The planted unconfirmed report always runs with stopped witnesses | Yes for the checker, and it still needs 3 of 40 seeds. A quarter of the ordinary rollbacks have that schedule, and the main test requires at least 5 seeds that lose entries. |
| The simulator ends a seed without a violation if it loses only unreported entries | Intended. It formerly replaced such a disk with an empty one. These seeds skip the liveness phase; the main test allows fewer than 100 of 1,250, and the other tests set no limit. |
| The simulator's overlapped seeds and the overlap test lost the settings for stale rates | Yes. The settings were removed, and the tolerances are the same. |
| The simulator has upgrades, and only vetted joiners before the activation | Intended; version 1 promises nothing about open members. |
| The skip boundary's cluster test uses whitened rows | No. Its limit is the same, but it replaced the only test of that boundary with the default codec on real processes. That test is back. |
| The planner's tests set `stale_stage_count` to 0 | Yes, with the same thresholds and seeds. Two tests of overlap were added. |
| The strict quorum's test | Yes. Its new assertions imply the former intersection with every majority. The quorum is intentionally no longer the smallest such set. |
| All voters sign the eviction in the equivocation tests | Yes; it makes the attacker stronger. |
| The Python tests share the benchmarks' harness and PyTorch model | Yes, with the same timeouts and tolerances. They also require that `local` still runs at the end. mypy no longer checks them. |
| The simulator's reference rounds rows as the cluster does | Yes. The tolerance and seeds are the same, and a wrong microbatch still shows. It no longer bounds the row codec's own error, which the model's tests do. The remaining 0.042 of seed 15816 is unexplained, and close to the limit of 0.05. |
| The whitened reduction's feedback test failed, and now uses a fine step and a share of 0.8 | Yes: its bound of 0.02 is 2.5% of the expected share instead of 6.4%. It no longer measures the share at a coarse step, which was 10% below the formula. |
| The whitened reduction's cluster test failed, and now halves the default step | No. On seeds 3 to 5 without faults, its model ends 2.1%, 3.8% and 2.4% above `reference` with the default step, and 0.6%, 2.8% and 1.3% with half of it; the limit is 2%. A model this small is not whitened by default, and no cluster test bounds the default's loss. |
| The GPU's passes got wider tolerances after a failure: 0.015 for f16 and 0.1 for bf16 | No. Narrow rows justify them, but they apply to the regular shapes too. Those now have 0.006 and 0.05. |
| The 0.5% rotation test covers the skip boundary | Yes, with the same bound and seed. It passes partly by chance: on other seeds, full width reaches 0.61%. |
| The dashboard test waits until `nodes.json` lists the restarted gateway | Yes. It adds a condition to the setup and changes no assertion. |
| The configuration, storage, capacity, gateway and dashboard tests follow new signatures, and the curve test moved | Yes. No assertion is weaker. |

### From 0.2.0 to 0.3.0

This review compared every Rust test function by name, and read the changes to the checkers and the Python tests. It ran none of them.

| Change | As strict? |
| --- | --- |
| A quarter of the simulator's seeds have coarse codecs, and 40% of its minorities are cut off instead of dead | Not with 1,250 seeds, of which about 600 instead of 1,000 had dead minorities. There are now 2,100. |
| After a diverged repair, the gradient tolerance of coarse seeds is 0.5 instead of 0.05 | No. A repair is where a microbatch would be lost. These seeds also compare a recomputed update, never the saved weights. The other seeds keep their limits. |
| The shard check masks values that equal bytes do not determine | Yes. The check is new, and a value that every shard masks counts as 0, which increases the error. |
| The overlap simulation has 450 seeds instead of 300 | Yes. Its floors are the same totals, and more seeds must pass. |
| The planted bare majority always gets the conditions of a rollback, on 60 seeds instead of 120 | Yes for the checker, but it no longer shows that ordinary seeds would catch that bug. |
| The rotated bf16 curve is the mean of three seeds | No: one seed may now exceed 0.5%. The f32 test, with 0.1%, covers ten shapes instead of one. |
| The long replay forbids downloads of a later snapshot, instead of offers | Yes. An offer is not the joiner's decision. |
| An overlapped plan's period is below 1.05 times the synchronous plan's, instead of 0.95 | No at depths 2 and 4, although the period is now simulated instead of predicted. Depth 8 requires 0.7. |
| The whitened cluster test compares its mean training loss with an emulation of the same codec | No: it compared the final validation loss with uncompressed training. A new test bounds the default codec in one process. |
| The secrets test examines segments and bases, not checkpoints | Intended, but the promise is weaker: checkpoints keep earlier epochs on disk. |
| Three scripted serving tests and the non-finite replica test set `verify_answers = false` | Intended, but by default a stage with one healthy replica no longer answers. New tests cover one faulty replica a stage. |
| The history checker accepts several saves in one entry | Intended. Views that contradict each other are still caught. |
| Its rotation timeout adds the median step time for up to 16 awaited steps | Nearly, with short steps. It does not limit their number to the run's depth. |
| Two congestion tests warm up with 5 MB | Slightly weaker: they no longer cover a cold estimator. Their bounds are the same. |

### What was restored after that review

A further model, which had written none of these changes, judged each one that was not as strict.

| Change | Judgment |
| --- | --- |
| A gradient tolerance of 0.5 after a diverged repair | It hid a [product fault](replaced-versions.md), which is fixed. The tolerance is 0.05 again. |
| Coarse seeds compare a recomputed update | Kept. The codec's noise exceeds a lost microbatch, and the seeds with a fine step compare the saved weights. |
| The planted bare majority got conditions that ordinary seeds rarely met | Half of the ordinary rollback sequences now meet them too. With that ordinary mix, 8 of 120 seeds detect the bug, which is above the original 3 of 60. The test keeps the worst case, so that shifted seeds do not fail it. |
| The whitened cluster test compares the mean loss with an emulation | Kept. In seven runs that ratio was 0.992 to 0.998, and that of the last 30 steps 0.980 to 0.999, so a limit of 2% on a final loss would test noise. |
| The default whitening's cost is the mean of three seeds | Each seed must now be within 2%. They are at 1.8%, 1.3% and 1.4%. |
| The rotated bf16 curve is the mean of three seeds | Kept. Single seeds exceed 0.5% by rounding alone, and two f32 tests require 0.1% on every shape. |
| An overlapped plan may be 5% slower at depth 2 | The former test, which requires a predicted gain of 5%, is back beside the new one. |
| The history checker's rotation timeout | Kept. It now counts at most one step more than it has seen in flight, and a test shows that a further one is reported. |
| Two congestion tests warm up with 5 MB | Kept. The slow first burst is [a deliberate cost](congestion-control.md), and another test starts with a cold estimator. |
| Only the main simulation limited the seeds that skip the liveness phase | The other three now do. |

The planted deletion had to be reported by the deletion check in 8 of 10 seeds. Its rate is 46 of 60, so that test passed
by chance; in 11 more seeds the check of a save's copies reports it first. It now needs 32 of 40 seeds for either check, and
22 for the deletion check. Of 60 seeds, the other planted bugs are detected in:

| Planted bug | Seeds |
| --- | --- |
| No sync; state sent to another stage | 60; 60 |
| An old activation, without and with overlap | 56; 54 |
| A repeated microbatch, without and with overlap | 44; 44 |
| A mislabeled answer | 51 |
| A report without confirmation | 16 |

### From 68c3f74 to 967d437

The model of round ten read the changes to existing tests and to the simulator's checkers. It ran none of them.

| Change | As strict? |
| --- | --- |
| The deletion check must report the planted deletion in 22 of 40 seeds, instead of 8 of 10 | No: the floor fell from 80% to 55%. The former one was above the measured rate of 77%, so that test was wrong. Any durability check must still reach 80% |
| The simulator changes a setting in 40% of the founders' actions | Slightly weaker: pauses, extensions and changes of the rate are 40% rarer. Its checkers are stricter, with one gradient tolerance and no dispute of an honest result |
| The cut-off coordinator's cluster test uses random routing | Its assertions are the same, but it no longer covers the default routing. The new firewall test does, for saves and rotations |
| A verdict may name a step up to two before the fault's first | Slightly weaker, and right: the injected fault also alters the earlier steps that an abort repeats |
| The GPU's tests ignore every third target | Slightly weaker: a third of the head's rows have no gradient there. The tolerances are the same |
| The audit's skip model has a narrow embedding | The limits are the same, but a skip boundary with the default embedding is no longer covered |
| The dataset test's corpus has a period of 5 instead of 4 | Yes. The size and the limit are the same, and the model must now learn every offset. The former test validated on an offset that it never trained |
| The downloader's test of a lost request adds its second source later | Yes. It reaches the same state and has the same assertions |
| Large packets use 1 Mbit/s instead of 2; each whitening seed must meet the bound | Stricter |
| Imports accept `head_dim` and Llama 3 scaling, `--dataset-url` accepts `s3://`, and errors and notices have new texts | Intended. Other invalid inputs replace those cases |

## The evidence for 0.2.0

The faults include whole-cluster restarts with old disks, open majorities that vanish, and SIGTERM to a whole stage, but
not real power loss, separate machines or Byzantine members. The round's 11 runs cover the default and whitened codecs,
overlapped steps and a narrow boundary. They had 137 faults and 37,970 completion attempts, on 32 shared cores of an
AMD EPYC, and all passed:

| Promise | Evidence |
| --- | --- |
| P1 | 7,045 probes never went back; 14,292 cluster statuses never fell below a confirmed report; 20,460 exports equaled another replica's |
| P2 | 3,072 stage gradients held each microbatch once. Without compression, 511 steps had the loss of a cluster without faults within 7e-7, and 30 steps of an overlapped run had their recomputed loss within 3.5e-7 |
| P3 | No identity appeared in two stages, with 77 joiners |
| P4 | 5,457 answers equaled their recomputation within 6e-7 |
| P5 | Two rotations committed within 5.3 s in each of 46 outages of minorities |
| Billing | 6,929 `usage` reports never fell below a final one; in 88 accounts, deposits counted once and only delivered answers were charged |

## One limit for every profile

The `whitened` profile had a limit of 0.35, which missed 19 of 51 planted partial losses, and `narrow` used a finer
quantization step than the default. A codec's noise averages out over a stage's values, so both now use width 128
instead of 64, with the default codecs and the common limit of 0.15. Every run also plants a partial loss in each gradient
that it checks, and requires its detection.

| `--profile`, seed 3, 15 faults | Gradients | Largest deviation | Planted losses missed |
| --- | --- | --- | --- |
| `whitened` | 339 | 0.10 | 0 |
| `narrow` | 408 | 0.041 | 0 |

The wider model lowered the deviation of `whitened` only from 0.12, where I expected it to halve.

## Release 0.4.0

Independent testing of 5ead834 recorded clients' requests with three seeds, under 80 faults and 14 committed recoveries.

| Check | Count |
| --- | --- |
| Complete answers | 11,261 |
| Choices that were recomputed, and matched | 8,621 |
| Charges that were checked one by one | 6,312 |
| Proposals with exactly their reported effect | 693 |

No request was overcharged. 12 paid too little within exceptions that the checker models. It reported five more as lost, all at one
replaced gateway that got two signals, stored its charges and was never restarted. In a separate test, such charges arrived after a
restart in both runs. The same testing found that [a relay stops at an unwritable log](bugs/unwritable-log-stops-relay.md). That fix is the only later change of the product.

On 6cbcff3, a cluster of plain nodes passed 20 minutes of churn: nine turnovers of its members, two restarts of everything, 19,668 steps
and 7,186 answers, with no recovery and at most 3.8 s between two confirmed saves.

## Release 0.5.0

A model that wrote none of the product recorded what clients sent and received while nodes failed, and checked that record with separate
code. The clusters trained a model of width 32 in 2 to 4 stages of 3 to 7 replicas, and rotated every 2 s. So they had 6 to about 30
validators, which includes the aggregation of votes. Some runs overlapped steps, or had links of 60 ms. All shared an overloaded machine.

About 110 accounts with skewed traffic sent streams, chats, retries, disconnects and deposits. Requests also used prefix caches, drafts from
n-grams and from a model, JSON schemas, tools and two published models, one of which moved to later steps. All accounts sent the same
prefixes. Nine errors were planted in a record of these features, and the checker reported each one.

| | Before the last fixes: b950e4f3, 7240e618, a749f9a2 | After them: d0ce5115 |
| --- | --- | --- |
| Runs of 5 to 9 minutes | 6 | 3 |
| Attempted requests | 32,916 | 19,050 |
| Completed requests | 19,041 | 11,783 |
| Kills or orderly stops of minorities, gateways or a stage | 52 | 49 |
| Pauses | 18 | 20 |
| Restarts of everything | 19 | 10 |
| Up to `f` old or empty disks, with or without a restart of everything | 22 | 18 |
| Partitions and cut links | 21 | 10 |
| Wrong clocks | 2 | 0 |
| Joins, departures and replacements | 15 | 11 |
| Recoveries while minorities were dead | 11 | 8 |
| Rollbacks, some during a kill | 27 | 20 |

| Violations of comparisons | Before | After |
| --- | --- | --- |
| P1: a probe is at least as new as every earlier confirmed report | 0 of 3,049 | 0 of 2,097 |
| P1: probes of one step agree, also across restarts and rollbacks | 0 of 1,877 | 0 of 1,434 |
| P1: the saved step goes back only by a rollback; replicas export the same bytes | 0 of 22,596 | 0 of 17,393 |
| P1, P2, P3, P5: `check-history` accepts the run | 0 of 6 | 0 of 3 |
| P3: every status gives each identity one stage | 0 of 5,685 | 0 of 4,425 |
| P4: an answer names one version | 0 of 21,878 | 0 of 13,378 |
| P4: its log-probabilities equal NumPy's within 0.002 | 0 of 9,905 | 0 of 6,432 |
| The same, only for cache hits | 0 of 2,240 | 0 of 1,362 |
| After each fault, every member returns, a rotation commits and every gateway answers | 0 of 188 | 0 of 146 |
| API: a response is whole or ends in an error, unless its gateway failed | 0 of 37,566 | 0 of 21,147 |
| API: a repeated key gets the stored answer, and a 409 only with another body | 0 of 8,520 | 0 of 5,197 |
| API: JSON and tool calls match their schemas | 0 of 1,497 | 0 of 1,095 |
| API: a revoked key gets no answer, and a new one no 401 | 0 of 4,558 | 0 of 3,102 |
| Serving: a published name answers from its own step | 0 of 5,467 | 0 of 3,351 |
| Serving: a hit has an earlier prefix of its account, model and gateway | 0 of 2,835 | 0 of 1,776 |
| Serving: a prefix that only other accounts have sent is no hit | 0 of 388 | 0 of 178 |
| Billing: a reported charge is within the bounds of the clients' record | 0 of 71,699 | 0 of 53,837 |
| Billing: a confirmed deposit counts exactly once | 0 of 82,961 | 0 of 63,489 |
| Billing: no quota or balance is exceeded | 0 of 80,485 | 0 of 61,742 |
| Billing: revenue and statements add up, and a closed statement never changes | 0 of 2,720 | 0 of 2,019 |
| Operations: no abandoned version answers after a rollback | 0 of 6,275 | 0 of 3,993 |
| Availability: a 503 follows a fault, and a feature request's 429 an overlapping retry | 0 of 5,733 | **2** of 3,275 |

The two requests of the last row arrived while the founders moved their model's name to another checkpoint. Each got a 503 that named this
cause, before its first token. P4 allows that refusal, but the [serving page](../docs/reference/serving.md#published-models) does not mention it.

### Replacing every member

On 7240e618, 4 stages of 3 plain `shapeshift node` processes trained and served for 20 minutes, while the oldest member was replaced again
and again by a new identity. That made five complete turnovers: 30 crashes, 37 orderly departures and 67 joins, with two restarts of
everything and no recovery. The run saved 3,499 steps through 626 rotations, and completed 8,138 requests. The record had no violation, and
`check-history` accepted all 79 histories. A join took at most 3.3 s. The saved step stood still for at most 7.1 s, which includes pauses of 4 s
that the founders proposed.

### One delay

If a whole stage restarts during streams and one of its replicas stays down, new requests to the default model can wait about 25 s,
although training has resumed and published models answer. They continue when the interrupted streams reach `serving.progress_timeout`.
P4 allows the delay, but [the rules of failover](details/serving.md#what-an-answer-depends-on) end such streams after three attempts.

A script showed it in 3 of 3 runs on a749f9a2, within three restarts each, and in one run of 0.4.0. It did not in 6 restarts without
streams, or in 12 after which every replica returned. The probable cause is that a gateway gives up two superseded pins only after a
refusal, and here its attempts end in timeouts. It was [fixed later](bugs/lost-pins-block-new-requests.md).

### Not checked

- P2 and P5 were checked only by `check-history`, by the answers, and by progress after each fault. No gradient or loss was recomputed, and
  no rotation was timed during an outage.
- Answers with tools were compared with their schemas and with each other, but not recomputed. Other answers of the default model were
  recomputed only if every stage of their version had been exported.
- A charge has a lower bound only if its gateway had no fault before the next barrier, and an upper bound of `max_tokens` if its
  connection broke.
- A 503 counts as a violation only if the request began over 12 s after the last fault, and most of the time was closer to one.
- There was no `--accept-loss`, fork, divergence, power loss, full or corrupt disk, dishonest member, imported model, key shift, GPU or
  second machine. Secrecy was not examined.

## Release 0.6.0

A model that wrote none of the product ran three loads of 12 minutes at once on 93ebd5b0, which has the release's product code. It checked the clients' record
with separate code, which caught 39 of 39 planted errors. Its first version caught 38, because an accepted loss turned off the check of moved names.

| | Count |
| --- | --- |
| Requests; complete responses; answers recomputed in f64 | 22,576; 13,916; 3,600 |
| Power losses, 8 of them just after a rollback or a recovery | 27 |
| Kills, crash loops, broken routes and orderly stops | 17 |
| Full disks | 13 |
| Partitions, pauses and outages of minorities | 13 |
| Wrong clocks | 10 |
| Evictions of a gateway | 8 |
| Old, wiped or corrupt disks | 7 |
| Data outages, bursts of connections, replaced founders, and one each of a join, a removal, a clone, a changed setting and a divergence | 11 |
| Faults with recoveries; committed recoveries with and without `--accept-loss` | 13; 8 and 8 |
| Faults with rollbacks; committed rollbacks | 9; 13 |

The run recovered from all 128 faults. The record had no wrong answer, overcharge, lost deposit or lost step. Its four flags were
[a probe of the served version](bugs/probe-precedes-saved-step.md). On the build before, the same check had found [a double charge](bugs/evicted-gateway-charges-twice.md).
A directed test then found [free choices](bugs/evicted-gateway-delivers-free-choices.md).

### What that check omits

- Gradients, secrecy, dishonest members, forks, upgrades, imports, object stores, GPUs, relays, torn writes and a second machine.
- The known issues of wrong clocks during an accepted loss, and of retries after 16,384 keys.
- It allows any 503 within 12 s of a fault, which is most of the time.
- 1,302 complete answers were allowed to be free, after kills, power losses or accepted losses. That slack could hide an overcharge of the same account.

### The reproductions of earlier bugs

214 of 218 scripts passed on the same build, 18 of them as [adapted copies](changed-tests.md#the-reading-before-release-060). Each ran once.

| Script | Why it failed |
| --- | --- |
| Throttled UDP; one epoch's bases for newcomers | Known issues |
| A long context that froze the served version | The last version was checked after 13 to 14 s in four further runs, and after 36 to 39 s in four. The script allows 40. The delay is untraced, and the gateway can refuse requests meanwhile |
| A slow divergence | Its [reference of a healthy loss](checked-versions.md) can select another checkpoint than the ledger's. It failed in 1 of 4 further runs, and in 2 of 4 on an earlier build |
