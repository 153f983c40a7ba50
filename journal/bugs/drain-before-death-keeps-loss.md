# A replica that died just after a drain stayed lost when it was replaced

Area: status. Status: fixed.

**Found by** CI, in which a test of real processes failed now and then.

**How it showed.** One replica of three drained, a second was killed a moment later, and a new one came. `capacity_lost` stayed, in 3 of 51 runs on a loaded host.

**Cause.** Deaths and drains were both dated by their last heartbeats. But a death comes after its last heartbeat, and a drain begins before it.
So the drain seemed to follow the death, as in [a rollout](rollout-hides-lost-replicas.md), and the new replica passed for its successor.

**Fix.** A drain leaves a vacancy only if it ends after the death could be found, which takes 2 s of silence.
A rollout's drain within those 2 s passes for a scale-down, as one just before the death does.

**Test.** `Rollout.IsNotAssumedForADrainThatEndedBeforeTheDeathWasFound`, and `test_a_pool_grows_from_nothing_and_only_lost_capacity_is_a_finding`, which is unchanged.
