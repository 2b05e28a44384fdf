# A retry was refused or charged again after a publication or a change of the chat template

- **Found by:** an independent tester of the clients.
- **Symptom:** The same key and body got a 409, a 404 for a stored answer, another `usage`, or a charge for 31 further prompt tokens.
- **Cause:** The body's digest covered the run's state: whether its name was published, and a grammar that depends on the template. A retry was also rendered with the present template.
- **Fix:** The digest covers only the body. A stored or running answer keeps its model, with which a retry is parsed. A gateway reserves no longer prompt than the receipt has paid.
- **What stays:** Another gateway has neither the withdrawn model nor the replaced template, so it gives a 404 or another text. Both are free, and the tester's script still reports them.
- **Cost:** Two names that both select the default model are now two bodies. A stored answer keeps a replaced tokenizer in memory.
- **Tests:** `digest_depends_on_neither_publications_nor_templates`, `retry_pays_nothing_for_a_prompt_that_another_template_has_lengthened`, and
  `test_a_stored_answer_outlasts_its_template_and_its_name`.
