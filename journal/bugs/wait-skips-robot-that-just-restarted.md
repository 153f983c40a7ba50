# `--wait` passed over a robot that had just restarted

Area: orders. Status: fixed.

**Found by** a model checking a record of orders.

**How it showed.** The command exited with 0 while the robot still had 0.55 m/s.

**Cause.** One relay's word of the old boot's sign-off had a lead of 3 s over any other.

**Fix.** Reports name the boot. A sign-off ends only its own boot, and otherwise the freshest word stands.

**Test.** `RollCall.TakesASignOffForItsOwnBootAlone`.
