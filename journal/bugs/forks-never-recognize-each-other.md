# Forks of one generation kept committing in full contact

**Found by** an independent tester of forks, on release 0.5.0, in two ways.

**Symptom.** Restored nodes and the run both confirmed deposits, and the restored gateway answered for a revoked key.

| Cause | Fix |
| --- | --- |
| After mutual evictions only handshakes crossed, and those had no history | A handshake names the sender's ledger. The longer side compares, and both request the other's ledger. The coordinator polls every unavailable vetted member |
| A conflicting ledger counted only if the receiver's present committee had signed it | It also counts if it has ratified another committee, which a joiner could verify, or if more than `f` of the receiver's validators send one |

**Cost.** More than two thirds of a former committee can forge a fork, and so stop the run until the next recovery. A history without a saved version cannot,
so first voters without files still stop only themselves. A ledger goes only to its members, so a side with no member in the other only warns, while the other halts.

**Wrong guess.** At first every ledger that a joiner could verify halted a node. `relaying::former_validators_neither_replace_nor_halt_a_later_ledger` showed that a
mere quorum of former validators could then stop the run. Such a fork can verify the run's ledger, so it stops by itself, and the run warns.

**Tests.** `rival_histories::handshakes_alone_reveal_a_fork` and `fork_whose_validators_the_run_has_replaced_is_recognized`.

**Removed members** were never polled, so a lost quorum that the founders had removed could return and commit for good once the survivors had moved. After an
accepted loss, the coordinator also polls two of them every 5 s (`recovered_run_contacts_the_lost_members_that_it_has_removed`).
