# Two wiped first voters passed a plain recovery of a forming run

**Found by** an independent tester of validators, after the fix for [lost votes](../lost-votes.md).

**Symptom.** Two wiped first voters received a crashed volunteer's old ledger while the third was offline. Their recovery without `--accept-loss`
committed, and a committed deposit was gone.

**Cause.** A recovery counted up to `f` validators that had lost their votes, which is sound only among `q` answers. A single stage of three has
`q = 3` and `f = 2`, but a recovery needs only two answers there.

**Fix.** More than `n - q` of the answers must come from intact disks, so that every commit has a signer among them.

**Cost.** None beyond the refusal. With `q` answers the condition already held.

**Test.** The scripted `old_disks::wiped_first_voters_with_an_old_ledger_do_not_recover_a_forming_run`.
