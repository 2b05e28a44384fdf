# A node that had to exit listed none of its lost proposals

**Found by** an independent tester of forks.

**Symptom.** After a recovery with `--accept-loss`, the only node with a lost deposit returned. It was removed, or its admission was lost too, so it exited
without naming the deposit.

**Cause.** A node computed the list from the new ledger, which only members receive. The list was also only in `status`.

**Fix.** The seal of an accepted loss has digests of some prefixes of its base's proposals: the 32 longest, one for each power of two beyond, and those that
earlier restarts have continued. The proof of a removal carries them too. The node lists whatever follows the longest prefix that it shares, and prints the
list at its exit.

| Option, all reasoned | Verdict |
| --- | --- |
| Send the ledger | Rejected. It has the balances |
| The node asks which IDs the run has | Rejected. Any stranger could test a payment's reference |
| The seal has only the number of proposals | Rejected. It misses proposals if the base is a rival of the node's ledger |
| Digests of prefixes | **Chosen.** No further message, and no lost proposal is missed |

**Cost.** At most about 1 kB in the seal. A node that lacks 32 or more of the base's proposals can also list some that are not lost, and so does one whose
proposals the founders have repeated. A repetition with the same `--id` changes nothing. Proposals of releases up to 0.5.0 have no order, and are not listed.

**Tests.** `rival_histories::node_whose_admission_is_lost_lists_its_lost_proposals`, `rival_returns::removed_node_lists_its_lost_proposals_at_its_exit`,
`lost_deposits::removed_node_prints_its_lost_deposit` on real processes, and the
ledger's `unconfirmed_proposals_include_every_lost_one_for_random_trees_of_histories`. The seeds of `--rival-histories` now check the nodes that exit too.
