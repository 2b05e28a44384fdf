# Validators that returned after a large outage could never rejoin

**Found by** an independent tester of consensus. The project knew the case of a recovery.

**Symptom.** In 2 x 9, eight validators were evicted, and returned after 1,500 entries. They rejected every snapshot, so admission stayed stopped.
After a recovery whose named voter crashed before the first ratification, late members rejected the new ledger in the same way.

**Cause.** A snapshot needs signatures of more than a third of the last ratified committee, here 7 of 18. A certificate had exactly a quorum, which
the evictions had lowered to 6. After a recovery, the ratified committee is only the named voters.

**Fix.** If a quorum's precommits for an entry would not authenticate a snapshot, but those of the live validators would, a validator waits for
them, for up to half of its timeout for relayed votes. A restart's seal names its first committee, which counts as ratified. The
eight now rejoin in 2 s.

| Option | Result |
| --- | --- |
| Lower the threshold | Rejected: a returning validator signs the snapshot's pending statement |
| The receiver asks validators to confirm the state | Not built: applicants, recoveries and forks would each need the exchange, and addresses from an unverified ledger |
| Larger certificates | Chosen: no verifier changes, and the proof is stored and relayed with the ledger |

**Cost.** In that state an entry waits for one or a few more precommits, or 250 ms for a validator that has just crashed.

**A third or less.** After two waves of evictions from 18 validators to 6, no certificate was large enough, and the first wave could not rejoin without the second.
The ledger's endorsement now keeps each block that changes the committee, unless every quorum of the new one is trusted from the ratified or an already kept
committee. A verifier follows those blocks, as it would follow relayed entries. Entries would also show it the pending statement, which it may sign. So it
requires signatures of that statement from more than a third of the ratified committee. An endorsement grows by at most 16 certificates, and usually by none.

**Tests.** In the scripted `old_disks`: `evicted_minorities_catch_up_from_snapshots`, `evicted_validators_catch_up_from_a_third_of_the_ratified_committee` and
`late_member_and_newcomer_join_a_recovery_whose_named_voter_has_crashed_before_the_first_ratification`.
