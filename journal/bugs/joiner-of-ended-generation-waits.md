# A joiner whose admission a recovery had given up kept waiting

**Found by** simulator seeds 2212349, 2213772 (`--byzantine-member`) and 2217557 (`--overlap-steps`) at 4e6d519.

**Symptom.** Lost voters returned while a recovery's first voter was down, and admitted a joiner. The next generation did not name it. It kept
the old ledger, and waited for a coordinator or a certificate. The simulated founders counted it as a member and invited nobody else, so its stage
never saved.

**Cause.** A node applies only until a ledger names it, and members ignored an identity that their ledger did not name.

**Fix.** The [recovery proof](ended-generation-continues-after-partition.md) makes such a joiner exit. The three seeds pass with it.

**Test.** The scripted `recovery::joiner_of_an_ended_generation_exits_once_the_next_has_started`, which was not run without the fix.
