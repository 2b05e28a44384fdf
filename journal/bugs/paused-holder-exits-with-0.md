# A paused last holder exited with 0

**Found by** an independent tester of a volunteer collective.

**Symptom.** The three replicas of a stage paused on one schedule. Ctrl-C then ended each with 0, which tells a volunteer that the
directory can go.

**Cause.** A signal in standby always returned success. After a crash, standby had no stored failure to read either.

**Fix.** Every departure stores its result, and every start deletes it. Without a stored success, a vetted member in standby warns
and exits with 1.

**Cost.** A directory that release 0.5.0 has paused counts as needed until its next handover.

**Test.** The cluster test `controls::paused_holder_exits_successfully_only_after_a_handover`.
