# A link of 0.1 to 3 ms made the loop skip ticks

Area: bases. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** With no stall, ticks slid through their periods in each ramp until a command was late: 22 gaps in
ten runs, of which eight never reached top speed.

**Cause.** A slow command rightly puts the next off, but a ramp at the full rate never wins that time back.

**Fix.** The loop measures what its commands lose, and schedules leave three times that unused in each step of a rise.
The same runs now have no gap.

The full brake has no slack, so its ticks still slid by up to 13 ms. [Shorter steps](../short-steps.md) now hold that to 7.7.

**Test.** `MotorLoopTest.ALinkThatTakes0To3MsCostsNoTickAndCrowdsNoCommands`.

**Cost.** Such a robot accelerates about a tenth more gently. Others are unchanged.
