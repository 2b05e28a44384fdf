# The ledger outgrew the largest message

**Found by:** Independent testing of 61933e7 (stress).

**Symptom:** From 32 MiB, which is about 50,000 to 100,000 identities, nobody could join or return without a ledger.

**Cause:** The ledger travelled as one message, which a lagging node requested from every peer every 1.5 s. Each endorsement
serialized and hashed all of it, and each entry, join and status visited every past member.

**Fix:** With `LongRunRules`, a source offers a ledger above 1 MiB, and the receiver requests its chunks from one source.
Growing collections cache their encoding and digest by segment, and the state digest covers those digests. The records are
indexed by presence, invitation, operator and vetter. The tail of entries and the intervals between stored snapshots grow
with the ledger, and a status omits departed members beyond the newest 1,024 identities. The stored format is unchanged.

**Rejected:** Pruning. A retry with `--id` has a new expiry, so an expired ID must stay. A departed member needs its key,
stage, operator, invitation and credit. Those are random bytes, and exceed one message at the tested size in any encoding.

**Cost:** The ledger still grows, up to 1 GiB, and each copy also holds its encoding in memory.

**Measured** with ten processes on four cores of an AMD EPYC, in the test profile, on a machine with a load average above 100. The times count from the start of the
surviving voter. The command is `SHAPESHIFT_TEST_DEPARTED_COUNT=200000 cargo test --test cluster large_ledgers -- --nocapture`.

| Identities | Proposals | Ledger | Loaded | All replicas back after a recovery | Joiner available | Voter restarted | Runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 65,000 (the default) | 325,000 | 36 MB | 0.5 to 0.7 s | 7.6 to 8.7 s | 9.4 to 13.4 s | 13.5 to 15.7 s | 3 |
| 200,000 | 1,000,000 | 111 MB | 1.7 s | 16.0 s | 19.5 s | 27.4 s | 1 |

**Test:** The scripted `large_ledgers::joiner_accepts_the_ledger_of_200_000_identities`, which also has a million executed
proposals, its neighbors, and `large_ledgers` in the cluster tests.

**The checks before a join** did not know the ledger's size, and requiring the full 1 GiB would refuse small machines in every run. An
introduction now names the size. A joiner needs 13 times that in memory and 3 times on disk, and a running node's budget follows it too.
In the test above, ledger files of 50 and 153 MB gave peaks of 481 to 643 MB and of 1,215 to 1,979 MB (one run each). The tests are
`disk_check_covers_a_large_ledger`, `memory_check_covers_a_large_ledger`, and the refused joiner in `large_ledgers`.
