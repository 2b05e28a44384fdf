# A delivered answer is free if every copy of its charge is lost (open)

- **Found by:** the project itself, from the design.
- **Symptom:** An isolated gateway delivered an answer and lost its stored charges. The account paid nothing.
- **Cause:** The gateway delivers an answer before any peer has its charge.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_delivered_answer_is_charged_after_the_loss_of_an_isolated_gateway`. A power loss and
  a recovery have no such test.
