# The coordinator resigns when stage 0 has slow uplinks

- **Found by:** a run of 640 nodes on separate machines, whose stage 0 was limited to 10 Mbit/s.
- **Symptom:** After 34 s the coordinator quarantined itself as a straggler, and passed its role to a voter with the same uplink.
- **Cause:** Its tensors and 7 Mbit/s of control traffic delayed its heartbeats. One threshold took away its work and its role at the same moment.
- **Fix:** It passes the role on only if the lateness lasts 5 s longer, in which the quarantine takes effect. It also [sends less](../control-traffic.md).
  A coordinator that is really slow is replaced 5 s later.
- **Test:** `coordinator_keeps_its_role_if_its_heartbeats_are_late_only_while_it_trains`.
