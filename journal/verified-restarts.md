# Verified restarts

**Problem.** The first voter of a restart chose its first ledger alone, so it could [omit entries](bugs/first-voter-omits-entries.md). It could also forge
any state, because a snapshot only claims its ancestors. The options were reasoned, and only the last was built.

| Option | Verdict |
| --- | --- |
| A member refuses a first ledger that lacks what it has reported | It already did. The lagging members, which a restart can make a quorum, know of nothing missing |
| The seal has a quorum's signed positions, and each follower compares them with the new ledger | The first voter can claim those positions as ancestors, and still omit their effects |
| Validators countersign, and a follower counts them in its own committee | A long-absent follower cannot tell a forgery from churn, so it would be stranded or unprotected |
| Count them in the ratified committee that the signed ledger's ID names | That committee is outdated exactly when admission has stopped, which is a main reason to recover |
| The proposal names the committee, and more than `f` of it countersign | **Chosen.** The check needs no ledger, so it is part of the seal's signature for followers, relays and newcomers alike |

**Why it is safe.** One countersigner is correct. It has the base as its own ledger, or reaches it through entries that a quorum has prevoted. It has verified
that a quorum of each committee on that way has promised, and names no entry or later lock beyond it. So no further entry is committed, or ever will be.

**Why it finishes.** The quorum that has promised shares `f + 1` validators with the last commit. Each has that entry, or its lock. Others fetch it from a
holder that the draft names. Before it asks for promises, the first voter checks that enough validators report the base's digest, so a refusal only pauses the run.

**The first ratification.** The named voters used to sign it. A sole voter could therefore have forged any later snapshot under a valid seal. The committee of
the first ledger now signs it, which also [tolerates a crash](bugs/crashed-voter-stops-admission-after-recovery.md).

**Still trusted.** With `--accept-loss`, nobody can verify who was silent. The countersigners do not check a skipped generation. A proposal without `--data-dir`
has no committee to name.

**Upgrades: built and removed.** Three upgrades of crashed 0.5.0 runs passed with countersignatures. But the migration converts a node's last snapshot and then replays
its entries, so the copies differ in what they record of a recent proposal, such as the usual `pause`. That was found by reading. Too few equal copies would refuse the
upgrade, and a converted ledger cannot be relayed. A fix needs a conversion whose result depends only on the released state.
