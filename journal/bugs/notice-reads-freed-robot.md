# A Notice that called the robot read freed memory

Area: library. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** A slow Notice called `task_status()` during the destructor, and got garbage in 8 of 10 robots.

**Cause.** The notices' thread was drained by a member that was declared early, and so destroyed late.

**Fix.** The destructor now has explicit steps: stop, wait for listeners, close the notices, and only then free. What
is said while freeing goes to standard error.

**Test.** `Shutdown.ANoticeMayCallTheRobotUntilTheDestructorReturns`.

**Cost.** None.
