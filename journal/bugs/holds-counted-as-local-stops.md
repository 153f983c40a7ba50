# Holds were counted as local stops

Area: status. Status: fixed.

**Found by** a model working a shift as a new user.

**How it showed.** 201 of 226 refusals were `local_stop`, in a fleet where nobody pressed one.

**Cause.** To the guard a hold, and a halt for a base that overruns, are local stops.

**Fix.** Their refusals are named `held` and `halted`.

**Test.** `PilotTest.RefusalsNameAHoldOrAHaltAndNotAButtonThatNobodyPressed`.

**Cost.** Relays of 0.3.0 leave the two new reasons out of their counts.
