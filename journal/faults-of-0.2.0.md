# Showing that each test fails on 0.2.0

## Problem

Independent tests of 0.2.0 (2aba305) found ten faults. Each got a fix and a test, but a test that never ran against that
release does not show that it covers the fault.

## Method

`SHAPESHIFT_BINARY` points the cluster tests and the Python tests at a release build of 2aba305. The scripted tests of
case 2 were applied to its source as they were first committed, without the fix. Each failure's message was read, because
a test can also fail for an option that the old build lacks. Each row is one run on a loaded machine, and every test passes now.

| Case | Test | Result on 0.2.0 |
| --- | --- | --- |
| 1. A recovery destroys the model | `forks::continues_the_confirmed_history_*` | Confirmed step 15 became 5 |
| 2. Unchecked offers | Scripted: `false_offers::refuse_*`, `adopt_at_most_*` | It adopted an open replica's gradient, a fold with false seeds, and 3 unsaved steps too many |
| 3. A corrupt token shard | `corrupt_files::training_waits_*` | No node named the shard in 240 s |
| 4. Memory | `memory::nodes_stay_within_*` | A peak of 405 MB with a budget of 202 MB |
| 5. The coordinator is cut off from a stage | `test_real_links.py`: `test_saves_continue_*` | The stage did not see ten more steps in 120 s |
| 6. A quarantine takes a majority | `outages::keeps_the_majority_*` | "stage 1 has 1 of 2 replicas available" after a straggler's quarantine |
| 7. A death during formation | `addresses::spare_volunteer_*` | The spare drew stage 0, and the run had not started after 240 s |
| 8. A corrupt transfer file | `corrupt_files::sole_source_*` | The joiner was not available after 240 s |
| 9. Congestion collapse | `test_real_links.py`: `test_slow_uplinks_*` | Queues of 2.6 s at an MTU of 1,500 and 2.5 s at 60,000; the limit is 2 s |
| 10. A new IP address | `test_real_links.py`: `test_training_follows_*` | A stall of 14.8 s |

## Tests that had shown nothing

- **Case 5** failed on 0.2.0 only because its link emulator cannot cut single peers. The new test uses a firewall rule.
- **Case 6** had only a scripted test. A stage of two replicas needs just one straggler, so no sequence has to be timed.
- **Case 9** with large packets passed on 0.2.0 at 2 Mbit/s, so it now runs at 1 Mbit/s with the same limits. The longest queues in one run each, at an MTU of 60,000:

| Uplink | Stages | Batch tokens | 0.2.0 | d181cc7 |
| --- | --- | --- | --- | --- |
| 2 Mbit/s | 2 | 12,288 | 1.4 s | 0.4 s |
| 2 Mbit/s | 6 | 1,536 | 1.6 s | 0.6 s |
| 2 Mbit/s | 10 | 768 | 2.2 s | 0.5 s |
| **1 Mbit/s** | **2** | **3,072** | 4.4 s, with drops | 0.9 s |
