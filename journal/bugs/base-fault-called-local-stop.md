# `log at` called a halt by the odometry check a local stop

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** After an overrun it said "because a local stop", though none was ever set.

**Cause.** Faults brake as the local stop does, and the Brake record has the one reason for all.

**Fix.** The cause is the hindrance that was logged just before that brake, if it names a fault.

**Test.** `At.NamesTheFaultThatBrakedAsALocalStopDoes`.

**Cost.** Nothing measurable.
