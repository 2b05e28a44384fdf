# Tendermint, or signatures on top of Raft

A Raft commit is not final here, because disks can be old and voters can lie. `crates/bft` runs Malachite's Tendermint
driver with a quorum `q` that a majority of each of four stages meets. The fallback, had it been too slow, was to keep
Raft for ordering and let nothing take effect without `q` signatures.

**Decision: use the engine.** At 80 validators it takes 3% of a core, and an isolated commit takes about one round trip
more than Raft's. [tendermint-switch.md](tendermint-switch.md) describes its integration.

## Measurements

`cargo run -p shapeshift-bft --example measure_bft`, at `opt-level = 2` on a loaded AMD EPYC.

- **Real:** every validator's engine, Ed25519, encoded message sizes, and the duration of each call, which delays its outputs.
- **Simulated:** time, 100 Mbit/s uplinks, 80 ms round trips, 70 bytes of headers a packet, and 5 ms a sync.
- **Absent:** sockets, QUIC, serialization time, downlink limits, loss, training traffic, and the cost of commands' evidence.

The load is ten 4 KiB commands a second, submitted on the proposer. Times are medians in ms; ranges span three runs.

| Validators, votes | Isolated commit: proposer, all | Under load: proposer, all | Failover | Mbit/s: proposer, others | % of a core: proposer, others |
| --- | --- | --- | --- | --- | --- |
| 16, broadcast | 139-140, 140 | 207-209, 207-209 | 1818 | 6.3, 0.30 | 0.9-1.0, 0.9-1.0 |
| 16, aggregated | 185, 227 | 278-280, 324-326 | 2229 | 7.1, 0.02 | 0.6-0.7, 0.4-0.5 |
| 80, broadcast | 164-165, 166 | 267-272, 269-273 | 2097 | 41.0, 1.29 | 3.1, 3.0 |
| 80, aggregated | 220, 283 | 385-392, 452-460 | 1938-1967 | 51.9, 0.01 | 1.9-2.1, 1.0-1.1 |

Raft's [recorded figures](first-release-measurements.md) have round trips of 80 to 120 ms, other sizes and another
harness, and were not measured again. The engine's rows are one run with those round trips (`measure_bft 40`).

| | Isolated commit | On all | Failover | Leader's Mbit/s |
| --- | --- | --- | --- | --- |
| Raft, 20 voters | 109 | 169 | 1767 | 6.4 |
| Engine, 16 | 172 | 177 | 2272 | 6.0 |
| Raft, 64 voters | 111 | 171 | 1777 | 21.2 |
| Engine, 80 | 194 | 197 | 2121 | 38.4 |

One follower verified the chain of 80 validators. The total is **extrapolated** to 560 followers at 5.7 blocks/s. The
validators add 2.4 cores.

| Blocks per certificate | Microseconds per block | Cores for 560 followers |
| --- | --- | --- |
| 1 | 1173-1562 | 3.7-5.0 |
| 4 | 317-346 | 1.0-1.1 |
| 16 | 94-119 | 0.3-0.4 |

The fallback was not built. Signing after a Raft commit takes at least four one-way delays, against the engine's three.
Its followers verify the same certificates, and a lying leader could split the signatures so that no entry reaches `q`.

Two costs remain. Heights are sequential, so under load a command first waits for the current block, which can exceed
the budget of one round trip for a first token. And the proposer sends each block to every validator: 41% of its uplink.

## Choices and wrong guesses

- We expected 80 validators to need aggregation. It adds two one-way delays and loads the busiest uplink, so votes are
  broadcast up to 128 validators. That limit is an estimate. Aggregation through several leads was not built.
  Real sockets [lowered it to 24](vote-aggregation.md).
- `ed25519-zebra` verifies by ZIP 215, under which a vote that is valid alone is also valid in a batch.
- Malachite ignores an equivocator's second vote, so the engine stores votes itself and passes it whole quorums.
- A block's time is the median of its parent's precommits. It lags by one block, about 2 s when idle.

## What the ledger needs from it

| Need | Design | Rejected, and why |
| --- | --- | --- |
| [Evidence](command-evidence.md) | It travels in the proposal, and the header has its digest | Without that digest, a proposer could make one block valid for some validators only |
| Private commands | Other nodes get a digest. The hash covers whether a command is private | A flag outside the hash would let a relay hide a public command |
| Snapshots | Each header has the digest of the state after its block | The state before it, which was the first design: see [the switch](tendermint-switch.md) |
| The coordinator's decisions | `propose_commands` adds them to the node's own block only | The pool, through which any validator could abort attempts |
| Evictions of reachable peers | A validator may object to a new block, but not to one that a quorum has prevoted | Objections to both, because a locked block could then never commit |
| A read barrier | The signed height reports of catch-up, which now also say whether the validator has precommitted | Heights alone: a block that only one node has committed is missed. Planted, this fails seed 0 |
| A voluntary change of proposer | A block names the next first proposer. Later rounds follow an anchor that only failed rounds move | Rounds that follow the named proposer: two censors then keep the role. Planted, this fails a scripted test |
| The gate's two thirds | A *ratification*: signatures of a committed block and its committee, by the last ratified committee | Precommits, of which a node keeps only `q`, and which a correct validator also gives to blocks that never commit |
| Rate limits | A peer gets 2% of the time for requests, and 2% for invalid messages | A limit on valid votes, which would cap the block rate on fast links |
| Departed validators | After 10 minutes of block time, a conflicting certificate halts a node only if more than `f` of its signers still validate | 4,096 heights, which are over two hours of an idle chain |

One further run of `measure_bft` with these gave the latencies above within 5 ms for broadcast votes, and 3.4 to 3.6% of a core at 80 validators.

## Simulation

`simulate_bft FIRST_SEED SEED_COUNT` runs up to 16 validators with equivocation, duplicated keys, rolled-back logs,
committee changes, crashes and partitions. It requests barriers, ratifications and changes of proposer, and varies
objections. 2,500 new seeds from 500,000 pass, as 11,000 did before those additions. The rates of planted bugs predate them. One seed in 16 uses Ed25519, and the others a keyed hash. Of 200 seeds, a
quorum of `q - 1` forked 10, a lost lock forked 5, and unchecked evidence committed a forged command in 7. The harness
plants these through the committee, the log and the validity hook, not in the engine's source.

| Liveness bug | Found by | Fix |
| --- | --- | --- |
| Catch-up needed direct links to a quorum | 203 of 300 seeds | Signed height reports, relayed by a random walk |
| The walk missed distant validators, also without its limit of three hops | 7 of 15,000 seeds | Every receiver forwards the query at its next retry |
| A crash lost the block that announced a committee | Seed 817 | That block is synced |
| A proposer could censor a node whose oldest command was not its own | Review | The oldest local command is broadcast |
