# A delayed task dropped a later one that was queued

Area: orders. Status: fixed.

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** The robot drove on the older task.

**Cause.** A task with `after` left no date, unless it ended a park.

**Fix.** Every task does. The special case is gone.

**Test.** `RulesTest.ATaskThatIsQueuedIsAnOrder`.

**Cost.** None.
