# The sole sources of two datasets left with their votes

- **Found by:** independent testing of a81d1ce (datasets), which extended it to finished runs.
- **Symptom:** Two of four voters, each the only source of one dataset, got SIGTERM and exited with 1. The run had no coordinator afterwards.
- **Cause:** The coordinator kept one whole source of each dataset in the replica set, without counting their votes.
- **Fix:** It keeps the source of the dataset that the run needs first, and further ones only while the live voters that stay are a majority.
- **Cost:** Peers cannot finish a copy from an evicted source.
- **Test:** `holders::sole_sources_of_two_datasets_leave_a_majority_of_the_voters`.
