# Lost validators that returned together halted, although their loss was signed

**Found by** an independent tester of forks.

**Symptom.** Six validators with a lost deposit and revocation started together after `--accept-loss`. All halted, and none listed the lost proposal.
Started one at a time, they followed.

**Cause.** They committed their registrations before the first handshake arrived. A node compared the seal with the time of its last entry, whatever
that contained.

**Fix.** A process remembers the commit time of the earliest ledger that it has had with the present saves, proposals and charges, and compares that.
A time in the ledger would be exact in more cases, but would change the stored state of every entry; it was not built.

**Cost.** Each change of the ledger sums the accounts' charges. A node that obtains the lost entries only together with entries from after the seal
has only a later time, and still halts with its data.

**A second restart** lost that time, so such a node halted too. It is now stored in `results-time.log` once an entry without a result follows 3 s later,
which is at most one small write for each result.

**Tests.** `rival_returns::lost_quorum_that_registers_before_it_meets_the_run_follows_the_signed_loss` and
`lost_quorum_that_restarts_repeatedly_before_it_meets_the_run_follows_the_signed_loss`.
