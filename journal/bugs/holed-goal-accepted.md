# A goal image with a hole was accepted, and its task never ended

Area: cameras. Status: fixed.

**Found by** a model testing the libraries. The server rejected every frame, while the task stayed current.

**Cause.** Goals got only the cameras' cheap check.

**Fix.** Every block of a goal is counted, once.

**Test.** `Tasks.OnlyAWholeGoalImageIsTaken`.

**Cost.** A few milliseconds in the call that gives the task.
