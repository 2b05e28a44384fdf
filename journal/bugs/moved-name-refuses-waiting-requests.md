# Moving a published name refused its waiting requests

- **Found by:** the independent check of the promises.
- **Symptom:** A request that was queued, or awaited its reservation, got a 503 when the founders published another checkpoint under its name.
- **Cause:** A request selected its checkpoint once, at admission.
- **Fix:** It follows the name, and is reserved again. It is still refused if its prompt was rendered with another chat template, or exceeds the new context.
- **Second fix:** Two datasets' own templates counted as different even if their texts were equal, which a tester showed on real processes. The ledger cannot know those
  texts, so a request now carries the digests of all templates that its gateway knows to be equal: the setting with that text, and each open dataset.
  A request for the default model carries them too, because the first publication can take its name.
- **Tests:** `waiting_request_follows_its_name_unless_the_chat_template_changes` and `datasets_with_equal_templates_are_interchangeable`.
