# A third concurrent challenge of a contribution counted as withholding

**Found by** reading 61933e7.

**Cause.** A producer proves at most two contributions at once, because each needs a gradient sum. It dropped further
challenges, and their timeouts counted against it. Two proofs of idle priority could also hold both slots for as long as the
processor was busy, so that urgent challenges were dropped too.

**Fix.** Further proofs wait, urgent ones first, and proofs of idle priority take at most one slot.

**Test.** `prove_contributions_to_three_challengers_at_once` in `simulator/tests/scripted/withholding.rs`.
