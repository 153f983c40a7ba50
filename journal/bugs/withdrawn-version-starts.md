# A withdrawn version's plan starts after set_model() has returned

**Found by** a model testing the clients and connectors.

**Showed.** Plain use. A robot at rest hears a canary's answer in `on_answer`, and rolls back there with `set_model`.
Expiry 1,500. In 11 and 12 of 12 rollbacks the canary's plan started from rest 5 to 19 ms after the call returned, and
drove its whole lease, 0.97 m. By the code the window is the log's sync plus a tick, so it grows with a slow disk.

**Cause.** `Pilot::set_pin` (`src/robot/pilot.cpp:131`) changes only the gate. Unlike `grant_epoch` and
`set_instruction` it keeps the candidate, and the guard's pending schedules know no pin. `set_model` is also only posted
to the control thread.

**Fix.** None yet. To try: Drop the candidate and pending schedules of a version that is no longer allowed, or say that
an admitted plan may still start.

**Test.** `tests/known-bugs/models/withdrawn-version-starts.py`, which is expected to fail.
