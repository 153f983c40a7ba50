# A parked robot's log missed a clock step for a minute

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** A stop that was pressed ten seconds after the clock was set was dated a day early.

**Cause.** The wall clock was read only when a batch was written, which at rest is once a minute.

**Fix.** It is read on each tick, and a step that two ticks agree on is logged at once. One reading alone may be a
thread that was held up.

**Test.** `At.DatesWhatAParkedRobotDoesByTheClockThatItThenHad`.

**Cost.** One clock reading a tick, and one sync for each step.
