# Checking offers, tokens and transfer files when they are used

## Problem

Three kinds of data were checked on arrival, or not at all.

| Data | Fault in 0.2.0 |
| --- | --- |
| Offered operations | A replica voted for any pushed fold or update whose digest it could reproduce. The sender chose the seeds, the gradient and the learning rate |
| Token shards | They were hashed at the start only. After one was overwritten, the loss rose from 0.7 to 4.4 and the steps were saved |
| Transfer files | Only the receiver verified a chunk. One flipped bit at a sole source made it download 1.4 GB for an 81 MB snapshot |

## Offers

Seeds, the learning rate and the bound on unsaved steps follow from the ledger. A gradient does not, so the question was
who may supply one. Only the last option was built.

| Option | Why not |
| --- | --- |
| Only solicited offers | A participant provokes the request by withholding its shard |
| Any participant of the step | An open replica could replace the whole gradient instead of adding to it |
| Nobody | After a repair, the replicas that have finished the old revision and those that have not may both lack a majority |
| Vetted replicas | Chosen. An open replica that alone has finished withdraws from the step after about 2 s, and the others redo its share |

The bound on unsaved steps delays an operation instead of dropping it. A learner's ledger trails the pushes that it
receives, and one dropped push would break the sequence of all later ones. A vetted replica is still trusted with the
gradient, as it is with its own contribution.

## Tokens

| Option | Outcome |
| --- | --- |
| Hash the 8 MiB shard at each read, or cache verified shards | Not built. Each sequence comes from a random shard, so a batch of 4,096 would read 32 GB |
| Scrub the files periodically | Not built: it leaves a window |
| Block hashes in the manifest | Not built: it changes the digest of every dataset, and 5 TB would need 10 GB of hashes |
| BLAKE3's own tree | Chosen. The manifest's hash of a shard already commits to each 16 KiB subtree, so old datasets need no conversion, and the file of block hashes need not be trusted |

The first design had a node withdraw from its work during a repair. All nodes of a local cluster share one copy, so all
would have withdrawn and stopped serving too. With verified ranges, a failed read simply goes to the next source, and
a corpus too large to copy is the same case as a missing file.

The order is a permutation, so no block is read twice in a pass over a large corpus, and a cache of blocks would gain
nothing. The cache holds only prefetched sequences.

## Transfer files

The source has the Merkle tree in memory, so it verifies each chunk before compressing it. A snapshot that is encoded
again has the same bytes, and the joiner keeps what it has downloaded.
