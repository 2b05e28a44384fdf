# Moving a published name refused its waiting requests

- **Found by:** the independent check of the promises.
- **Symptom:** A request that was queued, or awaited its reservation, got a 503 when the founders published another checkpoint under its name.
- **Cause:** A request selected its checkpoint once, at admission.
- **Fix:** It follows the name, and is reserved again. It is still refused if its prompt was rendered with another chat template, or exceeds the new context.
- **Open:** Two datasets' own templates count as different even if their texts are equal, which a tester showed on real processes. No test covers it.
- **Test:** `waiting_request_follows_its_name_unless_the_chat_template_changes`.
