# `safetyState` was clear under a pressed stop

Area: orders. Status: fixed.

**Found by** a model reading the documents.

**How it showed.** `eStop` was always `NONE`.

**Cause.** The value was a constant.

**Fix.** It is `AUTOACK` under a local stop, which is all that Leash is told of the safety system. The standard's `eStop`,
`fieldViolation` and `batteryCharge` are required, and have no value for "unknown". So an unknown charge stays `battery_percent`,
by default the 0 that sends a robot to charge.

**Test.** `VehicleTest.TheSafetyStateIsNotClearUnderALocalStop`.
