# A validator with a hung disk counted as healthy

**Found by** an independent tester of consensus.

**Symptom.** A node whose syncs never returned stayed available for over 300 steps. The next crash then stopped admission, and
`status` named nobody.

**Cause.** Only a write that returned an error counted as a failure. A second cause appeared with the first fix: the node still
followed the saved version in memory, so the step that promotes learners put it back into every new replica set.

**Fix.** A write that exceeds its timeout counts as a failed disk, and `status` says so. No member with a failed disk is promoted.
The timeout is 20 s plus the size at 5 MB/s, or twice the longest recent write, so a constant delay triggers it only once.

**Cost.** A disk that stalls for 20 s costs its node the work of that time.

**Test.** The scripted `evictions::validator_with_a_hung_disk_says_so_and_is_evicted` and
`departure_rule::leaver_does_not_count_a_hung_disk`.
