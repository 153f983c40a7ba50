# A rollout hid lost replicas

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** Two replicas of four died. The other two were replaced, and the verdict was `well`.

**Cause.** Drained replicas were left out of the pool's history, so their successors seemed to replace the dead.

**Fix.** After a death, an arrival is paired with a drain of the last ten minutes or the next 30 s, and then makes up for nothing.
Leash cannot see what an autoscaler intends, so a scale-down in those windows keeps the finding.

**Test.** `Rollout.MakesUpForNoDeadReplica`, with the new replica first and last.
