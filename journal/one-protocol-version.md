# One protocol version

**State: written, but no test has run.**

## Problem

Feature gates keep known bugs executable. Without them, a stored snapshot and its later entries are replayed under new
rules. Nodes store snapshots at different indices, so one history can give different states.

## Options

None was measured.

| Option | Assessment |
| --- | --- |
| A frozen copy of the 0.4.0 ledger crate | Exact, but it duplicates the crate and keeps every gate |
| Each voter rewrites `raft.log` offline | Voters at one index can still differ, and Raft sends them no snapshot |
| Replay under the new rules, then adopt one node's state | Chosen. The history digest does not depend on the rules, so no log is rewritten |

## Design

- The `migration` crate converts a node's logs in memory. The node replaces `ledger.log` atomically, as at every start.
- A replay that visibly drops a save, a lease command or a proposal is refused, and names the remedy.
- The first coordinator commits its state in `AdoptState` chunks, before any other command. A chunk is refused if another
  entry was committed after its state.
- Consensus starts from the node's migrated ledger, skips the entries that it contains, and compacts after the adoption.

## Known limits

- The conversion invalidates stored endorsements, so a non-voter cannot relay its ledger before the adoption.
- Account entries of 0.1.0 that only `raft.log` holds are replayed after the names are sealed, and may be refused.
- A pause by a divergence follows the new criteria during a replay.
