# Two restored first voters passed a plain recovery, which ended the trained run

**Found by** an independent tester of recoveries.

**Symptom.** After a stop of everything, two first voters returned from backups of the run's setup, or from only their keys. A recovery without `--accept-loss`
reported `Committed` at step 0, without a confirmed deposit. The seven intact nodes halted when they returned.

**Cause.** The committee of a forming run has `q = 3` and so tolerates two old disks, but a recovery accepted two answers. The earlier fixes for
[wiped voters](wiped-voters-recover-forming-run.md) and [the genesis](recovery-from-the-genesis.md) covered only disks that know of their loss.

**Fix.** Every recovery without `--accept-loss` needs `q` answers. Founders who then sign the loss must not give up a whole run by it, so a loss whose base has
no saved version covers no ledger with a trained step. Those nodes halt with their data.

**Cost.** A forming run that lacks a first voter needs `--accept-loss`, which makes its unused invitations void.

**Test.** `old_disks::first_voters_with_backups_from_the_formation_give_up_no_trained_step`.
