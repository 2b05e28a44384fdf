# A lead could stall training by false reports of its members' health

- **Found by:** the project itself, from the design.
- **Symptom:** A lead that dropped its stage's acknowledgements stopped training for good if it also reported a missing input, an advancing step, split
  votes, or members that are current only briefly.
- **Cause:** Only the stall timeout and a replica's objection replaced a lead, and each of these reports prevents both.
- **Fix:** The coordinator also replaces the leads whose reports [keep explaining a stall](../withheld-work.md#repetitions).
- **Cost:** A stage that really lacks its data, or alone delays a step for a stall timeout, changes its lead at doubling intervals.
- **Limits:** A lead that lets one step through in each stall timeout keeps its role. So do the leads of more than half of the stages together.
- **Test:** `withholding::replace_a_lead_whose_false_reports_explain_a_stall`. Each of its four cases fails without the fix.
