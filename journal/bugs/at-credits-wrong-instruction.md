# `log at` credited a command to the next task

Area: logs. Status: fixed.

**Found by** a model testing the logs. 17 of 17 ticks on plans for "turn left" named only the queued "turn right".

**Cause.** The answer printed the latest `Instruction` record.

**Fix.** The answer gives the instruction that the plan names, and a newer one as `by then`.

**Test.** `At.CreditsACommandToTheInstructionOfItsOwnPlan`.
