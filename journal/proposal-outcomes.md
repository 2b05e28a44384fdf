# Proposals with an unknown outcome

## Problem

With two of three voters paused, a deposit sat in the coordinator's log. After 30 s the command reported it as not
committed. It committed when the voters returned, and repeating the command drew a new ID and deposited again.

## Options

Compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| A short expiry | The ledger has no clock. An entry carries its submission time, and can commit any time later. |
| Cancel after the timeout | The cancellation needs the majority that is missing. |
| Derive the ID from the action | Two intended equal deposits would count once. |
| Sign the account's deposit count | A repetition after the late commit reads the new count, and deposits again. |
| Report "unknown", and keep the ID until a commit has been reported | Chosen. |

Only the client knows whether a command is a repetition, so the ID is synced to the data directory before the first
submission. A running command locks its record, so concurrent equal deposits both count, and a killed one's record is free
for its repetition. The repetition signs a new expiry under the old ID, which avoids having to prove that the old copy can
never commit. `--id` gives the same guarantee across machines.

Reusing the ID alone would be wrong for settings: after `pause` (unknown, then committed) and `resume`, the next `pause`
would report success and do nothing. An action that is not cumulative is therefore applied again under a new ID.

## Expiry

The command checked expiry by its own clock, and the coordinator dropped the proposal by another without a word. It now
answers with its time.
