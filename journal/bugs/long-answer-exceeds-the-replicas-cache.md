# An answer that outgrew the replicas' caches never ended

- **Found by:** an independent tester of the clients.
- **Symptom:** With a published context of 2,048 tokens and replicas at the required memory, a stream stopped after 62 of 700 tokens. It got no error while the gateway had other traffic.
- **Cause:** The required memory holds two training sequences, but `publish` compared the context only with `serving.cache_bytes`. A replica refused a stream that does
  not fit alone with `Overloaded`, as for a full queue, and that failure suspends the timeout while other requests advance.
- **Fix:** The refusal is now `InsufficientCache`, which names the replica's limit in tokens and does not suspend the timeout. `propose publish` refuses a longer context
  unless two operators of every stage have the memory for it, with its drafts.
- **Rejected:** Failing at the first refusal. The replica may be lying, and a larger one may be restarting.
- **Cost:** One more variant of a message. An answer that fits only without the bases of prefix caches now times out instead of waiting for their expiry.
- **Rerun:** The tester's proposal is refused. With the limits lowered after the publication, the answer ends after `serving.progress_timeout` with "cache memory for only 1024 tokens",
  and its funds are released (one run each).
- **Tests:** `answer_that_outgrows_the_replicas_memory_times_out_while_others_advance` and `published_context_needs_cache_memory_at_two_operators`.
