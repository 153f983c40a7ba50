# The log blamed the servers for a slow disk

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With syncs of 400 ms, `log at` said only "no server can answer this robot's frames in time".

**Cause.** The relay adds the sync to the model's time, and reports one cause for both.

**Fix.** A hindrance's record holds the usual sync time if that is over 25 ms, and readers give it with that cause.

**Test.** `At.NamesASlowDiskThatMakesAnswersTooLate`.

**Cost.** Nothing measurable.
