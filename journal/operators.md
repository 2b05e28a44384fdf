# Operators and vetters

A volunteer with four machines needed four vetted keys, which drew all three stages of a three-stage model. In a 640-node
run, 50 identities admitted like honest ones held 27 of 32 stages. A founder majority also cannot vet 96 joins an hour.

Now 200 machines of one operator hold one stage and one vote, and 50 operators of one vetter hold its 4 of 32 stages
(`simulator/tests/scripted/operators.rs`). The options below were weighed on paper; only the last of each was built.

## How an operator votes

| Option | Problem |
| --- | --- |
| Any of its machines answers for it | Machine 1 acknowledges a save and machine 2 later answers as a witness, so two majorities share an operator but no disk. Raft has no such rule either. |
| A majority of its machines | An operator that switches half of them off at night is absent. Every quorum check needs two levels. |
| One voting machine, changed only with the replica set | While that machine is down and not yet evicted, the operator is absent although its other machines work. |

The last reuses the path of open members, which compute without a vote, and the rule that a majority of a new replica set
holds the saved version.

## What a Byzantine coordinator must not forge

A table of operators in the ledger would be simplest, but certificates exist because the ledger is not trusted. So a
machine's invitation carries its operator's vetting, and the voters' pledge records fix the operator's stage as they fix an
identity's. The ledger keeps a vetter's appointment with the founders' signatures, and a certificate is checked against
those. Voters take operators from certificates when they sign a voter set. Otherwise a coordinator could list its own 200
machines as voters, and then certify anything.

Operators have no ledger record at all. An invitation without a delegation makes its identity the operator, so stored runs
need no conversion.

## Revocation

It is a proposal that the operator signs in place of the founders, which reuses submission, confirmation and the proof of
removal. Its ID is derived from its content: with a free ID, an operator could use up the `--id` of a coming deposit. An
unused invitation's owner cannot be checked, so revoked IDs are kept for each operator and bind only its own machines.

## Majority arithmetic

The ledger and the protocol share `get_majority_size`. The consensus crate does not depend on them, and the checkers of the
simulator and the histories keep their own on purpose.
