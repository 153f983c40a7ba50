# A fault that delayed a lift cost nothing in the report

Area: lab. Status: fixed.

**Found by** a model reading a fix.

**How it showed.** Paused relays kept robots held for 6 s past the lift, and the fault's longest stand was 0 s.

**Cause.** All time that a robot logged under a hold was left out.

**Fix.** That time ends a second after the operator began the lift.

**Test.** `FaultCosts.AFaultThatDelaysALiftIsChargedWithTheLongerStand`.
