# A diverged version answered after a restart at a change of data

**Found by** an independent tester. After a change of datasets, a gateway scores the served version to get a baseline. If a restart had lost that version, the
training losses became the baseline, so a diverged step passed with any loss, answered and could be published.

**Fix.** A checked checkpoint on a disk of every stage takes that role. Failed requests do not make such a checkpoint count as lost. Test:
`loss_of_the_baseline_version_does_not_hide_a_divergence`.

**Without any checked checkpoint,** the training losses still gave the baseline up to 0.5.0. Harder data and a divergence then look the same, so the run now neither
pauses nor serves: a version passes only within the limit of the previous datasets, or after `propose resume`. The cost is that a healthy run on much harder data needs
that proposal. Test: `without_a_baseline_version_a_higher_loss_neither_pauses_nor_answers_until_it_is_accepted`.
