# Details of consensus

The exact rules and measurements behind the [safety argument](../../docs/design/consensus.md), as of 0.5.0. Measurements are of earlier builds.

## Blocks

A block has at most one entry, of up to 1 MiB and 3 MiB of [evidence](security.md#evidence). Its proposer is the coordinator, which
sends an empty block every idle second. After a failed round, the next proposer names another voter of stage 0. The block's time is
the median of the validators' clocks.

Above 24 validators, votes for a block of round 0 go to the proposer, which relays each quorum. A validator broadcasts them if no
quorum returns within 500 ms, plus the overload margin and a round trip. It also broadcasts its first vote in a new committee, and one
every 4 s, or more often under an eviction timeout below 14 s. In a committee of any size, a validator that reaches a new
height without a broadcast for 5 s broadcasts an empty vote.

Each validator checks the evidence and applies the entry to a copy of the ledger before it votes. The header names the resulting
state: the hash chain of all entries, the digest of the ledger, and the next committee. A header with `q` precommits is an
*endorsement* of that state, which any member can relay. No node stores blocks.

| A node receives | It requires |
| --- | --- |
| Entries | An endorsement of the last one by the committee of its own ledger. A batch ends at each change of the committee |
| A snapshot | An endorsement, and [ratifications](#ratifications) that continue its own. More than `f`, and more than a third, of the last ratified committee, of its own or of the one after its locked entry must have signed. A majority always suffices |
| A snapshot of a later generation | Also the founders' signatures of the restart, and its seal. Ratifications begin at the voters that it names |
| A later empty block, if it validates | An endorsement by the committee of its own ledger |

## Faulty disks

| Disk | Result |
| --- | --- |
| Empty, old or corrupt `votes.log` | The validator catches up and votes. It counts toward `f` for that height |
| `ledger.log` is older than `votes.log` | It votes again once a peer has restored that ledger |
| Full or failing | It signs nothing, retries twice a second, and follows the ledger through its peers |

## Objections

A validator also votes against a valid new block in the cases below. More than `n - q` objections replace the coordinator. No validator
objects to a block that a quorum has prevoted, so objections cannot affect safety.

| The block | Without the objection, a coordinator could |
| --- | --- |
| Evicts a validator whose votes have arrived in the last 10 s, and that has not asked for it | Shrink the committee until its accomplices exceed `f` |
| Executes a proposal that has expired by the block's time, or begins an epoch in the future | Revive old proposals, or postpone rotations |
| Keeps a coordinator that a majority of stage 0 has not reached for 5 s | Commit with the other stages while stage 0 gets no work |
| Keeps a coordinator that has saved nothing for 12 minutes, plus the eviction timeout or four steps | Stall the run with empty entries |

## Ratifications

A leaving validator signs before it exits, and validators that fail one after another are evicted and ratified in between. After the
loss of a third at once, training continues, but newcomers wait until enough validators return or the founders sign a
[restart](#signed-restarts). `status` names the absent ones. With two stages of three, a third is two validators.

## Forks

Beyond the bound, for example when every disk is restored from a backup, two histories can commit. The ledger records its
*lineage*: the last 128 ranges of entries that one process has proposed, each with the history digest at its start. A node compares
the lineage, the saved version and the last statements of every snapshot with its own, and requests one when a peer's entries or last block do not fit.

A node that verifies a conflicting ledger stores it in `state/halt.log`, keeps its own ledger and stage, and stops, also across
restarts. It shows both ledgers to its peers, which stop too. `status` says "the ledger has forked" and gives both saved steps. The
founders choose a history with [`propose recover`](../../docs/reference/operations.md#recovery).

## Signed restarts

A [recovery](../../docs/reference/operations.md#recovery) or an [upgrade](../../docs/reference/formats.md#upgrading-a-run) starts a higher *generation*, in
which no earlier vote is valid. The founders sign the run, the generation, a ledger, the voters of stage 0 and whether they accept a
loss. The first voter only checks those conditions.

| Step | Effect |
| --- | --- |
| Prepare | Each member stops voting for 4 s after every request, reports its ledger and its locked entry, and archives the saved version. The first voter fetches the newest descendant of the signed ledger, and adds the latest entry that a quorum has prevoted, unless a loss is accepted and no survivor holds its version. It waits 5 s for everyone, 12 s for a majority of each stage, and then for one vetted member of each. A refusal ends here |
| Promise | Each member syncs `state/promise.log` and reports again. It never votes in an earlier generation again, and helps no other restart of this one |
| Seal | The first voter checks the conditions against those reports, builds the first ledger, and signs its digest. With the founders' signatures, that is the restart's *document* |
| Follow | A node that verifies the document syncs it, stops, fetches the ledger and archives its own. Of two generations, the higher one wins |
| First update | A fold into the generation's epochs precedes it, so no position names two models |

Any node relays the document: to each newly connected peer, to peers of an earlier generation, and periodically to absent members.
The end of a partition therefore ends the earlier generation, provided that one vetted member of both ledgers runs. Two documents
of one generation halt a node. A node that the new ledger does not name exits with code 11 once that generation has saved.

## Costs and limits

- A first voter without files waits 6 s before it helps to form a run, so that an existing run can reach it.
- Every validator holds the ledger twice, and every node receives `q` signatures with each batch of entries.
- 80 validators have run only on one machine, where `dorado` is [7% slower](../vote-aggregation.md#results) than with Raft.
