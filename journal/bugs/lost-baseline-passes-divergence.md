# A diverged version answered after a restart at a change of data

**Found by** an independent tester. After a change of datasets, a gateway scores the served version to get a baseline. If a restart had lost that version, the
training losses became the baseline, so a diverged step passed with any loss, answered and could be published.

**Fix.** A checked checkpoint on a disk of every stage takes that role. Failed requests do not make such a checkpoint count as lost. Without any checked
checkpoint, the training losses still give the baseline. Test: `loss_of_the_baseline_version_does_not_hide_a_divergence`.
