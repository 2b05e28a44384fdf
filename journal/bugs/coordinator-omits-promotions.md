# A coordinator can keep an admitted member from becoming a replica (open)

- **Found by:** the project itself, while it fixed the [omission of admissions](coordinator-omits-commands.md).
- **Symptom:** A newcomer that has caught up stays a learner for as long as the coordinator saves steps. With enough churn, its accomplices
  could become the majority of a stage that way.
- **Cause:** Promotions follow from the leads' reports, which only the coordinator receives. The same holds for registrations and availability.
- **Not fixed:** No fix was tried. An honest coordinator also withholds a promotion, for reasons that only those reports show.
- **Test:** the expected failure `omissions::known_issue_coordinator_that_omits_a_promotion_is_replaced`.
