# After a freeze at rest, a stop's records were said to be deleted

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** `log at` said so of a stop that was in the folder, and gave no last frame.

**Cause.** Reading went back to the last Rest, and a freeze writes a new one.

**Fix.** It goes back to the last plan that started, which every recap holds.

**Test.** `At.FindsTheStopBehindAFreezeAtRest`.

**Cost.** Nothing measurable.
