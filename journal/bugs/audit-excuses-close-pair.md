# The audit excused any close pair for a timer that was 0.4 ms late

Area: lab. Status: fixed.

**Found by** a model testing what operators see.

**How it showed.** Commands came 8 ms too soon beside a timer that was 1 ms late, and `leash run` exited with 0.

**Cause.** Any late wake excused an excess of any size.

**Fix.** The robot now makes up for every stall, so neither the audit nor the outside check excuses a pair.

**Test.** `Bounded.NoStallExcusesAWholeStepSoonAfterALateCommand`.

**Cost.** Records of runs by 0.3.0 may now fail the audit.
