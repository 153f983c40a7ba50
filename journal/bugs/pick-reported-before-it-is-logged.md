# The fleet manager heard of a pick's end before the log had it

Area: logs. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** After a stalled sync and a kill, the pick read `FINISHED`, and the log had no `done`.

**Cause.** The route read the task's state, which changes before the sync.

**Fix.** The action runs on while `Tasks` says that its end awaits the log.

**Test.** `VehicleTest.AModelsDoneEndsAnActionOnlyOnceItIsLogged`.
