# A large ledger never spread from a slow source

**Found by** independent testing of cb327ef (core). It was a regression of [the chunked copy](ledger-exceeds-message-limit.md).

**Symptom.** After a recovery whose first voter had 1 Mbit/s, no member received a ledger above 1 MiB, and the run stayed stopped.

**Cause.** A chunk of 256 KiB took 15 s on the shared uplink, and was requested again every 3 s. The next chunk waited behind the duplicates until the download timed out.

**Fix.** Chunks have 16 KiB, and the retry interval follows the time between them. A retry requests the chunks that a later one has overtaken, or else only the last one.
A download counts as stalled, and can be replaced, only after that same interval.

**Cost.** Sixteen times as many messages for a copy.

**Test.** The scripted `large_ledgers::joiner_copies_a_large_ledger_once_from_a_source_with_a_slow_uplink`.
