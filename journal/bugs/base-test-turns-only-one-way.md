# The bench test passed a base that never stops a right turn

Area: bases. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Neither the lifted test nor the floor test ever turned right.

**Cause.** Only the way back to the start reversed a trial.

**Fix.** Trials that take the robot nowhere alternate in direction.

**Test.** `BenchTest.RefusesAWatchdogThatWorksInOnlyOneDirection`.
