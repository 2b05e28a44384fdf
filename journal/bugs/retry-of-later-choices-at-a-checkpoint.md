# While a checkpoint answered, every retry paid again for all choices but the first

**Found by** independent testing of 0394201, the clients.

**Cause.** The shared receipt of a request's choices, new after 0.3.0, moved only to a higher step. A checkpoint answers with a lower one, so nothing was recorded.

**Fix.** Any other step replaces the charges, as it does for the first choice.

**Test.** `charge_later_choices_once_when_an_earlier_step_answers` in the ledger.
