# Changing a run after its genesis

## Problem

A run that diverged would diverge again after its rollback, one that reached a containment limit could not continue, and
a lost or leaked founder key counted for good. The run ID is the digest of the genesis, so that file cannot change.

## Where a change lives

Separate ledger fields, as for `total_steps`, need every reader to change, and a reader that is missed keeps the old
value. For founder keys that would be a vulnerability. Instead `Ledger::genesis` holds the amended contents with the
original text, and a decoded ledger applies its amendments again. Every check therefore uses the present founders, unless
it asks for earlier ones: certificates, vetters' appointments, admitted operators' vettings and past recoveries.

Accepting past recoveries would let a majority of replaced keys start a new generation. A node therefore refuses a
snapshot from a non-voter that lacks one of its replacements, or whose new recovery needs a replaced key.

## What can change

A restart replays logged updates under the present settings, and a log record holds only the gradient and one rate scale.
The learning rate is therefore one factor on that scale. Separate rates, momenta and the reduction codec would each need a
field in the record and in offers. The batch and the sequence length also determine the data position, the token counts
and each node's memory budget, and stay fixed. [scheduled-changes.md](scheduled-changes.md) lifts these restrictions.

A factor without a named step also covers the steps that a rollback repeats. Otherwise "lower the rate, then roll back"
would repeat the divergence, while the opposite order would not.

A later dataset lives in a subdirectory, named by its digest, of each location of the first. Running volunteers then need
no new option. Only the proposer compares tokenizers, because a member that joins later never has the first manifest. The
sequence index continues, so the first pass over a new dataset starts partway through its order.

## Account names

Names are sealed for each founder, and their tags are comparable only between authors who are in each other's set. A
resealing proposal holds the old and the new ciphertext, so that a signer without a node can check that no account is
renamed. The ledger refuses new accounts until all names are resealed, because it could not detect a duplicate.
