# One burst of requests collapsed the links

- **Found by:** an independent tester of limits.
- **Symptom:** Of 1,500 simultaneous requests on 10 Mbit/s links, up to 97% failed, and nothing was answered or saved for over 35
  s afterward.
- **Cause:** The gateway's window covered only prompts, and grew by a token for each answer. Decoding steps and drafts queued
  until their results were overdue, and the retries queued behind them.
- **Fix:** The window covers every chunk, drafts shrink to fit it, and a timeout shrinks it ([details](../overload.md)).
- **Test:** `burst_on_slow_links_is_answered_without_a_failover_and_delays_no_other_account`, and `chunk_window::tests`.
