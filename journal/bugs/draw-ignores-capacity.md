# A joiner drew a stage that it could not hold

**Found by:** Independent testing of 61933e7 (admission and upgrade), as two bugs.

**Symptom:** An operator of a vetter, or any joiner before `MachineClaims` was active, spent its invitation on a stage
beyond its limits.

**Cause:** The node checked the smaller half of all stages. The draw used only the vetter's stages, or ignored the
claim.

**Fix:** An introduction names the vetters' stages and the run's protocol version, and the node checks what the draw
can give. A contact of an earlier release names neither, so the node then assumes the genesis's version and no vetter.
The reproduction of the second bug took a refusal for a failed setup; its copy accepts one before the activation, if no
stage was drawn.

**Test:** `machine_claim::tests::checks_the_stages_of_the_vetter` and
`requires_every_stage_to_fit_until_the_draw_respects_claims`.
