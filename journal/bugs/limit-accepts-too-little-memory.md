# `limit` accepted a memory budget that admission refuses

- **Found by:** a model that followed the guides. The guide then only warned of it.
- **Symptom:** `limit --max-memory` succeeded with less than the stage needs for its work.
- **Cause:** It applied the check of a start, which covers only the loading of the stage so that a holder can always return.
- **Fix:** It applies admission's estimate for the node's stage and device. The check of a start is unchanged.
- **Test:** `memory::nodes_stay_within_the_lowest_budget_that_admission_accepts`.
