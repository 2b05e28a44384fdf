# Newer replicas without disk space kept an older one from downloading a pin

- **Found by:** independent testing of 33e58c5 (checkpoints and disks).
- **Symptom:** One volunteer with free space joined a stage whose six replicas held a pin, then five without space for it. After five
  holders crashed, the pin kept one copy, and the volunteer with space never downloaded it.
- **Cause:** A replica counted every available replica with a higher ID as a future holder, even if its writes failed indefinitely.
- **Fix:** Each replica records since when a checkpoint that it lacks has had fewer than six available holders. With each timeout, 1, 3,
  7, ... further replicas download it. The timeout is 30 s plus a download at 1 MB/s. No message or ledger rule changed.
- **Rejected:** Letting all replicas download below the required holder count would leave a pin at two copies. Letting all download
  after one timeout would divide a slow source's uplink among the whole stage.
- **Cost:** Behind full disks a copy comes one or more timeouts late, each of 22 minutes for a snapshot of 1.3 GB. A slower download gets
  competitors, which stop at six holders. A restart resets the replica's timer.
- **Test:** `older_replica_downloads_a_pin_that_newer_ones_cannot_write` in `simulator/tests/scripted/deletions.rs`.
