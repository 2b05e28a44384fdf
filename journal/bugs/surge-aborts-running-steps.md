# A surge of joiners aborts the running steps

- **Found by:** a run of 640 nodes on separate machines that grew to 1,280.
- **Symptom:** no step was saved for about 20 s. The run aborted twice, and once discarded two finished saves and a rotation.
- **Cause:** the planner restarted the pipeline whenever a stage had over twice the replicas of a running step's plan. That rule is for a stage whose
  few workers set the pace. Here their work took 0.16 s of a 2.2 s step.
- **Fix:** it restarts only if that work also fills half of the measured step. Otherwise the newcomers get work from the next plan.
- **Test:** `abort_for_more_replicas_only_if_the_stage_slows_the_step` checks the rule. A scripted surge from 3 to 19 replicas did not reproduce the abort.
