# The dashboard, metrics, status line and exports called an unconfirmed step saved

**Found by** independent testing of 61933e7, the clients' record; the manual listed it as a limit.

**Symptom.** One old disk and an absent voter could lose a step that these outputs had shown as saved.

**Cause.** They read the node's ledger, in which an entry is committed before it is confirmed.

**Fix.** The overview keeps its oldest unconfirmed sample and publishes it once a confirmation covers it, so a training run's dashboard lags by
one sample of 250 ms. Until the first confirmation after a start or a rollback, the tile says so and `/metrics` omits the step and the tokens.
The status line shows the confirmed step. `export-stage` waits for the confirmation, and otherwise prints a notice, because an export
during an outage is still useful. Stopped nodes and the logs can only be labelled.

**Cost.** While steps are saved, a node with `--http` runs up to four confirmations a second, and every node one in 5 s.

Showing only `Status::confirmed_step` was not enough: the tokens and the loss of that step are no longer in the ledger.

**Tests.** `confirmed_progress::tests::report_only_confirmed_steps_across_an_outage_and_a_rollback` and
`status_line::tests::calls_only_a_confirmed_step_saved`.
