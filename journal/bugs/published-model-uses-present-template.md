# A published model answered with the run's present chat template

- **Found by:** the project itself, from the design.
- **Symptom:** After `propose dataset` or `propose configure --chat-template`, a published model got prompts in a format on which it had never trained.
- **Cause:** A gateway had one tokenizer for all models.
- **Fix:** A checkpoint records the template of its step, and its publication copies that: the text of `serving.chat_template`, or else the digest of the dataset
  whose tokenizer has it. The ledger cannot know a dataset's own template, so gateways keep and exchange that manifest while it is published. Publishing the
  saved step takes the present template, so that a wrong one can still be corrected. A publication of 0.5.0 keeps the one that it has at the upgrade.
- **A race:** A tester moved a name while chats awaited their schemas, and 38 of 40 got the new checkpoint with the old template. A request now carries the digest of its
  template, and gets a free 503 if the name has another (`refuse_a_prompt_that_was_rendered_before_its_name_moved_to_another_template`).
- **Cost:** Up to 32 KiB of ledger for each checkpoint and name, only in a run with that setting. A further template takes a copy of the tokenizer, and a grammar
  worker indexes the vocabulary again whenever it compiles for another template than before.
- **Tests:** `publication_keeps_the_chat_template_of_its_step`, `published_model_keeps_its_chat_template`, and
  `chat_template_changes_by_itself_and_with_a_dataset` on real processes, with a restart after the dataset's replacement.
- **A missing warning:** A tester deleted that manifest everywhere. The model gave 503s, and `status` said nothing. Each gateway's `status` now names the model and the
  dataset, by the same check that refuses the request (`warn_of_each_published_model_that_lacks_its_template`).
