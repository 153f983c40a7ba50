# `leash run` called P3 broken for a stop that was in time

Area: lab. Status: fixed.

**Found by** a model running the outside check.

**How it showed.** A base with a timeout of 40 ms was said to keep a command for 41.4 ms. That stop took 220 ms.

**Cause.** The lab's robot stamps a command, and then hands it to the physics. A freeze between the two delays its arrival. The audit counted from the stamp and allowed 2 µs, where the promises allow 12 ms.

**Fix.** The audit counts the timeout from the arrival. The arrival may take 12 ms, plus the pauses and stalls that the run recorded there. A frame's age and a stop's end
still count from the true arrival, so no stall excuses a stale plan or a late stop.

**Test.** `Bases.ATimeoutCountsFromAnArrivalWithin12Ms` and `Bases.AStallExcusesALateArrivalButNoLateStop`.
