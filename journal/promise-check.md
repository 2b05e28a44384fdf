# Checking the promises from outside

## Problem

`check-history` and the simulator were written with the product, and trust the nodes' own events. A model that wrote
none of the product listed the promises of the README and of `docs/`, recorded what clients see under random faults, and
checked that record with separate code.

```sh
python benchmarks/check_promises.py --output-directory out --seed 4 --seconds 240 --eviction-timeout 60s
```

The cluster has 4 stages of 3 to 5 replicas, width 32, links of 100 Mbit/s and 30 ms, and a rotation every second. Ten
clients stream completions from all gateways, and nine more run `status`, `probe` and `export-stage`. The ten faults are:
the largest minority of every stage killed, paused, partitioned, or restarted with empty, old or corrupt disks; the
coordinator, one whole stage, or everything killed; a clone; a joiner; and overlapping faults on three quarters of the
nodes. A third happen while training is paused, so that one step passes through many epochs and restarts. Answers are
recomputed in NumPy from the exported stages. All runs shared an overloaded 32-core machine.

## Results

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

## Not checked

Real power loss (the page cache survives SIGKILL), full disks, wrong clocks, packet loss, NAT, separate machines, more
than 4 stages, lying members, the default 8-bit codecs and bf16 passes, chat and non-streaming requests, volunteers'
credit, and the founders' recovery. P2 is checked only through losses and outputs, and P3 only through `status` and
exports, not on the wire. Probes are compared with each other, not with NumPy. The number of durable copies at a save is
checked only by surviving the loss of a minority's disks.

## Review of changed tests

| Change | As strict? |
| --- | --- |
| The simulator's update check uses `total_steps` from before the entry | Yes. A change of `total_steps` aborts unsaved work, so only a save before it in the entry succeeds. The tolerance is unchanged. |
| The simulator's model uses f32 passes | Yes for the protocol, with the same tolerance. It no longer runs bf16 passes, which the real-process tests do. |
| The placement tests supply the voters' signatures | Yes for placement, whose assertions are unchanged. Their draws no longer see a changed voter set. No test showed that an unsigned change is withheld, so one was added. |
| The 30-step rotation test dropped the narrow boundary for a 3-step test | No. The bound is five times tighter, but accumulated drift is not bounded: it is 8.2%, against the former limit of 0.5%. That shape is back for the assertion that the loss halves, and `docs/model.md` gives the figure. The wide shapes reach 0.46%, close to their limit. |
| The 3-step test uses f32 passes | The same bound on the fold, but less coverage: nothing bounds rotation with bf16 passes and a narrow boundary. |
| The straggler is slow from the start, instead of returning slow | No. It is not vacuous (at a slowdown of 1.01 the node kept its work in 322 of 322 polls), but it lost the case of a replica that turns slow. The original now fails 4 of 4 runs, because a node that is 3,000 times slower never catches up to get work. A second test restores the case by pausing the run until the node is available. |

`fences_the_older_process_of_a_cloned_identity` failed once, with its output lost, on a tree from before commit 2a17516.
That commit added the detector for an older process that never receives the entry that fences it, which is the likely
cause. Since then the test has passed 36 of 36 runs on two cores, and reading it showed no other race.
