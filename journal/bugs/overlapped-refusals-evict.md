# With overlapped steps, a containment limit evicted honest replicas

- **Found by:** independent testing of 61933e7 (training).
- **Symptom:** One tensor was refused from three or four replicas in turn, the run did not pause, and honest replicas
  were suspended.
- **Cause:** Every save cleared the refusals, and earlier steps kept being saved while the refused one moved between
  replicas.
- **Fix:** A report names its step, and refusals are compared per step and kept until that step is saved.
- **Test:** `refusals_of_a_step_outlast_the_saves_of_earlier_steps` in `ledger/src/checkpoints/tests/divergence.rs`, and
  `report_of_an_invalid_tensor_names_its_step_with_overlapped_steps` in `simulator/tests/scripted/checkpoints.rs`.
