# A delayed task replaced a later one whose clock was behind

Area: orders. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** The robot drove on the older task.

**Cause.** The task that stood was dated at its earliest, as the new one must be.

**Fix.** It is dated by its arrival, unless both were found together after a start.

**Test.** `RulesTest.ADelayedTaskReplacesNoneThatOnlySeemsOlder`.

**Cost.** None.
