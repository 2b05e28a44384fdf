# A published model answered only with memory beyond the minimum

- **Found by:** the project itself, from the design.
- **Symptom:** Replicas with the memory that `doctor` asks for held no published model, so its requests got a 503. A fourth model needed three quarters of the
  way to the preferred memory.
- **Cause:** The budget treated published models as an optional speedup, like tapes.
- **Fix:** The required memory has room for one published model, and grows with each further one, which raises a default budget. Every published model precedes the
  optional limits. Until the first publication, tapes use that room. A node whose `--max-memory` is below the new requirement warns, and omits models before it delays training.
- **Rejected:** Room for all four from the start, which few runs would use.
- **Cost:** Together with [two more pinned versions](lost-pins-block-new-requests.md), `estimate` requires 3.7, 6.1 and 10.7 GB instead of 3.4, 5.6 and 9.7 GB for the three example
  models with a GPU. Two further pins have since added 0.1, 0.2 and 0.5 GB.
- **Test:** `required_memory_covers_the_published_models`.
