# Stale passes took the send credit of the previous step

**Found by** a developer, in a trace of the 8B model on 99 machines.

**How it showed.** Stage 0 needed 8 to 9.5 s to deliver fresh activations whose bytes take 4.7 s. Stale ones of the next step arrived from the fourth second.

**Cause.** A step learned which recipients an older one waited for only when credit returned, so a new step first filled every window. Credit
returns when all queued messages have left, so the fresh passes then waited for the stale activations. The scaled rehearsals never fill a window.

**Fix.** Only the trainer starts forward passes, oldest step first, and none while an older step waits for any recipient. A change of the routes
clears the waiting passes, so that a former recipient delays nothing.

**Test.** `start_no_stale_pass_while_fresh_ones_of_the_previous_step_wait_for_credit`.

**Limit.** In later stages, an activation that arrives behind a full window of the next step's still waits for that credit.
