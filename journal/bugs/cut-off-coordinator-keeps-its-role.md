# A coordinator with cut links slowed every entry, and kept its role

- **Found by:** the simulation, in seed 1365.
- **Symptom:** The coordinator had lost its links to 12 of 19 nodes. Every entry took about 4 s, and the run missed its deadline for progress.
- **Cause:** Its proposals and their votes crossed those links only as answers to polls. It had quarantined itself for the broken links, but that moves only training work.
- **Fix:** Such a coordinator transfers its role to an unsuspected voter if its blocks take a second. It does not within 60 s of a transfer to itself, which bounds the changes if every voter has cut links.
- **Test:** That seed of `keep_every_promise_on_a_thousand_seeds`. No scripted test pins the case, so another change of timing can make the seed miss it.
