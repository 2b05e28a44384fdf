# Recovery as a signed restart

**Problem.** Nodes chose between histories. A node ignored a later generation until that was confirmed and its holders
had answered, a survey of lineages judged rival recoveries, and the first voter refused some histories that the founders
had chosen. Those rules depended on witnesses and confirmations, which Tendermint replaces, and had three expected
failures. An identity could also draw a second stage with the invitation that a lost entry had spent.

**Decision.** The founders sign the generation, a ledger, the voters and any loss. The first voter checks those
conditions and seals the result. A node that sees the sealed document follows, and two documents of one generation halt
it. The options below were reasoned, not measured.

| Option | Verdict |
| --- | --- |
| The founders sign the exact first ledger, and nodes follow on sight | Rejected. Signing takes hours, and a generation that still commits, or whose voters return, makes the document stale: its saved version is deleted, and confirmed entries are lost without `--accept-loss`. A run that trains but confirms nothing could never be recovered |
| The query stops the run until the founders have signed | Rejected. An unsigned request would stop a run, and the query must change nothing |
| The founders sign an ancestor, and the first voter takes its newest descendant | **Chosen.** Two descendants that conflict are a refusal. Release 0.4.0's proposal is the case in which the ancestor is the first voter's ledger |
| Followers defer a generation that has no holders | Deleted. They follow and keep their ledger and segments until it saves, and the founders can sign a return to that history |
| A repeated recovery reuses the generation number | Deleted. A promise names its restart, so the number works as a Paxos ballot. A crashed first voter's ledger is superseded, where it was a fork to be surveyed |
| The document is a voter's proof through the voter chain | Replaced by the first voter's seal. Any member can relay that, so the two sides of a partition need no shared member of stage 0 |
| Invitations carry their time of issue | Rejected: safety would depend on clocks. They carry a generation, and only a restart that accepts a loss voids them, so no procedure of release 0.4.0 gains a step without that option |

**Costs.** A recovery with `--accept-loss` that its first voter had hidden by a crash stops a healthy run when that voter
returns. Two recoveries of one generation always need the founders, even if no user saw one of them.

**The bound on an accepted loss.** At first every node followed such a hidden recovery, whose saved version then replaced days of
later work. The seal now states its time, the index of its base, and a digest of the base's saved position, proposal count and
charges. A node of an earlier generation stops, and keeps its ledger and its stage, if its last entry is later and its digest
differs. It derives that from its stored document and ledger, so it needs no further record. A restart that accepts no loss
inherits the bound. All but one of these options were only reasoned.

| Option | Verdict |
| --- | --- |
| The proposal's expiry is the bound | Rejected. It leaves the founders time to sign, and all work until then would be lost |
| A restarted first voter checks its conditions again | Rejected. A partition hides a recovery as well as a crash does, and other voters may have the ledger |
| Nodes wait until the new generation has saved | Rejected. With two survivors a stage, it saves seconds after the first voter returns |
| A member that has promised the restart follows, whatever the clocks show | Built and removed. On real processes, the queued requests for promises arrived when the partition healed, and every node followed |
| Every entry that the base lacks stops a node | Rejected. The loss of those before the seal is what the founders have signed |
| Every entry after the seal stops a node | Rejected. Lost validators that return together commit their registrations before they hear of the recovery |
| A save, proposal or charge, and an entry after the seal | **Chosen** |

The cost is a second recovery after a partition whose other side has kept a quorum and has trained. The bound compares the first
voter's clock with the median of the validators'. A first voter whose clock is ahead loses that much more work. One whose clock
is behind can stop a node needlessly, unless that holds an ancestor of the base in the same
generation. A history with a lost save from before the seal, and only registrations after it, stops its nodes too.

**With Tendermint.** A restart also starts a new chain: see [the switch](tendermint-switch.md). Validators
[verify](verified-restarts.md) that it includes the entries after the signed ledger.

**Tests.** `signed_restarts::*`, `accepted_loss::*`, `recovery::*` and `forks::*` in the scripted tests; `forks::*` and `lost_deposits::*`
on real processes; and `simulate --recovery-crashes`, whose founders query, name a ledger and supersede a crashed restart.

**Found by the simulator.** In one of 150 seeds, the sole voter of a crashed restart could not verify the previous
generation's ledger that the founders had named, because none of its own voters had signed it. The signed ledger ID now
includes the digest of its voter set.

**Found by independent testing.** A lost top-up was listed by its derived ID, which `top-up --id` hashed again, so the
replay and the payment server's retry both counted. The ledger now keeps each top-up's reference, 17 bytes, and the list
names the command. It still has no accounts or amounts, which would enlarge every ledger.
