# A founder's approval silently discarded another's

**Found by** an independent tester of a collective's life cycle.

**Symptom.** One founder approved with `--expires-in 30d` and another without. Both saw "signed by 1 of 2 founders", and waited.

**Cause.** `sign_approval` issued a new invitation whenever the signed one had other terms, and the queue kept the last one that it got.

**Fix.** The command fails and names the options with which it would sign. A queue refuses a partly signed invitation that adds no signature to its own,
so one of two simultaneous approvals fails and asks to be repeated.

A [vetter's approval](vetter-discards-founders-signature.md) had the same effect.

**Cost.** A partly signed invitation with wrong terms cannot be replaced by `approve`. `invite --vetted` still works.

**Tests.** `applications::second_approval_keeps_the_first_and_a_backup_needs_no_queue`, and `concurrent_approval_does_not_replace_a_signature` in `node/src/applications/queue.rs`.
