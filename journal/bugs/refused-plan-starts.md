# A plan that the log counted as refused could still drive

Area: guard. Status: fixed.

**Found by** a model reading the code.

**How it showed.** A short local stop during or just after the sync of a plan counted it as refused. It then drove, if
the stop had been released.

**Cause.** Dropping a plan left its schedules to be handed to the guard, or with it.

**Fix.** Schedules that are still being synced go with their plan. One that the guard has is counted only once its
tick has passed without it.

**Test.** `PilotTest.APlanEitherDrivesOrIsCountedAsRefusedWheneverAStopStrikes`.

**Cost.** None.
