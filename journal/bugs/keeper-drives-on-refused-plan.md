# A keeper drove through a tick of the brake on the renewal of a plan that was refused

Area: bases. Status: fixed.

**Found by** a model checking the core's promises on real processes.

**Showed.** A pin came between a renewal and its plan's first tick. The wheels rose from 0.969 to 0.994 m/s in a tick
that the log has as a brake.

**Cause.** The tick sent a run-out, which keeps to the last target until its deadline. Those were the renewal's.

**Fix.** If a renewal has gone out and no schedule starts, the tick sends the full brake.

**Test.** `Gap.ARenewalWhosePlanDoesNotStartGivesWayToTheFullBrake`.
