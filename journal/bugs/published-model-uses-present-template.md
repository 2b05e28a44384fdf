# A published model uses the run's present chat template (open)

- **Found by:** the project itself, from the design.
- **Symptom:** After a change of `serving.chat_template`, the same chat gives a published model another prompt.
- **Cause:** A `Publication` has no template, and `Inference::describe_model` returns the one tokenizer of the run.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_published_model_keeps_its_chat_template`.
