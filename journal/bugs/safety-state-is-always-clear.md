# `safetyState` was clear under a pressed stop

Area: orders. Status: fixed.

**Found by** a model reading the documents.

**How it showed.** `eStop` was always `NONE`.

**Cause.** The value was a constant.

**Fix.** It is `AUTOACK` under a local stop, which is all that Leash is told of the safety system. The standard's `eStop`,
`fieldViolation` and `batteryCharge` are required, and have no value for "unknown". So an unknown charge stays `battery_percent`,
by default the 0 that sends a robot to charge.

That argument covers only what Leash does not know. A pressed stop still reads `NONE` while `halt()` gives another reason, such
as `base_overran`. Left to try: take `eStop` from the whole set of stops, and count a lost stop node as a stop.

**Test.** `VehicleTest.TheSafetyStateIsNotClearUnderALocalStop`.
