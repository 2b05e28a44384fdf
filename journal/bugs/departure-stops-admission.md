# An orderly departure stopped admission for good

**Found by** an independent tester of consensus.

**Symptom.** Three of ten validators crashed, and a fourth left with exit code 0. No newcomer was admitted again.

**Cause.** The leaver's eviction was ratified at once, which gave a committee of nine with six running members. Evictions and
removals kept only the commit quorum.

**Fix.** The [departure rule](../departure-rule.md) keeps two thirds of every committee, and the crashed validators are evicted
first, after 10 s.

**Cost.** Such a departure takes over 10 s. While a third of the validators is absent, no validator leaves with 0, and no running
one can be removed.

**Test.** The scripted `departure_rule::departure_and_removal_after_three_crashes_keep_two_thirds_of_the_validators`.
