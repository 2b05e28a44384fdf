# Under batch load a gateway released no cancelled request

- **Found by:** independent testing of 62b3678 (charges), with `serving.max_request_count` of 4,096 or more.
- **Symptom:** A cancelled request's funds stayed reserved, and `/v1/balance` gave a 503, as long as the load lasted.
- **Cause:** [An earlier fix](departure-drops-charges.md) put charges before releases, so no release fitted an update while
  512 charges were pending. Every later barrier waited for it.
- **Fix:** An update takes the settlements in the order of their requests.
- **Test:** `serving::settlements::release_cancelled_request_before_later_charges`.
