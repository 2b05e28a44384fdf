# A published name moved to a checkpoint that could never answer

**Found by** an independent tester. Publishing a name again dropped its working checkpoint at once. If the new one then failed its check, the name gave 503s for good.

**Fix.** A publication is pending until its checkpoint is complete and checked, and a failed check cancels it with a reason.
Test: `name_keeps_its_checkpoint_until_the_next_one_has_passed_its_check`.
