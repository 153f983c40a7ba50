# A pause read `FINISHED` before it was saved, so a crash lifted it

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** The disk stalled, and the program was killed. The robot then drove the next order.

**Cause.** The action waited only for rest.

**Fix.** `startPause` and `stopPause` also wait for a receipt from the thread that saves restraints.

**Test.** `VehicleTest.APauseAndItsEndAreFinishedOnlyOnceTheyAreSaved`.

**Cost.** `FINISHED` comes up to twelve syncs later. The robot stops and goes on as soon as before.
