# The simulator accepted any abandoned history after a recovery

**Found by:** An independent review of changed tests.

**Symptom:** None in the product. After the founders had decided on a recovery, no `HistorySetAside` could fail a seed.

**Cause:** Since af33848 a node also emits that event when a recovery gives up its entries. The checker allowed it
whenever `faults.recovery` was set, and nothing clears that.

**Fix:** Apart from the existing rule for forks, the checker accepts the event only once, at the time at which the node's
ledger moves to a later generation.

**Test:** The simulation's seeds. No planted bug exercises this rule.
