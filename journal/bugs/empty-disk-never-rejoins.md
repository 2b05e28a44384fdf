# A member without a ledger could not return once the first voters had left

**Found by:** Independent testing of 61933e7 (durability and admission).

**Symptom:** After a damaged `ledger.log` or an empty disk, a node waited for the contacts of its token or the genesis,
although its peers were dialing it.

**Cause:** Those contacts were never refreshed, and the node dropped the messages of every peer that it did not know.

**Fix:** The node keeps the voters' addresses in `contacts.json`. Once its contacts have failed (10 s, or 5 s for a
first voter), it asks those voters and the peers that dial it. Such a peer cannot make it exit, but a former voter
among them can present an outdated voter chain, which is why they come last. Nobody dials an evicted member, so one
without current contacts needs a [new invitation](renewed-vetted-invitation.md).

**Test:** `rejoining::members_without_a_ledger_rejoin_the_run_after_the_first_voters_have_left`, and the scripted
`rejoining::member_with_an_empty_disk_asks_the_replicas_that_contact_it` and
`rejoining::peer_that_dials_an_applicant_cannot_refuse_it`.
