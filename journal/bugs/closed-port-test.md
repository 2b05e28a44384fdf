# Two volunteers with closed ports were not quarantined

**Found by:** The test `tells_a_volunteer_with_a_closed_port_why_it_gets_no_work`, which hung in 3 of 24 runs. 61933e7 changed
only the test.

**Result:** No defect was found in the product. With 0.3.0 and two volunteers that start together, 7 of 13 trials had no
quarantine within 22 s. In each, both volunteers had microbatches and the run kept saving steps and rotating. Each had
nine connections, as many as there were other nodes, and no warning.

**Cause, by reading:** Two replicas of a stage exchange messages only if one leads, owns a shard of the reduction, or is the
other's source for the stage. An open member never leads, and a stage with slack has as few as two owners
(`choose_shard_weights`). Volunteers that start together both copy the stage from earlier replicas. So the link between
them can stay unused, and nothing is broken. The plan's shard weights were not inspected.

**Test:** The changed test makes the second volunteer ask the first for the stage, so the link is needed.
