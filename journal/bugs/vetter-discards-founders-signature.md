# A vetter's approval discarded the founders' signatures

- **Found by:** an independent tester of a collective's life cycle.
- **Symptom:** Applicants whom a vetter had approved beyond its quota returned to `pending`, without a founder's earlier signature. The test also showed that a second
  founder's approval was dropped silently while the vetter's was valid.
- **Cause:** An application stored one invitation. A vetter's is valid until other applicants have used the quota.
- **Fix:** It stores the founders' and the vetter's separately, and hands out the founders' if both are valid.
- **Cost:** `applications.json` has an optional field.
- **Test:** `applications::founders_signatures_outlast_a_vetters_approvals_beyond_its_quota`.
