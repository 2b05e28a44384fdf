# The real shape

Defaults were tuned on stages of 200,000 parameters. At width 4,096 with 128,000 tokens and batches of 8M, every
volunteer was asked for 33.5 GB, the first step's timeout was 75 days, and disk writes projected to 770 GB a day.

## Block layout

The embedding and the head each weigh 2.4 blocks. Without a block their stages have 541M and 524M parameters, and two
middle stages get two blocks. Splitting the vocabulary over stages would go further, but needs a second kind of boundary.

The layout is a function of the shape, not a list in the genesis, because the tokenizer and an import change the shape
after the configuration is read. Embeddings below 2^20 weights keep the even layout, which covers every stand-in.

A narrow boundary is the exception: a head without a block has the boundary's rank, 384 instead of 4,096. Its cost in
loss is unmeasured, so the end stages keep one block, and `configs/dorado-8b.toml` keeps end stages of 0.8B parameters.

A vetted joiner is still checked against the largest stage. Declaring a capacity to the draw would let it steer the draw.

## Stall timeout

A larger formula cannot serve both a small model on slow machines and a large one on fast machines, so replicas report
progress. Counting every finished job was rejected: a retry loop would postpone the abort, and with it the rotation, for
ever. Each pass and shard counts once. A running job postpones the abort only up to a bound that is independent of the batch.

## Disk writes

Logging a fold's seed instead of its result would put the seed on disk, and skipping the write would break P1. What
remains is to fold less often. Snapshots get 25 GB a day. One snapshot for eight updates wrote 2.7 times the log's
bytes, so large stages log 64 updates; the price is a restart that replays up to 64 updates on the CPU.

The log itself has no such remedy. At 65 MB for 218M trained weights, a step must take over 65 s in a middle stage, and
over 180 s in an end stage, for the total to stay under 100 GB a day.

## Runs

All used `benchmarks/join.py` on 8 cores of a machine with a load average of 40 to 200.

| Run | Change | Peak of a replica | Join over link time |
| --- | --- | --- | --- |
| 1 | Five stages, two unsaved steps | 9.1 GB | Stopped at the budget of 50 GB for all nodes |
| 2 | Four stages, one unsaved step | 7.4 to 8.4 GB | 1.13 without a replay, 1.36 with one |
| 3 | Snapshots refer to the state instead of copying it | 6.2 to 7.1 GB | 1.36 and 1.54, both with a replay |
| 4 | None | 6.5 to 7.2 GB | 1.35 and 1.30, both with a replay |
| 5 | Four cores for the cluster, four for the joiner | 6.3 to 7.6 GB | 1.15 with a fold to replay, 1.22 with an update and a fold |

The guess that a joiner's assembly of the snapshot in memory mattered was wrong: without a replay the joiner peaked at
3.2 GB, under half of what it needs for training. The excess over the link time is the replay: 16 to 35 s for an update
and 4 to 13 s for a fold, on cores that six replicas saturate. A source's copy cost 1.4 GB, and without it the download
starts 0.7 s after the registration instead of 2.7 s.

Not tried: updating each matrix as soon as its part of the snapshot has arrived, which would hide the replay.
