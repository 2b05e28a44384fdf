# A coordinator can evict reachable replicas beyond the first four stages (open)

- **Found by:** the project itself, from the design.
- **Symptom:** A false eviction of three of five healthy replicas commits for stage 4, and is refused for stage 3.
- **Cause:** Validators object to an eviction only if they receive the votes of its target.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_coordinator_cannot_evict_reachable_replicas_of_a_later_stage`. It shows the
  eviction, not the false saves that could follow.
