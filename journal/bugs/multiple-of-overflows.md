# A release build allowed numbers that violate two `multipleOf` keywords

- **Found by:** an independent tester of answers, by reading.
- **Symptom:** For an `allOf` of the multiples of 65,537 and 65,539, llguidance in a release profile accepted 262,147. The validator skips this keyword.
- **Cause:** llguidance computes their least common multiple in u32, which wraps without overflow checks.
- **Fix:** Release builds compile llguidance with overflow checks, as the tests always have. Its panic becomes a 400.
- **Cost:** The speed of masks with these checks was not measured against a release build without them.
- **Test:** `refuse_multiples_that_overflow`, which can fail only in the release profile. We saw both results with a small program that calls llguidance, not with a release build of Shapeshift.
