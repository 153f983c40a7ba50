# A batch trial had no deadline

Area: batches. Status: fixed.

**Found by** a model checking a fleet's record against the promises, from the known issues. The outside check's mixed
fleet 19450080 recovered in 8.2 s, against 3, while one server spent 10 s in a trial.

**Cause.** A trial was given the warm-up's patience.

**Fix.** Only a size's first trial is; see [lost-trial-holds-server](lost-trial-holds-server.md). That fleet now passes,
but only because `batch = 2` has no trials. No deadline can free a slot from a model that cannot stop, which holds it as
long for a robot's call.

**Test.** `Adapter.AModelThatHangsInATrialLeavesAndOnlyAFirstTrialIsWaitedFor`.

**Cost.** None.
