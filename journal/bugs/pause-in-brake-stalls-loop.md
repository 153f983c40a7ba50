# A pause in the write of a brake command made the loop sleep on

Area: guard. Status: fixed.

**Found by** a model checking a fleet's record against the promises, in the new brake after a freeze.

**How it showed.** With a timeout of 200 ms, a pause of 25 to 135 ms in `send()` during a stop was followed by 80 to 290 ms
with no command.

**Cause.** The brake counted a step for each tick since the last command's own, and the loop counted the time for those steps
from when it left. So each wait made the step longer, and the wait with it.

**Fix.** Steps count from the tick in which the command left. That delays the stop, so it is allowed once for each lease, and a
second late write brings silence. A command that was never sent delays nothing.

**Test.** `MotorLoopTest.AfterAFreezeInAWriteOfTheBrakeItsNextStepComesWithinAPeriod`, `LongTimeoutTest.*`.

**Cost.** After a power cut, such a base's log lists more candidates.
