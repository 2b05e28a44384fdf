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

**Cost:** The ledger still grows, up to 1 GiB, and each copy also holds its encoding in memory. The checks of memory and
disk before a join do not count it.

**Test:** The scripted `large_ledgers::joiner_accepts_the_ledger_of_200_000_identities`, which also has a million executed
proposals, its neighbors, and `large_ledgers` in the cluster tests.
