# A paused run answered only after its obsolete passes

- **Symptom:** At a context of 8,192 on busy CPUs, a paused run refused requests for 116 s, and `status` gave no reason.
- **Cause:** Inference shared one thread pool with the passes. It went first in the queue, but each decoding step waited
  in every stage for the running pass, and the passes of the aborted step all still ran.
- **Fix:** Dropping a step cancels its queued jobs. Inference has its own lane, whose threads have a higher priority,
  so the operating system preempts a pass. `status` names a stalled request and a slow batch.
- **Rejected:** A cancellation check inside the passes. It would end at most one pass a node early, and would not help
  requests during training.
- **Tests:** `pause_cancels_queued_passes`, `inference_does_not_wait_for_a_running_pass` and
  `status_names_slow_inference` in the scripted `slow_steps`.
