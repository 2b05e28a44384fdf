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

Voters that start with the same files, and hear from nobody, can only be told apart by the time or by a founder. `init` therefore writes a `start_deadline`
into the genesis, 7 days ahead, and a process that starts later never votes for a first entry. That leaves the first week of a run, and the runs of earlier
releases. Founders whose voters miss the deadline repeat `init`.

Only a founders' signature over a nonce of each first voter would close the first week too. It would add a round among the founders to every run's
start, and stop every script that starts one. An option for the first start was rejected, because users would repeat it; a marker in the key file, because keys
are restored from backups.

**Tests:** `rejoining::members_without_a_ledger_rejoin_the_run_after_the_first_voters_have_left` and
`rejoining::first_voters_without_any_files_form_no_second_history`, and
`first_voters_start_no_history_after_the_deadline_of_the_genesis`. An unreachable run before that deadline has
the scripted `known_issue_unreachable_first_voters_without_any_files_form_no_second_history`.
