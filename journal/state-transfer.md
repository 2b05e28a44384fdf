# The bytes and the time of a join

## Problem

A joiner of the `wide` stage needs 250 MB of f32 weights, the frozen exit matrix and bf16 momentum: 373 MB, or 29.8 s
at 100 Mbit/s. It must end bit-identical to its peers, so nothing may be rounded.

## Options

| Option | Outcome |
| --- | --- |
| Omit the momentum, or send weights as bf16 | Not built: the digest would differ, so the joiner could never become a holder |
| Zstandard on four byte planes of each 256 KiB chunk | Chosen. 373 MB become 306 MB on the wire, with packet headers. The sign-and-exponent planes are what shrinks |
| Fetch the next update while the snapshot is decoded | Kept. It should save under a second, which the runs below cannot resolve |
| Orthogonalize the update while the weights still arrive | Not built. Muon's direction needs only momentum and gradient, so this could hide about 10 s, but the state would have to be fetched and verified in parts |

Chunks are compressed on the wire only, so digests, the resumable log and the files on disk are unchanged.

## Measurements

`benchmarks/join.py` on an idle 32-core AMD EPYC, with two threads a node. All runs have compression; the figure
without it is computed, not measured.

| Early fetch | Joiner | Replayed | Received | Time | Over link time |
| --- | --- | --- | --- | --- | --- |
| No | Undisturbed | nothing | 306 MB | 29.2 s | 1.19 |
| No | Loses a source, restarts | a step and a fold | 366 MB | 44.0 s | 1.51 |
| Yes | Undisturbed | a step and a fold | 365 MB | 42.4 s | 1.45 |
| Yes | Loses a source, restarts | a step and a fold | 366 MB | 44.2 s | 1.51 |

The first row finished within one step, so it did not test a moving stage. The benchmark now starts in the middle of a
step.

The disturbed join misses the target of 1.5 by 0.3 s. A lost source and a restart cost only about 1 MB and 1 s. The
time beyond the link's is 2 to 3 s of admission and about 10 s of Muon on two threads. Compression shortens the join,
but makes the ratio worse, because the computation stays.

## Long histories and short steps

A source kept 512 MiB of updates in memory, which is two of a real-size stage, and offers listed a digest for every
chunk. A joiner needed two round trips for each update, so it never reached a stage with shorter steps. The rejected
options were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where pinned data lives | Unsynced temporary files, written only while a learner has a pin | The segments: their snapshot is up to eight updates old, and reads would share a thread with the syncs that saves wait for |
| Verifying a chunk | A Merkle proof in each chunk | Fetching the digest list in pages: one more round trip and one more state |
| Short steps | 64 operations an offer, and pushes from one source under a credit of 8 MiB a second | Batches alone: the joiner stays 1.5 round trips behind, and it must hold exactly the saved version once |
| Sources of a dataset file | One at a time, through the same downloader | Several: only the whole file has a digest, so one faulty peer would corrupt every attempt |

The simulator found a wrong guess. The source timeout counted any delivery as progress, so pushes kept a source alive
whose one lost chunk blocked all later operations. It now follows the oldest request.

One run of `benchmarks/join.py` with width 512, FFN 8,192 and 3 s steps, all ten processes on four cores of a loaded
machine: the four sources served the 83 MB snapshot from disk, and the joiner replayed four operations.

| Joiner | Received | Time | Over link time |
| --- | --- | --- | --- |
| Undisturbed | 120 MB | 14.1 s | 1.46 |
| Loses a source, restarts | 108 MB | 13.7 s | 1.59 |

## The resulting transfer

- A lagging node asks up to four peers for the operations after its newest version, up to 64 at a time, and downloads
  later ones while it applies earlier ones. Each peer then offers every new operation before its save, and the node spreads
  its requests over them. If a step is shorter than two round trips, one peer also pushes the chunks.
- If the peers no longer have those operations, it downloads a snapshot that they pin, resumably, and replays the later
  updates and folds. Every 256 KiB chunk carries a Merkle proof.
