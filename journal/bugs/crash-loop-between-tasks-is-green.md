# A robot that crashed at every task was green

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** Ten restarts in 20 s, and no metre. The watcher was green in nine looks of ten.

**Cause.** Restarts counted only while the robot had a task, and each boot begins parked.

**Fix.** A robot that keeps restarting counts as kept from work, until a boot lasts.

**Test.** `OneVerdict.ARobotThatKeepsRestartingIsInTroubleThoughEachBootBeginsParked`.
