# One set of rules, and the fixes that wait for it

## Problem

Feature gates keep the bugs of old protocol versions executable. But a stored ledger is a snapshot and a tail of entries, and each
node's snapshot has another index, so replaying the tails under new rules can give different states.

## What failed

The gates of checkpoints and metering were deleted first (24fbee8a, 2987c1b8), and the fixes for divergence and charges were built
on that. The migration was not tested in time, and without it stored runs would replay under other rules, so 42b5a563 restores
the gates. The migration has to be merged first, or in the same step.

The migration ([one-protocol-version.md](one-protocol-version.md)) and both fixes were merged later.
