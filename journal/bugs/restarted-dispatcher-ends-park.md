# After a restart, a restarted dispatcher's repeat ended a park

Area: orders. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** A dispatcher was restarted, and went on repeating its task. A person parked the robot. After the bridge restarted, the repeat drove the robot 1.8 m.

**Cause.** Only a task's first publisher had that task noted as replaced or ended.

**Fix.** Each publisher that repeats a task has it noted, and an end marks them all. Likewise, no repeat starts a finished instruction after a restart.

**Test.** `DispatchBridgeTest.ASecondPublishersRepeatStartsNoEndedTaskAfterARestart`, and `ARepeatStartsNoFinishedInstructionAfterARestart`.

**Cost.** None.
