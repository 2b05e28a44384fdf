# A member with an old ledger never received a large one

**Found by** independent testing of cb327ef (core). It was a regression of [the chunked copy](ledger-exceeds-message-limit.md).

**Symptom.** A member whose ledger named no running member reached the run through a contact, but never received a ledger above 1 MiB.

**Cause.** A member accepted offers and chunks only from peers that its own ledger named. From a peer that this ledger did not show as vetted, it also refused
more than twice its size.

**Fix.** Neither check applies to a peer that the search for the voters has asked for its ledger. The snapshot is verified as before.

**Cost.** While a member has no coordinator, three such peers can each make it buffer up to 1 GiB that they send, as the sources of an applicant can.

**Test.** The scripted `large_ledgers::member_copies_a_large_ledger_from_a_contact_that_its_own_does_not_name`.
