# A pause of a gateway disabled its failovers

- **Found by:** a lead from independent testing of 61933e7. Three pauses of real processes did not show it; a scripted test does.
- **Symptom:** After a pause of 20 s, a request whose last hop was broken failed at `serving.progress_timeout` instead of taking another route.
- **Cause:** A result that arrived before the first tick after the pause counted as a traversal of that length. The result timeout is twice the
  slowest traversal, and decays over hundreds of results.
- **Fix:** The gateway ignores the duration of a traversal that includes 5 s without a tick.
- **Cost:** Such stalls of an overloaded gateway no longer raise its result timeout either. The timeout still doubles with a stream's failures.
- **Test:** The scripted `serving::progress::route_around_a_broken_last_hop_after_a_pause_of_the_gateway`.
