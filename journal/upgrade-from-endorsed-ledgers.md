# The upgrade from 0.5.0

## Problem

Protocol 39 changes what entries compute. A certificate of 0.5.0 names the digest of a state under the earlier rules, and each node has its
snapshot at another index. The conversion of earlier releases could not be reused as it was, because its replay emulates Raft: one validating
stage, no ratifications and no checked versions.

## Options

| Option | Assessment |
| --- | --- |
| Only raise the handshake's version | Not built. Nodes would replay different tails under the new rules, and then refuse each other's state digests |
| A frozen copy of the 0.5.0 ledger crate | Not built. It would replay exactly and verify certificates, but duplicates 18,000 lines |
| Replay under the new rules, then a signed restart | Chosen. It is the documented procedure, and every node adopts one state |

## Design

- `awaits_upgrade` is true for every converted ledger, and `has_raft_rules` only for those of releases up to 0.4.0.
- A new refusal does not apply while a ledger awaits its upgrade. A proposal that the replay refuses was therefore refused by 0.5.0 too, and does
  not stop the node. With the rule for earlier releases, one mistyped proposal among the last 256 entries would have stopped every node.
- A dropped save that leads its entry still refuses the replay, with no file changed. A [charge without a reservation](bugs/repeated-charge-blocks-upgrade.md) does not.
- The restart includes the entry on which the validators are locked. It cannot compare the header's state digest, so it checks the prevotes and the
  digest of the commands. Without that, an upgrade lost an entry that only a straggler had committed
  (`upgrade_includes_the_entry_that_only_stragglers_have_committed`).

## Limit

No certificate covers a converted state. As in earlier upgrades, the first voter trusts the ledgers of stage 0's voters and the one that the founders name.
