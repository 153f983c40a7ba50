# An audit passed a run in which a node had crashed

Area: lab. Status: fixed.

**Found by** a model testing status and the lab.

**Showed.** `leash run` exited with 3, and `leash audit` of its folder with 0.

**Cause.** Each command had its own rule for the status.

**Fix.** `exit_for` has the one rule.

**Test.** `Run.ACrashThatBreaksNoPromiseHasItsOwnStatus`.
