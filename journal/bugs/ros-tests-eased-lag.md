# The ROS tests allowed five times the default lag

Area: orders. Status: fixed.

**Found by** a model reading the documents' caveats.

**How it showed.** All but one ran with `lag_ms = 1000`, so the default of 200 was hardly tried.

**Cause.** On a busy machine, the mock base could take commands late and then run on them, which the check of odometry
rightly calls an overrun.

**Fix.** The mock times each command from its stamp, as `diff_drive_controller` does, and the tests use the default.

**Test.** Every `BridgeTest`.

**Cost.** None.
