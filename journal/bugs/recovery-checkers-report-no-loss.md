# Two checkers reported violations that had not happened

**Found by** simulator seeds 2202158, 2202624 (`--byzantine-member`), 2209279 and 2216992 (`--recovery-crashes`) at 4e6d519.

| Checker | What happened | Now |
| --- | --- | --- |
| A recovery keeps every save that a survivor has seen | The only survivor that had applied the save lost power 100 ms later, before the write was durable. It had confirmed index 45, the save had index 49, and the recovery warned | After that power loss, the survivor must still supply every save that is on its disk or that it has confirmed or reported as synced. The other survivors' saves are required as before |
| An identity gets one stage | A voter of an ended generation sent a public request to an applicant that its ledger had assigned to stage 2. The checker recorded that stage, although the applicant received no certificate, seed or state of it | State, a seed or a certificate records the stage. A certificate for a second stage from an ended generation is now itself a violation |

The manual said that no save that a replica "has seen" is lost. It now names the ledgers that the survey reads: no node can keep an entry that
it had only in memory when it lost power.

With these checkers and the two fixes to a recovery's suspension, all four seeds pass at 4e6d519.
