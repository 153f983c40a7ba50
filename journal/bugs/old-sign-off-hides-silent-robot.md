# An earlier boot's sign-off hid a silent robot

Area: orders. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** `--wait` exited with 0, and counted one robot of two.

**Cause.** A robot that a relay knew only from its file lost to any dated word.

**Fix.** Where two boots cannot be put in order, the one that has not signed off stands.

**Test.** `RollCall.TakesNoSignOffForABootThatCannotBeDated`.
