# Details of consensus

The exact rules and measurements behind the [safety argument](../../docs/design/consensus.md), as of protocol 39.

## Blocks

A block has at most one entry, of up to 1 MiB and 3 MiB of [evidence](security.md#evidence). Its proposer is the coordinator, which
sends an empty block every idle second. After a failed round, the next proposer names another voter of stage 0. The block's time is
the median of the validators' clocks.

Above 24 validators, votes for a block of round 0 go to the proposer, which relays each quorum. A validator broadcasts them if no
quorum returns within 500 ms, plus the overload margin, a round trip and the [extensions](#timeouts). It also broadcasts its first vote in a new committee, and one
every 4 s, or more often under an eviction timeout below 14 s. In a committee of any size, a validator that reaches a new
height without a broadcast for 5 s broadcasts an empty vote.

The proposer sends a block or a quorum to `⌊√q⌋` validators whose votes it has just received, each with a list of recipients. It does
so above 24 validators, and from 6 on if direct copies would take over 50 ms of its uplink, or 256 KiB of an unknown one. A validator
that lacks a block asks one of its voters. Heartbeats, reports and ledger entries precede all consensus messages on the uplink.
A relay forwards a proposal once it has verified the signature and the digests, and checks the commands afterward. The relays of a quorum of precommits also get the next
proposal, without that certificate.

The coordinator pushes each entry to the leads that do not validate. An entry with only lease commands waits for up to 1 s or 32 KiB, and shares the next one's
endorsement. Such batches, and those whose copies would take over 50 ms, go to 9 or more leads through about the square root of their number.

Each validator checks the evidence and applies the entry to a copy of the ledger before it votes. The header names the resulting
state: the hash chain of all entries, the digest of the ledger, and the next committee. A header with `q` precommits is an
*endorsement* of that state, which any member can relay. No node stores blocks.

| A node receives | It requires |
| --- | --- |
| Entries | An endorsement of the last one by the committee of its own ledger. A batch ends at each change of the committee |
| A snapshot | An endorsement, and [ratifications](#ratifications) that continue its own. More than `f`, and more than a third, of the last ratified committee, of its own or of the one after its locked entry must have signed. A majority always suffices |
| A snapshot of a later generation | Also the founders' signatures of the restart, and its seal. Ratifications begin at the voters that it names |
| A later empty block, if it validates | An endorsement by the committee of its own ledger |

## Timeouts

| Quantity | Rule |
| --- | --- |
| Extension of all timeouts | From `e` to `2e + 0.5 s` after a timer has expired in a failed round 0, or in a later round whose votes were slow too. Beyond 3.5 s, the proposer of round 0 must have shown that it runs. More than `n - q` prompt nil prevotes end a round without that. Two consecutive blocks that have required more raise it by up to three further such steps. The inverse after every 8 heights, but not below what the last 60 to 120 s and 32 to 64 entries have required, or the last 10 to 20 minutes of an idle run |
| The waits for a proposer that has become unreachable | An eighth of the extension. From an extension of 2 s on, a validator probes the proposer every 2 s without a commit |
| Extension of the wait for a relayed quorum | The same after each broadcast of votes for lack of one, up to 4 s |
| The coordinator's wait for its entry | 3 s, plus three times the larger of the extension and a block's duration beyond 0.5 s |
| An entry's saves, registrations and other commands | Each part has its first item, and then what the uplink sends to the relays in 250 ms, divided by `1 + 2e / s`, from 8 KiB to 512 KiB |
| A transfer for late heartbeats | Not within 60 s of a transfer to this coordinator, or of the last lateness in such a period |

## Faulty disks

| Disk | Result |
| --- | --- |
| Empty, old or corrupt `votes.log` | The validator catches up and votes. At that height it votes only for the last block that a quorum has prevoted, if there is one, and counts toward `f` |
| Neither log | It also writes `lost-votes.log`, and catches up again in each new committee. A catch-up counts at most `f` such validators. The file is deleted once its registration commits, all first voters meet, or it has witnessed a restart |
| Older than a ledger that has its precommit, or that shows it as a live validator after a later registration or 100 later indices | The same |
| `ledger.log` is older than `votes.log` | It votes again once a peer has restored that ledger |
| Full or failing | It signs nothing, retries twice a second, and follows the ledger through its peers |

## Objections

A validator also votes against a valid new block in the cases below. More than `n - q` objections replace the coordinator. No validator
objects to a block that a quorum has prevoted, so objections cannot affect safety. Validators tell stage 0 whose eviction they would
refuse, and the coordinator proposes none that would fail.

| The block | Without the objection, a coordinator could |
| --- | --- |
| Evicts a validator whose votes have arrived in the last 10 s, and that has not asked for it | Shrink the committee until its accomplices exceed `f` |
| Evicts another voting replica without its request, or without an [unrefuted announcement](../checked-coordinator.md#evictions) | Leave a stage to accomplices that sign false saves |
| Keeps a coordinator that has ignored four [reminders](../checked-coordinator.md#omissions) of a command, and twelve blocks | Omit admissions, removals and revocations |
| Executes a proposal that has expired by the block's time, or begins an epoch in the future | Revive old proposals, or postpone rotations |
| Keeps a coordinator that a majority of stage 0 has not reached for 5 s | Commit with the other stages while stage 0 gets no work |
| Keeps a coordinator that has saved nothing for 12 minutes, plus the eviction timeout or four steps | Stall the run with empty entries |

## Ratifications

A leaving validator signs before it exits, and validators that fail one after another are evicted and ratified in between. After the
loss of a third at once, training continues, but newcomers wait until enough validators return or the founders sign a
[restart](#signed-restarts). `status` names the absent ones. With two stages of three, a third is two validators.

## Forks

Beyond the bound, for example when every disk is restored from a backup, two histories can commit. The ledger records its
*lineage*: the ranges of entries that one process has proposed, each with the history digest at its start, up to 262,144 of them. Messages carry the last 128. A node compares
the lineage, the saved version and the last statements of every snapshot with its own, and requests one when a peer's entries, last block or handshake do not fit.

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
| Follow | A node that verifies the document syncs it, stops, and fetches the ledger. It follows if that descends from its own, or after archiving its own within an accepted loss ([rule](../history-proofs.md)) |
| First update | A fold into the generation's epochs precedes it, so no position names two models |

Any node relays the document: to each newly connected peer, to peers of an earlier generation, and periodically to absent members.
The end of a partition therefore ends the earlier generation, provided that one vetted member of both ledgers runs. Two documents
of one generation halt a node. A node that the new ledger does not name exits with code 11 once that generation has saved.

## Costs and limits

- A first voter without files waits 6 s before it helps to form a run, so that an existing run can reach it.
- Every validator holds the ledger twice, and every node receives `q` signatures with each batch of entries.
- 80 validators have run only on one machine, where `dorado` is [7% slower](../vote-aggregation.md#results) than with Raft.
