# A large lease update stopped its gateway

- **Found by:** independent testing of cb327ef (the record of requests).
- **Symptom:** The coordinator dropped a lease update above 512 KiB, and the gateway repeated it unchanged. It then
  neither charged nor started an answer until its lease expired.
- **Cause:** An update was bounded by 512 settlements, but each names two routes, at up to five bytes a member. With a full
  set of reservations, that exceeds the limit from about 64 stages in a run that has had many members.
- **Fix:** The settlements of an update, including those of a previous process, are also bounded by 128 KiB. Its at most
  639 reservations take less than 256 KiB.
- **Cost:** A run with more than 32 stages can need more commits for a burst of charges.
- **Test:** `serving::settlements::divide_charges_whose_routes_exceed_one_entry`.