- A source keeps 64 MiB of pinned snapshots and updates in memory, and the rest as temporary files in `transfer/`, within
  `--max-disk` and never in the space that its own versions need. Seeds stay in memory. A pin ends 30 s after its last
  renewal, after 16,384 operations, or when 512 MiB of updates find no room on the disk.

## Real-size stages in 0.2.0

```sh
python benchmarks/join.py --real-size --separate-cores --output-directory DIR   # 47 GB of memory, 23 GB of disk, about 7 min
```

Three CPU replicas of each of two stages of 235M parameters train on three sequences of 4,096 tokens a step, with
`max_unsaved_steps = 1` and a rotation after every step. Two nodes in turn join, each from a snapshot of 1.4 GB. These
runs used the dev profile and 8 cores of a 32-core AMD EPYC, whose load average was 40 to 200.

| Measure | Result |
| --- | --- |
| A join over its link time, with four cores of its own (one run) | 1.15 with a rotation to replay, 1.22 with a step and a rotation |
| Without `--separate-cores`, within one step | 1.13 |
| With a step and a rotation to replay, on the replicas' cores | 1.30, 1.35, 1.36, 1.36 and 1.54 |
| Peak memory | 6.2 to 7.6 GB for a replica, and up to 8.7 GB for a joiner |
| A step on all 8 cores | 75 to 152 s, of which 41 to 78 s follow the last backward pass: weight gradients, reduction, update, fold and save |
| From a step's save to its rotation's | 1 to 5 s |

## A nearly full downlink

A scripted joiner without work, whose downlink the stage's updates fill to 70% or 94%, never caught up in 150 steps. Every
update crossed its link twice: a pushed offer queues behind the chunks in transit, the save overtook it, and the
joiner requested the same update. With [this patch](patches/await-push.patch), a subscriber sends no request until its downloads have been idle for 500 ms.

| Share of the link | Step | Available for good after, in simulated time |
| --- | --- | --- |
| 70% | 0.7 s; 1 s | 3 s; 4.5 s |
| 94% | 0.7 s; 1 s | 27 s; 35 s, each after falling behind once more |
| 70%; 94% | 4.9 s | It keeps falling behind; it never catches up |

The last row is unsolved. There one chunk takes 3 to 4 s, which is near the source timeout. My first guess was that an
available replica fetches an update whose broadcast is still arriving. Delaying that fetch shortened one of these six
cases by 3 s and changed no other, so it was not kept.

The patch was reverted. With it, the cluster test of a join through a lost source never
caught up. The probable cause is that one source's uplink is the bottleneck there, and only requests spread the chunks
over several sources.

## One source's uplink

That cluster test then failed without the patch too. Its joiner stayed one 812 kB update behind until the timeout. All chunks
came from one source, whose 10 Mbit/s uplink served training first: it pushed them, or its window of eight chunks took
every request.

| Option | Outcome |
| --- | --- |
| Each source pushes every n-th chunk | Not built: a fixed split follows the slowest source, and needs a new message |
| Send the stage's broadcast to joiners | Not built: a replica can use it only once it holds the parent |
| Sources offer new operations unasked, the joiner requests each chunk from its least loaded source, and a window shrinks while its chunks wait 250 ms | Chosen. No chunk crosses the link twice, except under a subscription, which is kept for steps below two round trips |

Scripted joiners, over 100 steps of 1 s in simulated time:

| Bottleneck | Before | After |
| --- | --- | --- |
| Three sources, each with half the rate of the updates | Available for 2 s of 218 (with updates and steps of 3.2 MB and 2.2 s) | Available after 6 s |
| A downlink that is 94% full | Failed the same test | Available after 10 s, falls behind once, and stays from 48 s on |
| The same at 210 kbit/s, where a chunk takes 4 s | Never | Never: the requests to three sources queue for longer than the longest timeout of 16 s (not confirmed) |

The cluster test with uplinks of 5 instead of 10 Mbit/s, on a loaded machine: before, two of three runs timed out and one
took 151 s; after, six of six passed in 14 to 45 s.
