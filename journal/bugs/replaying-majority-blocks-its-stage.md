# Restarted replicas blocked their stage for their whole replay

**Found by** an independent tester at the real size.

**Symptom.** Three of five replicas restarted, and nothing was saved for a minute, although two others held the saved version.
With the three dead, it took 18 s.

**Cause.** A heartbeat counted as presence, and a validator that votes cannot be evicted.

**Fix.** A replica reports that it is reading its disk, which counts as absence for a shrink. After 10 s it consents to its
eviction while its stage lacks a quorum.

**Cost.** The replaying replicas return as learners. After a restart of everything, a stage can shrink to the first two that
finish, and for that time a dishonest coordinator can evict the replaying validators too.

**Test.** The scripted `evictions::stage_continues_with_two_holders_while_its_majority_replays`.
