# Checking real histories without trusting clocks

## Problem

The simulator sees disks and messages, but its consensus and network are models. A real cluster leaves only each
node's `events.jsonl`: clocks differ between machines, a history loses its start when it rolls, and a power loss drops
its unsynced end.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Order across nodes | Timestamps | Not built: a skew would turn "durable before saved" into a false alarm |
| | Ledger index in `saved` and `registered` | Chosen. A rollback is a position that does not rise with the index |
| Durable copies | Require a quorum of `version_durable` events for each save | Not usable as a rule. At the end of the first soak only 27,148 of 57,294 saved stage versions had them, because histories had rolled. It is reported as coverage |
| | A node that its own history names as a holder must have written the version | Chosen: one file, one process, no clock |
| Whose history it is | The `registered` event | Rolls away after about 4,000 steps |
| | Every record | About 110 bytes on lines of about 200 |
| | The first record of a process and every 1,000th | Chosen |
| P5 | Time from `rotation_begun` to `saved` | Not built: a paused observer or a lost majority looks the same as a bug |
| | The node reports every 5 s that a rotation is due while it sees a majority | Chosen. A gap in the reports is an outage. It trusts the ledger's availability, so the outage tests also assert progress from outside |

Unit tests plant 13 violations in a valid history, and cut that history at every record to show that truncation raises
no alarm. No real history has shown a violation: the largest had 969,000 events.
