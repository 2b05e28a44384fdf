# A recovery refused the voters that `--dry-run` had listed

**Found by** an independent tester of restores, on release 0.5.0.

**Symptom.** An operator of stage 0 had two machines. The recovery with the printed `--voter` options was refused after the founders had signed it.

**Cause.** The query listed every vetted holder, whereas a generation takes one machine of each operator.

**Fix.** The query selects the machines with the ledger's own rule. It costs nothing.

**Test.** `signed_restarts::query_lists_one_voter_of_each_operator`.
