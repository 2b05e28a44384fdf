# A proposal could raise the batch or the context beyond a stage's memory

- **Found by:** the project itself ([memory-limit-exceeded.md](memory-limit-exceeded.md)).
- **Symptom:** `propose configure` succeeded, and training waited until the founders undid it.
- **Cause:** Nothing outside a node knew its memory.
- **Fix:** Each replica records its memory, threads and GPU in the ledger. `propose` and `submit` evaluate the nodes' own memory model for the present and every
  scheduled configuration, and refuse a proposal that causes or worsens a shortage in some stage. An undo therefore always passes.
- **Cost:** One command and one record for each replica. Members can read each other's memory. A replica that has not reported yet counts as unlimited, and
  the ledger itself refuses nothing, because the model changes between releases.
- **Test:** `scheduled_changes::settings_that_exceed_the_memory_of_a_stage_are_refused`.
