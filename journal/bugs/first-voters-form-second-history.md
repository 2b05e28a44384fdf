# First voters with empty directories formed the run a second time

**Found by:** Independent testing of 61933e7 (admission).

**Symptom:** All three returned after their departure, elected a coordinator, admitted a spent invitation and certified
a second stage for a member.

**Cause:** A first voter asked only the other first voters whether an election had happened.

**Fix:** Once it has seen a committed entry, a first voter writes the voters' addresses beside its `--key` file. With
that file or `contacts.json`, it never forms the run, tells the other first voters so, and asks those voters for the
ledger. One such voter suffices. If all three have lost both files, or could not write beside their keys, nothing on their
machines distinguishes their return from the first start. So the coordinator contacts departed first voters every second,
and a first voter without files receives no consensus messages for 6 s. If the run cannot reach them then, their empty history ends at the first contact.

Only a founders' signature over a nonce of each first voter would close that case, and it would add a step to every run's
start. An option for the first start was rejected, because users would repeat it; a marker in the key file, because keys
are restored from backups.

**Tests:** `rejoining::members_without_a_ledger_rejoin_the_run_after_the_first_voters_have_left` and
`rejoining::first_voters_without_any_files_form_no_second_history`. The unreachable run has
the scripted `known_issue_unreachable_first_voters_without_any_files_form_no_second_history`.
