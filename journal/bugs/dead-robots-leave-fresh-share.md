# Frozen robots did not count against the time with a plan

Area: lab. Status: fixed.

**Found by** a model testing status and the lab.

**Showed.** With half of the fleet frozen, the report gave 99%, and `leash capacity` said that 90% can be reached.

**Cause.** `fresh_share` is a share of ticks, and a frozen robot has none.

**Fix.** `planned_time_share` is of the time on trips. The printed report and `leash capacity` use it. `fresh_share`
keeps its documented meaning, as do the plot and the places.

**Test.** `Capacity.CountsTheTimeOfRobotsThatAreFrozen`.
