# Each slow block makes the next one slower across cut links

- **Found by:** the simulation, in which about one seed in 1,000 missed the deadline for progress.
- **Symptom:** With lasting cut links between validators, successive entries took 5, 10 and 13 s, although no link or disk was slow.
- **Cause:** Votes cross a cut link only as answers to polls. [Polls slow down with the blocks](../adaptive-timeouts.md), to spare congested links, so
  the two delays raised each other.
- **Fix:** Polls slow down at most to one recent proposal at 5 KB/s. Where 12 validators each reach half of the others, an entry takes 1.8 s instead
  of 14.2 in the engine's simulation. A large committee with large entries still polls slowly, but has more direct paths.
- **Test:** `entries_stay_fast_if_every_quorum_needs_polls_across_cut_links`.
