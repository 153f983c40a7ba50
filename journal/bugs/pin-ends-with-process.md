# A restart ended the pin of `set_model`

Area: orders. Status: fixed.

**Found by** a model listing the caveats in the documents.

**How it showed.** After a crash, any model could drive until the program pinned the robot again.

**Cause.** The pin was kept only in memory.

**Fix.** It is saved beside the restraints, with the config's pin of that time. A changed config wins, so that a rollout by config
still works. A pin to any version is not inherited, since that would free the robot from its config's.

**Test.** `test_a_hold_a_limit_and_a_pin_outlast_an_exit`, in `tests/real/restraints`.
`RestraintsTest.APinOutlastsARestartUnlessItsConfigChanges`.
