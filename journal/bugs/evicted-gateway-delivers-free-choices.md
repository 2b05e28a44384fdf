# An evicted gateway delivers choices that it does not charge

- **Found by:** an independent tester of the fix for [the double charge](evicted-gateway-charges-twice.md). It predates that fix.
- **Symptom:** A gateway was evicted while only some choices of a request were complete. After its return it delivered all, and charged only the later ones.
  That showed in 2 of 2 runs with `eviction_timeout = "6s"`, and not without the eviction. No customer paid too much.
- **Cause, by reading:** A complete choice waits for the others. The eviction moves its reservation to the replaced process, so it ends as expired and without a charge,
  after the HTTP layer has read its tokens. The others are reserved again, and complete the response.
- **Open:** No fix was tried. It was found after the release's code had been checked.
- **Test:** None.
