# The boundary between the protocol and the arithmetic

## Problem

Jobs were closures over `Arc<StageState>`, tapes and sums, so the protocol's types fixed them to host memory and no job
could fail. The event loop also decompressed and checked every shard, compressed and hashed every chunk, and dropped
whole states.

## Options

None of the rejected options was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Releasing a resource | Dropping the last handle queues its ID | Integer IDs with release jobs: every abort path would need a release, and lanes reorder jobs, so a release could overtake a use |
| Job types | One struct per job, with an associated output type | One enum in and one out: every caller would need an unreachable arm |
| What a GPU implements | `Device`, below a shared `Executor` | `Backend` itself: codecs, containment and the resource table would exist twice |
| States after a device loss | A host copy always exists; the digest needs one anyway | Restoring from disk: the chain, the votes and the serving pins would each need a new recovery path |
| Checking a received shard | In a job if the gradient has several stripes, else inline | Always in a job: one more thread switch on the critical path of a small step, to move at most 2 MiB of work |

A job takes a transient resource out of the table and returns it only on success. The empty entry stays, because
otherwise a later job would take a lost sum for a new one and contribute zeros.
