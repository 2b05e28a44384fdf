# One protocol version

## Problem

176 feature gates kept known bugs executable. Without them, a stored snapshot and its later entries are replayed under new
rules. Nodes store snapshots at different indices, so one history can give different states.

## Options

| Option | Assessment |
| --- | --- |
| A frozen copy of the 0.4.0 ledger crate | Not built. Exact, but it duplicates the crate and keeps every gate |
| Each voter rewrites `raft.log` offline | Not built. Voters at one index can still differ, and Raft sends them no snapshot |
| Replay under the new rules, then adopt one node's state | Chosen. The history digest does not depend on the rules, so no log is rewritten |

## Design

- The `migration` crate converts a node's logs in memory. The node replaces `ledger.log` atomically, as at every start.
- A replay that visibly drops a save, a lease command or a proposal is refused, and names the remedy.
- The nodes adopt one node's state through a [signed restart](tendermint-switch.md#upgrades). Under Raft, the first coordinator committed it in chunks.
- The golden file no longer pins messages, because no release receives those of another.

## What failed

- **Deleting gates before the migration existed.** Stored runs replayed under other rules, and the accounts of 0.1.0 vanished.
- **Each node kept its own lineage at the adoption.** A node that replays from the genesis records none, so 2 of 7 upgrades of a real
  0.4.0 cluster ended with ledgers of one index and different bytes. The last chunk now carries the coordinator's lineage.
- **Deleting `ActivateProtocolVersion`.** The stored entries of a run that was upgraded shortly before contain it. The golden file
  showed that. The migration now removes the command and converts the state at its entry.
- **Replaying under the rule that only checked versions answer.** A stored ledger has no checked version, so the replay dropped
  reservations, and with them charges, without any refusal; 8 cluster tests showed it. A replay now serves the saved version, and
  is refused if a charge finds no reservation.
- **Refusing a run of 0.1.0 in which a stage has only open members.** That would have removed two known issues, but `local` of 0.1.0
  filled its unguarded stages that way, so none of its three stored clusters started. Counting those members as one operator would stop all
  their verified answers. They remain provisional members.

## Known limits

- Under Raft, account entries of 0.1.0 that only `raft.log` held could be refused. That file is [no longer read](tendermint-switch.md#upgrades), because such entries were never confirmed.
- A pause by a divergence follows the new criteria during a replay, which usually has at most 256 entries. The expiry of checkpoints [did too](bugs/replay-drops-retained-checkpoint.md).
- 0.3.0 recorded only the sum of its skipped batches, so only its last skip can be assigned to a checkpoint.
