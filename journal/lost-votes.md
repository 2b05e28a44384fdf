# Empty and old disks

## Problem

The safety argument allowed `f` faulty disks in a committee. Ordinary use exceeds that in two ways: [former members delete their
data](bugs/wiped-former-members-fork.md), and [owners restore backups](bugs/restored-disks-outvote-the-run.md) after a stop of everything.

## Decision

A decided block has `q` precommits, so any `q` reports include `f + 1` of its signers. If at most `f` of the reports come from damaged disks,
one signer remembers. The rules make that condition true wherever a node can know of its damage.

| Rule | What it closes |
| --- | --- |
| A node that starts without a ledger and a vote log writes `lost-votes.log` before its first ledger, and flags its reports | Any number of wiped nodes, also after their next restart |
| It does the same if a later ledger has its precommit, or shows it as a live validator after a later registration, 100 later saves, or two minutes of later epochs | Backups that are older than the other nodes' ledgers |
| A report of a validator that does not vote yet counts only at the requester's own height, and is requested again | A restored node's first report precedes the ledger that exposes it |
| A flagged validator catches up again in each new committee | Its reports said nothing about that committee |
| A report with a precommit counts only once the requester has that round's prevotes and block. At its first height a validator then votes only for the last such block, and any proposer proposes it | Old disks that vote again at an undecided height |
| A bare quorum of restarted validators waits 30 s for more than two thirds | Backups that nothing exposes. With `r` reports, `r + q - n - 1` old disks are safe: 3 instead of 2 in 3 x 3 |

The flag ends when the process's registration commits, because a quorum has then decided a later height than any at which the node had voted.
The rules only withhold votes or turn them into nil votes, so the rest of the argument is unchanged.

## Rejected

| Option | Why |
| --- | --- |
| Flag every empty vote log | Validators that have just entered the committee have one. A power loss at formation would have needed the founders |
| Count no flagged validator | 2 x 3 would stop with one wiped and two absent nodes, although a majority of each stage runs |
| Flag each vote | It changes stored certificates |
| Let a flagged validator wait until no peer has precommitted | A height that needs its vote would never end |
| Trust a reported lock without its prevotes | One liar could stop the chain after a restart of everything |
| Wait for two thirds without a limit | A majority of each stage must suffice to resume |

## Costs and surprises

- A bare quorum resumes 30 s later after a stop of everything. There is no wait if more than `f` validators already vote, after a signed
  restart, or if all validators answer. A crash of the coordinator is unaffected.
- If the restarted validators' last blocks differ, the repeated reports delayed a catch-up to between 2 and 3 s in the simulator.
- The engine's planted bug of a lost lock no longer forked any of 200 seeds, because it was planted by restarts, which now inherit the lock. It
  now prevotes in the engine's place.
- 30 s, 100 saves and two minutes are estimates. No independent reviewer has checked these rules yet.
