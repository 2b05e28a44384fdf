# An f16 overflow is saturated

**Symptom.** Vulkan lets a driver round conversions to f16 toward zero. An overflow then becomes 65,504 instead of infinity, so the
pass was not repeated in f32 or at a lower scale, and its result was wrong.

**Fix.** Both conversions, of pairs and of cooperative matrices, first replace a magnitude of 65,520 or more by infinity. The
self-test of an f16 device includes a weight of 100,000 and requires the overflow. Requesting the execution mode `RoundingModeRTE`
was the alternative, but it is an optional feature.
