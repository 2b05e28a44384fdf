# The switch to Tendermint: storage, catch-up, restarts and upgrades

## Problem

[The engine](bft-engine.md) orders blocks. A node also needs durable votes, a way to verify a ledger that it has not replayed, a
restart after the loss of a quorum, and a path from the Raft logs of four releases. [ratifications.md](ratifications.md) covers the
control plane, and [consensus.md](../docs/design/consensus.md) the result.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which state a header names | The state after its block. One certificate then proves a ledger. Validators apply a proposal to a second copy of the ledger, which is cloned again only when another block is decided | The state before it. A snapshot then needs the next block, which a stalled chain does not have, or the previous ledger |
| When a committee changes | With the block that changes the ledger | One block later, with stored handover blocks: a second chain to store, relay and bound |
| Block store | None. A validator that is behind uses the followers' feed, and its engine skips to the tip | Stored blocks, which duplicate `ledger.log` |
| Followers | The relay tree, with batches that end at a change of committee and carry one certificate | An engine on every node: all followers would poll all validators |
| Trust in a snapshot | Its ratifications, and signatures of more than `max(f, n/3)` validators of the last committee that the node knows | Its own committee alone, which anybody can invent |
| Votes | `votes.log`, written by its own thread and replaced after 1 MiB. A decision waits until the node's own precommit is synced | Records in `ledger.log`, whose syncs would put votes behind snapshots |
| Conflicting certificates | The node writes `halt.log` and stays halted across restarts | |
| Chain ID | The run, the generation and the digest of the restart's seal. Heights continue | Run and generation alone: two rival restarts of one generation would share votes |
| A restart without a loss | It also applies the block on which a validator is locked, which may have committed on a lost node | Committed entries only |

## Upgrades

An upgrade is a signed restart. Each node converts its stored ledger and waits. The founders sign `propose upgrade`, which `local`
does itself, and the first voter seals the newest converted ledger. Every node then has the same state, however its replay went, so
the chunked adoption was deleted. It needs a running majority of every stage, which holds every confirmed entry. Entries that only
`raft.log` holds were never confirmed and are not read.

Rejected: an upgrade without the founders. The new committee would have to form from ledgers without certificates, by a second protocol.

## Measurements

Release builds on one 32-core AMD EPYC with emulated links. The benchmarks ran on it alone, without LTO, through `local --time-limit`.
The last two rows shared it with compilers, and their builds differ in other commits too.

| | Raft | Tendermint |
| --- | --- | --- |
| `peer`, saved tokens/s, two runs of 24 s | 16,711; 16,175 | 16,197; 16,171 |
| `dorado`, saved tokens/s, one run of 3 or 4 steps with saturated cores | 8,089 | 6,310 |
| A tiny 4x4 model on `peer`'s links, saved tokens/s, two runs of 20 s | 755; 754 | 746; 749 |
| First token, 4 stages, 80 ms round trips, verified, 1 and 10 clients | 378 ms, 559 ms | 385 ms, 577 ms |

**`dorado` missed the limit of 5%.** Its `local` process took 127 s instead of 85, and half of one stage was suspected. A 2x80 run
on four overloaded cores did not commit its first seeds within 100 s. [vote-aggregation.md](vote-aggregation.md) has the profile and the later figures.

| Check, on real processes | Result |
| --- | --- |
| Cluster tests without the four for GPUs | 236 of 239 passed. Two failures are the first two bugs below, and one test depended on its random seed |
| Each member of a 4x3 run replaced twice, 10 of 24 by SIGKILL and each after the previous eviction, with two restarts of everything | 3,902 steps, and 241 answers with 4 failures, which followed those restarts. Each restart took under 2 s |
| Upgrades of a killed and of a terminated cluster of 0.4.0, and of the stored clusters of every release | Pass |

## Bugs that real processes found

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restart prolonged the epoch | The first blocks after a stop have the time of the stop, and the coordinator read it once | It repeats the comparison until the next epoch |
| After clocks were set back by 30 days, no proposal committed | The block time was monotonic | It is the plain median |
| After restores of all disks, three validators exited and the others kept committing | The engine committed a certified block whose parent was on the other history | It checks the parent, and catch-up reveals the fork |

## Known limits

- A validator that crashes stays in the committee until its eviction. A script replaced members of a 4x3 run every 6 s and killed
  a third of them. After 15 replacements, 11 of 17 validators ran and the quorum was 12, so the ledger stopped. Raft needed only stage 0.
- The first voter is trusted with a restart's first ledger. Before an upgrade, ledgers have no certificate, so it trusts those of
  the former voters and of the vetted member that the founders name.
- More than a third of a former committee can mislead a node that knows only that committee.
- A retry at another gateway gets a 429 until the first attempt's charge has committed and arrived there, which now takes longer.

## Remaining work

- `benchmarks/verified_answers.py --stages 4` failed with an empty median of later tokens, under Raft too. It discarded tokens within 0.2 s
  of the first, and four stages take less. It now takes the median of all intervals.
- Send proposals through the relay tree. The proposer sends each block to every validator.
- Measure 80 validators on separate machines.
